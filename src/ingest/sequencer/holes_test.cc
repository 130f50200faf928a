// Holes and leaps in a packager's input, from senders that do not mend them. The figures are those that Shaka
// Packager and ffmpeg write.
#include <gmock/gmock.h>

#include "manifest/mpd.h"
#include "support/damaged_segments.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "timeline/gaps.h"
#include "timeline/intervals.h"

namespace tidewave::ingest {
namespace {

using segments::Codec;
using segments::Frames;
using segments::frames_of;
using testing::HasSubstr;
using testing::Not;

class Holes : public testing::Test, public Rig {
 protected:
  struct Cut {
    Duration start{};  // By its timestamps.
    Frames frames;
    Duration stated{};
    Duration first_offset{};
  };

  // A name's first letter is its kind: v, a, or m for both in one.
  void send_at(Duration time, const std::string& name, const Cut& cut, const Frames& sound = {}) {
    segments::Clip clip{
        .codecs = {name[0] == 'a' ? sound_codec : Codec::kH264}, .start = cut.start, .payload = name};
    std::vector<Frames> tracks{cut.frames};
    if (name[0] == 'm') {
      clip.codecs.push_back(Codec::kAac);
      tracks.push_back(sound.empty() ? cut.frames : sound);
    }
    std::string& text = playlists_[channel + name];
    if (text.empty()) {
      text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
      if (is_mp4) text += fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", name);
      if (is_mp4) put(name + ".mp4", segments::fmp4_init(clip));
    }
    const std::string file = fmt::format("{}-{}.{}", name, text.size(), is_mp4 ? "m4s" : "ts");
    text += fmt::format("#EXTINF:{:.3f},\n{}\n", to_seconds(cut.stated), file);
    const std::string bytes =
        is_mp4 ? segments::fmp4_frames(clip, tracks, cut.first_offset) : segments::ts_frames(clip, tracks);
    world.schedule(time, [=, this] {
      replies_.push_back(start_put(file, bytes));
      replies_.push_back(start_put(name + ".m3u8", text));
    });
    last_ = std::max(last_, time);
  }
  // One of s.m3u8.
  void send_subtitles_at(Duration time, Duration stated) {
    std::string& text = playlists_[channel + "s"];
    if (text.empty()) text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
    const std::string file = fmt::format("s-{}.vtt", text.size());
    text += fmt::format("#EXTINF:{:.3f},\n{}\n", to_seconds(stated), file);
    world.schedule(time, [=, this] {
      replies_.push_back(start_put(file, "WEBVTT\n\nNOTE " + file));
      replies_.push_back(start_put("s.m3u8", text));
    });
  }
  // Segments of 2 s with timestamps from `start`. The first is sent at `time`.
  void send_plain(Duration time, const std::string& name, Duration start, int count) {
    for (int nth = 0; nth < count; ++nth)
      send_at(time + nth * 2s, name, {start + nth * 2s, frames_of(2s), 2s});
  }
  void begin(const std::string& name,
             std::string_view variants = "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n") {
    channel = name;
    put("master.m3u8",
        fmt::format("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n{}",
                    variants));
  }
  // With new numbers and timestamps.
  void restart() {
    playlists_.clear();
    replies_.clear();
    last_ = 0s;
    ++start_number;
    begin(channel);
  }
  void play() {
    wait(std::exchange(last_, 0s) + 5s);
    for (const auto& reply : std::exchange(replies_, {})) EXPECT_LT(reply->response.status, 300) << channel;
  }

  const timeline::Track& track(const std::string& name) const {
    return *event().tracks.at(
        publisher.ledger().notes().tables().programs.at(channel + "/").tracks.at(name + ".m3u8").id);
  }
  // Each entry's first timestamp and listed length, with "|" for a discontinuity.
  std::string outline(const std::string& name) const {
    std::vector<std::string> words;
    for (Number number = track(name).first; number < track(name).next; ++number) {
      const timeline::Slot& slot = track(name).at(number);
      const auto rounded = [](Duration time) { return std::round(to_seconds(time) * 100) / 100; };
      const bool is_own = slot.kind == timeline::Slot::Kind::kSegment;
      words.push_back(fmt::format("{}{}+{}", slot.breaks ? "| " : "",
                                  is_own ? fmt::format("{}", rounded(slot.timing.start_time())) : "filler",
                                  rounded(slot.listed_duration() + slot.padding)));
    }
    return fmt::format("{}", fmt::join(words, " "));
  }
  // How far run time is behind the track's timestamps.
  double offset(const std::string& name) const {
    return to_seconds(track(name).newest().timing.start_time() - track(name).newest().placement.start);
  }
  bool advises_push() const { return std::ranges::count(publisher.notices, Notice::Kind::kLongSample) > 0; }

  // Shaka Packager's input lacks `hole` from 9 s on. `paused` is how long that takes.
  void play_shaka(Duration hole, Duration paused, Duration audio_lag) {
    send_plain(2s, "v", 0s, 4);
    send_at(10s + paused, "v", {8s, frames_of(2s, hole, 1s), 2s + hole});
    send_plain(12s + paused, "v", 10s + hole, 3);
    send_plain(2s + audio_lag, "a", 0s, 4);
    send_at(9s + paused + audio_lag, "a", {8s, frames_of(1s), 1s});
    send_at(10s + paused + audio_lag, "a", {9s + hole, frames_of(1s), 1s});
    send_plain(12s + paused + audio_lag, "a", 10s + hole, 3);
    play();
  }

  // The sound lacks `hole` from 5 s on, and the pictures go on to 30 s.
  void play_without_sound(Duration hole) {
    send_plain(2s, "v", 0s, 15);
    send_plain(2s, "a", 0s, 2);
    send_at(5100ms, "a", {4s, frames_of(1s), 1s});
    send_plain(7s + hole, "a", 5s + hole, (27s - hole) / 2s);
    play();
  }
  // How many of the first 14 video segments DASH lacks.
  int lacking_in_dash() const {
    int lacking = 14;
    timeline::IntervalReader reader(event());
    while (const auto interval = reader.next())
      lacking -= !interval->members.empty() && interval->media_time() < 28s ? 1 : 0;
    return lacking;
  }

  bool is_mp4 = true;
  Codec sound_codec = Codec::kAac;

 private:
  std::map<std::string, std::string> playlists_;
  std::vector<std::shared_ptr<Reply>> replies_;
  Duration last_{};
};

TEST_F(Holes, AreOneDiscontinuityWhicheverRenditionReturnsFirst) {
  for (const bool mp4 : {true, false}) {
    is_mp4 = mp4;
    for (const int hole : {3, 7, 40, 3000}) {
      for (const Duration lag : {-300ms, 100ms, 1500ms, 2200ms}) {
        begin(fmt::format("{}-{}-{}", mp4, hole, lag / 1ms + 300));
        play_shaka(hole * 1s, hole < 60 ? hole * 1s : 0s, lag);
        EXPECT_THAT(outline("v"),
                    testing::MatchesRegex(fmt::format("[^|f]* 8\\+(2|1.9.) \\| {}\\+2[^|f]*", 10 + hole)))
            << channel;
        EXPECT_THAT(outline("a"),
                    testing::MatchesRegex(fmt::format("[^|f]* 8\\+1 \\| {}\\+1[^|f]*", 9 + hole)))
            << channel;
        EXPECT_NEAR(offset("v"), hole, 0.05) << channel;
        EXPECT_NEAR(offset("a"), hole, 0.05) << channel;
      }
    }
  }
}

TEST_F(Holes, LeaveAnMpdThatGoesOnFromWhatItHad) {
  for (const int hole : {2, 300}) {
    begin(fmt::format("of{}", hole));
    play_shaka(hole * 1s, hole < 60 ? hole * 1s : 0s, 0s);
    const manifest::Presentation live = manifest::live_presentation(state(), event(), "");
    EXPECT_EQ(live.periods.size(), 2) << channel;
    EXPECT_THAT(
        manifest::write_mpd(event(), live),
        testing::AllOf(HasSubstr(R"(<S t="0" d="180000" r=)"), Not(HasSubstr(R"( d="1"/>)")),
                       HasSubstr(fmt::format(R"(<S t="{}" d="180000" r="2"/>)", (10 + hole) * 90'000))));
  }
}

// ffmpeg cuts them with the pictures, and gives them the same false length.
TEST_F(Holes, AreLeftOutOfSubtitlesToo) {
  for (const Duration lag : {-50ms, 50ms, 1500ms}) {
    begin(fmt::format("lag{}", lag / 1ms + 50),
          "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"s\",URI=\"s.m3u8\"\n"
          "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\",SUBTITLES=\"s\"\nv.m3u8\n");
    for (int nth = 0; nth < 8; ++nth)
      send_subtitles_at(2s + nth * 2s + (nth < 4 ? 0s : 8s) + lag, nth == 4 ? 10s : 2s);
    play_shaka(8s, 8s, -100ms);
    EXPECT_THAT(outline("v") + outline("a") + outline("s"), Not(HasSubstr("filler"))) << channel;
    EXPECT_NEAR(offset("v"), 8, 0.05) << channel;
    EXPECT_NEAR(offset("a"), 8, 0.05) << channel;
    EXPECT_EQ(track("s").newest().placement.start, track("v").newest().placement.start) << channel;
    EXPECT_THAT(outline("s"), HasSubstr("0+2 0+2 0+2 0+2 0+2 | 0+2")) << channel;
  }
}

TEST_F(Holes, InThePicturesAloneAreNotListedTwiceHoweverLong) {
  for (const int still : {20, 34, 46, 90}) {
    begin(fmt::format("still{}", still));
    send_plain(2s, "a", 0s, 8 + still / 2);
    send_plain(2s, "v", 0s, 4);
    send_at(10100ms + still * 1s, "v", {8s, frames_of(2s, still * 1s, 1s), 2s + still * 1s});
    send_plain(12100ms + still * 1s, "v", 10s + still * 1s, 3);
    wait(20s + still * 1s);
    Duration listed{};
    for (Number number = 0; number < track("v").next; ++number)
      listed += track("v").at(number).listed_duration();
    EXPECT_EQ(listed, 16s + still * 1s) << outline("v");
    EXPECT_NEAR(offset("v"), 0, 0.01) << channel;
    if (still < 30) {
      EXPECT_THAT(outline("v"), HasSubstr("6+2 8+22 30+2"));
    } else {
      EXPECT_KNOWN_ISSUE("late-or-gone", outline("v"), HasSubstr(" 8+"), HasSubstr("6+2 filler+2"));
    }
  }
}

// Its EXTINF has the hole before the cut, and its samples have it after.
TEST_F(Holes, AtOneOfFfmpegsCutsGetTrueLengths) {
  begin("match");
  send_plain(2s, "v", 0s, 2);
  send_at(8s, "v", {4s, frames_of(1s), 4s});
  send_at(10s, "v", {5s, frames_of(2s, 3s), 2s});
  send_plain(12s, "v", 10s, 2);
  send_plain(2s, "a", 0s, 2);
  send_at(8s, "a", {4s, frames_of(1s), 4s});
  send_at(8100ms, "a", {5s, {3040ms}, 40ms});
  send_at(10s, "a", {8040ms, frames_of(1960ms), 1960ms, -3s});
  send_plain(12s, "a", 10s, 2);
  play();
  EXPECT_EQ(outline("v"), "0+2 2+2 4+1 5+2 | 10+2 12+2");
  EXPECT_EQ(outline("a"), "0+2 2+2 4+1 5+0.04 5.04+1.96 | 10+2 12+2");
  EXPECT_TRUE(advises_push());
}

TEST_F(Holes, ThatAreShortAreMadeUpForWithinTheTargetDuration) {
  begin("match");
  play_shaka(900ms, 900ms, 0s);
  EXPECT_EQ(outline("v"), "0+2 2+2 4+2 6+2 8+2.9 10.9+2 12.9+2 14.9+2");
  EXPECT_EQ(outline("a"), "0+2 2+2 4+2 6+2 8+1 9.9+1.9 10.9+2 12.9+2 14.9+2");
  EXPECT_FALSE(advises_push());

  begin("at-a-cut");
  send_plain(2s, "v", 0s, 6);
  send_plain(2s, "a", 0s, 2);
  send_plain(6900ms, "a", 4900ms, 3);
  play();
  EXPECT_EQ(outline("a"), "0+2 2+2 4.9+2.49 6.9+2.41 8.9+2");
}

TEST_F(Holes, OfOneFrameAddUp) {
  begin("match");
  send_plain(2s, "v", 0s, 7);
  for (int nth = 0; nth < 6; ++nth) send_plain(2s + nth * 2040ms, "a", nth * 2040ms, 1);
  play();
  EXPECT_EQ(outline("a"), "0+2 2.04+2 4.08+2 6.12+2.12 8.16+2 10.2+2");
}

TEST_F(Holes, InTheSoundAloneAreFilledWhereTheyLie) {
  for (const Duration hole : {1500ms, 4000ms, 9000ms}) {
    for (const Duration video_lag : {0ms, 1900ms}) {
      begin(fmt::format("of{}-{}", hole / 1ms, video_lag / 1ms));
      send_plain(2s + video_lag, "v", 0s, 10);
      send_plain(2s, "a", 0s, 2);
      send_at(4300ms + hole, "a", {4s + hole, frames_of(300ms), 300ms});
      send_plain(6300ms + hole, "a", 4300ms + hole, 9);
      play();
      EXPECT_THAT(outline("a"), testing::MatchesRegex("0\\+2 2\\+2 (filler[^ ]* )+[^|]*")) << channel;
      EXPECT_THAT(outline("v"), testing::MatchesRegex("[^|f]*")) << channel;
      EXPECT_NEAR(offset("a"), 0, 0.01) << channel;
    }
  }
}

TEST_F(Holes, InTheSoundAloneBecomeSilenceAndCostDashNoPicture) {
  const media::Reading init = media::read(segments::fmp4_init({.codecs = {Codec::kAac}}));
  for (Duration hole = 1120ms; hole < 21s; hole += 680ms) {
    begin(fmt::format("of{}", hole / 1ms));
    play_without_sound(hole);
    EXPECT_EQ(lacking_in_dash(), 0) << channel << ": " << outline("a");
    const timeline::Track& sound = track("a");
    for (Number number = sound.first + 1; number < sound.next; ++number) {
      const timeline::Slot& slot = sound.at(number);
      if (slot.kind == timeline::Slot::Kind::kSegment) continue;
      const timeline::Shown shown = shown_at(event(), slot.source, number, timeline::Repeats::kAlways);
      const auto body = gap_body(event(), timeline::ObjectName::of(slot.source, number, shown.object));
      ASSERT_TRUE(body && !shown.marked) << channel;
      EXPECT_EQ(Digest::of(*body), shown.object.digest) << channel;
      EXPECT_EQ(describe(media::read(*body), &init).timing, slot.timing) << channel;
      const media::Timing& before = sound.at(number - 1).timing;
      EXPECT_EQ(slot.timing.start, before.start + before.length) << channel;
      EXPECT_NEAR(to_seconds(slot.timing.start_time() - slot.placement.start), 0, 0.022) << channel;
    }
  }
}

TEST_F(Holes, CostDashNoPictureWhereTheSoundBreaksOffFirst) {
  begin("match");
  send_plain(2s, "v", 0s, 5);
  send_plain(12s, "v", 14s, 3);
  send_plain(2s, "a", 0s, 4);
  send_at(8500ms, "a", {8s, frames_of(400ms), 400ms});
  send_at(10s, "a", {12400ms, frames_of(1600ms), 1600ms});
  send_plain(12s, "a", 14s, 3);
  play();
  timeline::IntervalReader reader(event());
  std::vector<int> listed;
  while (const auto interval = reader.next()) {
    if (!interval->members.empty()) listed.push_back(static_cast<int>(interval->media_time() / 1s));
  }
  EXPECT_THAT(listed, testing::ElementsAre(0, 2, 4, 6, 8, 14, 16, 18)) << outline("a");
}

TEST_F(Holes, InAc3BecomeSilenceToo) {
  sound_codec = Codec::kAc3;
  begin("match");
  play_without_sound(8s);
  EXPECT_FALSE(shown_at(event(), track("a").at(3).source, 3).marked);
  EXPECT_EQ(track("a").at(3).timing.length % 1536, 0);
  EXPECT_EQ(lacking_in_dash(), 0);
}

TEST_F(Holes, InSoundOfAnotherCodecAreGaps) {
  sound_codec = Codec::kAc4;
  begin("match");
  play_without_sound(8s);
  EXPECT_TRUE(shown_at(event(), track("a").at(3).source, 3).marked);
  EXPECT_KNOWN_ISSUE("dash-without-sound", lacking_in_dash(), /*wanted=*/0, /*today=*/testing::Gt(0));
}

// ffmpeg counts the hole into one segment's EXTINF, and into the next one's first sample.
TEST_F(Holes, InFfmpegsSoundLeaveEachSegmentAtTheTimeOfItsMedia) {
  begin("match");
  send_plain(2s, "v", 0s, 5);
  send_plain(2s, "a", 0s, 2);
  send_at(6s, "a", {4s, frames_of(1s), 1800ms});
  send_at(6500ms, "a", {5s, frames_of(200ms, 800ms), 200ms});
  send_plain(8s, "a", 6s, 2);
  play();
  EXPECT_EQ(outline("a"), "0+2 2+2 4+1 5+1 6+2 8+2");
}

TEST_F(Holes, ThatDifferLeaveOutOnlyWhatAllRenditionsLack) {
  begin("match");
  send_plain(2s, "v", 0s, 6);
  send_plain(19s, "v", 17s, 4);
  send_plain(2s, "a", 0s, 3);
  send_plain(18900ms, "a", 17s, 4);
  play();
  EXPECT_EQ(outline("v"), "0+2 2+2 4+2 6+2 8+2 10+2 | 17+2 19+2 21+2 23+2");
  EXPECT_EQ(outline("a"), "0+2 2+2 4+2 filler+2 filler+2 filler+2 | 17+2 19+2 21+2 23+2");
}

TEST_F(Holes, ThatOnlyOneRenditionFindsLongAreShort) {
  begin("match");
  send_plain(2s, "v", 0s, 2);
  send_plain(7s, "v", 5020ms, 4);
  send_plain(2s, "a", 0s, 2);
  send_plain(7500ms, "a", 4980ms, 4);
  play();
  EXPECT_THAT(outline("v") + outline("a"), Not(HasSubstr("|")));
  EXPECT_NEAR(offset("v"), offset("a"), 0.01);
}

// The audio's hole is closed, as no video has come in time to show that it was its own.
TEST_F(Holes, AudioThatWasTakenToBeBehindDoesNotStayGaps) {
  channel = "match";
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
      "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n");
  send_plain(2s, "v", 0s, 2);
  for (int nth = 2; nth < 26; ++nth) send_plain(52s + nth * 10ms, "v", nth * 2s, 1);
  send_plain(54s, "v", 52s, 30);
  send_plain(2s, "a", 0s, 2);
  send_plain(46s, "a", 44s, 34);
  wait(120s);
  EXPECT_THAT(outline("a"), testing::EndsWith("106+2 108+2 110+2"));
  EXPECT_NEAR(offset("a"), offset("v"), 0.01);
}

// ffmpeg takes a step that is over its threshold out of one stream, and leaves a shorter one in the other.
TEST_F(Holes, ThatThePackagerClosesInTheSoundAloneLeaveDashItsPictures) {
  begin("match");
  send_plain(2s, "v", 0s, 4);
  send_plain(20s, "v", 68s, 11);
  send_plain(2s, "a", 0s, 3);
  send_plain(24s, "a", 6s, 9);
  wait(45s);
  const manifest::Presentation live = manifest::live_presentation(state(), event(), "");
  EXPECT_GT(live.periods.back().intervals.back().media_time(), 68s);
  EXPECT_KNOWN_ISSUE("sound-on-another-clock", track("a").newest().is_silence(), /*wanted=*/false,
                     /*today=*/true);
}

// The sound is missing for `silence`, in which all lacks `step`, or leaps by it. ffmpeg then closes the
// sound's step.
TEST_F(Holes, ThatThePackagerClosesInTheSoundAloneLeaveSilenceThatIsOnTime) {
  struct Case {
    Duration silence, step, paused;
  };
  for (const auto [silence, step, paused] :
       {Case{62s, 0s, 0s}, {200s, 0s, 0s}, {62s, 50s, 50s}, {14s, 50s, 0s}, {4s, 58s, 0s}, {2s, 59s, 0s}}) {
    begin(fmt::format("of{}-{}-{}", silence / 1s, step / 1s, paused / 1s));
    const Duration end = silence + 150s;
    send_plain(2s, "v", 0s, 4);
    send_plain(10s + paused, "v", 8s + step, (end - paused) / 2s);
    send_plain(2s, "a", 0s, 3);
    send_plain(8s + silence, "a", 6s, (end + 2s - silence) / 2s);
    wait(silence + 14s);
    Duration most_behind{};
    for (int left = 130; left > 0; --left) {
      wait(1s);
      most_behind =
          std::max(most_behind, track("v").newest().placement.start - track("a").newest().placement.start);
    }
    EXPECT_LE(most_behind, 4100ms) << channel;
    EXPECT_THAT(outline("v"), Not(HasSubstr("filler"))) << channel;
    EXPECT_THAT(outline("a"), testing::MatchesRegex("0\\+2 2\\+2 4\\+2 ([68]\\+2 )*(\\| |filler[^ ]* ?)+"))
        << channel;
    EXPECT_NEAR(offset("a"), offset("v"), 0.05) << channel;
    timeline::IntervalReader reader(event());
    Number listed = 0;
    while (const auto interval = reader.next()) listed += interval->members.empty() ? 0 : 1;
    EXPECT_GE(listed + 3, track("v").next) << channel;
    EXPECT_GT(std::ranges::count(std::exchange(publisher.notices, {}), Notice::Kind::kOtherClock), 0)
        << channel;
    wait(20s);
  }
}

TEST_F(Holes, ThatThePackagerClosesInThePicturesAloneLeaveThemOnAir) {
  for (const Duration hole : {36s, 62s, 200s}) {
    for (const Duration second_lag : {0ms, 300ms, 2300ms}) {
      begin(fmt::format("of{}-{}", hole / 1s, second_lag / 1ms),
            "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO="
            "\"a\"\nv2.m3u8\n");
      for (const auto& [name, lag] : {std::pair("v", Duration(100ms)), std::pair("v2", 100ms + second_lag)}) {
        send_plain(2s + lag, name, 0s, 4);
        send_plain(10s + hole + lag, name, 8s, 50);
      }
      send_plain(2s, "a", 0s, 54 + hole / 2s);
      wait(hole + 114s);
      for (const std::string name : {"v", "v2"}) {
        EXPECT_THAT(outline(name),
                    testing::MatchesRegex("0\\+2 2\\+2 4\\+2 6\\+2 (filler[^ ]* )+\\| 20\\+2[^|f]* 106\\+2"))
            << channel;
      }
      EXPECT_THAT(outline("a"), testing::MatchesRegex("[^|f]*\\| (filler[^ ]* ?)+")) << channel;
      EXPECT_NEAR(offset("a"), offset("v"), 0.05) << channel;
      timeline::IntervalReader reader(event());
      int listed = 0;
      while (const auto interval = reader.next()) listed += interval->members.empty() ? 0 : 1;
      EXPECT_EQ(listed, 4 + 44) << channel;
    }
  }
}

TEST_F(Holes, ThatHavePartedTheClocksLastOnlyUntilTheEncoderRestarts) {
  for (const std::string closed : {"v", "a"}) {
    begin(closed);
    // All leaps by 5 s later on.
    const std::string other = closed == "v" ? "a" : "v";
    send_plain(2s, other, 0s, 55);
    send_plain(112s, other, 115s, 15);
    send_plain(2s, closed, 0s, 4);
    send_plain(80s, closed, 8s, 16);
    send_plain(112s, closed, 45s, 15);
    wait(146s);
    EXPECT_THAT(outline("v"), testing::MatchesRegex(".*\\| (45|115)\\+2[^|f]*")) << closed;
    EXPECT_TRUE(track("a").newest().is_silence()) << closed;
    EXPECT_NEAR(offset("a"), offset("v"), 0.05) << closed;

    restart();
    for (const std::string name : {"v", "a"}) send_plain(2s, name, 0s, 4);
    play();
    for (const std::string name : {"v", "a"})
      EXPECT_THAT(outline(name), testing::EndsWith("| 0+2 2+2 4+2 6+2")) << closed;
  }
}

// Its timestamps are right, so the pictures and the sound come together again.
TEST_F(Holes, ARenditionThatIsLongHeldUpCatchesUpOnTheSameClock) {
  for (const std::string held : {"v", "a"}) {
    begin(held);
    send_plain(2s, held == "v" ? "a" : "v", 0s, 100);
    send_plain(2s, held, 0s, 4);
    for (int nth = 4; nth < 100; ++nth)
      send_plain(std::max<Duration>(80s + nth * 1s, 2s + nth * 2s), held, nth * 2s, 1);
    wait(205s);
    EXPECT_THAT(outline(held), testing::MatchesRegex("[^|]* 196\\+2 198\\+2"));
    EXPECT_NEAR(offset("a"), offset("v"), 0.05);
  }
}

TEST_F(Holes, InOneVariantKeepItsNumbersLevel) {
  begin("match",
        "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO=\"a\"\nv2."
        "m3u8\n");
  for (const std::string name : {"v", "a"}) send_plain(2s, name, 0s, 8);
  send_plain(2s, "v2", 0s, 2);
  send_at(6s, "v2", {4s, frames_of(600ms, 1400ms, 200ms), 2s});
  send_plain(8s, "v2", 6s, 5);
  play();
  EXPECT_EQ(track("v2").next, track("v").next);
  EXPECT_TRUE(track("v2").newest().placement.is_level_with(track("v").newest().placement));
  EXPECT_THAT(outline("v2"), testing::MatchesRegex("[^|f]*"));
}

TEST_F(Holes, ThatTheSoundOfTheSameSegmentPlaysThroughChangeNothing) {
  for (const bool mp4 : {true, false}) {
    is_mp4 = mp4;
    channel = fmt::format("{}", mp4);
    send_plain(2s, "m", 0s, 2);
    send_at(10s, "m", {4s, frames_of(2s, 4s, 1s), 6s}, frames_of(6s));
    send_plain(12s, "m", 10s, 1);
    play();
    EXPECT_EQ(outline("m"), "0+2 2+2 4+6 10+2");
  }
}

// An origin never changes a segment's bytes, so the sample is still long in what viewers get.
TEST_F(Holes, StayInTheirSampleWithoutPush) {
  begin("match");
  play_shaka(60s, 0s, 0s);
  EXPECT_TRUE(advises_push());
  const media::Reading served = media::read(publisher.contents.at(track("v").at(4).object.digest));
  EXPECT_KNOWN_ISSUE("leap-without-push", served.samples.at(0).longest / 90'000, 0, 60);
}

TEST_F(Holes, APictureThatStandsStillUnderSoundIsNone) {
  begin("match");
  send_plain(2s, "a", 0s, 8);
  send_plain(2s, "v", 0s, 2);
  send_at(10s, "v", {4s, frames_of(2s, 4s, 1s), 6s});
  send_plain(12s, "v", 10s, 3);
  play();
  EXPECT_EQ(outline("v"), "0+2 2+2 4+6 10+2 12+2 14+2");
}

TEST_F(Holes, ThatLeaveOnePictureInMpegTsAreTakenOut) {
  is_mp4 = false;
  for (const std::string name : {"v", "m"}) {
    channel = name;
    send_plain(2s, name, 0s, 2);
    send_at(12s, name, {4s, {40ms}, 8s});
    send_plain(14s, name, 12s, 2);
    play();
    EXPECT_EQ(outline(name), "0+2 2+2 4+0.1 | 12+2 14+2");
  }
  begin("apart");
  for (const std::string name : {"a", "v"}) send_plain(2s, name, 0s, 2);
  send_at(5s, "a", {4s, frames_of(200ms), 200ms});
  send_at(12s, "v", {4s, {40ms}, 8s});
  for (const std::string name : {"a", "v"}) send_plain(14s, name, 12s, 2);
  play();
  EXPECT_EQ(outline("v"), "0+2 2+2 4+0.1 | 12+2 14+2");
}

TEST_F(Holes, OnePictureInMpegTsIsNoneUnderSound) {
  is_mp4 = false;
  begin("match");
  send_plain(2s, "a", 0s, 8);
  send_plain(2s, "v", 0s, 2);
  send_at(10s, "v", {4s, {40ms}, 6s});
  send_plain(12s, "v", 10s, 3);
  play();
  EXPECT_EQ(outline("v"), "0+2 2+2 4+6 10+2 12+2 14+2");

  channel = "muxed";
  send_plain(2s, "m", 0s, 2);
  send_at(10s, "m", {4s, {40ms}, 6s}, frames_of(6s));
  send_plain(12s, "m", 10s, 2);
  play();
  EXPECT_EQ(outline("m"), "0+2 2+2 4+6 10+2 12+2");
}

TEST_F(Holes, ALongSlideAmongSlidesInMpegTsIsNone) {
  is_mp4 = false;
  send_at(2s, "v", {0s, {40ms}, 2s});
  send_at(4s, "v", {2s, {40ms}, 2s});
  send_at(10s, "v", {4s, {40ms}, 6s});
  send_at(12s, "v", {10s, {40ms}, 2s});
  play();
  EXPECT_EQ(outline("v"), "0+2 2+2 4+6 10+2");
}

}  // namespace
}  // namespace tidewave::ingest
