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
constexpr Duration kJointProbeEvery = 2s;
constexpr Duration kWaitForQuiet = 4s;
constexpr int kSlicesThatJoin = 3;
constexpr std::size_t kEnoughCompany = 2;  // Beside fewer, a slice says too little about the link.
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
  if (!timer_) return;
  const http::SocketCounters socket = responder.socket_counters();
  live_replies_.push_back({responder, socket.acknowledged + socket.backlog, now});
}

void BackgroundSender::advance() {
  const Instant now = scheduler_.now();
  const bool keeps_alive = now >= keep_alive_at_;
  if (keeps_alive) keep_alive_at_ = now + kKeepAliveEvery;
  // Otherwise slow slices give way, so that the receiver can be measured alone.
  const bool knows_paces = std::ranges::all_of(receivers_, [now](const auto& one) {
    return one.second.window > 0 || one.second.is_idle() || one.second.pace.is_known(now);
  });
  if (note_company(now) > kEnoughCompany && knows_paces) joint_probe_at_ = now + kJointProbeEvery;
  for (auto& [name, receiver] : receivers_) {
    end_slices(receiver, knows_paces, now);
    while (receiver.slices.size() < receiver.window && !receiver.waiting.empty()) begin_slice(receiver, now);
    if (keeps_alive) keep_alive(receiver);
  }
  probe(knows_paces, now);
  bool is_idle = true;
  for (auto& [name, receiver] : receivers_) {
    if (receiver.is_idle()) receiver.window = std::min(receiver.window, kFirstWindow);
    is_idle &= receiver.is_idle();
  }
  std::erase_if(receivers_,
                [now](const auto& one) { return one.second.is_idle() && !one.second.pace.is_recent(now); });
  timer_ = is_idle ? nullptr : scheduler_.after(kLookAtSlicesEvery, [this] { advance(); });
}

// Gives the number of slices under way.
std::size_t BackgroundSender::note_company(Instant now) {
  std::size_t under_way = 0;
  for (const auto& [name, receiver] : receivers_) under_way += receiver.slices.size();
  for (auto& [name, receiver] : receivers_) {
    for (Slice& slice : receiver.slices) {
      ++slice.looks;
      slice.others_seen += under_way - 1;
      if (slice.others_seen == 0 && !slice.met_live_traffic) slice.met_live_traffic = has_live_traffic(now);
    }
  }
  return under_way;
}

void BackgroundSender::probe(bool knows_paces, Instant now) {
  Receiver* next = nullptr;
  bool is_sending = false;
  const Receiver* probing = nullptr;  // The quickest.
  for (auto& [name, receiver] : receivers_) {
    is_sending |= !receiver.slices.empty();
    if (!receiver.slices.empty() && receiver.window == 0 &&
        (probing == nullptr || receiver.pace.alone() > probing->pace.alone()))
      probing = &receiver;
    if (receiver.waiting.empty() || !receiver.slices.empty()) continue;
    if (next == nullptr || receiver.probed_at < next->probed_at) next = &receiver;
  }
  if (next == nullptr) return;
  // Nobody waits for a receiver that is known to be far slower.
  if (probing != nullptr && (!knows_paces || probing->pace.alone() > next->pace.alone() / 4))
    probe_at_ = std::max(probe_at_, now + std::max(kRestAfterProbe, now - probing->slices.front().began));
  if (now < probe_at_ && (is_sending || has_live_traffic(now))) return;
  next->probed_at = now;
  probe_at_ = begin_slice(*next, now) + kRestAfterProbe;
  if (knows_paces && !is_sending && next->pace.alone() < kBriskPace) join_probe(now);
}

void BackgroundSender::join_probe(Instant now) {
  if (now < joint_probe_at_ || (now < joint_probe_at_ + kWaitForQuiet && has_live_traffic(now))) return;
  joint_probe_at_ = now + kJointProbeEvery;
  int left = kSlicesThatJoin;
  for (int round = 0; round < kSlicesThatJoin; ++round) {
    for (auto& [name, receiver] : receivers_) {
      if (!receiver.waiting.empty() && left-- > 0) begin_slice(receiver, now);
    }
  }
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
void BackgroundSender::end_slices(Receiver& receiver, bool knows_paces, Instant now) {
  const std::size_t under_way = receiver.slices.size();
  for (Slice& slice : std::exchange(receiver.slices, {})) {
    const http::SocketCounters socket = slice.reply.responder.socket_counters();
    if (let_go_if_abandoned(slice.reply, socket)) continue;
    const bool has_arrived = socket.acknowledged >= slice.end;
    slice.is_slow |= !has_arrived && now > slice.due;
    if (!has_arrived && now < slice.due + kHungAfter) {
      receiver.slices.push_back(std::move(slice));
      continue;
    }
    if (slice.end - slice.start > kUnacknowledgedTail) {
      const double pace = static_cast<double>(socket.acknowledged - slice.start) /
                          to_seconds(std::max(now - slice.began, kLookAtSlicesEvery));
      if (slice.others_seen == 0) receiver.pace.add_alone(pace, slice.met_live_traffic, now);
      if (slice.others_seen >= kEnoughCompany * slice.looks) receiver.pace.add_together(pace);
    }
    const bool is_late =
        slice.is_slow && !(has_arrived && knows_paces && receiver.pace.is_kept_together(now));
    if (is_late) receiver.window = std::min(receiver.window, under_way + 1) / 2;
    if (!is_late && slice.shows_pace() && receiver.window < 2 * under_way) ++receiver.window;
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
  if (let_go_if_abandoned(reply, socket)) return now;
  const Duration distance = kRoundTripsForSlice * socket.round_trip;
  const auto size = static_cast<std::size_t>(kBriskPace * to_seconds(kSliceTime + distance));
  release(reply, size + kUnacknowledgedTail);
  const std::uint64_t awaited = reply.held_back > 0 ? size : excess_over(socket.backlog, kUnacknowledgedTail);
  const Instant due = now + distance + from_seconds(static_cast<double>(awaited) / kBriskPace);
  receiver.slices.push_back({std::move(reply), socket.acknowledged, socket.acknowledged + awaited, now, due});
  return due;
}

// A caller that has got the segment elsewhere stops reading, which says nothing about the link.
bool BackgroundSender::let_go_if_abandoned(Reply& reply, const http::SocketCounters& socket) {
  if (socket.peer_closed) release(reply, reply.held_back);
  return socket.peer_closed || socket.is_closed;
}

void BackgroundSender::keep_alive(Receiver& receiver) {
  for (Reply& reply : receiver.waiting)
    release(reply, reply.responder.socket_counters().peer_closed ? reply.held_back : kKeepAliveBytes);
  std::erase_if(receiver.waiting, [](const Reply& reply) { return reply.held_back == 0; });
}

void BackgroundSender::release(Reply& reply, std::size_t bytes) {
  reply.held_back = excess_over(reply.held_back, bytes);
  reply.responder.limit_output(reply.held_back > 0 ? std::optional(bytes) : std::nullopt);
}

}  // namespace tidewave::origin
