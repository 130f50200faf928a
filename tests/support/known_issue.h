// Pins an open bug between two bounds. The name is that of its row in docs/known-issues.md.
//
//   EXPECT_KNOWN_ISSUE("slow-relays", delay(), /*wanted=*/Lt(4s), /*today=*/Le(4600ms));
//
// The test fails once the value matches `wanted`, so that a fix also takes the mark and the row away. It
// fails too if the value does not match `today`, so that the bug cannot grow unseen. For a bug that shows on
// some seeds only, the value is the number of such seeds.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

// The form without an upper bound, which any failure in the block satisfies. Only src/ingest may use it.
template <typename Block>
void expect_known_issue(std::string_view name, const Block& block) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter catcher(&results);
    block();
  }
  for (int index = 0; index < results.size(); ++index) {
    if (!results.GetTestPartResult(index).failed()) continue;
    std::cout << "Known issue " << name << ": " << results.GetTestPartResult(index).message() << '\n';
    return;
  }
  ADD_FAILURE() << "The known issue " << name << " has begun to pass: remove its mark and its row";
}

}  // namespace tidewave

#define EXPECT_KNOWN_ISSUE(...) EXPECT_TRUE(::tidewave::is_known_issue(__VA_ARGS__))
#define KNOWN_ISSUE(name, ...) ::tidewave::expect_known_issue(name, [&] __VA_ARGS__)
