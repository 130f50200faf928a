#include "cache/replication/poller.h"

namespace tidewave::cache {
namespace {

// Enough for the full rate at a round trip of 150 ms. Beyond it, a query goes only every kSlowInterval.
constexpr std::size_t kFreelyOpen = 3;
constexpr Duration kSlowInterval = 400ms;
constexpr Duration kPollTimeout = 2s;

}  // namespace

bool Poller::ask(Call query, Done done) {
  const Instant sent = scheduler_.now();
  if (open_.size() >= (answering(sent) ? kFreelyOpen : 1) &&
      sent - last_sent_ < (answering(sent) ? kSlowInterval : kAnswerCountsFor))
    return false;
  last_sent_ = sent;
  query.timeout = kPollTimeout;
  const std::uint64_t id = ++asked_;
  open_[id] =
      transport_.send(parent_.address, std::move(query),
                      [this, id, sent, done = std::move(done)](const Result<http::Response>& response) {
                        open_.erase(id);
                        if (response) answered_at_ = scheduler_.now();
                        done(read_reply(response), sent);
                      });
  return true;
}

}  // namespace tidewave::cache
