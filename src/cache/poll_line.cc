#include "cache/poll_line.h"

namespace tidewave::cache {
namespace {

// Enough for the full rate at a round trip of 250 ms. Beyond it, a query goes only every kSlowInterval.
constexpr std::size_t kFreelyOpen = 5;
constexpr Duration kSlowInterval = 400ms;
constexpr Duration kTimeout = 2s;

}  // namespace

void PollLine::ask(Call query, Done done) {
  const Instant sent = scheduler_.now();
  if (open_.size() >= kFreelyOpen && sent - last_sent_ < kSlowInterval) return;
  last_sent_ = sent;
  query.timeout = kTimeout;
  const std::uint64_t id = ++asked_;
  open_[id] =
      transport_.send(parent_.address, std::move(query),
                      [this, id, sent, done = std::move(done)](const Result<http::Response>& response) {
                        open_.erase(id);
                        done(read_reply(response), sent);
                      });
}

}  // namespace tidewave::cache
