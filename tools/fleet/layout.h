// A large fleet of which little runs: the origins, two shields and one edge. Stand-ins play the other
// shields, and the relays that follow the first running one.
#pragma once

#include <filesystem>

#include "config/cluster.h"
#include "fleet/stand_ins.h"
#include "rehearse/relay.h"

namespace tidewave::fleet {

struct Size {
  int sites = 1000;
  int edges_per_site = 10;
  int shields = 40;
  int channels = 256;
  // The sites' lags are spread evenly between these.
  int least_lag_ms = 200;
  int most_lag_ms = 600;
  int distance_ms = 70;   // Between origins, there and back.
  int bytes_percent = 0;  // Of the full ladder's 19 Mbit/s. Zero: each segment is only its label.
  // Measures the cost of parts. Off, as it is for channels. Turn it on to size a fleet that uses them. This
  // and the next two are in journal/origin-loop.md.
  bool low_latency = false;
  // Each channel goes to one origin, and not to all as from `tidewave push`. Off, as that lighter load once
  // passed a size that real machines failed. Turn it on for encoders that upload by themselves.
  bool one_copy = false;
  // No mutual TLS. Off, as fleets have it. Turn it on to see what TLS costs, by comparison.
  bool plain = false;
};

struct Layout {
  static constexpr int kRunningShields = 2;

  // Writes the configuration and the secrets into an empty folder.
  static Result<Layout> write(const std::filesystem::path& folder, const Size& size);

  // They point into `sites`.
  std::vector<StandIn::Part> parts() const;

  config::Cluster whole;        // As the stand-ins know it.
  config::Cluster for_origins;  // They call each other through `relays`.
  config::Cluster for_caches;   // Without the stand-in shields, which serve no segments.
  std::vector<config::NodeConfig> running;
  std::vector<FarSite> sites;
  std::list<rehearse::Relay> relays;  // One before each origin, unless there is no distance.
};

}  // namespace tidewave::fleet
