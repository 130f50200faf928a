// Loads that our own client cannot make, as it speaks only HTTP/1.1 with the machine's TLS settings. They
// come from nghttp2's h2load and from Node.js, which check each reply's status and length, but not its bytes.
#pragma once

#include <string>
#include <vector>

#include "bench/rig.h"

namespace tidewave::bench {

// `urls` are a playlist's and a segment's for each tick, and every connection goes round them. `edge` is the
// processes whose time counts.
Result<std::vector<Figure>> measure_http2(const Setup& setup, const Method& method, const ProcessFamily& edge,
                                          const std::vector<std::string>& urls);

struct Burst {
  Duration length{};  // Until the last newcomer was done.
  int admitted = 0;
  int refused = 0;
};

// All connect within a second, shake hands with `method.group` and ask for `url`.
Result<Burst> run_burst(const Setup& setup, const Method& method, const std::string& url, int newcomers);

// Returns once all have played some ticks. They stay connected for as long as the process lives.
Result<ops::Process> start_idle_viewers(const Setup& setup, const Method& method, std::size_t connections,
                                        const std::vector<std::string>& urls, const std::string& authority);

// Pushes a real stream with ffmpeg, and has hls.js play it from each of `homes`, given as NAME=ADDRESS.
Result<std::vector<Figure>> run_players(const Rig& rig, const std::vector<std::string>& homes);

}  // namespace tidewave::bench
