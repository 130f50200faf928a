#include "timeline/lineage.h"

#include <gtest/gtest.h>

namespace tidewave::timeline {
namespace {

TEST(Lineage, OtherSettingsUnderTheSameVersionAreAFork) {
  const auto storing = [](const State& state, std::string json) {
    const StoreSettings change{Bytes(std::move(json)), state.stored_settings().version_of("match")};
    return state.apply(state.next_entry(0s, {}, {{"match", change}})).value();
  };
  const auto after = [](const State& state) { return state.apply(state.next_entry(1s, {}, {})).value(); };
  const State open = storing({}, "{}");
  const std::string paid = R"({"require_entry":true})";
  EXPECT_TRUE(check_lineage(open, after(open)));
  EXPECT_TRUE(check_lineage(open, after(storing(open, paid))));
  EXPECT_TRUE(check_lineage({}, after(open)));
  EXPECT_FALSE(check_lineage(open, after(storing({}, paid))));
}

}  // namespace
}  // namespace tidewave::timeline
