// The dates, lengths, markers and init segments of listed entries, and the master that offers them.
#include <gmock/gmock.h>

#include "base/text.h"
#include "support/dice.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace tidewave::ingest {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kNoon = "2030-01-01T12:00";

std::string dated(int second, std::string_view minute = kNoon) {
  return fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}:{:02}Z", minute, second);
}

std::string master_of(std::string_view codecs, std::string_view name = "v") {
  return fmt::format("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS=\"{}\"\n{}.m3u8\n", codecs, name);
}

class Entries : public testing::Test {
 protected:
  Encoder run(int start, std::string name = "v") {
    return {.rig = &rig,
            .name = name,
            .content = fmt::format("{}{}-", name, start),
            .label = fmt::format("@main.{}", start)};
  }
  Encoder with_init(Encoder encoder) {
    encoder.head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", encoder.name);
    rig.put(encoder.name + ".mp4", "init", 0, encoder.label);
    return encoder;
  }
  static Encoder dating(Encoder encoder, int from, std::string_view minute = kNoon) {
    for (int number = 0; from + 2 * number < 60; ++number)
      encoder.tags[number] = dated(from + 2 * number, minute);
    return encoder;
  }

  // What follows this beginning, in each such line of a track's playlist.
  std::vector<std::string> values(std::string_view start, timeline::TrackId track = 0) const {
    const std::string playlist = rig.media_playlist(track);
    std::vector<std::string> found;
    for (std::string_view text = playlist; !text.empty();) {
      if (std::string_view line = take_until(text, '\n'); take_prefix(line, start)) found.emplace_back(line);
    }
    return found;
  }
  std::vector<std::string> seconds() const {
    return values(fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}:", kNoon));
  }
  const auto& events() const { return rig.state().channel("match")->events; }

  // Segment n is "n.ts", with the nth length.
  int list(const std::vector<std::string>& lengths, std::string_view target = "2") {
    std::string text = fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:{}\n", target);
    for (std::size_t number = 0; number < lengths.size(); ++number)
      text += fmt::format("#EXTINF:{},\n{}.ts\n", lengths[number], number);
    return rig.put("v.m3u8", text, 0, "@main.1");
  }
  void upload(int number) {
    rig.wait(2s);
    rig.put(fmt::format("{}.ts", number), std::to_string(number), 0, "@main.1");
  }

  Rig rig;
};

TEST_F(Entries, ARunWithNoInitSegmentAfterOneWithBeginsANewEventAndLosesNothing) {
  ASSERT_TRUE(broadcast({with_init(run(1, "a")), with_init(run(1))}, 0, 3));
  EXPECT_TRUE(broadcast({run(2, "a"), run(2)}, 0, 3));
  ASSERT_EQ(events().size(), 2);
  EXPECT_TRUE(events().front()->ended);
  EXPECT_EQ(rig.listed(*events().front(), 1), "v1-0 v1-1 v1-2");
  EXPECT_EQ(rig.listed(0), "a2-0 a2-1 a2-2");
  EXPECT_EQ(rig.listed(1), "v2-0 v2-1 v2-2");
  EXPECT_THAT(rig.media_playlist(1), Not(HasSubstr("EXT-X-MAP")));
}

TEST_F(Entries, TheEventThatAnotherContainerBeginsHasItsEncodersTargetAndTodaysSettings) {
  Encoder standing_by = with_init(run(1)).as("@backup.1");
  standing_by.seconds = 4;
  broadcast({with_init(run(1)), standing_by}, 0, 3);
  rig.settings.channels["match"] = {.live_window = 48s};
  rig.reconfigure();
  Encoder next = run(2);
  next.seconds = 6;
  next.start_push(0);
  standing_by.start_push(3);
  rig.wait(1s);
  ASSERT_EQ(events().size(), 2);
  EXPECT_EQ(events().front()->policy.target_duration, 2);
  EXPECT_EQ(events().back()->policy.target_duration, 6);
  EXPECT_EQ(events().back()->policy.live_window, 48s);
}

TEST_F(Entries, ABackupWithNoInitSegmentBeginsANewEventThatCanBeJoined) {
  const Encoder main = with_init(run(1));
  const Encoder backup = run(2).as("@backup.1");
  for (const Encoder& each : {main, backup}) rig.put("master.m3u8", master_of("avc1.64001f"), 0, each.label);
  broadcast({main, backup}, 0, 3);
  EXPECT_EQ(events().size(), 1);
  broadcast({backup}, 3, 7);
  ASSERT_EQ(events().size(), 2);
  EXPECT_EQ(rig.listed(0), "v2-3 v2-4 v2-5 v2-6");
  EXPECT_THAT(rig.master_playlist(), HasSubstr("avc1"));
}

TEST_F(Entries, AnotherCodecBeginsANewEvent) {
  rig.put("master.m3u8", master_of("avc1.640028"), 0, "@main.1");
  broadcast({run(1)}, 0, 3);
  rig.put("master.m3u8", master_of("hvc1.1.6.L93.B0"), 0, "@main.2");
  EXPECT_THAT(rig.master_playlist(), HasSubstr("avc1"));
  EXPECT_TRUE(broadcast({run(2)}, 0, 2));
  ASSERT_EQ(events().size(), 2);
  EXPECT_EQ(rig.listed(*events().front(), 0), "v1-0 v1-1 v1-2");
  EXPECT_THAT(events().front()->master->variants[0].codecs.at(0), HasSubstr("avc1"));
  EXPECT_EQ(rig.listed(0), "v2-0 v2-1");
  EXPECT_THAT(rig.master_playlist(), HasSubstr("hvc1"));
}

TEST_F(Entries, AnotherCodecBeginsANewEventAlsoIfItsMasterComesLate) {
  rig.put("master.m3u8", master_of("avc1.640028"), 0, "@main.1");
  broadcast({run(1)}, 0, 3);
  broadcast({run(2)}, 0, 1);
  rig.put("master.m3u8", master_of("hvc1.1.6.L93.B0"), 0, "@main.2");
  EXPECT_TRUE(broadcast({run(2)}, 1, 3));
  ASSERT_EQ(events().size(), 2);
  EXPECT_EQ(rig.listed(0), "v2-1 v2-2");
  EXPECT_THAT(rig.master_playlist(), HasSubstr("hvc1"));
}

TEST_F(Entries, AnotherProfileOrAnAddedCodecGoesOnInTheSameEvent) {
  rig.put("master.m3u8", master_of("avc1.640028"), 0, "@main.1");
  broadcast({run(1)}, 0, 2);
  rig.put("master.m3u8", master_of("avc3.42c01e,mp4a.40.2"), 0, "@main.2");
  broadcast({run(2)}, 0, 2);
  EXPECT_EQ(rig.listed(0), "v1-0 v1-1 | v2-0 v2-1");
}

TEST_F(Entries, AnEndedRunsMasterDoesNotReplaceTheLiveOne) {
  rig.put("master.m3u8", master_of("hvc1.1.6.L93.B0"), 0, "@main.1");
  broadcast({run(1)}, 0, 1);
  ASSERT_TRUE(rig.command({"end", {{"channel", "match"}}}));
  rig.wait(1s);
  rig.put("master.m3u8", master_of("avc1.64001f"), 0, "@main.2");
  for (int number = 0; number < 3; ++number) {
    rig.put("master.m3u8", master_of("hvc1.1.6.L93.B0"), 0, "@main.1");
    broadcast({run(2)}, number, number + 1);
    EXPECT_THAT(rig.master_playlist(), HasSubstr("avc1"));
  }
}

TEST_F(Entries, ARunWithNoMasterHasThatOfTheRunBefore) {
  rig.put("master.m3u8", master_of("avc1.64001f"), 0, "@main.1");
  broadcast({run(1)}, 0, 1);
  ASSERT_TRUE(rig.command({"end", {{"channel", "match"}}}));
  rig.wait(1s);
  broadcast({run(2)}, 0, 1);
  EXPECT_THAT(rig.master_playlist(), HasSubstr("avc1"));
}

TEST_F(Entries, MastersOfPastRunsDoNotPileUp) {
  for (int start = 1; start < 100; ++start) {
    rig.put("master.m3u8", master_of("avc1.64001f"), 0, run(start).label);
    broadcast({run(start)}, 0, 1);
  }
  EXPECT_LE(rig.publisher.ledger().notes().tables().masters.size(), 20);
}

TEST_F(Entries, ALengthThatTheNextPlaylistGivesIsTheOneListed) {
  std::vector<std::string> lengths;
  for (int number = 0; number < 3; ++number) {
    lengths.emplace_back("0");
    EXPECT_EQ(list(lengths), 202);
    upload(number);
    lengths.back() = "1.9";
  }
  EXPECT_EQ(list(lengths), 200);
  EXPECT_THAT(values("#EXTINF:"), ElementsAre("1.900,", "1.900,", "1.900,"));
}

TEST_F(Entries, ALengthThatIsNoneCostsNoSegment) {
  std::vector<std::string> lengths;
  for (const char* length : {"1.9", "-23000", "nan", "1.9", "", "1e9", "1.9"}) {
    upload(static_cast<int>(lengths.size()));
    lengths.emplace_back(length);
    EXPECT_EQ(list(lengths, lengths.size() > 5 ? "1000000000" : "2"), 200);
  }
  EXPECT_THAT(values("#EXTINF:"), testing::AllOf(testing::SizeIs(7), testing::Each("1.900,")));
  NodeStatus status;
  rig.gateways[0]->add_problems(status);
  EXPECT_THAT(status.problems, testing::Contains(testing::Field(&Problem::text, HasSubstr("EXTINF"))));
}

TEST_F(Entries, ACopyWhoseDatesBeginAgainIsPutOnItsRunsClock) {
  const Encoder sound = dating(run(1), 0);
  const Encoder other = dating(run(1).at(1), 0, "1970-01-01T00:00");
  broadcast({sound}, 0, 2);
  for (int number = 2; number < 6; ++number) broadcast({number % 2 == 0 ? other : sound}, number, number + 1);
  EXPECT_THAT(seconds(), ElementsAre("00.000Z", "02.000Z", "04.000Z", "06.000Z", "08.000Z", "10.000Z"));
}

TEST_F(Entries, ACopyThatIsASecondOffStaysOnItsRunsClockAlone) {
  broadcast({dating(run(1), 0)}, 0, 2);
  broadcast({dating(run(1).at(1), 1)}, 2, 5);
  EXPECT_THAT(seconds(), ElementsAre("00.000Z", "02.000Z", "04.000Z", "06.000Z", "08.000Z"));
}

TEST_F(Entries, RenditionsHaveOneClockWhicheverCopyBringsThemFirst) {
  const std::vector<Encoder> copies = {dating(run(1, "a"), 0), dating(run(1, "a").at(1), 2),
                                       dating(run(1).at(1), 2), dating(run(1), 0)};
  EXPECT_TRUE(broadcast(copies, 0, 3));
  for (const timeline::TrackId track : {0, 1}) {
    EXPECT_THAT(values(fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}:", kNoon), track),
                ElementsAre("00.000Z", "02.000Z", "04.000Z"));
  }
}

TEST_F(Entries, RenditionsHaveOneClockThoughEachCopyBringsOneFirst) {
  broadcast(
      {dating(run(1, "a"), 0), dating(run(1).at(1), 2), dating(run(1, "a").at(1), 2), dating(run(1), 0)}, 0,
      3);
  EXPECT_EQ(values("#EXT-X-PROGRAM-DATE-TIME:", 0), values("#EXT-X-PROGRAM-DATE-TIME:", 1));
}

// Each copy has a clock and a lag of its own, and may lose a rendition's first playlist.
TEST_F(Entries, CopiesWithClocksOfTheirOwnKeepALadderInStep) {
  for (const std::uint64_t seed : seeds(200)) {
    Dice roll(seed, "clocks");
    Rig own;
    own.put("master.m3u8",
            master_of("avc1", "a") + "#EXT-X-STREAM-INF:BANDWIDTH=2000,CODECS=\"avc1\"\nv.m3u8\n", 0,
            "@main.1");
    const bool is_healthy = roll.percent(50);
    for (const OriginIndex origin : kEveryOrigin) {
      const int clock = roll.below(6);
      const Duration lag = is_healthy ? 0s : roll.between(0s, 1500ms);
      for (const char* name : {"a", "v"}) {
        Encoder encoder = dating(run(1, name).at(origin), clock);
        encoder.rig = &own;
        for (int number = !is_healthy && roll.percent(30) ? 1 : 0; number < 8; ++number)
          own.world.schedule(2s * (number + 1) + lag + roll.between(0s, 100ms),
                             [=] { encoder.start_push(number); });
      }
    }
    own.wait(25s);
    const timeline::Track& one = *own.event().tracks.at(0);
    const timeline::Track& other = *own.event().tracks.at(1);
    const auto is_in_step = [&](Number number) {
      const auto index = [&](const timeline::Track& track) {
        return own.publisher.contents.at(track.at(number).object.digest).back();
      };
      return one.has(number) && other.has(number) && one.at(number).date == other.at(number).date &&
             index(one) == index(other) &&
             one.at(number).placement.family == other.at(number).placement.family;
    };
    for (Number number = std::max(one.first, other.first); number < std::max(one.next, other.next);
         ++number) {
      if (is_in_step(number)) continue;
      ADD_FAILURE() << "seed " << seed << " number " << number << ": " << own.listed(0) << " and "
                    << own.listed(1);
      break;
    }
  }
}

// Playlists with no entry in common cannot be compared, as lengths vary and dates may jump.
TEST_F(Entries, OnePackagerBehindABalancerKeepsItsDatesThoughEachPlaylistHasOneEntry) {
  for (const std::uint64_t seed : seeds(40)) {
    Dice roll(seed, "balancer");
    Rig own;
    std::vector<int> starts;
    for (int number = 0, second = 0; number < 5; ++number) {
      const int length = 1 + roll.below(3);
      own.wait(length * 1s);
      for (const char* name : {"a", "v"}) {
        Encoder encoder = run(1, name).at(roll.below(kOrigins));
        std::tie(encoder.window, encoder.seconds, encoder.tags[number]) =
            std::tuple(1, length, dated(second));
        encoder.rig = &own;
        encoder.start_push(number);
      }
      starts.push_back(std::exchange(second, second + length));
    }
    own.wait(3s);
    for (const auto& track : own.event().tracks) {
      std::vector<int> listed;
      for (Number number = track->first; number < track->next; ++number)
        listed.push_back(static_cast<int>(track->at(number).date.value().time_since_epoch() % 1min / 1s));
      EXPECT_EQ(listed, starts) << "seed " << seed;
    }
  }
}

TEST_F(Entries, DatesThatBeginAgainAfterAnOutageGoOnFromTheLast) {
  broadcast({dating(run(1), 0)}, 0, 2);
  Encoder back = dating(run(1), 0, "1970-01-01T00:00");
  back.first = 8;
  rig.wait(12s);
  broadcast({back}, 8, 12);
  EXPECT_THAT(seconds(), ElementsAre("00.000Z", "02.000Z", "16.000Z", "18.000Z", "20.000Z", "22.000Z"));
}

TEST_F(Entries, APackagerMaySetItsOwnClock) {
  broadcast({dating(run(1), 10)}, 0, 2);
  broadcast({dating(run(1), 5)}, 2, 4);
  EXPECT_THAT(seconds(), ElementsAre("10.000Z", "12.000Z", "09.000Z", "11.000Z"));
}

std::string range(std::string_view rest, int second) {
  return fmt::format("\n#EXT-X-DATERANGE:ID=\"break\",START-DATE=\"{}:{:02}Z\"{}", kNoon, second, rest);
}

TEST_F(Entries, AnIdThatARestartUsesAgainIsAnotherInEveryTrack) {
  for (const int start : {1, 2}) {
    std::vector<Encoder> tracks{dating(run(start), 10 * start), dating(run(start, "w"), 10 * start)};
    for (Encoder& track : tracks) {
      track.tags[1] += range("", 10 * start + 2);
      track.tags[2] += fmt::format("\n#EXT-X-DATERANGE:ID=\"break\",DURATION={}", start);
    }
    broadcast(tracks, 0, 4);
  }
  for (const timeline::TrackId track : {0, 1}) {
    EXPECT_THAT(
        values("#EXT-X-DATERANGE:", track),
        ElementsAre(R"(ID="break",START-DATE="2030-01-01T12:00:12Z")", R"(ID="break",DURATION=1)",
                    R"(ID="break~2",START-DATE="2030-01-01T12:00:22Z")", R"(ID="break~2",DURATION=2)"));
  }
}

TEST_F(Entries, ARangeWithTheSameStartKeepsItsIdAndItsFirstValues) {
  for (const int start : {1, 2}) {
    Encoder encoder = dating(run(start), 10 * start);
    encoder.tags[0] += range(fmt::format(",PLANNED-DURATION=6{0},X-RUN-{0}=1", start), 10);
    broadcast({encoder}, 0, 2);
  }
  EXPECT_THAT(values(R"(#EXT-X-DATERANGE:ID="break",START-DATE="2030-01-01T12:00:10Z",)"),
              ElementsAre("PLANNED-DURATION=61,X-RUN-1=1", "X-RUN-2=1"));
}

TEST_F(Entries, ADateRangeInADyingRunsLastPlaylistIsListedWithTheNextRun) {
  Encoder dying = dating(run(1), 0);
  broadcast({dying}, 0, 2);
  dying.tags[1] += range(",DURATION=30", 4);
  EXPECT_EQ(dying.list(1), 200);
  broadcast({dating(run(2), 6)}, 0, 2);
  EXPECT_THAT(values("#EXT-X-DATERANGE:"), ElementsAre(HasSubstr("DURATION=30")));
}

TEST_F(Entries, SoIsOneBeforeASegmentThatNeverCame) {
  Encoder dying = dating(run(1), 0);
  dying.tags[2] += range(",DURATION=30", 4);
  broadcast({dying}, 0, 2);
  EXPECT_EQ(dying.list(2), 202);
  broadcast({dating(run(2), 6)}, 0, 2);
  EXPECT_THAT(values("#EXT-X-DATERANGE:"), ElementsAre(HasSubstr("DURATION=30")));
}

TEST_F(Entries, AShortLastSegmentWaitsAlsoForAnOperatorsEnd) {
  rig.settings.defaults.operator_ends = true;
  rig.reconfigure();
  broadcast({run(1)}, 0, 2);
  run(1).upload(2);
  EXPECT_EQ(rig.put("v.m3u8", run(1).playlist(1, "#EXTINF:0.5,\nv2.ts\n#EXT-X-ENDLIST\n"), 0, "@main.1"),
            200);
  rig.wait(8s);
  EXPECT_THAT(values("#EXTINF:"), testing::SizeIs(2));
  ASSERT_TRUE(rig.command({"end", {{"channel", "match"}}}));
  EXPECT_THAT(values("#EXTINF:"), testing::SizeIs(3));
}

TEST_F(Entries, AShortFirstSegmentOfSoundDoesNotSetTheTargetDuration) {
  Encoder sound = run(1, "a");
  sound.seconds = 1;
  Encoder video = run(1);
  rig.put("master.m3u8",
          "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
          "#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO=\"a\"\nv.m3u8\n",
          0, "@main.1");
  sound.start_push(0);
  rig.wait(1s);
  ASSERT_EQ(rig.event().policy.target_duration, 1);
  video.start_push(0);
  rig.wait(500ms);
  ASSERT_TRUE(rig.event().master);
  EXPECT_EQ(rig.event().policy.target_duration, 2);
  EXPECT_EQ(rig.event().first_target_duration, 0);
}

TEST_F(Entries, NorDoesItRiseInViewIfLongerOnesComeBeforeTheMaster) {
  rig.put("master.m3u8",
          "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"v.m3u8\"\n"
          "#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO=\"a\"\nlate.m3u8\n",
          0, "@main.1");
  std::vector<std::string> lengths;
  for (const char* length : {"0.6", "2", "2"}) {
    upload(static_cast<int>(lengths.size()));
    lengths.emplace_back(length);
    list(lengths, lengths.size() == 1 ? "1" : "2");
  }
  ASSERT_FALSE(rig.event().master);
  ASSERT_EQ(rig.event().tracks[0]->next, 3);
  run(1, "late").start_push(0);
  rig.wait(500ms);
  ASSERT_TRUE(rig.event().master);
  EXPECT_EQ(rig.event().policy.target_duration, 2);
  EXPECT_EQ(rig.event().first_target_duration, 0);
}

// RFC 8216, 4.3.3.1 and 6.2.1. journal/bugs/entry-over-target.md shows why this cannot hold.
TEST_F(Entries, NoneExceedsTheTargetDurationWhichNeverChanges) {
  rig.put("master.m3u8", master_of("avc1.64001f"), 0, "@main.1");
  std::vector<std::string> lengths;
  const auto add = [&](const char* length) {
    upload(static_cast<int>(lengths.size()));
    lengths.emplace_back(length);
    ASSERT_EQ(list(lengths), 200);
  };
  for (const char* length : {"2", "2", "6"}) add(length);
  EXPECT_KNOWN_ISSUE("entry-over-target", rig.event().policy.target_duration, testing::Ge(6U), 2U);
  add("6");
  EXPECT_KNOWN_ISSUE("entry-over-target", values("#EXT-X-TARGETDURATION:"), ElementsAre("2"),
                     ElementsAre("6"));
}

TEST_F(Entries, NoneExceedsATargetDurationThatIsSetToTheLongest) {
  rig.settings.defaults.target_duration = 6s;
  rig.reconfigure();
  rig.put("master.m3u8", master_of("avc1.64001f"), 0, "@main.1");
  std::vector<std::string> lengths;
  for (const char* length : {"2", "2", "6", "6"}) {
    upload(static_cast<int>(lengths.size()));
    lengths.emplace_back(length);
    ASSERT_EQ(list(lengths), 200);
    EXPECT_THAT(values("#EXT-X-TARGETDURATION:"), ElementsAre("6"));
  }
}

}  // namespace
}  // namespace tidewave::ingest
