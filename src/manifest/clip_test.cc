// A range of time gives what was broadcast then, in the renditions of that time.
#include <gmock/gmock.h>

#include "manifest/paced_broadcast_fixture.h"
#include "support/known_issue.h"

namespace tidewave::timeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Clips : public testing::Test, public PacedBroadcast {};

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

// UndefinedBehaviorSanitizer watches the sums.
TEST_F(Clips, ThatBeginAheadOfLiveAndHaveNoEndAreNotFoundYet) {
  run_for(20s);
  EXPECT_FALSE(clip_of(event(), {range(30s, 40s).start, WallTime::max()}, archive.source()));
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

TEST_F(Clips, CountAnOutageBeforeAWrongClockFromTheVariantThatWasOnTime) {
  feeds.push_back({.is_video = true, .lag = 1500ms});
  run_for(4s);
  offer({0, 1, 2});
  run_for(5500ms);
  now += 4500ms;
  encoders_error = 1h;
  restart();
  run_for(12s);
  EXPECT_EQ(listed(16s, 20s), "5-6. 5-6. 5-6.");
}

TEST_F(Clips, DoubtAWrongClockWhoseFirstPicturesAreLost) {
  run_for(8s);
  encoders_error = 1h;
  restart();
  now += 2s;
  publish(kAudio);
  feeds[kVideo].has_stopped = true;
  publish(kVideo);
  feeds[kVideo].has_stopped = false;
  run_for(12s);
  EXPECT_EQ(listed(12s, 16s), "6-7. 6-7.");
}

TEST_F(Clips, HaveTheirPartOfALongSegmentInDashThoughAGapMadeTheCut) {
  feeds.push_back({.is_video = true});
  run_for(4s);
  offer({0, 1, 2});
  feeds[2].has_stopped = true;
  run_for(6s);
  feeds[kVideo].length = 10s;
  run_for(10s);
  feeds[kVideo].length = 2s;
  run_for(10s);
  EXPECT_THAT(mpd(8s, 12s), AllOf(HasSubstr("Duration=\"PT4.0"), HasSubstr("audio/mp4")));
  EXPECT_THAT(mpd(16s, 22s), AllOf(HasSubstr("Duration=\"PT6.0"), HasSubstr("audio/mp4")));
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

TEST_F(Clips, OfUnderASecondLackOnlySoundThatWasLost) {
  encoders_error.reset();
  feeds[kAudio].length = 6100ms;
  run_for(14s);
  feeds[kAudio].has_stopped = true;
  run_for(6s);
  feeds[kAudio].has_stopped = false;
  run_for(20s);
  // The sound from 12.2 to 18.3 s is lost.
  EXPECT_EQ(listed(11s, 11400ms), "5-5. 1-1.");
  EXPECT_EQ(listed(15s, 15400ms), "7-7. 2-2.");
  EXPECT_EQ(listed(19s, 19400ms), "9-9. 2-3.");
  EXPECT_THAT(mpd(11s, 11400ms), HasSubstr("audio/mp4"));
  EXPECT_THAT(mpd(15s, 15400ms), AllOf(HasSubstr("video/mp4"), Not(HasSubstr("audio/mp4"))));
  EXPECT_THAT(mpd(21s, 21400ms), HasSubstr("audio/mp4"));
  EXPECT_THAT(mpd(19s, 19400ms), HasSubstr("audio/mp4"));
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
