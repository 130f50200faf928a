// What a filler's live fetches show of the link that they come over.
#include <algorithm>

#include "cache/fetch/filler.h"

namespace tidewave::cache {
namespace {

// Soon enough for the site to be lowered before the next segment is published.
constexpr Duration kJudgedAfter = 800ms;
// That leaves the time to ask the neighbours first.
constexpr Duration kSuspectedAfter = 400ms;
constexpr Duration kLongestRound = 2s;
constexpr Duration kSilenceExcusedFor = 5s;
// Longer than a usual segment.
constexpr Duration kInUseFor = 15s;
constexpr Duration kLateCountsFor = 500ms;

}  // namespace

void Filler::note_if_late(const Fetch& fetch, Instant now) {
  if (is_late(fetch, now)) late_until_ = now + kLateCountsFor;
}

bool Filler::late() const {
  const Instant now = context_.scheduler.now();
  const Fetch* oldest = congested() ? oldest_live_fetch() : nullptr;
  return now < late_until_ || (oldest != nullptr && is_late(*oldest, now));
}

std::optional<ObjectRef> Filler::stuck_for(Duration span) const {
  for (const auto& [digest, fetch] : fetches_) {
    if (!fetch.ref.live() || fetch.ref.is_announced || fetch.failure || fetch.last == true) continue;
    const std::uint64_t received =
        std::max(verified_bytes_ - fetch.verified_before, context_.bytes_from_shields - fetch.bytes_before);
    if (2 * received < fetch.ref.located.object.size &&
        context_.stalls.running_since(std::max(fetch.began, context_.parent_lacked_at)) >= span)
      return fetch.ref;
  }
  return std::nullopt;
}

std::optional<ProbeRequest> Filler::falls_behind() const {
  const Instant now = context_.scheduler.now();
  const Fetch* oldest = congested() ? oldest_live_fetch() : nullptr;
  if (oldest == nullptr || now - oldest->began <= kSuspectedAfter ||
      !round_takes_too_long(*oldest, oldest->began, now))
    return std::nullopt;
  return probe_for(*oldest, now);
}

std::optional<ProbeRequest> Filler::is_overdue() const {
  const Instant now = context_.scheduler.now();
  const Fetch* oldest = congested() ? oldest_live_fetch() : nullptr;
  if (oldest == nullptr || oldest->last == true || now - oldest->began <= kJudgedAfter ||
      context_.links.last_stood_still() < oldest->began)
    return std::nullopt;
  return probe_for(*oldest, now);
}

std::optional<ProbeRequest> Filler::probe_for(const Fetch& oldest, Instant now) const {
  const Fetch* largest = nullptr;
  for (const auto& [digest, fetch] : fetches_) {
    if (!fetch.running || fetch.running->busiest_shields().empty()) continue;
    if (largest == nullptr || fetch.ref.located.object.size > largest->ref.located.object.size)
      largest = &fetch;
  }
  if (largest == nullptr) return std::nullopt;
  const double rate =
      static_cast<double>(context_.bytes_from_shields - oldest.bytes_before) / to_seconds(now - oldest.began);
  const std::vector<Address> shields = largest->running->busiest_shields();
  return ProbeRequest::of(shields, context_.links.usual_round_trip().value_or(0s), rate, largest->ref,
                          shields.front());
}

bool Filler::trickles() const {
  const Instant now = context_.scheduler.now();
  return context_.links.has_just_queued(now) || std::ranges::any_of(fetches_, [now](const auto& one) {
           return one.second.running && one.second.running->is_arriving(now);
         });
}

Backlog Filler::backlog_after(timeline::Position position) const {
  const Instant now = context_.scheduler.now();
  Backlog backlog;
  for (const auto& [digest, fetch] : fetches_) {
    const timeline::Located& slot = fetch.ref.located;
    // One that has taken longer is listed by now. If the link is to blame, later ones will show it.
    if (!fetch.ref.live() || fetch.ref.is_announced || fetch.last == true || slot.position <= position ||
        now - fetch.began > kLongestRound)
      continue;
    backlog.first = backlog.missing == 0 ? slot.position : std::min(backlog.first, slot.position);
    timeline::Position& first =
        backlog.first_by_channel.try_emplace(fetch.ref.channel, slot.position).first->second;
    first = std::min(first, slot.position);
    backlog.age = std::max(backlog.age, now - fetch.began);
    backlog.received = std::max(backlog.received, context_.bytes_from_shields - fetch.bytes_before);
    const std::size_t from_shields = fetch.running ? fetch.running->outstanding(now) : 0;
    backlog.missing += from_shields == 0 ? slot.object.size : from_shields;
  }
  return backlog;
}

const std::map<std::string, Instant>& Filler::live_channels() {
  const Instant oldest = context_.scheduler.now() - kInUseFor;
  std::erase_if(live_channels_, [&](const auto& channel) { return channel.second <= oldest; });
  return live_channels_;
}

const Filler::Fetch* Filler::oldest_live_fetch() const {
  const Fetch* oldest = nullptr;
  for (const auto& [digest, fetch] : fetches_) {
    if (fetch.ref.live() && !fetch.ref.is_announced && (oldest == nullptr || fetch.began < oldest->began))
      oldest = &fetch;
  }
  return oldest;
}

// A link that is narrow but keeps up with the stream lowers nobody.
bool Filler::is_late(const Fetch& fetch, Instant now) const {
  const Duration judged_after = context_.window.growing(now) ? kLongestRound : kJudgedAfter;
  const Instant since = std::max(fetch.began, context_.links.in_contact_since(now));
  return congested() && fetch.ref.live() && !fetch.ref.is_announced &&
         context_.stalls.running_since(since) > judged_after && round_takes_too_long(fetch, since, now);
}

// From `since` until the live fetches are complete, at the rate seen since then.
bool Filler::round_takes_too_long(const Fetch& fetch, Instant since, Instant now) const {
  double outstanding = 0;
  for (const auto& [digest, other] : fetches_) {
    if (other.running && other.ref.live())
      outstanding += static_cast<double>(other.running->outstanding(now));
  }
  const auto received = static_cast<double>(context_.bytes_from_shields - fetch.bytes_before);
  return to_seconds(context_.stalls.running_since(since)) * (received + outstanding) >
         to_seconds(kLongestRound) * received;
}

bool Filler::polls_have_queued(Duration within, int shields) const {
  const Instant since = context_.scheduler.now() - within;
  return std::ranges::count_if(context_.poll_queued_at, [since](const auto& one) {
           return one.second > since;
         }) >= (context_.links.has_one_shield() ? 1 : shields);
}

void Filler::excuse_silence() {
  context_.silence_excused_until = context_.scheduler.now() + kSilenceExcusedFor;
}

void Filler::hear_of_congestion() {
  context_.told_congested_until = context_.scheduler.now() + kLateCountsFor;
}

}  // namespace tidewave::cache
