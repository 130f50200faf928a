// A test picture for a running cluster, pushed by stock ffmpeg.
#pragma once

#include <functional>

#include "config/cluster.h"
#include "ops/process.h"

namespace tidewave::ops {

inline constexpr std::string_view kDemoChannel = "demo";

// Pushes six live renditions. An ffmpeg that ends is started again, as a new run and at the next origin.
class DemoEncoder {
 public:
  // `cluster` must outlive this. `is_held` tells whether an operator may have ended the channel, which a new
  // run would undo.
  DemoEncoder(const config::Cluster& cluster, std::function<bool()> is_held)
      : cluster_(cluster), is_held_(std::move(is_held)) {}

  // Call it often. Fails if ffmpeg cannot be started, or has ended at every origin before the demo has
  // played.
  Result<> keep_running(Instant now, bool has_played);

 private:
  const config::Cluster& cluster_;
  std::function<bool()> is_held_;
  std::optional<Process> process_;
  Instant started_at_;
  std::size_t starts_ = 0;
};

}  // namespace tidewave::ops
