// Wires a Shield to its process.
#include "net/loop.h"
#include "node/host.h"
#include "node/site_tickets.h"
#include "node/vitals.h"
#include "shield/shield.h"

namespace tidewave::node {
namespace {

shield::Settings read_settings(const Setup& setup) {
  return config::settings_of(setup.cluster, setup.self, shield::Settings::within(Allotment::read().memory));
}

class ShieldService final : public Service {
 public:
  ShieldService(Host& host, const Setup& setup)
      : shield_(host.loop(), host.transport(), host.metrics(), setup.cluster.fleet(), setup.self.name,
                read_settings(setup)),
        ticket_keys_(host.loop(), shield_) {}

  shield::Shield& node() override { return shield_; }
  http::Handler& handler() { return ticket_keys_; }

  Result<> reload(const Setup& setup) override {
    shield_.reconfigure(setup.cluster.fleet(), read_settings(setup));
    return {};
  }

  void collect_metrics() override { shield_.collect_metrics(); }

 private:
  shield::Shield shield_;
  TicketKeySource ticket_keys_;
};

}  // namespace

Started start_shield(Host& host, const Setup& setup) {
  auto service = std::make_unique<ShieldService>(host, setup);
  if (const Result<> serving = host.serve_peers(service->handler()); !serving) return fail(serving.error());
  return service;
}

}  // namespace tidewave::node
