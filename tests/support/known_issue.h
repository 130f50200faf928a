// Pins an open bug between two bounds. The name is that of its line in the known issues or the limits.
//
//   EXPECT_KNOWN_ISSUE("slow-relays", delay(), /*wanted=*/Lt(4s), /*today=*/Le(4600ms));
//
// The test fails once the value matches `wanted`, so that a fix also takes the mark and the row away. It
// fails too if the value does not match `today`, so that the bug cannot grow unseen. For a bug that shows on
// some seeds only, the value is the number of such seeds.
#pragma once

#include <gmock/gmock.h>

#include <iostream>
#include <string_view>

namespace tidewave {

template <typename Value, typename Wanted, typename Today>
testing::AssertionResult is_known_issue(std::string_view name, const Value& value, const Wanted& wanted,
                                        const Today& today) {
  const std::string seen = "Known issue " + std::string(name) + ": " + testing::PrintToString(value);
  if (testing::Value(value, wanted)) {
    return testing::AssertionFailure()
           << seen << " is as wanted. If it is fixed, remove its mark and its row.";
  }
  if (!testing::Value(value, today)) {
    return testing::AssertionFailure() << seen << " is worse than the recorded value, which "
                                       << testing::DescribeMatcher<const Value&>(today);
  }
  std::cout << seen << '\n';
  return testing::AssertionSuccess();
}

}  // namespace tidewave

#define EXPECT_KNOWN_ISSUE(...) EXPECT_TRUE(::tidewave::is_known_issue(__VA_ARGS__))
