#include "cache/replication/readiness.h"

#include <utility>

namespace tidewave::cache {
namespace {

// About as long as a release takes to be listed. More would be rash: the last segment may have one link to
// itself, where the rate so far was that of several.
constexpr Duration kSoon = 400ms;
// For an edge that is no relay, and so is never updated.
constexpr std::size_t kMostPositions = 256;

// Before a quarter has come the rate says little, as a narrow link may let a burst through.
bool is_on_course(const Backlog& backlog) {
  const auto missing = static_cast<double>(backlog.missing);
  const auto received = static_cast<double>(backlog.received);
  return missing <= 3 * received && missing * to_seconds(backlog.age) <= received * to_seconds(kSoon);
}

}  // namespace

void Readiness::follow(timeline::Position position, Instant now) {
  if (position <= (positions_.empty() ? through_ : positions_.back().position)) return;
  if (positions_.size() == kMostPositions) positions_.pop_front();
  positions_.push_back({position, now});
}

bool Readiness::has_caught_up(const Backlog& backlog) {
  return is_on_course(backlog) && std::exchange(is_behind_, false);
}

void Readiness::update(const Backlog& backlog, Instant known_since) {
  is_behind_ = false;
  for (; !positions_.empty() && positions_.front().at <= known_since; positions_.pop_front()) {
    is_behind_ = !is_on_course(backlog) && positions_.front().position >= backlog.first;
    if (is_behind_) break;
    through_ = positions_.front().position;
  }
}

}  // namespace tidewave::cache
