#include "cache/fetch/parent_links.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace tidewave::cache {
namespace {

constexpr Duration kRoundTripWindow = 30s;
// TCP waits at least 200 ms before it sends a lost tail again.
constexpr Duration kStandstill = 150ms;
constexpr Duration kOutlierFor = 10s;
// Transfers that share a link fairly have about the same rate.
constexpr double kOutrunBy = 4;
// When more shields than this are slow, the others cannot be expected to take their load.
constexpr std::size_t kOutliersOneIn = 4;

double rate_of(std::size_t bytes, Duration time) {
  return static_cast<double>(bytes) / to_seconds(std::max<Duration>(time, 1us));
}

}  // namespace

void ParentLinks::reconfigure(const Fleet& fleet, std::string_view region) {
  shield_count_ = fleet.shields.size();
  const std::size_t near = std::ranges::count(fleet.shields, region, &Member::region);
  most_outliers_ = (near > 0 ? near : shield_count_) / kOutliersOneIn;
}

void ParentLinks::overtaken(const Address& parent, Instant sent, Instant now) {
  links_[parent].overtaken_at = sent;
  if (is_outlier(parent, now)) mark_outlier(parent, now);
}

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

bool ParentLinks::is_outlier(const Address& shield, Instant now) const {
  const auto link = links_.find(shield);
  return link != links_.end() && now < link->second.outlier_until;
}

// Nothing overtakes in a queue, so a much quicker transfer that began later shared none with this one. A fair
// queue lets an empty reply pass full ones, so that outruns only another empty one.
bool ParentLinks::is_outrun(std::size_t bytes, Duration time, Instant now) const {
  return std::ranges::any_of(links_ | std::views::values, [&](const Link& link) {
    return link.quick_began > now - time + kQueueTarget / 2 &&
           link.quick_rate >= kOutrunBy * rate_of(bytes, time);
  });
}

bool ParentLinks::mark_outlier(const Address& shield, Instant now) {
  const std::size_t others = std::ranges::count_if(
      links_, [&](const auto& link) { return link.first != shield && now < link.second.outlier_until; });
  if (others >= most_outliers_) return false;
  links_[shield].outlier_until = now + kOutlierFor;
  if (queued_[0].shield == shield) queued_[0] = std::exchange(queued_[1], {});
  if (queued_[1].shield == shield) queued_[1] = {};
  return true;
}

void ParentLinks::note_transfer(const Address& shield, std::size_t bytes, Duration time, Instant now) {
  note_delay(shield, bytes, time, now);
  if (time > round_trip(shield).value_or(0s) + kQueueTarget / 4) return;
  links_[shield].quick_began = now - time;
  links_[shield].quick_rate = rate_of(bytes, time);
}

void ParentLinks::note_delay(const Address& shield, std::size_t bytes, Duration time, Instant now) {
  const std::optional<Duration> usual = round_trip(shield);
  if (usual && time > *usual + kQueueTarget && (is_outlier(shield, now) || is_outrun(bytes, time, now)) &&
      mark_outlier(shield, now))
    return;
  if (usual && time > *usual + kQueueTarget / 2) last_queued_ = now;
  if (!usual || time <= *usual + kQueueTarget) return;
  if (queued_[0].shield != shield) queued_[1] = queued_[0];
  queued_[0] = {shield, now + kQueueCountsFor};
}

void ParentLinks::note_silence(const Address& shield, Instant now) {
  if (queued_[0].shield != shield && !is_outlier(shield, now)) queued_[1] = {shield, queued_[0].until};
}

bool ParentLinks::congested(Instant now) const {
  return now < queued_[has_one_shield() ? 0 : 1].until;
}

}  // namespace tidewave::cache
