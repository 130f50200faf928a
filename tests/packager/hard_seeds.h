// Judges a seed that is hard to get right, in each of its forms.
#pragma once

#include <fmt/ranges.h>

#include "packager/oracle.h"
#include "support/known_issue.h"

namespace tidewave::packager {

// What is wrong or untrue today under a fixed number. See journal/restored-generator-tests.md.
inline const std::map<std::pair<std::string_view, std::uint64_t>, std::string> kOpenUnderAFixedNumber = {
    {{"late_close", 25000157}, "wrong:misaligned"},
    {{"origin_restart", 24000143}, "untrue:200"},
    {{"outage", 24000044}, "wrong:misaligned wrong:no-discontinuity wrong:order"},
    {{"outage", 24000122}, "untrue:200 wrong:no-discontinuity wrong:order"},
    {{"proxy", 24000135}, "wrong:no-discontinuity wrong:order"},
    {{"proxy", 25000142}, "wrong:init"},
    {{"proxy", 26000123}, "wrong:init"},
    {{"stall", 24000076}, "wrong:init"},
    {{"stall", 24000170}, "wrong:no-discontinuity"},
    {{"stall", 26000023}, "untrue:200 wrong:no-discontinuity wrong:order"},
    {{"storm", 26000023}, "untrue:200 wrong:init wrong:order"},
    {{"storm", 29000074}, "wrong:period-v"},
    {{"takeovers", 24000012}, "wrong:misaligned"},
};

// The findings of each form that has a wrong listing or an untrue reply. One that is open is pinned instead.
inline std::string wrong_answers_in(Naming naming, std::string_view setting, std::uint64_t seed) {
  std::string text;
  const auto open = kOpenUnderAFixedNumber.find({setting, seed});
  for (const Plan& plan : plans_for(naming, setting, seed)) {
    const Findings findings = findings_of(plan);
    std::vector<std::string_view> kinds;
    for (const auto& [kind, example] : findings.examples) {
      if (example.harm == kWrong || example.harm == kUntrue) kinds.push_back(kind);
    }
    if (plan.naming == Naming::kFixedNumber && open != kOpenUnderAFixedNumber.end()) {
      EXPECT_KNOWN_ISSUE("restart-unseen", fmt::to_string(fmt::join(kinds, " ")), testing::IsEmpty(),
                         open->second)
          << setting << ' ' << seed;
    } else if (!kinds.empty()) {
      text += fmt::format("{} {} {}:\n{}", setting, seed, plan.text(), findings.text());
    }
  }
  return text;
}

}  // namespace tidewave::packager
