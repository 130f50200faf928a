// What a request's headers and query ask for. Nothing here is part of a cache key.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/http.h"
#include "base/result.h"

namespace tidewave::edge {

// One range of a Range header: "first-last", "first-" or "-last", the last of which counts from the end.
struct ByteRange {
  std::optional<std::uint64_t> first;
  std::optional<std::uint64_t> last;

  bool operator==(const ByteRange&) const = default;
};

// What a player says of itself in Common Media Client Data (CTA-5004).
struct ClientData {
  bool present = false;
  bool starved = false;
  std::optional<std::uint32_t> buffer_ms;
  // These are read only for the session log.
  std::optional<std::uint32_t> bitrate_kbps;
  std::optional<std::uint32_t> throughput_kbps;
  std::string session_id;
  std::string content_id;
};

struct RequestOptions {
  bool head_only = false;
  bool gzip = false;
  bool delta_update = false;                      // _HLS_skip
  std::optional<std::uint64_t> block_until;       // _HLS_msn
  std::optional<std::uint64_t> block_until_part;  // _HLS_part
  bool all_variants = false;                      // Of a replay, though the site is lowered.
  std::optional<ByteRange> range;                 // None also for several ranges, or a malformed one.
  std::string if_range;
  std::string if_none_match;
  ClientData client;
  bool static_mpd = false;  // If the event has ended.
  bool mpd_for_script = false;
  // The MPD's folder, for ffmpeg. It resolves URLs against the one that it was given, and not the redirect's.
  std::string mpd_base;
  bool is_logged = false;  // In the session log. Set it before the rest is read.
  std::string user_agent;  // Only then.

  bool already_has(std::string_view etag) const;
};

// Fails only on a malformed HLS directive.
Result<> read_options(const http::Request& request, RequestOptions& options);

}  // namespace tidewave::edge
