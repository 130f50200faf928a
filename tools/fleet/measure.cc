#include "fleet/measure.h"

#include <unistd.h>

#include <fstream>
#include <thread>

#include "audience/histogram.h"
#include "base/text.h"
#include "bench/machine.h"
#include "config/folder.h"
#include "config/secrets.h"
#include "fleet/viewer.h"
#include "net/io/descriptor_limit.h"
#include "net/io/loop.h"
#include "ops/admin_client.h"
#include "ops/process.h"
#include "ops/temporary_folder.h"
#include "rehearse/packager.h"

namespace tidewave::fleet {
namespace {

using rehearse::Programme;

constexpr std::string_view kMatch = "match";
constexpr Duration kStartLimit = 30s;
constexpr Duration kWarmUp = Programme::kLeadIn * Programme::kSegmentLength;

// Of a process, since it began.
struct Usage {
  Duration all{};
  Duration loop{};         // Its first thread.
  Duration loop_waited{};  // For a processor.

  static Usage of(pid_t pid) {
    std::int64_t ran = 0;
    std::int64_t waited = 0;
    std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> ran >> waited;
    return {bench::ProcessFamily({pid}).cpu_time().total(), Duration(ran / 1000), Duration(waited / 1000)};
  }
};

// A loop with a thread of its own. What belongs to the loop may be used before run() and after stop().
class Thread {
 public:
  ~Thread() { stop(); }
  void run() {
    thread_ = std::thread([this] { loop.run(); });
  }
  void stop() {
    loop.stop();
    if (thread_.joinable()) thread_.join();
  }

  net::Loop loop;

 private:
  std::thread thread_;
};

class Trial {
 public:
  Trial(Layout layout, const Size& size, Duration length)
      : layout_(std::move(layout)), fleet_(layout_.whole.fleet()), length_(length) {
    programme_.channels.emplace_back(kMatch);
    while (std::ssize(programme_.channels) < size.channels)
      programme_.channels.push_back(fmt::format("side-{}", programme_.channels.size()));
  }
  ~Trial() { clients_.stop(); }

  Result<Figures> run() {
    return start_nodes()
        .and_then([&] { return start_stand_ins(); })
        .and_then([&] { return start_clients(); })
        .and_then([&] { return play(kWarmUp); })
        .and_then([&] { return measure_nodes(); })
        .and_then([&] { return check_far_sites(); })
        .and_then([&] { return play(2 * Programme::kSegmentLength); })
        .and_then([&] { return time_segments(); })
        .map([&] { return figures_; });
  }

 private:
  Result<> play(Duration span) {
    for (const Instant end = loop_.now() + span; loop_.now() < end;) {
      loop_.run_until([] { return false; }, std::min<Duration>(100ms, end - loop_.now()));
      if (auto going = bench::rest(0s); !going) return going;
    }
    return {};
  }

  Result<Bytes> get(Transport& transport, const Address& from, std::string_view path) {
    std::optional<Result<Bytes>> body;
    const Handle call =
        transport.send(from, {.target = std::string(path)},
                       [&](const Result<http::Response>& response) { body = http::body_of(response); });
    loop_.run_until([&] { return body.has_value(); }, kStartLimit);
    return body.value_or(fail(Error{std::string(ops::kNoAnswer)}));
  }

  Result<> start_nodes() {
    for (const config::NodeConfig& node : layout_.running) {
      const config::Cluster& cluster = node.role == Role::kOrigin ? layout_.whole : layout_.for_caches;
      auto process = ops::Process::start(
          {.command = node_command(cluster, node), .log = cluster.resolve(node.name + ".log")});
      if (!process) return fail(process.error());
      processes_.emplace(node.name, *std::move(process));
    }
    const Instant limit = loop_.now() + kStartLimit;
    for (const config::NodeConfig& node : layout_.running) {
      const auto ask = [&] { return get(admin_, {node.host, node.admin_port}, "/readyz"); };
      for (Result<Bytes> ready = ask(); !ready; ready = ask()) {
        if (loop_.now() > limit || !play(100ms))
          return fail("{} is not ready: {}", node.name, ready.error().message);
      }
    }
    return {};
  }

  Result<node::Credentials> credentials_of(std::string_view name) const {
    return layout_.whole.find(name).and_then(
        [&](const config::NodeConfig* node) { return node::Credentials::read(layout_.whole, *node, {}); });
  }

  Result<> start_stand_ins() {
    std::vector<StandIn::Part> parts = layout_.parts();
    std::vector<node::Credentials> credentials;
    for (const StandIn::Part& part : parts) {
      auto read = credentials_of(part.name);
      if (!read) return fail(read.error());
      credentials.push_back(*std::move(read));
    }
    for (std::size_t nth = 0; nth < parts.size(); ++nth)
      stand_ins_.emplace_back(loop_, fleet_, std::move(credentials[nth]), commits_, std::move(parts[nth]));
    return play(1s);
  }

  Result<> start_clients() {
    return config::read_secret(layout_.whole, config::secret::kIngestToken)
        .map([&](const std::string& token) {
          programme_.start = loop_.wall_time() + kWarmUp;
          rehearse::Packager::Options options{.programme = programme_};
          for (const config::NodeConfig* origin : layout_.whole.with_role(Role::kOrigin))
            options.origins.push_back({origin->host, origin->port});
          packager_.emplace(clients_.loop, uploads_.emplace(clients_.loop, token), options);
          viewer_.emplace(clients_.loop, fleet_.edges.front().address, kMatch);
          clients_.run();
        });
  }

  Result<double> count_campaigns() {
    double total = 0;
    for (const config::NodeConfig* origin : layout_.whole.with_role(Role::kOrigin)) {
      const Result<Bytes> metrics = get(admin_, {origin->host, origin->admin_port}, "/metrics");
      if (!metrics) return fail("{}: {}", origin->name, metrics.error().message);
      for (std::string_view text = metrics->view(); !text.empty();) {
        std::string_view line = take_until(text, '\n');
        if (take_prefix(line, "tidewave_origin_campaigns_total ")) total += std::stod(std::string(line));
      }
    }
    return total;
  }

  Result<> measure_nodes() {
    const auto read_all = [&] {
      std::map<std::string, Usage> all{{"stand-ins", Usage::of(getpid())}};
      for (const auto& [name, process] : processes_) all[name] = Usage::of(process.pid());
      return all;
    };
    const StandIn& shield = stand_ins_.back();
    const Result<double> campaigns_before = count_campaigns();
    const auto before = read_all();
    const Instant began = loop_.now();
    const timeline::Position position = commits_.at(began);
    const std::size_t bytes = shield.bytes();
    if (auto played = play(length_); !played) return played;
    const auto after = read_all();
    const double seconds = to_seconds(loop_.now() - began);
    const Result<double> campaigns = campaigns_before.and_then([&](double) { return count_campaigns(); });
    if (!campaigns) return fail(campaigns.error());

    const auto cores = [&](const std::string& name, Duration Usage::*part) {
      return to_seconds(after.at(name).*part - before.at(name).*part) / seconds;
    };
    // The leader is the busiest.
    const std::string leader = std::ranges::max(fleet_.origins, {}, [&](const Member& origin) {
                                 return cores(origin.name, &Usage::loop);
                               }).name;
    figures_ = {
        {"campaigns", *campaigns - *campaigns_before},
        {"entries_per_second", static_cast<double>(commits_.at(loop_.now()) - position) / seconds},
        {"timeline_kilobytes_per_second", static_cast<double>(shield.bytes() - bytes) / 3 / 1000 / seconds},
        {"leader_loop_percent", 100 * cores(leader, &Usage::loop)},
        {"leader_waits_for_core_percent", 100 * cores(leader, &Usage::loop_waited)},
        {"stand_ins_loop_percent", 100 * cores("stand-ins", &Usage::loop)},
        {"shield_cores", cores(fleet_.shields.front().name, &Usage::all)},
        {"idle_edge_cores", cores(fleet_.edges.front().name, &Usage::all)}};
    return {};
  }

  // A site that the origins do not hear is never held, and costs them nothing.
  Result<> check_far_sites() {
    return credentials_of(fleet_.shields.back().name)
        .and_then([&](node::Credentials credentials) {
          return get(snapshots_.emplace(loop_, std::move(credentials)), fleet_.origins.front().address,
                     cache::kSnapshotPath);
        })
        .and_then([](const Bytes& snapshot) { return timeline::State::from_snapshot(snapshot.view()); })
        .and_then([&](const timeline::State& state) -> Result<> {
          for (const FarSite& site : layout_.sites) {
            if (!state.released().numbers->contains(site.name))
              return fail("the origins never waited for {}", site.name);
          }
          return {};
        });
  }

  Result<> time_segments() {
    clients_.stop();
    audience::Histogram publishing;
    audience::Histogram listing;
    for (const rehearse::Acknowledgement& segment : packager_->acknowledged()) {
      const Duration due = programme_.due(segment.channel, segment.number);
      if (due < 0s || due >= length_) continue;
      publishing.add(segment.at - due);
      if (segment.channel != 0 || segment.rendition != 0) continue;
      const auto fetched = viewer_->fetched().find(segment.number);
      if (fetched == viewer_->fetched().end() || fetched->second.digest != segment.digest)
        return fail("the viewer did not get segment {}", segment.number);
      listing.add(fetched->second.at - programme_.start - due);
    }
    if (listing.count() == 0) return fail("nothing was published: {}", packager_->last_failure());
    const auto add = [&](std::string name, Duration time) {
      figures_.emplace_back(std::move(name), time / 1ms);
    };
    add("upload_to_published_median_ms", publishing.quantile(0.5));
    add("upload_to_published_p99_ms", publishing.quantile(0.99));
    add("upload_to_fetched_median_ms", listing.quantile(0.5));
    add("upload_to_fetched_max_ms", listing.max());
    figures_.emplace_back("failed_uploads", packager_->failed_uploads());
    auto& failures = figures_.emplace_back("failed_probes", 0).second;
    for (const StandIn& stand_in : stand_ins_) failures += static_cast<double>(stand_in.failures());
    return {};
  }

  Layout layout_;
  Fleet fleet_;
  Duration length_;
  Programme programme_{.side_byte_scale = 0};
  Figures figures_;
  std::map<std::string, ops::Process> processes_;

  net::Loop loop_;
  net::PooledTransport admin_{loop_, ""};
  std::optional<NodeTransport> snapshots_;
  Commits commits_;
  std::list<StandIn> stand_ins_;

  Thread clients_;
  std::optional<net::PooledTransport> uploads_;
  std::optional<rehearse::Packager> packager_;
  std::optional<Viewer> viewer_;
};

}  // namespace

Result<Figures> measure(const Size& size, Duration length) {
  if (size.least_lag_ms > size.most_lag_ms) return fail("--least-lag must not be more than --most-lag");
  bench::catch_interrupts();
  net::raise_descriptor_limit();
  const ops::TemporaryFolder folder;
  return Layout::write(folder.path(), size).and_then([&](Layout layout) {
    return Trial(std::move(layout), size, length).run();
  });
}

}  // namespace tidewave::fleet
