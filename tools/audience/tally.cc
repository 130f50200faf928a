#include "audience/tally.h"

#include <algorithm>

namespace tidewave::audience {
namespace {

// A player's buffer holds 4 s at its lowest, so lateness within these limits cannot pass for a stall.
constexpr Duration kWorstLateness = 1500ms;
constexpr Duration kUsualLateness = 250ms;

void keep_if_early(std::vector<Violation>& kept, Violation violation) {
  const auto alike = [kind = violation.kind](const Violation& other) { return other.kind == kind; };
  kept.insert(std::ranges::upper_bound(kept, violation.at, {}, &Violation::at), std::move(violation));
  if (static_cast<std::size_t>(std::ranges::count_if(kept, alike)) > Tally::kViolationsKept) {
    kept.erase(std::find_if(kept.rbegin(), kept.rend(), alike).base() - 1);
  }
}

}  // namespace

const FigureNames<std::uint64_t>& count_names() {
  static const FigureNames<std::uint64_t> names{
      {"viewers", &Figures::viewers},
      {"demand", &Figures::demand},
      {"playing", &Figures::playing},
      {"arrivals", &Figures::arrivals},
      {"admissions", &Figures::admissions},
      {"turned_away", &Figures::turned_away},
      {"match_viewers", &Figures::match_viewers},
      {"match_turned_away", &Figures::match_turned_away},
      {"refusals", &Figures::refusals},
      {"redirects", &Figures::redirects},
      {"long_joins", &Figures::long_joins},
      {"handovers", &Figures::handovers},
      {"moves", &Figures::moves},
      {"requests", &Figures::requests},
      {"errors", &Figures::errors},
      {"failovers", &Figures::failovers},
      {"backup_moves", &Figures::backup_moves},
      {"segments", &Figures::segments},
      {"bytes", &Figures::bytes},
      {"rewinds", &Figures::rewinds},
      {"substitutes", &Figures::substitutes},
      {"wanted_kbit", &Figures::wanted_kbit},
      {"received_kbit", &Figures::received_kbit},
      {"ends", &Figures::ends},
      {"unprobed", &Figures::unprobed},
      {"low_latency_starts", &Figures::low_latency_starts},
      {"parts", &Figures::parts},
      {"low_latency_stalls", &Figures::low_latency_stalls},
      {"wrong_segments", &Figures::wrong_segments},
      {"lost_segments", &Figures::lost_segments},
      {"bad_playlists", &Figures::bad_playlists},
      {"dark_edges", &Figures::dark_edges},
      {"stalls", &Figures::stalls},
      {"lost_site_stalls", &Figures::lost_site_stalls},
      {"library_admissions", &Figures::library_admissions},
      {"library_stalls", &Figures::library_stalls},
      {"library_stalls_in_a_loss", &Figures::library_stalls_in_a_loss},
      {"library_requests", &Figures::library_requests},
      {"library_retries", &Figures::library_retries},
      {"strangers", &Figures::strangers},
      {"isp_connections_at_home", &Figures::isp_connections_at_home},
      {"isp_connections_away", &Figures::isp_connections_away},
      {"library_pings", &Figures::library_pings},
      {"local_failures", &Figures::local_failures}};
  return names;
}

const FigureNames<Histogram>& histogram_names() {
  static const FigureNames<Histogram> names{
      {"lateness", &Figures::lateness},
      {"start_up", &Figures::start_up},
      {"segment_wait", &Figures::segment_wait},
      {"stopped_edge_wait", &Figures::stopped_edge_wait},
      {"playlist_wait", &Figures::playlist_wait},
      {"part_delay", &Figures::part_delay},
      {"admitted_at", &Figures::admitted_at},
      {"refused_at", &Figures::refused_at},
      {"retry_after", &Figures::retry_after},
      {"recovery", &Figures::recovery},
      {"library_wait", &Figures::library_wait},
      {"library_stopped_edge_wait", &Figures::library_stopped_edge_wait},
      {"library_recovery", &Figures::library_recovery}};
  return names;
}

void Figures::merge(const Figures& other) {
  for (const auto& [name, count] : count_names()) this->*count += other.*count;
  for (const auto& [name, histogram] : histogram_names()) (this->*histogram).merge(other.*histogram);
}

Figures& Tally::at(Duration time) {
  const auto second = static_cast<std::size_t>(std::max(time, Duration::zero()) / 1s);
  if (second >= seconds.size()) seconds.resize(second + 1);
  return seconds[second];
}

void Tally::report(std::uint64_t Figures::*kind, Duration time, std::string_view edge, std::string detail) {
  ++(at(time).*kind);
  for (const auto& [name, count] : count_names()) {
    if (count == kind) keep_if_early(violations, {time, std::string(name), std::string(edge), detail});
  }
}

void Tally::merge(const Tally& other) {
  seconds.resize(std::max(seconds.size(), other.seconds.size()));
  for (std::size_t i = 0; i < other.seconds.size(); ++i) seconds[i].merge(other.seconds[i]);
  for (const Violation& violation : other.violations) keep_if_early(violations, violation);
  for (const auto& [name, theirs] : other.sites) {
    SiteFigures& ours = sites[name];
    ours.arrivals += theirs.arrivals;
    ours.admissions += theirs.admissions;
    ours.turned_away += theirs.turned_away;
  }
  for (const auto& [segment, theirs] : other.spreads) {
    Spread& ours = spreads[segment];
    if (theirs.delay.max() >= ours.delay.max()) {
      ours.sent = theirs.sent;
      ours.slowest_edge = theirs.slowest_edge;
    }
    ours.delay.merge(theirs.delay);
  }
}

Figures Tally::total() const {
  return during({.until = Duration::max()});
}

Figures Tally::during(const Period& period) const {
  Figures sum;
  for (std::size_t i = 0; i < seconds.size(); ++i) {
    const Duration begins = std::chrono::seconds(i);
    if (begins < period.until && period.from < begins + 1s) sum.merge(seconds[i]);
  }
  return sum;
}

std::string Tally::why_void() const {
  const Figures all = total();
  if (all.local_failures > 0) {
    return fmt::format("the audience had no descriptor or port for {} connections: use more processes",
                       all.local_failures);
  }
  if (all.lateness.max() > kWorstLateness || all.lateness.quantile(0.99) > kUsualLateness) {
    return fmt::format(
        "the audience ran late, by {} ms at p99 and {} ms at most: use fewer viewers or more cores",
        all.lateness.quantile(0.99) / 1ms, all.lateness.max() / 1ms);
  }
  return {};
}

}  // namespace tidewave::audience
