// One edge that is running for a trial, with the path and the meter if its cell has them, and the means to
// load and watch it.
#pragma once

#include <functional>
#include <optional>

#include "bench/load.h"
#include "bench/meter.h"
#include "bench/trial.h"
#include "net/io/card.h"
#include "path/path.h"

namespace tidewave::bench {

inline constexpr double kSecondsPerTick = 2;
inline constexpr double kFirstRate = 50;  // Ticks a second, which put no edge under pressure.
inline constexpr double kBusiestLoadThread = 0.85;

// A stretch of time under load.
struct Window {
  Sample sample;
  Duration length{};
  CpuTime processes;  // The edge's, by their own clocks.
  double core_seconds =
      0;            // What the edge is charged: that on loopback, and all that its cores did on the path.
  double busy = 0;  // The same as a share of its cores.
  double load_busy = 0;  // Of the load's busiest thread.
  path::Counts packets;
};

// Load::pace and Rig::watch, for one load.
struct Controls {
  std::function<void(double ticks_per_second, std::size_t connections)> pace;
  std::function<Result<Window>(Duration length)> watch;
};

class Rig {
 public:
  // Both must outlive it.
  Rig(const Setup& setup, const Method& method) : setup_(setup), method_(method) {}
  ~Rig();

  // Returns once the edge serves every rendition. On the path, the calling thread is then in the viewers'
  // namespace for as long as the rig lives.
  Result<> start();

  const Setup& setup() const { return setup_; }
  const Method& method() const { return method_; }
  const RunningEdge& edge() const { return edge_; }
  const audience::Plan& plan() const { return edge_.plan; }
  const ProcessFamily& family() const { return family_; }
  const path::Path& path() const { return *path_; }

  // Fills in the plan, and the cores if there are none.
  Result<std::unique_ptr<Load>> start_load(Load::Options options) const;
  // Plays until `count` has reached the number of connections, at a pace that puts no edge under pressure.
  Result<> warm_up(Load& load, std::size_t connections, std::uint64_t Sample::*count);
  // These fail on what no edge may do at any time.
  Result<Window> watch(Load& load, Duration length);
  Result<Window> watch_during(Load& load, const std::function<Result<>()>& event);
  Controls controls(Load& load);
  // Fails on a failed tick, a stall or too low a bitrate.
  Result<> check_guards(const Sample& sample) const;

 private:
  Result<> make_path();
  Result<> lend_xdp();
  Result<> await_edge();

  const Setup& setup_;
  const Method& method_;
  std::unique_ptr<Meter> meter_;
  std::unique_ptr<path::Path> path_;
  std::optional<path::Namespace::Entered> entered_;
  net::Xdp xdp_;
  RunningEdge edge_;
  ProcessFamily family_{{}};
};

}  // namespace tidewave::bench
