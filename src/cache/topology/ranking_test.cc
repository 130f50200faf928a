#include "cache/topology/ranking.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>

namespace tidewave::cache {
namespace {

std::vector<Member> shields(int count) {
  std::vector<Member> members(count);
  for (int i = 0; i < count; ++i) members[i].name = fmt::format("shield-{}", i);
  return members;
}

std::vector<std::string> names_in_order(const std::vector<Member>& members, std::uint64_t key) {
  const Ranking ranking(members);
  std::vector<std::string> names;
  for (const Member* member : ranking.order(key)) names.push_back(member->name);
  return names;
}

RC_GTEST_PROP(Ranking, ALostShieldLeavesTheOthersInOrder, (std::uint64_t key)) {
  std::vector<Member> members = shields(40);
  std::vector<std::string> expected = names_in_order(members, key);
  const auto lost = members.begin() + *rc::gen::inRange(0, 40);
  std::erase(expected, lost->name);
  members.erase(lost);
  std::ranges::reverse(members);
  RC_ASSERT(names_in_order(members, key) == expected);
}

RC_GTEST_PROP(Ranking, TheKeepersAreTheBestOfTwoRegions, (std::uint64_t key)) {
  std::vector<Member> members = shields(11);
  for (std::size_t nth = 0; nth < members.size(); ++nth) members[nth].region = std::to_string(nth / 5);
  const Ranking ranking(members);
  const std::vector<const Member*> order = ranking.order(key);
  RC_ASSERT(order[0]->region != order[1]->region);
  for (const Member* keeper : {order[0], order[1]})
    RC_ASSERT(ranking.order(key, keeper->region).front()->name == keeper->name);
}

TEST(Ranking, SharesKeysEvenly) {
  const Ranking ranking(shields(40));
  std::map<std::string, int> owned;
  for (std::uint64_t key = 0; key < 40'000; ++key) ++owned[ranking.order(key).front()->name];
  EXPECT_EQ(owned.size(), 40);
  for (const auto& [name, keys] : owned) EXPECT_NEAR(keys, 1000, 120) << name;
}

TEST(Ranking, SpreadFollowsTheFleetAndTheSegment) {
  constexpr std::uint64_t kFull = 2'000'000;
  EXPECT_EQ(Spread::of(0, 0, kFull), (Spread{0, 1}));
  EXPECT_EQ(Spread::of(4, 40, kFull), (Spread{0, 1}));
  EXPECT_EQ(Spread::of(200, 40, kFull), (Spread{2, 20}));
  EXPECT_EQ(Spread::of(2000, 40, kFull), (Spread{0, 40}));
  EXPECT_EQ(Spread::of(100, 40, kFull / 100), (Spread{0, 1}));
}

}  // namespace
}  // namespace tidewave::cache
