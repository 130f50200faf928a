#include "overload/lowering/check_reports.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "overload/lowering/governor.h"

namespace tidewave::overload {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The edges whose reports remain, each with the size of its site.
std::vector<std::string> believed(const Caller& caller) {
  const SiteDirectory sites(Fleet{.edges = {{"n0", {}, "north"}, {"n1", {}, "north"}, {"s0", {}, "south"}}});
  std::vector<Report> reports{{.edge = "n0", .site = "north", .site_edges = 99},
                              {.edge = "n1", .site = "north", .ladder = std::vector<Rung>(100'000)},
                              {.edge = "s0", .site = "south"},
                              {.edge = "n0", .site = "south"},
                              {.edge = "s0", .site = "north"},
                              {.edge = "n9", .site = "north"},
                              {.edge = "n0", .site = "nowhere"}};
  check_reports(reports, caller, sites);
  std::vector<std::string> kept;
  kept.reserve(reports.size());
  for (const Report& report : reports) {
    EXPECT_LE(report.ladder.size(), 32);
    kept.push_back(fmt::format("{} of {}", report.edge, report.site_edges));
  }
  return kept;
}

TEST(CheckReports, AnEdgeReportsOnlyForListedEdgesOfItsSite) {
  EXPECT_THAT(believed({"n0", Role::kEdge, "north"}), ElementsAre("n0 of 2", "n1 of 2"));
  EXPECT_THAT(believed({"s0", Role::kEdge, "south"}), ElementsAre("s0 of 1"));
}

TEST(CheckReports, AShieldPassesOnEveryListedEdgesReport) {
  EXPECT_THAT(believed({"shield-0", Role::kShield}), ElementsAre("n0 of 2", "n1 of 2", "s0 of 1"));
}

TEST(CheckReports, InALargeSiteAnEdgeSpeaksOnlyForThoseThatCouldBeInItsCell) {
  Fleet fleet;
  std::vector<Report> reports;
  PlacesQuery query{{{"north"}, {"south", {{edge_id("n100"), 1}}}}};
  for (int i = 0; i < 1000; ++i) {
    const std::string name = fmt::format("n{}", i);
    fleet.edges.push_back({name, {}, "north"});
    reports.push_back({.edge = name, .site = "north"});
    query.heard[0].edges.push_back({edge_id(name), 1});
  }
  const Caller caller{"n100", Role::kEdge, "north"};
  check_reports(reports, caller, SiteDirectory(fleet));
  ASSERT_EQ(reports.size(), 71);
  EXPECT_EQ(reports.front().edge, "n65");
  check_places(query, caller, SiteDirectory(fleet));
  ASSERT_EQ(query.heard.size(), 1);
  EXPECT_EQ(query.heard[0].edges.size(), 71);
}

TEST(CheckReports, OnlyARoutersCutoffsCountAndOnlyForSitesThatExist) {
  const auto kept_of = [](const Caller& caller) {
    PlacesQuery query{.cutoffs = std::vector<Cutoff>{{.site = ""}, {.site = "north"}, {.site = "nowhere"}}};
    check_places(query, caller, SiteDirectory(Fleet{.edges = {{"n0", {}, "north"}}}));
    return query.cutoffs.value_or(std::vector<Cutoff>()).size();
  };
  EXPECT_EQ(kept_of({"router-0", Role::kRouter}), 2);
  EXPECT_EQ(kept_of({"n0", Role::kEdge, "north"}), 0);
}

TEST(CheckReports, ARouterReportsNothing) {
  EXPECT_THAT(believed({"router-0", Role::kRouter, "north"}), IsEmpty());
}

TEST(CheckReports, AStrainedEdgeLowersItsSiteHoweverManyBandwidthsItServes) {
  const SiteDirectory sites(Fleet{.edges = {{"n0", {}, "north"}}});
  std::vector<Report> reports{{.edge = "n0", .site = "north", .strained = true}};
  for (std::uint64_t rung = 0; rung < 256 * 64; ++rung)
    reports[0].ladder.push_back({100'000 + 1000 * rung, 1});
  const std::vector<Rung> whole = reports[0].ladder;
  check_reports(reports, {"n0", Role::kEdge, "north"}, sites);
  ASSERT_EQ(reports.size(), 1);
  Governor governor;
  governor.hear(reports[0], Instant());
  EXPECT_EQ(governor.changes({}, Instant()), (Ceilings{{"north", 100'000}}));

  // A ceiling at any rung that is left lets through exactly the viewers that are counted up to it.
  const std::vector<Rung>& ladder = reports[0].ladder;
  EXPECT_LE(ladder.size(), 32);
  EXPECT_EQ(ladder.back().bandwidth, whole.back().bandwidth);
  std::uint32_t viewers = 0;
  std::uint64_t below = ladder.front().bandwidth;
  for (const Rung& rung : ladder) {
    viewers += rung.viewers;
    EXPECT_EQ(whole.at(viewers - 1).bandwidth, rung.bandwidth);
    EXPECT_LE(rung.bandwidth, std::exchange(below, rung.bandwidth) * 5 / 4);
  }
}

}  // namespace
}  // namespace tidewave::overload
