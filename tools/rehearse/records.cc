#include "rehearse/records.h"

#include <algorithm>

#include "base/codec.h"
#include "config/files.h"

namespace tidewave::rehearse {
namespace {

namespace fs = std::filesystem;

// Carries the run's start, so that a file left by an earlier run is not believed.
struct Envelope {
  WallTime start{};
  std::string content;
};

fs::path path_of(const Run& run, std::string_view part, std::string_view host = {}) {
  return run.results / fmt::format("{}{}{}.record", part, host.empty() ? "" : "-", host);
}

Result<> write(const Run& run, const fs::path& file, std::string content) {
  return config::write_file(file, codec::encode(Envelope{run.start, std::move(content)}));
}

template <class Decode>
auto read(const Run& run, const fs::path& file, Decode decode) -> decltype(decode("")) {
  const Result<std::string> bytes = config::read_file(file, kLargestRecordMib);
  if (!bytes) return fail(bytes.error());
  const auto envelope = codec::decode<Envelope>(*bytes);
  if (!envelope || envelope->start != run.start)
    return fail("{} is not of a run with this start", file.string());
  return decode(envelope->content);
}

}  // namespace

Result<> save(const Run& run, const PackagerRecord& record) {
  return write(run, path_of(run, "packager"), codec::encode(record));
}

Result<> save(const Run& run, const std::string& host, const RunnerRecord& record) {
  return write(run, path_of(run, "nodes", host), codec::encode(record));
}

Result<> save(const Run& run, const std::string& host, const audience::Tally& tally) {
  return write(run, path_of(run, "audience", host), tally.to_json());
}

Result<> save(const Run& run, const std::string& host, const ClockError& error) {
  return write(run, path_of(run, "clock", host), codec::encode(error));
}

Records gather(const Run& run) {
  Records records;
  const auto note = [&](const Error& error) { records.missing.push_back(error.message); };
  read(run, path_of(run, "packager"), codec::decode<PackagerRecord>)
      .map([&](PackagerRecord record) { records.packager = std::move(record); })
      .map_error(note);

  // A cluster that was left to run by itself has no NodeRunner, and then the scenario must not need them.
  const std::vector<std::string> hosts = run.hosts();
  const bool staged =
      std::ranges::any_of(run.scenario.steps, &Step::is_staged) ||
      std::ranges::any_of(hosts, [&](auto& host) { return fs::exists(path_of(run, "nodes", host)); });
  const auto widen = [&](const ClockError& error) {
    const ClockError worst = records.clock.value_or(error);
    records.clock = {std::max(worst.offset, error.offset), std::max(worst.ahead, error.ahead),
                     std::max(worst.behind, error.behind)};
  };
  const auto edges = run.cluster.with_role(config::Role::kEdge);
  for (const std::string& host : hosts) {
    if (staged) {
      read(run, path_of(run, "nodes", host), codec::decode<RunnerRecord>)
          .map([&](RunnerRecord record) { records.runners.push_back(std::move(record)); })
          .map_error(note);
    }
    if (std::ranges::count(edges, host, &config::NodeConfig::host) > 0) {
      read(run, path_of(run, "audience", host), audience::Tally::from_json)
          .map([&](const audience::Tally& tally) { records.audience.merge(tally); })
          .map_error(note);
      if (run.clock)
        read(run, path_of(run, "clock", host), codec::decode<ClockError>).map(widen).map_error(note);
    }
  }
  return records;
}

}  // namespace tidewave::rehearse
