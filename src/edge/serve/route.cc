#include "edge/serve/route.h"

#include <fmt/core.h>

#include "base/text.h"
#include "manifest/low_latency.h"

namespace tidewave::edge {
namespace {

constexpr std::string_view kLiveEnding = ".m3u8";
constexpr std::string_view kRewindEnding = "-rewind.m3u8";
constexpr std::string_view kMpdEnding = ".mpd";
constexpr std::string_view kScriptPrefix = "script-";
constexpr std::string_view kSteeringFile = "steering.json";

// What follows the track in a media playlist's name.
std::string playlist_ending(const Route& route) {
  if (!route.range) return std::string(route.rewind ? kRewindEnding : kLiveEnding);
  return fmt::format("-{}-{}-{}{}", route.is_replay ? "replay" : "from",
                     route.range->start.time_since_epoch() / 1ms, route.range->end.time_since_epoch() / 1ms,
                     route.is_dash ? kMpdEnding : kLiveEnding);
}

bool parse_playlist_ending(const std::string_view ending, Route& route) {
  constexpr std::uint64_t kLastMillisecond = Duration::max() / 1ms;
  std::string_view rest = ending;
  route.rewind = ending != kLiveEnding;
  route.is_replay = take_prefix(rest, "-replay-");
  if (route.is_replay || take_prefix(rest, "-from-")) {
    const auto start = parse_number<std::uint64_t>(take_until(rest, '-'));
    const auto end = parse_number<std::uint64_t>(take_until(rest, '.'));
    if (!start || !end || *end <= *start || *end > kLastMillisecond) return false;
    route.range = {WallTime(std::chrono::milliseconds(*start)), WallTime(std::chrono::milliseconds(*end))};
    if (route.range->end - route.range->start > timeline::TimeRange::kLongest) return false;
  }
  return !route.rewind || playlist_ending(route) == ending;
}

// "<track>-<number>.m4s", as an MPD's template gives it.
std::optional<timeline::ObjectName> parse_numbered(std::string_view file) {
  const auto track = parse_number<timeline::TrackId>(take_until(file, '-'));
  const auto number = parse_number<timeline::Number>(take_until(file, '.'));
  if (!track || !number || file != "m4s") return std::nullopt;
  return timeline::ObjectName{*track, number, 0, timeline::Format::kMp4};
}

// "<event>/<file>".
Resource parse_event_file(std::string_view file, Route& route) {
  const auto event = parse_number<timeline::EventId>(take_until(file, '/'));
  if (!event) return Resource::kUnknown;
  route.event = *event;
  route.is_dash = file.ends_with(kMpdEnding);
  if (file == kMpdFile) return Resource::kPlaylist;
  if (const auto part = manifest::PartName::parse(file)) {
    route.track = part->track;
    route.object = {part->track, part->number};
    route.part = part->index;
    return Resource::kObject;
  }
  if (!file.ends_with(kLiveEnding) && !route.is_dash) {
    auto object = timeline::ObjectName::parse(file);
    route.is_dash = !object;
    if (route.is_dash) object = parse_numbered(file);
    // The archive's pages are only for caches.
    if (!object || object->format == timeline::Format::kPage) return Resource::kUnknown;
    route.object = *object;
    return Resource::kObject;
  }
  route.for_script = route.is_pull && take_prefix(file, kScriptPrefix);
  const std::size_t ending = file.find_first_of("-.");
  const auto track = parse_number<timeline::TrackId>(file.substr(0, ending));
  file.remove_prefix(ending);
  route.i_frames_only = take_prefix(file, manifest::kIFramesInfix);
  if (!track || !parse_playlist_ending(file, route)) return Resource::kUnknown;
  if ((route.i_frames_only || route.for_script) && (route.is_dash || !route.rewind))
    return Resource::kUnknown;
  route.track = *track;
  return route.is_dash && !route.is_replay ? Resource::kUnknown : Resource::kPlaylist;
}

Resource parse_master(std::string_view file, Route& route) {
  if (file == "previous.m3u8") route.event = kLastEndedEvent;
  route.rewind = file == "rewind.m3u8" || route.event == kLastEndedEvent;
  route.is_dash = file == kMpdFile;
  route.is_low_latency = file == "low-latency.m3u8";
  const bool is_master = route.rewind || route.is_dash || route.is_low_latency || file == "master.m3u8";
  return is_master && timeline::is_channel_name(route.channel) ? Resource::kMaster : Resource::kUnknown;
}

Resource parse_live(std::string_view path, Route& route) {
  route.channel = take_until(path, '/');
  if (!take_prefix(path, "s/")) return parse_master(path, route);
  // From here on the token's signature vouches for the channel's name.
  route.token = take_until(path, '/');
  return path == kSteeringFile ? Resource::kSteering : parse_event_file(path, route);
}

Resource parse_pull(std::string_view path, Route& route) {
  route.is_pull = true;
  route.channel = take_until(path, '/');
  if (!timeline::is_channel_name(route.channel)) return Resource::kUnknown;
  return path.find('/') == std::string_view::npos ? parse_master(path, route) : parse_event_file(path, route);
}

Resource parse_overflow(std::string_view path, Route& route) {
  route.is_pull = true;
  if (path == kSiteHealthPath) return Resource::kSiteHealth;
  if (!take_prefix(path, "/")) return Resource::kUnknown;
  route.channel = take_until(path, '/');
  route.pass = take_until(path, '/');
  const bool is_segment =
      timeline::is_channel_name(route.channel) && parse_event_file(path, route) == Resource::kObject;
  return is_segment && !route.pass.empty() ? Resource::kObject : Resource::kUnknown;
}

}  // namespace

Route parse_route(std::string_view path) {
  Route route;
  if (take_prefix(path, "/live/")) {
    route.resource = parse_live(path, route);
  } else if (take_prefix(path, "/cdn/")) {
    route.resource = parse_pull(path, route);
  } else if (take_prefix(path, kOverflowRoot)) {
    route.resource = parse_overflow(path, route);
  } else if (take_prefix(path, "/watch/")) {
    // The page itself says that there is no such channel.
    if (!take_until(path, '/').empty() && path.empty()) route.resource = Resource::kWatchPage;
  } else if (take_prefix(path, "/assets/")) {
    route = {.resource = Resource::kAsset, .asset = path};
  } else if (path == kSiteHealthPath) {
    route.resource = Resource::kSiteHealth;
  } else if (path == "/ping") {
    route.resource = Resource::kPing;
  }
  // A number names the same bytes only within a session.
  if (route.is_pull && (route.is_dash || route.part) && route.resource != Resource::kMaster)
    route.resource = Resource::kUnknown;
  return route;
}

manifest::Pathway session_pathway(const Route& session, std::string_view base_url) {
  if (base_url.ends_with('/')) base_url.remove_suffix(1);
  const std::string channel_url =
      base_url.empty() ? "" : fmt::format("{}/live/{}/", base_url, session.channel);
  return {.before = session.is_pull
                        ? fmt::format("{}/{}", session.event, session.for_script ? kScriptPrefix : "")
                        : fmt::format("{}s/{}/{}/", channel_url, session.token, session.event),
          .after = playlist_ending(session)};
}

std::string mpd_uri(const Route& session) {
  const manifest::Pathway path = session_pathway(session);
  return session.range ? fmt::format("{}{}{}", path.before, session.track, path.after)
                       : path.before + std::string(kMpdFile);
}

std::string steering_uri(std::string_view token) {
  return fmt::format("s/{}/{}", token, kSteeringFile);
}

}  // namespace tidewave::edge
