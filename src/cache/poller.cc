#include "cache/poller.h"

#include <algorithm>

namespace tidewave::cache {
namespace {

// Enough for the full rate at a round trip of 150 ms. Beyond it, a query goes only every kSlowInterval.
constexpr std::size_t kFreelyOpen = 3;
constexpr Duration kSlowInterval = 400ms;
constexpr Duration kTimeout = 2s;

// A smaller reply is slow by delay or loss, and not by its size.
constexpr std::size_t kLargeReply = 32 << 10;
// A reply earns more time than kTimeout at this many bytes a second.
constexpr double kSlowestReply = 100e3;
constexpr Duration kLongestReply = 1min;

}  // namespace

std::size_t Poller::backlog(Instant now) const {
  std::size_t most = 0;
  for (const auto& [id, query] : open_) {
    if (is_backlog(id, now)) most = std::max(most, query.received);
  }
  return most;
}

bool Poller::is_awaited(Instant now) const {
  return open_.contains(asked_) && now - last_sent_ < kSlowInterval;
}

// One that a later reply has overtaken does not count.
bool Poller::is_large(std::uint64_t id) const {
  return id > answered_ && open_.at(id).received >= kLargeReply;
}

bool Poller::is_backlog(std::uint64_t id, Instant now) const {
  const Open& query = open_.at(id);
  return is_large(id) && now - query.sent >= kSlowInterval && now - query.moved_at < kSlowInterval;
}

bool Poller::ask(Call query, Done done) {
  const Instant sent = scheduler_.now();
  if (backlog(sent) > 0) return false;
  if (open_.size() >= (answering(sent) ? kFreelyOpen : 1) &&
      sent - last_sent_ < (answering(sent) ? kSlowInterval : kAnswerCountsFor))
    return false;
  last_sent_ = sent;
  const std::uint64_t id = ++asked_;
  query.timeout = kLongestReply;
  query.on_progress = std::bind_front(&Poller::on_progress, this, id);
  Open& open = open_[id] = {.done = std::move(done), .sent = sent};
  open.timer = scheduler_.after(kTimeout, [this, id] { check_time(id); });
  open.call = transport_.send(parent_.address, std::move(query), std::bind_front(&Poller::finish, this, id));
  return true;
}

void Poller::on_progress(std::uint64_t id, std::size_t received) {
  Open& query = open_.at(id);
  query.received = received;
  query.moved_at = scheduler_.now();
  if (!is_backlog(id, query.moved_at)) return;
  std::erase_if(open_, [&](const auto& other) { return other.second.received < received; });
}

void Poller::check_time(std::uint64_t id) {
  Open& query = open_.at(id);
  const Duration earned =
      is_large(id) ? from_seconds(static_cast<double>(query.received) / kSlowestReply) : 0s;
  const Duration waited = scheduler_.now() - query.sent;
  if (earned > 0s && waited < kTimeout + earned) {
    query.timer = scheduler_.after(kSlowInterval, [this, id] { check_time(id); });
    return;
  }
  finish(id, fail("no reply from {}:{} in {} s", parent_.address.host, parent_.address.port,
                  std::max(waited, kTimeout) / 1s));
}

void Poller::finish(std::uint64_t id, const Result<http::Response>& response) {
  const Done done = std::move(open_.at(id).done);
  const Instant sent = open_.at(id).sent;
  open_.erase(id);
  if (response) {
    answered_at_ = scheduler_.now();
    answered_ = std::max(answered_, id);
  }
  done(read_reply(response), sent);
}

}  // namespace tidewave::cache
