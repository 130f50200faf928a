#include "node/shield_trial.h"

#include "cache/fetch/shield_health.h"

namespace tidewave::node {

void ShieldTrials::run(Transport& transport, const std::vector<Address>& shields, Duration limit, Done done) {
  const auto trial = trials_.insert(trials_.end(), {.done = std::move(done)});
  const auto greet = [this, &transport, trial, limit](const Address& shield) {
    trial->pending.push_back(transport.send(shield,
                                            {.target = std::string(cache::kGreetingPath), .timeout = limit},
                                            [this, trial](const Result<http::Response>& reply) {
                                              if (reply && reply->status == 204) end(trial, true);
                                            }));
  };
  for (const Address& shield : shields) {
    const Duration wait = &shield == &shields.front() ? Duration() : limit / 8;
    trial->pending.push_back(scheduler_.after(wait, std::bind_front(greet, shield)));
  }
  trial->pending.push_back(scheduler_.after(limit, [this, trial] { end(trial, false); }));
}

void ShieldTrials::end(std::list<Trial>::iterator trial, bool reached) {
  const Done done = std::move(trial->done);
  trials_.erase(trial);
  done(reached);
}

}  // namespace tidewave::node
