#include "overload/admission/controller.h"

#include <gmock/gmock.h>

#include "support/known_issue.h"

namespace tidewave::overload {
namespace {

// One loop, whose viewers each take a megabyte every 2 s.
class Control : public testing::Test {
 protected:
  struct Load {
    double serves = 0;  // Viewers.
    double use = 1;
    bool has_queue = false;
    double reloads = 0;  // In each tick.
    Duration tick = kTick;
    Duration handshake{};  // There is one in each tick.
    double bytes_each = 5e5;
    double waiting = 0;  // For a core, as a part of `use`.
    double guests = 0;   // In each tick, in place of that one.
    double ungreeted = 0;
  };

  void run(Duration span, const Load& load) {
    for (const Instant end = now_ + span; now_ < end;) {
      now_ += load.tick;
      Usage usage{.elapsed = load.tick};
      usage.requests = usage.media_seconds = load.serves * to_seconds(load.tick);
      usage.reloads = load.reloads;
      usage.bytes = usage.needed_bytes = load.bytes_each * usage.media_seconds;
      (load.has_queue ? usage.in_loop.queued : usage.in_loop.clear) = usage.requests / 2;
      totals_.awake += from_seconds(load.use * to_seconds(load.tick));
      totals_.waiting += from_seconds(load.waiting * to_seconds(load.tick));
      totals_.connecting += load.handshake;
      totals_.accepted +=
          std::max(1.0, load.guests) + load.ungreeted - std::exchange(totals_.ungreeted, load.ungreeted);
      usage.guests = usage.reconnections = load.guests;
      totals_.bytes_sent += usage.bytes;
      usage.totals = totals_;
      controller_.add(0, usage, now_);
      decision_ = controller_.decide(situation_, now_);
    }
  }

  void overload_until_viewers_must_move() {
    situation_ = {.viewers = 400, .room_in_site = 2000};
    run(10s, {400, 0.5});
    for (int tick = 0; tick < 100 && decision_.excess == 0; ++tick) run(kTick, {240, 1, true});
    ASSERT_GT(decision_.excess, 100);
    ASSERT_FALSE(decision_.strained);
  }

  Situation situation_;
  Decision decision_;

 private:
  Controller controller_{1};
  LoopTotals totals_;
  Instant now_{1h};
};

TEST_F(Control, MovesHaveNotFailedWhileNobodyHasAskedForAPlaylist) {
  overload_until_viewers_must_move();
  run(900ms, {240, 1, true});
  EXPECT_FALSE(decision_.strained);
  run(200ms, {240, 1, true});
  EXPECT_TRUE(decision_.strained);
}

TEST_F(Control, AnEdgeThatHasYetToKnowItsAudienceOffersOnlyWhatItsLinkSurelyCarries) {
  situation_ = {.link_rate = 1e8, .most_bytes = 1e6};
  run(10s, {0, 0.001});
  EXPECT_DOUBLE_EQ(decision_.spare, 85);
  situation_.viewers = 1;
  run(10s, {.serves = 1, .use = 0.001, .bytes_each = 5e4});
  EXPECT_LT(decision_.spare, 100);
  situation_.viewers = 30;
  run(60s, {30, 0.001});
  EXPECT_NEAR(decision_.spare, 170 - 30, 1);
}

TEST_F(Control, AQuietProcessorOffersNoMoreThanAnyCoreCarriesUnlessItsOperatorSaysSo) {
  run(10s, {0, 0.001});
  EXPECT_THAT(decision_.spare, testing::AllOf(testing::Ge(500), testing::Le(1000)));
  situation_.max_viewers = 4000;
  run(1s, {0, 0.001});
  EXPECT_DOUBLE_EQ(decision_.spare, 3800);
}

TEST_F(Control, OffersOnlyThePlacesWhoseHandshakesFitIntoThreeSeconds) {
  situation_ = {.viewers = 2000};
  run(10s, {.serves = 2000, .use = 0.2, .handshake = 100us, .bytes_each = 5e3});
  EXPECT_GT(decision_.spare, 6000);
  run(60s, {.serves = 2000, .use = 0.22, .handshake = 1ms, .bytes_each = 5e3});
  EXPECT_NEAR(decision_.spare, 3 * 780, 50);
  EXPECT_GT(decision_.allowance.places, 4900);
}

TEST_F(Control, GoesOnOfferingPlacesWhileItGreetsGuestsUntilTheyQueue) {
  situation_ = {.viewers = 2000};
  Load load{.serves = 2000, .use = 0.9, .handshake = 35ms, .bytes_each = 5e3, .guests = 35};
  run(10s, load);
  EXPECT_NEAR(decision_.spare, 3 * 800, 50);
  load.ungreeted = 500;
  run(kTick, load);
  EXPECT_EQ(decision_.spare, 0);
}

TEST_F(Control, OffersPlacesAgainSoonAfterAQueueThatGuestsMade) {
  situation_ = {.viewers = 2000};
  Load load{.serves = 2000, .use = 0.9, .handshake = 35ms, .bytes_each = 5e3, .guests = 35};
  run(10s, load);
  load.has_queue = true;
  run(500ms, load);
  EXPECT_EQ(decision_.spare, 0);
  load.has_queue = false;
  run(500ms, load);
  EXPECT_GT(decision_.spare, 2000);
}

TEST_F(Control, AnEdgeThatIsFullOfRequestsShedsViewersOnceItsQueueLasts) {
  situation_ = {.viewers = 4000};
  run(10s, {.serves = 4000, .use = 0.5, .bytes_each = 5e3});
  run(300ms, {.serves = 2600, .has_queue = true, .bytes_each = 5e3});
  EXPECT_EQ(decision_.to_shed, 0);
  run(1s, {.serves = 2600, .has_queue = true, .bytes_each = 5e3});
  EXPECT_NEAR(decision_.to_shed, 4000 - 0.85 * 2600, 100);
  EXPECT_FALSE(decision_.concerns_the_origins());
}

TEST_F(Control, SoDoesOneThatOnlyJustKeepsUpAfterThreeSeconds) {
  situation_ = {.viewers = 4000};
  run(10s, {.serves = 4000, .bytes_each = 5e3});
  run(2s, {.serves = 4000, .has_queue = true, .bytes_each = 5e3});
  EXPECT_EQ(decision_.to_shed, 0);
  run(2s, {.serves = 4000, .has_queue = true, .bytes_each = 5e3});
  EXPECT_NEAR(decision_.to_shed, 0.15 * 4000, 50);
}

TEST_F(Control, ShedsNobodyToOtherSitesForItsMaxViewers) {
  situation_ = {.viewers = 400, .max_viewers = 100};
  run(10s, {400, 0.1});
  EXPECT_EQ(decision_.excess, 300);
  EXPECT_EQ(decision_.to_shed, 0);
}

TEST_F(Control, MovesHaveFailedOnceThoseWhoAskedHaveStayed) {
  overload_until_viewers_must_move();
  run(kLoadWindow + kTick, {.serves = 240, .has_queue = true, .reloads = 6});
  EXPECT_TRUE(decision_.strained);
}

TEST_F(Control, MovesThatHaveWorkedHaveNotFailedWhileTheRestDoNotReload) {
  overload_until_viewers_must_move();
  situation_.viewers = 300;
  run(2 * kLongestSilence, {240, 1, true});
  EXPECT_FALSE(decision_.strained);
  run(kLoadWindow, {.serves = 240, .has_queue = true, .reloads = 6});
  EXPECT_TRUE(decision_.strained);
}

// Its quota then goes on fills and refreshes.
TEST_F(Control, ALoopThatIsStoppedWhileNobodyAsksIsNotBehind) {
  overload_until_viewers_must_move();
  situation_ = {.viewers = 200};
  run(300ms, {.tick = 100ms});
  for (int tick = 0; tick < 10; ++tick) {
    run(kTick, {.tick = 100ms});
    ASSERT_FALSE(decision_.is_short) << tick;
  }
}

TEST_F(Control, AFullProcessorThatLosesHalfAsksForACeilingInAThirdOfASecond) {
  situation_ = {.viewers = 800};
  run(10s, {800, 0.8});
  run(200ms, {500, 1, true});
  EXPECT_FALSE(decision_.strained);
  run(100ms, {500, 1, true});
  EXPECT_TRUE(decision_.strained);
}

TEST_F(Control, TheSitesRoomIsRememberedForAMomentOnceManyHaveMoved) {
  overload_until_viewers_must_move();
  situation_ = {.viewers = 250};
  run(400ms, {200, 1, true});
  EXPECT_FALSE(decision_.strained);
  run(kReaction, {200, 1, true});
  EXPECT_TRUE(decision_.strained);
}

TEST_F(Control, RoomThatNobodyHasUsedIsNotRemembered) {
  overload_until_viewers_must_move();
  situation_.room_in_site = 0;
  run(kTick, {240, 1, true});
  EXPECT_TRUE(decision_.strained);
}

// Under a quota that cannot be read, the stops are remembered for seconds, and so are a few viewers' waits.
TEST_F(Control, AnEdgeThatHasCaughtUpMovesNobodyElseAndLowersNothing) {
  situation_ = {.viewers = 400, .room_in_site = 2000};
  run(10s, {400, 0.06});
  run(5s, {.serves = 240, .has_queue = true, .tick = 100ms});
  ASSERT_GT(decision_.excess, 100);
  situation_.viewers = 40;
  run(kRecent + kLoadWindow + kTick, {20, 0.01});
  for (int tick = 0; tick < 80; ++tick) {
    run(kTick, {20, 0.01});
    ASSERT_EQ(decision_.excess, 0) << tick;
    ASSERT_FALSE(decision_.is_short) << tick;
  }
}

TEST_F(Control, AnIdleEdgeThatWaitsForItsCoreStillOffersRoom) {
  situation_ = {.viewers = 3};
  run(10s, {3, 0.05});
  for (int tick = 0; tick < 20; ++tick) {
    run(kTick, {.serves = 3, .tick = 150ms});
    ASSERT_GT(decision_.spare, kFewestViewers / 2) << tick;
  }
}

TEST_F(Control, AnEdgeThatItsViewersHaveJustFilledOffersNone) {
  for (const double viewers : {100, 1000}) {
    situation_ = {.viewers = viewers};
    run(30s, {viewers, 0.2});
    ASSERT_GT(decision_.spare, 0);
    run(3s, {viewers, 1, viewers < kFewestViewers});
    run(2s, {viewers, 0.2});
    EXPECT_EQ(decision_.spare, 0) << viewers;
  }
}

TEST_F(Control, ALoopWhoseRequestsKeepWaitingAdmitsNobodyAndKeepsAReserve) {
  situation_ = {.viewers = 10'000};
  run(3s, {10'000, 1, true});
  EXPECT_EQ(decision_.allowance.places_while_joining, 0);
  EXPECT_LE(decision_.allowance.places, 8'500);
}

TEST_F(Control, TheRoomThatStopsHaveShownDoesNotGrowInLulls) {
  situation_ = {.viewers = 10'000};
  run(3s, {.serves = 10'000, .has_queue = true, .tick = 120ms});
  situation_.viewers = 9'000;
  const auto places_after_lulls = [&](int count) {
    for (; count > 0; --count) {
      run(kTick, {.serves = 9'000, .has_queue = true, .tick = 120ms});
      run(5s, {9'000, 0.15});
    }
    return decision_.allowance.places;
  };
  EXPECT_LE(places_after_lulls(1), 10'000);
  EXPECT_KNOWN_ISSUE("sudden-loss", places_after_lulls(10), /*wanted=*/testing::Le(10'000),
                     /*today=*/testing::Le(42'000));
}

TEST_F(Control, TheRoomThatStopsHaveShownIsForgottenWhenAllDelayHasGone) {
  situation_ = {.viewers = 10'000};
  run(2s, {.serves = 10'000, .has_queue = true, .tick = 120ms});
  situation_.viewers = 9'000;
  run(11s, {9'000, 0.15});
  EXPECT_KNOWN_ISSUE("crowd-refused-with-room", decision_.allowance.places, /*wanted=*/testing::Gt(40'000),
                     /*today=*/testing::Ge(9'600));
  run(11s, {9'000, 0.15});
  EXPECT_GT(decision_.allowance.places, 40'000);
}

TEST_F(Control, AQuietProcessorsPlacesMayGrowButNotBeyondOtherLimits) {
  situation_ = {.viewers = 5, .max_viewers = 1000};
  run(5s, {5, 0.5});
  EXPECT_LT(decision_.allowance.places, 200);
  EXPECT_EQ(decision_.allowance.possible_places, 850);
  situation_.viewers = 150;
  run(5s, {150, 0.7});
  EXPECT_EQ(decision_.allowance.possible_places, 0);
}

TEST_F(Control, TheRoomComesBackAsSoonAsOthersLeaveTheCore) {
  for (const double quota : {0.1, 0.9}) {
    situation_ = {.viewers = 300};
    run(60s, {.serves = 300, .use = 0.1, .bytes_each = 5e3});
    ASSERT_GT(decision_.allowance.places, 1000);
    situation_.vitals.quota = quota;
    run(2s, {.serves = 100, .has_queue = true, .tick = 200ms, .bytes_each = 5e3, .waiting = 0.95});
    EXPECT_LT(decision_.allowance.places, 300);
    situation_.vitals.quota = 0;
    run(1500ms, {.serves = 300, .use = 0.1, .bytes_each = 5e3});
    EXPECT_EQ(decision_.allowance.places > 300, quota < 0.5) << decision_.allowance.places;
  }
}

TEST_F(Control, NoRoomIsLearntFromAPauseOrASmallAudience) {
  situation_ = {.viewers = 10'000};
  run(5s, {10'000, 0.15});
  run(5s, {.serves = 10'000, .has_queue = true, .tick = 5s});
  run(3s, {10'000, 0.15});
  EXPECT_GT(decision_.allowance.places, 40'000);
  situation_.viewers = 100;
  run(5s, {.serves = 100, .tick = 120ms});
  EXPECT_GT(decision_.allowance.places, 100);
}

TEST_F(Control, TheReserveIsOneEdgesViewersAndTheirHandshakes) {
  // Its capacity is 2,000 viewers, so a handshake of 1 ms costs as much as 2 s of playing.
  const auto places = [&](double edges, Duration handshake) {
    situation_ = {.viewers = 1000, .edges_in_site = edges};
    run(60s,
        {.serves = 1000, .use = 0.5 + to_seconds(handshake) / to_seconds(kTick), .handshake = handshake});
    return decision_.allowance.places;
  };
  EXPECT_NEAR(places(1, 1ms), 1600, 10);
  EXPECT_NEAR(places(30, 1ms), 1600, 10);
  EXPECT_NEAR(places(5, 1ms), 1900 / (1 + (1 + 2 / 1.5) / 4), 10);
  EXPECT_NEAR(places(3, 0ms), 1900 / 1.5, 10);
  EXPECT_NEAR(places(2, 0ms), 1000, 10);
}

TEST_F(Control, TheRoomThatLoweringMakesIsNotGivenToNewcomers) {
  situation_ = {.viewers = 260};
  run(10s, {260, 0.9});
  situation_.lowered = true;
  run(10s, {.serves = 260, .use = 0.14, .bytes_each = 5e4});
  EXPECT_LE(decision_.allowance.places, 260);
}

TEST_F(Control, AQuotaThatIsNearlySpentKeepsAReserve) {
  for (const double quota : {0.5, 0.9}) {
    situation_ = {.vitals = {.quota = quota}, .viewers = 1000};
    run(3s, {1000, 0.1});
    EXPECT_EQ(decision_.allowance.places > 1000, quota == 0.5);
  }
}

}  // namespace
}  // namespace tidewave::overload
