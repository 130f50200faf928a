// Plays random broadcasts to ingest, and prints what the oracle finds in each naming and setting.
#include <CLI/CLI.hpp>
#include <numeric>
#include <regex>
#include <set>
#include <thread>

#include "packager/oracle.h"
#include "packager/sweep.h"
#include "packager/trace.h"

namespace {

using namespace tidewave;
using namespace tidewave::packager;

using Seeds = std::set<std::uint64_t>;

struct Options {
  std::string only = ".";
  std::uint64_t first = 1;
  std::size_t seeds = 1;
  unsigned jobs = std::thread::hardware_concurrency();
  std::string explain;
  double before = 8;
  std::string forbid;
  std::string expect;
  Seeds known;
  bool breaches = false;
};

bool matches(const std::string& text, const std::string& pattern) {
  return !pattern.empty() && std::regex_search(text, std::regex(pattern));
}

void add_seeds(const Tally::Part& part, const std::string& pattern, Seeds& found) {
  for (const auto& [kind, seeds] : part.seeds) {
    if (matches(kind, pattern)) found.insert(seeds.begin(), seeds.end());
  }
}

void print(const std::string& name, std::string_view contract, const Tally::Part& part, Duration wait) {
  if (part.broadcasts == 0) return;
  fmt::print("{} {} {}: wrong {} untrue {} flawed {} lost {} of {} p99 {} ms\n", name, contract,
             part.broadcasts, part.harmed[kWrong], part.harmed[kUntrue], part.harmed[kFlaw], part.lost,
             part.due, wait / 1ms);
  for (const auto& [kind, seeds] : part.seeds) {
    fmt::print("    {} in {}: {}\n", kind, seeds.size(),
               fmt::join(std::span(seeds).first(std::min<std::size_t>(4, seeds.size())), " "));
  }
  std::fflush(stdout);
}

// Gives the seeds that have what is forbidden or expected.
Seeds play(const Options& options, const std::string& name, Naming naming, const Setting& setting) {
  if (!options.explain.empty()) {
    const Plan plan(options.first, naming, setting);
    for (const auto& [kind, example] : findings_of(plan).examples) {
      if (!matches(kind, options.explain)) continue;
      fmt::print("{}", explain(plan, kind, from_seconds(options.before)));
      break;
    }
    return {};
  }
  std::vector<std::uint64_t> seeds(options.seeds);
  std::iota(seeds.begin(), seeds.end(), options.first);
  Tally tally = sweep(naming, setting, seeds, options.jobs);
  std::ranges::sort(tally.waits);
  const Duration wait = tally.waits.empty() ? 0s : tally.waits[tally.waits.size() * 99 / 100];
  print(name, "kept", tally.kept, wait);
  print(name, "broken", tally.broken, wait);
  const std::string& sought = options.expect.empty() ? options.forbid : options.expect;
  Seeds found;
  add_seeds(tally.kept, sought, found);
  if (options.breaches) add_seeds(tally.broken, sought, found);
  return found;
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  CLI::App app(
      "Plays random broadcasts to ingest. Counts those that kept the contract apart from those that broke "
      "it.");
  app.add_option("only", options.only, "A pattern for NAMING/SETTING, such as ^numbered/stall");
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds to run of each");
  app.add_option("--jobs", options.jobs, "Threads")->check(CLI::PositiveNumber);
  app.add_option("--explain", options.explain,
                 "Trace the seed's first finding that matches, such as wrong:init");
  app.add_option("--before", options.before, "How many seconds before the finding to trace");
  app.add_option("--forbid", options.forbid, "Fail at a finding that matches, where the contract was kept");
  app.add_option("--known", options.known, "The seeds of a known issue: these, and no others, must have one");
  app.add_option("--expect", options.expect, "For planted bugs: fail unless a finding matches");
  // Lets a planted bug show in input that must be refused. Off, as no receiver can always be right about such
  // input. Give it for seeds that are known to pass. See journal/ingest-comparison.md.
  app.add_flag("--breaches", options.breaches, "Findings also count where the contract was broken");
  CLI11_PARSE(app, argc, argv);

  bool has_played = false;
  Seeds found;
  for (std::size_t index = 0; index < kNamings.size(); ++index) {
    const auto naming = static_cast<Naming>(index);
    for (const Setting& setting : settings()) {
      const std::string name = fmt::format("{}/{}", kNamings[index], setting.name);
      if (!suits(naming, setting) || !matches(name, options.only)) continue;
      has_played = true;
      found.merge(play(options, name, naming, setting));
    }
  }
  if (!has_played) throw std::invalid_argument("no naming and setting match " + options.only);
  if (!options.expect.empty()) return found.empty() ? 1 : 0;
  if (!options.forbid.empty()) fmt::print("seeds with what is forbidden: {}\n", fmt::join(found, " "));
  return found == options.known ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
