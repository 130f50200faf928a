#include "audience/tally.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "audience/synthetic.h"
#include "audience/timer_wheel.h"
#include "audience/viewer_mix.h"

namespace tidewave::audience {
namespace {

std::optional<Label> check_in_pieces(std::string_view bytes, std::size_t step) {
  SegmentCheck check;
  for (std::size_t at = 0; at < bytes.size(); at += step) check.feed(bytes.substr(at, step));
  return check.finish();
}

RC_GTEST_PROP(Synthetic, OnlyTheExactBytesPass, (std::uint64_t number)) {
  const Label label{1, 2, number, *rc::gen::inRange<std::uint64_t>(kLabelSize, 200'000)};
  const auto step = *rc::gen::inRange<std::size_t>(1, 70'000);
  std::string bytes = make_segment(label);
  RC_ASSERT(check_in_pieces(bytes, step) == label);
  RC_ASSERT(!check_in_pieces(bytes + "x", step));
  RC_ASSERT(!check_in_pieces(bytes.substr(0, bytes.size() - 1), step));
  bytes[*rc::gen::inRange<std::size_t>(0, bytes.size())] ^= 1;
  RC_ASSERT(!check_in_pieces(bytes, step));
}

RC_GTEST_PROP(Synthetic, OnlyWholePartsInOrderPass, (std::uint32_t number)) {
  const auto size = *rc::gen::inRange<std::uint64_t>(kChunkHeadSize + kLabelSize, 100'000);
  const auto step = *rc::gen::inRange<std::size_t>(1, 70'000);
  const Label whole{1, 2, number, 4 * size, {}, 0, 4};
  const Label third{1, 2, number, size, {}, 2, 1};
  std::string bytes = make_segment(whole);
  RC_ASSERT(check_in_pieces(bytes, step) == whole);
  RC_ASSERT(check_in_pieces(bytes.substr(2 * size, size), step) == third);
  RC_ASSERT(!check_in_pieces(bytes.substr(0, size) + bytes.substr(2 * size), step));
  RC_ASSERT(!check_in_pieces(bytes.substr(0, bytes.size() - 1), step));
  bytes[*rc::gen::inRange<std::size_t>(0, bytes.size())] ^= 1;
  RC_ASSERT(!check_in_pieces(bytes, step));
}

TEST(Synthetic, ASpliceOfTwoSegmentsFails) {
  const std::string first = make_segment({1, 2, 3, 1000});
  const std::string second = make_segment({1, 2, 4, 1000});
  EXPECT_FALSE(check_in_pieces(first.substr(0, 500) + second.substr(500), 100));
}

RC_GTEST_PROP(Histogram, QuantilesAreCloseAndNeverLow, ()) {
  auto values = *rc::gen::nonEmpty<std::vector<std::uint32_t>>();
  Histogram histogram;
  for (const std::uint32_t value : values) {
    Histogram one;
    one.add(Duration(value));
    histogram.merge(one);
  }
  std::ranges::sort(values);
  const Duration median(values[(values.size() - 1) / 2]);
  RC_ASSERT(histogram.quantile(0.5) >= median && histogram.quantile(0.5) <= median + median / 32);
  RC_ASSERT(histogram.max().count() == values.back() && histogram.count() == values.size());
}

TEST(Tally, MergesThroughJsonAndKeepsTheEarliestViolations) {
  Tally late;
  Tally early;
  for (int i = 0; i < 20; ++i) late.report(&Figures::stalls, 5s + i * 1ms, "edge-1", "not UTF-8: \xff");
  early.report(&Figures::stalls, 1s, "edge-0", "first");
  early.report(&Figures::lost_segments, 9s, "edge-0", "other kind");
  early.at(1500ms).segment_wait.add(123456us);
  early.sites["north"].turned_away = 4;
  early.spreads[{"match", 7}].delay.add(400ms);
  late.spreads[{"match", 7}] = {.slowest_edge = "edge-1"};
  late.spreads[{"match", 7}].delay.add(900ms);

  Tally all = Tally::from_json(late.to_json()).value();
  all.merge(Tally::from_json(early.to_json()).value());
  EXPECT_EQ(all.total().stalls, 21);
  EXPECT_EQ(all.during({1s, 5s}).stalls, 1);
  EXPECT_EQ(all.during({1900ms, 2s}).segment_wait.max(), 123456us);
  ASSERT_EQ(all.violations.size(), Tally::kViolationsKept + 1);
  EXPECT_EQ(all.violations.front().detail, "first");
  EXPECT_EQ(all.violations.back().kind, "lost_segments");
  EXPECT_EQ(all.sites["north"].turned_away, 4);
  const Spread& spread = all.spreads[{"match", 7}];
  EXPECT_EQ(spread.delay.count(), 2);
  EXPECT_EQ(spread.slowest_edge, "edge-1");
  EXPECT_FALSE(Tally::from_json(R"({"format": 1})"));
}

TEST(Tally, IsVoidIfTheAudienceFellBehind) {
  Tally tally;
  tally.at(0s).lateness.add(2ms, 1000);
  EXPECT_EQ(tally.why_void(), "");
  Tally starved = tally;
  starved.at(0s).local_failures = 1;
  EXPECT_THAT(starved.why_void(), testing::HasSubstr("descriptor"));
  tally.at(1s).lateness.add(2s);
  EXPECT_THAT(tally.why_void(), testing::HasSubstr("late"));
}

TEST(ViewerMix, FollowsTheCurveAndTheWeights) {
  const std::vector<CurvePoint> curve{{1s, 10}, {3s, 30}, {3s, 100}};
  EXPECT_EQ(viewers_at(curve, 0s), 0);
  EXPECT_EQ(viewers_at(curve, 2s), 20);
  EXPECT_EQ(viewers_at(curve, 3s), 100);

  const Plan plan{.edges = {{.site = "a", .weight = 3}, {.site = "a"}, {.site = "b"}},
                  .channels = {{.name = "match"}, {.name = "side", .sites = {"b"}}}};
  EXPECT_FALSE(ViewerMix::make(plan, {.sites = {"c"}}));
  ViewerMix mix = ViewerMix::make(plan, {.habits = {.stormers = 1}, .sites = {"a"}}).value();
  std::mt19937_64 random;
  std::array<int, 3> arrivals{};
  for (int i = 0; i < 4000; ++i) {
    const Viewer viewer = mix.draw(random);
    ++arrivals.at(viewer.edge);
    ASSERT_EQ(viewer.channel, 0);
    ASSERT_EQ(viewer.habit, Habit::kStormer);
  }
  EXPECT_NEAR(arrivals[0], 3000, 150);
  EXPECT_EQ(arrivals[2], 0);
}

TEST(TimerWheel, RingsOnceAtTheEarliestTimeAsked) {
  TimerWheel wheel;
  wheel.ring_by(0, 50ms);
  wheel.ring_by(0, 9ms);
  wheel.ring_by(0, 70ms);
  wheel.ring_by(1, 1h);
  std::vector<std::pair<std::size_t, Duration>> rang;
  wheel.turn(10s, [&](std::size_t id, Duration due) { rang.emplace_back(id, due); });
  EXPECT_THAT(rang, testing::ElementsAre(testing::Pair(0, 10ms), testing::Pair(1, testing::Le(10s))));
}

}  // namespace
}  // namespace tidewave::audience
