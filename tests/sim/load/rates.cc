#include "sim/load/rates.h"

#include <fmt/core.h>

#include <boost/math/distributions/hypergeometric.hpp>
#include <map>

namespace tidewave::sim::load {
namespace {

// A sweep makes about 250 comparisons, so an unchanged controller fails at most one sweep in 400.
constexpr double kFalseAlarmRate = 1e-5;

// The number of stalls varies with the size that a seed gives the edges, so it is judged only as a mean.
constexpr int kSeedsForAMean = 20;
constexpr double kStallsTolerance = 2;

// From `simulate_overload --only '^NAME$' --seed 10001 --seeds N`. Record a case again when it has become
// better.
const std::map<std::string_view, Counts> kRecorded{
    {"calm", {600, 1, 0, 0, 0}},
    {"crowd-link", {600, 7, 0, 0, 0}},
    {"crowd-processor", {600, 0, 0, 0, 0}},
    {"crowd-quota", {600, 0, 0, 0, 0}},
    {"crowd-max-viewers", {600, 0, 0, 0, 0}},
    {"cold-crowd-link", {600, 5, 4, 0, 5}},
    {"cold-crowd-processor", {600, 3, 0, 0, 0}},
    {"small-crowd-link", {1000, 0, 0, 166, 0}},
    {"routed-crowd-processor", {150, 0, 0, 0, 0}},
    {"routed-crowd-quota", {150, 0, 0, 0, 0}},
    {"ramp-link", {600, 1, 1, 40, 1}},
    {"ramp-processor", {600, 0, 0, 0, 0}},
    {"ramp-quota", {600, 0, 0, 0, 0}},
    {"unsteady-processor", {600, 0, 0, 0, 0}},
    {"unsteady-with-room", {600, 0, 0, 0, 0}},
    {"halve-site-link", {1000, 1, 1, 1000, 1}},
    {"halve-site-processor", {600, 0, 0, 600, 0}},
    {"narrow-site-link", {1000, 3, 3, 911, 3}},
    {"halve-small-site", {600, 2, 2, 600, 3}},
    {"halve-tiny-site", {1000, 40, 988, 960, 8192}},
    {"delay-tiny-site", {1000, 5, 0, 5, 0}},
    {"slow-few-beside-many", {1000, 0, 0, 0, 0}},
    {"slow-subscriber", {600, 5, 0, 5, 0}},
    {"slow-subscriber-tiny", {600, 0, 0, 0, 0}},
    {"slow-path-to-a-nat", {600, 0, 600, 600, 17950}},
    {"halve-behind-a-nat", {600, 1, 1, 600, 1}},
    {"halve-uneven-site", {1000, 0, 0, 1000, 0}},
    {"link-returns", {600, 0, 0, 600, 0}},
    {"halve-twice-link", {1000, 18, 17, 1000, 102}},
    {"halve-twice-processor", {600, 0, 0, 600, 0}},
    {"halve-for-good-link", {600, 1, 1, 600, 1}},
    {"halve-for-good-core", {600, 0, 0, 600, 0}},
    {"halve-under-crowd", {600, 0, 0, 600, 0}},
    {"stay-full-edge", {600, 0, 0, 0, 0}},
    {"stay-full-site", {600, 0, 0, 35, 0}},
    {"halve-one-of-many", {1000, 2, 2, 1000, 2}},
    {"lose-edge-link", {600, 0, 0, 184, 0}},
    {"lose-edge-processor", {600, 16, 16, 1, 18}},
    {"audio-halve-link", {1000, 10, 10, 1000, 13}},
    {"audio-halve-processor", {600, 0, 0, 600, 0}},
    {"audio-crowd-link", {600, 2, 1, 0, 1}},
    {"audio-ramp-link", {600, 0, 0, 32, 0}},
    {"slow-first-viewers", {600, 0, 0, 0, 0}},
    {"halve-edge-link", {600, 1, 1, 0, 1}},
    {"halve-edge-processor", {600, 0, 0, 0, 0}},
    {"halve-edge-quota", {2000, 1, 0, 1, 0}},
    {"halving-is-noticed", {600, 2, 0, 0, 0}},
    {"mild-loss-is-noticed", {200, 4, 0, 0, 0}},
    {"halving-is-answered", {200, 22, 0, 0, 0}},
    {"answered-after-a-rush", {200, 2, 0, 0, 0}},
    {"link-is-forgotten", {600, 0, 0, 600, 0}},
    {"guests", {1000, 0, 0, 999, 0}},
    {"too-many-guests", {1000, 309, 309, 1000, 29239}},
    {"halve-unlowerable", {200, 200, 200, 200, 68093}},
    {"halve-some-lowerable", {600, 1, 1, 600, 1}},
    {"halve-requests", {600, 0, 0, 0, 0}},
    {"halve-quota", {200, 200, 200, 0, 135428}},
    {"lose-three-quarters", {200, 163, 163, 200, 32822}},
    {"reconnect-in-crowd", {200, 200, 200, 0, 5507}},
    {"hang-under-newcomers", {200, 116, 116, 0, 991}},
    {"hang-two-edges", {200, 200, 200, 0, 9311}},
    {"sudden-crowd", {200, 0, 0, 0, 0}},
    {"stayers-link", {600, 0, 0, 600, 0}},
    {"stayers-processor", {600, 0, 0, 600, 0}},
    {"link-widens", {1000, 80, 0, 3, 0}},
    {"greedy-token", {600, 0, 0, 0, 0}},
    {"greedy-on-small-edge", {600, 573, 0, 0, 0}},
    {"greedy-on-narrow-link", {200, 0, 0, 50, 0}},
    {"slow-readers", {600, 2, 0, 0, 0}},
    {"repeated-masters", {600, 0, 0, 0, 0}},
    {"behind-proxy", {600, 0, 0, 0, 0}},
    {"pause", {1000, 24, 3, 21, 5}},
    {"short-pause", {200, 0, 0, 0, 0}},
    {"stutter", {600, 0, 0, 0, 0}},
    {"stutter-briefly", {600, 0, 0, 0, 0}},
    {"congested-provider", {1000, 26, 0, 1, 0}},
    {"crowded-homes", {2000, 3, 0, 0, 0}},
    {"throttled-provider", {600, 0, 0, 7, 0}},
    {"throttled-half", {200, 0, 0, 3, 0}},
    {"delay-a-fifth", {200, 25, 200, 4, 15969}},
    {"delay-most", {200, 28, 1, 151, 1}},
    {"delay-most-plays-on", {600, 5, 5, 468, 24}},
    {"delay-all", {200, 0, 0, 112, 0}},
    {"delay-at-random", {600, 0, 0, 28, 0}},
    {"mixed-links", {150, 0, 0, 0, 0}},
    {"flood-of-slow-clients", {150, 0, 0, 0, 0}},
    {"hiccup", {1000, 66, 0, 63, 0}},
    {"hiccup-small", {1000, 78, 0, 13, 0}},
    {"longer-path", {1000, 22, 0, 22, 0}},
    {"fresh-edge", {200, 0, 0, 0, 0}},
    {"full-share-processor", {200, 0, 0, 0, 0}},
    {"halve-full-processor", {200, 0, 0, 200, 0}},
    {"rated-crowd", {200, 0, 0, 0, 0}},
    {"rated-cold-crowd", {200, 0, 0, 0, 0}},
    {"rated-ramp", {200, 0, 0, 0, 0}},
    {"rated-stay-full-site", {600, 0, 0, 0, 0}},
    {"rated-short-queues", {600, 1, 1, 23, 1}},
    {"rated-halve", {200, 0, 0, 200, 0}},
    {"rated-halve-full", {200, 0, 0, 200, 0}},
    {"rated-lose-edge", {200, 1, 1, 1, 3}},
    {"rated-greedy-token", {200, 0, 0, 0, 0}},
    {"far-delay-all-less", {200, 0, 0, 34, 0}},
    {"far-brief-slowdown", {200, 0, 0, 0, 0}},
    {"far-slow-machine", {200, 1, 1, 0, 1}},
    {"far-too-small", {200, 0, 200, 0, 95040}},
    {"far-halve-quota", {200, 0, 0, 0, 0}},
    {"far-halve-processor", {200, 0, 0, 200, 0}},
    {"far-unlowerable", {200, 0, 0, 200, 0}},
    {"far-three-quarters", {200, 0, 0, 200, 0}},
    {"far-too-many-guests", {200, 6, 6, 200, 94}},
    {"far-delay-most", {200, 1, 1, 22, 1}},
    {"far-delay-all", {200, 0, 0, 85, 0}},
    {"far-throttled", {200, 0, 0, 2, 0}},
};

}  // namespace

void Counts::add(const Outcome& outcome) {
  ++seeds;
  missed += outcome.failure.empty() ? 0 : 1;
  stalled += outcome.tally.stalls > 0 ? 1 : 0;
  lowered += outcome.lowered ? 1 : 0;
  stalls += outcome.tally.stalls;
}

std::ostream& operator<<(std::ostream& out, const Counts& counts) {
  return out << fmt::format("of {} seeds {} missed, {} lowered, and {} had {} stalls", counts.seeds,
                            counts.missed, counts.lowered, counts.stalled, counts.stalls);
}

// Fisher's exact test: if both blocks have one rate, each way of spreading the events over them is as likely.
bool is_more_frequent(std::string_view name, const Counts& counts, int Counts::*event) {
  const Counts& recorded = kRecorded.at(name);
  const boost::math::hypergeometric spread(counts.*event + recorded.*event, counts.seeds,
                                           counts.seeds + recorded.seeds);
  return pdf(spread, counts.*event) + cdf(complement(spread, counts.*event)) < kFalseAlarmRate;
}

bool is_worse_than_recorded(std::string_view name, const Counts& counts) {
  for (const auto event : {&Counts::missed, &Counts::stalled, &Counts::lowered}) {
    if (is_more_frequent(name, counts, event)) return true;
  }
  const Counts& recorded = kRecorded.at(name);
  return 2 * recorded.stalled > recorded.seeds && counts.seeds >= kSeedsForAMean &&
         counts.stalls > kStallsTolerance * recorded.stalls / recorded.seeds * counts.seeds;
}

}  // namespace tidewave::sim::load
