// A range of time gives what was broadcast then, in the renditions of that time.
#include <gmock/gmock.h>

#include "manifest/clip_master.h"
#include "manifest/mpd_fixture.h"

namespace tidewave::timeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// One variant and its sound. Media time zero of the first run is published at kKickOff.
class Clips : public testing::Test {
 protected:
  static constexpr WallTime kKickOff{1'000'000'000s};
  static constexpr TrackId kVideo = 0;
  static constexpr TrackId kAudio = 1;
  struct Feed {
    bool is_video = false;
    Duration length = 2s;
    Duration lag{};
    bool has_stopped = false;
    Duration time{};
    Duration held_back{};  // So much of the next segment's media goes into the one after it.
    Duration carried{};
  };

  Clips() { commit(OpenEvent{{.retention = 1h}}); }

  const Event& event() const { return state.channel("match")->newest(); }
  void commit(const Broadcast::What& what) {
    const WallTime wall = kKickOff + now + leaders_error;
    state = state.apply(state.next_entry(now - without_leader, wall, {{"match", what}})).value();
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
    return part ? manifest::write_mpd(part->event, manifest::replay_presentation(part->event)) : "";
  }

  State state;
  TestArchive archive;
  std::vector<Feed> feeds{{true}, {false}};
  Duration now{};
  Duration began{};
  Duration without_leader{};
  Duration leaders_error{};
  std::optional<Duration> encoders_error = 0s;  // None: it sends no dates.
  std::uint64_t run = 0;
};

TEST_F(Clips, KeepTheRenditionsOfTheirTime) {
  run_for(20s);
  restart();
  feeds = {{.is_video = true, .has_stopped = true}, {.has_stopped = true}, {true}, {false}};
  run_for(2s);
  offer({2, 3});
  for (const Duration more : {20s, 600s}) {
    run_for(more);
    EXPECT_THAT(offered(manifest::clip_master, 2s, 20s), ElementsAre(0, 1));
    EXPECT_THAT(offered(manifest::clip_master, 20s, 22s), ElementsAre(2, 3));
    EXPECT_THAT(offered(manifest::whole_clip_master, 2s, 30s), ElementsAre(0, 1, 2, 3));
    EXPECT_THAT(mpd(2s, 30s), HasSubstr("Duration=\"PT28.0"));
  }
}

TEST_F(Clips, OfferPlayersNoVariantThatLacksTheirBeginning) {
  run_for(20s);
  feeds.push_back({.is_video = true, .time = 20s});
  run_for(2s);
  offer({0, 1, 2});
  run_for(20s);
  EXPECT_THAT(offered(manifest::clip_master, 0s, 1h), ElementsAre(0, 1));
  EXPECT_THAT(offered(manifest::whole_clip_master, 0s, 40s), ElementsAre(0, 1, 2));
  EXPECT_THAT(offered(manifest::whole_clip_master, 0s, 10s), ElementsAre(0, 1));
  EXPECT_THAT(offered(manifest::clip_master, 24s, 1h), ElementsAre(0, 1, 2));
}

TEST_F(Clips, OfferAVariantWithTheSoundThatItHadForMostOfThem) {
  const auto play = [&](const std::vector<TrackId>& tracks, Duration span) {
    restart();
    feeds[kAudio].has_stopped = tracks.size() == 1;
    run_for(2s);
    offer(tracks);
    run_for(span - 2s);
  };
  run_for(30s);
  play({kVideo}, 6s);
  play({kVideo, kAudio}, 30s);
  play({kVideo}, 100s);
  EXPECT_THAT(offered(manifest::clip_master, 0s, 66s), ElementsAre(kVideo, kAudio));
  EXPECT_THAT(offered(manifest::clip_master, 32s, 66s), ElementsAre(kVideo, kAudio));
  EXPECT_THAT(offered(manifest::clip_master, 60s, 160s), ElementsAre(kVideo));
  const Clip clip = clip_of(event(), range(0s, 66s), archive.source()).value_or(Clip());
  EXPECT_EQ(manifest::clip_master(event(), clip).variants.size(), 1);
}

TEST_F(Clips, WithoutDatesTakeALongSegmentForNoJumpOfTheClock) {
  encoders_error.reset();
  run_for(10s);
  for (const Duration length : {14s, 2s}) {
    for (Feed& feed : feeds) feed.length = length;
    run_for(14s);
  }
  EXPECT_EQ(listed(11s, 12s), "5-5. 5-5.");
  EXPECT_EQ(listed(26s, 30s), "7-8. 7-8.");
}

// So ffmpeg writes fMP4 when the feed's sound drops out.
TEST_F(Clips, HaveTheirSoundThoughItIsInTheSegmentAfterItsTime) {
  run_for(10s);
  feeds[kAudio].length = 5500ms;
  feeds[kAudio].held_back = 5s;
  run_for(5500ms);
  EXPECT_EQ(progress_of(event(), range(10s, 14s)), Progress::kSettling);
  feeds[kAudio].length = 500ms;
  run_for(2s);
  EXPECT_EQ(listed(10s, 14s), "5-6. 5-6.");
  EXPECT_THAT(mpd(10s, 14s), HasSubstr("Duration=\"PT4.0"));
}

TEST_F(Clips, AreWholeThoughABackupHadAWrongClock) {
  for (const Duration error : {0s, 120s, 0s, -3600s, 0s}) {
    encoders_error = error;
    run_for(8s);
    restart();
  }
  EXPECT_EQ(listed(0s, 38s), "0-18. 0-18.");
  EXPECT_EQ(listed(10s, 14s), "5-6. 5-6.");
  EXPECT_EQ(listed(26s, 30s), "13-14. 13-14.");
}

TEST_F(Clips, GoByTheRightClockOnceAnEncoderHasIt) {
  encoders_error = 2h;
  run_for(8s);
  restart();
  encoders_error = 0s;
  run_for(8s);
  EXPECT_EQ(listed(10s, 14s), "5-6. 5-6.");
  EXPECT_EQ(progress_of(event(), range(10s, 1h)), Progress::kOnAir);
}

TEST_F(Clips, WithoutDatesAreWholeThoughALeaderHadAWrongClock) {
  encoders_error.reset();
  for (const Duration error : std::vector<Duration>{0s, 1min, 0s, 48h, -48h, 0s}) {
    leaders_error = error;
    run_for(8s);
  }
  EXPECT_EQ(listed(0s, 46s), "0-22. 0-22.");
  EXPECT_EQ(listed(26s, 24h), "13-23 13-23");
}

TEST_F(Clips, WithoutDatesFollowAClockThatWasSetRight) {
  encoders_error.reset();
  leaders_error = 48h;
  run_for(10s);
  leaders_error = 0s;
  run_for(90s);
  EXPECT_EQ(listed(80s, 90s), "40-44. 40-44.");
}

TEST_F(Clips, WithoutDatesKeepTheirTimesAfterAnOutageOfTheOrigins) {
  encoders_error.reset();
  run_for(100s);
  now += without_leader = 60s;
  run_for(20s);
  EXPECT_EQ(listed(170s, 174s), "85-86. 85-86.");
  now += 60s;
  without_leader += 60s;
  restart();
  run_for(20s);
  EXPECT_EQ(listed(250s, 254s), "95-96. 95-96.");
}

TEST_F(Clips, BeginTheirSoundWithTheirPictures) {
  feeds[kAudio].time = 16ms;
  run_for(20s);
  EXPECT_EQ(listed(4s, 12s), "2-5. 2-5.");
}

TEST_F(Clips, AreOverOnlyWhenSoundThatLagsHasCome) {
  encoders_error.reset();
  feeds[kAudio].lag = 5s;
  run_for(20s);
  EXPECT_EQ(listed(16s, 20s), "8-9. none");
  EXPECT_THAT(offered(manifest::clip_master, 16s, 20s), ElementsAre(0, 1));
  EXPECT_EQ(progress_of(event(), range(16s, 20s)), Progress::kSettling);
  EXPECT_TRUE(manifest::may_list(event(), kAudio, range(16s, 20s), archive.source()));
  EXPECT_EQ(mpd(10s, 20s), "");
  run_for(5s);
  EXPECT_EQ(listed(16s, 20s), "8-9. 8-9.");
  EXPECT_THAT(mpd(10s, 20s), HasSubstr("Duration=\"PT10.0"));
}

TEST_F(Clips, WithoutDatesEndInARenditionThatHasStopped) {
  encoders_error.reset();
  run_for(10s);
  feeds[kAudio].has_stopped = true;
  run_for(30s);
  EXPECT_EQ(listed(6s, 16s), "3-7. 3-7.");
}

TEST_F(Clips, HaveTheirSoundInDashWhateverPageItIsIn) {
  feeds[kAudio].length = 6s;
  run_for(20min);
  for (Duration start = 0s; start < 19min; start += 20s)
    ASSERT_THAT(mpd(start, start + 12s), AllOf(HasSubstr("Duration=\"PT12.0"), HasSubstr("audio/mp4")));
}

TEST_F(Clips, DropAGapWithTheSegmentThatWasRepeatedForIt) {
  run_for(64s);
  feeds[kAudio].has_stopped = true;
  run_for(2s);
  feeds[kAudio].has_stopped = false;
  run_for(234s);
  commit(ForgetPages{event().id, 1});
  EXPECT_EQ(listed(0s, 1h), "32-149 33-149");
  EXPECT_EQ(event().expired_until, kKickOff + 64s);
}

}  // namespace
}  // namespace tidewave::timeline
