// A connection's state and timers.
#include "net/direct/tcp/connection.h"

#include <cassert>

namespace tidewave::net::tcp {
namespace {

// Covers any delayed acknowledgement. As in Linux, it is the least margin of a timeout over the RTT.
constexpr Duration kMaxAckDelay = 200ms;
// Covers Linux's usual 40 ms. A peer that takes longer costs one needless probe.
constexpr Duration kUsualAckDelay = 50ms;
constexpr Duration kMaxRetransmissionTimeout = 60s;
constexpr int kMaxBackoffShift = 9;
constexpr std::uint8_t kMaxWindowScale = 14;
// The kernel reports its timestamp clock without the lowest bit, and ours must not begin behind it.
constexpr std::uint32_t kTimestampLead = 2;

// Sizes of TCP header and payload. The first passes every IPv6 path, and the second is Linux's floor for
// IPv4.
constexpr std::int64_t kSafeTcpSize = 1280 - 40;
constexpr std::int64_t kLeastTcpSize = 552 - 20;
constexpr Duration kLoweredMssLifetime = 10min;  // RFC 1191, section 6.3.

}  // namespace

Connection::Connection(Owner& owner, const Handover& handover, const Settings& settings, Instant now)
    : owner_(owner),
      settings_(settings),
      has_timestamps_(handover.has_timestamps),
      send_scale_(std::min(handover.send_scale, kMaxWindowScale)),
      first_sequence_(handover.send_sequence),
      window_sequence_(handover.receive_sequence),
      window_end_(handover.send_window),
      largest_window_(handover.send_window),
      mss_(std::min<std::int64_t>(handover.mss, kMaxBurst)),
      full_mss_(mss_),
      rtt_(std::max(handover.rtt, 1us)),
      rtt_variation_(handover.rtt_variation),
      ran_at_(now),
      heard_at_(now),
      input_at_(now),
      output_at_(now),
      timer_began_(now),
      next_send_at_(now),
      next_challenge_at_(now),
      bbr_(mss_, std::clamp(handover.min_rtt, 1us, rtt_), handover.send_sequence, now),
      receiver_(handover.receive_sequence, std::min(handover.receive_scale, kMaxWindowScale)) {
  assert(mss_ > 0);
  timestamp_offset_ = handover.timestamp + kTimestampLead - timestamp_at(now);
  counters_.round_trip = bbr_.min_rtt();
}

std::uint32_t Connection::timestamp_at(Instant now) const {
  return timestamp_offset_ + static_cast<std::uint32_t>(now.time_since_epoch() / 1ms);
}

// Counts the time since the last run.
void Connection::add_time(Counters& counters, Instant now) const {
  if (!is_sending_) return;
  counters.sending += now - ran_at_;
  if (limit_ == Limit::kPeerWindow) counters.held_by_receiver += now - ran_at_;
}

Counters Connection::counters(Instant now) const {
  Counters counters = counters_;
  now = std::max(now, ran_at_);
  add_time(counters, now);
  counters.input_age = std::max(now - input_at_, 0us);
  counters.output_age = now - output_at_;
  return counters;
}

void Connection::consume(std::size_t size) {
  if (receiver_.consume(size)) acknowledge_at_ = ran_at_;
}

void Connection::reset(Instant now) {
  if (is_final()) return;
  if (state_ == State::kOpen) send_bare(bare_offset(), kRst, now);
  state_ = State::kReset;
}

void Connection::abandon(Instant now) {
  if (!is_final() && board_.acknowledged() > fin_offset_) state_ = State::kClosed;
  reset(now);
}

std::optional<Instant> Connection::run(Instant now) {
  now = std::max({now, ran_at_, heard_at_});
  add_time(counters_, now);
  ran_at_ = now;
  is_sending_ = false;
  if (!is_final() && now >= close_at_) {
    const State end = state_ == State::kTimeWait ? State::kClosed : State::kTimedOut;
    reset(now);
    state_ = end;
  }
  if (is_final()) return std::nullopt;

  if (now >= restore_mss_at_) {
    set_mss(full_mss_);
    restore_mss_at_ = kNever;
  }
  if (now >= detect_losses_at_) {
    board_.begin(now, bbr_.min_rtt());
    settle(now);
  } else if (now >= timer()) {
    expire(now);
  }
  limit_ = send_due(now);
  if (now >= acknowledge_at_) send_bare(bare_offset(), 0, now);
  is_sending_ = !board_.empty() || limit_ != Limit::kNoData;

  const Instant send_at = limit_ == Limit::kPacing ? next_send_at_ - settings_.tick / 2 : kNever;
  const Instant next = std::min({send_at, timer(), detect_losses_at_, acknowledge_at_, close_at_});
  if (next == kNever) return std::nullopt;
  return std::max(next, now + 1us);
}

Duration Connection::retransmission_timeout() const {
  const Duration timeout = rtt_ + std::max(4 * rtt_variation_, kMaxAckDelay);
  return std::min(timeout * (1 << backoff_), kMaxRetransmissionTimeout);
}

// RFC 8985 has no probes in fast recovery. We send one there too, as QUIC does: every video segment has a
// tail, and a retransmission that is lost there would wait for the timeout.
bool Connection::may_probe() const {
  return !has_probed_ && recovery_ != Recovery::kTimeout && board_.in_flight() > 0 &&
         window_end_ > board_.acknowledged();
}

// One timer serves for the tail probe, the retransmission timeout and the window probe.
Instant Connection::timer() const {
  if (board_.empty() && limit_ != Limit::kPeerWindow) return kNever;
  const Duration timeout = retransmission_timeout();
  if (!may_probe()) return timer_began_ + timeout;
  const bool may_be_delayed = board_.sent() - board_.acknowledged() <= mss_;
  return timer_began_ +
         std::min(timeout, 2 * rtt_ + (may_be_delayed ? kUsualAckDelay : 2ms + 2 * settings_.tick));
}

void Connection::expire(Instant now) {
  // A probe that is no earlier than the timeout would only put that off.
  if (may_probe() && timer() < timer_began_ + retransmission_timeout()) {
    has_probed_ = owes_probe_ = true;
    if (board_.lost() == 0) probe_end_ = board_.lose_tail(mss_);
  } else {
    time_out(now);
  }
  timer_began_ = next_send_at_ = now;
}

void Connection::time_out(Instant now) {
  backoff_ = std::min(backoff_ + 1, kMaxBackoffShift);
  close_at_ = std::min(close_at_, now + settings_.give_up);
  board_.lose_all();
  if (window_end_ <= board_.acknowledged() && board_.acknowledged() != fin_offset_) {
    // An old sequence number draws an acknowledgement, which tells the window.
    send_bare(board_.acknowledged() - 1, 0, now);
    return;
  }
  if (board_.empty()) return;
  ++counters_.timeouts;
  enter_recovery(Recovery::kTimeout);
  // The path may be dropping large packets without a word (RFC 2923).
  ++timeouts_in_a_row_;
  if (timeouts_in_a_row_ == 2) {
    if (board_.acknowledged() - mss_offset_ > std::int64_t{kMaxBurst}) proven_mss_ = mss_;
    lower_mss(kSafeTcpSize);
  }
  if (timeouts_in_a_row_ >= 4) lower_mss(kLeastTcpSize);
}

void Connection::set_mss(std::int64_t mss) {
  mss_ = mss;
  mss_offset_ = board_.sent();
}

bool Connection::lower_mss(std::int64_t tcp_size) {
  const std::int64_t mss =
      std::max(tcp_size, kLeastTcpSize) - header_size({.has_timestamps = has_timestamps_});
  if (mss >= mss_) return false;
  set_mss(mss);
  restore_mss_at_ = ran_at_ + kLoweredMssLifetime;
  return true;
}

void Connection::packet_too_big(std::uint32_t sequence, std::uint32_t tcp_size) {
  // Only somebody on the path knows what is in flight (RFC 5927).
  const std::int64_t offset = offset_of(sequence);
  if (offset < board_.acknowledged() || offset >= board_.sent()) return;
  proven_mss_.reset();
  if (lower_mss(tcp_size)) board_.lose_all();
}

}  // namespace tidewave::net::tcp
