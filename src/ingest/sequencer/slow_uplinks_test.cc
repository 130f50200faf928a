// Sources under push, which says for how long it has had each playlist. That includes its segment's upload.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;

class SlowUplinks : public testing::Test, public Rig {
 protected:
  // Segment `number` is made at `start` from now and 2 s for each so far, and takes `upload` to send.
  void play(const Encoder& encoder, int count, Duration start, Duration upload) {
    for (int number = 0; number < count; ++number) {
      const Duration made = start + (number + 1) * 2s;
      const bool is_held = made > outage.first && made < outage.second;
      const Duration sent = (is_held ? outage.second + number * 20ms : made) + upload;
      world.schedule(sent, [=, this] {
        const std::string age = std::to_string(encoder.label == direct ? 0 : (sent - made) / 1ms);
        for (const auto& [path, body] : {std::pair(encoder.segment_path(number), encoder.body(number)),
                                         {encoder.path(), encoder.playlist(number)}})
          replies_.push_back(send(http::Method::kPut,
                                  fmt::format("/ingest/{}{}/{}", channel, encoder.label, path), body, 0,
                                  {{"Tidewave-Run", "unique"}, {"Tidewave-Age", age}}));
      });
    }
  }

  // From the last number before the change of source to the first after it.
  int step_at_change() {
    const std::string all = listed(0);
    const std::size_t change = all.find(" | ");
    return std::stoi(all.substr(change).substr(4)) - std::stoi(all.substr(all.rfind(' ', change - 1) + 2));
  }

  Encoder main{.rig = this, .content = "m", .label = "@main.1"};
  Encoder backup{.rig = this, .content = "b", .label = "@backup.1"};
  std::pair<Duration, Duration> outage;
  std::string direct;  // The label of an encoder that gives no ages.

 private:
  std::vector<std::shared_ptr<Reply>> replies_;
};

TEST_F(SlowUplinks, DoNotKeepAMainFromReturning) {
  settings.defaults.sources = {"main", "backup"};
  reconfigure();
  for (const Duration upload : {100ms, 900ms, 1400ms, 1900ms}) {
    channel = fmt::format("in{}", upload / 1ms);
    play(backup, 15, 0s, 10ms);
    play(main, 15, 100ms, upload);
    wait(33s);
    EXPECT_THAT(listed(0), EndsWith("m10 m11 m12 m13 m14")) << channel;
  }
}

TEST_F(SlowUplinks, MakeASwitchNeitherSkipNorRepeat) {
  for (const Duration of_main : {10ms, 1400ms}) {
    for (const Duration of_backup : {10ms, 1400ms}) {
      for (const Duration at : {10'300ms, 11'000ms, 11'700ms}) {
        channel = fmt::format("in{}-{}-at{}", of_main / 1ms, of_backup / 1ms, at / 1ms);
        play(main, 10, 0s, of_main);
        play(backup, 9, 2100ms, of_backup);  // So its numbers are one lower.
        wait(at);
        ASSERT_TRUE(command({"switch", {{"channel", channel}, {"source", "backup"}}}));
        wait(12s);
        EXPECT_EQ(step_at_change(), 0) << channel << ": " << listed(0);
      }
    }
  }
}

TEST_F(SlowUplinks, AreComparedByArrivalsIfOneSourceGivesNoAges) {
  for (const Encoder& encoder : {main, backup}) {
    channel = encoder.content;
    direct = encoder.label;
    play(main, 10, 0s, 1400ms);
    play(backup, 10, 100ms, 1400ms);
    wait(10s);
    ASSERT_TRUE(command({"switch", {{"channel", channel}, {"source", "backup"}}}));
    wait(12s);
    EXPECT_EQ(step_at_change(), 1) << listed(0);
  }
}

TEST_F(SlowUplinks, LoseNothingAtATakeoverAfterAnOutageOfBoth) {
  outage = {13s, 33s};
  for (const Duration of_main : {10ms, 500ms}) {
    channel = fmt::format("in{}", of_main / 1ms);
    play(main, 8, 0s, of_main);
    play(backup, 22, 500ms, 100ms);
    wait(46s);
    EXPECT_EQ(step_at_change(), 1) << listed(0);
    EXPECT_THAT(listed(0), EndsWith("b8 b9 b10 b11 b12 b13 b14 b15 b16 b17 b18 b19 b20 b21"));
  }
}

TEST_F(SlowUplinks, ShowEachSegmentInALivePlaylistAfterALongOutage) {
  outage = {13s, 46s};
  const auto never_shown = [&](int of_main) {
    channel = fmt::format("of{}", of_main);
    play(main, of_main, 0s, 10ms);
    play(backup, 30, 500ms, 100ms);
    wait(12s);
    Number missed = 0;
    for (Duration waited{}; waited < 50s; waited += 10ms) {
      const Number next = event().tracks[0]->next;
      wait(10ms);
      missed += std::max(manifest::first_listed(event(), {0}), next) - next;
    }
    return missed;
  };
  EXPECT_EQ(never_shown(30), 0U);
  EXPECT_EQ(never_shown(8), 0U);
  outage.second = 58s;
  EXPECT_EQ(never_shown(7), 0U);
}

TEST_F(SlowUplinks, AreNotAssumedOfSegmentsThatOnePlaylistListsAhead) {
  main.window = 40;
  ASSERT_EQ(main.push(0), 200);
  for (int number = 1; number < 40; ++number) main.upload(number);
  ASSERT_EQ(main.list(39), 200);
  EXPECT_EQ(manifest::first_listed(event(), {0}), 40 - 15);
}

TEST_F(SlowUplinks, DoNotBarASourceThatBeginsAsTheEventEnds) {
  for (Duration start = -1s; start < 3s; start += 400ms) {
    channel = fmt::format("at{}", start / 1ms);
    broadcast({main}, 0, 3);
    main.end(2);
    play(backup, 5, start, 1s);
    wait(14s);
    EXPECT_THAT(listed(0), EndsWith("b1 b2 b3 b4")) << channel;
  }
}

TEST_F(SlowUplinks, LetASourceFromBeforeTheEndBeginAnEventOnceItHasCaughtUp) {
  broadcast({main}, 0, 3);
  main.end(2);
  outage = {-1s, 9s};
  play(backup, 7, -2s, 100ms);
  wait(13s);
  EXPECT_EQ(listed(0), "b2 b3 b4 b5 b6");
}

TEST_F(SlowUplinks, LetNoBackupThatHasStoppedBeginAnEvent) {
  broadcast({main}, 0, 3);
  main.end(2);
  outage = {-1s, 20s};
  play(backup, 5, -2s, 100ms);
  wait(30s);
  EXPECT_EQ(listed(0), "m0 m1 m2");
}

TEST_F(SlowUplinks, LoseNothingOfASourceThatBeganAfterTheEnd) {
  broadcast({main}, 0, 3);
  main.end(2);
  outage = {0s, 20s};
  play(backup, 5, 3s, 100ms);
  wait(30s);
  EXPECT_EQ(listed(0), "b0 b1 b2 b3 b4");
}

TEST_F(SlowUplinks, LoseNothingAtATakeoverAfterAnOutageOfTheOrigins) {
  outage = {13s, 33s};
  for (const int window : {3, 20}) {
    main.window = backup.window = window;
    for (const int of_main : {6, 8, 15}) {
      for (const Duration upload : {10ms, 1500ms}) {
        channel = fmt::format("of{}-{}-in{}", window, of_main, upload / 1ms);
        play(main, of_main, 0s, 10ms);
        play(backup, 22, 1100ms, upload);
        wait(13s);
        publisher.stand_still(20s);
        wait(33s);
        // The backup cuts 1.1 s later, so its segment of the same number is mostly new.
        EXPECT_EQ(step_at_change(), 0) << channel << ": " << listed(0);
        EXPECT_THAT(listed(0), EndsWith("b14 b15 b16 b17 b18 b19 b20 b21")) << channel;
      }
    }
  }
}

TEST_F(SlowUplinks, LoseNothingAfterAnOutageOfTheOriginsIfTheBackupCutsHalfASecondLater) {
  outage = {13s, 33s};
  play(main, 8, 0s, 10ms);
  play(backup, 22, 500ms, 100ms);
  wait(13s);
  publisher.stand_still(20s);
  wait(33s);
  EXPECT_EQ(step_at_change(), 1) << listed(0);
}

TEST_F(SlowUplinks, LoseNothingAfterAnOutageOfTheOriginsIfTheMainGaveNoAges) {
  outage = {13s, 33s};
  direct = main.label;
  play(main, 6, 0s, 10ms);
  play(backup, 22, 500ms, 100ms);
  wait(13s);
  publisher.stand_still(20s);
  wait(33s);
  EXPECT_EQ(step_at_change(), 1) << listed(0);
}

}  // namespace
}  // namespace tidewave::ingest
