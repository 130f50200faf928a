// An origin's overload control: only a window of uploads is being stored and committed, and the rest wait
// here, where they cost nothing but memory. So every later queue stays short, on the other origins too.
//
// Channels take turns, and what a channel sends during its turn goes first. A packager needs several replies
// in a row within its timeout, or it begins again. If each of its requests waited behind all others, nobody
// would ever finish.
//
// Once an overload has lasted, the turns go by rank, so that as many channels as fit stay on time and the
// rest wait. All origins rank channels alike, and so work on the same ones. See journal/origin-overload.md.
//
// Does no I/O and reads no clock.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace tidewave::ingest {

// Widens while that adds little delay, so it fits near and distant origins, and quick and slow disks.
// Slow commits narrow it only while it holds enough work to be their cause.
class UploadWindow {
 public:
  static constexpr std::size_t kSmallest = 12;
  static constexpr std::size_t kLargest = 2048;

  struct Sample {
    Instant admitted;
    Instant submitted;
    Instant committed;
    Duration usual_commit_time{};  // These three as in Publisher.
    Duration time_running{};
    Duration batch_interval{};
  };

  std::size_t size() const { return size_; }
  bool is_congested() const { return is_congested_; }
  void measure(const Sample& upload);
  // An upload could not be stored in time, though the origins could have committed it.
  void note_timeout(Instant admitted, Instant now);

 private:
  // Lasts until an upload that was admitted in it is committed.
  struct Round {
    Instant began = Instant::min();
    Duration time_running{};  // When it began.
    Duration storing{};
    Duration committing{};
    int uploads = 0;
  };

  std::size_t size_ = kLargest;
  bool is_congested_ = false;  // In the last round.
  Round round_;
};

class UploadQueue {
 public:
  using Id = std::uint64_t;

  // The lowest is the most important.
  using Rank = std::uint64_t;
  // Uploads that queue for longer than this are no burst, but an overload.
  static constexpr Duration kLongestBurst = 1s;

  void add(const std::string& channel, Rank rank, Id id, Instant now);
  // For one that is waiting.
  void remove(const std::string& channel, Id id);
  // The upload that may begin now, if any. It has a place in the window until leave().
  std::optional<Id> admit(Instant now);
  void leave(const std::string& channel, Instant now);

  UploadWindow& window() { return window_; }
  bool has_backlog() const { return !in_turn_.empty() || !in_line_.empty(); }
  // Whether the channel waits for a turn for longer than a burst takes, or has lately.
  bool is_passed_over(const std::string& channel, Instant now) const;
  // For how long uploads have been queuing without a break, here or further on.
  Duration overloaded_for(Instant now) const { return is_overloaded() ? now - calm_at_ : Duration(); }

 private:
  struct Channel {
    std::pair<Rank, std::string_view> rank;  // And its name.
    std::deque<Id> waiting;
    Instant waiting_since;  // Without an upload's being admitted.
    Instant passed_over_until = Instant::min();
    // It has used a whole turn, and until then ranks last. So none can crowd the others out by sending more.
    Instant rests_until = Instant::min();
    std::size_t admitted = 0;
    std::size_t left_of_turn = 0;
    Instant finished_at;  // Of its last upload.

    bool is_active(Instant now) const;
    bool has_waited_long(Instant now) const {
      return !waiting.empty() && now - waiting_since > kLongestBurst;
    }
  };

  void choose_channel(Instant now);
  bool is_overloaded() const { return has_backlog() || (admitted_ > 0 && window_.is_congested()); }

  UploadWindow window_;
  std::size_t admitted_ = 0;
  std::map<std::string, Channel> channels_;
  // A channel with waiting uploads is in just one of these.
  std::deque<Channel*> in_turn_;
  std::deque<Channel*> in_line_;
  Instant calm_at_;  // When an upload last came and found no overload.
  Instant swept_at_;
};

}  // namespace tidewave::ingest
