#include <gtest/gtest.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

// An upload that lies at an origin which is cut off must not cost viewers the 4 s in which they learn of the
// end.
TEST(EndHold, IsNotLengthenedByAnOriginThatHoldsUploadsUp) {
  Rig rig;
  const Encoder encoder{.rig = &rig, .label = "@main.1"};
  broadcast({encoder}, 0, 3);
  ASSERT_EQ(encoder.end(2), 200);
  const Ledger& ledger = rig.publisher.ledger();
  const Decision decision =
      decide(ledger, {}, rig.publisher.clock() + 3s, {}, ledger.clocks(), Delays{{{"match", 4500ms}}});
  ASSERT_EQ(decision.notices.size(), 1);
  EXPECT_EQ(decision.notices.front().kind, Notice::Kind::kEnded);
}

class AllSourcesEnd : public testing::Test, public Rig {
 protected:
  AllSourcesEnd() {
    settings.defaults.sources = {"main", "backup", "slate"};
    settings.defaults.all_sources_end = true;
    reconfigure();
  }

  void send_last(const Encoder& encoder, int last, std::string_view tail) {
    ASSERT_EQ(put(encoder.path(), encoder.playlist(last, tail), 0, encoder.label) / 100, 2);
  }
  void expect_end_after(Duration span) {
    wait(span - 1s);
    EXPECT_FALSE(event().ended);
    wait(2s);
    EXPECT_TRUE(event().ended);
  }

  static constexpr std::string_view kFinished = "#TIDEWAVE-ENCODER-FINISHED\n#EXT-X-ENDLIST\n";
  static constexpr std::string_view kRestarting = "#TIDEWAVE-ENCODER-MAY-RETURN\n";
  static constexpr std::string_view kDoubted = "#TIDEWAVE-ENCODER-MAY-RETURN\n#EXT-X-ENDLIST\n";
  const Encoder main_{.rig = this, .label = "@main.1"};
  const Encoder backup_{.rig = this, .content = "b", .label = "@backup.1"};
};

TEST_F(AllSourcesEnd, WithinTheBoundOnceEachThatHasSentHasItsMarker) {
  broadcast({main_, backup_}, 0, 5);
  main_.end(4);
  backup_.end(4);
  wait(3500ms);
  EXPECT_TRUE(event().ended);
}

TEST_F(AllSourcesEnd, NotByABackupThatFailsWhileTheMainIsDown) {
  broadcast({main_, backup_}, 0, 3);
  broadcast({backup_}, 3, 8);
  ASSERT_EQ(backup_.end(7), 200);
  wait(2min);
  ASSERT_FALSE(event().ended);

  const Encoder restarted = main_.restarted("@main.2");
  broadcast({restarted}, 0, 3);
  EXPECT_FALSE(event().ended);
  ASSERT_EQ(restarted.end(2), 200);
  wait(3500ms);
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(state().channel(channel)->events.size(), 1);
}

TEST_F(AllSourcesEnd, NotByAFinishedEncoderWhileTheOtherIsCutOff) {
  broadcast({main_, backup_}, 0, 3);
  broadcast({backup_}, 3, 8);
  send_last(backup_, 7, kFinished);
  wait(2min);
  ASSERT_FALSE(event().ended);

  broadcast({main_}, 3, 80);
  EXPECT_FALSE(event().ended);
  send_last(main_, 79, kFinished);
  wait(3500ms);
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(state().channel(channel)->events.size(), 1);
}

TEST_F(AllSourcesEnd, ByAFinishedEncoderOnceTheOtherHasBeenSilentForTenMinutes) {
  broadcast({main_, backup_}, 0, 3);
  broadcast({main_}, 3, 8);
  send_last(main_, 7, kFinished);
  expect_end_after(10min - 10s);
}

TEST_F(AllSourcesEnd, ByAFinishedEncoderWithinTheBoundIfTheOtherDiedLongAgo) {
  broadcast({main_, backup_}, 0, 3);
  broadcast({backup_}, 3, 310);
  send_last(backup_, 309, kFinished);
  expect_end_after(3s);
}

TEST_F(AllSourcesEnd, NotByAFinishedEncoderForTenMinutesAfterTheOtherBeganToRestart) {
  broadcast({main_, backup_}, 0, 3);
  send_last(main_, 2, kRestarting);
  broadcast({backup_}, 3, 33);
  send_last(backup_, 32, kFinished);
  expect_end_after(9min);
}

TEST_F(AllSourcesEnd, ByAMarkerThatNobodyVouchesForAfterTenMinutesWithoutUploads) {
  broadcast({main_, backup_}, 0, 3);
  broadcast({main_}, 3, 30);
  main_.end(29);
  expect_end_after(10min);
}

TEST_F(AllSourcesEnd, ByADoubtedMarkerOnlyOnceAllHaveBeenSilentForTenMinutes) {
  settings.defaults.all_sources_end = false;
  reconfigure();
  broadcast({main_, backup_}, 0, 3);
  broadcast({backup_}, 3, 30);
  wait(1min);
  send_last(main_, 2, kDoubted);
  expect_end_after(9min);
}

TEST_F(AllSourcesEnd, WithinTheBoundOnceTheRestartingOneIsStopped) {
  broadcast({main_, backup_}, 0, 3);
  send_last(backup_, 2, kRestarting);
  broadcast({main_}, 3, 30);
  main_.end(29);
  wait(1min);
  backup_.end(2);
  // A copy that another origin brings late.
  send_last(backup_, 2, kRestarting);
  wait(3500ms);
  EXPECT_TRUE(event().ended);
}

TEST_F(AllSourcesEnd, YieldsToOperatorEnds) {
  settings.defaults.operator_ends = true;
  reconfigure();
  broadcast({main_}, 0, 5);
  send_last(main_, 4, kFinished);
  wait(11min);
  EXPECT_FALSE(event().ended);
}

TEST_F(AllSourcesEnd, WithoutOneThatOnlyAnEarlierEventHad) {
  broadcast({main_, backup_}, 0, 3);
  main_.end(2);
  backup_.end(2);
  wait(1min);
  const Encoder next = backup_.restarted("@backup.2");
  broadcast({next}, 0, 8);
  ASSERT_FALSE(event().ended);
  ASSERT_EQ(next.end(7), 200);
  wait(3500ms);
  EXPECT_TRUE(event().ended);
}

}  // namespace
}  // namespace tidewave::ingest
