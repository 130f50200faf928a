// Tells apart the players whose faults an edge can spare them. docs/players.md lists those.
#pragma once

#include <cstdint>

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

// Whether it decodes all segments with the first init segment that it got.
constexpr bool keeps_its_init(Player player) {
  return player == Player::kFfmpeg || player == Player::kGStreamer;
}

}  // namespace tidewave::edge
