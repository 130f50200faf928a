// Random broadcasts through random trouble, judged by support/rough_oracle.h. For a longer sweep:
//
//   TIDEWAVE_FIRST_SEED=5000000 TIDEWAVE_SEEDS=100000 build/ingest_test --gtest_filter='Rough/*'
//
// TIDEWAVE_TRACE=1 tells each broadcast's story.
#include <gtest/gtest.h>

#include "base/text.h"
#include "support/known_issue.h"
#include "support/rough_oracle.h"

namespace tidewave::rough {
namespace {

int variable(const char* name, int otherwise) {
  const char* text = std::getenv(name);
  return parse_number<int>(text == nullptr ? "" : text).value_or(otherwise);
}

// "named_SETTING" or "derived_SETTING".
class Broadcasts : public testing::TestWithParam<std::string> {};

TEST_P(Broadcasts, ComeOutInOrderOnceEachAndAligned) {
  std::string_view name = GetParam();
  const bool is_named = take_until(name, '_') == "named";
  const Setting& setting = kSettings.find(name)->second;
  const int first = variable("TIDEWAVE_FIRST_SEED", 1);
  const int seeds = variable("TIDEWAVE_SEEDS", 100);
  Findings all;
  int wrong = 0;
  int twins = 0;
  for (int seed = first; seed < first + seeds; ++seed) {
    const Broadcast broadcast(seed, setting, is_named);
    const Findings& found = broadcast.findings;
    if (variable("TIDEWAVE_TRACE", 0) != 0) fmt::print("{}", broadcast.story());
    if (!found.wrong.empty())
      fmt::print("wrong: {} seed {}: {}\n", GetParam(), seed, fmt::join(found.wrong, ", "));
    if (!found.twins.empty())
      fmt::print("twin: {} seed {}: {}\n", GetParam(), seed, fmt::join(found.twins, ", "));
    if (found.uneven > 0) fmt::print("uneven: {} seed {}\n", GetParam(), seed);
    EXPECT_TRUE(found.wrong.empty());
    wrong += found.wrong.empty() ? 0 : 1;
    twins += found.twins.empty() ? 0 : 1;
    all.prompt += found.prompt;
    all.unlisted += found.unlisted;
    all.needless += found.needless;
    all.uneven += found.uneven;
    all.stranded += found.stranded;
    all.switches += found.switches;
    all.rewinds += found.rewinds;
    all.waits.insert(all.waits.end(), found.waits.begin(), found.waits.end());
  }
  // What it may cost to take no guess. A short sweep has too few broadcasts to judge shares.
  if (seeds >= 100) {
    // Behind a proxy each restart costs 30 s, and these broadcasts are full of them.
    const bool is_blind = setting.has_proxy && !is_named;
    EXPECT_LE(all.unlisted, is_blind ? all.prompt * 7 / 10 : all.prompt / 50);
    EXPECT_LE(all.stranded, is_blind ? seeds / 2 : seeds / 50);
    EXPECT_LE(all.needless, seeds / 20);
    EXPECT_LE(all.uneven, seeds / 100);
    EXPECT_LE(twins, seeds / 50);
  }
  ASSERT_FALSE(all.waits.empty());
  std::ranges::sort(all.waits);
  fmt::print(
      "total: {} seeds {} wrong {} twins {} prompt {} unlisted {} needless {} uneven {} stranded {} switches "
      "{} rewinds "
      "{} "
      "p99_wait_ms {}\n",
      GetParam(), seeds, wrong, twins, all.prompt, all.unlisted, all.needless, all.uneven, all.stranded,
      all.switches, all.rewinds, all.waits[all.waits.size() * 99 / 100] / 1ms);
}

// Each kind is too rare for the sweep above to meet it.
TEST(RareBroadcasts, ComeOutRight) {
  for (const auto& [kind, setting, seed] : {
           std::tuple{"proof of a restart comes while a rendition waits", "badlink", 70052317},
           {"it comes after the run before has used the init segment", "badlink", 70001723},
           {"it is a segment whose playlist is lost", "stall", 70025876},
           {"it is the new run's first playlist, which is late", "badlink", 70014529},
           {"it is the old run's last playlist, which is late", "stall", 70063794},
           {"three copies make more fences than are kept", "stall", 70044162},
           {"a copy sends other bytes under a published name", "diverged", 70019945},
           {"a dead process's first segment is opened as its init segment ends", "badlink", 300003048},
           {"so is a later one", "diverged", 300001894},
           {"an origin that has restarted hears a stale time", "restarted", 200},
           {"so a dead process's file seems to be from the next one's life", "restarted", 634},
           {"a dead process's lagging copy opens a segment as its init segment ends", "badlink", 500001075},
           {"a rendition's first playlists are from before an outage", "badlink", 500016208},
           {"a copy that lags goes back as its process dies", "diverged", 310006762},
       }) {
    EXPECT_EQ(Broadcast(seed, kSettings.at(setting), false).findings.wrong, std::set<std::string>()) << kind;
  }
}

TEST(RareBroadcasts, KeepALadderTogetherWhoseFirstPlaylistsAreLateBesideATakeover) {
  for (const int seed : {300046, 300522, 301806})
    EXPECT_EQ(Broadcast(seed, kSettings.at("backup"), true).findings.wrong, std::set<std::string>()) << seed;
}

TEST(RareBroadcasts, GetOnlyTrueReplies) {
  for (const auto& [setting, seed, is_named] : {std::tuple{"diverged", 140716679, true},
                                                {"diverged", 140802928, true},
                                                {"badlink", 41000632, true},
                                                {"stall", 120710019, false},
                                                {"stall", 120715741, false},
                                                {"stall", 111511488, false},
                                                {"ordinary", 111504404, false},
                                                {"ordinary", 111614751, false},
                                                {"ordinary", 111624686, false},
                                                {"frozen", 200001142, false},
                                                {"ordinary", 200003815, false},
                                                {"rivals", 200000476, false},
                                                {"rivals", 200002921, false},
                                                {"rivals", 201001756, false},
                                                {"proxy", 200000353, false},
                                                {"proxy", 201000048, false},
                                                {"proxy", 202000126, false},
                                                {"proxy", 202000373, false},
                                                {"proxy", 204001115, false},
                                                {"proxy", 204001344, false},
                                                {"proxy", 204000648, true},
                                                {"diverged", 204000629, false},
                                                {"diverged", 204001137, false},
                                                {"diverged", 204001559, false},
                                                {"diverged", 200001387, false},
                                                {"badlink", 111501649, false},
                                                {"badlink", 120709066, false},
                                                {"diverged", 120704008, false},
                                                {"diverged", 120705035, false},
                                                {"diverged", 120708212, false},
                                                {"diverged", 120709402, false},
                                                {"diverged", 120701950, false},
                                                {"diverged", 120702931, false},
                                                {"diverged", 120708521, false},
                                                {"diverged", 120710549, false}}) {
    EXPECT_EQ(Broadcast(seed, kSettings.at(setting), is_named).findings.wrong, std::set<std::string>())
        << setting << ' ' << seed;
  }
}

// The dash muxer opens this upload as its media begin. Its playlist's delay and the origins' skew put that
// before the run's life, but another rendition's upload shows that the run was alive.
TEST(RareBroadcasts, AnUnnamedRunsFirstSegmentIsNotRefusedOnAHealthyNetwork) {
  EXPECT_EQ(Broadcast(202002040, kSettings.at("ordinary"), false).findings.unlisted, 0);
  for (const int seed : {500005657, 500006455})
    EXPECT_EQ(Broadcast(seed, kSettings.at("ordinary"), false).findings.wrong, std::set<std::string>())
        << seed;
}

// Each lists one segment, of renditions that the other does not.
TEST(RareBroadcasts, TwoShortUnnamedProcessesAreToldApartByTheirInitSegments) {
  EXPECT_EQ(Broadcast(500007784, kSettings.at("ordinary"), false).findings.wrong, std::set<std::string>());
}

// With no dates, its first playlist is that of one that began later and counts from the same number.
TEST(RareBroadcasts, AVariantThatIsFirstHeardSecondsLateIsNumberedLikeTheOthers) {
  for (const int seed : {204001946, 7101385, 7102473, 7105399, 7108209, 7110052, 7112694, 7201438, 7202404})
    EXPECT_EQ(Broadcast(seed, kSettings.at("proxy"), true).findings.wrong, std::set<std::string>()) << seed;
}

TEST(RareBroadcasts, AVariantThatWasDoubtedInOneRunIsStoodInForInTheLast) {
  EXPECT_EQ(Broadcast(330000255, kSettings.at("backup"), true).findings.wrong, std::set<std::string>());
}

TEST(RareBroadcasts, AVariantWhoseFirstTwoPlaylistsAreHeldUpStaysWithItsLadder) {
  EXPECT_EQ(Broadcast(510004174, kSettings.at("proxy"), true).findings.wrong, std::set<std::string>());
}

TEST(RareBroadcasts, ProcessesThatShareOneRunAreToldApart) {
  EXPECT_EQ(Broadcast(880007, {.keeps_url = true}, true).findings.wrong, std::set<std::string>());
}

TEST(RareBroadcasts, ALateFirstPlaylistIsNotHeldUntilTheNextRunTakesOver) {
  EXPECT_EQ(Broadcast(49000064, kSettings.at("proxy"), true).findings.wrong, std::set<std::string>());
}

// Such a restart may take over a second to show, or only show once the last process's end has.
TEST(RareBroadcasts, ProcessesThatShareOneRunAreListedRightAndGetTrueReplies) {
  std::set<std::string> all;
  for (int seed = 880000; seed < 880100; ++seed) {
    std::set<std::string> wrong = Broadcast(seed, {.keeps_url = true}, true).findings.wrong;
    all.insert(wrong.begin(), wrong.end());
    wrong.erase("slow reply");
    wrong.erase("early end");
    EXPECT_EQ(wrong, std::set<std::string>()) << seed;
  }
  KNOWN_ISSUE("restarts-under-one-run", { EXPECT_EQ(all, std::set<std::string>()); });
}

TEST(RareBroadcasts, ACopyThatDivergesBehindAPoolIsRefused) {
  Setting setting = kSettings.at("diverged");
  for (const auto& [addresses, seed] :
       {std::pair{8, 880054}, {8, 880021}, {8, 880130}, {8, 880887}, {8, 882505}, {2, 880071}, {2, 880113}}) {
    setting.addresses = addresses;
    EXPECT_EQ(Broadcast(seed, setting, true).findings.wrong, std::set<std::string>()) << seed;
  }
}

TEST(RareBroadcasts, RepliesAreTrueAndSwitchesAreFresh) {
  for (const auto& [setting, seed, is_named] : {std::tuple{"outage", 940000040, true},
                                                {"outage", 940001121, true},
                                                {"outage", 940001236, true},
                                                {"outage", 940003175, false},
                                                {"badlink", 940002575, false},
                                                {"backup", 940000850, false},
                                                {"stall", 961000246, false},
                                                {"badlink", 960000613, true},
                                                {"backup", 940000792, true},
                                                {"diverged", 940001534, false}}) {
    EXPECT_EQ(Broadcast(seed, kSettings.at(setting), is_named).findings.wrong, std::set<std::string>())
        << setting << ' ' << seed;
  }
}

// Its first playlists are late, so nothing shows that another rendition may stand in for its last segment.
TEST(RareBroadcasts, ARenditionThatIsLateEndsWithTheOthers) {
  const Broadcast broadcast(300000650, kSettings.at("badlink"), true);
  KNOWN_ISSUE("late-rendition-ends-short", { EXPECT_EQ(broadcast.findings.uneven, 0); });
}

// In the first, one process is two runs, and the one on air must keep its files. In the second, a dead
// process's init segment came by another route than the run's own. In the third, a row's only segment
// waits while the other renditions pass it with gaps.
TEST(RareBroadcasts, AnUnnamedRunComesOutRightAfterNoOriginWasInReach) {
  for (const int seed : {340002556, 340001434, 510013202}) {
    EXPECT_EQ(Broadcast(seed, kSettings.at("stall"), false).findings.wrong, std::set<std::string>()) << seed;
  }
}

// In the first, a copy goes back to 0 while another lags. In the second, an outage brings a run's playlists
// last first. In the third, a lagging copy's playlist comes among a diverged one's files. In the last two,
// the playlists that come only just join on to each other.
TEST(RareBroadcasts, OneUnnamedProcessIsNotTakenForTwo) {
  for (const auto& [setting, seed] : {std::pair{"diverged", 204001274},
                                      {"outage", 204008758},
                                      {"diverged", 205025425},
                                      {"stall", 300000254},
                                      {"lingering", 300002897}}) {
    EXPECT_EQ(Broadcast(seed, kSettings.at(setting), false).findings.wrong, std::set<std::string>()) << seed;
  }
}

TEST(RareBroadcasts, AnUnnamedRestartBehindAProxyIsListedRightOrNotAtAll) {
  for (const int seed : {77000626, 300000531, 300000648, 300001017, 310000845})
    EXPECT_EQ(Broadcast(seed, kSettings.at("proxy"), false).findings.wrong, std::set<std::string>()) << seed;
}

// One rendition had nothing listed from the first process, and the next ones were refused.
TEST(RareBroadcasts, AnUnnamedCrashLoopLeavesItsRenditionsInStep) {
  const Broadcast broadcast(610000263, kSettings.at("proxy"), false);
  EXPECT_EQ(broadcast.findings.wrong, std::set<std::string>());
}

TEST(RareBroadcasts, AnEndWaitsForANamedRunThatALateOneHoldsUp) {
  EXPECT_EQ(Broadcast(111501649, kSettings.at("badlink"), true).findings.wrong, std::set<std::string>());
}

TEST(RareBroadcasts, AnEarlierRunsBacklogBeginsNoEventAfterALaterOnesEnd) {
  EXPECT_EQ(Broadcast(8109728, kSettings.at("proxy"), true).findings.wrong, std::set<std::string>());
}

INSTANTIATE_TEST_SUITE_P(Rough, Broadcasts,
                         testing::Values("named_ordinary", "named_frozen", "named_badlink", "named_stall",
                                         "named_outage", "named_diverged", "named_backup", "named_proxy",
                                         "derived_ordinary", "derived_frozen", "derived_badlink",
                                         "derived_stall", "derived_outage", "derived_diverged",
                                         "derived_backup", "derived_rivals", "derived_proxy",
                                         "named_restarted", "derived_restarted", "derived_lingering"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace tidewave::rough
