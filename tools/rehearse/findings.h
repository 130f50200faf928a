// The records of a rehearsal's parts, brought together into the measures that are judged and plotted.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rehearse/report.h"

namespace tidewave::rehearse {

// One number of one channel that was due during the run.
struct Delivery {
  std::string name;
  Duration due{};
  Duration publishing{};      // From due to its last rendition's acknowledgement.
  audience::Histogram delay;  // From its first acknowledgement to listed and fetched, a value for each probe.
  std::string slowest_edge;
  bool unseen = false;  // The match's segment was acknowledged in good time, but no probe saw it.
};

struct FetchSummary {
  std::uint64_t segments = 0;
  std::uint64_t most = 0;
  double mean = 0;
};

inline constexpr Duration kSecondRestartPause = 2s;

struct Findings {
  Findings(const Run& run, const Records& records);

  // Whether a step that is beyond the promises covers this time, or ended just before it.
  bool excused(Duration time) const;
  audience::Figures during_seconds(const std::function<bool(const Period&)>& counts) const;
  audience::Histogram publish_delay(const Period& period) const;

  const Run& run;
  const Records& records;
  audience::Figures total;
  audience::Figures judged;  // Without the excused seconds, but with all stalls that are never excused.
  std::vector<Delivery> deliveries;
  Duration longest_publishing{};  // Of those that are not excused, as are the next.
  audience::Histogram judged_publish_delay;
  // Of those that met the restart of a second origin, which the first figure leaves out.
  std::optional<Duration> publishing_at_second_restart;

  FetchSummary fetches;
  FetchSummary healthy_fetches;
  std::uint64_t fetch_bound = 0;
  // The longest that an origin took to be whole after a step on it, if there was one. Duration::max(): never.
  std::optional<Duration> longest_repair;
  std::vector<std::string> errors;
  std::map<std::size_t, std::vector<std::string>> nodes_hit;  // By step.
};

std::vector<Plot> plots(const Findings& findings);
std::map<std::string, double> figures(const Findings& findings);
// The share of the fleet's `max_viewers` that so many viewers take. Zero if it states none.
double places_used_percent(const Run& run, double viewers);

constexpr double to_milliseconds(Duration span) {
  return to_seconds(span) * 1e3;
}

// Zero if `whole` is.
constexpr double ratio(double part, double whole) {
  return whole > 0 ? part / whole : 0;
}

}  // namespace tidewave::rehearse
