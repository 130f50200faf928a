// An HTTP/2 load from nghttp2's h2load, as our own client speaks only HTTP/1.1. It checks each reply's status
// and length, but not its bytes.
#pragma once

#include <string>
#include <vector>

#include "bench/trial.h"

namespace tidewave::bench {

// `urls` are a playlist's and a segment's for each tick, and every connection goes round them. `edge` is the
// processes whose time counts.
Result<std::vector<Figure>> measure_http2(const Setup& setup, const Method& method, const ProcessFamily& edge,
                                          const std::vector<std::string>& urls);

}  // namespace tidewave::bench
