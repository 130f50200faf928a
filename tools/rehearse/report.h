// The judgement of a rehearsal, and the forms in which it is given.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rehearse/records.h"

namespace tidewave::rehearse {

// A promise or a guard.
struct Check {
  enum class State : std::uint8_t { kHeld, kBroken, kUnjudged };

  std::string name;
  State state = State::kUnjudged;
  std::string measured;
  std::string limit;
  std::vector<std::string> examples;
};

// How the stream fared during one step.
struct StepReport {
  std::string text;
  Period period;
  std::uint64_t stalls = 0;
  // None where nothing was measured.
  std::optional<Duration> wait_p999;
  std::optional<Duration> publish_max;
};

struct Plot {
  struct Line {
    std::string name;
    std::vector<std::optional<double>> values;  // By second.
  };
  std::string title;
  std::vector<Line> lines;
};

// Its value is the command's exit code.
enum class Outcome : std::uint8_t { kHeld, kBroken, kVoid };

struct Report {
  std::string title;
  std::string setting;
  Outcome outcome = Outcome::kVoid;
  std::string summary;
  std::vector<Check> promises;  // The five, in order.
  std::vector<Check> guards;
  std::vector<StepReport> steps;
  std::vector<Plot> plots;
  std::map<std::string, double> figures;
  std::map<std::string, double> counters;
};

Report judge(const Run& run, const Records& records);

std::string to_text(const Report& report);
std::string to_json(const Report& report);
// One page that needs no other file.
std::string to_html(const Report& report);

// Removes the result and the report of an earlier run, so that they cannot be taken for this one's.
void forget_judgement(const Run& run);
// Judges the records in `run.results`, prints the verdicts, and writes result.json and report.html there.
// A `doubt` says why the run can have no verdict, unless it found a wrong answer.
Result<Outcome> give_judgement(const Run& run, const std::optional<std::string>& doubt = {});

}  // namespace tidewave::rehearse
