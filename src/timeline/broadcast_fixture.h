// For tests: a timeline with one live event.
#pragma once

#include <fmt/format.h>

#include "manifest/playlist.h"
#include "timeline/expiry.h"
#include "timeline/gaps.h"
#include "timeline/lowering.h"
#include "timeline/names.h"

namespace tidewave::timeline {

using manifest::first_listed;
using manifest::listed_slot;
using manifest::offered_master;
using manifest::playlist_version;
using manifest::PlaylistVersion;
using manifest::View;
using manifest::write_master_playlist;
using manifest::write_media_playlist;

inline Object object_of(std::string_view content, Format format = Format::kTs) {
  return {Digest::of(content), static_cast<std::uint32_t>(content.size()), format};
}

// One channel with three variants, of 1, 2 and 3 Mbit/s.
class Broadcast {
 public:
  explicit Broadcast(Policy policy = {}, Level level = 0) {
    if (level != 0) state = state.apply(state.next_entry(clock, {}, {}, level)).value();
    commit({OpenEvent{policy}, AddTrack{0}, AddTrack{1}, AddTrack{2}});
    publish_round();
    Master master;
    for (TrackId id = 0; id < 3; ++id) {
      master.variants.push_back(
          {.track = id, .bandwidth = (id + 1) * 1'000'000UL, .groups = {{GroupType::kAudio, "a"}}});
    }
    commit({SetMaster{master}});
  }

  using What = decltype(Change::what);
  Result<State> attempt(const std::vector<What>& whats) const {
    std::vector<Change> changes;
    changes.reserve(whats.size());
    for (const What& what : whats) changes.push_back({"match", what});
    return state.apply(state.next_entry(clock, {}, changes));
  }
  void commit(const std::vector<What>& whats) { state = attempt(whats).value(); }

  AddSegment next_segment(TrackId track, Duration duration = 2s) const {
    const Number number = event().tracks[track]->next;
    AddSegment segment{track, number, object_of(fmt::format("{}/{}", track, number)), duration,
                       WallTime(number * 2s)};
    segment.placement.discontinuity_sequence = discontinuity_sequence;
    return segment;
  }
  void publish_round() {
    clock += 2s;
    for (TrackId id = 0; id < 3; ++id) commit({next_segment(id)});
  }
  void expire() { state = state.apply(state.next_entry(clock, {}, due_expiry(state, clock))).value(); }

  const Event& event() const { return state.channel("match")->newest(); }
  std::string playlist(const View& view, bool delta = false) const {
    return write_media_playlist(event(), view, delta);
  }
  std::string name(TrackId track, Number number) const {
    return ObjectName::of(track, number, shown_at(event(), track, number).object).text();
  }

  State state;
  StreamClock clock{};
  std::uint64_t discontinuity_sequence = 0;  // Of the segments to come.
};

}  // namespace tidewave::timeline
