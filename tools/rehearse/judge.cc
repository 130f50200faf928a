// The verdicts: the five promises, the guards, and whether the run counts.
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "overload/tuning.h"
#include "rehearse/findings.h"
#include "rehearse/step_nodes.h"

namespace tidewave::rehearse {
namespace {

using audience::Figures;
using State = Check::State;

constexpr Duration kEveryEdgeWithin = 4s;
constexpr Duration kPublishDelayP99 = 1s;
constexpr Duration kLongestPublishing = 1s;
constexpr Duration kStartUpP99 = 2s;
constexpr Duration kSegmentWaitP999 = 500ms;
constexpr Duration kRecoveryP99 = 10s;
constexpr Duration kRepairWithin = 30s;
constexpr Duration kWorstPackagerLateness = 1s;
constexpr double kLeastAdmitted = 0.999;
constexpr double kLeastBitrate = 0.95;
constexpr double kLeastPlacesUsed = 80;
constexpr std::size_t kExamples = 5;

State held_if(bool condition) {
  return condition ? State::kHeld : State::kBroken;
}

// A promise or a guard has not held if nothing tested it.
State held_if(bool condition, std::uint64_t evidence) {
  return condition && evidence == 0 ? State::kUnjudged : held_if(condition);
}

std::string text_of(Duration span) {
  return span < 10s ? fmt::format("{:.0f} ms", to_milliseconds(span))
                    : fmt::format("{:.1f} s", to_seconds(span));
}

Sweep sweep_of(const Findings& findings) {
  return findings.records.packager ? findings.records.packager->sweep : Sweep{};
}

std::vector<std::string> examples(const Findings& findings, std::string_view kind,
                                  std::vector<std::string> more = {}) {
  std::vector<std::string> all;
  for (const audience::Violation& violation : findings.records.audience.violations) {
    if (violation.kind != kind || all.size() == kExamples) continue;
    all.push_back(
        fmt::format("{:.1f} s, {}: {}", to_seconds(violation.at), violation.edge, violation.detail));
  }
  all.insert(all.end(), more.begin(), more.end());
  return all;
}

Check right_bytes(const Findings& findings) {
  const Sweep sweep = sweep_of(findings);
  const std::uint64_t wrong = findings.total.wrong_segments + sweep.wrong;
  return {
      .name = "1. Every segment matches its checksum",
      .state = held_if(wrong == 0, findings.total.segments + sweep.intact),
      .measured = fmt::format("{} wrong, {} right", wrong, findings.total.segments + sweep.intact),
      .examples = examples(findings, "wrong_segments", sweep.wrong > 0 ? sweep.examples : Sweep{}.examples)};
}

Check nothing_lost(const Findings& findings) {
  const PackagerRecord packager = findings.records.packager.value_or(PackagerRecord{});
  const Sweep& sweep = packager.sweep;
  std::vector<std::string> more = sweep.missing > 0 ? sweep.examples : Sweep{}.examples;
  if (packager.unacknowledged > 0) more.push_back("the last upload that failed, at " + packager.last_failure);
  return {.name = "2. Published means stored twice, and fetchable for 10 minutes",
          .state = held_if(findings.total.lost_segments + sweep.missing + packager.unacknowledged == 0,
                           sweep.intact),
          .measured = fmt::format(
              "{} not found, {} never acknowledged; afterwards {} of {} came through {}caches{}",
              findings.total.lost_segments, packager.unacknowledged, sweep.intact,
              sweep.intact + sweep.wrong + sweep.missing, findings.records.runners.empty() ? "the " : "cold ",
              findings.run.scenario.power_cut_after ? ", after all origins had stopped in mid-stream" : ""),
          .examples = examples(findings, "lost_segments", more)};
}

Check never_backwards(const Findings& findings) {
  return {.name = "3. Playlists never go backwards",
          .state = held_if(findings.total.bad_playlists == 0, findings.total.playlist_wait.count()),
          .measured =
              fmt::format("{} of {} did", findings.total.bad_playlists, findings.total.playlist_wait.count()),
          .examples = examples(findings, "bad_playlists")};
}

Check on_every_edge(const Findings& findings) {
  std::vector<std::string> late;
  for (const Delivery& delivery : findings.deliveries) {
    if (findings.excused(delivery.due) || (!delivery.unseen && delivery.delay.max() <= kEveryEdgeWithin))
      continue;
    late.push_back(fmt::format(
        "{:.1f} s, {}: {}", to_seconds(delivery.due), delivery.name,
        delivery.unseen ? "on no edge" : text_of(delivery.delay.max()) + " to " + delivery.slowest_edge));
  }
  const audience::Histogram& delay = findings.judged_publish_delay;
  const std::uint64_t dark = findings.judged.dark_edges;
  Check check{.name = "4. Fetchable from every live edge in 4 s",
              .state = held_if(late.empty() && dark == 0, delay.count()),
              .measured = fmt::format("{} late; the slowest of {} probes took {}", late.size(), delay.count(),
                                      text_of(delay.max()))};
  late.resize(std::min(late.size(), kExamples));
  if (dark > 0) check.measured += fmt::format("; {} probes were served late or never", dark);
  check.examples = examples(findings, "dark_edges", late);
  return check;
}

Check no_stalls(const Findings& findings) {
  const std::uint64_t excused = findings.total.stalls - findings.judged.stalls;
  const bool bounded = findings.fetches.most <= findings.fetch_bound;
  std::string measured =
      fmt::format("{} stalls, {} newcomers turned away", findings.judged.stalls, findings.total.turned_away);
  if (excused > 0) measured += fmt::format(" ({} more stalls beyond the promises)", excused);
  bool recovered = true;
  const auto add_recovery = [&](const audience::Histogram& recovery) {
    recovered &= recovery.quantile(0.99) <= kRecoveryP99;
    if (recovery.count() == 0) return;
    measured += fmt::format("; 99% of {} viewers who lost their site had a segment from elsewhere in {}",
                            recovery.count(), text_of(recovery.quantile(0.99)));
  };
  add_recovery(findings.judged.recovery);
  if (findings.run.scenario.library > 0) {
    measured += fmt::format(". The {} viewers with the library had {} of the stalls",
                            findings.total.library_admissions, findings.judged.library_stalls);
    add_recovery(findings.total.library_recovery);
  }
  if (!bounded) measured += fmt::format("; {} origin fetches of one segment", findings.fetches.most);
  return {.name = "5. Overload redirects, lowers or refuses, and never stalls a viewer",
          .state = held_if(findings.judged.stalls == 0 && bounded && recovered, findings.judged.segments),
          .measured = measured,
          .examples = examples(findings, "stalls")};
}

// The sites to which an extra crowd comes.
std::set<std::string> crowded_sites(const Run& run) {
  const std::vector<StepNodes> nodes_by_step = find_step_nodes(run).value_or(std::vector<StepNodes>{});
  std::set<std::string> sites;
  for (std::size_t index = 0; index < nodes_by_step.size(); ++index) {
    if (run.scenario.steps[index].action != Action::kCrowd) continue;
    for (const std::size_t edge : nodes_by_step[index].on) sites.insert(run.cluster.nodes[edge].site);
  }
  return sites;
}

// A viewer who has left keeps its place for a while.
bool was_full_when_it_refused(const Findings& findings) {
  Duration now{};
  Duration full_until{};
  for (const Figures& second : findings.records.audience.seconds) {
    now += 1s;
    if (places_used_percent(findings.run, static_cast<double>(second.viewers)) >= kLeastPlacesUsed)
      full_until = now + overload::kLinger;
    if (second.turned_away + second.refusals > 0 && now > full_until) return false;
  }
  return true;
}

// Whether those who played and those who had been turned away were ever more than newcomers may fill.
bool was_more_than_fits(const Findings& findings) {
  double turned_away = 0;
  return std::ranges::any_of(findings.records.audience.seconds, [&](const Figures& second) {
    turned_away += static_cast<double>(second.turned_away);
    return places_used_percent(findings.run, static_cast<double>(second.viewers) + turned_away) >
           100 * overload::kAdmissionShare;
  });
}

// The audience counts by second and by site, but not by both. So a refusal is excused only if it is in
// neither the seconds without a crowd nor the sites without one. Routers stand for every site, so a crowd
// excuses their refusals only if it has filled the whole fleet, and would not have fitted.
Check admission(const Findings& findings) {
  const Figures calm = findings.during_seconds([&](const Period& second) {
    const auto crowded = [&](const Step& step) {
      return step.action == Action::kCrowd && step.period.overlaps(second);
    };
    return !findings.excused(second.from) && std::ranges::none_of(findings.run.scenario.steps, crowded);
  });
  Check check{.name = "Viewers admitted", .limit = "99.9%"};
  std::set<std::string> crowded = crowded_sites(findings.run);
  if (!crowded.empty() && was_full_when_it_refused(findings) && was_more_than_fits(findings))
    crowded.emplace(audience::kRouters);
  std::uint64_t refused_elsewhere = 0;
  for (const auto& [name, site] : findings.records.audience.sites) {
    if (!crowded.empty() && !crowded.contains(name)) refused_elsewhere += site.turned_away;
    if (site.turned_away == 0 || check.examples.size() == kExamples) continue;
    check.examples.push_back(fmt::format("{} turned away {} of {}", name, site.turned_away, site.arrivals));
  }
  const double admitted = 1 - ratio(std::max(calm.turned_away, refused_elsewhere), calm.arrivals);
  check.state = held_if(admitted >= kLeastAdmitted, findings.total.arrivals);
  check.measured = fmt::format("{:.2f}% of {}{}", 100 * admitted, calm.arrivals,
                               crowded.empty() ? "" : ", extra crowds aside");
  if (admitted < 0)
    check.measured = fmt::format("{} were refused at routers or at sites with no crowd", refused_elsewhere);
  return check;
}

Check segment_wait(const Findings& findings, const std::vector<StepReport>& steps, std::string name,
                   audience::Histogram Figures::*wait, audience::Histogram Figures::*stopped_edge_wait) {
  const Duration overall = (findings.judged.*wait).quantile(0.999);
  std::optional<Duration> worst;
  for (const StepReport& step : steps) {
    const audience::Histogram during = findings.records.audience.during(step.period).*wait;
    if (!findings.excused(step.period.from) && during.count() > 0)
      worst = std::max(worst, std::optional(during.quantile(0.999)));
  }
  std::string measured = "p99.9 " + text_of(overall);
  if (worst) measured += ", in the worst step " + text_of(*worst);
  if (const auto& apart = findings.judged.*stopped_edge_wait; apart.count() > 0) {
    measured += fmt::format("; {} on stopped edges, at most {}", apart.count(), text_of(apart.max()));
  }
  return {std::move(name),
          held_if(std::max(overall, worst.value_or(0s)) < kSegmentWaitP999, (findings.judged.*wait).count()),
          measured, "p99.9 under 500 ms"};
}

std::vector<Check> viewers_guards(const Findings& findings, const std::vector<StepReport>& steps) {
  const double bitrate = ratio(findings.judged.received_kbit, findings.judged.wanted_kbit);
  const Duration start_up = findings.judged.start_up.quantile(0.99);
  std::vector<Check> guards{admission(findings),
                            {"Bitrate delivered", held_if(bitrate >= kLeastBitrate),
                             fmt::format("{:.1f}% of the mix's", 100 * bitrate), "95%"},
                            {"Start-up", held_if(start_up < kStartUpP99, findings.judged.start_up.count()),
                             "p99 " + text_of(start_up), "p99 under 2 s"}};
  const std::uint64_t with_library = findings.total.library_admissions;
  if (with_library == 0 || with_library < findings.total.admissions) {
    guards.push_back(
        segment_wait(findings, steps, "Segment wait", &Figures::segment_wait, &Figures::stopped_edge_wait));
  }
  if (findings.run.scenario.library > 0) {
    guards.push_back(segment_wait(findings, steps, "Segment wait with the library", &Figures::library_wait,
                                  &Figures::library_stopped_edge_wait));
  }
  if (findings.run.scenario.overload) {
    for (Check& guard : guards) guard.state = State::kUnjudged;
  }
  return guards;
}

Check publishing(const Findings& findings) {
  const std::uint64_t too_late = findings.records.packager ? findings.records.packager->too_late : 0;
  std::string measured = "at most " + text_of(findings.longest_publishing);
  if (too_late > 0) measured += fmt::format(", and {} segments were refused as too late", too_late);
  return {"Upload to acknowledgement",
          held_if(findings.longest_publishing < kLongestPublishing && too_late == 0), measured, "under 1 s"};
}

Check origin_fetches(const Findings& findings) {
  const FetchSummary& all = findings.fetches;
  Check check{.name = "Origin fetches per segment",
              .measured = "not counted",
              .limit = fmt::format("1 while healthy, then {}", findings.fetch_bound)};
  if (all.segments == 0) return check;
  check.state = held_if(findings.healthy_fetches.most <= 1 && all.most <= findings.fetch_bound);
  check.measured = fmt::format("at most {} while healthy; over the run {:.3f} on average and at most {}",
                               findings.healthy_fetches.most, all.mean, all.most);
  return check;
}

std::vector<Check> guards(const Findings& findings, const std::vector<StepReport>& steps) {
  std::vector<Check> all = viewers_guards(findings, steps);
  const audience::Histogram& delay = findings.judged_publish_delay;
  all.push_back(
      {"Publish to listed and fetched", held_if(delay.quantile(0.99) < kPublishDelayP99, delay.count()),
       fmt::format("median {}, p99 {}", text_of(delay.quantile(0.5)), text_of(delay.quantile(0.99))),
       "p99 under 1 s"});
  if (const audience::Figures& judged = findings.judged; findings.run.scenario.low_latency > 0) {
    all.push_back(
        {"Low-latency viewers", held_if(judged.low_latency_stalls == 0, judged.parts),
         fmt::format("{} stalls among {} viewers; the slowest part took {}", judged.low_latency_stalls,
                     findings.total.low_latency_starts, text_of(judged.part_delay.max())),
         "0 stalls"});
  }
  all.push_back(publishing(findings));
  if (const auto pause = findings.publishing_at_second_restart) {
    all.push_back({"Upload while a second origin restarts", held_if(*pause < kSecondRestartPause),
                   "at most " + text_of(*pause), "under 2 s"});
  }
  all.push_back(origin_fetches(findings));
  if (const auto repair = findings.longest_repair; repair && findings.run.software == Software::kTidewave) {
    all.push_back({"A returned origin has full copies", held_if(*repair <= kRepairWithin),
                   *repair == Duration::max() ? "never" : "within " + text_of(*repair), "30 s"});
  }
  if (!findings.records.runners.empty()) {
    all.push_back({"Crashes and failed commands", held_if(findings.errors.empty()),
                   std::to_string(findings.errors.size()), "0", findings.errors});
  }
  return all;
}

// What the scenario's [at_least] and [at_most] ask of the figures.
void add_expectations(const Scenario& scenario, Report& report) {
  if (scenario.at_least.empty() && scenario.at_most.empty()) return;
  Check check{.name = "The scenario's own limits", .limit = "0 missed"};
  for (const auto& [bounds, sign] : {std::pair{&scenario.at_least, 1}, {&scenario.at_most, -1}}) {
    for (const auto& [name, bound] : *bounds) {
      const auto figure = report.figures.find(name);
      if (figure == report.figures.end()) {
        check.examples.push_back(fmt::format("this run has no figure named {}", name));
      } else if (sign * (figure->second - bound) < 0) {
        check.examples.push_back(fmt::format("{} is {:g}, and should be at {} {:g}", name, figure->second,
                                             sign > 0 ? "least" : "most", bound));
      }
    }
  }
  check.state = held_if(check.examples.empty());
  check.measured = fmt::format("{} of {} missed", check.examples.size(),
                               scenario.at_least.size() + scenario.at_most.size());
  report.guards.push_back(std::move(check));
}

std::vector<StepReport> step_reports(const Findings& findings) {
  std::vector<StepReport> reports;
  for (const Step& step : findings.run.scenario.steps) {
    const Figures during = findings.records.audience.during(step.period);
    std::string text = step.text;
    if (const auto hit = findings.nodes_hit.find(reports.size());
        hit != findings.nodes_hit.end() && !hit->second.empty()) {
      const std::vector<std::string>& nodes = hit->second;
      if (const auto node = findings.run.cluster.find(nodes.front()))
        text = filled_in(std::move(text), **node);
      text += nodes.size() <= 3 ? fmt::format(" ({})", fmt::join(nodes, ", "))
                                : fmt::format(" ({} nodes)", nodes.size());
    }
    if (step.beyond_promises) text += "; beyond the promises, so stalls and delays are excused";
    const auto measured = [](const audience::Histogram& times, Duration figure) {
      return times.count() > 0 ? std::optional(figure) : std::nullopt;
    };
    const audience::Histogram publishing = findings.publish_delay(step.period);
    reports.push_back({text, step.period, during.stalls,
                       measured(during.segment_wait, during.segment_wait.quantile(0.999)),
                       measured(publishing, publishing.max())});
  }
  return reports;
}

// Gaps in the evidence that would pass for good results.
std::string why_blind(const Records& records) {
  if (records.clock && std::max(records.clock->ahead, records.clock->behind) > kClockSlack)
    return "a machine's clock jumped or drifted during the run";
  for (const auto& [segment, spread] : records.audience.spreads) {
    // A negative delay is kept as zero.
    if (spread.delay.count() > 0 && spread.delay.quantile(0) == Duration::zero()) {
      return fmt::format(
          "{} number {} was fetched before it was sent: the machines' clocks differ, so give --clock",
          segment.first, segment.second);
    }
  }
  for (const RunnerRecord& runner : records.runners) {
    for (const OriginRecord& origin : runner.origins) {
      const auto any = [](double fetches) { return fetches > 0; };
      if (origin.fetches.empty() && std::ranges::any_of(origin.fetches_by_second, any))
        return fmt::format("{}'s fetches could not be counted: its machine needs the admin token",
                           origin.name);
    }
  }
  return {};
}

std::string why_void(const Findings& findings) {
  const Records& records = findings.records;
  if (records.doubt) return *records.doubt;
  if (!records.missing.empty()) {
    return fmt::format("{} of the records are missing: {}", records.missing.size(), records.missing.front());
  }
  const std::vector<Step>& steps = findings.run.scenario.steps;
  for (const RunnerRecord& runner : records.runners) {
    for (const StepRecord& step : runner.steps) {
      if (!step.failure.empty())
        return fmt::format("step {} could not be done: {}", step.step + 1, step.failure);
    }
  }
  for (std::size_t index = 0; index < steps.size(); ++index) {
    if (!steps[index].is_staged() || steps[index].on.kind == Target::Kind::kNone) continue;
    const auto hit = findings.nodes_hit.find(index);
    if (hit == findings.nodes_hit.end() || hit->second.empty())
      return fmt::format("step {} found no node", index + 1);
  }
  if (std::string why = records.audience.why_void(); !why.empty()) return why;
  if (records.packager && records.packager->lateness > kWorstPackagerLateness)
    return fmt::format("the packager ran late, by {}: use more cores", text_of(records.packager->lateness));
  if (findings.run.scenario.power_cut_after && records.packager &&
      (records.packager->acknowledged_before_cut == 0 || records.packager->cut_off == 0))
    return "the power cut did not come in mid-stream";
  return findings.total.segments == 0 ? "nobody played a segment" : why_blind(records);
}

void conclude(const Findings& findings, Report& report) {
  // A crash, a loss or a wrong answer counts however late the audience was.
  if (!findings.errors.empty()) {
    report.outcome = Outcome::kBroken;
    report.summary = fmt::format("A node or a command failed: {}.", findings.errors.front());
    return;
  }
  if (findings.total.strangers > 0) {
    report.outcome = Outcome::kBroken;
    report.summary =
        fmt::format("Strangers were sent to an exclusive site {} times.", findings.total.strangers);
    return;
  }
  const bool wrong_answer = findings.total.lost_segments + sweep_of(findings).missing > 0 ||
                            report.promises[0].state == State::kBroken ||
                            report.promises[2].state == State::kBroken;
  const auto promises = std::ranges::count(report.promises, State::kBroken, &Check::state);
  std::string why = why_void(findings);
  const auto untested = std::ranges::find(report.promises, State::kUnjudged, &Check::state);
  if (why.empty() && promises == 0 && untested != report.promises.end())
    why = fmt::format("nothing tested promise {}", untested->name);
  if (!why.empty() && !wrong_answer) {
    report.outcome = Outcome::kVoid;
    for (Check& promise : report.promises) {
      if (promise.state == State::kBroken) promise.state = State::kUnjudged;
    }
    report.summary = fmt::format("No verdict: {}.", why);
    return;
  }
  std::vector<std::string> missed;
  for (const Check& guard : report.guards) {
    if (guard.state == State::kBroken) missed.push_back(fmt::format("\"{}\"", guard.name));
  }
  report.outcome = promises == 0 ? Outcome::kHeld : Outcome::kBroken;
  report.summary = fmt::format(
      "{}, and {}.",
      promises == 0 ? "All five promises held" : fmt::format("{} of the five promises broke", promises),
      missed.empty()
          ? "no guard was missed"
          : fmt::format("{} missed: {}", missed.size() == 1 ? "one guard was" : "these guards were",
                        fmt::join(missed, ", ")));
}

std::string setting(const Run& run, double peak_viewers) {
  const auto count = [&](config::Role role) { return run.cluster.with_role(role).size(); };
  const Scenario& scenario = run.scenario;
  std::string text = fmt::format(
      "{}: {} origins, {} shields, {} edges; up to {:.0f} viewers{} of {} channel{} for {:.0f} s; {:g}% of "
      "the bytes",
      kSoftwareNames[static_cast<int>(run.software)], count(config::Role::kOrigin),
      count(config::Role::kShield), count(config::Role::kEdge), peak_viewers, scenario.tls ? " over TLS" : "",
      scenario.side_channels + 1, scenario.side_channels == 0 ? "" : "s", to_seconds(scenario.length),
      100 * scenario.byte_scale);
  if (const std::size_t machines = run.hosts().size(); machines > 1) {
    text += fmt::format("; {} machines, {:g}% of the viewers beginning on another's edge", machines,
                        100 * scenario.across_machines);
  }
  return text;
}

}  // namespace

Report judge(const Run& run, const Records& records) {
  const Findings findings(run, records);
  Report report{.title = run.scenario.title,
                .promises = {right_bytes(findings), nothing_lost(findings), never_backwards(findings),
                             on_every_edge(findings), no_stalls(findings)},
                .steps = step_reports(findings),
                .plots = plots(findings),
                .figures = figures(findings)};
  report.setting = setting(run, report.figures["peak_viewers"]);
  report.guards = guards(findings, report.steps);
  if (const auto used = report.figures.find("capacity_used_before_refusal_percent");
      used != report.figures.end()) {
    report.guards.push_back({"Places in use at the first refusal", held_if(used->second >= kLeastPlacesUsed),
                             fmt::format("{:.1f}%", used->second), "80%"});
  }
  if (run.scenario.isps > 0) {
    const audience::Figures& total = findings.total;
    const bool is_tested = total.strangers + total.isp_connections_at_home > 0;
    report.guards.push_back({"Strangers sent to an exclusive site",
                             is_tested ? held_if(total.strangers == 0) : State::kUnjudged,
                             std::to_string(total.strangers), "0"});
  }
  add_expectations(run.scenario, report);
  for (const RunnerRecord& runner : records.runners) {
    for (const auto& [name, value] : runner.counters) report.counters[name] += value;
  }
  conclude(findings, report);
  return report;
}

}  // namespace tidewave::rehearse
