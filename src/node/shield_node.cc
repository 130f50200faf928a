// Wires a Shield to its process.
#include "net/io/loop.h"
#include "node/cache_disk.h"
#include "node/cache_memory.h"
#include "node/host.h"
#include "node/site_tickets.h"
#include "node/vitals.h"
#include "shield/shield.h"

namespace tidewave::node {
namespace {

Result<shield::Settings> read_shield_settings(const Setup& setup) {
  return cache_memory_of(setup.cluster, setup.self, Allotment::read().memory).map([&](ByteSize size) {
    auto settings = setup.settings<shield::Settings>();
    settings.cache_memory = size;
    return settings;
  });
}

class ShieldService final : public Service {
 public:
  ShieldService(Host& host, const Setup& setup, const shield::Settings& settings)
      : shield_(host.loop(), host.transport(), host.metrics(), setup.cluster.fleet(), setup.self.name,
                settings),
        ticket_keys_(host.loop(), shield_),
        disk_(open_cache_disk(host, setup, settings.disk)) {
    if (disk_) shield_.use_disk(*disk_, settings.disk.cache_disk.bytes);
  }

  shield::Shield& node() override { return shield_; }
  http::Handler& handler() { return ticket_keys_; }

  Result<> reload(const Setup& setup) override {
    return read_shield_settings(setup).map(
        [&](const shield::Settings& settings) { shield_.reconfigure(setup.cluster.fleet(), settings); });
  }

  void collect_metrics() override { shield_.collect_metrics(); }

 private:
  shield::Shield shield_;
  TicketKeySource ticket_keys_;
  std::unique_ptr<Disk> disk_;
};

}  // namespace

Started start_shield(Host& host, const Setup& setup) {
  const auto settings = read_shield_settings(setup);
  if (!settings) return fail(settings.error());
  auto service = std::make_unique<ShieldService>(host, setup, *settings);
  if (const Result<> serving = host.serve_peers(service->handler()); !serving) return fail(serving.error());
  return service;
}

}  // namespace tidewave::node
