// Decides from what an edge measures how many viewers it has places for, and what to do about the rest.
//
// Each resource gives a number of places, and the least counts. For the processor and the link that is their
// capacity over what one viewer costs, less a reserve for the loss of one edge of the site. Playing viewers
// are touched only when a resource lags and is too small for them. Does no I/O and reads no clock.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "overload/admission/late_viewers.h"
#include "overload/admission/link.h"
#include "overload/admission/processor.h"
#include "overload/admission/relief.h"
#include "overload/admission/session_table.h"
#include "overload/admission/slow_subscriber.h"

namespace tidewave::overload {

struct Situation {
  Vitals vitals;
  double viewers = 0;
  double max_viewers = kUnlimited;
  double link_rate = kUnlimited;  // As declared, in bytes of segments a second.
  double most_bytes = 0;          // What a viewer of the highest rendition takes each second, or 0.
  double edges_in_site = 1;
  double room_in_site = 0;       // Places at other edges to which playing viewers can be moved.
  double cannot_move = 0;        // The share of the viewers whom no redirect can take there.
  bool newcomers_queue = false;  // See SessionTable.
  bool lowered = false;          // The site has an automatic ceiling.
  bool draining = false;
  bool fills_are_stuck = false;
};

struct Decision {
  std::array<double, kLimitNames.size()> use{};  // By Limit. From kAdmissionShare on, newcomers are kept out.
  std::array<double, kLimitNames.size()> places{};  // What each of the counted limits allows.
  double link_bytes = kUnlimited;                   // A second. The part of the link that newcomers may fill.
  Allowance allowance;
  double spare = 0;         // Playing viewers that it could take over from other edges.
  double excess = 0;        // Viewers that must move.
  double to_shed = 0;       // Viewers that must move, if need be to other sites.
  bool is_short = false;    // It cannot serve all of them for long.
  bool is_delayed = false;  // Its last few deliveries were late.
  bool strained = false;    // Moving is not enough: viewers will stall unless the site is lowered.
  // If it has been short of late: the share of its viewers' unlowered bits that a ceiling should leave.
  std::optional<double> bits_that_fit;
  FewLate few_late;
  std::vector<Rates> rates;  // By loop.

  bool concerns_the_origins() const { return is_short || is_delayed || few_late.viewers > 0; }
  Limit tightest() const;
  // The use of the tightest resource, at most 1.
  double level() const;
};

class Controller {
 public:
  explicit Controller(std::size_t loops) : loops_(loops), processor_(loops) {}

  void add(std::size_t loop, const Usage& usage, Instant now);
  // Call every tick.
  Decision decide(const Situation& situation, Instant now);

 private:
  // What a loop is asked for each second, smoothed over kLoadWindow.
  struct Loop {
    Load asked;   // Within the sessions' shares.
    Load excess;  // What was served beyond them.
    double paced_bytes = 0;
    double waiting_excess = 0;
  };

  void measure_cost(const Situation& situation, Instant now);
  Link::Demand link_demand(const Situation& situation, Instant now) const;
  Supply link_supply() const;
  void count_places(const Situation& situation, Decision& decision) const;
  void limit_rush(const Situation& situation, const Supply& processor, Allowance& allowance,
                  Instant now) const;
  double spare(const Situation& situation, Instant now) const;
  void relieve(const Situation& situation, const Supply& processor, Decision& decision, Instant now);
  void share_out(const Situation& situation, const Supply& processor, Decision& decision, Instant now) const;
  bool was_just_lowered(const Situation& situation, Instant now) const;

  std::vector<Loop> loops_;
  Processor processor_;
  Link link_;
  LateViewers late_viewers_;
  SlowSubscriber slow_subscriber_;
  Relief relief_;

  // Sums that fade, and give what one viewer costs.
  Load taken_;
  double media_seconds_ = 0;
  double viewer_seconds_ = 0;
  Load cost_;
  Load full_cost_;  // Without the site's automatic ceiling.

  std::optional<Instant> decided_at_;
  Instant joined_at_ = Instant::min();
  Instant short_at_ = Instant::min();
  Instant lowered_at_ = Instant::min();
  Instant unlowered_at_ = Instant::min();
  Instant players_at_ = Instant::min();  // When some session last took no more than a player does.
  Instant excess_at_ = Instant::min();   // When excess was last a notable part of the load.
};

}  // namespace tidewave::overload
