#include "cache/replication/ready_news.h"

namespace tidewave::cache {
namespace {

timeline::Position furthest_in(const Ready& ready) {
  timeline::Position furthest = ready.through;
  for (const auto& [channel, position] : ready.ahead) furthest = std::max(furthest, position);
  return furthest;
}

}  // namespace

bool ReadyNews::hear(const std::string& site, const Ready& ready, const timeline::State& state,
                     Positions positions, Instant now) {
  Told& told = told_[site];
  const Ready before = told.ready;
  told.ready.add(ready, state);
  told.ready.limit_to(positions.own);
  const bool is_news = told.ready != before;
  // The relay may follow a shield that is ahead of this one.
  if (!is_news && now < told.repeat_at && furthest_in(ready) <= positions.own) return false;
  Ready& waiting = waiting_[site];
  waiting.add(told.ready, state);
  waiting.add(ready, state);
  told.repeat_at = furthest_in(waiting) <= positions.of_last_origin ? now + kRepeat : now;
  return is_news && told_.size() < kManySites;
}

}  // namespace tidewave::cache
