#include "rehearse/packager_part.h"

#include <algorithm>

#include "config/secrets.h"
#include "net/client/transport.h"
#include "net/io/loop.h"
#include "rehearse/step_nodes.h"
#include "rehearse/sweep.h"

namespace tidewave::rehearse {
namespace {

// For the last segments to be acknowledged.
constexpr Duration kLastUploadsTime = 4s;
constexpr Duration kSweepLimit = 10min;

Packager::Options packager_options(const Run& run, const std::vector<StepNodes>& nodes_by_step) {
  Packager::Options options{.programme = run.programme()};
  if (!run.scenario.power_cut_after) options.until = run.scenario.length;
  for (const config::NodeConfig* origin : run.cluster.with_role(config::Role::kOrigin)) {
    options.origins.push_back({origin->host, origin->port});
  }
  if (run.software == Software::kTidewave) {
    options.send_to_all = run.scenario.send_to_all;
    options.suits = favour_busiest_shield(run, nodes_by_step);
  } else {
    options.path = "/live/{}/";
    options.replicate = true;
  }
  for (const Step& step : run.scenario.steps) {
    if (step.action == Action::kPauseStream) options.silences.push_back(step.period);
    // A packager is stopped before its channel is ended, so that no upload is cut off.
    if (!step.ends_channel.empty()) options.stops[step.ends_channel] = step.period.from - 1s;
  }
  return options;
}

std::vector<Publication> publications(const std::vector<Acknowledgement>& acknowledged) {
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::size_t> places;
  std::vector<Publication> all;
  for (const Acknowledgement& segment : acknowledged) {
    const auto [place, added] = places.try_emplace({segment.channel, segment.number}, all.size());
    if (added) all.push_back({segment.channel, segment.number, segment.at});

    all[place->second].last_acknowledged = segment.at;
  }
  return all;
}

// Returns what was acknowledged on the channels that were not ended.
std::vector<Acknowledgement> publish(const Run& run, const Packager::Options& options,
                                     const std::string& token, PackagerRecord& record) {
  net::Loop loop;
  net::PooledTransport transport(loop, token);
  const Packager packager(loop, transport, options);
  const auto unacknowledged = [&] { return packager.unanswered_before(run.scenario.length); };
  loop.run_until(run_abandoned, run.scenario.length - run.now());
  loop.run_until([&] { return run_abandoned() || unacknowledged() == 0; }, kLastUploadsTime);

  record = {.publications = publications(packager.acknowledged()),
            .unacknowledged = unacknowledged(),
            .too_late = packager.segments_too_late(),
            .failed_uploads = packager.failed_uploads(),
            .last_failure = packager.last_failure(),
            .lateness = packager.lateness()};
  if (const std::optional<Period> cut = run.scenario.power_cut()) {
    const std::size_t before = packager.acknowledged().size();
    // It stops before the origins return, as a second upload would hide the loss of the first.
    loop.run_until(run_abandoned, cut->from + Programme::kSegmentLength + kClockSlack - run.now());
    record.acknowledged_before_cut = packager.acknowledged().size() - before;
    record.cut_off = packager.unanswered_before(cut->until);
  }
  std::vector<Acknowledgement> kept = packager.acknowledged();
  std::erase_if(kept, [&](const Acknowledgement& segment) {
    return options.stops.contains(options.programme.channels[segment.channel]);
  });
  return kept;
}

Sweep sweep(const Run& run, std::vector<Acknowledgement> acknowledged) {
  net::Loop loop;
  net::PooledTransport transport(loop, "");
  const Sweeper sweeper(loop, transport, run, std::move(acknowledged));
  loop.run_until([&] { return run_abandoned() || sweeper.done(); }, kSweepLimit);
  return sweeper.result();
}

}  // namespace

Result<> play_packager(const Run& run, const std::function<void()>& await_cold_caches) {
  const auto nodes_by_step = find_step_nodes(run);
  if (!nodes_by_step) return fail(nodes_by_step.error());
  const auto token = config::read_secret(run.cluster, config::secret::kIngestToken);
  if (!token) return fail(token.error());

  PackagerRecord record;
  std::vector<Acknowledgement> acknowledged =
      publish(run, packager_options(run, *nodes_by_step), *token, record);
  await_cold_caches();
  record.sweep = sweep(run, std::move(acknowledged));
  if (run_abandoned()) return interrupted();
  return save(run, record);
}

}  // namespace tidewave::rehearse
