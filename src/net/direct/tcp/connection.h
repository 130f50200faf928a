// One established TCP connection, as a state machine with no system calls, clock or send buffer.
// The peer must have agreed to SACK, and not to ECN. See journal/direct-tcp.md.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "net/direct/tcp/bbr.h"
#include "net/direct/tcp/handover.h"
#include "net/direct/tcp/receiver.h"
#include "net/direct/tcp/scoreboard.h"

namespace tidewave::net::tcp {

// The most payload in one send. With its headers it fits in one IP packet.
constexpr std::size_t kMaxBurst = 65535 - 100;

// Holds the stream's bytes, and puts packets on the wire. Of the Connection it may call only const methods.
class Owner {
 public:
  virtual ~Owner() = default;
  // How many bytes wait beyond Connection::sent(). An estimate will do, as long as only nothing gives zero.
  virtual std::uint64_t unsent() = 0;
  // Sends `header` with `size` bytes of the stream from `offset`, to be cut into segments of
  // Connection::mss(). A size of zero is a bare ACK, FIN or RST. Bytes before Connection::sent() must be what
  // they were the first time, and no call asks for both old and new bytes. Gives how many bytes it sent,
  // which may be fewer. If it sent none of them, it is asked again a tick later.
  virtual std::size_t send(const Segment& header, std::uint64_t offset, std::size_t size) = 0;
};

enum class State : std::uint8_t {
  kOpen,      // In at least one direction.
  kTimeWait,  // Both streams are complete, but the peer may repeat its FIN.
  kClosed,    // This and the following are final.
  kReset,     // By the peer, or by reset().
  kTimedOut,
};

// Totals since the hand-over, with the meanings of http::SocketCounters.
struct Counters {
  std::uint64_t retransmitted = 0;
  Duration sending{};
  Duration held_by_receiver{};
  Duration input_age{};
  Duration output_age{};
  Duration round_trip{};
  std::uint32_t timeouts = 0;
};

// The acknowledgements that only report progress, in sequence numbers. There are none by default.
struct AwaitedAcks {
  std::uint32_t sequence = 0;  // The peer's own.
  std::uint32_t after = 0;
  std::uint32_t last = 0;
  std::uint32_t enough = 0;  // Until this is acknowledged, there is nothing to do before the time from run().
  std::uint32_t stride = 0;  // It needs only about one of them for so many bytes,
  std::uint32_t tail = 0;  // but all from here on.
};

struct Settings {
  Duration tick = 1ms;     // How often the owner's loop looks at its connections.
  Duration give_up = 60s;  // How long bytes may wait without any being acknowledged.
};

class Connection {
 public:
  Connection(Owner& owner, const Handover& handover, const Settings& settings, Instant now);

  // These send nothing. Call run() after them, once for a whole batch.
  // `arrived` is when the segment reached this machine, which may be before the last run().
  void receive(const Segment& segment, Instant arrived);
  // Takes the fields of a TooBig.
  void packet_too_big(std::uint32_t sequence, std::uint32_t tcp_size);
  // What has come in order and has not been consumed. The receive window closes as this nears 64 KiB.
  // The view lasts until the next receive() or consume().
  std::string_view input() const { return receiver_.input(); }
  void consume(std::size_t size);
  // A FIN follows once the owner has nothing unsent.
  void finish() { is_finishing_ = true; }

  // Sends what is due, and gives the time to run again, if any: the first tick at or after it will do.
  // Call it also when the owner has new bytes.
  std::optional<Instant> run(Instant now);
  // Sends a RST at once, unless the state is final.
  void reset(Instant now);
  // Likewise, but silently if our FIN is acknowledged: a RST could make the peer drop what it has yet to
  // read.
  void abandon(Instant now);

  void prefetch() const { board_.prefetch(); }

  // As of the last run().
  AwaitedAcks awaited_acks() const;

  State state() const { return state_; }
  // The peer's FIN has come, and all before it.
  bool peer_finished() const { return receiver_.is_finished(); }
  // Offsets in the stream. The owner may forget the bytes before acknowledged().
  std::uint64_t acknowledged() const { return std::min(board_.acknowledged(), fin_offset_); }
  std::uint64_t sent() const { return std::min(board_.sent(), fin_offset_); }
  std::size_t mss() const { return mss_; }
  Counters counters(Instant now) const;

 private:
  static constexpr Instant kNever = Instant::max();
  static constexpr std::int64_t kNoOffset = std::numeric_limits<std::int64_t>::max();

  // Why no more is being sent.
  enum class Limit : std::uint8_t { kNoData, kPacing, kCongestion, kPeerWindow };
  enum class Recovery : std::uint8_t { kNone, kFast, kTimeout };

  // The evidence by which the last recovery may turn out needless.
  struct Undo {
    bool is_possible = false;
    std::int64_t from = 0;  // What was acknowledged when it began.
    std::int64_t retransmitted = 0;
    std::int64_t duplicates = 0;
    std::optional<std::uint32_t> timestamp;  // Of its first retransmission, until more is acknowledged.
  };

  // connection.cc: state and timers.
  bool is_final() const { return state_ >= State::kClosed; }
  std::uint32_t timestamp_at(Instant now) const;
  void add_time(Counters& counters, Instant now) const;
  Duration retransmission_timeout() const;
  bool may_probe() const;
  Instant timer() const;
  void expire(Instant now);
  void time_out(Instant now);
  void set_mss(std::int64_t mss);
  bool lower_mss(std::int64_t tcp_size);

  // connection_input.cc
  std::int64_t offset_of(std::uint32_t sequence) const;
  bool admit(const Segment& segment, Instant now);
  void challenge(Instant now);
  void take_window(const Segment& segment, std::int64_t offset, Instant now);
  void take_acknowledgement(const Segment& segment, std::int64_t offset, Instant now);
  void take_sacks(const Segment& segment, std::int64_t offset);
  void take_duplicate(Extent extent);
  void take_rtt(Duration sample);
  const Delivery& settle(Instant now);
  void enter_recovery(Recovery kind);
  void leave_recovery();
  void undo_recovery();

  // connection_output.cc
  Segment header_at(std::int64_t offset, std::uint8_t flags, Instant now);
  void send_bare(std::int64_t offset, std::uint8_t flags, Instant now);
  std::int64_t bare_offset() const;
  Limit send_due(Instant now);
  Extent next_extent(Instant now);
  double pacing_rate() const;
  std::int64_t burst_size() const;
  bool is_congested() const;
  std::int64_t least_worth_sending() const;
  std::int64_t ack_stride() const;
  void transmit(Extent extent, Instant now);

  Owner& owner_;
  Settings settings_;
  State state_ = State::kOpen;
  Limit limit_ = Limit::kNoData;
  Recovery recovery_ = Recovery::kNone;
  bool is_sending_ = false;
  bool is_finishing_ = false;
  bool finished_first_ = false;
  bool has_timestamps_;
  std::uint8_t send_scale_;
  std::uint32_t first_sequence_;
  std::uint32_t timestamp_offset_ = 0;
  std::optional<std::uint32_t> peer_timestamp_;
  // The sequence number of the segment that gave window_end_, and what it acknowledged.
  std::uint32_t window_sequence_;
  std::int64_t window_offset_ = 0;
  std::int64_t window_end_;
  std::int64_t largest_window_;
  std::int64_t fin_offset_ = kNoOffset;  // Once it is known. The scoreboard counts the FIN as a byte.
  std::int64_t mss_;
  std::int64_t full_mss_;
  std::int64_t mss_offset_ = 0;  // From which mss_ has been in use.
  // What the path carried until it fell silent. It gets a second try, as an outage is likelier than a new
  // MTU.
  std::optional<std::int64_t> proven_mss_;

  Duration rtt_;
  Duration rtt_variation_;
  Duration peak_rtt_{};  // Of rtt_, which one delayed acknowledgement hardly moves.
  int backoff_ = 0;
  int timeouts_in_a_row_ = 0;
  bool has_probed_ = false;
  bool owes_probe_ = false;
  bool has_short_queue_ = false;
  std::int64_t probe_end_ = 0;
  std::int64_t recovery_end_ = 0;
  // Needless retransmissions widen RACK's window, in steps of a quarter of the least RTT.
  int reordering_steps_ = 0;
  int recoveries_since_step_ = 0;
  std::int64_t next_step_offset_ = 0;
  // Both are halved now and then, so their ratio is the recent loss.
  std::int64_t lately_sent_ = 0;
  std::int64_t lately_retransmitted_ = 0;
  std::int64_t lacking_room_ = 0;  // In the congestion window, while that is the limit.

  Instant ran_at_;
  Instant heard_at_;
  Instant input_at_;
  Instant output_at_;
  Instant timer_began_;
  Instant next_send_at_;
  Instant next_challenge_at_;
  Instant acknowledge_at_ = kNever;
  Instant detect_losses_at_ = kNever;
  Instant restore_mss_at_ = kNever;
  Instant close_at_ = kNever;  // When we give up, or TIME-WAIT ends.

  Scoreboard board_;
  Bbr bbr_;
  Receiver receiver_;
  Undo undo_;
  Counters counters_;  // As of ran_at_.
};

}  // namespace tidewave::net::tcp
