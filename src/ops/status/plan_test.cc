#include "ops/status/plan.h"

#include "ops/cluster_fixture.h"
#include "ops/status/status_format.h"

namespace tidewave::ops {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Three sites of two edges, each of which has 850 places.
class Planning : public ClusterFixture {
 protected:
  void SetUp() override {
    cluster_ = on_one_machine({.shields = 2, .edges = 6, .sites = 3, .base_port = 9000});
    cluster_.settings[config::Role::kEdge]["max_viewers"] = std::int64_t{1000};
    for (const auto& node : cluster_.nodes)
      reports_.emplace_back(NodeReport{.name = node.name, .revision = cluster_.revision});
    tell_all({{"capacity", 1000},
              {"places", 850},
              {"spare", 850},
              {"failover_room", 950},
              {"limited_by:viewers", 1}});
  }

  Result<NodeReport>& report(std::string_view name) {
    return reports_[must(cluster_.find(name)) - cluster_.nodes.data()];
  }
  void tell_all(const Figures& figures) {
    for (const auto* edge : cluster_.with_role(config::Role::kEdge))
      report(edge->name)->status.figures = figures;
  }
  FleetStatus status() const { return summarize(cluster_, reports_); }
  Plan plan(const PlanQuestion& question) const { return must(make_plan(cluster_, status(), question)); }
  std::vector<std::string> runs_out(const PlanQuestion& question) const {
    std::vector<std::string> what;
    for (const Plan::Shortage& shortage : plan(question).shortages) what.push_back(shortage.what);
    return what;
  }

  config::Cluster cluster_;
  std::vector<Result<NodeReport>> reports_;
};

TEST_F(Planning, NamesThePlacesThatLackAndTheirLimit) {
  EXPECT_THAT(runs_out({5100}), IsEmpty());
  report("edge-0")->status.figures = {{"capacity", 1000}, {"places", 300}, {"limited_by:processor", 1}};
  report("edge-1") = fail("refused");
  EXPECT_EQ(plan_text(plan({5100})),
            "The fleet has 3700 places for 5100 viewers. The limit is the processor on 1 edge, and "
            "`max_viewers` on 4 edges.\n"
            "RUNS OUT (places): 1400 viewers would be refused.\n"
            "Edges that are left out, as they are not ready: 1.\n");
}

TEST_F(Planning, ALostSitesViewersMustFitIntoItsBackups) {
  EXPECT_THAT(runs_out({3400, "site-0"}), IsEmpty());
  EXPECT_THAT(runs_out({3500, "site-0"}), ElementsAre("places"));
  cluster_.sites["site-0"].overflow = std::vector<std::string>{"site-1"};
  EXPECT_THAT(runs_out({3400, "site-0"}), ElementsAre("failover"));
  EXPECT_THAT(error_of(make_plan(cluster_, status(), {1, "Site-0"})),
              HasSubstr(R"(no site or region "Site-0")"));
}

TEST_F(Planning, ALostRegionTakesItsOtherNodesWithIt) {
  cluster_.sites["site-0"].region = "west";
  for (auto& node : cluster_.nodes) {
    if (node.role != config::Role::kEdge && node.name != "origin-2") node.region = "west";
  }
  EXPECT_EQ(plan({10, "west"}).places, 3400);
  EXPECT_THAT(runs_out({10, "west"}), ElementsAre("origins", "shields"));
}

TEST_F(Planning, AQuietEdgeIsReckonedByItsSettingsOrNotAtAll) {
  tell_all({{"capacity", 0}, {"spare_unknown", 1}, {"viewers", 3}, {"link_bandwidth", 700e6}});
  EXPECT_TRUE(plan({100}).is_undecided());
  EXPECT_EQ(plan({.viewers = 100, .bitrate = 3.5e6}).places, 1200);
  std::ranges::fill(reports_, fail("refused"));
  EXPECT_EQ(plan({100}).places, 5100);
  EXPECT_THAT(runs_out({100}), IsEmpty());
  EXPECT_THAT(plan_text(plan({100})), HasSubstr("by cluster.toml alone"));
}

TEST_F(Planning, StatusSaysWhatIsUnknown) {
  report("edge-0")->status.figures = {{"spare_unknown", 1}};
  EXPECT_THAT(status_text(status()), HasSubstr("spare at least 4,250"));
  EXPECT_FALSE(status().tiers["edge"].contains("spare"));
  report("edge-0")->status.figures["spare_at_least"] = 50;
  EXPECT_THAT(status_text(status()), HasSubstr("spare at least 4,300"));
  tell_all({{"spare_unknown", 1}, {"viewers", 3}});
  EXPECT_THAT(
      status_text(status()),
      testing::AllOf(HasSubstr("spare unknown"), HasSubstr("It is unknown whether there is room to lose")));
}

TEST_F(Planning, AnExclusiveSitesPlacesAreOnlyForItsOwnViewers) {
  cluster_.sites["site-2"].exclusive = true;
  EXPECT_THAT(runs_out({5100}), IsEmpty());
  EXPECT_THAT(runs_out({2550, "site-0"}), IsEmpty());
  EXPECT_THAT(plan_text(plan({2700, "site-0"})),
              testing::AllOf(HasSubstr("100 viewers would be refused"), HasSubstr("at exclusive sites")));
  cluster_.sites["site-0"].exclusive = true;
  cluster_.sites["site-0"].overflow = std::vector<std::string>{"site-2", "site-1"};
  EXPECT_THAT(runs_out({3400, "site-0"}), IsEmpty());
}

}  // namespace
}  // namespace tidewave::ops
