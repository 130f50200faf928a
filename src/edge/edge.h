// The tier that faces players.
//
// An edge is a control part on its first loop, and a Worker on every loop. The control part follows the
// timeline, fetches segments, and runs overload control. It hands the workers immutable values by posting.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/metrics.h"
#include "base/node.h"
#include "base/ports.h"
#include "edge/redirect/site_watch.h"
#include "edge/session_log.h"
#include "edge/settings.h"
#include "edge/signals.h"
#include "overload/admission/controller.h"
#include "timeline/state.h"

namespace tidewave::edge {

struct Ports {
  std::vector<Scheduler*> loops;  // The rest belongs to the first, unless it says otherwise.
  Transport& shields;             // And to the other edges' peer ports.
  PublicNetwork neighbours;       // To the other edges' viewer ports.
  std::function<overload::Vitals()> read_vitals = [] { return overload::Vitals{}; };
  // Called on that loop.
  std::function<overload::LoopTotals(std::size_t loop)> read_totals = [](std::size_t) {
    return overload::LoopTotals{};
  };
  // Told why to close the viewers' ports, or with kNone to open them again.
  std::function<void(CloseReason)> set_ports_closed = [](CloseReason) {};
  // Whether state() has brought a cluster.toml or keys that reconfigure() is about to give.
  std::function<bool()> awaits_settings = [] { return false; };
  Disk* cache_disk = nullptr;         // Optional.
  SessionLog* session_log = nullptr;  // Optional. It is used on every loop.
};

// Belongs to the first loop. Make it before the other loops run.
class Edge : public Node {
 public:
  static std::unique_ptr<Edge> start(Ports ports, const Fleet& fleet, Configuration configuration,
                                     metrics::Registry& registry);

  // For the servers of that loop.
  virtual http::Handler& worker(std::size_t loop) = 0;
  // For the port on which the edges of its site call it, on the first loop.
  virtual http::Handler& peer_handler() = 0;
  virtual void reconfigure(const Fleet& fleet, Configuration configuration) = 0;
  // The newest that it has.
  virtual const timeline::State& state() const = 0;
  // Brings the gauges up to date.
  virtual void collect_metrics() = 0;
  // Its process is about to end, so it offers routers and other edges no more places.
  virtual void withdraw_places() = 0;
};

}  // namespace tidewave::edge
