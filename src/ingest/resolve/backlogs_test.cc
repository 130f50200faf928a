// Restarts behind which a rendition or a copy lags. A request that comes late was sent when its process was
// alive.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;

class Backlogs : public InBothForms {
 protected:
  void SetUp() override {
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=4\nlo.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=8\nhi.m3u8\n", 0,
        label('a'));
  }

  static std::string label(char run) { return fmt::format("@main.{}", int{run}); }
  // Their segments hold "a0" and "A0" in run 'a'.
  Encoder lo(char run) { return {.rig = this, .name = "lo", .content = {run}, .label = label(run)}; }
  Encoder hi(char run) {
    return {.rig = this, .name = "hi", .content = {static_cast<char>(run - 'a' + 'A')}, .label = label(run)};
  }
  std::vector<Encoder> both(char run) { return {lo(run), hi(run)}; }

  Encoder with_init(char run, const std::string& init, OriginIndex origin = 0) {
    put("init.mp4", init, origin, label(run));
    Encoder encoder = lo(run).at(origin);
    encoder.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
    return encoder;
  }

  int push_late(const Encoder& encoder, int number, Duration age) {
    next_age = age;
    encoder.upload(number);
    next_age = age;
    return encoder.list(number);
  }

  // Gives the playlists' statuses.
  std::set<int> push_together(const std::vector<Encoder>& encoders, int from, int to) {
    std::set<int> statuses;
    for (int number = from; number < to; ++number) {
      wait(2s);
      std::vector<std::shared_ptr<Reply>> replies;
      replies.reserve(encoders.size());
      for (const Encoder& encoder : encoders) replies.push_back(encoder.start_push(number));
      for (const auto& reply : replies) statuses.insert(await(reply).status);
    }
    return statuses;
  }
};

TEST_P(Backlogs, ARenditionThatLagsKeepsItsLastSegmentThroughTheOthersRestart) {
  broadcast(both('a'), 0, 4);
  broadcast({lo('a')}, 4, 5);
  wait(2s);
  lo('b').start_push(0);
  wait(10ms);
  EXPECT_EQ(push_late(hi('a'), 4, 2020ms), 200);
  EXPECT_EQ(hi('b').push(0), 200);
  EXPECT_EQ(listed(1), "A0 A1 A2 A3 A4 | B0");
}

TEST_P(Backlogs, ARenditionThatLagsByARunGoesThroughItToo) {
  broadcast(both('a'), 0, 4);
  broadcast({lo('b')}, 0, 4);
  broadcast({lo('c')}, 0, 2);
  wait(100ms);
  for (int number = 0; number < 4; ++number)
    EXPECT_EQ(push_late(hi('b'), number, 10130ms - number * 2s), 409);
  EXPECT_EQ(push_late(hi('c'), 0, 2120ms), 200);
  EXPECT_EQ(push_late(hi('c'), 1, 120ms), 200);
  EXPECT_TRUE(broadcast(both('c'), 2, 4));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0 b1 b2 b3 | c0 c1 c2 c3");
  EXPECT_EQ(listed(1), "A0 A1 A2 A3 | b0 b1 b2 b3 | C0 C1 C2 C3");
}

TEST_P(Backlogs, BytesInDoubtAreNotLostToTheNextRestart) {
  broadcast(both('a'), 0, 2);
  broadcast({lo('b')}, 0, 1);
  wait(1600ms);
  next_age = 1600ms;
  EXPECT_EQ(hi('b').list(0), 202);
  next_age = 1600ms;
  hi('b').upload(0);
  wait(400ms);
  EXPECT_EQ(hi('c').push(0), 200);
  EXPECT_EQ(lo('c').push(0), 200);
  EXPECT_EQ(listed(1), "A0 A1 | B0 | C0");
}

TEST_P(Backlogs, ASegmentKeepsItsInitSegmentThroughTheNextRestart) {
  // The last segment of this run waits behind a lost one, and the only playlist of the next is lost.
  const Encoder first = with_init('a', "a");
  broadcast({first}, 0, 3);
  wait(4s);
  const auto last = first.start_push(4);
  wait(2100ms);
  with_init('b', "b").upload(0);
  wait(2100ms);
  const Encoder third = with_init('c', "c");
  start_put(third.path(), third.playlist(0), 0, third.label);
  third.upload(0);
  broadcast({third}, 1, 2);
  EXPECT_EQ(await(last).status, 202);
  ASSERT_EQ(listed(0), "a0 a1 a2 | a4 | c0 c1");
  for (Number number = 0; number < event().frontier(); ++number) {
    const timeline::Slot& slot = event().tracks[0]->at(number);
    EXPECT_EQ(publisher.contents.at(slot.decoding->init.value_or(timeline::Object{}).digest),
              publisher.contents.at(slot.object.digest).substr(0, 1));
  }
}

TEST_P(Backlogs, ARenditionGoesThroughEachRunOfABacklog) {
  broadcast(both('a'), 0, 4);
  wait(4200ms);
  for (const auto& [encoder, age] :
       {std::pair{lo('b'), 2100ms}, {lo('c'), 0ms}, {hi('b'), 2110ms}, {hi('c'), 10ms}})
    EXPECT_EQ(push_late(encoder, 0, age), 200);
  EXPECT_THAT(listed(0), EndsWith("a3 | b0 | c0"));
  EXPECT_THAT(listed(1), EndsWith("A3 | B0 | C0"));
}

TEST_P(Backlogs, APackagerThatHasMovedIsNoRivalToItself) {
  broadcast({lo('a')}, 0, 6);
  wait(2s);
  lo('a').upload(6);
  wait(1300ms);
  EXPECT_EQ(lo('a').at(1).list(6), 200);
  const auto restart = lo('b').at(1).start_push(0);
  wait(100ms);
  EXPECT_EQ(restart->response.status, 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 a6 | b0");
}

TEST_P(Backlogs, ACopyThatCatchesUpFromItsInitSegmentDoesNotPutOffTheEnd) {
  EXPECT_EQ(push_together({with_init('a', "x", 0), with_init('a', "x", 1), with_init('a', "x", 2)}, 0, 5),
            std::set{200});
  wait(100ms);
  const std::vector copies{with_init('b', "x", 0), with_init('b', "x", 1)};
  EXPECT_EQ(push_together(copies, 0, 2), std::set{200});
  for (const Encoder& copy : copies) copy.end(1);
  wait(2700ms);
  const Encoder lagging = with_init('b', "x", 2);
  for (const int number : {0, 1}) EXPECT_EQ(lagging.push(number), 200);
  lagging.end(1);
  wait(500ms);
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | b0 b1");
}

TEST_P(Backlogs, RunsThatComeAtOnceToAnotherOriginAreNoDivergedCopy) {
  broadcast({lo('a')}, 0, 2);
  broadcast({lo('b')}, 0, 1);
  wait(4200ms);
  EXPECT_EQ(push_late(lo('c').at(2), 0, 2100ms), 200);
  EXPECT_EQ(lo('d').at(2).push(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 | b0 | c0 | d0");
}

TEST_P(Backlogs, ASegmentThatOnlyALaggingCopyHadIsNoRestart) {
  EXPECT_EQ(push_together({lo('a'), lo('a').at(1)}, 0, 3), std::set{200});
  wait(2s);
  EXPECT_EQ(push_together({lo('b'), lo('b').at(1)}, 1, 3), std::set{202});
  EXPECT_EQ(push_together({lo('b'), lo('b').at(1)}, 3, 4), std::set{200});
  const Duration since_a = world.elapsed() + 4s - 6s;
  wait(4s);
  for (int number = 0; number < 3; ++number) push_late(lo('a').at(2), number, since_a + (2 - number) * 2s);
  EXPECT_EQ(push_late(lo('b').at(2), 0, since_a - 2100ms), 409);
  wait(10s);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b1 b2 b3");
}

TEST_P(Backlogs, TwoOriginsOutvoteADeadOneAboutARestart) {
  broadcast({lo('a'), lo('a').at(1), lo('a').at(2)}, 0, 4);
  wait(2s);
  lo('b').start_push(0);
  lo('b').at(1).start_push(0);
  wait(100ms);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 | b0");
}

INSTANTIATE_TEST_SUITE_P(, Backlogs, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
