// Wires an Origin to its process: a data folder, and the ports for packagers.
#include <algorithm>

#include "base/object_size.h"
#include "base/text.h"
#include "config/stored_settings.h"
#include "edge/settings.h"
#include "ingest/gateway/monitor.h"
#include "migration/migrate.h"
#include "net/http/server.h"
#include "net/io/disk.h"
#include "net/io/memory_budget.h"
#include "net/tls/tls.h"
#include "node/cache_memory.h"
#include "node/channel_api.h"
#include "node/heap.h"
#include "node/host.h"
#include "node/join/servers.h"
#include "node/vitals.h"
#include "node/workers.h"
#include "origin/origin.h"

namespace tidewave::node {
namespace {

const metrics::GaugeDef kStalled{
    "tidewave_origin_channels_stalled",
    "Channels that have not ended, yet have had no segment for over three target durations."};

const metrics::GaugeDef kSource{
    "tidewave_origin_source_state",
    "An encoder of a live event, by `channel` and `source`: 2 on air, 1 standing by, 0 silent."};

constexpr std::size_t kLargestUpload = kLargestObject;  // The gateway has its own, lower limit.

ingest::RevocationRules read_revocation_rules(const config::Cluster& cluster) {
  const auto rule_of = [](const edge::ChannelSettings& channel) {
    return ingest::RevocationRules::Rule{TokenCheck::from_hex(channel.revoke_key_sha256),
                                         channel.session_lifetime, channel.lease};
  };
  ingest::RevocationRules rules{rule_of(config::channel_defaults<edge::ChannelSettings>(cluster))};
  for (const auto& [name, channel] : config::channel_settings<edge::ChannelSettings>(cluster))
    rules.channels[name] = rule_of(channel);
  return rules;
}

void set_ingest_rules(const Setup& setup, origin::Settings& settings) {
  settings.api_key_sha256 = setup.settings<origin::Settings>().api_key_sha256;
  settings.ingest.token = setup.cluster.ingest_token;
  settings.take_stored = [file = channel_tables(setup.cluster)](const timeline::StoredSettings& stored,
                                                                origin::Settings& all) {
    const config::Cluster tables = channel_tables(file, stored);
    all.ingest.defaults = config::channel_defaults<ingest::ChannelSettings>(tables);
    all.ingest.channels =
        config::channel_settings<ingest::ChannelSettings, decltype(all.ingest.channels)>(tables);
    all.revocation = read_revocation_rules(tables);
  };
  settings.take_stored({}, settings);
}

Result<origin::Settings> read_settings(const Setup& setup) {
  const auto max_buffered = max_buffered_of(setup.cluster, setup.self, Allotment::read().memory);
  if (!max_buffered) return fail(max_buffered.error());
  auto settings = setup.settings<origin::Settings>();
  settings.ingest.max_buffered = *max_buffered;
  set_ingest_rules(setup, settings);
  return settings;
}

// Uploads that are arriving may hold as much as those that wait, and always enough for a few of the largest.
void limit_arriving_uploads(const Setup& setup) {
  const ingest::Settings ingest = setup.settings<origin::Settings>().ingest;
  net::limit_connection_memory(std::min(std::max(ingest.max_buffered.bytes, 4 * ingest.max_upload.bytes),
                                        Allotment::read().memory_for_connections()));
}

net::TlsServerOptions ingest_tls_options(const Setup& setup) {
  const auto https = setup.settings<config::HttpsSettings>();
  // The gateway relies on the order of a connection's requests, which HTTP/2 does not keep. ffmpeg closes
  // without reading, and a TLS 1.3 ticket that it has left unread makes its kernel drop the rest of the
  // upload.
  return {.files = {.certificate = setup.cluster.resolve(https.certificate),
                    .key = setup.cluster.resolve(https.key)},
          .http2 = false,
          .tickets = false};
}

class OriginService final : public Service, public Node {
 public:
  explicit OriginService(Host& host) : host_(host) {}

  Result<> start(const Setup& setup) {
    limit_arriving_uploads(setup);
    return open_folder(setup)
        .and_then([&] { return host_.serve_peers(joins_.emplace(host_.loop(), host_.cluster(), *origin_)); })
        .and_then([&] { return serve_packagers(setup.listen_address(setup.self.port), nullptr); })
        .and_then([&] { return serve_packagers_over_tls(setup); });
  }

  Node& node() override { return *this; }
  Result<> ready() const override { return origin_->ready(); }
  void command(const Command& command, CommandDone done) override {
    joins_->command(command, std::move(done));
  }

  NodeStatus status() const override {
    NodeStatus status = origin_->status();
    ports_monitor_.add_problems(status);
    const Instant now = host_.loop().now();
    Instant oldest = now;
    for (const auto& server : servers_) oldest = std::min(oldest, server->oldest_upload().value_or(now));
    status.figures["oldest_upload_seconds"] = to_seconds(now - oldest);
    return status;
  }

  Result<> reload(const Setup& setup) override {
    const Result<> certificate = tls_ ? tls_->reload(ingest_tls_options(setup)) : Result<>();
    return certificate.and_then([&] { return read_settings(setup); })
        .and_then([&](const origin::Settings& settings) {
          return origin_->reconfigure(setup.cluster.fleet(), settings).map([&] { keep(settings); });
        })
        .map([&] { limit_arriving_uploads(setup); });
  }

  Result<> check(const Setup& setup) const override {
    return read_settings(setup).and_then([&](const origin::Settings&) {
      return tls_ ? net::TlsServer::load(ingest_tls_options(setup)).map([](const auto&) {}) : Result<>();
    });
  }

  void stop(std::function<void()> done) override { origin_->stop(std::move(done)); }
  void change_fleet(const Setup& setup) override { origin_->reconfigure(setup.cluster.fleet(), settings_); }
  void take_rules(const Setup& setup) override {
    origin::Settings settings = settings_;
    set_ingest_rules(setup, settings);
    keep(settings);
    change_fleet(setup);
  }

  const timeline::State& state() override { return origin_->state(); }

  void collect_metrics() override {
    double stalled = 0;
    for (const metrics::Labels& labels : std::exchange(sources_, {})) host_.metrics().remove(kSource, labels);
    for (const auto& [channel, figures] : origin_->status().channels) {
      stalled += figure(figures, "stalled");
      for (const auto& [name, state] : figures) {
        std::string_view source = name;
        if (!take_prefix(source, "source:")) continue;
        sources_.push_back({{"channel", channel}, {"source", std::string(source)}});
        host_.metrics().gauge(kSource, sources_.back()).Set(state);
      }
    }
    host_.metrics().gauge(kStalled).Set(stalled);
  }

 private:
  void keep(const origin::Settings& settings) {
    settings_ = settings;
    channel_api_->set_key(TokenCheck::from_hex(settings.api_key_sha256));
  }

  Result<> migrate(const origin::JournalHeader& header) {
    const auto result = std::make_shared<std::optional<Result<>>>();
    migration::migrate_folder(*disk_, header, [result](Result<> done) { *result = std::move(done); });
    host_.loop().run_until([&] { return result->has_value(); }, 1h);
    return result->value_or(fail("the disk did not answer while the journal was converted"));
  }

  Result<> open_folder(const Setup& setup) {
    const auto settings = read_settings(setup);
    if (!settings) return fail(settings.error());
    const std::filesystem::path folder = setup.cluster.resolve(setup.self.data_dir);
    auto disk = net::open_disk(host_.loop(), folder);
    if (!disk) return fail(disk.error());
    disk_ = std::move(*disk);

    const Fleet fleet = setup.cluster.fleet();
    if (const Result<> migrated = migrate({.cluster_id = fleet.cluster_id}); !migrated)
      return fail("{}: {}", folder.string(), migrated.error().message);
    const auto index =
        std::ranges::find(fleet.origins, setup.self.name, &Member::name) - fleet.origins.begin();
    origin_ = origin::Origin::start({host_.loop(), host_.transport(), *disk_, host_.metrics(), time_awake,
                                     time_running, [this] { return host_.awaits_settings(); }},
                                    fleet, index, *settings);
    channel_api_.emplace(host_.loop(), host_.cluster(), *origin_, [this] { return host_.awaits_settings(); });
    keep(*settings);
    host_.loop().run_until([&] { return origin_->opened().has_value(); }, 10min);
    const Result<> opened = origin_->opened().value_or(fail("the data folder was not read to its end"));
    return opened ? opened : fail("{}: {}", folder.string(), opened.error().message);
  }

  Result<> serve_packagers(const Address& address, std::shared_ptr<const net::TlsServer> tls) {
    net::ServerOptions options{
        .address = address,
        .is_public = true,
        .screens_uploads = true,
        .takes_half_the_loop = true,
        .tls = std::move(tls),
        .limits = {.body_size = kLargestUpload},
        .is_urgent = [this](std::string_view path) { return origin_->has_priority(path); }};
    options.on_refusal = [this](int /*status*/, std::string_view reason) {
      // An encoder that stops is not being refused.
      if (reason != net::kCutShort) ports_monitor_.note_unreadable(reason);
    };
    auto server = net::Server::listen(host_.loop(), *channel_api_, std::move(options));
    if (!server) return fail(server.error());
    servers_.push_back(std::move(*server));
    return {};
  }

  Result<> serve_packagers_over_tls(const Setup& setup) {
    if (setup.self.tls_port == 0) return {};
    auto tls = net::TlsServer::load(ingest_tls_options(setup));
    if (!tls) return fail(tls.error());
    tls_ = std::move(*tls);
    return serve_packagers(setup.listen_address(setup.self.tls_port), tls_).map([this] {
      watch_handshakes(0);
    });
  }

  void watch_handshakes(std::uint64_t noted) {
    for (; noted < servers_.back()->stats().handshakes_failed; ++noted)
      ports_monitor_.note_unreadable("its TLS handshake failed");
    handshake_timer_ = host_.loop().after(1s, [this, noted] { watch_handshakes(noted); });
  }

  Host& host_;
  ingest::Monitor ports_monitor_{host_.loop(), host_.metrics()};
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<origin::Origin> origin_;
  origin::Settings settings_;
  std::optional<ChannelApi> channel_api_;
  std::optional<OriginJoins> joins_;
  std::vector<metrics::Labels>
      sources_;  // Packagers choose the names, so only the present ones have a series.
  std::shared_ptr<net::TlsServer> tls_;
  std::vector<std::unique_ptr<net::Server>> servers_;
  Handle handshake_timer_;
};

}  // namespace

Started start_origin(Host& host, const Setup& setup) {
  keep_little_free_memory();
  start_workers(host, setup, setup.settings<origin::Settings>().loops);
  auto service = std::make_unique<OriginService>(host);
  if (const Result<> started = service->start(setup); !started) return fail(started.error());
  return service;
}

}  // namespace tidewave::node
