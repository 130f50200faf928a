// What viewers get of a segment whose sample has swallowed a hole.
#include <numeric>

#include "push/push_fixture.h"
#include "support/damaged_segments.h"
#include "support/known_issue.h"

namespace tidewave::push {
namespace {

using segments::fmp4_frames;
using segments::frames_of;

class PushMends : public testing::Test, public PushRig {
 protected:
  // Four segments of 2 s, of which the third holds a leap of 60 s. Gives what the origins should serve.
  std::vector<std::string> send_leap(std::string_view key_tag) {
    put("init.mp4", segments::fmp4_init({}));
    std::string text =
        fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n{}", key_tag);
    std::vector<std::string> wanted;
    for (int number = 0; number < 4; ++number) {
      wait(2s + (number == 2 ? pause : 0s));
      const segments::Clip clip{.start = number * 2s + (number > 2 ? 60s : 0s)};
      const Duration leap = number == 2 ? 60s : 0s;
      put(fmt::format("{}.m4s", number), fmp4_frames(clip, {frames_of(2s, leap, 1s)}));
      put("v.m3u8", text += fmt::format("#EXTINF:{},\n{}.m4s\n", (2s + leap) / 1s, number));
      wanted.push_back(fmp4_frames(clip, {frames_of(2s)}));
    }
    EXPECT_EQ(loss(), "");
    return wanted;
  }

  void expect_served(const std::vector<std::string>& wanted) {
    for (std::size_t origin = 0; origin < 3; ++origin) {
      const timeline::Track& track = *event(origin).tracks.at(0);
      ASSERT_EQ(track.next, wanted.size());
      for (timeline::Number number = 0; number < track.next; ++number) {
        EXPECT_EQ(track.at(number).object.digest, Digest::of(wanted[number])) << number;
        EXPECT_EQ(track.at(number).duration, 2s) << number;
        EXPECT_EQ(track.at(number).breaks, number == 3) << number;
      }
    }
    EXPECT_THAT(reports, testing::Contains(testing::HasSubstr("a hole or a leap")));
  }

  Duration pause{};  // So much of the leap takes time.
};

TEST_F(PushMends, ALeapBeforeItsChecksumIsFixed) {
  expect_served(send_leap(""));
  EXPECT_EQ(event(0).tracks.at(0)->at(2).after_hole, 0s);
}

TEST_F(PushMends, AHoleAndSaysHowMuchOfTheSegmentFollowsIt) {
  pause = 5s;
  expect_served(send_leap(""));
  const timeline::Slot& slot = event(0).tracks.at(0)->at(2);
  EXPECT_EQ(slot.after_hole, 960ms);
  EXPECT_EQ(slot.markers, nullptr);
}

TEST_F(PushMends, ALeapInEncryptedSamples) {
  expect_served(send_leap(
      "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://key\",KEYFORMAT=\"com.apple.streamingkeydelivery\"\n"));
}

// Pictures and sound in renditions of their own, as Shaka Packager sends them.
class PushWithSound : public testing::Test, public PushRig {
 protected:
  PushWithSound() { begin_encoder(); }

  void begin_encoder() {
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
        "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n");
    for (const char* name : {"v", "a"}) {
      put(fmt::format("{}.mp4", name), segments::fmp4_init(clip_of(name, 0s)));
      playlists_[name] = {fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"{}.mp4\"\n", name),
                          0};
    }
  }

  segments::Clip clip_of(std::string_view name, Duration start) const {
    return {.codecs = {name == "v" ? segments::Codec::kH264 : segments::Codec::kAac},
            .start = start,
            .payload = payload};
  }

  // Its playlist keeps every entry.
  Digest send(const std::string& name, Duration start, const segments::Frames& frames = frames_of(2s)) {
    auto& [text, count] = playlists_.at(name);
    const std::string path = fmt::format("{}{}.m4s", name, count++);
    const std::string segment = fmp4_frames(clip_of(name, start), {frames});
    put(path, segment);
    const Duration length = std::reduce(frames.begin(), frames.end());
    put(name + ".m3u8", text += fmt::format("#EXTINF:{},\n{}\n", to_seconds(length), path));
    return Digest::of(segment);
  }

  // The sound is cut a second after the pictures.
  void play(Duration from, Duration to) {
    for (Duration start = from; start < to; start += 2s) {
      wait(1s);
      send("a", start - 1s);
      wait(1s);
      send("v", start);
    }
  }

  // The sound comes first.
  static constexpr timeline::TrackId kVideo = 1;

  const timeline::Track& video() { return *event().tracks.at(kVideo); }
  // Null if it lists no such segment.
  const timeline::Slot* video_slot(const Digest& digest) {
    const timeline::Track& track = video();
    for (timeline::Number number = track.first; number < track.next; ++number) {
      if (track.at(number).object.digest == digest) return &track.at(number);
    }
    return nullptr;
  }
  Digest whole_video(Duration start, Duration length = 2s) const {
    return Digest::of(fmp4_frames(clip_of("v", start), {frames_of(length)}));
  }

  std::string payload = "first";

 private:
  std::map<std::string, std::pair<std::string, int>> playlists_{{"v", {}}, {"a", {}}};
};

TEST_F(PushWithSound, LeavesAStillPictureWhoseSoundComesAfterIt) {
  play(2s, 10s);
  wait(1s);
  send("a", 9s);
  wait(2s);
  send("a", 11s);
  wait(1s);
  const Digest still = send("v", 10s, frames_of(2400ms, 1600ms, 2200ms));
  play(14s, 20s);
  EXPECT_EQ(loss(), "");
  ASSERT_NE(video_slot(still), nullptr);
  EXPECT_EQ(video_slot(still)->duration, 4s);
  EXPECT_EQ(video().next, 8U);
}

TEST_F(PushWithSound, LeavesAStillPictureBesidePackedAudio) {
  std::string text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
  Digest still;
  for (Duration start = 2s; start < 20s; start += 2s) {
    wait(2s);
    const std::string path = fmt::format("a{}.aac", start / 1s);
    put(path, segments::packed_audio(clip_of("a", start)));
    put("a.m3u8", text += fmt::format("#EXTINF:2,\n{}\n", path));
    if (start == 12s) still = send("v", 10s, frames_of(2400ms, 1600ms, 2200ms));
    if (start < 10s || start > 12s) send("v", start);
  }
  wait(1s);
  ASSERT_NE(video_slot(whole_video(18s)), nullptr);
  EXPECT_KNOWN_ISSUE("still-beside-packed-audio", video_slot(still) != nullptr, true, false);
}

TEST_F(PushWithSound, MendsAHoleOnceItsSoundIsOverdue) {
  play(2s, 10s);
  wait(1s);
  send("a", 9s);
  wait(5s);
  send("v", 10s, frames_of(2s, 4s, 1200ms));
  wait(1100ms);
  EXPECT_NE(video_slot(whole_video(10s)), nullptr);
}

TEST_F(PushWithSound, DoesNotTakeItsWaitForSoundForAPauseOfTheInput) {
  play(2s, 10s);
  wait(1s);
  send("a", 9s);
  wait(1s);
  send("v", 10s, frames_of(2s, 60s, 1200ms));
  wait(1100ms);
  ASSERT_NE(video_slot(whole_video(10s)), nullptr);
  EXPECT_EQ(video_slot(whole_video(10s))->after_hole, 0s);
}

TEST_F(PushWithSound, ForgetsTheSoundOfAnEncoderThatAScriptHasRestarted) {
  play(2s, 30s);
  payload = "second";
  begin_encoder();
  play(2s, 6s);
  wait(1s);
  send("a", 5s);
  wait(1s);
  send("v", 6s, frames_of(2s, 10s, 1s));
  play(18s, 24s);
  EXPECT_EQ(loss(), "");
  EXPECT_NE(video_slot(whole_video(6s)), nullptr);
}

TEST_F(PushWithSound, DeliversWhatItHoldsThoughItsPlaylistsListWhatItHasDropped) {
  play(2s, 10s);
  wait(100ms);
  for (const std::size_t origin : {0, 1, 2}) cut_off(origin);
  play(10s, 50s + kSpoolTime);
  trio.world.heal();
  play(50s + kSpoolTime, 150s + kSpoolTime);
  EXPECT_FALSE(drain());
  std::multiset<Digest> listed;
  for (const timeline::TrackId id : {0, 1}) {
    for (const timeline::Slot& slot : slots(id, 0)) listed.insert(slot.object.digest);
  }
  for (Duration start = 60s; start < 150s + kSpoolTime; start += 2s) {
    ASSERT_EQ(listed.count(whole_video(start)), 1U) << to_seconds(start);
    ASSERT_EQ(listed.count(Digest::of(fmp4_frames(clip_of("a", start - 1s), {frames_of(2s)}))), 1U)
        << to_seconds(start);
  }
}

}  // namespace
}  // namespace tidewave::push
