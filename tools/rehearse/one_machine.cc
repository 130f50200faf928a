#include "rehearse/one_machine.h"

#include <algorithm>
#include <future>

#include "ops/init.h"
#include "ops/temporary_folder.h"
#include "rehearse/audience_part.h"
#include "rehearse/packager_part.h"
#include "rehearse/stage.h"

namespace tidewave::rehearse {
namespace {

constexpr Duration kReadyWithin = 90s;
// For the packager's first segments to reach the edges, and for the audience's processes to start.
constexpr Duration kLeadTime = 4s;

// Runs a part on a thread of its own. If it fails, the others end too.
template <class Part>
std::future<Result<>> launch(Part part) {
  return std::async(std::launch::async,
                    [part] { return part().or_else([](const Error&) { abandon_run(); }); });
}

bool finished(const std::future<Result<>>& part) {
  return part.wait_for(0s) == std::future_status::ready;
}

Result<> play(Run& run, const std::optional<Shaper>& shaper) {
  const std::string host = run.hosts().front();
  Stage stage(run, host, shaper);
  if (Result<> opened = stage.open(kReadyWithin); !opened) return opened;
  run.start = wall_time() + kLeadTime;

  std::promise<void> caches_cold;
  const std::future<void> cold = caches_cold.get_future();
  auto packager = launch([&] { return play_packager(run, [&] { cold.wait(); }); });
  auto audience = launch([&] { return play_audience(run, host); });
  const Result<> staged = stage.play().or_else([](const Error&) { abandon_run(); });
  stage.supervise_until([&] { return finished(audience); });
  if (!run_abandoned()) {
    fmt::print("Emptying the caches, to fetch every published segment once more.\n");
    stage.empty_caches();
  }
  caches_cold.set_value();
  stage.supervise_until([&] { return finished(packager); });

  for (const Result<>& part : {staged, audience.get(), packager.get()}) {
    if (!part && part.error().message != interrupted().value().message) return part;
  }
  return run_abandoned() ? Result<>(interrupted()) : Result<>();
}

}  // namespace

Result<Outcome> rehearse_on_this_machine(Run run) {
  const Scenario& scenario = run.scenario;
  forget_judgement(run);
  std::optional<Shaper> shaper;
  if (std::ranges::count(scenario.steps, Action::kCap, &Step::action) > 0) {
    const Result<Shaper> made = Shaper::in_private_network();
    if (!made) return fail(made.error());
    shaper = *made;
  }

  const ops::TemporaryFolder scratch;
  auto cluster = ops::init({.dir = scratch.path(),
                            .shields = scenario.shields,
                            .edges = scenario.edges,
                            .routers = scenario.routers,
                            .sites = scenario.sites,
                            .tls = scenario.tls,
                            .settings = scenario.settings,
                            .channel_defaults = scenario.channel_settings});
  if (!cluster) return fail(cluster.error());
  run.cluster = std::move(*cluster);

  fmt::print("{}: starting 3 origins, {} shields and {} edges for {} viewers and {:.0f} s.\n", scenario.title,
             scenario.shields, scenario.edges, scenario.peak_viewers(), to_seconds(scenario.length));
  return play(run, shaper).and_then([&] { return give_judgement(run); });
}

}  // namespace tidewave::rehearse
