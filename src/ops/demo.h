// A test picture for a running cluster, from stock ffmpeg.
#pragma once

#include "ops/pusher.h"

namespace tidewave::ops {

inline constexpr std::string_view kDemoChannel = "demo";

// What pushes six live renditions, as `tidewave push` does.
Result<Pusher::Options> demo_push(const config::Cluster& cluster);

}  // namespace tidewave::ops
