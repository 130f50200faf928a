// What a low-latency playlist lists. Like all playlists, it is a pure function of the timeline.
//
// It awaits no release. So a ceiling lowers only the segments whose predecessor closed after it: by then
// nothing of them was listed, and their init segment can be listed before their first part is hinted.
#pragma once

#include "manifest/playlist.h"

namespace tidewave::manifest {

// Fails, and says why, if the event can never have parts.
Result<> check_low_latency(const Event& event);
// How far behind the newest part players start: enough to outlast an edge that goes silent.
Duration part_hold_back(const timeline::Policy& policy);
// Whether any have come lately, or it is too early to tell.
bool brings_parts(const Event& event);

// One past the last whole segment listed.
Number low_latency_end(const Event& event, const View& view);
// Whose segment is listed at a number below that, before stand-ins are followed.
TrackId low_latency_source(const Event& event, const View& view, Number number);

// These take numbers up to low_latency_end(), that one included.
// Whose parts are listed at the number, if it has any. None while that is undecided.
std::optional<TrackId> parts_source(const Event& event, const View& view, Number number);
std::span<const timeline::Part> listed_parts(const Event& event, const View& view, Number number);

// A preload hint names a part before its checksum exists. So parts go by their place in a session's playlist:
// "p<track>-<number>.<index>.m4s".
struct PartName {
  TrackId track = 0;
  Number number = 0;
  std::uint32_t index = 0;

  static std::optional<PartName> parse(std::string_view text);
  std::string text() const;
};

// A part may prove to be its segment's last after the next was hinted. So a segment's first part is named
// as one past the last of the segment before, unless it needs another init segment.
PartName name_of_part(const Event& event, const View& view, Number number, std::size_t index);

struct FoundPart {
  std::optional<timeline::ObjectName> object;
  bool may_come = false;      // If there is none.
  bool follows_last = false;  // The event has ended, and this may have been its last hint.
};
FoundPart find_part(const Event& event, const View& view, Number number, std::size_t index);

// Whether the playlist answers a blocking reload with this _HLS_msn and _HLS_part.
bool reaches_part(const Event& event, const View& view, Number number, std::uint64_t index);

// The EXT-X-RENDITION-REPORT lines for the other playlists of the master.
std::string rendition_reports(const Event& event, const View& view);

}  // namespace tidewave::manifest
