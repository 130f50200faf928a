#include "cache/fetch/link_warmer.h"

#include "cache/topology/ranking.h"

namespace tidewave::cache {
namespace {

// On the first round, 2,000 edges ask each of 40 shields for 200 handshakes a second at most. Later rounds
// mend the connections to a shield that has restarted.
constexpr Duration kFirstRoundRest = 250ms;
constexpr Duration kLaterRest = 1s;
constexpr Duration kTimeout = 3s;

}  // namespace

LinkWarmer::LinkWarmer(Scheduler& scheduler, Transport& transport, const Fleet& fleet, std::string own_name,
                       std::function<bool()> needed)
    : scheduler_(scheduler),
      transport_(transport),
      own_name_(std::move(own_name)),
      needed_(std::move(needed)) {
  reconfigure(fleet);
  rest();
}

void LinkWarmer::reconfigure(const Fleet& fleet) {
  shields_.clear();
  const Ranking ranking(fleet.shields);
  for (const Member* shield : ranking.order(hash_name(own_name_))) {
    if (shield->name != own_name_) shields_.push_back(shield->address);
  }
}

void LinkWarmer::greet_next() {
  if (shields_.empty() || !needed_()) return rest();
  pending_ = transport_.send(shields_[greeted_++ % shields_.size()],
                             {.target = std::string(kGreetingPath), .timeout = kTimeout},
                             [this](const Result<http::Response>&) { rest(); });
}

void LinkWarmer::rest() {
  pending_ =
      scheduler_.after(greeted_ < shields_.size() ? kFirstRoundRest : kLaterRest, [this] { greet_next(); });
}

}  // namespace tidewave::cache
