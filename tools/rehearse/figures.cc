// The numbers and the plots of a report.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "rehearse/findings.h"

namespace tidewave::rehearse {
namespace {

using audience::Figures;
using audience::Histogram;
using Value = std::optional<double>;

constexpr std::size_t kLastSeconds = 3;

template <class Measure>
Plot::Line line(std::string name, const Findings& findings, Measure measure) {
  Plot::Line line{std::move(name)};
  for (const Figures& second : findings.records.audience.seconds)
    line.values.push_back(std::invoke(measure, second));
  return line;
}

Value quantile(const Histogram& histogram, double fraction) {
  return histogram.count() == 0 ? Value() : to_milliseconds(histogram.quantile(fraction));
}

Plot waits(std::string title, const Findings& findings, Histogram Figures::*wait) {
  const auto at = [&](std::string name, double fraction) {
    return line(std::move(name), findings,
                [&](const Figures& second) { return quantile(second.*wait, fraction); });
  };
  return {std::move(title), {at("p99.9", 0.999), at("p99", 0.99), at("median", 0.5)}};
}

Plot bitrate(const Findings& findings) {
  return {"Bitrate, % of the mix's", {line("delivered", findings, [](const Figures& second) {
            return second.wanted_kbit == 0 ? Value() : 100 * ratio(second.received_kbit, second.wanted_kbit);
          })}};
}

Plot publishing_plot(const Findings& findings) {
  const std::size_t seconds = findings.run.scenario.length / 1s + 1;
  Plot plot{"Publish delay, ms", {{"to the last edge"}, {"upload to acknowledgement"}}};
  for (Plot::Line& line : plot.lines) line.values.resize(seconds);
  for (const Delivery& delivery : findings.deliveries) {
    const auto raise = [&](Plot::Line& line, Value value) {
      line.values[delivery.due / 1s] = std::max(line.values[delivery.due / 1s], value);
    };
    raise(plot.lines[0], quantile(delivery.delay, 1));
    raise(plot.lines[1], to_milliseconds(delivery.publishing));
  }
  return plot;
}

void add_to(Plot::Line& line, const std::vector<double>& values, std::size_t seconds) {
  line.values.resize(seconds, 0);
  for (std::size_t second = 0; second < std::min(seconds, values.size()); ++second) {
    line.values[second] = line.values[second].value_or(0) + values[second];
  }
}

Plot origin_fetches_plot(const Findings& findings) {
  Plot::Line sum{"all origins"};
  for (const RunnerRecord& runner : findings.records.runners) {
    for (const OriginRecord& origin : runner.origins)
      add_to(sum, origin.fetches_by_second, findings.run.scenario.length / 1s);
  }
  return {"Origin fetches a second", {sum}};
}

Plot cores(const Findings& findings) {
  Plot plot{"Cores in use"};
  for (const std::string role : {"edge", "shield", "origin"}) {
    Plot::Line& sum = plot.lines.emplace_back(Plot::Line{role + "s"});
    for (const RunnerRecord& runner : findings.records.runners) {
      const auto used = runner.cores_by_second.find(role);
      if (used != runner.cores_by_second.end()) add_to(sum, used->second, findings.run.scenario.length / 1s);
    }
  }
  return plot;
}

bool has_trouble(const Figures& second) {
  return second.refusals + second.turned_away + second.stalls > 0;
}

// Those who played when the first viewer was refused or stalled. None if nobody was.
Value viewers_before_trouble(const std::vector<Figures>& seconds) {
  const auto first = std::ranges::find_if(seconds, has_trouble);
  if (first == seconds.end()) return std::nullopt;
  const double before = first == seconds.begin() ? 0 : (first - 1)->viewers;
  if (first->stalls > 0 || first->refusals == 0) return before;
  constexpr int kSteps = 200;
  int earlier = 0;
  while (earlier < kSteps &&
         first->admitted_at.quantile((earlier + 1.0) / kSteps) <= first->refused_at.quantile(0))
    ++earlier;
  return std::floor(std::lerp(before, first->viewers, 1.0 * earlier / kSteps));
}

double fleet_capacity(const Run& run) {
  double capacity = 0;
  for (const config::NodeConfig& node : run.cluster.nodes) capacity += run.capacity(node);
  return capacity;
}

void add_audience(const Findings& findings, std::map<std::string, double>& all) {
  const Figures& total = findings.total;
  const std::vector<Figures>& seconds = findings.records.audience.seconds;
  Figures last;
  double peak = 0;
  for (std::size_t second = 0; second < seconds.size(); ++second) {
    peak = std::max<double>(peak, seconds[second].viewers);
    all["peak_requests_a_second"] = std::max<double>(all["peak_requests_a_second"], seconds[second].requests);
    if (second + kLastSeconds >= seconds.size()) last.merge(seconds[second]);
  }
  const double capacity = fleet_capacity(findings.run);
  if (capacity > 0) all["capacity_used_percent"] = 100 * peak / capacity;
  const Value untroubled = viewers_before_trouble(seconds);
  all["viewers_before_refusal_or_stall"] = untroubled.value_or(peak);
  // A place that is held for the match is in use to other channels' newcomers, but it explains no stall, and
  // no refusal of the match's own.
  std::vector<Figures> with_held = seconds;
  const auto first = std::ranges::find_if(seconds, has_trouble);
  const bool met_reserve = first != seconds.end() && first->stalls + first->match_turned_away == 0;
  const auto reserved = static_cast<std::uint64_t>(met_reserve ? findings.run.reserved_places() : 0);
  for (Figures& second : with_held) second.viewers += reserved - std::min(reserved, second.match_viewers);
  if (const Value in_use = viewers_before_trouble(with_held); capacity > 0 && in_use)
    all["capacity_used_before_refusal_percent"] = places_used_percent(findings.run, *in_use);
  if (total.retry_after.count() > 0) {
    all["retry_after_least_s"] = std::round(to_seconds(total.retry_after.quantile(0)));
    all["retry_after_most_s"] = to_seconds(total.retry_after.max());
  }
  if (findings.run.scenario.isps > 0) {
    all.insert({{"strangers_at_exclusive_sites", total.strangers},
                {"isp_connections_at_home", total.isp_connections_at_home},
                {"isp_connections_away", total.isp_connections_away}});
  }
  if (findings.run.scenario.low_latency > 0) {
    all.insert({{"low_latency_viewers", total.low_latency_starts},
                {"low_latency_stalls", total.low_latency_stalls},
                {"parts_verified", total.parts},
                {"part_delay_p50_ms", to_milliseconds(total.part_delay.quantile(0.5))},
                {"part_delay_p99_ms", to_milliseconds(total.part_delay.quantile(0.99))},
                {"part_delay_max_ms", to_milliseconds(total.part_delay.max())}});
  }
  all.insert({{"peak_viewers", peak},
              {"playing_at_end_percent", 100 * ratio(last.viewers, last.demand)},
              {"segments_in_last_seconds", last.segments},
              {"requests", total.requests},
              {"segments_verified", total.segments},
              {"refusals", total.refusals},
              {"turned_away", total.turned_away},
              {"match_turned_away", total.match_turned_away},
              {"redirects", total.redirects},
              {"joins_redirected_twice_percent", 100 * ratio(total.long_joins, total.admissions)},
              {"moves", total.moves},
              {"segments_not_probed", total.unprobed},
              {"error_replies", total.errors},
              {"failovers", total.failovers},
              {"moves_to_a_backup", total.backup_moves},
              {"viewers_of_lost_sites", total.recovery.count()},
              {"lost_site_recovery_p99_ms", to_milliseconds(total.recovery.quantile(0.99))},
              {"handovers", total.handovers},
              {"rewinds", total.rewinds},
              {"substituted_segments", total.substitutes},
              {"viewers_who_saw_an_end", total.ends},
              {"stalls", total.stalls},
              {"lost_site_stalls", total.lost_site_stalls},
              {"wrong_segments", total.wrong_segments},
              {"bad_playlists", total.bad_playlists},
              {"bitrate_percent", 100 * ratio(total.received_kbit, total.wanted_kbit)},
              {"start_up_p99_ms", to_milliseconds(total.start_up.quantile(0.99))},
              {"segment_wait_p50_ms", to_milliseconds(total.segment_wait.quantile(0.5))},
              {"segment_wait_p99_ms", to_milliseconds(total.segment_wait.quantile(0.99))},
              {"segment_wait_p999_ms", to_milliseconds(total.segment_wait.quantile(0.999))},
              {"stopped_edge_wait_max_ms", to_milliseconds(total.stopped_edge_wait.max())},
              {"playlist_wait_p99_ms", to_milliseconds(total.playlist_wait.quantile(0.99))},
              {"playlist_wait_max_ms", to_milliseconds(total.playlist_wait.max())},
              {"audience_lateness_p99_ms", to_milliseconds(total.lateness.quantile(0.99))}});
}

void add_library(const Figures& total, std::map<std::string, double>& all) {
  all.insert({{"library_viewers", total.library_admissions},
              {"library_stalls", total.library_stalls},
              {"reference_stalls", total.stalls - total.library_stalls},
              {"library_retries", total.library_retries},
              {"library_pings", total.library_pings},
              {"library_added_requests_percent",
               100 * ratio(total.library_retries + total.library_pings, total.library_requests)},
              {"library_viewers_of_lost_sites", total.library_recovery.count()},
              {"library_lost_site_recovery_p99_ms", to_milliseconds(total.library_recovery.quantile(0.99))},
              {"library_segment_wait_p999_ms", to_milliseconds(total.library_wait.quantile(0.999))},
              {"library_stopped_edge_wait_max_ms", to_milliseconds(total.library_stopped_edge_wait.max())}});
}

void add_usage(const Findings& findings, std::map<std::string, double>& all) {
  for (const RunnerRecord& runner : findings.records.runners) {
    for (const auto& [role, cores] : runner.cores_by_second) {
      all[role + "_cpu_seconds"] += std::reduce(cores.begin(), cores.end());
    }
    for (const auto& [role, bytes] : runner.most_memory) {
      double& most = all[role + "_most_memory_mb"];
      most = std::max(most, bytes / 1e6);
    }
  }
}

}  // namespace

std::vector<Plot> plots(const Findings& findings) {
  std::vector<Plot> all{
      {"Viewers", {line("playing", findings, &Figures::playing), line("demand", findings, &Figures::demand)}},
      {"Stalls and refusals a second",
       {line("refusals", findings, &Figures::refusals), line("stalls", findings, &Figures::stalls)}},
      waits("Segment wait, ms", findings, &Figures::segment_wait),
      waits("Playlist wait, ms", findings, &Figures::playlist_wait),
      bitrate(findings),
      publishing_plot(findings),
      origin_fetches_plot(findings),
      {"Requests a second",
       {line("all", findings, &Figures::requests), line("errors", findings, &Figures::errors),
        line("failovers", findings, &Figures::failovers)}},
      cores(findings),
      waits("The audience's own lateness, ms", findings, &Figures::lateness)};
  if (findings.run.scenario.library > 0) {
    all[1].lines.push_back(line("stalls with the library", findings, &Figures::library_stalls));
    all.insert(all.begin() + 3, waits("Segment wait with the library, ms", findings, &Figures::library_wait));
  }
  return all;
}

double places_used_percent(const Run& run, double viewers) {
  // Probes take places too.
  const std::size_t probes =
      run.cluster.with_role(config::Role::kEdge).size() * (run.scenario.side_channels > 0 ? 2 : 1);
  const double capacity = fleet_capacity(run);
  return capacity > 0 ? 100 * (viewers + probes) / capacity : 0;
}

std::map<std::string, double> figures(const Findings& findings) {
  std::map<std::string, double> all{
      {"publish_to_edge_p50_ms", to_milliseconds(findings.judged_publish_delay.quantile(0.5))},
      {"publish_to_edge_p99_ms", to_milliseconds(findings.judged_publish_delay.quantile(0.99))},
      {"publish_to_edge_max_ms", to_milliseconds(findings.judged_publish_delay.max())},
      {"upload_to_acknowledgement_max_ms", to_milliseconds(findings.longest_publishing)},
      {"origin_fetches_mean", findings.fetches.mean},
      {"origin_fetches_max", findings.fetches.most},
      {"origin_fetches_max_while_healthy", findings.healthy_fetches.most}};
  if (findings.longest_repair < Duration::max() && findings.longest_repair) {
    all["origin_repair_max_s"] = to_seconds(*findings.longest_repair);
  }
  if (findings.records.packager) all["failed_uploads"] = findings.records.packager->failed_uploads;
  if (const auto& clock = findings.records.clock) {
    all["clock_offset_max_ms"] = to_milliseconds(clock->offset);
    all["publish_to_edge_overstated_max_ms"] = to_milliseconds(clock->ahead + clock->behind);
  }
  add_audience(findings, all);
  if (findings.run.scenario.library > 0) add_library(findings.total, all);
  add_usage(findings, all);
  return all;
}

}  // namespace tidewave::rehearse
