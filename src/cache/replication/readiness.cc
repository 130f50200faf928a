#include "cache/replication/readiness.h"

#include "timeline/release.h"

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
  if (position <= (positions_.empty() ? counted_ : positions_.back().position)) return;
  if (positions_.size() == kMostPositions) positions_.pop_front();
  positions_.push_back({position, now});
}

void Readiness::update(const Backlog& backlog, Instant known_since) {
  for (; !positions_.empty() && positions_.front().at <= known_since; positions_.pop_front())
    counted_ = positions_.front().position;
  through_ = std::max(through_, is_on_course(backlog) ? counted_ : std::min(counted_, backlog.first - 1));
  first_missing_ = backlog.first_by_channel;
}

std::optional<Instant> Readiness::oldest_uncounted() const {
  return positions_.empty() ? std::nullopt : std::optional(positions_.front().at);
}

std::optional<timeline::Position> Readiness::awaiting_release(const timeline::Event& event,
                                                              const timeline::Site& site) const {
  const auto missing = first_missing_.find(event.channel);
  const timeline::Position fetched =
      missing == first_missing_.end() ? counted_ : std::min(counted_, missing->second - 1);
  const timeline::Slot* ready = timeline::newest_released(event, {.released = std::max(through_, fetched)});
  const timeline::Slot* listed = timeline::newest_released(event, site);
  if (ready == nullptr || (listed != nullptr && listed->position >= ready->position)) return std::nullopt;
  return ready->position;
}

}  // namespace tidewave::cache
