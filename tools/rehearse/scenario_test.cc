#include "rehearse/scenario.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "rehearse/assets.h"
#include "rehearse/step_nodes.h"
#include "rehearse/test_run.h"

namespace tidewave::rehearse {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr std::string_view kKill = R"(
[[step]]
at = "30s"
do = "kill"
on = "leading origin"
disk = "old"
for = "15s"
)";

std::string mistake_in(std::string_view text) {
  const auto scenario = parse_scenario(fmt::format("based_on = \"base/tenfold\"\n{}", text), "mine.toml");
  return scenario ? "" : scenario.error().message;
}

TEST(Scenario, InheritsAllButStepsFromItsBase) {
  const Scenario scenario =
      parse_scenario("based_on = \"kick-off\"\n[fleet]\nedges = 9", "mine.toml").value();
  EXPECT_EQ(scenario.title, "mine");
  EXPECT_EQ(scenario.edges, 9);
  EXPECT_EQ(scenario.shields, 40);
  EXPECT_EQ(scenario.peak_viewers(), 100'000);
  EXPECT_TRUE(scenario.steps.empty());
}

TEST(Scenario, ReadsAStep) {
  const Step step = test_scenario(kKill).steps.at(0);
  EXPECT_EQ(step.action, Action::kKill);
  EXPECT_EQ(step.on.kind, Target::Kind::kLeader);
  EXPECT_EQ(step.disk, DiskState::kOld);
  EXPECT_EQ(step.period.until, 45s);
  EXPECT_EQ(step.text, "kill leading origin, disk old");
}

TEST(Scenario, ReadsAFileSavedOnWindows) {
  const auto scenario =
      parse_scenario("\xEF\xBB\xBF[audience]\r\n\r\ncurve = [[\"0s\", 7]]\r\n", "mine.toml");
  EXPECT_EQ(scenario.value().peak_viewers(), 7);
}

TEST(Scenario, MistakesNameTheLineAndTheCure) {
  EXPECT_THAT(mistake_in("[fleet]\nedgs = 3"),
              AllOf(HasSubstr("mine.toml:3"), HasSubstr("edgs"), HasSubstr("edges")));
  EXPECT_THAT(mistake_in("[fleet]\nedges = 0"), AllOf(HasSubstr("mine.toml:3"), HasSubstr("1 to 10000")));
  EXPECT_THAT(mistake_in("length = 60"), AllOf(HasSubstr("mine.toml:2"), HasSubstr("length")));
  EXPECT_THAT(mistake_in("[path]\nround_trips_ms = [10, \"x\"]"), HasSubstr("a list of numbers"));
  EXPECT_THAT(mistake_in("title = "), HasSubstr("mine.toml:2"));
  EXPECT_THAT(mistake_in("[audience]\ncurve = [[\"9s\", 1], [\"8s\", 2]]"), HasSubstr("in order"));
  EXPECT_THAT(mistake_in("[[step]]\nat = \"1s\"\ndo = \"kil\""),
              AllOf(HasSubstr("mine.toml:4"), HasSubstr("kill, flap")));
  EXPECT_THAT(mistake_in("[[step]]\nat = \"1s\"\ndo = \"kill\""), HasSubstr("`on`"));
  EXPECT_THAT(mistake_in("[[step]]\nat = \"1s\"\ndo = \"kill\"\non = \"a b\""), HasSubstr("busiest shield"));
  EXPECT_THAT(mistake_in("[[step]]\nat = \"99s\"\ndo = \"storm\""), HasSubstr("mine.toml:3"));
  EXPECT_THAT(mistake_in("[[step]]\nat = \"1s\"\ndo = \"storm\"\ndisk = \"old\""), HasSubstr("disk"));
}

RC_GTEST_PROP(Scenario, SurvivesAnyChangeOfOneByte, (char byte)) {
  std::string text(kKill);
  text[*rc::gen::inRange<std::size_t>(0, text.size())] = byte;
  const std::string mistake = mistake_in(text);
  RC_ASSERT(mistake.empty() || mistake.starts_with("mine.toml"));
}

TEST(Scenario, KeepsItsProportionsWhenResized) {
  const Scenario full = load_scenario("night").value();
  const Scenario small = resized(full, {.small = true});
  const auto fullness = [](const Scenario& scenario) {
    return 1.0 * scenario.peak_viewers() / scenario.edges /
           capacity_in(scenario.settings.at(config::Role::kEdge)).value_or(1);
  };
  EXPECT_EQ(small.length, 40s);
  EXPECT_EQ(small.peak_viewers(), 350);
  EXPECT_NEAR(fullness(small), fullness(full), 0.02);
  EXPECT_NEAR(1.0 * small.steps[0].period.from / small.length, 1.0 * full.steps[0].period.from / full.length,
              1e-6);
}

TEST(Scenario, EveryBuiltInOneFindsItsNodesAtBothSizes) {
  ASSERT_FALSE(built_in_scenarios().empty());
  for (const std::string& name : built_in_scenarios()) {
    const Result<Scenario> scenario = load_scenario(name);
    ASSERT_TRUE(scenario) << scenario.error().message;
    for (const bool small : {false, true}) {
      const auto nodes_by_step = find_step_nodes(test_run(resized(*scenario, {.small = small})));
      EXPECT_TRUE(nodes_by_step) << nodes_by_step.error().message;
    }
  }
}

TEST(Scenario, EverySmallFormOfItsOwnIsValid) {
  for (const auto& [path, text] : assets()) {
    if (!std::string_view(path).starts_with("scenarios/small/")) continue;
    const Result<Scenario> scenario = parse_scenario(text, path);
    EXPECT_TRUE(scenario) << scenario.error().message;
  }
}

}  // namespace
}  // namespace tidewave::rehearse
