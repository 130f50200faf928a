#include "fleet/measure.h"

#include <unistd.h>

#include <fstream>
#include <thread>

#include "audience/histogram.h"
#include "base/text.h"
#include "bench/machine.h"
#include "config/folder.h"
#include "config/machine_tls.h"
#include "config/secrets.h"
#include "fleet/audit.h"
#include "fleet/viewer.h"
#include "ingest/paths.h"
#include "net/io/descriptor_limit.h"
#include "net/io/loop.h"
#include "ops/control/admin_client.h"
#include "ops/process/process.h"
#include "ops/temporary_folder.h"
#include "rehearse/packager.h"

namespace tidewave::fleet {
namespace {

using rehearse::Programme;

constexpr std::string_view kMatch = "match";
constexpr Duration kStartLimit = 30s;
constexpr Duration kWarmUp = Programme::kLeadIn * Programme::kSegmentLength;

// As `tidewave push` sends them.
const std::string kPushHeaders =
    fmt::format("Tidewave-Run: unique\r\n{}: 1\r\n{}: all\r\n", ingest::kAgeHeader, ingest::kSentToHeader);
// Each makes, hashes and sends a share of the channels.
constexpr std::uint32_t kPackagerThreads = 8;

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

struct Encoders {
  Encoders(const std::string& token, rehearse::Packager::Options options)
      : transport(thread.loop, token), packager(thread.loop, transport, std::move(options)) {
    thread.run();
  }
  ~Encoders() { thread.stop(); }

  Thread thread;
  net::PooledTransport transport;
  rehearse::Packager packager;
};

class Trial {
 public:
  Trial(Layout layout, const Size& size, Duration length)
      : layout_(std::move(layout)), fleet_(layout_.whole.fleet()), size_(size), length_(length) {
    if (size.bytes_percent > 0) programme_.byte_scale = size.bytes_percent / 100.0;
    programme_.side_byte_scale = size.bytes_percent / 100.0;
    programme_.low_latency = programme_.side_low_latency = size.low_latency;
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
        .and_then([&] { return play(2 * Programme::kSegmentLength); })
        .and_then([&] { return time_segments(); })
        .and_then([&] { return read_timeline(); })
        .and_then([&](const timeline::State& state) {
          return check_far_sites(state).and_then([&] { return check_bytes(state); });
        })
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
      const config::Cluster& cluster = node.role == Role::kOrigin ? layout_.for_origins : layout_.for_caches;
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
    if (layout_.whole.mutual_tls) {
      auto tls = net::TlsClient::load(config::machine_tls_files(layout_.whole));
      if (!tls) return fail(tls.error());
      tls_ = *std::move(tls);
    }
    std::vector<StandIn::Part> parts = layout_.parts();
    std::vector<node::Credentials> credentials;
    for (const StandIn::Part& part : parts) {
      auto read = credentials_of(part.name);
      if (!read) return fail(read.error());
      credentials.push_back(*std::move(read));
    }
    for (std::size_t nth = 0; nth < parts.size(); ++nth)
      stand_ins_.emplace_back(loop_, fleet_, std::move(credentials[nth]), tls_.get(), commits_,
                              std::move(parts[nth]));
    return play(1s);
  }

  Result<> start_clients() {
    return config::read_secret(layout_.whole, config::secret::kIngestToken)
        .map([&](const std::string& token) {
          programme_.start = loop_.wall_time() + kWarmUp;
          rehearse::Packager::Options options{.programme = programme_,
                                              .headers = size_.one_copy ? "" : kPushHeaders,
                                              .shares = kPackagerThreads,
                                              .send_to_all = !size_.one_copy,
                                              .until = length_ + Programme::kSegmentLength};
          for (const config::NodeConfig* origin : layout_.whole.with_role(Role::kOrigin))
            options.origins.push_back({origin->host, origin->port});
          for (; options.share < options.shares; ++options.share) encoders_.emplace_back(token, options);
          viewer_.emplace(clients_.loop, fleet_.edges.front().address, kMatch);
          clients_.run();
        });
  }

  // Over all origins.
  Result<double> total_of(const std::string& metric) {
    double total = 0;
    for (const config::NodeConfig* origin : layout_.whole.with_role(Role::kOrigin)) {
      const Result<Bytes> metrics = get(admin_, {origin->host, origin->admin_port}, "/metrics");
      if (!metrics) return fail("{}: {}", origin->name, metrics.error().message);
      for (std::string_view text = metrics->view(); !text.empty();) {
        std::string_view line = take_until(text, '\n');
        if (take_prefix(line, metric + " ")) total += std::stod(std::string(line));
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
    const auto count_campaigns = [this] { return total_of("tidewave_origin_campaigns_total"); };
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
        {"leader_cores", cores(leader, &Usage::all)},
        {"leader_waits_for_core_percent", 100 * cores(leader, &Usage::loop_waited)},
        {"stand_ins_loop_percent", 100 * cores("stand-ins", &Usage::loop)},
        {"shield_cores", cores(fleet_.shields.front().name, &Usage::all)},
        {"idle_edge_cores", cores(fleet_.edges.front().name, &Usage::all)}};
    return {};
  }

  Result<timeline::State> read_timeline() {
    return credentials_of(fleet_.shields.back().name)
        .and_then([&](node::Credentials credentials) {
          return get(snapshots_.emplace(loop_, std::move(credentials), tls_.get()),
                     fleet_.origins.front().address, cache::kSnapshotPath);
        })
        .and_then([](const Bytes& snapshot) { return timeline::State::from_snapshot(snapshot.view()); });
  }

  // A site that the origins do not hear is never held, and costs them nothing.
  Result<> check_far_sites(const timeline::State& state) const {
    for (const FarSite& site : layout_.sites) {
      if (!state.released().numbers->contains(site.name))
        return fail("the origins never waited for {}", site.name);
    }
    return {};
  }

  Result<> check_bytes(const timeline::State& state) {
    const Result<double> copied = total_of("tidewave_origin_copy_bytes_sent_total");
    if (!copied) return fail(copied.error());
    figures_.emplace_back("megabytes_between_origins", *copied / 1e6);
    // A copy that is being written would look wrong.
    if (auto rested = play(Programme::kSegmentLength); !rested) return rested;
    std::vector<std::filesystem::path> folders;
    for (const config::NodeConfig* origin : layout_.whole.with_role(Role::kOrigin))
      folders.push_back(layout_.whole.resolve(origin->data_dir));
    return audit(programme_, acknowledged_, state, folders).map([&](std::uint64_t bytes) {
      figures_.emplace_back("megabytes_checked", static_cast<double>(bytes) / 1e6);
    });
  }

  bool is_measured(std::size_t channel, std::uint64_t number) const {
    const Duration due = programme_.due(channel, number);
    return due >= 0s && due < length_;
  }

  std::uint64_t count_due() const {
    std::uint64_t count = 0;
    for (std::size_t channel = 0; channel < programme_.channels.size(); ++channel) {
      for (std::uint64_t number = Programme::kLeadIn; is_measured(channel, number); ++number) ++count;
    }
    return count * programme_.ladder.size();
  }

  Result<> time_segments() {
    clients_.stop();
    std::uint64_t failed_uploads = 0;
    std::string last_failure;
    Duration lateness{};
    for (Encoders& encoders : encoders_) {
      encoders.thread.stop();
      const rehearse::Packager& packager = encoders.packager;
      std::ranges::copy(packager.acknowledged(), std::back_inserter(acknowledged_));
      failed_uploads += packager.failed_uploads();
      lateness = std::max(lateness, packager.lateness());
      if (packager.failed_uploads() > 0) last_failure = packager.last_failure();
    }
    audience::Histogram publishing;
    audience::Histogram listing;
    for (const rehearse::Acknowledgement& segment : acknowledged_) {
      const Duration due = programme_.due(segment.channel, segment.number);
      if (!is_measured(segment.channel, segment.number)) continue;
      publishing.add(segment.at - due);
      if (segment.channel != 0 || segment.rendition != 0) continue;
      const auto fetched = viewer_->fetched().find(segment.number);
      if (fetched == viewer_->fetched().end() || fetched->second.digest != segment.digest)
        return fail("the viewer did not get segment {}", segment.number);
      listing.add(fetched->second.at - programme_.start - due);
    }
    if (listing.count() == 0) return fail("nothing was published: {}", last_failure);
    const auto add = [&](std::string name, Duration time) {
      figures_.emplace_back(std::move(name), time / 1ms);
    };
    add("upload_to_published_median_ms", publishing.quantile(0.5));
    add("upload_to_published_p99_ms", publishing.quantile(0.99));
    add("upload_to_fetched_median_ms", listing.quantile(0.5));
    add("upload_to_fetched_max_ms", listing.max());
    add("encoders_late_max_ms", lateness);
    figures_.emplace_back("unpublished_segments", count_due() - publishing.count());
    figures_.emplace_back("failed_uploads", failed_uploads);
    auto& failures = figures_.emplace_back("failed_probes", 0).second;
    for (const StandIn& stand_in : stand_ins_) failures += static_cast<double>(stand_in.failures());
    return {};
  }

  Layout layout_;
  Fleet fleet_;
  Size size_;
  Duration length_;
  Programme programme_;
  std::vector<rehearse::Acknowledgement> acknowledged_;
  Figures figures_;
  std::map<std::string, ops::Process> processes_;

  std::shared_ptr<net::TlsClient> tls_;
  net::Loop loop_;
  net::PooledTransport admin_{loop_, ""};
  std::optional<NodeTransport> snapshots_;
  Commits commits_;
  std::list<StandIn> stand_ins_;

  std::list<Encoders> encoders_;
  Thread clients_;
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
