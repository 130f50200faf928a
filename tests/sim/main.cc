// Plays simulated matches, and prints the seed of each that broke a promise.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <regex>
#include <thread>

#include "sim/pool.h"

namespace {

struct Options {
  std::uint64_t first = 1;
  std::uint64_t seeds = 1;
  unsigned jobs = std::thread::hardware_concurrency();
  bool verbose = false;
  bool pool = false;
  bool unnamed = false;
  bool abrupt = false;
  bool sent_to_all = false;
  bool archive = false;
  bool frozen = false;
  bool set_aside = false;
  std::string expect;
};

struct Totals {
  std::uint64_t passed = 0;
  std::uint64_t failed = 0;
  tidewave::sim::Outcome sum;
  bool found_expected = false;
};

Totals play_all(const Options& options) {
  Totals totals;
  std::mutex mutex;
  std::atomic<std::uint64_t> taken = 0;
  const auto work = [&] {
    for (std::uint64_t index = taken++; index < options.seeds; index = taken++) {
      const tidewave::sim::Outcome outcome =
          options.pool ? tidewave::sim::play_pool(options.first + index, options.verbose)
                       : tidewave::sim::play_match(options.first + index, options.verbose,
                                                   {!options.unnamed, options.abrupt, options.archive,
                                                    options.frozen, options.sent_to_all, options.set_aside});
      const std::lock_guard lock(mutex);
      totals.sum.faults += outcome.faults;
      totals.sum.segments += outcome.segments;
      totals.sum.seconds += outcome.seconds;
      totals.sum.set_aside += outcome.set_aside;
      totals.sum.lone_starts += outcome.lone_starts;
      ++(outcome.violation.empty() ? totals.passed : totals.failed);
      if (outcome.violation.empty()) continue;
      fmt::print("seed {}: {}\n", options.first + index, outcome.violation);
      if (!options.expect.empty() &&
          std::regex_search(outcome.violation, std::regex("^(" + options.expect + "):"))) {
        totals.found_expected = true;
        taken = options.seeds;
      }
    }
  };
  std::vector<std::thread> workers(options.jobs);
  for (std::thread& worker : workers) worker = std::thread(work);
  for (std::thread& worker : workers) worker.join();
  return totals;
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app("Runs the three tiers on a simulated clock, network and disk, under random faults.");
  app.add_option("--seed", options.first, "The first seed. With --verbose, replays one failure");
  app.add_option("--seeds", options.seeds, "How many seeds to run");
  app.add_option("--jobs", options.jobs, "Threads")->check(CLI::PositiveNumber);
  // None of these switches has a measured gain. This one explains a failure. Off, as it floods a sweep: give
  // it with one seed. See journal/simulation.md.
  app.add_flag("--verbose", options.verbose, "Tell what happens");
  // Tests redirects. Off, as it takes the place of the faults. CI gives it in a run of its own; do so after
  // changing redirects. See journal/redirects.md.
  app.add_flag("--pool", options.pool, "Play kick-offs that need redirects, in place of matches with faults");
  // Doubles the share of unnamed runs. Off, as named ones then go untested. CI gives it in a run of its own;
  // do so after changing ingest. See journal/eased-tests.md, C14.
  app.add_flag("--unnamed", options.unnamed,
               "Every packager has a fixed URL. Otherwise half number their runs");
  // Tries the restarts that are hardest to tell from a pause. Off, as ingest does not pass every seed of it.
  // Give it to work on unnamed runs. See journal/eased-tests.md, C14.
  app.add_flag("--abrupt", options.abrupt, "A packager's restart takes no time");
  // Tests sealing in every match. Off, as those take several times as long. Give it after changing the
  // archive or the disk cache. See journal/archive.md.
  app.add_flag("--archive", options.archive,
               "Every match is long enough to be sealed. Otherwise one in 16 is");
  // Shows that the read barrier trusts no clock. Off, as the pauses that clocks do show then go untested. CI
  // gives it in a run of its own. See journal/proof-for-every-answer.md.
  app.add_flag("--frozen", options.frozen, "A paused node's clocks stand still");
  // Tests copies that are offered by checksum. Two packagers in three then lie, as they send each upload to
  // one origin. Off, as copies that are sent at once then go untested. CI gives it in a run of its own. See
  // journal/origin-loop.md.
  app.add_flag("--sent-to-all", options.sent_to_all, "Every packager says that it sends to all origins");
  // Tests setting aside, which few faults last long enough for. Off, as it crowds out the origins' other
  // faults. CI gives it in a run of its own. See journal/set-aside.md.
  app.add_flag("--set-aside", options.set_aside,
               "Origins are lost and soon set aside, and the others restart");
  app.add_option("--expect", options.expect,
                 "For planted bugs: succeed at the first violation of this kind (a|b)");
  CLI11_PARSE(app, argc, argv);

  const Totals totals = play_all(options);
  if (!options.expect.empty()) {
    fmt::print("{} after {} seeds\n", totals.found_expected ? "caught" : "not caught",
               totals.passed + totals.failed);
    return totals.found_expected ? 0 : 1;
  }
  fmt::print("{} faults and {} segments in {:.1f} simulated hours\n", totals.sum.faults, totals.sum.segments,
             totals.sum.seconds / 3600);
  if (options.set_aside)
    fmt::print("{} faults with an origin set aside, and {} starts from one peer\n", totals.sum.set_aside,
               totals.sum.lone_starts);
  if (totals.failed > 0) fmt::print("Replay a seed with: {} --verbose --seed N\n", argv[0]);
  fmt::print("simulation: {} passed, {} failed\n", totals.passed, totals.failed);
  return totals.failed == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
