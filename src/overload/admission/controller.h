// Decides from what an edge measures how many viewers it has places for, and what to do about the rest.
//
// Each resource gives a number of places, and the least counts. For the processor and the link that is their
// capacity over what one viewer costs, so it does not depend on who uses them at the moment: a rush of joins
// or a greedy client makes a resource busier, but no smaller. Does no I/O and reads no clock.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "overload/admission/link_estimator.h"
#include "overload/admission/session_table.h"

namespace tidewave::overload {

struct Situation {
  Vitals vitals;
  double viewers = 0;
  double max_viewers = kUnlimited;
  double room_in_site = 0;       // Places at other edges to which playing viewers can be moved.
  double cannot_move = 0;        // The share of the viewers whom no redirect can take there.
  bool newcomers_queue = false;  // See SessionTable.
  bool lowered = false;          // The site has an automatic ceiling.
  bool draining = false;
};

struct Decision {
  std::array<double, kLimitNames.size()> use{};  // By Limit. From kAdmissionShare on, newcomers are kept out.
  Allowance allowance;
  double spare = 0;          // Playing viewers that it could take over from other edges.
  double excess = 0;         // Viewers that must move.
  bool is_short = false;     // It cannot serve all of them for long.
  bool is_delayed = false;   // Its last few deliveries were late.
  bool strained = false;     // Moving is not enough: viewers will stall unless the site is lowered.
  std::vector<Rates> rates;  // By loop.

  Limit tightest() const;
  // The use of the tightest resource, at most 1.
  double level() const;
};

class Controller {
 public:
  explicit Controller(std::size_t loops) : loops_(loops) {}

  void add(std::size_t loop, const Usage& usage, Instant now);
  // Call every tick.
  Decision decide(const Situation& situation, Instant now);

 private:
  // Sums that fade. Work is in bytes, with kRequestBytes for each request.
  struct Loop {
    double seconds = 0;
    double busy = 0;        // Seconds, as is the next.
    double connecting = 0;  // For newcomers, who get only spare time.
    double work = 0;        // Done.
    double asked = 0;       // Work that sessions asked for within their shares.
    double asked_bytes = 0;
    double excess = 0;                     // Work done beyond them.
    double stopped = 0;                    // The share of the time in late ticks, over kTrendWindow.
    double connecting_share = 0;           // Of the time awake, for anybody.
    std::uint64_t ticks_without_rest = 0;  // Since one that was on time, and mostly idle.
    Instant worked_at;                     // The latest that was not.
    Usage last;
    VoteWindow waits;
    std::optional<Instant> players_at;
    std::optional<Instant> excess_at;  // When it was last a notable part of the load.
    std::optional<Instant> paused_at;

    double rate(double sum) const { return seconds > 0 ? sum / seconds : 0; }
    bool waits_for_link() const { return last.paced_for > 2 * kRecent; }
    bool falls_behind() const { return last.paced_for >= kLongestSilence; }
    double use(const Vitals& vitals) const;
    double use_by_viewers(const Vitals& vitals) const;
  };

  // What one viewer takes each second.
  struct Cost {
    double bytes = 0;
    double requests = 0;

    double work() const { return bytes + kRequestBytes * requests; }
    bool is_mostly_bytes() const { return 2 * bytes > work(); }
  };

  // The latest stretch of time in which viewers were to be moved.
  struct Moves {
    Instant since;
    double viewers = 0;  // At its start.
    bool are_too_few = false;
    double reloads = 0;  // Since then. Each was a chance to move somebody.
  };

  // How things stood when the latest shortage began.
  struct Shortage {
    std::optional<Instant> began;
    double viewers = 0;
    double room = 0;  // In the site.
  };

  Cost cost_of_viewer(double viewers, Instant now);
  double processor_places(const Vitals& vitals, const Cost& cost) const;
  double places_for_admission(const Situation& situation, const Cost& cost, Instant now);
  double descriptor_places(const Situation& situation) const;
  double trusted_load(const Situation& situation, const Cost& cost, Instant now);
  std::optional<Limit> standing_queue(const Situation& situation, const Cost& cost, Instant now) const;
  bool lowering_helps_processor(double viewers, const Cost& cost, Instant now) const;
  void relieve(const Situation& situation, const Cost& cost, Decision& decision, Instant now);
  void follow_moves(double viewers, double excess, Instant now);
  double usable_room(const Situation& situation, Instant now) const;
  void relieve_at_once(const Situation& situation, const Cost& cost, Decision& decision, Instant now) const;
  Rates rates(const Loop& loop, const Vitals& vitals, bool has_queue, Instant now) const;

  std::vector<Loop> loops_;
  LinkEstimator link_;

  // Sums that fade with kTrendWindow.
  double bytes_ = 0;
  double requests_ = 0;
  double media_seconds_ = 0;
  double viewer_seconds_ = 0;
  std::optional<Instant> decided_at_;

  double joins_ = 0;    // Fades with kFirstRequest.
  double load_ = 0;     // What sessions ask of the link, in viewers.
  double carried_ = 0;  // The most of late, likewise.
  double bytes_before_lowering_ = 0;
  double low_places_ = kUnlimited;
  std::optional<Instant> busy_at_;
  std::optional<Instant> mobbed_at_;
  std::optional<Instant> unlowered_at_;
  std::optional<Instant> delayed_at_;
  std::optional<Instant> processor_queued_at_;
  std::optional<Instant> link_queued_at_;
  std::optional<Instant> short_since_;
  std::optional<Moves> moves_;
  Shortage shortage_;
};

}  // namespace tidewave::overload
