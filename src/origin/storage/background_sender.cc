#include "origin/storage/background_sender.h"

#include <algorithm>
#include <utility>

namespace tidewave::origin {
namespace {

// Bytes a second, on one connection. At this pace a top rendition's segment takes a quarter of its length.
constexpr double kBriskPace = 4e6;
constexpr Duration kSliceTime = 32ms;
// Slow start needs these for a whole segment. Slices grow by as much, so distance does not limit their rate.
constexpr int kRoundTripsForSlice = 10;
// A receiver may put off acknowledging its last packet, which on loopback is this large.
constexpr std::size_t kUnacknowledgedTail = 64 << 10;
constexpr Duration kLookAtSlicesEvery = 2ms;
constexpr Duration kRestAfterProbe = 100ms;
// A connection that has hung holds up the others only this long.
constexpr Duration kHungAfter = 1s;
// Callers give up a reply that is silent.
constexpr Duration kKeepAliveEvery = 500ms;
constexpr std::size_t kKeepAliveBytes = 1 << 10;

std::uint64_t excess_over(std::uint64_t bytes, std::uint64_t limit) {
  return bytes - std::min(bytes, limit);
}

}  // namespace

void BackgroundSender::send(const std::string& receiver, const http::Responder& responder,
                            http::Response response) {
  Reply reply{responder, response.body.size()};
  if (reply.held_back <= kUnacknowledgedTail || responder.client_gone())
    return responder.send(std::move(response));
  release(reply, kKeepAliveBytes);
  responder.send(std::move(response));
  if (responder.socket_counters().backlog == 0) return release(reply, reply.held_back);
  receivers_[receiver].waiting.push_back(std::move(reply));
  advance();
}

void BackgroundSender::yield_to(const http::Responder& responder) {
  const Instant now = scheduler_.now();
  forget_old_live_replies(now);
  if (receivers_.empty()) return;
  const http::SocketCounters socket = responder.socket_counters();
  live_replies_.push_back({responder, socket.acknowledged + socket.backlog, now});
}

void BackgroundSender::advance() {
  const Instant now = scheduler_.now();
  const bool keeps_alive = now >= keep_alive_at_;
  if (keeps_alive) keep_alive_at_ = now + kKeepAliveEvery;
  for (auto& [name, receiver] : receivers_) {
    end_slices(receiver, now);
    while (receiver.slices.size() < receiver.window && !receiver.waiting.empty()) begin_slice(receiver, now);
    if (keeps_alive) keep_alive(receiver);
  }
  probe(now);
  std::erase_if(receivers_,
                [](const auto& one) { return one.second.waiting.empty() && one.second.slices.empty(); });
  timer_ = receivers_.empty() ? nullptr : scheduler_.after(kLookAtSlicesEvery, [this] { advance(); });
}

void BackgroundSender::probe(Instant now) {
  Receiver* next = nullptr;
  bool is_sending = false;
  for (auto& [name, receiver] : receivers_) {
    is_sending |= !receiver.slices.empty();
    if (receiver.waiting.empty() || !receiver.slices.empty()) continue;
    if (next == nullptr || receiver.probed_at < next->probed_at) next = &receiver;
  }
  if (next == nullptr || (now < probe_at_ && (is_sending || has_live_traffic(now)))) return;
  next->probed_at = now;
  probe_at_ = begin_slice(*next, now) + kRestAfterProbe;
}

bool BackgroundSender::has_live_traffic(Instant now) {
  forget_old_live_replies(now);
  for (; !live_replies_.empty(); live_replies_.pop_back()) {
    const http::SocketCounters socket = live_replies_.back().responder.socket_counters();
    if (!socket.is_closed && socket.acknowledged < live_replies_.back().end) return true;
  }
  return is_publishing_();
}

void BackgroundSender::forget_old_live_replies(Instant now) {
  while (!live_replies_.empty() && now > live_replies_.front().sent + kHungAfter) live_replies_.pop_front();
}

// A slice is late only if it was seen unfinished, so a stall of this loop makes none late.
void BackgroundSender::end_slices(Receiver& receiver, Instant now) {
  const std::size_t under_way = receiver.slices.size();
  for (Slice& slice : std::exchange(receiver.slices, {})) {
    const http::SocketCounters socket = slice.reply.responder.socket_counters();
    if (socket.is_closed) continue;
    const bool has_arrived = socket.acknowledged >= slice.end;
    slice.is_late |= !has_arrived && now > slice.due;
    if (!has_arrived && now < slice.due + kHungAfter) {
      receiver.slices.push_back(std::move(slice));
      continue;
    }
    if (slice.is_late) receiver.window /= 2;
    if (!slice.is_late && slice.shows_pace && receiver.window < 2 * under_way) ++receiver.window;
    std::deque<Reply>& waiting = receiver.waiting;
    if (slice.reply.held_back > 0)
      waiting.insert(has_arrived ? waiting.begin() : waiting.end(), std::move(slice.reply));
  }
}

// Gives the time at which it is due.
Instant BackgroundSender::begin_slice(Receiver& receiver, Instant now) {
  Reply reply = std::move(receiver.waiting.front());
  receiver.waiting.pop_front();
  const http::SocketCounters socket = reply.responder.socket_counters();
  if (socket.is_closed) return now;
  const Duration distance = kRoundTripsForSlice * socket.round_trip;
  const auto size = static_cast<std::size_t>(kBriskPace * to_seconds(kSliceTime + distance));
  release(reply, size + kUnacknowledgedTail);
  const std::uint64_t awaited = reply.held_back > 0 ? size : excess_over(socket.backlog, kUnacknowledgedTail);
  const Instant due = now + distance + from_seconds(static_cast<double>(awaited) / kBriskPace);
  receiver.slices.push_back({std::move(reply), socket.acknowledged + awaited, due, false, awaited > 0});
  return due;
}

void BackgroundSender::keep_alive(Receiver& receiver) {
  for (Reply& reply : receiver.waiting) release(reply, kKeepAliveBytes);
  std::erase_if(receiver.waiting, [](const Reply& reply) { return reply.held_back == 0; });
}

void BackgroundSender::release(Reply& reply, std::size_t bytes) {
  reply.held_back = excess_over(reply.held_back, bytes);
  reply.responder.limit_output(reply.held_back > 0 ? std::optional(bytes) : std::nullopt);
}

}  // namespace tidewave::origin
