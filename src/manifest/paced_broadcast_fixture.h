// For tests: a broadcast whose segments are published as their time passes, so that it is known what was on
// air when.
#pragma once

#include "manifest/clip_master.h"
#include "manifest/mpd.h"
#include "timeline/air_time.h"
#include "timeline/archive_fixture.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {

// One variant and its sound. Media time zero of the first run is published at kKickOff.
class PacedBroadcast {
 public:
  static constexpr WallTime kKickOff{1'000'000'000s};
  static constexpr TrackId kVideo = 0;
  static constexpr TrackId kAudio = 1;
  struct Span {
    Duration start{};
    Duration end{};
  };
  struct Feed {
    bool is_video = false;
    Duration length = 2s;
    Duration lag{};
    bool has_stopped = false;
    Duration time{};
    Duration held_back{};  // So much of the next segment's media goes into the one after it.
    Duration carried{};
  };

  PacedBroadcast() { commit(OpenEvent{{.retention = 1h}}); }

  const Event& event() const { return state.channel("match")->newest(); }
  // No sender tells when it had a segment.
  void commit(Broadcast::What what) {
    const ClockReadings clocks{now - without_leader, now, kKickOff + now + leaders_error};
    if (auto* segment = std::get_if<AddSegment>(&what))
      segment->aired = air_time(event(), *segment, now, clocks, air_clock);
    if (auto* gap = std::get_if<AddStandIn>(&what)) gap->aired = air_time(event(), *gap, clocks);
    state = state.apply(state.next_entry(clocks.stream, clocks.wall, {{"match", what}})).value();
  }

  void offer(const std::vector<TrackId>& tracks) {
    Master master;
    for (const TrackId id : tracks) {
      if (feeds[id].is_video) {
        master.variants.push_back({.track = id, .bandwidth = 1000, .groups = {{GroupType::kAudio, "a"}}});
      } else {
        master.alternatives.push_back({.track = id, .group = "a", .name = "English"});
      }
    }
    for (Variant& variant : master.variants) {
      if (master.alternatives.empty()) variant.groups.clear();
    }
    commit(SetMaster{master});
  }

  void publish(TrackId id) {
    Feed& feed = feeds[id];
    if (id == event().tracks.size()) commit(AddTrack{id});
    const Number number = event().tracks[id]->next;
    const Duration start = std::exchange(feed.time, feed.time + feed.length);
    const Placement placement{.family = id, .discontinuity_sequence = run, .start = start};
    if (feed.has_stopped)
      return commit(
          AddStandIn{.track = id, .number = number, .duration = feed.length, .placement = placement});
    AddSegment segment{id, number, object_of(fmt::format("{}/{}", id, number), Format::kMp4), feed.length};
    segment.placement = placement;
    const Duration held = feed.carried + feed.length - feed.held_back;
    segment.timing = {(start - feed.carried) / 1ms, static_cast<std::uint32_t>(held / 1ms), 1000};
    feed.carried = std::exchange(feed.held_back, 0s);
    segment.decoding.init = object_of(std::to_string(id), Format::kInit);
    segment.decoding.streams = {feed.is_video ? media::Stream{media::Kind::kVideo, "avc1.64001f"}
                                              : media::Stream{media::Kind::kAudio, "mp4a.40.2"}};
    if (encoders_error) segment.date = kKickOff + began + start + *encoders_error;
    on_air[id][number] = {began + start, began + feed.time};
    commit(segment);
  }

  void run_for(Duration span) {
    for (const Duration end = now + span; now < end;) {
      now += 500ms;
      for (TrackId id = 0; std::size_t{id} < feeds.size(); ++id) {
        while (began + feeds[id].time + feeds[id].length + feeds[id].lag <= now) publish(id);
      }
      if (!event().master && event().tracks.size() > kAudio) offer({kVideo, kAudio});
      while (const auto due = archive.next_seal(state, event())) commit(*due);
    }
  }

  void restart() {
    ++run;
    began = now;
    for (Feed& feed : feeds) feed.time = 0s;
  }

  static TimeRange range(Duration start, Duration end) { return {kKickOff + start, kKickOff + end}; }

  // Of each track's playlist: "<first>-<last>", with a dot if it has ended.
  std::string listed(Duration start, Duration end) {
    std::vector<std::string> all;
    for (TrackId id = 0; std::size_t{id} < feeds.size(); ++id) {
      const auto part = manifest::excerpt_for(event(), {.track = id}, range(start, end), archive.source());
      const auto bounds = part ? part->view.bounds : std::nullopt;
      all.push_back(
          bounds ? fmt::format("{}-{}{}", bounds->first, bounds->next - 1, bounds->is_closed ? "." : "")
                 : "none");
    }
    return fmt::format("{}", fmt::join(all, " "));
  }

  std::vector<TrackId> offered(decltype(manifest::clip_master) make, Duration start, Duration end) {
    const std::optional<Clip> clip = clip_of(event(), range(start, end), archive.source());
    const Master master = clip ? make(event(), *clip) : Master();
    std::vector<TrackId> tracks;
    for (TrackId id = 0; std::size_t{id} < feeds.size(); ++id) {
      if (master.names(id)) tracks.push_back(id);
    }
    return tracks;
  }

  std::string mpd(Duration start, Duration end) {
    const auto part = manifest::replay_excerpt(event(), range(start, end), archive.source());
    return part ? manifest::write_mpd(part->event, manifest::replay_presentation(*part)) : "";
  }

  State state;
  TestArchive archive;
  AirClock air_clock;
  std::vector<Feed> feeds{{true}, {false}};
  Duration now{};
  Duration began{};
  Duration without_leader{};
  Duration leaders_error{};
  std::optional<Duration> encoders_error = 0s;  // None: it sends no dates.
  std::uint64_t run = 0;
  std::map<TrackId, std::map<Number, Span>> on_air;  // Of each segment, by a right clock.
};

}  // namespace tidewave::timeline
