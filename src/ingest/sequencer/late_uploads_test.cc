// What the sequencer makes of uploads that come long after they were due, and of an event that ends early.
#include <gmock/gmock.h>

#include "ingest/limits.h"
#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class LateBackup : public testing::Test, public Rig {
 protected:
  // The backup falls silent after its segment 2, and the main after its segment 4.
  void fall_silent() {
    broadcast({main, backup}, 0, 3);
    broadcast({main}, 3, 5);
    wait(7s);
  }
  void resume(int segments, Duration apart) {
    for (int number = 3; number < 3 + segments; ++number) {
      backup.push(number);
      wait(apart);
    }
  }

  Encoder main{.rig = this, .content = "m", .label = "@main.1"};
  Encoder backup{.rig = this, .content = "b", .label = "@backup.1"};
};

TEST_F(LateBackup, DoesNotRepeatWhatTheMainHasShownWhileItCatchesUp) {
  for (const Duration apart : {10ms, 400ms, 1050ms, 1600ms}) {
    channel = fmt::format("apart-{}", apart / 1ms);
    fall_silent();
    resume(5, apart);
    EXPECT_EQ(listed(0), "m0 m1 m2 m3 m4 | b5 b6 b7") << channel;
  }
}

// Its input has paused, so that its segment 3 is new, or it lags from now on, so that segment 3 is a repeat.
// Both send just this.
TEST_F(LateBackup, ThatGoesOnAtItsUsualPaceMayHavePausedOrMayLag) {
  const auto listing = [&] {
    fall_silent();
    resume(2, 2s);
    return listed(0);
  };
  EXPECT_THAT(listing(), EndsWith("m4 | b3 b4"));
  channel = "twin";
  EXPECT_KNOWN_ISSUE("video-late-or-stopped", listing(), EndsWith("m4"), EndsWith("m4 | b3 b4"));
}

TEST_F(LateBackup, ThatIsOnAirIsNotToldThatItIsGoingOnAir) {
  broadcast({main, backup}, 0, 3);
  ASSERT_TRUE(command({"switch", {{"channel", channel}, {"source", "backup"}}}));
  broadcast({backup, main}, 3, 4);
  ASSERT_EQ(listed(0), "m0 m1 m2 | b3");
  EXPECT_THAT(await(backup.start_push(4)).body.view(),
              HasSubstr("v2.ts is from before this source went on air"));
}

// The first run sends no master, so only its variant is on offer. Of that variant, the restart has got one
// segment through, but no playlist.
class HeldVariant : public testing::Test, public Rig {
 protected:
  HeldVariant() {
    broadcast({{.rig = this, .content = "a", .label = "@main.1"}}, 0, 5);
    held.upload(0);
  }
  void push_other(int from, int to) {
    for (int number = from; number < to; ++number) {
      other.start_push(number);
      wait(2s);
    }
  }
  std::size_t events() const { return state().channel(channel)->events.size(); }

  Encoder held{.rig = this, .content = "b", .window = 10, .label = "@main.2"};
  Encoder other{.rig = this, .name = "w", .label = "@main.2"};
};

TEST_F(HeldVariant, DoesNotEndTheEvent) {
  push_other(0, 6);
  for (int number = 1; number < 6; ++number) held.upload(number);
  EXPECT_EQ(held.list(5), 200);
  ASSERT_EQ(events(), 1);
  EXPECT_THAT(listed(0), EndsWith("a4 | b0 b1 b2 b3 b4 b5"));
  EXPECT_THAT(listed(1), EndsWith("w0 w1 w2 w3 w4 w5"));
}

TEST_F(HeldVariant, ThatNeverComesCostsTheNextEventNoSegment) {
  push_other(0, kMostLag / 2s + 1);
  ASSERT_EQ(events(), 2);
  EXPECT_THAT(listed(0), testing::StartsWith("w0 w1 w2"));
}

class LaggingCopy : public testing::Test, public Rig {};

TEST_F(LaggingCopy, IsNotToldThatPublishedSegmentsCameTooLate) {
  const Encoder first{.rig = this, .content = "a", .label = "@main.1"};
  const Encoder second{.rig = this, .content = "b", .label = "@main.2"};
  broadcast({first}, 0, 4);
  broadcast({second}, 0, 1);
  for (int number = 0; number < 4; ++number) {
    const http::Response reply = await(first.start_push(number));
    EXPECT_EQ(reply.status / 100, 2) << reply.body.view();
    broadcast({second}, number + 1, number + 2);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0 b1 b2 b3 b4");
}

class LateJoiner : public testing::Test, public ScriptedRuns {};

// Its first segment, of half a second, comes at 9 s. An ad has begun at 8 s.
TEST_F(LateJoiner, WithNoClockWaitsUntilItsNextEntryShowsWhichSideOfATagItIsOn) {
  has_dates = false;
  const auto first_period = [&](double from, const std::string& lengths) {
    play("main.1", 0,
         {{"v", "2*4 |2*4"},
          {.name = "a", .lengths = lengths, .from = from, .first = 50, .delay = 8.5 - from, .target = 6}});
    finish();
    return entries("a").at(0).period;
  };
  EXPECT_EQ(first_period(8.5, "0.5 6"), 1);
  channel = "before";
  EXPECT_EQ(first_period(7.5, "0.5 |6"), 0);
  EXPECT_EQ(entries("a").back().period, entries("v").back().period);
  EXPECT_THAT(refusals, testing::IsEmpty());
}

class ShortEvents : public testing::Test, public ScriptedRuns {
 protected:
  // How many variants the channel's first event offers, once it is over.
  std::size_t offered() const {
    const timeline::Event& first = *state().channel(channel)->events.front();
    EXPECT_TRUE(first.ended);
    return first.master ? first.master->variants.size() : 0;
  }
  void end() { ASSERT_TRUE(command({"end", {{"channel", channel}}})); }
};

TEST_F(ShortEvents, OneThatEndsWhileItsMasterAwaitsAVariantIsOffered) {
  play("main.1", 0, {{"v0", "2"}, {.name = "v1", .lengths = "2", .lost = {0}}});
  finish();
  end();
  EXPECT_EQ(offered(), 1);
}

TEST_F(ShortEvents, OneThatAnotherCodecReplacesMeanwhileIsOffered) {
  has_media = true;
  play("main.1", 0, {{"v0", "2"}, {.name = "v1", .lengths = "2", .lost = {0}}});
  play("main.2", 2.5, {{.name = "v0", .lengths = "2*3", .codec = segments::Codec::kHevc}});
  finish();
  EXPECT_EQ(offered(), 1);
  EXPECT_EQ(listing("v0"), "main.2:v0:2.5 main.2:v0:4.5 main.2:v0:6.5");
  EXPECT_TRUE(event().master);
}

TEST_F(ShortEvents, OneWhoseOnlyVariantNeverCameOffersItsAudio) {
  has_media = true;
  play("main.1", 0, {{"a", "2"}, {.name = "v", .lengths = "2", .lost = {0}}});
  finish();
  end();
  EXPECT_EQ(offered(), 1);
}

TEST_F(ShortEvents, AnEndDoesNotLeaveOutATimeThatOneVariantHas) {
  play("main.1", 0,
       {{.name = "v0", .lengths = "2*5", .lost = {2, 3}, .held = {5, 10.1}},
        {.name = "v1", .lengths = "2*5", .lost = {2}, .held = {5, 10.1}}});
  finish();
  end();
  EXPECT_THAT(listed(1), EndsWith("main.1:v1:2 | main.1:v1:6 main.1:v1:8"));
  EXPECT_THAT(listed(0), EndsWith("main.1:v0:2 | main.1:v1:6 main.1:v0:8"));
}

}  // namespace
}  // namespace tidewave::ingest
