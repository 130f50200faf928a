// An upload must say which start it belongs to, and a number is good for one start.
#include "ingest/gateway/identity.h"

#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class Identity : public testing::Test, public Rig {
 protected:
  std::string critical_problems() const {
    NodeStatus status;
    gateways[0]->add_problems(status);
    std::string all;
    for (const Problem& problem : status.problems)
      all += problem.severity == Problem::Severity::kCritical ? problem.text : "";
    return all;
  }

  void expect_unidentified(const std::string& target, const std::string& body, std::string_view why) {
    const http::Response reply = await(send(http::Method::kPut, "/ingest/" + target, body));
    const auto says_what_to_do =
        AllOf(HasSubstr(why), HasSubstr("tidewave push"), HasSubstr("/ingest/match@main.$(date +%s%3N)/"));
    EXPECT_EQ(reply.status, 400) << target;
    EXPECT_THAT(reply.body.view(), says_what_to_do);
    EXPECT_THAT(critical_problems(), says_what_to_do);
  }

  // Each sends a segment, so far apart, and waits for no reply.
  void take_turns(const std::vector<Encoder>& encoders, int number, Duration apart) {
    for (const Encoder& encoder : encoders) {
      encoder.start_push(number);
      wait(apart);
    }
    wait(2s - std::ssize(encoders) * apart);
  }

  const Encoder a{.rig = this, .content = "a"};
  const Encoder b = a.holding("b");
  const Encoder appliance = a.as("@main");
};

TEST_F(Identity, AnUploadThatDoesNotSayWhichStartItIsOfIsRefusedFromTheFirstRequest) {
  expect_unidentified("match/v0.ts", "x", "names no source");
  expect_unidentified("match/" + appliance.segment_path(0), "x", "names no source");
  expect_unidentified("match/v.m3u8", appliance.playlist(0), "names no source");
  expect_unidentified("match@main/v0.ts", "x", "v0.ts has no time");
  expect_unidentified("match@main/v.m3u8", a.playlist(0), "no dates");
  for (const std::string tag : {"#EXT-X-MAP:", "#EXT-X-KEY:METHOD=AES-128,"}) {
    Encoder encoder = appliance;
    encoder.head = tag + "URI=\"shared\"\n";
    expect_unidentified("match@main/v.m3u8", encoder.playlist(0), "shared has no time");
  }
  EXPECT_THAT(publisher.facts, testing::IsEmpty());
}

TEST(ClockReadings, AreDatesWithTimesOrTimesSince1970) {
  for (const char* name : {"out_20270109T061100_00001.ts", "2027-01-09_06-11-00.ts", "2027/01/09/061100/1.ts",
                           "v01799475060.ts", "v0_1799475060123456.m4s", "out20270109061100.ts"})
    EXPECT_TRUE(has_clock_reading(name)) << name;
  for (const char* name :
       {"init.mp4", "1080p_00001.ts", "0000000001.ts", "20270109/1.ts", "20270109_00001.ts", "20"})
    EXPECT_FALSE(has_clock_reading(name)) << name;
}

TEST_F(Identity, TwoEncodersUnderOneNumberAreNeverMixed) {
  for (const Duration apart : {0ms, 5ms, 300ms, 700ms}) {
    for (const OriginIndex origin : {0, 1}) {
      channel = fmt::format("{}-{}", apart / 1ms, origin);
      for (int number = 0; number < 8; ++number)
        take_turns(number % 2 == 0 ? std::vector{a, b.at(origin)} : std::vector{b.at(origin), a}, number,
                   apart);
      EXPECT_THAT(listed(0), testing::AnyOf("", "a0")) << channel;
    }
  }
}

TEST_F(Identity, NorAreTwoThatTakeTheirNumbersFromAClock) {
  for (const int life : {1, 2, 5}) {
    for (const int ahead : {0, 1, 1000}) {
      channel = fmt::format("{}-{}", life, ahead);
      broadcast({a}, 0, life);
      Encoder second = b;
      second.first = life + ahead;
      for (int number = 0; number < 5; ++number) {
        wait(1s);
        second.start_push(second.first + number);
        wait(1s);
        a.start_push(life + number);
      }
      EXPECT_THAT(listed(0), Not(HasSubstr("b"))) << channel;
    }
  }
}

TEST_F(Identity, ARestartUnderTheSameNumberClosesTheRunUntilANewNumberOrABackupTakesOver) {
  const Encoder backup = a.holding("s").as("@backup.1");
  broadcast({a, backup}, 0, 2);
  for (int number = 0; number < 4; ++number) {
    broadcast({backup}, number + 2, number + 3);
    EXPECT_EQ(b.push(number), 409);
    publisher.reload();
  }
  EXPECT_THAT(critical_problems(), AllOf(HasSubstr("v0.ts has had two contents"), HasSubstr("a new number")));
  broadcast({a.restarted("c")}, 0, 3);
  EXPECT_EQ(listed(0), "a0 a1 | s2 s3 s4 s5 | c0 c1 c2");
}

TEST_F(Identity, SoItDoesWhenTheFirstNamesHaveBeenForgotten) {
  broadcast({a}, 0, 700);
  wait(1h);
  broadcast({b}, 0, 1);
  EXPECT_THAT(critical_problems(), HasSubstr("this run is closed"));
  broadcast({b}, 1, 710);
  EXPECT_THAT(listed(0), Not(HasSubstr("b")));
}

TEST_F(Identity, SoDoesASecondNameForANumber) {
  broadcast({a}, 0, 2);
  put("1.ts", "b1");
  put("2.ts", "b2");
  EXPECT_EQ(put(a.path(), PackagerPlaylist{.first = 1, .next = 3}.text()), 409);
  EXPECT_EQ(a.push(2), 409);
  EXPECT_EQ(listed(0), "a0 a1");
}

TEST_F(Identity, TwoCopiesOutvoteOneThatHasDivergedThoughItIsFirst) {
  for (int number = 0; number < 2; ++number) take_turns({a, a.at(1), a.at(2)}, number, 10ms);
  Encoder odd = b.at(1);
  odd.seconds = 1;
  for (int number = 2; number < 5; ++number) take_turns({odd, a, a.at(2)}, number, 100ms);
  EXPECT_EQ(odd.push(5), 409);
  EXPECT_EQ(a.push(5), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5");
  EXPECT_EQ(event().tracks[0]->at(2).duration, 2s);
}

// Its twin: the two other copies have died, and this one is sound.
TEST_F(Identity, ACopyThatIsAloneForHalfASecondIsListedButNothingOfTheOthersFollowsIt) {
  for (int number = 0; number < 2; ++number) take_turns({a, a.at(1), a.at(2)}, number, 10ms);
  for (int number = 2; number < 5; ++number) take_turns({b.at(1), a, a.at(2)}, number, 600ms);
  EXPECT_KNOWN_ISSUE("diverged-copy-first", listed(0), /*wanted=*/"a0 a1 a2 a3 a4", /*today=*/"a0 a1 b2");
}

TEST_F(Identity, TwoCopiesThatDifferCloseTheRunIfThereIsNoThird) {
  for (int number = 0; number < 2; ++number) take_turns({a, a.at(1), a.at(2)}, number, 10ms);
  for (int number = 2; number < 6; ++number) take_turns({b.at(1), a}, number, 10ms);
  EXPECT_EQ(listed(0), "a0 a1");
  EXPECT_THAT(critical_problems(), HasSubstr("v2.ts has had two contents"));
}

TEST_F(Identity, AnApplianceRestartsAtOnceAndItsHeldRequestsAddNothing) {
  broadcast({appliance}, 0, 3);
  wait(2500ms);
  const Encoder next = appliance.restarted("b");
  EXPECT_TRUE(broadcast({next}, 0, 1));
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
  EXPECT_EQ(appliance.push(3), 409);
  appliance.end(3);
  EXPECT_TRUE(broadcast({next}, 1, 4));
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2 b3");
}

TEST_F(Identity, APauseCostsNothingHoweverLongItIs) {
  for (Encoder encoder : {a, appliance}) {
    channel = encoder.label.empty() ? "numbered" : "fixed";
    encoder.head = "#EXT-X-MAP:URI=\"1800000000.mp4\"\n";
    put("1800000000.mp4", "x", 0, encoder.label);
    encoder.upload(0);
    wait(3s);
    EXPECT_EQ(encoder.list(0), 200);
    wait(20s);
    EXPECT_TRUE(broadcast({encoder}, 1, 3));
    EXPECT_EQ(listed(0), "a0 a1 a2");
  }
}

TEST_F(Identity, AnApplianceWhoseClockWasSetBackIsRefusedForAMinute) {
  broadcast({appliance}, 0, 2);
  Encoder next = appliance.restarted("b");
  next.began -= 1h;
  EXPECT_THAT(await(next.start_push(0)).body.view(), HasSubstr("check the encoder's clock"));
  broadcast({next}, 1, 30);
  EXPECT_EQ(listed(0), "a0 a1");
  broadcast({next}, 30, 33);
  EXPECT_THAT(listed(0), AllOf(testing::StartsWith("a0 a1 | b"), testing::EndsWith("b31 b32")));
}

TEST_F(Identity, TwoAppliancesAtOneUrlCloseTheRunUntilARestart) {
  wait(300ms);
  const Encoder second = appliance.restarted("b");
  wait(1700ms);
  for (int number = 0; number < 40; ++number) take_turns({appliance, second}, number, 300ms);
  EXPECT_THAT(critical_problems(), HasSubstr("two encoders"));
  broadcast({appliance.restarted("c")}, 0, 2);
  EXPECT_EQ(listed(0), "a0 | c0 c1");
}

TEST_F(Identity, AnEndHoldsAgainstARunWhoseFirstUploadsHadBeenSpooled) {
  broadcast({a}, 0, 3);
  ASSERT_TRUE(command({"end", {{"channel", channel}}}));
  wait(10s);
  const auto spooled = [&](const std::string& path, const std::string& body) {
    return await(send(http::Method::kPut, "/ingest/match@backup.1/" + path, body, 0,
                      {{"Tidewave-Age", "12000"}}))
        .status;
  };
  spooled(b.segment_path(0), b.body(0));
  EXPECT_EQ(spooled(b.path(), b.playlist(0)), 409);
  EXPECT_TRUE(event().ended);
}

TEST_F(Identity, APlaylistWhoseSegmentMayYetBePublishedIsNotRefused) {
  broadcast({a}, 0, 6);
  const Encoder renamed{.rig = this, .name = "w", .label = "@main.2"};
  wait(2s);
  const http::Response reply = await(renamed.start_push(0));
  EXPECT_EQ(reply.status, 503);
  EXPECT_EQ(reply.header("Tidewave-In-Line"), "1");
  broadcast({renamed}, 1, 6);
  EXPECT_THAT(listed(event().tracks.size() - 1), testing::StartsWith("w0 w1"));
}

}  // namespace
}  // namespace tidewave::ingest
