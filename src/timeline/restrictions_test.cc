#include "timeline/restrictions.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "timeline/state.h"

namespace tidewave::timeline {
namespace {

Result<State> restricted(const State& state, StreamClock clock, Restrict change) {
  return state.apply(state.next_entry(clock, {}, {{"match", std::move(change)}}));
}

RC_GTEST_PROP(Restrictions, AgreeWithAPlainTableThroughEntriesAndSnapshots, ()) {
  const std::vector<RevocationKey> keys{0, 1, 2, 3, 1UL << 63, ~0UL - 1, ~0UL};
  std::map<RevocationKey, StreamClock> expiries;
  State state;
  for (int step = 0; step < 30; ++step) {
    const auto seconds = rc::gen::resize(100, rc::gen::inRange(1, 20));
    const StreamClock clock = state.clock() + *seconds / 4 * 1s;
    const RevocationKey key = *rc::gen::elementOf(keys);
    const Duration duration = *seconds * 1s;
    const bool lifts = *rc::gen::element(true, false, false);
    expiries[key] = lifts ? 0s : std::max(expiries[key], clock + duration);
    const Restrict change = lifts ? Restrict{LiftRevocation{{key}}} : Restrict{Revoke{{{key, duration}}}};
    state = State::from_snapshot(restricted(state, clock, change).value().snapshot()).value();
    std::size_t count = 0;
    for (const RevocationKey each : keys) {
      RC_ASSERT(state.restrictions().is_revoked(each, clock) == (expiries[each] > clock));
      count += expiries[each] > clock ? 1 : 0;
    }
    RC_ASSERT(state.restrictions().count_revocations(clock) == count);
  }
  RC_ASSERT(state.apply(state.next_entry(1h, {}, {}))->restrictions().buckets.empty());
}

TEST(Restrictions, AFullListRefusesMoreUntilSomeHaveExpired) {
  State state = restricted({}, 0s, {Revoke{{{~0UL, 1h}}}}).value();
  Result<State> next = state;
  RevocationKey key = 0;  // Small keys share a bucket.
  for (; next; next = restricted(state, 0s, {Revoke{{{++key, 10s}}}})) state = *next;
  EXPECT_THAT(next.error().message, testing::HasSubstr("full"));
  EXPECT_GT(key * 1024, Restrictions::kMostRevocations);
  EXPECT_TRUE(restricted(state, 10s, {Revoke{{{key, 10s}}}}));
}

TEST(Restrictions, ABlackoutOutlastsRevocationsAndTakesOnlyCountries) {
  State state = restricted({}, 0s, {Revoke{{{1, 1s}}}}).value();
  state = restricted(state, 0s, {SetBlackout{{"ES"}}}).value();
  state = state.apply(state.next_entry(1h, {}, {})).value();
  EXPECT_THAT(state.restrictions().blackouts.at("match"), testing::ElementsAre("ES"));
  for (const char* bad : {"es", "ESP", "UK", ""})
    EXPECT_FALSE(restricted(state, 1h, {SetBlackout{{bad}}})) << bad;
  EXPECT_TRUE(restricted(state, 1h, {SetBlackout{}})->restrictions().blackouts.empty());
}

TEST(Restrictions, SuccessiveStatesShareMostOfALongList) {
  constexpr std::size_t kEntries = 200;
  constexpr std::size_t kNames = 2000;
  std::vector<State> states(1);
  for (std::uint64_t session = 0; session < kEntries * kNames;) {
    Revoke change;
    while (change.durations.size() < kNames) change.durations[session_key("match", ++session)] = 1h;
    states.push_back(restricted(states.back(), 0s, {change}).value());
    if (states.size() > 32) states.erase(states.begin());
  }
  std::map<const char*, std::size_t> arrays;
  for (const State& state : states) {
    for (const auto* buckets : {&state.restrictions().buckets, &state.restrictions().recent}) {
      for (const auto& [number, bucket] : *buckets) arrays[bucket.data()] = bucket.size();
    }
  }
  std::size_t bytes = 0;
  for (const auto& [address, size] : arrays) bytes += size;
  EXPECT_EQ(states.back().restrictions().count_revocations(0s), kEntries * kNames);
  EXPECT_LT(bytes, 5 * kEntries * kNames * 12);
}

TEST(Restrictions, ANodeThatTakesSnapshotsAgreesWithOneThatTakesOnlyEntries) {
  State by_entries;
  State by_snapshots;
  for (std::uint64_t step = 0; step < 1000; ++step) {
    const RevocationKey key = session_key("match", step) % 100;
    const Restrict change = step % 3 == 0 ? Restrict{LiftRevocation{{key}}} : Restrict{Revoke{{{key, 90s}}}};
    const StreamClock clock = static_cast<int>(step) * 1s;
    by_entries = restricted(by_entries, clock, change).value();
    by_snapshots = State::from_snapshot(restricted(by_snapshots, clock, change).value().snapshot()).value();
    for (RevocationKey each = 0; each < 100; ++each)
      ASSERT_EQ(by_entries.restrictions().is_revoked(each, clock),
                by_snapshots.restrictions().is_revoked(each, clock));
  }
}

}  // namespace
}  // namespace tidewave::timeline
