// What the parts of a rehearsal leave for the judge, a file each. The audience's is an audience::Tally.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "audience/tally.h"
#include "rehearse/run.h"

namespace tidewave::rehearse {

inline constexpr std::size_t kLargestRecordMib = 1024;

// Every acknowledged segment of the last ten minutes, asked for once more when the run is over.
struct Sweep {
  std::uint64_t intact = 0;
  std::uint64_t wrong = 0;
  std::uint64_t missing = 0;
  std::vector<std::string> examples;
};

// One number of one channel, over all renditions. Times are since the start.
struct Publication {
  std::uint32_t channel = 0;
  std::uint64_t number = 0;

  Duration first_acknowledged{};
  Duration last_acknowledged{};
};

struct PackagerRecord {
  std::vector<Publication> publications;
  std::uint64_t unacknowledged = 0;  // Segments that were still being tried at the end.
  std::uint64_t too_late = 0;
  std::uint64_t failed_uploads = 0;
  std::string last_failure;
  Sweep sweep;
  Duration lateness{};  // The most by which it began a segment late.
  // Before a power cut: the segments that were acknowledged after the scenario's end, and those that never
  // were.
  std::uint64_t acknowledged_before_cut = 0;
  std::uint64_t cut_off = 0;
};

// The requests that origins had from caches, by segment.
using FetchCounts = std::map<std::string, std::uint64_t>;

struct OriginRecord {
  std::string name;
  FetchCounts fetches;
  FetchCounts fetches_while_healthy;  // Until the first step that is done to nodes or links.
  std::vector<double> fetches_by_second;
  std::vector<Duration> seen_whole;  // When it was ready and lacked no copy.
};

struct StepRecord {
  std::uint32_t step = 0;
  std::vector<std::string> nodes;  // Those of this machine that it hit.
  std::string failure;             // Why it could not be carried out.
};

// From the nodes of one machine.
struct RunnerRecord {
  std::vector<StepRecord> steps;
  std::vector<OriginRecord> origins;
  std::vector<std::string> errors;  // Nodes that died unprompted, and commands that gave the wrong exit code.
  std::uint64_t shield_returns = 0;
  std::map<std::string, std::vector<double>> cores_by_second;  // By role.
  std::map<std::string, double> most_memory;                   // By role: the bytes of the largest process.
  std::map<std::string, double> counters;  // At the end, summed over the nodes, each since its last start.
};

// How a machine's audience kept to the packager's clock.
struct ClockError {
  Duration offset{};  // How far the machine's own clock was from it, either way.
  Duration ahead{};   // With that taken off: the most by which the audience can have been ahead of it,
  Duration behind{};  // and behind it.
};

struct Records {
  audience::Tally audience;
  std::optional<PackagerRecord> packager;
  std::vector<RunnerRecord> runners;
  std::optional<ClockError> clock;   // The worst of all machines, if they measured it.
  std::vector<std::string> missing;  // What was wrong with each record that should be there and is not.
  std::optional<std::string> doubt;  // Another reason to give no verdict.
};

Result<> save(const Run& run, const PackagerRecord& record);
Result<> save(const Run& run, const std::string& host, const RunnerRecord& record);
Result<> save(const Run& run, const std::string& host, const audience::Tally& tally);
Result<> save(const Run& run, const std::string& host, const ClockError& error);

// Reads all that are in `run.results`, and merges the audience's.
Records gather(const Run& run);

}  // namespace tidewave::rehearse
