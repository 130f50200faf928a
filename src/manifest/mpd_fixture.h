// For tests: an fMP4 broadcast with variants of 1, 2 and 3 Mbit/s, and two languages.
#pragma once

#include "manifest/mpd.h"
#include "timeline/archive_fixture.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {

class Fmp4Broadcast {
 public:
  using What = Broadcast::What;
  static constexpr TrackId kEnglish = 3;
  static constexpr TrackId kFrench = 4;
  static constexpr TrackId kTracks = 5;

  explicit Fmp4Broadcast(Policy policy = {}, bool is_dated = true) : is_dated(is_dated) {
    commit({OpenEvent{policy}, AddTrack{0}, AddTrack{1}, AddTrack{2}, AddTrack{3}, AddTrack{4}});
    publish();
    commit({SetMaster{
        {.alternatives = {{.track = kEnglish, .name = "English", .language = "en", .is_default = true},
                          {.track = kFrench, .name = "Français", .language = "fr"}},
         .variants = {{0, 1'000'000}, {1, 2'000'000}, {2, 3'000'000}}}}});
  }

  void commit(const std::vector<What>& whats) {
    std::vector<Change> changes;
    changes.reserve(whats.size());
    for (const What& what : whats) changes.push_back({"match", what});
    state = state.apply(state.next_entry(clock, WallTime(1000s + clock), changes)).value();
  }

  // Audio is cut at whole frames, as AAC is.
  AddSegment next_segment(TrackId track) const {
    const Number number = event().tracks[track]->next;
    const auto run = std::prev(std::ranges::upper_bound(restarts, number));
    const auto nth = static_cast<std::int64_t>(number - *run);
    AddSegment segment{track, number, object_of(fmt::format("{}/{}", track, number), Format::kMp4), 2s,
                       is_dated ? std::optional(WallTime(number * 2s)) : std::nullopt};
    segment.placement = {.discontinuity_sequence = static_cast<Number>(run - restarts.begin()),
                         .start = nth * 2s};
    segment.decoding.init = object_of(fmt::format("init {}", track), Format::kInit);
    if (track < kEnglish) {
      segment.decoding.streams = {{media::Kind::kVideo, "avc1.64001f", 640, 360}};
      segment.timing = {nth * 180'000, 180'000, 90'000};
    } else {
      const auto cut = [](std::int64_t at) { return (at * 96'000 + 1023) / 1024 * 1024; };
      segment.decoding.streams = {{media::Kind::kAudio, "mp4a.40.2", 0, 0, 48'000, 2}};
      segment.timing = {cut(nth), static_cast<std::uint32_t>(cut(nth + 1) - cut(nth)), 48'000};
    }
    return segment;
  }
  AddStandIn next_gap(TrackId track) const {
    const AddSegment lost = next_segment(track);
    return {.track = track, .number = lost.number, .duration = 2s, .placement = lost.placement};
  }

  void publish(int rounds = 1, const std::function<void(AddSegment&)>& change = {}) {
    for (; rounds > 0; --rounds) {
      clock += 2s;
      for (TrackId track = 0; track < kTracks; ++track) {
        AddSegment segment = next_segment(track);
        if (change) change(segment);
        commit({segment});
      }
    }
  }
  void restart() { restarts.push_back(event().frontier()); }
  void seal() {
    while (const auto due = archive.next_seal(state, event())) commit({*due});
  }
  void expire() { state = state.apply(state.next_entry(clock, {}, due_expiry(state, clock))).value(); }

  const Event& event() const { return state.channel("match")->newest(); }
  manifest::Presentation live(std::string_view site = "north", std::uint32_t asn = 0) const {
    return manifest::live_presentation(state, event(), site, asn);
  }
  std::string mpd(std::string_view site = "north") const { return manifest::write_mpd(event(), live(site)); }

  bool is_dated;
  State state;
  StreamClock clock{};
  TestArchive archive;
  std::vector<Number> restarts{0};  // The numbers at which timestamps begin again.
};

}  // namespace tidewave::timeline
