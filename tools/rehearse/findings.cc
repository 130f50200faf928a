#include "rehearse/findings.h"

#include <algorithm>

namespace tidewave::rehearse {
namespace {

// What the stream is given to be back, after a step that is beyond the promises.
constexpr Duration kRecoveryTime = 10s;
// A segment published this close to the end may be unseen only because the probes have stopped.
constexpr Duration kLastProbes = 5s;
// With one shield and one origin faulty. Each cold return of a shield may add one.
constexpr std::uint64_t kFetchBound = 4;
constexpr std::uint64_t kFetchBoundWithoutARegion = 6;

bool loses_a_region(const Scenario& scenario) {
  return std::ranges::any_of(scenario.steps,
                             [](const Step& step) { return step.on.kind == Target::Kind::kRegion; });
}

std::vector<Delivery> deliveries_of(const Run& run, const Records& records) {
  if (!records.packager) return {};
  const Programme programme = run.programme();
  const Duration behind = records.clock.value_or(ClockError{}).behind;
  std::vector<Delivery> deliveries;
  for (const Publication& published : records.packager->publications) {
    const std::string& channel = programme.channels[published.channel];
    const Duration due = programme.due(published.channel, published.number);
    if (due <= Duration{}) continue;
    Delivery& delivery =
        deliveries.emplace_back(Delivery{.name = fmt::format("{} number {}", channel, published.number),
                                         .due = due,
                                         .publishing = published.last_acknowledged - due});
    const auto spread = records.audience.spreads.find({channel, published.number});
    if (spread != records.audience.spreads.end()) {
      delivery.delay.merge(spread->second.delay, published.first_acknowledged - spread->second.sent - behind);
      delivery.slowest_edge = spread->second.slowest_edge;
    } else {
      // Probes fetch in order. One whose edge was out may have got this segment, and not timed it.
      const auto next = records.audience.spreads.upper_bound({channel, published.number});
      const bool has_next = next != records.audience.spreads.end() && next->first.first == channel;
      const Period until_next{due, has_next ? next->second.sent + next->second.delay.max() : Duration::max()};
      delivery.unseen = published.channel == 0 &&
                        published.last_acknowledged + kLastProbes < run.scenario.length &&
                        records.audience.during(until_next).unprobed == 0;
    }
  }
  return deliveries;
}

FetchSummary summarise(const Records& records, FetchCounts OriginRecord::*counts) {
  FetchCounts sums;
  for (const RunnerRecord& runner : records.runners) {
    for (const OriginRecord& origin : runner.origins) {
      for (const auto& [segment, count] : origin.*counts) sums[segment] += count;
    }
  }
  FetchSummary summary{.segments = sums.size()};
  for (const auto& sum : sums) {
    summary.most = std::max(summary.most, sum.second);
    summary.mean += 1.0 * sum.second / sums.size();
  }
  return summary;
}

// Counted from the end of the last step of any unbroken series on that origin.
std::optional<Duration> longest_repair_of(const Findings& findings, const OriginRecord& origin) {
  const Scenario& scenario = findings.run.scenario;
  std::vector<Period> faults;
  for (const auto& [step, nodes] : findings.nodes_hit) {
    if (std::ranges::count(nodes, origin.name) > 0) faults.push_back(scenario.steps[step].period);
  }
  std::optional<Duration> longest;
  for (const Period& fault : faults) {
    if (fault.until == scenario.length) continue;
    const auto seen = std::ranges::lower_bound(origin.seen_whole, fault.until);
    const Duration whole = seen == origin.seen_whole.end() ? Duration::max() : *seen;
    const auto interrupts = [&](const Period& other) {
      return other.until > fault.until && other.from < whole;
    };
    if (std::ranges::any_of(faults, interrupts)) continue;
    longest = std::max(longest, std::optional(whole == Duration::max() ? whole : whole - fault.until));
  }
  return longest;
}

}  // namespace

Findings::Findings(const Run& run, const Records& records)
    : run(run),
      records(records),
      total(records.audience.total()),
      deliveries(deliveries_of(run, records)),
      fetches(summarise(records, &OriginRecord::fetches)),
      healthy_fetches(summarise(records, &OriginRecord::fetches_while_healthy)),
      fetch_bound(loses_a_region(run.scenario) ? kFetchBoundWithoutARegion : kFetchBound) {
  judged = during_seconds([&](const Period& second) { return !excused(second.from); });
  const std::uint64_t never_excused = total.library_stalls_in_a_loss - judged.library_stalls_in_a_loss;
  judged.stalls += never_excused;
  judged.library_stalls += never_excused;
  for (const Delivery& delivery : deliveries) {
    if (excused(delivery.due)) continue;
    const auto meets = [&](const Step& step) {
      return step.restarts_second_origin && delivery.due < step.period.from + kSecondRestartPause &&
             delivery.publishing >= step.period.from - delivery.due;
    };
    if (std::ranges::any_of(run.scenario.steps, meets)) {
      publishing_at_second_restart = std::max(publishing_at_second_restart.value_or(0s), delivery.publishing);
    } else {
      longest_publishing = std::max(longest_publishing, delivery.publishing);
    }
    judged_publish_delay.merge(delivery.delay);
  }
  for (const RunnerRecord& runner : records.runners) {
    fetch_bound += runner.shield_returns;
    errors.insert(errors.end(), runner.errors.begin(), runner.errors.end());
    for (const StepRecord& step : runner.steps) {
      std::ranges::copy(step.nodes, std::back_inserter(nodes_hit[step.step]));
    }
  }
  for (const RunnerRecord& runner : records.runners) {
    for (const OriginRecord& origin : runner.origins) {
      longest_repair = std::max(longest_repair, longest_repair_of(*this, origin));
    }
  }
}

bool Findings::excused(Duration time) const {
  // A segment that was due just before such a step may still be on its way.
  return std::ranges::any_of(run.scenario.steps, [&](const Step& step) {
    return step.beyond_promises &&
           Period{step.period.from - 1s, step.period.until + kRecoveryTime}.holds(time);
  });
}

audience::Figures Findings::during_seconds(const std::function<bool(const Period&)>& counts) const {
  audience::Figures sum;
  Duration from{};
  for (const audience::Figures& second : records.audience.seconds) {
    if (counts({from, from + 1s})) sum.merge(second);
    from += 1s;
  }
  return sum;
}

audience::Histogram Findings::publish_delay(const Period& period) const {
  audience::Histogram sum;
  for (const Delivery& delivery : deliveries) {
    if (period.holds(delivery.due)) sum.merge(delivery.delay);
  }
  return sum;
}

}  // namespace tidewave::rehearse
