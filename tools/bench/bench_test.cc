#include "bench/bench.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "bench/load.h"
#include "bench/meter.h"
#include "bench/series.h"
#include "ops/setup/free_ports.h"

namespace tidewave::bench {
namespace {

TEST(Series, GivesMediansAndRatiosOfTheRoundsThatPassed) {
  Series ours;
  Series theirs;
  for (const double value : {300, 100, 200}) ours.add_round({{"viewers", value}});
  theirs.add_round({{"viewers", 100}});
  theirs.add_round({});
  theirs.add_round({{"viewers", 100}});
  EXPECT_EQ(ours.lines("a."), "a.viewers 200 (100 to 300)\n");
  EXPECT_EQ(ours.over(theirs, "ratio").lines(""), "ratio 2.50 (2.00 to 3.00)\n");
  EXPECT_EQ(Series().median(), std::nullopt);
}

TEST(Arguments, AreChecked) {
  const int core = allowed_cores().front();
  EXPECT_THAT(parse_cores(fmt::format("{0},{0}-{0}", core)).value(), testing::ElementsAre(core, core));
  for (const char* list : {"x", "2-1", "-1", "99999"}) EXPECT_FALSE(parse_cores(list)) << list;
  EXPECT_EQ(parse_contender("tidewave:old=/bin/sh").value().name, "old");
  EXPECT_EQ(parse_contender("nginx:old=/bin/sh@reno").value().congestion_control, "reno");
  const Contender both = parse_contender("tidewave:old=/bin/sh@direct@reno").value();
  EXPECT_TRUE(both.direct);
  EXPECT_EQ(both.congestion_control, "reno");
  EXPECT_EQ(both.name, "old@direct@reno");
  EXPECT_TRUE(parse_contender("nginx:old=/bin/sh@xdp").value().xdp);
  EXPECT_TRUE(parse_contender("tidewave:old=/bin/sh@xdp").value().xdp);
  for (const char* edge : {"squid", "nginx:old=/bin/sh@direct", "nginx:new", "nginx:new=/nowhere"})
    EXPECT_FALSE(parse_contender(edge)) << edge;
}

TEST(ProcessFamily, CountsWhatItsDescendantsUse) {
  const auto parent = ops::Process::start({.command = {"sh", "-c", "(while :; do :; done) & wait"}}).value();
  for (int tries = 0; tries < 200 && ProcessFamily({parent.pid()}).cpu_time().total() < 100ms; ++tries) {
    ASSERT_TRUE(rest(100ms));
  }
  EXPECT_GE(ProcessFamily({parent.pid()}).cpu_time().total(), 100ms);
  EXPECT_GT(ProcessFamily({parent.pid()}).memory_bytes(), 0);
}

// Other work on the core can only add to the reading, so there is no upper limit to assert.
TEST(Meter, MissesNothingOfALoadOfKnownCost) {
  const MeterCheck check = check_meter(allowed_cores().front()).value();
  EXPECT_GT(check.known, 0.1);
  EXPECT_GT(check.measured, check.known - 0.02);
}

class LoadTest : public testing::Test {
 protected:
  std::unique_ptr<Load> start(std::size_t connections) const {
    const audience::Plan plan{
        .edges = {{.address = {"127.0.0.1", port_}}}, .channels = {{kChannel}}, .urls_hold_checksums = false};
    return Load::start({plan, connections, {allowed_cores().front()}}).value();
  }

  std::uint16_t port_ = ops::find_free_ports(1).value();
  std::unique_ptr<Source> source_ = Source::serve_on(port_, {.byte_scale = 0.01}).value();
};

// Until then an edge may close it, as one that has shown no session.
TEST_F(LoadTest, AConnectionHasJoinedOnlyWhenItHasHadAPlaylist) {
  const auto load = start(100);
  load->pace(200, 100);
  Sample seen;
  for (int tries = 0; tries < 3000 && seen.joins < 100; ++tries) {
    ASSERT_TRUE(rest(10ms));
    seen.merge(load->take_sample());
    ASSERT_GE(seen.tally.total().requests, 2 * seen.joins);
  }
  EXPECT_GE(seen.joins, 100);
}

TEST_F(LoadTest, FetchesTheLaddersMixFromALiveStream) {
  const auto load = start(100);
  load->pace(2000, 100);
  Sample seen;
  for (int tries = 0; tries < 300 && seen.ticks < 1500; ++tries) {
    ASSERT_TRUE(rest(100ms));
    seen.merge(load->take_sample());
  }
  ASSERT_GE(seen.ticks, 1500);
  EXPECT_TRUE(seen.tally.violations.empty());
  EXPECT_NEAR(static_cast<double>(seen.tally.total().bytes) / static_cast<double>(seen.ticks), 9475, 400);
}

}  // namespace
}  // namespace tidewave::bench
