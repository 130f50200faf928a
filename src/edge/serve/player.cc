#include "edge/serve/player.h"

#include <algorithm>
#include <initializer_list>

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

std::string_view device_of(std::string_view user_agent) {
  const auto has = [&](std::initializer_list<std::string_view> words) {
    return std::ranges::any_of(words,
                               [&](auto word) { return user_agent.find(word) != std::string_view::npos; });
  };
  if (has({"TV", "tvOS", "Roku", "CrKey", "; AFT", "BRAVIA", "Web0S", "PlayStation", "Xbox"})) return "tv";
  if (has({"iPad", "Tablet"})) return "tablet";
  if (has({"iPhone", "Mobile"})) return "phone";
  // A phone's browser says "Mobile". An app's own player does not say what it runs on.
  if (has({"Android"})) return user_agent.starts_with("Mozilla/") ? "tablet" : "other";
  return has({"Windows", "Macintosh", "X11"}) ? "computer" : "other";
}

}  // namespace tidewave::edge
