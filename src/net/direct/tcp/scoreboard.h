// What has become of each byte that was sent and is not yet acknowledged. It finds losses by RACK (RFC 8985),
// and samples the delivery rate. It keeps one entry for a whole burst, until a SACK or a loss divides that.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "net/direct/tcp/delivery.h"

namespace tidewave::net::tcp {

// Offsets in the stream, the end excluded.
struct Extent {
  std::int64_t from = 0;
  std::int64_t to = 0;

  std::int64_t size() const { return to - from; }
};

class Scoreboard {
 public:
  // With this many entries, new bytes wait, and a SACK counts only where it needs no further entry.
  // Retransmissions may make as many again.
  static constexpr std::size_t kMaxEntries = 512;

  std::int64_t acknowledged() const { return acknowledged_; }
  std::int64_t sent() const { return sent_; }
  std::int64_t sacked() const { return bytes_[kSacked]; }
  std::int64_t lost() const { return bytes_[kLost]; }
  std::int64_t in_flight() const { return bytes_[kInFlight]; }
  bool empty() const { return acknowledged_ == sent_; }
  std::size_t entries() const { return entries_.size() - first_; }
  bool is_full() const { return entries() >= kMaxEntries; }
  // The entries that the next acknowledgement and the next send will touch.
  void prefetch() const;

  // Either new bytes, or the beginning of next_lost().
  void record_send(Extent extent, Instant now);
  // Empty if there is none, or no room to record it.
  Extent next_lost() const;
  // Until what is sent next has been delivered, rate samples may understate the path.
  void mark_app_limited() { app_limited_until_ = total_ + in_flight() + 1; }

  // An acknowledgement is begin(), then acknowledge(), sack() and detect_losses() as needed, then end().
  void begin(Instant now, Duration min_rtt);
  // `echoed` is the end of the millisecond in which we sent what the peer answers, if its timestamp tells.
  void acknowledge(std::int64_t offset, std::optional<Instant> echoed);
  void sack(Extent extent);
  // Gives the time at which more would count as lost, if any would.
  std::optional<Instant> detect_losses(Duration reordering_window);
  const Delivery& end();

  // Whether bytes have ever arrived after later ones without a retransmission.
  bool has_seen_reordering() const { return has_seen_reordering_; }
  // Takes all in flight for lost, and what was SACKed too if the peer has evidently discarded it.
  std::int64_t lose_all();
  // Takes the highest bytes in flight for lost, so that they are sent as a probe. Gives their end.
  std::int64_t lose_tail(std::int64_t size);
  void undo_losses();

 private:
  enum Fate : std::uint8_t { kInFlight, kSacked, kLost };

  struct Transmission {
    std::int64_t serial = 0;  // Orders the sends of one instant too.
    Instant at;
    // The last delivery before it: when those bytes were sent, when they were delivered, and the total then.
    Instant prior_sent_at;
    Instant prior_delivered_at;
    std::int64_t prior_total = 0;
    bool is_repeat = false;
    bool app_limited = false;
  };
  struct Entry : Extent {
    Transmission sent;
    Fate fate = kInFlight;
  };

  // RFC 8985 takes the whole least RTT. But that may have been measured behind another download's queue.
  Instant latest_answerable() const { return now_ - min_rtt_ / 2; }
  std::size_t index_of(std::int64_t offset) const;
  void split(std::size_t index, std::int64_t offset);
  void join(std::size_t first, std::size_t last);
  void set_fate(Entry& entry, Fate fate);
  void deliver(const Entry& entry, std::int64_t to, Instant sent_by);

  std::vector<Entry> entries_;  // From first_ on, they cover acknowledged_ to sent_.
  std::size_t first_ = 0;
  std::int64_t acknowledged_ = 0;
  std::int64_t sent_ = 0;
  std::array<std::int64_t, 3> bytes_{};  // By Fate.
  std::int64_t serial_ = 0;

  std::int64_t total_ = 0;
  std::int64_t app_limited_until_ = 0;
  Instant delivered_at_;
  Instant delivered_sent_at_;

  // The last sent of all that has been delivered.
  std::int64_t rack_serial_ = 0;
  std::int64_t rack_end_ = 0;
  Duration rack_rtt_{};
  std::int64_t highest_delivered_ = 0;
  bool has_seen_reordering_ = false;

  // Between begin() and end().
  Instant now_;
  Duration min_rtt_{};
  std::int64_t highest_before_ = 0;
  Transmission newest_;
  bool newest_is_doubtful_ = false;  // The peer may have answered an earlier transmission of those bytes.
  Delivery delivery_;
};

}  // namespace tidewave::net::tcp
