// Random broadcasts through random trouble, judged by support/rough_oracle.h. For a longer sweep:
//
//   TIDEWAVE_FIRST_SEED=5000000 TIDEWAVE_SEEDS=100000 build/ingest_test --gtest_filter='Rough/*'
//
// TIDEWAVE_TRACE=1 tells each broadcast's story.
#include <gtest/gtest.h>

#include "base/text.h"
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
  // These two need names. Without them, ingest must only stay on its feet.
  const bool is_hopeless = !is_named && (setting.has_proxy || !setting.names_sources);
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
    EXPECT_TRUE(is_hopeless ? !found.wrong.contains("failed") && !found.wrong.contains("no reply")
                            : found.wrong.empty());
    wrong += found.wrong.empty() ? 0 : 1;
    twins += found.twins.empty() ? 0 : 1;
    all.prompt += found.prompt;
    all.unlisted += found.unlisted;
    all.switches += found.switches;
    all.rewinds += found.rewinds;
    all.waits.insert(all.waits.end(), found.waits.begin(), found.waits.end());
  }
  ASSERT_FALSE(all.waits.empty());
  std::ranges::sort(all.waits);
  fmt::print(
      "total: {} seeds {} wrong {} twins {} prompt {} unlisted {} switches {} rewinds {} p99_wait_ms {}\n",
      GetParam(), seeds, wrong, twins, all.prompt, all.unlisted, all.switches, all.rewinds,
      all.waits[all.waits.size() * 99 / 100] / 1ms);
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
       }) {
    EXPECT_EQ(Broadcast(seed, kSettings.at(setting), false).findings.wrong, std::set<std::string>()) << kind;
  }
}

TEST(RareBroadcasts, AnEndWaitsForANamedRunThatALateOneHoldsUp) {
  EXPECT_EQ(Broadcast(111501649, kSettings.at("badlink"), true).findings.wrong, std::set<std::string>());
}

INSTANTIATE_TEST_SUITE_P(Rough, Broadcasts,
                         testing::Values("named_ordinary", "named_frozen", "named_badlink", "named_stall",
                                         "named_outage", "named_diverged", "named_backup", "named_proxy",
                                         "derived_ordinary", "derived_frozen", "derived_badlink",
                                         "derived_stall", "derived_outage", "derived_diverged",
                                         "derived_backup", "derived_rivals", "derived_proxy"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace tidewave::rough
