// What passes between an edge's control part and its workers, which run on other threads. All are plain
// values.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "manifest/playlist.h"
#include "overload/signals.h"
#include "overload/tuning.h"
#include "timeline/clip.h"
#include "timeline/state.h"
#include "timeline/time_range.h"

namespace tidewave::edge {

using overload::kTick;

// One media playlist that viewers ask for.
struct PlaylistId {
  timeline::EventId event = 0;
  timeline::TrackId track = 0;
  bool rewind = false;
  std::string channel;
  std::string site;  // Empty: the player keeps its first init segment, and so is never lowered.
  bool for_chromium = false;
  bool for_gstreamer = false;
  bool for_script = false;                   // Only if it rewinds, or plays DASH.
  std::optional<timeline::TimeRange> range;  // In place of the rewind window.
  bool is_replay =
      false;  // The range was over when the session began, so the ceilings of its time do not apply.
  std::string cdn_ticket;  // If its segments come from another CDN. See edge/cdn/overflow_urls.h.
  bool is_dash = false;  // An MPD, which has all tracks, or a segment that is asked for by its number alone.
  bool is_low_latency = false;
  bool i_frames_only = false;
  std::uint32_t asn = 0;  // Only while that ISP's playlists may differ, so that all others share theirs.

  manifest::View view(const timeline::State& state) const {
    manifest::View view{track, state.site(site, asn), rewind,    site.empty(), for_chromium,
                        false, for_gstreamer,         for_script};
    view.low_latency = is_low_latency;
    view.i_frames_only = i_frames_only;
    if (is_replay) view.site.ceilings = view.site.isp_ceilings = {};
    return view;
  }
  // None if the event has no such track.
  std::optional<manifest::PlaylistVersion> version(const timeline::State& state,
                                                   const timeline::Event& its_event) const {
    auto version = manifest::playlist_version(its_event, view(state));
    if (version && range) version->clip = timeline::clip_version(its_event, *range);
    return version;
  }
  auto operator<=>(const PlaylistId&) const = default;
};

// From a worker, about its last tick.
struct Observation {
  struct Demand {
    PlaylistId playlist;
    std::uint32_t requests = 0;
  };

  overload::Usage usage;
  std::vector<Demand> demand;
  std::size_t waiting = 0;
};

// To the workers: how to treat viewers now.
struct OverloadActions {
  bool overloaded = false;             // Some viewers must move.
  bool draining = false;               // By an operator, or because its fills are stuck.
  bool steady = false;                 // It could take over another edge's viewers.
  bool evacuating = false;             // Its site is cut off, and requests that would wait go to another.
  bool rewinds_are_late = false;       // So it takes no newcomers who start over.
  bool takes_cdn_viewers = false;      // Whatever its link, it has room to serve more playlists.
  bool has_fresh_backup_site = false;  // It is evacuating to sites that have answered.
  bool is_too_full_for_low_latency = false;

  bool operator==(const OverloadActions&) const = default;
};

}  // namespace tidewave::edge
