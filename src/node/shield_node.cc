// Wires a Shield to its process.
#include "config/editions.h"
#include "config/folder.h"
#include "net/io/loop.h"
#include "node/cache_disk.h"
#include "node/cache_memory.h"
#include "node/host.h"
#include "node/join/servers.h"
#include "node/reload_files.h"
#include "node/site_tickets.h"
#include "node/vitals.h"
#include "node/workers.h"
#include "shield/shield.h"

namespace tidewave::node {
namespace {

Result<shield::Settings> read_shield_settings(const Setup& setup) {
  return cache_memory_of(setup.cluster, setup.self, Allotment::read().memory).map([&](ByteSize size) {
    auto settings = setup.settings<shield::Settings>();
    settings.cache_memory = size;
    settings.spare_memory = spare_memory_beside(size, Allotment::read().memory);
    return settings;
  });
}

class ShieldService final : public Service {
 public:
  ShieldService(Host& host, const Setup& setup, const shield::Settings& settings)
      : settings_(settings),
        shield_(host.loop(), host.transport(), host.metrics(), setup.cluster.fleet(), setup.self.name,
                settings),
        ticket_keys_(host.loop(), shield_),
        joins_(host.loop(), host.transport(), host.cluster(), shield_, ticket_keys_),
        disk_(open_cache_disk(host, setup, settings.disk)) {
    if (disk_) shield_.use_disk(*disk_, settings.disk.cache_disk.bytes);
  }

  shield::Shield& node() override { return shield_; }
  http::Handler& handler() { return joins_; }

  Result<> reload(const Setup& setup) override {
    return read_shield_settings(setup).map([&](const shield::Settings& settings) {
      settings_ = settings;
      joins_.set_folder(edition_in_folder(setup.cluster), key_rotations(setup.cluster));
      change_fleet(setup);
    });
  }

  Result<> check(const Setup& setup) const override {
    return read_shield_settings(setup).map([](const auto&) {});
  }

  void change_fleet(const Setup& setup) override { shield_.reconfigure(setup.cluster.fleet(), settings_); }
  const timeline::State& state() override { return shield_.state(); }

  void collect_metrics() override { shield_.collect_metrics(); }

 private:
  shield::Settings settings_;
  shield::Shield shield_;
  TicketKeySource ticket_keys_;
  ShieldJoins joins_;
  std::unique_ptr<Disk> disk_;
};

}  // namespace

Started start_shield(Host& host, const Setup& setup) {
  const auto settings = read_shield_settings(setup);
  if (!settings) return fail(settings.error());
  start_workers(host, setup, settings->loops);
  auto service = std::make_unique<ShieldService>(host, setup, *settings);
  if (const Result<> read = service->reload(setup); !read) return fail(read.error());
  if (const Result<> serving = host.serve_peers(service->handler()); !serving) return fail(serving.error());
  return service;
}

}  // namespace tidewave::node
