#include "cache/fetch/parent_links.h"

#include <algorithm>
#include <vector>

namespace tidewave::cache {
namespace {

constexpr Duration kRoundTripWindow = 30s;
// TCP waits at least 200 ms before it sends a lost tail again.
constexpr Duration kStandstill = 150ms;

}  // namespace

Instant ParentLinks::last_heard(const Address& parent) const {
  const auto link = links_.find(parent);
  return link == links_.end() ? Instant::min() : link->second.heard_at;
}

void ParentLinks::answered(const Address& parent, Instant sent) {
  Instant& newest = links_[parent].answered_sent;
  newest = std::max(newest, sent);
}

Instant ParentLinks::last_answered(const Address& parent) const {
  const auto link = links_.find(parent);
  return link == links_.end() ? Instant::min() : link->second.answered_sent;
}

bool ParentLinks::is_mute(const Address& parent) const {
  const auto link = links_.find(parent);
  return link != links_.end() && link->second.overtaken_at > link->second.heard_at;
}

void ParentLinks::note_contact(Instant now) {
  contact_began_ = in_contact_since(now);
  last_contact_ = now;
}

Instant ParentLinks::in_contact_since(Instant now) const {
  return is_out_of_contact(now) ? now : contact_began_;
}

void ParentLinks::note_arrival(const Address& shield, Instant sent, Instant now) {
  const Instant due = std::max(last_arrival_, sent + round_trip(shield).value_or(0s));
  if (now - due > kStandstill) stood_still_ = now;
  last_arrival_ = now;
  note_contact(now);
}

void ParentLinks::transferred(const Address& parent, Duration time, Instant now) {
  Link& link = links_[parent];
  if (now >= link.window_ends) {
    link.quickest = {time, link.quickest[0]};
    link.window_ends = now + kRoundTripWindow;
  }
  link.quickest[0] = std::min(link.quickest[0], time);
}

std::optional<Duration> ParentLinks::round_trip(const Address& parent) const {
  const auto link = links_.find(parent);
  if (link == links_.end() || link->second.quickest[0] == Duration::max()) return std::nullopt;
  return std::ranges::min(link->second.quickest);
}

std::optional<Duration> ParentLinks::usual_round_trip() const {
  std::vector<Duration> known;
  for (const auto& [parent, link] : links_) {
    if (const auto time = round_trip(parent)) known.push_back(*time);
  }
  if (known.empty()) return std::nullopt;
  const auto median = known.begin() + (std::ssize(known) - 1) / 2;
  std::ranges::nth_element(known, median);
  return *median;
}

void ParentLinks::note_delay(const Address& shield, Duration time, Instant now) {
  const std::optional<Duration> usual = round_trip(shield);
  if (usual && time > *usual + kQueueTarget / 2) last_queued_ = now;
  if (!usual || time <= *usual + kQueueTarget) return;
  if (queued_[0].shield != shield) queued_[1] = queued_[0];
  queued_[0] = {shield, now + kQueueCountsFor};
}

void ParentLinks::note_silence(const Address& shield) {
  if (queued_[0].shield != shield) queued_[1] = {shield, queued_[0].until};
}

bool ParentLinks::congested(Instant now) const {
  return now < queued_[has_one_shield() ? 0 : 1].until;
}

}  // namespace tidewave::cache
