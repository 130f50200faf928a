// An edge under test, started afresh with all that stands behind it. Destroying it stops everything.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "audience/plan.h"
#include "bench/machine.h"
#include "bench/source.h"
#include "ops/process/process.h"

namespace tidewave::bench {

// One cell of the comparison.
struct Cell {
  bool full_size = true;  // Otherwise 1/100.
  bool tls = false;
  bool on_path = false;  // Otherwise on loopback.

  double byte_scale() const { return full_size ? 1 : 0.01; }
};

struct Contender {
  enum class Kind : std::uint8_t { kTidewave, kNginx, kTrafficServer, kHaproxy, kVarnish };

  std::string name;
  Kind kind = Kind::kTidewave;
  std::string program;
  std::vector<std::string> environment;  // "NAME=value".
  std::string congestion_control;        // The default of its namespace on the path. Empty: the machine's.
  bool direct = false;                   // Tidewave's `transport = "direct"`.
  bool xdp = false;                      // It gets Tidewave's XDP program.
};

struct Setup {
  Contender contender;
  Cell cell;
  Cores edge_cores;
  std::vector<audience::Rung> ladder;
  std::filesystem::path folder;  // Empty at first.
};

struct RunningEdge {
  // Starts one of the edge's own processes, on its cores.
  Result<> start(const Setup& setup, std::vector<std::string> command);
  // Fails, and quotes the log, if any process has ended, or the direct transport is off though asked for.
  Result<> check_running(const Setup& setup);
  ProcessFamily family() const;

  audience::Plan plan;               // How to reach it.
  std::string ingest_url;            // Where an encoder can push "players", with the token if any.
  std::vector<ops::Process> behind;  // Origins and shields. These and the source stay on the caller's cores.
  std::vector<ops::Process> processes;
  std::unique_ptr<Source> source;
};

// Where all processes of a setup write.
std::filesystem::path log_of(const Setup& setup);

// These do not wait until the edge is ready.
Result<RunningEdge> start_tidewave(const Setup& setup);
Result<RunningEdge> start_peer(const Setup& setup);

}  // namespace tidewave::bench
