// What a connection does with the peer's segments.
#include <utility>

#include "net/direct/tcp/connection.h"

namespace tidewave::net::tcp {
namespace {

constexpr Duration kChallengeInterval = 500ms;
constexpr Duration kPeerTimestampLifetime = 24 * 24h;  // RFC 7323, section 5.5.
constexpr Duration kMaxEchoedRtt = 60s;
constexpr int kReorderingRecoveries = 16;  // RFC 8985, section 6.2.
constexpr int kMaxReorderingSteps = 255;
// Long enough for the peer to repeat its FIN twice. The kernel answers a later one with a RST.
constexpr int kTimeWaitTimeouts = 4;

}  // namespace

std::int64_t Connection::offset_of(std::uint32_t sequence) const {
  return board_.acknowledged() + distance(first_sequence_ + board_.acknowledged(), sequence);
}

void Connection::receive(const Segment& segment, Instant arrived) {
  const Instant now = std::max(arrived, heard_at_);
  if (is_final() || !admit(segment, now)) return;
  heard_at_ = now;
  if (segment.has_timestamps && distance(receiver_.reported(), segment.sequence) <= 0) {
    peer_timestamp_ = segment.timestamp;
  }
  if (state_ == State::kOpen) {
    const std::int64_t offset = offset_of(segment.acknowledgement);
    if (offset > board_.acknowledged() || segment.sack_count > 0) take_acknowledgement(segment, offset, now);
    if (offset == board_.acknowledged()) take_window(segment, offset, now);
  }
  if (!segment.payload.empty() || (segment.flags & kFin)) {
    // The reply to a request usually leaves in time to carry its acknowledgement.
    const std::uint32_t before = receiver_.next();
    acknowledge_at_ = std::min(acknowledge_at_, receiver_.accept(segment) ? now + 2 * settings_.tick : now);
    if (receiver_.next() != before) input_at_ = now;
  }
  if (state_ == State::kOpen && board_.acknowledged() > fin_offset_ && receiver_.is_finished()) {
    state_ = finished_first_ ? State::kTimeWait : State::kClosed;
    backoff_ = 0;
    close_at_ = now + kTimeWaitTimeouts * retransmission_timeout();
  }
}

// The checks of RFC 9293, section 3.10.7.4, with those of RFC 7323 and RFC 5961.
bool Connection::admit(const Segment& segment, Instant now) {
  const std::int64_t ahead = distance(receiver_.next(), segment.sequence);
  if (segment.flags & kRst) {
    // A peer that has closed answers with what we last acknowledged, and some reuse their FIN's number.
    if (ahead == 0 || segment.sequence == receiver_.reported() || (ahead == -1 && receiver_.is_finished())) {
      state_ = state_ == State::kTimeWait ? State::kClosed : State::kReset;
    } else if (ahead > 0 && ahead < receiver_.window()) {
      challenge(now);
    }
    return false;
  }
  if (segment.flags & kSyn) {
    // The peer is using its port again, and the kernel will take the SYN when it is repeated.
    if (state_ == State::kTimeWait && ahead > 0) state_ = State::kClosed;
    challenge(now);
    return false;
  }
  if (!(segment.flags & kAck)) return false;

  const std::int64_t offset = offset_of(segment.acknowledgement);
  const bool is_stale = has_timestamps_ && segment.has_timestamps && peer_timestamp_ &&
                        distance(*peer_timestamp_, segment.timestamp) < 0 &&
                        now - heard_at_ < kPeerTimestampLifetime;
  const std::int64_t length = std::ssize(segment.payload) + ((segment.flags & kFin) ? 1 : 0);
  const std::int64_t oldest = board_.acknowledged() - std::min(largest_window_, board_.acknowledged());
  if (is_stale || offset > board_.sent() || offset < oldest || ahead > receiver_.window()) {
    challenge(now);
    return false;
  }
  if (ahead + length >= 0) return true;
  if (length > 0 && ahead >= -Receiver::kCapacity) {
    receiver_.accept(segment);
    acknowledge_at_ = now;
  } else {
    challenge(now);  // This answers keep-alives and window probes too.
  }
  return false;
}

void Connection::challenge(Instant now) {
  if (now < next_challenge_at_) return;
  next_challenge_at_ = now + kChallengeInterval;
  acknowledge_at_ = now;
}

void Connection::take_window(const Segment& segment, std::int64_t offset, Instant now) {
  const std::int64_t window = std::int64_t{segment.window} << send_scale_;
  const std::int64_t later = distance(window_sequence_, segment.sequence);
  // Of two segments with the same numbers, the one with the smaller window was probably overtaken.
  const bool is_newer =
      offset > window_offset_ || later > 0 || (later == 0 && (offset + window > window_end_ || window == 0));
  if (!is_newer) return;
  if (window_end_ <= offset && window > 0) {
    backoff_ = 0;
    timer_began_ = now;
  }
  window_sequence_ = segment.sequence;
  window_offset_ = offset;
  window_end_ = offset + window;
  largest_window_ = std::max(largest_window_, window);
  // A peer that answers may keep its window closed for as long as the owner cares to wait (RFC 6429).
  if (window == 0 && !is_finishing_) close_at_ = kNever;
}

void Connection::take_acknowledgement(const Segment& segment, std::int64_t offset, Instant now) {
  const bool advances = offset > board_.acknowledged();
  const Duration echo_age = 1ms * distance(segment.timestamp_echo, timestamp_at(now));
  const bool has_echo =
      advances && has_timestamps_ && segment.has_timestamps && echo_age >= 0us && echo_age < kMaxEchoedRtt;
  // RFC 3522: it echoes a time before our first retransmission, so the original has arrived.
  const bool of_original =
      has_echo && undo_.timestamp && distance(*undo_.timestamp, segment.timestamp_echo) < 0;
  board_.begin(now, bbr_.min_rtt());
  if (advances) {
    const Instant echoed = std::chrono::floor<std::chrono::milliseconds>(now) - echo_age + 999us;
    board_.acknowledge(offset, has_echo ? std::optional(echoed) : std::nullopt);
    undo_.timestamp.reset();
    timeouts_in_a_row_ = 0;
    if (proven_mss_) set_mss(*std::exchange(proven_mss_, std::nullopt));
    timer_began_ = std::max(timer_began_, now);
    has_probed_ = owes_probe_ = false;
    // After our FIN, the same time limits the wait for the peer's.
    close_at_ = board_.empty() && offset <= fin_offset_ ? kNever : now + settings_.give_up;
  }
  if (segment.sack_count > 0) take_sacks(segment, offset);
  if (of_original) undo_recovery();
  if (recovery_ != Recovery::kNone && board_.acknowledged() >= recovery_end_) leave_recovery();

  const Delivery& delivery = settle(now);
  if (delivery.rtt > 0us) {
    take_rtt(delivery.rtt);
    counters_.round_trip = std::min(counters_.round_trip, delivery.rtt);
  } else if (has_echo) {
    take_rtt(std::max(echo_age, bbr_.min_rtt()));
  }
}

void Connection::take_sacks(const Segment& segment, std::int64_t offset) {
  const auto extent_of = [&](std::size_t i) {
    return Extent{offset_of(segment.sacks[i].from), offset_of(segment.sacks[i].to)};
  };
  for (std::size_t i = 0; i < segment.sack_count; ++i) {
    const Extent extent = extent_of(i);
    if (extent.size() <= 0 || extent.to > board_.sent()) continue;
    // RFC 2883: the first block reports a duplicate if the acknowledgement or the second block covers it.
    if (i == 0 && (extent.to <= offset || (segment.sack_count > 1 && extent.from >= extent_of(1).from &&
                                           extent.to <= extent_of(1).to))) {
      take_duplicate(extent);
    } else {
      board_.sack(extent);
    }
  }
}

void Connection::take_duplicate(Extent extent) {
  // A needless probe shows no reordering, and neither does a packet that the network has doubled.
  if (extent.to == probe_end_ || undo_.retransmitted == 0) return;
  if (board_.acknowledged() >= next_step_offset_) {
    next_step_offset_ = board_.sent() + 1;
    reordering_steps_ = std::min(reordering_steps_ + 1, kMaxReorderingSteps);
    recoveries_since_step_ = 0;
  }
  if (extent.from < undo_.from) return;
  undo_.duplicates += extent.size();
  if (undo_.duplicates >= undo_.retransmitted) undo_recovery();
}

// RFC 6298.
void Connection::take_rtt(Duration sample) {
  rtt_variation_ += (std::chrono::abs(sample - rtt_) - rtt_variation_) / 4;
  rtt_ += (sample - rtt_) / 8;
  peak_rtt_ = std::max(peak_rtt_, rtt_);
  backoff_ = 0;
}

// Ends what Scoreboard::begin() began: finds losses, and tells congestion control.
const Delivery& Connection::settle(Instant now) {
  detect_losses_at_ = kNever;
  if (board_.sacked() > 0 || recovery_ != Recovery::kNone) {
    const bool is_sure = reordering_steps_ == 0 && !board_.has_seen_reordering() &&
                         (recovery_ != Recovery::kNone || board_.sacked() >= 3 * mss_);
    const Duration window = is_sure ? 0us : std::min(bbr_.min_rtt() * (1 + reordering_steps_) / 4, rtt_);
    detect_losses_at_ = board_.detect_losses(window).value_or(kNever);
  }
  const Delivery& delivery = board_.end();
  if (delivery.lost > 0) has_probed_ = false;
  if (delivery.lost > 0 && recovery_ == Recovery::kNone) enter_recovery(Recovery::kFast);
  if (delivery.delivered > 0 || delivery.lost > 0) bbr_.update(delivery, now);
  if (bbr_.is_probing_rtt()) board_.mark_app_limited();
  return delivery;
}

void Connection::enter_recovery(Recovery kind) {
  if (recovery_ == Recovery::kNone) {
    undo_ = {.is_possible = true, .from = board_.acknowledged()};
    if (reordering_steps_ > 0 && ++recoveries_since_step_ > kReorderingRecoveries) reordering_steps_ = 0;
  }
  recovery_ = kind;
  recovery_end_ = board_.sent();
  if (kind == Recovery::kFast) {
    bbr_.enter_recovery();
  } else {
    bbr_.time_out();
  }
}

void Connection::leave_recovery() {
  recovery_ = Recovery::kNone;
  bbr_.leave_recovery();
}

// RACK finds again whatever was truly lost.
void Connection::undo_recovery() {
  if (!std::exchange(undo_.is_possible, false)) return;
  bbr_.undo();
  if (recovery_ == Recovery::kNone) return;
  board_.undo_losses();
  leave_recovery();
}

}  // namespace tidewave::net::tcp
