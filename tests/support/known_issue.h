// Marks a test as expected to fail. The name is that of its row in docs/known-issues.md.
//
//   TEST(Relays, AreQuick) {
//     KNOWN_ISSUE("slow-relays", { EXPECT_LT(delay(), 4s); });
//   }
//
// The test fails once the block passes, so that a fix also takes the mark and the line away.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>
#include <string_view>

namespace tidewave {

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

#define KNOWN_ISSUE(name, ...) ::tidewave::expect_known_issue(name, [&] __VA_ARGS__)
