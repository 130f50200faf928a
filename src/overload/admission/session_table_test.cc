#include "overload/admission/session_table.h"

#include <gtest/gtest.h>

#include <set>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

constexpr std::size_t kPlaces = 17;

// Forty newcomers come at once. Each one that is admitted asks for its first segment `pause` later.
std::size_t viewers_after_a_crowd(Duration pause) {
  constexpr SessionId kNewcomers = 40;
  const Instant start{100s};
  SessionTable table;
  std::map<SessionId, Instant> admitted_at;
  std::set<SessionId> refused;
  for (Instant now = start; now < start + 5s; now += kTick) {
    table.allow({.places = kPlaces}, now);
    for (SessionId session = 0; session < kNewcomers; ++session) {
      if (const auto admitted = admitted_at.find(session); admitted != admitted_at.end()) {
        const SessionActivity segment{.session = session, .linger = 6s, .is_segment = true};
        if (now - admitted->second >= pause) table.note({&segment, 1}, now);
      } else if (!refused.contains(session)) {
        const Verdict::Answer answer = table.admit(session, now - start, false, now).answer;
        if (answer == Verdict::kAdmit) admitted_at[session] = now;
        if (answer == Verdict::kFull) refused.insert(session);
      }
    }
  }
  return table.viewers();
}

TEST(SessionTable, SlowNewcomersDoNotOverfillAnEdge) {
  EXPECT_EQ(viewers_after_a_crowd(600ms), kPlaces);
  EXPECT_EQ(viewers_after_a_crowd(900ms), kPlaces);
  EXPECT_EQ(viewers_after_a_crowd(2900ms), kPlaces);
}

}  // namespace
}  // namespace tidewave::overload
