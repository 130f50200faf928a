// What a connection sends, and when. A send costs about the same whatever its size, so sends are few and
// large.
#include <cassert>

#include "net/direct/tcp/connection.h"

namespace tidewave::net::tcp {
namespace {

// The queue of any path's slowest link is taken to hold this much.
constexpr Duration kSafeBurstTime = 5ms;
// Keeps the gap after the smallest burst, of two segments, below the least retransmission timeout.
constexpr Duration kMaxSegmentGap = 75ms;
// A link is congested if more than one byte in this many is retransmitted, over about kLossMemory bytes.
constexpr std::int64_t kCongestedLoss = 32;
constexpr std::int64_t kLossMemory = 4 << 20;
// So much loss, over at least so many bytes, means that our bursts overflow the link's queue.
constexpr std::int64_t kOverflowLoss = 8;
constexpr std::int64_t kOverflowEvidence = 512 << 10;
// Until so much is sent, each acknowledgement widens the window, and so shortens the first download.
constexpr std::int64_t kSlowStartBytes = 1 << 20;
constexpr std::int64_t kLongestStride = 48 << 10;

}  // namespace

Segment Connection::header_at(std::int64_t offset, std::uint8_t flags, Instant now) {
  Segment header{.sequence = static_cast<std::uint32_t>(first_sequence_ + offset),
                 .flags = static_cast<std::uint8_t>(kAck | flags),
                 .has_timestamps = has_timestamps_};
  if (has_timestamps_) {
    header.timestamp = timestamp_at(now);
    header.timestamp_echo = peer_timestamp_.value_or(0);
  }
  receiver_.report(header, flags == 0);
  return header;
}

void Connection::send_bare(std::int64_t offset, std::uint8_t flags, Instant now) {
  owner_.send(header_at(offset, flags, now), sent(), 0);
  // The peer discards a window probe, with the acknowledgement on it.
  if (offset >= board_.acknowledged()) acknowledge_at_ = kNever;
}

// The peer would discard a segment beyond a window that it has shrunk.
std::int64_t Connection::bare_offset() const {
  if (window_end_ >= fin_offset_) return board_.sent();
  return std::clamp(window_end_, board_.acknowledged(), board_.sent());
}

double Connection::pacing_rate() const {
  return std::max(bbr_.pacing_rate(), static_cast<double>(mss_) / kMaxSegmentGap.count());
}

// With two bursts to a window, the loss of one is found without a timer.
std::int64_t Connection::burst_size() const {
  std::int64_t size = bbr_.window() / 2;
  if (has_short_queue_) {
    // Half of the longest queue that the path has shown.
    const Duration length = std::max((peak_rtt_ - counters_.round_trip) / 2, kSafeBurstTime);
    size = static_cast<std::int64_t>(std::min<double>(pacing_rate() * length.count(), size));
  }
  return std::min<std::int64_t>(std::max(size, 2 * mss_), kMaxBurst) / mss_ * mss_;
}

bool Connection::is_congested() const {
  return lately_retransmitted_ * kCongestedLoss > lately_sent_;
}

// With less room than this in the windows, we wait for acknowledgements to make more.
std::int64_t Connection::least_worth_sending() const {
  // On a congested link, a connection's share is what it keeps in flight.
  if (board_.in_flight() == 0 || is_congested()) return 1;
  const std::int64_t part = std::min(bbr_.window() / (recovery_ == Recovery::kNone ? 3 : 6),
                                     (window_end_ - board_.acknowledged()) / 3);
  return std::max(part, mss_);
}

// What would be sent next if no window limited it.
Extent Connection::next_extent(Instant now) {
  if (board_.lost() > 0) {
    const Extent lost = board_.next_lost();
    return {lost.from, lost.from < fin_offset_ ? std::min(lost.to, fin_offset_) : lost.to};
  }
  const std::int64_t from = board_.sent();
  if (from > fin_offset_) return {};
  auto size = static_cast<std::int64_t>(std::min<std::uint64_t>(owner_.unsent(), 2 * kMaxBurst));
  if (from == fin_offset_ || (size == 0 && is_finishing_)) {
    fin_offset_ = from;
    finished_first_ = !receiver_.is_finished();
    size = 1;
  }
  if (size > 0 && limit_ == Limit::kNoData) {
    limit_ = Limit::kPacing;
    next_send_at_ = std::max(next_send_at_, now);
    if (board_.in_flight() < bbr_.window()) board_.mark_app_limited();
    if (board_.empty()) {
      bbr_.restart_from_idle(now);
      timer_began_ = now;
    }
  }
  return {from, from + size};
}

Connection::Limit Connection::send_due(Instant now) {
  for (;;) {
    const Extent next = next_extent(now);
    if (next.size() == 0) return board_.lost() > 0 ? Limit::kCongestion : Limit::kNoData;
    const bool is_new = next.from == board_.sent();
    lacking_room_ = 0;
    if (is_new && board_.is_full()) return Limit::kCongestion;

    const std::int64_t path_room = owes_probe_ ? mss_ : bbr_.window() - board_.in_flight();
    const std::int64_t peer_room = next.from == fin_offset_ ? 1 : window_end_ - next.from;
    const std::int64_t room = std::min(path_room, peer_room);
    std::int64_t size = std::min(next.size(), burst_size());
    if (room < size) {
      // Only when no acknowledgement is to come does a small window get a part of a segment.
      const std::int64_t least = is_new ? least_worth_sending() : 1;
      lacking_room_ = std::min(size, (least + mss_ - 1) / mss_ * mss_) - room;
      size = board_.in_flight() == 0 && room < mss_ ? room : room / mss_ * mss_;
      if (size < least) {
        return peer_room <= path_room ? Limit::kPeerWindow : Limit::kCongestion;
      }
    }
    if (next_send_at_ > now + settings_.tick / 2) return Limit::kPacing;
    transmit({next.from, next.from + size}, now);
  }
}

// Several must come in a window, and one well before a tail probe would be due.
std::int64_t Connection::ack_stride() const {
  if (board_.sent() < kSlowStartBytes || bbr_.is_growing() || is_congested()) return 0;
  const auto in_round_trip = static_cast<std::int64_t>(bbr_.bandwidth() * bbr_.min_rtt().count());
  return std::min({bbr_.window() / 4, (window_end_ - board_.acknowledged()) / 4, in_round_trip / 2, kLongestStride});
}

AwaitedAcks Connection::awaited_acks() const {
  const bool is_calm = state_ == State::kOpen && recovery_ == Recovery::kNone &&
                       board_.in_flight() == board_.sent() - board_.acknowledged() && !has_probed_ &&
                       backoff_ == 0 && limit_ != Limit::kPeerWindow;
  if (!is_calm) return {};
  std::int64_t enough = board_.sent();
  if (limit_ == Limit::kCongestion) {
    // While the window grows, each byte that is acknowledged makes room for two.
    enough = std::min(enough, board_.acknowledged() + lacking_room_ / (bbr_.is_growing() ? 2 : 1));
  }
  const auto number = [this](std::int64_t offset) {
    return static_cast<std::uint32_t>(first_sequence_ + offset);
  };
  return {.sequence = receiver_.next(),
          .after = number(board_.acknowledged()),
          .last = number(board_.sent()),
          .enough = number(enough),
          .stride = static_cast<std::uint32_t>(std::max<std::int64_t>(ack_stride(), 0)),
          // The acknowledgement of the last segment may be delayed.
          .tail = number(std::min(enough, board_.sent() - mss_))};
}

void Connection::transmit(Extent extent, Instant now) {
  close_at_ = std::min(close_at_, now + settings_.give_up);
  if (extent.from == fin_offset_) {
    send_bare(extent.from, kFin, now);
  } else {
    const auto size =
        static_cast<std::int64_t>(owner_.send(header_at(extent.from, kPsh, now), extent.from, extent.size()));
    assert(size <= extent.size());
    if (size == 0) {
      next_send_at_ = now + settings_.tick;
      return;
    }
    extent.to = extent.from + size;
    output_at_ = now;
    if (!receiver_.has_sacks()) acknowledge_at_ = kNever;
  }
  if (extent.from < board_.sent()) {
    if (extent.from != fin_offset_) counters_.retransmitted += extent.size();
    lately_retransmitted_ += extent.size();
    if (recovery_ != Recovery::kNone) {
      const bool is_first = undo_.retransmitted == 0 && extent.from == board_.acknowledged();
      if (is_first) undo_.timestamp = timestamp_at(now);
      undo_.retransmitted += extent.size();
    }
  }
  lately_sent_ += extent.size();
  has_short_queue_ |= lately_retransmitted_ * kOverflowLoss > std::max(lately_sent_, kOverflowEvidence);
  if (lately_sent_ > kLossMemory) {
    lately_sent_ /= 2;
    lately_retransmitted_ /= 2;
  }
  board_.record_send(extent, now);
  owes_probe_ = false;
  timer_began_ = now;
  // A send that is late by up to a tick does not delay the next. A tiny one costs a whole segment's time.
  next_send_at_ = std::max(next_send_at_, now - settings_.tick) +
                  Duration(static_cast<std::int64_t>(std::max(extent.size(), mss_) / pacing_rate()));
}

}  // namespace tidewave::net::tcp
