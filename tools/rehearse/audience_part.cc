#include "rehearse/audience_part.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>

#include "base/codec.h"
#include "config/files.h"
#include "ops/process/process.h"
#include "rehearse/records.h"

namespace tidewave::rehearse {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSecondsPerLine = 5;

// What the progress lines count, and the verdict too.
struct Mishaps {
  std::uint64_t turned_away = 0;
  std::uint64_t stalls = 0;
  std::uint64_t wrong_answers = 0;

  static Mishaps in(const audience::Tally& tally) {
    Mishaps all;
    for (const audience::Figures& second : tally.seconds) {
      all = all + Mishaps{second.turned_away, second.stalls,
                          second.wrong_segments + second.lost_segments + second.bad_playlists};
    }
    return all;
  }
  Mishaps operator+(const Mishaps& other) const {
    return {turned_away + other.turned_away, stalls + other.stalls, wrong_answers + other.wrong_answers};
  }
  Mishaps operator-(const Mishaps& other) const {
    return {turned_away - other.turned_away, stalls - other.stalls, wrong_answers - other.wrong_answers};
  }
  bool operator==(const Mishaps&) const = default;

  std::string text() const {
    return fmt::format("{:>6} turned away  {:>5} stalls  {:>4} wrong answers", turned_away, stalls,
                       wrong_answers);
  }
};

// What a process reports each second. Small enough to pass through a pipe whole.
struct Pulse {
  std::size_t second = 0;
  std::uint64_t viewers = 0;
  Mishaps mishaps;  // Found since its last pulse.
  Duration longest_wait{};

  void add(const Pulse& other) {
    viewers += other.viewers;
    mishaps = mishaps + other.mishaps;
    longest_wait = std::max(longest_wait, other.longest_wait);
  }
};

// Prints a line for every few seconds, once all processes have reported them. Returns when all have ended,
// with the sum of its lines.
Mishaps print_progress(int pipe, std::size_t processes) {
  std::map<std::size_t, std::pair<Pulse, std::size_t>> lines;
  Mishaps printed;
  Pulse pulse;
  while (!run_abandoned() && read(pipe, &pulse, sizeof pulse) == sizeof pulse) {
    const std::size_t end = (pulse.second / kSecondsPerLine + 1) * kSecondsPerLine;
    if (pulse.second + 1 != end) pulse.viewers = 0;
    auto& [sum, reports] = lines[end];
    sum.add(pulse);
    if (++reports < processes * kSecondsPerLine) continue;
    fmt::print("{:>5} s  {:>8} viewers  {}  longest wait {:.0f} ms\n", end, sum.viewers, sum.mishaps.text(),
               to_seconds(sum.longest_wait) * 1e3);
    printed = printed + sum.mishaps;
  }
  return printed;
}

fs::path tally_file(const fs::path& plan_file, std::size_t index) {
  return fmt::format("{}.{}", plan_file.string(), index);
}

Result<std::vector<ops::Process>> start_players(const fs::path& plan_file, std::size_t count, int pipe) {
  std::vector<ops::Process> players;
  for (std::size_t index = 0; index < count; ++index) {
    auto started = ops::Process::start({.command = {this_program(), "rehearse", "viewers", plan_file,
                                                    std::to_string(index), std::to_string(count)},
                                        .output = pipe});
    if (!started) return fail(started.error());
    players.push_back(std::move(*started));
  }
  return players;
}

Result<audience::Tally> play(const fs::path& plan_file, std::size_t count) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return fail("cannot make a pipe: {}", std::strerror(errno));
  auto players = start_players(plan_file, count, ends[1]);
  close(ends[1]);
  const Mishaps printed = players ? print_progress(ends[0], count) : Mishaps();
  close(ends[0]);
  if (!players) return fail(players.error());
  if (run_abandoned()) return interrupted();

  audience::Tally sum;
  for (std::size_t index = 0; index < count; ++index) {
    const int status = (*players)[index].wait();
    if (status != 0) return fail("a process of the audience ended with status {}", status);
    const auto tally = config::read_file(tally_file(plan_file, index), kLargestRecordMib)
                           .and_then(audience::Tally::from_json);
    if (!tally) return fail(tally.error());
    sum.merge(*tally);
    fs::remove(tally_file(plan_file, index));
  }
  if (const Mishaps rest = Mishaps::in(sum)-printed; rest != Mishaps())
    fmt::print("{:>25}  {}\n", "at the end", rest.text());
  return sum;
}

}  // namespace

Result<> play_audience(const Run& run, const std::string& host) {
  const auto nodes_by_step = find_step_nodes(run);
  if (!nodes_by_step) return fail(nodes_by_step.error());
  const audience::Plan plan = audience_plan(run, *nodes_by_step, host);
  if (std::ranges::none_of(plan.edges, &audience::Edge::probed)) return {};

  const fs::path plan_file = run.results / fmt::format("audience-{}.plan", host);
  const auto tally = config::write_file(plan_file, codec::encode(plan)).and_then([&] {
    return play(plan_file, audience::processes_needed(plan));
  });
  std::error_code ignored;
  fs::remove(plan_file, ignored);
  return tally.and_then([&](const audience::Tally& merged) { return save(run, host, merged); });
}

Result<> play_viewers(const fs::path& plan_file, audience::Part part) {
  auto report = [reported = Mishaps()](std::size_t second, const audience::Tally& so_far) mutable {
    const audience::Figures& figures = so_far.seconds.at(second);
    const Mishaps all = Mishaps::in(so_far);
    const Pulse pulse{.second = second,
                      .viewers = figures.viewers,
                      .mishaps = all - std::exchange(reported, all),
                      .longest_wait = std::max(figures.segment_wait.max(), figures.library_wait.max())};
    return write(STDOUT_FILENO, &pulse, sizeof pulse) == sizeof pulse;
  };
  return config::read_file(plan_file)
      .and_then(codec::decode<audience::Plan>)
      .and_then([&](const audience::Plan& plan) { return audience::run(plan, part, report); })
      .and_then([&](const audience::Tally& tally) {
        return config::write_file(tally_file(plan_file, part.index), tally.to_json());
      });
}

}  // namespace tidewave::rehearse
