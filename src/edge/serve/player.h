// Tells apart the players whose faults an edge can spare them. docs/players.md lists those.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/http.h"

namespace tidewave::edge {

enum class Player : std::uint8_t {
  kOther,
  kFfmpeg,  // Also mpv, and whatever else is built on it.
  kGStreamer,
  kChromium,  // Its own player.
  kScript,    // A player in a web page, such as hls.js.
};

// From a request for a master.
Player player_of(const http::Request& request);

// "tv", "tablet", "phone", "computer" or "other".
std::string_view device_of(std::string_view user_agent);

// Whether it decodes all segments with the first init segment that it got.
constexpr bool keeps_its_init(Player player) {
  return player == Player::kFfmpeg || player == Player::kGStreamer;
}

}  // namespace tidewave::edge
