// Splits a session's requests, over all its connections, into what a player needs and the excess.
//
// A session's next live segment is always within its share. Everything else draws on an allowance of about
// twice the top rendition. Does no I/O and reads no clock.
//
// Safe on any thread. All of an edge's loops use one, since a session's connections land on any of them.
#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "overload/admission/session_table.h"
#include "overload/tuning.h"

namespace tidewave::overload {

struct Segment {
  std::uint64_t number = 0;
  Duration duration{};
  double share_of_top = 1;  // Its size, beside the largest rendition's.
  bool is_live = false;
  bool is_alternative = false;  // Audio or subtitles, which a player fetches beside its variant.
  std::uint64_t stride = 1;     // By how much its number can exceed that of the one before.
  std::uint32_t handovers = 0;  // How many sessions had held the place before the one that asks.
};

struct Grant {
  bool is_excess = false;
  bool advances = false;      // It is later than all that the session has had, or another old one.
  bool is_needed = false;     // It is a part of what a player needs for that number.
  bool votes = false;         // Its delivery may be sampled for queueing: it advances a real player.
  bool keeps_up = false;      // The session has been seen to fetch such segments in real time.
  bool falls_behind = false;  // Of late, by half a segment or more.
  Instant needed_by;          // When the player's buffer could first run empty without it.
  Duration start_delay{};     // It is likely to last this much longer, as its first segment took so long.
  Duration duration{};
  Duration media{};   // The playing time that its bytes are to be counted against.
  Duration played{};  // How much further it takes the player, also if it is excess. For billing.
};

class FairShare {
 public:
  // `is_starting`: the session has only just been admitted, so its player cannot stall yet.
  Grant charge(SessionId session, const Segment& segment, bool is_starting, Instant now);
  // For a playlist or another small reply. Says whether it is within the share.
  bool charge(SessionId session, Instant now);
  void forget_idle(Instant now);

 private:
  // A session's share is this many times the top rendition, enough to watch and replay at once. It may run
  // this far ahead of that, and half as far with live segments that it has had.
  static constexpr double kShare = 2.25;
  static constexpr Duration kShareBurst = 8s;
  static constexpr int kMostAlternatives = 4;  // That a player follows at once.

  // Playing time that is handed out no faster than it passes.
  struct RealTime {
    bool take(Duration time, Duration burst, Instant now);

    Instant until;
  };
  // Where a session plays its variants.
  struct Playhead {
    std::uint64_t next = 0;
    Instant buffer_end;
    Duration start_delay{};
    bool is_starting = false;
    double taken = 0;  // Of the last number, as a share of the top rendition.
    RealTime given;
    bool is_far_ahead = false;  // Of real time, with the last number.
  };
  // The numbers that follow those of a Playhead, whatever the session's share.
  struct Progress {
    bool note(const Segment& segment);

    std::uint64_t front = 0;
    std::uint64_t back = 0;
  };
  struct Account {
    Instant charged_until;         // The allowance is used up to this time.
    Duration burst = kShareBurst;  // More with long segments.
    Instant advanced_at = Instant::min();
    Duration behind{};         // Of real time, less a tenth.
    double kept_up_with = 0;   // The most that it has taken in real time, as a share of the top rendition.
    bool took_excess = false;  // Since it last advanced.
    Instant began = Instant::max();
    Playhead front;  // At the highest number that it has had.
    Playhead back;   // After a seek, or in a replay beside the live stream.
    Progress progress;
    RealTime media;
    RealTime alternatives;
    std::uint64_t next_alternative = 0;
    bool has_variant = false;  // If not, as for a listener, its alternatives stand for one.
    std::uint32_t handovers = 0;
  };

  // Each request takes the lock of one, so there are enough for two loops to meet seldom.
  struct Shard {
    std::mutex mutex;
    boost::unordered_flat_map<SessionId, Account> accounts;
  };

  Shard& shard_of(SessionId session) { return shards_[session % shards_.size()]; }
  static void judge_progress(Account& account, double taken, const Segment& segment, Grant& grant,
                             Instant now);

  std::array<Shard, 256> shards_;
  std::atomic<Instant> swept_at_{};
};

}  // namespace tidewave::overload
