// All that a rehearsal needs to know about the software that its nodes run. Safe on any thread.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "rehearse/records.h"

namespace tidewave::rehearse {

struct OriginState {
  bool leads = false;
  bool whole = false;       // Ready, and lacking no copy.
  double fetches = 0;       // Since it started.
  std::string incarnation;  // Changes when it restarts itself, as in an upgrade.
};

class Servers {
 public:
  using Nodes = std::span<const config::NodeConfig* const>;

  virtual ~Servers() = default;

  // Makes what the node needs to start with empty caches, and returns its command.
  virtual Result<std::vector<std::string>> prepare(const config::Cluster& cluster,
                                                   const config::NodeConfig& node) const = 0;
  // Fails with the name of one that is not.
  virtual Result<> all_ready(Nodes nodes) const = 0;
  virtual Result<OriginState> state(const config::NodeConfig& origin) const = 0;
  // Since it started.
  virtual Result<FetchCounts> fetch_counts(const config::NodeConfig& origin) const = 0;
  // Summed over those that answer.
  virtual std::map<std::string, double> counters(Nodes nodes) const = 0;
};

// `run` must outlive the result.
std::unique_ptr<Servers> tidewave_servers(const Run& run);
// The trees of bench/tree: nginx origins, and nginx or Varnish caches.
std::unique_ptr<Servers> peer_servers(const Run& run);

}  // namespace tidewave::rehearse
