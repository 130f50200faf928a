// A variant that joins a named run late, and numbers its segments from 0.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// By how many segments of 2 s it is late.
class LateVariant : public testing::TestWithParam<int>, public ScriptedRuns {
 protected:
  LateVariant() { publisher.decides_twice = false; }

  // Each variant loses one upload, and a site is lowered to the first.
  void broadcast(double delay) {
    ASSERT_TRUE(command({"ceiling", {{"site", "north"}, {"bandwidth", "1000"}}}));
    const int late = GetParam();
    play("main.1", 0,
         {{.name = "v1", .lengths = fmt::format("2*{}", late + 14), .delay = 0.3, .lost = {late + 8}},
          {.name = "v2", .lengths = "2*14", .from = 2.0 * late, .delay = delay, .lost = {5}}});
    finish();
    EXPECT_THAT(refusals, IsEmpty());
    for (const std::string_view site : {"", "north"}) {
      for (const std::string_view name : {"v1", "v2"}) expect_true_moments(name, site);
    }
  }

  void expect_true_moments(std::string_view name, std::string_view site) const {
    const std::vector<Entry> all = entries(name, site);
    const double first = name == "v1" ? 0 : 2.0 * GetParam();
    EXPECT_EQ(all.size(), name == "v1" ? GetParam() + 14 : 14) << listing(name, site);
    for (const Entry& entry : all) {
      if (entry.text == "gap") continue;
      EXPECT_EQ(std::stod(entry.text.substr(entry.text.rfind(':') + 1)), first + entry.start)
          << listing(name, site);
    }
  }

  std::string moment(std::string_view name, int nth) const {
    return fmt::format("main.1:{}:{}", name, 2 * (GetParam() + nth));
  }
};

TEST_P(LateVariant, IsSplicedByItsDates) {
  for (const double delay : {0.0, 1.0}) {
    channel = fmt::format("match{:.0f}", delay);
    broadcast(delay);
    EXPECT_THAT(listing("v2"), HasSubstr(moment("v1", 5)));
    EXPECT_THAT(listing("v1"), HasSubstr(moment("v2", 8)));
    EXPECT_THAT(listing("v2", "north"), HasSubstr(moment("v1", 12)));
  }
}

TEST_P(LateVariant, IsNeverSplicedWithoutDates) {
  has_dates = false;
  for (const double delay : {0.0, 0.3}) {
    channel = fmt::format("match{:.0f}", delay * 10);
    broadcast(delay);
    EXPECT_THAT(listing("v2", "north"), testing::Not(HasSubstr("v1")));
  }
}

INSTANTIATE_TEST_SUITE_P(, LateVariant, testing::Range(1, 31));

class Joiners : public testing::Test, public ScriptedRuns {};

TEST_F(Joiners, ADatedVariantMayBeginLateInALaterRun) {
  play("main.1", 0, {{"v1", "2*4"}, {"v2", "2*4"}});
  play("main.2", 10, {{"v1", "2*9"}, {.name = "v2", .lengths = "2*5", .from = 8, .lost = {2}}});
  finish();
  EXPECT_THAT(listing("v2"),
              testing::EndsWith("| main.2:v1:10 main.2:v1:12 main.2:v1:14 main.2:v1:16 main.2:v2:18 "
                                "main.2:v2:20 main.2:v1:22 main.2:v2:24 main.2:v2:26"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Joiners, DatedRenditionsMayComeBackWithTheirNextNumbers) {
  play("main.1", 0, {{"a", "2*3"}, {"v1", "2*12"}, {"v2", "2*3"}});
  play("main.1", 0, {{"a", "2*4", 16, 3}, {"v1", "2"}, {"v2", "2*4", 16, 3}});
  finish();
  EXPECT_THAT(listing("v2"), HasSubstr("main.1:v1:12 main.1:v1:14 main.1:v2:16 main.1:v2:18"));
  EXPECT_THAT(listing("a"), HasSubstr("main.1:a:4 gap gap gap gap gap main.1:a:16 main.1:a:18"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Joiners, AnUndatedVariantThatJoinedLateLeavesAloneAtAnAd) {
  has_dates = false;
  // The first variant is held up, so that the joiner's tag and its own segment of that number wait together.
  play("main.1", 0,
       {{.name = "v1", .lengths = "2*6 |2*6", .held = {9.5, 14.2}},
        {.name = "v2", .lengths = "2*4 |2*6", .from = 4}});
  finish();
  EXPECT_THAT(listing("v1"), HasSubstr("main.1:v1:8 main.1:v1:10 | main.1:v1:12 main.1:v1:14"));
  EXPECT_THAT(listing("v2"), HasSubstr("main.1:v2:8 main.1:v2:10 | main.1:v2:12 main.1:v2:14"));
  EXPECT_EQ(entries("v1").back().period, 1);
  EXPECT_EQ(entries("v2").back().period, 1);
}

TEST_F(Joiners, AnUndatedVariantThatOnlyBeganSlowlyIsSplicedOnceItHasCaughtUp) {
  has_dates = false;
  play("main.1", 0, {{"v1", "2*12"}, {.name = "v2", .lengths = "2*12", .lost = {8}, .held = {0, 6.5}}});
  finish();
  EXPECT_THAT(listing("v2"), testing::StartsWith("main.1:v2:0 main.1:v2:2"));
  EXPECT_THAT(listing("v2"), HasSubstr("main.1:v2:14 main.1:v1:16 main.1:v2:18"));
}

// Its second playlist would show whether the first was only held up, but that waits for the first's reply.
TEST_F(Joiners, AnUndatedVariantThatAwaitsItsRepliesIsNotRefused) {
  has_dates = false;
  for (const auto& [lengths, late] : {std::pair{"0.5*4 |0.5*46", Script{"v2", "0.5*4 |0.5*28", 0, 0, 9}},
                                      {"0.5*60", {"v2", "0.5*24", 18}},
                                      {"2*20", {"v2", "2*8", 24}}}) {
    channel = fmt::format("match{}", late.from);
    Script script = late;
    script.awaits_replies = true;
    play("main.1", 0, {{"v1", lengths}, script});
    wait(std::chrono::seconds(std::lround(late.from + late.delay) + 5));
    EXPECT_EQ(event().tracks.size(), 2) << lengths;
    finish();
    EXPECT_THAT(listing("v2"), testing::StartsWith(fmt::format("main.1:v2:{:g} ", late.from)));
    EXPECT_THAT(refusals, IsEmpty());
  }
}

TEST_F(Joiners, UndatedRenditionsMayLagOverADiscontinuityFromTheirStart) {
  has_dates = false;
  for (const std::size_t laggard : {0, 2}) {
    channel = fmt::format("match{}", laggard);
    std::vector<Script> scripts{{"a", "2*2 |2*8 |2*8"}, {"v1", "2*2 |2*8 |2*8"}, {"v2", "2*2 |2*8 |2*8"}};
    scripts[laggard].delay = 9;
    play("main.1", 0, scripts);
    finish();
    for (const Script& script : scripts) {
      std::string periods;
      for (const Entry& entry : entries(script.name)) periods += std::to_string(entry.period);
      EXPECT_EQ(periods, "001111111122222222") << script.name;
    }
  }
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Joiners, AVariantThatIsCutOtherwiseBeginsNearItsLaddersNumber) {
  play("main.1", 0, {{"v1", "2*12"}, {.name = "v2", .lengths = "2*7", .from = 9}});
  finish();
  EXPECT_NEAR(event().tracks.at(1)->first, 5, 1);
}

TEST_F(Joiners, AVariantThatJoinsAtADiscontinuityLeavesItToTheOthers) {
  play("main.1", 0, {{"v1", "2*5"}});
  play("main.2", 12, {{.name = "v1", .lengths = "2*3", .delay = 0.1}, {"v2", "2*3"}});
  finish();
  EXPECT_THAT(listed(0), HasSubstr("main.1:v1:8 | main.2:v1:12"));
}

TEST_F(Joiners, AnUndatedVariantMayJoinTheBackupFirst) {
  has_dates = false;
  play("main.1", 0, {{"v1", "2*12"}, {.name = "v2", .lengths = "2*5", .from = 14}});
  play("backup.1", 1.8, {{"v1", "2*11"}, {.name = "v2", .lengths = "2*5", .from = 12}});
  finish();
  EXPECT_THAT(listing("v2"), testing::StartsWith("main.1:v2:14 main.1:v2:16"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(Joiners, ALanguageThatComesBackAheadCostsOneThatLagsNothing) {
  play("main.1", 0, {{"a1", "2*3"}, {.name = "a2", .lengths = "2*16", .delay = 5}, {"v", "1*36"}});
  play("main.1", 0, {{"a1", "2*6", 20, 10}, {.name = "a2", .lengths = "2", .delay = 5}, {"v", "1"}});
  finish();
  EXPECT_THAT(listing("a2"), testing::Not(HasSubstr("gap")));
}

// An earlier release lined it up by its numbers, and noted no doubt.
TEST_F(Joiners, OneFromBeforeAnUpgradeAddsNoDiscontinuity) {
  has_dates = false;
  play("main.1", 0, {{.name = "v1", .lengths = "2*10 |2*8", .delay = 0.1}, {"v2", "2*7 |2*8", 6}});
  wait(13s);
  NoteEdits edits;
  for (auto [key, feed] : publisher.ledger().notes().tables().sequencer_feeds) {
    feed.doubted = false;
    edits.sequencer_feeds[key] = feed;
  }
  publisher.apply({state().next_entry(publisher.clock(), {}, {}), encode_notes(edits)});
  finish();
  for (const std::string_view name : {"v1", "v2"})
    EXPECT_THAT(listing(name), testing::ContainsRegex(fmt::format("^[^|]*:18 \\| main.1:{}:20[^|]*$", name)));
}

class RestartedVariant : public testing::TestWithParam<std::tuple<bool, int>>, public ScriptedRuns {};

TEST_P(RestartedVariant, LeavesTheOthersWhole) {
  has_media = std::get<0>(GetParam());
  const double from = 18.1 + std::get<1>(GetParam()) * 0.6;
  play("main", 0, {{"a", "2*20"}, {"v1", "2*9"}, {"v2", "2*20"}, {"v3", "2*20"}});
  play("main", 0, {{"a", "2"}, {"v1", "2*9", from}, {"v2", "2"}, {"v3", "2"}});
  finish();
  EXPECT_THAT(listing("v1"), HasSubstr(fmt::format("main:v1:{:g} main:v1:{:g}", from, from + 2)));
  for (const std::string_view name : {"a", "v2", "v3"}) {
    const auto is_own = [&](const Entry& entry) {
      return entry.text.starts_with(fmt::format("main:{}:", name));
    };
    EXPECT_EQ(std::ranges::count_if(entries(name), is_own), 20) << listing(name);
    // Where the new process's first segment is mostly of a time that has been listed, that time comes twice.
    EXPECT_EQ(entries(name).size(), from < 19 ? 21 : 20) << listing(name);
  }
  EXPECT_THAT(refusals, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, RestartedVariant, testing::Combine(testing::Bool(), testing::Range(0, 4)));

// The two broadcasts send the same at the same times: v2 lags by 1.2 s, or began 2 s late and is 0.8 s
// quicker.
TEST_F(Joiners, AnUndatedVariantThatBeganLateIsToldFromOneThatLags) {
  has_dates = false;
  const auto stand_in_for = [&](Script second) {
    second.lost = {5};
    play("main.1", 0, {{.name = "v1", .lengths = "2*12", .delay = 0.8}, second});
    finish();
    return entries("v2").at(5).text;
  };
  EXPECT_EQ(stand_in_for({.name = "v2", .lengths = "2*11", .delay = 2}), "main.1:v1:10");
  channel = "twin";
  EXPECT_KNOWN_ISSUE("unreadable-media", stand_in_for({.name = "v2", .lengths = "2*11", .from = 2}),
                     testing::AnyOf("main.1:v1:12", "gap"), testing::StrEq("main.1:v1:10"));
}

// Until its second playlist, the low variant may as well have begun a segment after the other.
TEST_F(Joiners, AnUndatedRestartIsLoweredThoughItsLowVariantIsLateOnce) {
  has_dates = false;
  ASSERT_TRUE(command({"ceiling", {{"site", "north"}, {"bandwidth", "1000"}}}));
  play("main.1", 0, {{"v1", "2*4"}, {"v2", "2*4"}});
  play("main.2", 12, {{.name = "v1", .lengths = "2*6", .held = {13, 15.55}}, {"v2", "2*6"}});
  finish();
  EXPECT_THAT(listing("v2", "north"), testing::EndsWith("main.2:v1:18 main.2:v1:20 main.2:v1:22"));
  EXPECT_KNOWN_ISSUE("unreadable-media", listing("v2", "north"), testing::Not(HasSubstr("main.2:v2")),
                     HasSubstr("| main.2:v2:12 main.2:v1:14 main.2:v1:16"));
}

// The last upload of the second variant is lost, and all its playlists are late.
TEST(LastSegments, AreStoodInForOnceTwoEndMarkersShowThatAVariantOnlyLagged) {
  for (const int last : {5, 4}) {
    Rig rig;
    const Encoder v1{.rig = &rig, .name = "v1", .label = "@main.1"};
    const Encoder v2{.rig = &rig, .name = "v2", .label = "@main.1"};
    rig.put("master.m3u8",
            "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv1.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nv2.m3u8\n", 0,
            v1.label);
    for (int number = 0; number <= 5; ++number) {
      rig.wait(200ms);
      v1.push(number);
      if (number == 5) v1.end(number);
      rig.wait(1800ms);
      if (number < last) v2.push(number);
      if (number == last) v2.end(number);
    }
    rig.wait(10s);
    // With one segment fewer it may have begun that much later, and the stand-in would repeat a moment.
    EXPECT_EQ(rig.event().tracks[1]->newest().kind == timeline::Slot::Kind::kStandIn, last == 5);
  }
}

}  // namespace
}  // namespace tidewave::ingest
