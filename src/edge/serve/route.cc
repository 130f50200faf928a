#include "edge/serve/route.h"

#include <fmt/core.h>

#include "base/text.h"

namespace tidewave::edge {
namespace {

constexpr std::string_view kLiveEnding = ".m3u8";
constexpr std::string_view kRewindEnding = "-rewind.m3u8";
constexpr std::string_view kSteeringFile = "steering.json";

Resource parse_event_file(std::string_view file, Route& route) {
  if (!file.ends_with(kLiveEnding)) {
    const auto object = timeline::ObjectName::parse(file);
    if (!object) return Resource::kUnknown;
    route.object = *object;
    return Resource::kObject;
  }
  route.rewind = file.ends_with(kRewindEnding);
  file.remove_suffix((route.rewind ? kRewindEnding : kLiveEnding).size());
  const auto track = parse_number<timeline::TrackId>(file);
  if (!track) return Resource::kUnknown;
  route.track = *track;
  return Resource::kPlaylist;
}

Resource parse_live(std::string_view path, Route& route) {
  route.channel = take_until(path, '/');
  if (!take_prefix(path, "s/")) {
    if (path == "previous.m3u8") route.event = kLastEndedEvent;
    route.rewind = path == "rewind.m3u8" || route.event == kLastEndedEvent;
    const bool is_master = route.rewind || path == "master.m3u8";
    return is_master && timeline::is_channel_name(route.channel) ? Resource::kMaster : Resource::kUnknown;
  }
  // From here on the token's signature vouches for the channel's name.
  route.token = take_until(path, '/');
  if (path == kSteeringFile) return Resource::kSteering;
  const auto event = parse_number<timeline::EventId>(take_until(path, '/'));
  if (!event) return Resource::kUnknown;
  route.event = *event;
  return parse_event_file(path, route);
}

}  // namespace

Route parse_route(std::string_view path) {
  Route route;
  if (take_prefix(path, "/live/")) {
    route.resource = parse_live(path, route);
  } else if (take_prefix(path, "/watch/")) {
    if (timeline::is_channel_name(path)) route = {.resource = Resource::kWatchPage, .channel = path};
  } else if (take_prefix(path, "/assets/")) {
    route = {.resource = Resource::kAsset, .asset = path};
  } else if (path == kSiteHealthPath) {
    route.resource = Resource::kSiteHealth;
  }
  return route;
}

manifest::Pathway session_pathway(const Route& session, std::string_view base_url) {
  if (base_url.ends_with('/')) base_url.remove_suffix(1);
  const std::string channel_url =
      base_url.empty() ? "" : fmt::format("{}/live/{}/", base_url, session.channel);
  return {.before = fmt::format("{}s/{}/{}/", channel_url, session.token, session.event),
          .after = std::string(session.rewind ? kRewindEnding : kLiveEnding)};
}

std::string steering_uri(std::string_view token) {
  return fmt::format("s/{}/{}", token, kSteeringFile);
}

}  // namespace tidewave::edge
