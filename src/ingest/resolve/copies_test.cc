// One rendition, as it may reach the origins: moved, copied, late, diverged and restarted.
#include <gtest/gtest.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/url_forms.h"
#include "timeline/gaps.h"

namespace tidewave::ingest {
namespace {

class Copies : public InBothForms {
 protected:
  const Encoder a{.rig = this, .content = "a"};
  const Encoder b = a.holding("b").as("@main.2");
  const Encoder odd = a.holding("b");  // Under the same number.
};

TEST_P(Copies, ASegmentIsPublishedWhenItsPlaylistIsAcknowledged) {
  EXPECT_EQ(a.upload(0), 200);
  EXPECT_FALSE(has_event());
  EXPECT_EQ(a.list(0), 200);
  EXPECT_EQ(listed(0), "a0");
}

TEST_P(Copies, APlaylistWaitsForItsSegmentThatIsStillBeingStored) {
  publisher.store_time = 1s;
  EXPECT_EQ(await(a.start_push(0)).status, 200);
  EXPECT_EQ(listed(0), "a0");
}

TEST_P(Copies, ASegmentAndItsPlaylistMeetInEitherOrderAcrossOriginsAndPowerCuts) {
  const auto cut_power = [&] {
    publisher.reload();
    for (OriginIndex origin = 0; origin < kOrigins; ++origin) restart_origin(origin);
  };
  a.upload(0);
  cut_power();
  EXPECT_EQ(a.at(1).list(0), 200);
  EXPECT_EQ(a.at(2).list(1), 202);
  cut_power();
  a.upload(1);
  EXPECT_EQ(listed(0), "a0 a1");
}

TEST_P(Copies, AStreamMovesBetweenOrigins) {
  for (int number = 0; number < 6; ++number) EXPECT_TRUE(broadcast({a.at(number % 3)}, number, number + 1));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5");
}

TEST_P(Copies, ACopyThatLagsAddsNothingEvenAfterTheEnd) {
  broadcast({a, a.at(1)}, 0, 4);
  a.end(3);
  EXPECT_TRUE(broadcast({a.at(2)}, 0, 4));
  a.at(2).end(3);
  wait(10s);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3");
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(state().channel(channel)->events.size(), 1);
}

TEST_P(Copies, ACopyThatLagsTakesOverWithNoBreakWhenItPassesTheLeader) {
  broadcast({a}, 0, 4);
  EXPECT_TRUE(broadcast({a.at(1)}, 0, 6));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5");
}

TEST_P(Copies, UploadsSentOnceMoreAreANoOp) {
  broadcast({a}, 0, 4);
  wait(20s);
  for (int number = 0; number < 4; ++number) EXPECT_EQ(a.push(number), 200);
  EXPECT_TRUE(broadcast({a}, 4, 5));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4");
}

TEST_P(Copies, FactsThatComeAgainLaterAreANoOp) {
  broadcast({a}, 0, 4);
  broadcast({b}, 0, 2);
  const std::vector<IngestRequest> old = publisher.facts;
  broadcast({b}, 2, 7);
  for (const IngestRequest& fact : old) publisher.commit({&fact, 1});
  EXPECT_TRUE(broadcast({b}, 7, 8));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0 b1 b2 b3 b4 b5 b6 b7");
}

TEST_P(Copies, FactsThatComeAgainAfterASilenceAreANoOp) {
  broadcast({a}, 0, 4);
  broadcast({b}, 0, 2);
  wait(10s);
  for (const IngestRequest& fact : std::vector(publisher.facts)) publisher.commit({&fact, 1});
  wait(2s);
  EXPECT_EQ(b.upload(2), 200);
  EXPECT_EQ(b.list(2), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0 b1 b2");
}

TEST_P(Copies, ARestartWithOldNamesGoesOnAfterADiscontinuity) {
  broadcast({a}, 0, 1);
  EXPECT_EQ(b.push(0), 200);
  broadcast({b}, 1, 5);
  EXPECT_EQ(a.restarted("c").push(0), 200);
  EXPECT_EQ(listed(0), "a0 | b0 b1 b2 b3 b4 | c0");
}

TEST_P(Copies, ARestartWhosePlaylistsOvertakeTheirSegmentsListsOnlyNewBytes) {
  broadcast({a}, 0, 2);
  a.upload(2);
  for (int number = 0; number < 4; ++number) {
    wait(2s);
    const auto reply = start_put(b.path(), b.playlist(number), b.origin, b.label);
    wait(100ms);
    b.upload(number);
    EXPECT_EQ(await(reply).status, 202);
  }
  EXPECT_EQ(listed(0), "a0 a1 | b0 b1 b2 b3");
}

TEST_P(Copies, APlaylistThatMayMeanAnEarlierRunsUnpublishedBytesIsRefused) {
  broadcast({a}, 0, 2);
  a.upload(2);
  broadcast({b}, 0, 2);
  wait(2s);
  next_age = 6s;
  const auto stale = start_put(a.path(), a.playlist(2), a.origin);
  b.upload(2);
  EXPECT_TRUE(broadcast({b}, 3, 4));
  EXPECT_EQ(await(stale).status, 409);
  EXPECT_EQ(listed(0), "a0 a1 | b0 b1 b2 b3");
}

TEST_P(Copies, ARefusedSegmentThatComesAgainIsNoReasonToRefuseTheNextRun) {
  broadcast({a}, 0, 2);
  a.upload(2);
  broadcast({b}, 0, 2);
  wait(2s);
  next_age = 6s;
  EXPECT_EQ(a.list(2), 409);
  const Encoder c = a.restarted("c");
  broadcast({c}, 0, 2);
  next_age = 10s;
  a.at(1).upload(2);
  wait(2s);
  c.upload(2);
  EXPECT_EQ(c.at(1).list(2), 200);
  EXPECT_EQ(listed(0), "a0 a1 | b0 b1 | c0 c1 c2");
}

TEST_P(Copies, AnEarlierRunsUnlistedSegmentIsNoReasonToRefuseOnceItsNameIsFirst) {
  Encoder restarted = b;
  restarted.window = 3;
  broadcast({a}, 0, 2);
  a.upload(2);
  broadcast({restarted}, 0, 2);
  wait(2s);
  EXPECT_EQ(restarted.at(1).push(2), 200);
  EXPECT_TRUE(broadcast({restarted}, 3, 6));
  EXPECT_EQ(listed(0), "a0 a1 | b0 b1 b2 b3 b4 b5");
}

TEST_P(Copies, AnUnlistedSegmentFromJustBeforeARestartFillsNoPlaceInIt) {
  broadcast({a}, 0, 2);
  a.upload(2);
  for (int number = 0; number < 2; ++number) EXPECT_EQ(b.push(number), 200);
  EXPECT_EQ(b.list(2), 202);
  b.upload(2);
  EXPECT_TRUE(broadcast({b}, 3, 4));
  EXPECT_EQ(listed(0), "a0 a1 | b0 b1 b2 b3");
}

TEST_P(Copies, ARestartWithNewNamesKeepsSegmentsThatAreStoredOutOfOrder) {
  broadcast({a}, 0, 3);
  wait(5s);
  Encoder later = b;
  later.first = 100;
  later.upload(101);
  EXPECT_EQ(later.push(100), 200);
  EXPECT_EQ(later.list(101), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b100 b101");
}

TEST_P(Copies, ARestartOnTheSameInputKeepsTheSegmentThatWasNeverListed) {
  broadcast({a}, 0, 3);
  a.upload(3);
  EXPECT_TRUE(broadcast({a.restarted("a")}, 0, 5));
  EXPECT_EQ(listed(0), "a0 a1 a2 | a0 a1 a2 a3 a4");
}

TEST_P(Copies, ARestartOnTheSameInputMayRunFasterThanRealTime) {
  broadcast({a}, 0, 3);
  a.end(2);
  wait(1s);
  ++start_number;
  for (int number = 0; number < 5; ++number) EXPECT_EQ(a.push(number), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | a0 a1 a2 a3 a4");
}

TEST_P(Copies, APlaylistThatOvertakesItsSegmentIsNotHeldForADeadProcesssLastFile) {
  broadcast({a}, 0, 1);
  wait(2s);
  a.upload(1);
  wait(200ms);
  broadcast({b}, 0, 1);
  wait(2s);
  const Duration sent = world.elapsed();
  EXPECT_EQ(b.list(1), 202);
  EXPECT_LT(world.elapsed() - sent, 100ms);
  b.upload(1);
  EXPECT_EQ(listed(0), "a0 | b0 b1");
}

TEST_P(Copies, ARestartsFirstSegmentMayBeSlowToUpload) {
  broadcast({a}, 0, 3);
  wait(2500ms);
  b.upload(0);
  wait(1500ms);
  EXPECT_EQ(b.list(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
}

TEST_P(Copies, ARestartMayGoToAnotherOrigin) {
  broadcast({a}, 0, 5);
  wait(2200ms);
  EXPECT_EQ(b.at(1).push(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | b0");
  EXPECT_TRUE(broadcast({b}, 1, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | b0 b1 b2");
}

TEST_P(Copies, ARestartMayGoToAnotherOriginAtOnce) {
  broadcast({a}, 0, 5);
  const auto first = b.at(1).start_push(0);
  wait(2s);
  const auto second = b.start_push(1);
  EXPECT_EQ(await(first).status, 200);
  EXPECT_EQ(await(second).status, 200);
  EXPECT_TRUE(broadcast({b}, 2, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | b0 b1 b2");
}

TEST_P(Copies, ARestartMaySendSegmentsAndPlaylistsToDifferentOrigins) {
  broadcast({a}, 0, 4);
  for (int number = 0; number < 3; ++number) {
    b.at(1).upload(number);
    EXPECT_EQ(b.at(2).list(number), 200);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0 b1 b2");
}

TEST_P(Copies, ARestartThatReachesAllOriginsIsOneRestart) {
  broadcast({a, a.at(1), a.at(2)}, 0, 4);
  b.start_push(0);
  b.at(1).start_push(0);
  EXPECT_EQ(await(b.at(2).start_push(0)).status, 200);
  EXPECT_TRUE(broadcast({b.at(1), b, b.at(2)}, 1, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0 b1 b2");
}

TEST_P(Copies, ARestartWithNewNamesOrHigherNumbersIsARestart) {
  broadcast({a}, 0, 3);
  Encoder epoch = b;
  epoch.first = 1'799'098'243;
  EXPECT_EQ(epoch.push(epoch.first), 200);
  start_number = 3;
  put("20270104T213037.ts", "dated");
  EXPECT_EQ(put(a.path(), "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n20270104T213037.ts\n"), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b1799098243 | dated");
}

TEST_P(Copies, AJumpWaitsForItsSegmentAndForTheOtherCopies) {
  broadcast({a, a.at(1)}, 0, 3);
  Encoder later = b;
  later.first = 500;
  const Duration sent = world.elapsed();
  EXPECT_EQ(later.list(500), 202);
  EXPECT_LT(world.elapsed() - sent, 100ms);
  later.upload(500);
  wait(3s);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b500");
}

TEST_P(Copies, ARestartDoesNotWaitForADeadOrigin) {
  broadcast({a, a.at(1), a.at(2)}, 0, 4);
  wait(2s);
  b.start_push(0);
  b.at(1).start_push(0);
  wait(100ms);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0");
  wait(700ms);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0");
}

TEST_P(Copies, AnOriginThatWakesWithTheStreamFromBeforeARestartAddsNothing) {
  broadcast({a, a.at(1)}, 0, 2);
  broadcast({a}, 2, 8);
  broadcast({b}, 0, 3);
  for (int step = 2; step < 11; ++step) {
    const Encoder frozen = (step < 8 ? a : b).at(1);
    next_age = (10 - step) * 2s;
    frozen.upload(step % 8);
    next_age = (10 - step) * 2s;
    EXPECT_EQ(frozen.list(step % 8), 200);
  }
  EXPECT_TRUE(broadcast({b.at(1)}, 3, 5));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 a6 a7 | b0 b1 b2 b3 b4");
}

TEST_P(Copies, RequestsThatWereStuckInTheNetworkDuringARestartAddNothing) {
  broadcast({a}, 0, 8);
  wait(2s);
  broadcast({b.at(1)}, 0, 3);
  next_age = 6s;
  a.at(2).upload(8);
  next_age = 6s;
  EXPECT_EQ(a.at(2).list(8), 409);
  EXPECT_TRUE(broadcast({b.at(1)}, 3, 5));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 a6 a7 | b0 b1 b2 b3 b4");
}

TEST_P(Copies, AnOldRetryIsNotTakenForTheFirstSegmentOfARestart) {
  Encoder dated = a;
  dated.tags[0] = "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:00Z";
  broadcast({dated}, 0, 2);
  a.at(1).upload(0);
  broadcast({dated}, 2, 6);
  dated.tags[0] = "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:20Z";
  wait(4s);
  ++start_number;
  EXPECT_EQ(dated.at(1).list(0), 202);
  b.at(1).upload(0);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 | b0");
}

TEST_P(Copies, ACopyThatDivergesIsRefusedEvenWhenItIsFirst) {
  broadcast({a, a.at(1), a.at(2)}, 0, 2);
  broadcast({a, a.at(2)}, 2, 3);
  EXPECT_EQ(odd.at(1).push(2), 409);
  for (int number = 3; number < 6; ++number) {
    wait(2s);
    EXPECT_EQ(odd.at(1).push(number), 409);
    EXPECT_EQ(a.push(number), 200);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5");
  EXPECT_EQ(metrics.total("tidewave_origin_uploads_refused_total"), 4);
}

TEST_P(Copies, ACopyThatBeginsAgainBesideAGoodOneIsNoRestart) {
  broadcast({a, a.at(1)}, 0, 4);
  for (int number = 4; number < 9; ++number) {
    const auto reply = odd.at(1).start_push(number - 4);
    broadcast({a}, number, number + 1);
    EXPECT_EQ(await(reply).status, 409);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 a6 a7 a8");
}

TEST_P(Copies, ACopyThatDivergedAndLagsDoesNotUndoTheEnd) {
  broadcast({a, a.at(2), a.at(1)}, 0, 1);
  broadcast({a, a.at(2), odd.at(1)}, 1, 4);
  broadcast({a}, 4, 6);
  a.end(5);
  broadcast({odd.at(1)}, 4, 7);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5");
  EXPECT_TRUE(event().ended);
}

// These requests hide their age, as they would behind a proxy that is not declared.
TEST_P(Copies, OldRequestsThatPassForNewOnesDuringARestartAddNothing) {
  broadcast({a}, 0, 8);
  broadcast({b.at(1)}, 0, 2);
  a.upload(2);
  a.list(7);
  wait(2s);
  b.at(1).upload(2);
  EXPECT_EQ(b.list(2), 200);
  a.at(2).push(8);
  EXPECT_TRUE(broadcast({b.at(1)}, 3, 5));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 a6 a7 | b0 b1 b2 b3 b4");
}

TEST_P(Copies, AnEndIsHeldForThreeSeconds) {
  broadcast({a}, 0, 2);
  a.end(1);
  wait(2900ms);
  EXPECT_FALSE(event().ended);
  wait(200ms);
  EXPECT_TRUE(event().ended);
}

TEST_P(Copies, AShortLastSegmentComesWithTheEndOrWithARestart) {
  const auto end_shortly = [&](const Encoder& encoder) {
    broadcast({encoder}, 0, 2);
    encoder.upload(2);
    const std::string tail = fmt::format("#EXTINF:0.8,\n{}\n#EXT-X-ENDLIST\n", encoder.segment_path(2));
    EXPECT_EQ(put(encoder.path(), encoder.playlist(1, tail), encoder.origin, encoder.label), 200);
  };
  end_shortly(a);
  EXPECT_EQ(timeline::listable_end(event(), 0), 2);
  end_shortly(b);
  EXPECT_EQ(timeline::listable_end(event(), 0), 5);
  wait(3100ms);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2");
  EXPECT_EQ(timeline::listable_end(event(), 0), 6);
  EXPECT_TRUE(event().ended);
}

TEST_P(Copies, AnEndIsDroppedIfUploadsResume) {
  for (const auto& [first, second] : {std::pair{"a", "b"}, {"c", "d"}}) {
    ++start_number;
    broadcast({a.holding(first)}, 0, 2);
    a.end(1);
    wait(2900ms);
    ++start_number;
    a.holding(second).upload(0);
    wait(300ms);
    EXPECT_EQ(a.list(0), 200);
  }
  wait(1min);
  EXPECT_EQ(listed(0), "a0 a1 | b0 | c0 c1 | d0");
  EXPECT_FALSE(event().ended);
}

TEST_P(Copies, UploadsAfterTheEndBeginANewEventEvenWithTheSameBytes) {
  for (int round = 0; round < 2; ++round) {
    ++start_number;
    broadcast({a}, 0, 3);
    a.end(2);
    wait(4s);
  }
  broadcast({a}, 3, 4);
  const auto& events = state().channel(channel)->events;
  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(listed(*events[0], 0), "a0 a1 a2");
  EXPECT_EQ(listed(*events[1], 0), "a0 a1 a2");
  EXPECT_EQ(listed(0), "a3");
}

INSTANTIATE_TEST_SUITE_P(, Copies, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
