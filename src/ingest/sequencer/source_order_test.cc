// The settings `sources` and `locked_encoders`.
#include <gmock/gmock.h>

#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SourceOrder : public testing::Test, public ScriptedRuns {
 protected:
  SourceOrder() {
    settings.defaults.sources = {"main", "backup", "slate"};
    reconfigure();
  }

  // The run of each period.
  std::vector<std::string> aired() const {
    std::vector<std::string> runs;
    for (const Entry& entry : entries("v")) {
      if (entry.period == runs.size()) runs.push_back(entry.text.substr(0, entry.text.find(':')));
    }
    return runs;
  }
};

TEST_F(SourceOrder, TheBackupTakesOverBeforeASlateWhicheverCutsFirst) {
  for (const double slate : {0.1, 0.9, 1.3, 1.9}) {
    for (const double backup : {2.1, 2.6, 3.5}) {
      channel = fmt::format("match{:.0f}-{:.0f}", slate * 10, backup * 10);
      play("main.1", 0, {{"v", "2*4"}});
      play("slate.1", slate, {{"v", "2*15"}});
      play("backup.1", backup, {{"v", "2*8"}});
      finish();
      EXPECT_THAT(aired(), ElementsAre("main.1", "backup.1", "slate.1")) << channel;
    }
  }
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(SourceOrder, AMainTakesTheAirFromASlateThatBeganFirstOnceItHasSentForTenSeconds) {
  play("slate.1", 0, {{"v", "2*15"}});
  play("main.1", 1.3, {{"v", "2*15"}});
  wait(13s);
  EXPECT_THAT(aired(), ElementsAre("slate.1"));
  wait(3s);
  EXPECT_THAT(aired(), ElementsAre("slate.1", "main.1"));
}

TEST_F(SourceOrder, AMainInACrashLoopDoesNotTakeTheAirBack) {
  play("backup.1", 0, {{"v", "2*30"}});
  for (int start = 1; start < 7; ++start) play(fmt::format("main.{}", start), start * 8.3, {{"v", "2*4"}});
  finish();
  EXPECT_THAT(aired(), ElementsAre("backup.1"));
}

// The backup's segment of 11.4 s is newer than the last on air, but older than the one that is held back.
TEST_F(SourceOrder, ASwitchTakesNoSegmentThatIsOlderThanThoseHeldBackForIt) {
  play("main.1", 0, {{"v", "6 3.6 5.5 6*3"}});
  play("backup.1", 1.4, {{"v", "6 4 6*3"}});
  wait(11s);
  ASSERT_TRUE(command({"switch", {{"channel", channel}, {"source", "backup"}}}));
  finish();
  EXPECT_THAT(listing("v"), testing::HasSubstr("| backup.1:v:11.4"));
}

TEST_F(SourceOrder, AnOperatorsChoiceHoldsUntilThatSourceFallsSilent) {
  play("main.1", 0, {{"v", "2*45"}});
  play("slate.1", 0.5, {{"v", "2*25"}});
  play("slate.2", 60, {{"v", "2*15"}});
  wait(9s);
  ASSERT_TRUE(command({"switch", {{"channel", channel}, {"source", "slate"}}}));
  wait(40s);
  EXPECT_THAT(aired(), ElementsAre("main.1", "slate.1"));
  finish();
  EXPECT_THAT(aired(), ElementsAre("main.1", "slate.1", "main.1"));
}

TEST_F(SourceOrder, WithNoOrderASwitchDoesNotBringBackASourceThatHasSinceLostTheAir) {
  settings.defaults.sources.clear();
  reconfigure();
  play("main.1", 0, {{"v", "2*6"}});
  play("backup.1", 1.8, {{"v", "2*13"}});
  play("main.2", 15, {{"v", "2*6"}});
  wait(3s);
  ASSERT_TRUE(command({"switch", {{"channel", channel}, {"source", "main"}}}));
  finish();
  EXPECT_THAT(aired(), ElementsAre("main.1", "backup.1"));
}

// Whether they have timestamps or only dates, and by how much the backup lags behind the main.
class LockedEncoders : public testing::TestWithParam<std::tuple<bool, double>>, public ScriptedRuns {
 protected:
  LockedEncoders() {
    has_media = is_locked = std::get<0>(GetParam());
    has_dates = !has_media;
    settings.defaults.locked_encoders = true;
    reconfigure();
  }

  void play_both(const std::string& audio, const std::string& video) {
    const double lag = std::get<1>(GetParam());
    const double main = std::max(-lag, 0.0);
    const double backup = std::max(lag, 0.0);
    play("main.1", 0, {{"a", audio, 0, 0, main}, {"v", video, 0, 0, main}});
    play("backup.1", 10, {{"a", "2*20", 0, 70, backup}, {"v", "2*20", 0, 70, backup}});
  }

  void expect_each_moment_once() {
    finish();
    for (const std::string_view name : {"a", "v"}) {
      const std::vector<Entry> all = entries(name);
      ASSERT_EQ(all.size(), 25) << listing(name);
      EXPECT_EQ(all.back().period, 1) << listing(name);
      for (const Entry& entry : all)
        EXPECT_THAT(entry.text, testing::EndsWith(fmt::format(":{}:{:g}", name, entry.start)));
    }
  }
};

TEST_P(LockedEncoders, RepeatAndLoseNothingWhenTheMainDies) {
  play_both("2*12", "2*12");
  expect_each_moment_once();
}

TEST_P(LockedEncoders, NorWhenOnlyItsVideoStops) {
  play_both("2*25", "2*12");
  expect_each_moment_once();
}

TEST_P(LockedEncoders, NorWhenAnOperatorSwitches) {
  play_both("2*25", "2*25");
  wait(27s);
  ASSERT_TRUE(command({"switch", {{"channel", channel}, {"source", "backup"}}}));
  expect_each_moment_once();
}

INSTANTIATE_TEST_SUITE_P(, LockedEncoders,
                         testing::Combine(testing::Bool(), testing::Values(-7.3, -1.5, 0.1, 1.6, 6.5)));

}  // namespace
}  // namespace tidewave::ingest
