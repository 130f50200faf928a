#include "edge/serve/player.h"

namespace tidewave::edge {

Player player_of(const http::Request& request) {
  const std::string_view name = request.header("User-Agent");
  if (name.starts_with("GStreamer")) return Player::kGStreamer;
  // ffmpeg asks for Icecast metadata with every request, whatever name it was given.
  if (name.starts_with("Lavf/") || !request.header("Icy-MetaData").empty()) return Player::kFfmpeg;
  // Apple's own player names its session, also when it plays for Safari.
  if (!name.starts_with("Mozilla/") || !request.header("X-Playback-Session-Id").empty())
    return Player::kOther;
  // A media element asks for a range of everything, and no script does for a playlist.
  if (request.header("Range").empty()) return Player::kScript;
  return name.find("Chrome/") == std::string_view::npos ? Player::kOther : Player::kChromium;
}

}  // namespace tidewave::edge
