#include "edge/prefetcher.h"

namespace tidewave::edge {

void Prefetcher::fetch_and_list(const timeline::State& state, std::span<const cache::ObjectRef> objects) {
  const auto unlisted = unlisted_.emplace_back(std::make_shared<Unlisted>(Unlisted{state, objects.size()}));
  for (const cache::ObjectRef& object : objects) {
    segments_.prefetch(object, [this, unlisted](const Result<VerifiedBody>&) {
      if (--unlisted->missing == 0) list_what_has_come();
    });
  }
  list_what_has_come();
}

void Prefetcher::list_what_has_come() {
  const timeline::Position before = home_.position();
  for (; !unlisted_.empty(); unlisted_.pop_front()) {
    const Unlisted& oldest = *unlisted_.front();
    if (oldest.missing > 0 && oldest.state.position() > home_.position()) break;
    home_.raise_to(oldest.state);
  }
  if (home_.position() > before) listed_();
}

}  // namespace tidewave::edge
