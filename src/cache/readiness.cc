#include "cache/readiness.h"

namespace tidewave::cache {
namespace {

// The rate is that of the last polls. The first is left out, as a narrow link may let a burst through.
constexpr std::size_t kPollsForRate = 5;
// About as long as a release takes to be listed. More would be rash: the last segment may have one link to
// itself, where the rate so far was that of several.
constexpr Duration kSoon = 400ms;
// For an edge that is no relay, and so is never updated.
constexpr std::size_t kMostPositions = 256;

}  // namespace

void Readiness::follow(timeline::Position position, Instant now) {
  if (position <= (positions_.empty() ? through_ : positions_.back().count)) return;
  if (positions_.size() == kMostPositions) positions_.pop_front();
  positions_.push_back({position, now});
}

void Readiness::update(const Backlog& backlog, Duration known_for, Instant now) {
  const bool on_course = is_on_course(backlog, now);
  for (; !positions_.empty() && positions_.front().at <= now - known_for; positions_.pop_front()) {
    if (!on_course && positions_.front().count >= backlog.first) break;
    through_ = positions_.front().count;
  }
}

bool Readiness::is_on_course(const Backlog& backlog, Instant now) {
  if (!backlog.first) {
    received_.clear();
    return true;
  }
  if (received_.size() == kPollsForRate) received_.pop_front();
  received_.push_back({backlog.received, now});
  if (received_.size() < kPollsForRate) return false;
  const Mark& from = received_[1];
  return static_cast<double>(backlog.missing) * to_seconds(now - from.at) <
         static_cast<double>(backlog.received - from.count) * to_seconds(kSoon);
}

}  // namespace tidewave::cache
