// A test picture for a running cluster, from stock ffmpeg.
#pragma once

#include "ops/push/pusher.h"

namespace tidewave::ops {

inline constexpr std::string_view kDemoChannel = "demo";

// A cluster on this machine, in which that channel has low latency.
Result<config::Cluster> init_demo(const std::filesystem::path& dir);

// What pushes six live renditions of chunked CMAF, as `tidewave push` does.
Result<Pusher::Options> demo_push(const config::Cluster& cluster);

}  // namespace tidewave::ops
