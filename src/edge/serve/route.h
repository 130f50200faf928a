// The URLs that an edge answers.
//
//   /live/<channel>/master.m3u8                            starts a session
//   /live/<channel>/rewind.m3u8                            the same, with the long playlists
//   /live/<channel>/previous.m3u8                          the same, for the last event that has ended
//   /live/<channel>/low-latency.m3u8                       the same, with parts in its playlists
//   /live/<channel>/s/<token>/steering.json
//   /live/<channel>/s/<token>/<event>/<track>.m3u8
//   /live/<channel>/s/<token>/<event>/<track>-rewind.m3u8
//   /live/<channel>/s/<token>/<event>/<track>-from-<ms>-<ms>.m3u8      after master.m3u8?start=
//   /live/<channel>/s/<token>/<event>/<track>-replay-<ms>-<ms>.m3u8    the same, for a time that was over
//   /live/<channel>/s/<token>/<event>/<track>-iframes-...              the key frames of any of these three
//   /live/<channel>/s/<token>/<event>/<object name>
//   /live/<channel>/s/<token>/<event>/<part name>          see manifest/low_latency.h
//   /live/<channel>/manifest.mpd                           starts a DASH session, by a redirect to:
//   /live/<channel>/s/<token>/<event>/manifest.mpd
//   /live/<channel>/s/<token>/<event>/<track>-replay-<ms>-<ms>.mpd     that track's segments bound the range
//   /live/<channel>/s/<token>/<event>/<track>-<number>.m4s
//   /cdn/<channel>/...                                     for another CDN: as /live/, without "s/<token>/"
//   /cdn/<channel>/<event>/script-<track>-...              a long playlist for a player in a web page
//   /overflow/<channel>/<pass>/<event>/<segment name>      for another CDN, as playlists list them
//   /overflow/site/standing                                asked through that CDN
//   /watch/<channel>, /assets/<file>                       the watch page, and the client library
//   /ping                                                  asked by the client library
//   /site/standing                                         asked by other edges, and by routers
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "manifest/playlist.h"
#include "timeline/names.h"
#include "timeline/time_range.h"

namespace tidewave::edge {

inline constexpr std::string_view kSiteHealthPath = "/site/standing";
// For a 404.
inline constexpr std::string_view kWhereToBegin =
    "a stream starts at /live/<channel>/master.m3u8, and its page is /watch/<channel>";
inline constexpr std::string_view kMpdFile = "manifest.mpd";
inline constexpr std::string_view kOverflowRoot = "/overflow";

enum class Resource : std::uint8_t {
  kUnknown,
  kMaster,
  kPlaylist,
  kObject,
  kSteering,
  kWatchPage,
  kAsset,
  kSiteHealth,
  kPing
};

// The event id that previous.m3u8 asks for.
inline constexpr timeline::EventId kLastEndedEvent = ~timeline::EventId{0};

struct Route {
  Resource resource = Resource::kUnknown;
  std::string_view channel;
  std::string_view token;
  std::string_view asset;
  timeline::EventId event = 0;
  timeline::TrackId track = 0;  // Of a media playlist.
  bool rewind = false;
  timeline::ObjectName object;
  std::optional<timeline::TimeRange> range;
  bool is_replay = false;
  bool is_pull = false;  // By another CDN, which must show its key.
  std::string_view pass;
  bool is_dash = false;
  bool is_low_latency = false;        // Of a master.
  std::optional<std::uint32_t> part;  // With `track` and the object's number.
  bool i_frames_only = false;
  bool for_script = false;  // Of a pull that rewinds, as it has no session to say so.
};

// The views refer to `path`.
Route parse_route(std::string_view path);

// How a master playlist reaches a session's media playlists: relatively, or on the server at `base_url`.
// A pull has no session, and is always relative.
manifest::Pathway session_pathway(const Route& session, std::string_view base_url = {});
std::string steering_uri(std::string_view token);
// Relative to manifest.mpd.
std::string mpd_uri(const Route& session);

}  // namespace tidewave::edge
