// Packagers that restart again and again, while requests are lost, overtaken or stale.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;

class Restarts : public InBothForms {
 protected:
  void SetUp() override {
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=4\nlo.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=8\nhi.m3u8\n");
  }

  // The renditions of one run of the packager. Their segments hold "a0" and "A0" in run 'a'.
  static std::string label(char run) { return fmt::format("@main.{}", run - 'a' + 1); }
  Encoder lo(char run) { return Encoder{this, "lo", {run}}.as(label(run)); }
  Encoder hi(char run) { return Encoder{this, "hi", {static_cast<char>(run - 'a' + 'A')}}.as(label(run)); }
  std::vector<Encoder> both(char run) { return {lo(run), hi(run)}; }
  std::vector<Encoder> teed(char run, std::initializer_list<OriginIndex> origins) {
    std::vector<Encoder> copies;
    for (const OriginIndex origin : origins) copies.push_back(lo(run).at(origin));
    return copies;
  }

  void push_together(const std::vector<Encoder>& encoders, int number) {
    std::vector<std::shared_ptr<Reply>> replies;
    replies.reserve(encoders.size());
    for (const Encoder& encoder : encoders) replies.push_back(encoder.start_push(number));
    for (const auto& reply : replies) EXPECT_EQ(await(reply).status, 200);
  }
};

TEST_P(Restarts, ARenditionThatLostARestartsFirstSegmentJoinsTheOthers) {
  broadcast(both('a'), 0, 1);
  broadcast({lo('b')}, 0, 1);
  for (const int number : {1, 2}) {
    wait(2s);
    for (const Encoder& encoder : {hi('b'), lo('b')}) encoder.start_push(number);
  }
  wait(1s);
  EXPECT_EQ(listed(0), "a0 | b0 b1 b2");
  EXPECT_EQ(listed(1), "A0 | b0 B1 B2");
}

TEST_P(Restarts, ARenditionThatMissedAWholeRunMayBeFirstInTheNext) {
  broadcast(both('a'), 0, 2);
  broadcast({lo('b')}, 0, 1);
  wait(2s);
  const auto early = hi('c').start_push(0);
  wait(100ms);
  EXPECT_EQ(lo('c').push(0), 200);
  EXPECT_EQ(await(early).status, 200);
  EXPECT_EQ(listed(0), "a0 a1 | b0 | c0");
  EXPECT_EQ(listed(1), "A0 A1 | b0 | C0");
}

TEST_P(Restarts, ARenditionThatIsLateInARunOfOneSegmentStaysInIt) {
  broadcast(both('a'), 0, 5);
  broadcast({lo('b')}, 0, 1);
  wait(1550ms);
  next_age = 1550ms;
  hi('b').upload(0);
  next_age = 1550ms;
  const auto late = start_put("hi.m3u8", hi('b').playlist(0), 0, label('b'));
  wait(450ms);
  EXPECT_EQ(lo('c').push(0), 200);
  EXPECT_EQ(await(late).status, 200);
  EXPECT_EQ(hi('c').push(0), 200);
  EXPECT_THAT(listed(0), EndsWith("a4 | b0 | c0"));
  EXPECT_THAT(listed(1), EndsWith("A4 | B0 | C0"));
}

TEST_P(Restarts, ARenditionThatIsSentLateInARunOfOneSegmentStaysInIt) {
  broadcast(both('a'), 0, 5);
  broadcast({lo('b')}, 0, 1);
  wait(1550ms);
  EXPECT_EQ(hi('b').push(0), 200);
  wait(1s);
  EXPECT_TRUE(broadcast(both('c'), 0, 1));
  EXPECT_THAT(listed(1), EndsWith("A4 | B0 | C0"));
}

TEST_P(Restarts, ARestartDuringAnOutageIsNotTakenForTheRunBefore) {
  broadcast({lo('a')}, 0, 1);
  publisher.stand_still(9s);
  EXPECT_EQ(lo('b').list(0), 202);
  lo('b').upload(0);
  EXPECT_TRUE(broadcast({lo('b')}, 1, 3));
  EXPECT_EQ(listed(0), "a0 | b0 b1 b2");
}

// The kernel sends it again after its process has died, and the close comes a round trip later.
TEST_P(Restarts, APlaylistThatOutlivesItsProcessOnAnOpenConnectionBeginsNoRun) {
  lo('a').upload(0);
  const auto connection = start_put("lo.m3u8", lo('a').playlist(0));
  wait(9s);
  next_connection = connection;
  start_put("lo.m3u8", lo('a').playlist(1));
  wait(50ms);
  connection->has_closed = true;
  wait(750ms);
  EXPECT_EQ(lo('b').push(0), 200);
  EXPECT_TRUE(broadcast({lo('b')}, 1, 3));
  EXPECT_EQ(listed(0), "a0 | b0 b1 b2");
  EXPECT_EQ(publisher.ledger().notes().tables().runs.size(), 2);
}

TEST_P(Restarts, ARenditionThatIsFirstAfterAnOutageStaysInItsRun) {
  broadcast(both('a'), 0, 1);
  broadcast({lo('a')}, 1, 2);
  publisher.stand_still(4500ms);
  const auto late = hi('a').start_push(1);
  wait(2ms);
  lo('a').upload(2);
  lo('a').start_push(3);
  EXPECT_EQ(await(late).status, 200);
  EXPECT_EQ(listed(1), "A0 A1");
}

TEST_P(Restarts, APlaylistDoesNotGet200ForASegmentThatOnlyAnEarlierRunSent) {
  broadcast({lo('a')}, 0, 1);
  wait(2s);
  broadcast({lo('b')}, 1, 2);
  EXPECT_EQ(lo('b').list(1), 202);
}

TEST_P(Restarts, ARestartWhoseFirstPlaylistIsLostLosesNothing) {
  broadcast({lo('a')}, 0, 5);
  wait(2s);
  lo('b').upload(0);
  EXPECT_TRUE(broadcast({lo('b')}, 1, 2));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | b0 b1");
}

TEST_P(Restarts, APlaylistIsRefusedIfAnyNameThatItNewlyListsIsNotPublished) {
  broadcast(both('a'), 0, 4);
  broadcast({lo('a')}, 4, 7);
  wait(1s);
  hi('a').upload(4);
  hi('a').upload(5);
  EXPECT_EQ(hi('a').push(6), 409);
  broadcast(both('a'), 7, 8);
  EXPECT_EQ(listed(1), "A0 A1 A2 A3 a4 a5 A6 A7");
}

TEST_P(Restarts, APlaylistThatComesAfterItsBytesWereReplacedGetsItsOwn) {
  broadcast({lo('a')}, 0, 3);
  wait(2s);
  lo('b').upload(0);
  wait(2s);
  lo('c').upload(0);
  next_age = 2s;
  EXPECT_EQ(lo('b').list(0), 200);
  EXPECT_EQ(lo('c').list(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 | c0");
}

TEST_P(Restarts, ASegmentThatIsNotPublishedIsRefusedHoweverLongItsPlaylistTakes) {
  broadcast(both('a'), 0, 4);
  broadcast({lo('a')}, 4, 8);
  hi('a').upload(4);
  broadcast({lo('a')}, 8, 20);
  EXPECT_EQ(hi('a').at(1).list(4), 409);
  EXPECT_EQ(hi('a').at(2).list(4), 409);
}

TEST_P(Restarts, AStaleUploadOfPublishedBytesFillsNoLaterPlace) {
  broadcast({lo('a')}, 0, 3);
  broadcast({lo('b')}, 0, 1);
  wait(1900ms);
  next_age = 8s;
  lo('a').upload(1);
  wait(100ms);
  EXPECT_EQ(lo('b').list(1), 202);
  lo('b').upload(1);
  EXPECT_TRUE(broadcast({lo('b')}, 2, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2");
}

TEST_P(Restarts, ATakeMayRepeatTheLastFromItsSecondSegmentOn) {
  broadcast({lo('a')}, 0, 5);
  broadcast({lo('b')}, 0, 1);
  broadcast({lo('b').holding("a")}, 1, 5);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | b0 a1 a2 a3 a4");
}

TEST_P(Restarts, ATakeMayHaveOneSegmentOfATakeFromLongAgo) {
  broadcast({lo('a')}, 0, 40);
  broadcast({lo('b')}, 0, 1);
  EXPECT_TRUE(broadcast({lo('b').holding("a")}, 1, 2));
  EXPECT_TRUE(broadcast({lo('b')}, 2, 3));
  EXPECT_THAT(listed(0), EndsWith("a39 | b0 a1 b2"));
}

TEST_P(Restarts, AStaleUploadDoesNotDisplaceARestartsFirstSegment) {
  broadcast({lo('a')}, 0, 4);
  wait(2s);
  lo('b').upload(0);
  next_age = 8s;
  lo('a').upload(0);
  EXPECT_EQ(lo('b').list(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0");
}

TEST_P(Restarts, BytesThatWereNeverListedAreNotNewWhenTheyComeAgain) {
  broadcast({lo('a')}, 0, 3);
  lo('a').upload(3);
  broadcast({lo('b')}, 0, 3);
  wait(2s);
  next_age = 8s;
  lo('a').at(1).upload(3);
  lo('b').list(3);
  lo('b').upload(3);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2 b3");
}

TEST_P(Restarts, ARestartThatLostAllItsFirstSegmentsIsKnownByItsDates) {
  Encoder first = lo('a');
  Encoder second = lo('b');
  first.tags[0] = "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:00Z";
  second.tags[0] = "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:02Z";
  broadcast({first}, 0, 1);
  wait(2s);
  for (const int number : {1, 2}) {
    wait(2s);
    EXPECT_EQ(second.push(number), 202);
  }
  EXPECT_EQ(listed(0), "a0 | b1 b2");
}

TEST_P(Restarts, ALastRunOfOneSegmentMayGoToTwoOrigins) {
  broadcast({lo('a')}, 0, 4);
  wait(2s);
  lo('b').at(1).upload(0);
  EXPECT_EQ(lo('b').end(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0");
}

TEST_P(Restarts, AnEndMarkerThatAwaitedALostSegmentDoesNotMarkTheNextRun) {
  broadcast({lo('a')}, 0, 2);
  wait(2s);
  EXPECT_EQ(lo('a').end(2), 202);
  EXPECT_EQ(lo('b').at(1).push(0), 200);
  EXPECT_TRUE(broadcast({lo('b').at(1)}, 1, 5));
  EXPECT_EQ(listed(0), "a0 a1 | b0 b1 b2 b3 b4");
}

TEST_P(Restarts, ALaggingCopysPlaylistIsNotRefusedForTheNextRunsSegment) {
  for (int number = 0; number < 4; ++number) {
    wait(2s);
    push_together(teed('a', {0, 1, 2}), number);
  }
  wait(2s);
  push_together(teed('b', {0, 1}), 0);
  wait(2s);
  for (const Encoder& copy : teed('c', {0, 1})) copy.upload(0);
  const auto lagging = start_put("lo.m3u8", lo('b').playlist(0), 2, label('b'));
  wait(10ms);
  EXPECT_EQ(lo('c').list(0), 200);
  EXPECT_EQ(await(lagging).status / 100, 2);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0 | c0");
}

TEST_P(Restarts, EachRunHasTheInitSegmentThatCameLastAtAnyOrigin) {
  const auto run_with = [&](char run, const std::string& init, OriginIndex init_to, OriginIndex rest_to) {
    Encoder encoder = lo(run).at(rest_to);
    encoder.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
    wait(100ms);
    put("init.mp4", init, init_to, label(run));
    EXPECT_TRUE(broadcast({encoder}, 0, 4));
    for (Number number = event().frontier() - 4; number < event().frontier(); ++number) {
      const auto object = event().tracks[0]->at(number).decoding->init.value_or(timeline::Object{});
      EXPECT_EQ(object.digest, Digest::of(init)) << run << number;
    }
  };
  run_with('a', "first", 0, 0);
  run_with('b', "first", 1, 0);
  run_with('c', "first", 2, 2);
  run_with('d', "second", 0, 2);
  put("init.mp4", "of a run that made nothing", 1, label('e'));
  wait(8s);
  run_with('f', "second", 2, 1);
}

TEST_P(Restarts, ARunDoesNotTakeTheInitSegmentOfOneThatJustFailed) {
  const auto run_with_init_to = [&](char run, OriginIndex origin, int count) {
    Encoder encoder = lo(run);
    encoder.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
    put("init.mp4", {run}, origin, label(run));
    EXPECT_EQ(encoder.push(0), 200);
    EXPECT_TRUE(broadcast({encoder}, 1, count));
  };
  run_with_init_to('a', 0, 5);
  wait(1s);
  put("init.mp4", "b", 0, label('b'));
  wait(800ms);
  run_with_init_to('c', 1, 2);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | c0 c1");
  for (const Number number : {5, 6}) {
    const auto object = event().tracks[0]->at(number).decoding->init.value_or(timeline::Object{});
    EXPECT_EQ(object.digest, Digest::of("c"));
  }
}

TEST_P(Restarts, ARenditionThatLostASegmentDoesNotProlongARunThatBeganLate) {
  broadcast(both('a'), 0, 4);
  wait(600ms);
  broadcast(both('b'), 0, 1);
  wait(1400ms);
  lo('c').push(0);
  broadcast(both('c'), 1, 3);
  EXPECT_THAT(listed(1), EndsWith("A3 | B0 | c0 C1 C2"));
}

TEST_P(Restarts, TheSecondOfTwoCopiesDoesNotEndARunThatItHasYetToReach) {
  for (int number = 0; number < 2; ++number) {
    wait(2s);
    push_together(teed('a', {0, 1}), number);
  }
  lo('a').end(1);
  broadcast({lo('b')}, 0, 2);
  lo('a').at(1).end(1);
  EXPECT_TRUE(broadcast({lo('b')}, 2, 3));
  EXPECT_EQ(listed(0), "a0 a1 | b0 b1 b2");
}

// As Shaka Packager does when it reads files, and its thread for subtitles is the quickest.
TEST_P(Restarts, SubtitlesThatARestartSendsAgainBeforeAnyVideoAreListed) {
  const Encoder text{.rig = this, .name = "text", .window = 10};
  for (const int ahead : {1, 2, 3, 6}) {
    channel = fmt::format("ahead{}", ahead);
    for (const auto& [run, count] : {std::pair{'a', 6}, {'b', 2}}) {
      wait(300ms);
      for (int number = 0; number < ahead; ++number, wait(20ms))
        EXPECT_EQ(text.as(label(run)).push(number), 200);
      for (int number = 0; number < count; ++number, wait(20ms)) EXPECT_EQ(lo(run).push(number), 200);
      for (int number = ahead; number < 6; ++number, wait(20ms))
        EXPECT_EQ(text.as(label(run)).push(number), 200);
    }
    EXPECT_THAT(listed(0), testing::StartsWith("text0 text1 text2 text3 text4 text5 | text0 text1")) << ahead;
    EXPECT_EQ(listed(1), "a0 a1 a2 a3 a4 a5 | b0 b1");
  }
}

TEST_P(Restarts, AStaleUploadAndItsRetryAreNoRestartOnTheSameInput) {
  broadcast({lo('a').at(1)}, 0, 1);
  broadcast({lo('b').at(1)}, 0, 2);
  lo('b').end(1);
  wait(1s);
  lo('a').upload(0);
  lo('b').upload(0);
  lo('a').push(0);
  EXPECT_EQ(listed(0), "a0 | b0 b1");
}

TEST_P(Restarts, CopiesThatAllLostASegmentGoOnWithOneThatItsPlaylistOvertakes) {
  const auto copies_of = [&](char run, const std::string& date) {
    std::vector<Encoder> copies = teed(run, {0, 1, 2});
    for (Encoder& copy : copies) copy.tags[0] = "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:" + date;
    return copies;
  };
  const auto first = copies_of('a', "00Z");
  const auto second = copies_of('b', "06Z");
  for (int number = 0; number < 4; ++number) {
    wait(2s);
    push_together(number < 3 ? first : second, number % 3);
  }
  for (const int number : {1, 2}) {
    wait(2s);
    for (const Encoder& copy : second) EXPECT_EQ(copy.list(number), 202);
  }
  for (const Encoder& copy : second) copy.upload(2);
  wait(3s);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 | b2");
}

TEST_P(Restarts, AStaleEndMarkerIsOutlastedByTheSegmentsThatItLists) {
  broadcast({lo('a')}, 0, 6);
  broadcast({lo('b')}, 0, 4);
  wait(1500ms);
  next_age = 9500ms;
  lo('a').at(1).end(5);
  wait(500ms);
  EXPECT_EQ(lo('b').push(4), 200);
  EXPECT_TRUE(broadcast({lo('b')}, 5, 8));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 | b0 b1 b2 b3 b4 b5 b6 b7");
}

TEST_P(Restarts, AStaleEndMarkerIsOutlastedByAPlaylistThatOvertakesItsSegment) {
  broadcast({lo('a')}, 0, 4);
  broadcast({lo('b')}, 0, 3);
  wait(1300ms);
  lo('a').at(1).end(3);
  wait(700ms);
  EXPECT_EQ(lo('b').list(3), 202);
  lo('b').at(2).upload(3);
  EXPECT_TRUE(broadcast({lo('b')}, 4, 6));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0 b1 b2 b3 b4 b5");
}

TEST_P(Restarts, ACopyThatLagsDoesNotEndTheNextRun) {
  for (int number = 0; number < 4; ++number) {
    wait(2s);
    push_together(teed('a', {0, 1}), number);
  }
  for (int number = 0; number < 3; ++number) {
    wait(2s);
    push_together(teed('b', {0, 1}), number);
  }
  next_age = 6s;
  lo('a').at(2).end(3);
  wait(1min);
  EXPECT_FALSE(event().ended);
}

INSTANTIATE_TEST_SUITE_P(, Restarts, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
