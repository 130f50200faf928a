// One measurement of one freshly started edge.
#pragma once

#include <string>
#include <vector>

#include "bench/contender.h"
#include "path/link.h"

namespace tidewave::bench {

enum class Measure : std::uint8_t {
  kViewers,  // Each connection stands for several viewers.
  kCadence,  // A connection is one viewer, with a tick every 2 s.
  kJoins,    // Each tick is a new connection and session.
  kHttp2,    // As kViewers, with h2load as the client.
  kMemory,   // Of viewers who have played and are now idle.
  kMemoryHttp2,
  kMemoryTls12,
  kHandshakes,  // A burst of newcomers, on an idle edge and then beside viewers.
  kCapacity,    // The most viewers that it admits, with no stall.
  kCarried,     // The same, of viewers who have their sessions already, and so cannot be refused.
  kPlayers,     // What hls.js gets on good and bad links, beside the viewers.
};

struct Method {
  Measure measure = Measure::kViewers;
  Cores load_cores;
  std::size_t connections = 0;  // 0 for what suits the measure.
  double busy = 2.0 / 3;        // The share of the edge's cores that the load aims to use.
  Duration length = 6s;         // Of the measurement itself.
  std::size_t viewers = 0;      // On the path: so many, however busy that makes the edge.
  bool http2 = false;           // For the benchmark's own viewers.
  path::LinkMix links;
  Cores path_cores;
  int interrupt_us = 1000;       // Between those of a receive queue.
  std::string sysctls;           // Lines for the path, after the package's.
  std::string group = "X25519";  // The key exchange that h2load offers.
};

struct Figure {
  std::string name;
  double value = 0;
};

// The first figure is the one by which contenders are compared. Fails if the edge gave a wrong reply, stalled
// a viewer or delivered too low a bitrate: a figure counts only without those.
Result<std::vector<Figure>> run_trial(const Setup& setup, const Method& method);

}  // namespace tidewave::bench
