// Writes viewers' playlists. Each is a pure function of the timeline, so all edges give the same text.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "timeline/event.h"
#include "timeline/gaps.h"
#include "timeline/names.h"
#include "timeline/site.h"

namespace tidewave::manifest {

using timeline::Event;
using timeline::Master;
using timeline::Number;
using timeline::Site;
using timeline::Slot;
using timeline::TrackId;

// Shaka Player takes an offset of zero for none.
inline constexpr std::string_view kStartAtFirstSegment = "#EXT-X-START:TIME-OFFSET=0.001";

// The numbers [first, next) of a playlist that does not slide.
struct Bounds {
  Number first = 0;
  Number next = 0;
  bool is_closed = false;  // It ends there, though its event may go on.

  bool operator==(const Bounds&) const = default;
};

// One media playlist of an event.
struct View {
  TrackId track = 0;
  Site site;                    // Where the session began.
  bool rewind = false;          // List the rewind window instead of the live one.
  bool keeps_its_init = false;  // The player decodes all segments with the first init segment that it got.
  bool skips_gaps = false;      // The player gives a gap no time, so its sound and pictures would part.
  bool ahead = false;           // For caches, and no player: what it will list once every slot is released.
  bool stops_at_gaps = false;   // The player freezes at a gap just before a discontinuity.
  // The player does not count the discontinuities that a delta update skips. Only for those that rewind.
  bool misses_skipped_breaks = false;
  std::optional<Bounds> bounds;  // In place of a window. See excerpts.h.
  bool low_latency = false;      // See low_latency.h. Only with the live window.
  bool i_frames_only = false;    // List only the key frame that each segment begins with.

  timeline::Repeats repeats() const {
    if (skips_gaps) return timeline::Repeats::kIfChromiumCan;
    return stops_at_gaps ? timeline::Repeats::kAlways : timeline::Repeats::kNever;
  }
};

// How far a playlist has come. It never falls as the timeline grows, and equal versions have equal text, but
// for their rendition reports.
struct PlaylistVersion {
  Number next = 0;        // One past the last number listed.
  std::size_t parts = 0;  // Listed of that next segment.
  bool ended = false;
  Number oldest = 0;     // The first number that has not expired, if the playlist may reach back to it.
  Number clip = 0;       // timeline::clip_version(), for a range.
  int outage_steps = 0;  // As in Presentation, for a live MPD.

  auto operator<=>(const PlaylistVersion&) const = default;
};

// None if the event has no such track.
std::optional<PlaylistVersion> playlist_version(const Event& event, const View& view);

// The first number listed. The track must exist.
Number first_listed(const Event& event, const View& view);

// The slot whose bytes the playlist lists at `number`, after lowering and stand-ins: a segment or a gap.
const Slot& listed_slot(const Event& event, const View& view, Number number);

// Where a segment is listed, if not beside its playlist. Keys, init segments and gaps always are.
using SegmentUri = std::function<std::string(const Slot& slot, const timeline::ObjectName& name)>;

// The track must exist. A delta update leaves out what a player with a recent copy already has.
std::string write_media_playlist(const Event& event, const View& view, bool delta_update = false,
                                 const SegmentUri& segment_uri = {});

// One way to reach the media playlists. Several make redundant variants.
struct Pathway {
  std::string id;  // For content steering. May be empty.
  // The URI of a track's playlist is <before><track><after>.
  std::string before;
  std::string after = ".m3u8";
};

// Follows the track in the URI of its I-frame playlist.
inline constexpr std::string_view kIFramesInfix = "-iframes";

struct Offer {
  std::vector<Pathway> pathways;
  // Leaves out higher variants, but never a family's lowest. Zero: no limit.
  std::uint64_t max_bandwidth = 0;
  std::string steering_uri;  // Empty: no content steering.
  std::vector<timeline::Variant> i_frame_variants;
  bool omits_start = false;  // Leaves out EXT-X-START.
};

// The event's master, with the highest BANDWIDTH and codec profiles of what its playlists still list.
std::shared_ptr<const Master> offered_master(const Event& event, bool rewind);

// Names the codecs of the variants that have none, from their media, if another variant has. hls.js would
// take them for more of that one's kind, such as audio alone. None: there is nothing to add.
std::optional<Master> with_all_codecs(const Event& event, const Master& master);

// For scrubbing: of each codec, the lowest variant whose segments begin with key frames. A cache fetches the
// whole segment for each, so higher ones would cost far more.
std::vector<timeline::Variant> i_frame_variants(const Event& event, const Master& master);

std::string write_master_playlist(const Master& master, const Offer& offer);

}  // namespace tidewave::manifest
