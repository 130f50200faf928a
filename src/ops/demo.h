// A test picture for a running cluster, pushed by stock ffmpeg.
#pragma once

#include "config/cluster.h"
#include "ops/process.h"

namespace tidewave::ops {

inline constexpr std::string_view kDemoChannel = "demo";

// How to run ffmpeg so that it pushes six live renditions to `origin`.
Result<Process::Options> demo_encoder(const config::Cluster& cluster, const config::NodeConfig& origin);

}  // namespace tidewave::ops
