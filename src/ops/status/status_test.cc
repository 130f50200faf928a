#include "ops/cluster_fixture.h"
#include "ops/status/status_format.h"
#include "ops/status/status_history.h"

namespace tidewave::ops {
namespace {

using Severity = Problem::Severity;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class Status : public ClusterFixture {
 protected:
  void SetUp() override {
    cluster_ = on_one_machine({.shields = 4, .edges = 400, .sites = 40, .base_port = 9000});
    for (const auto& node : cluster_.nodes)
      reports_.emplace_back(NodeReport{.name = node.name, .revision = cluster_.revision});
  }

  Result<NodeReport>& report(std::string_view name) {
    return reports_[must(cluster_.find(name)) - cluster_.nodes.data()];
  }
  FleetStatus status() const { return summarize(cluster_, reports_); }

  config::Cluster cluster_;
  std::vector<Result<NodeReport>> reports_;
};

TEST_F(Status, AHealthyFleetHasNoProblem) {
  EXPECT_TRUE(status().problems.empty());
  EXPECT_EQ(status().tiers["edge"]["ready"], 400);
}

TEST_F(Status, AnAddressCountsOnceHoweverManyEdgesSeeIt) {
  report("edge-0")->status.channels["match"] = {{"shared:7 fan", 2}, {"address:7 a", 1}, {"address:7 b", 1}};
  report("edge-1")->status.channels = report("edge-0")->status.channels;
  EXPECT_TRUE(status().shared_sessions.empty());
  report("edge-2")->status.channels["match"] = {{"shared:7 fan", 2}, {"address:7 a", 1}, {"address:7 c", 1}};
  EXPECT_EQ(status().shared_sessions.at(0).addresses, 3);
}

TEST_F(Status, SaysWhetherTheBusiestSiteAndRegionCouldBeLost) {
  for (int site = 0; site < 40; ++site)
    cluster_.sites[fmt::format("site-{}", site)].region = site < 30 ? "big" : "small";
  for (int edge = 0; edge < 400; ++edge)
    report(fmt::format("edge-{}", edge))->status.figures = {{"viewers", edge == 0 ? 90 : 50},
                                                            {"failover_room", 50}};
  EXPECT_THAT(status_text(status()), AllOf(HasSubstr("is room to lose the busiest site site-0: it has 540 "
                                                     "viewers, and its backups could take 19500."),
                                           HasSubstr("NO room to lose the busiest region big: it has 15040 "
                                                     "viewers, and its backups could take 5000.")));
  cluster_.sites["site-0"].overflow = std::vector<std::string>{"site-1"};
  EXPECT_THAT(status_text(status()), HasSubstr("NO room to lose the busiest site site-0"));

  EXPECT_THAT(planned_losses_text(cluster_), HasSubstr("only `tidewave status` can tell"));
  cluster_.settings[config::Role::kEdge]["max_viewers"] = std::int64_t{100};
  EXPECT_THAT(planned_losses_text(cluster_), AllOf(HasSubstr("site site-0 while sites are at up to 50%"),
                                                   HasSubstr("region big while sites are at up to 25%")));
}

TEST_F(Status, ShowsEveryLiveChannelBeforeAnyThatHasEnded) {
  auto& channels = report("origin-0")->status.channels;
  report("origin-0")->status.figures["position"] = 1;
  for (int i = 0; i < 7; ++i) {
    channels[fmt::format("a{}", i)] = {{"ended", 1}};
    channels[fmt::format("b{}", i)] = {{"taken_down", 1}};
  }
  channels["wembley"] = {{"ended", 0}};
  channels["turin"] = {{"ended", 0}, {"stalled", 1}};
  EXPECT_THAT(status_text(status()),
              testing::ContainsRegex("STATE\nwembley [^\n]*live\nturin [^\n]*stalled\n"));
}

TEST_F(Status, PutsTheWorstFirstAndGathersWhatIsAlike) {
  report("shield-0")->revision = "older";
  for (int i = 100; i < 200; ++i) {
    report(fmt::format("edge-{}", i))
        ->status.problems.push_back({Severity::kWarning, fmt::format("stale for {} ms", i)});
  }
  report("origin-0") = fail("refused");
  report("origin-1")->waiting_for = "its peers";

  const auto problems = status().problems;
  ASSERT_EQ(problems.size(), 5);
  EXPECT_THAT(problems[0].nodes, ElementsAre("origin-0"));
  EXPECT_EQ(problems[1].text, "1 of 3 origins are ready, and publishing needs 2");
  EXPECT_TRUE(status().critical());
  EXPECT_EQ(problems[3].nodes.size(), 100);
  EXPECT_THAT(problems[4].nodes, ElementsAre("shield-0"));
}

TEST_F(Status, PutsCausesAboveTheirEffectsAndTheNodesNameFirst) {
  report("origin-1") = report("origin-2") = fail("refused");
  for (const auto* node : cluster_.with_role(config::Role::kEdge)) {
    report(node->name)->waiting_for = "a refresh";
    report(node->name)->status = {.figures = {{"spare", 5}}, .problems = {{Severity::kCritical, "stale"}}};
  }
  EXPECT_THAT(status_text(status()),
              testing::ContainsRegex("PROBLEM\ncritical +origin-1, origin-2: origin down: refused\n"));
  EXPECT_EQ(status().tiers["edge"].at("spare"), 0);
}

TEST_F(Status, ChannelsAreThoseOfAReadyOriginThoughAnotherHistoryIsLonger) {
  for (const auto& [name, position] : {std::pair{"origin-0", 5}, {"origin-1", 9}, {"origin-2", 6}}) {
    report(name)->status.figures["position"] = position;
    report(name)->status.channels["match"]["last_segment"] = position;
  }
  report("origin-1")->waiting_for = "has another history than both other origins";
  EXPECT_EQ(status().channels["match"]["last_segment"], 6);
  report("origin-0")->waiting_for = report("origin-2")->waiting_for = "its peers";
  EXPECT_EQ(status().channels["match"]["last_segment"], 9);
}

TEST_F(Status, SaysWhichOriginEachOriginWaitsFor) {
  report("origin-1")->waiting_for = "waits for origin-2";
  report("origin-2")->waiting_for = "waits for origin-1";
  EXPECT_THAT(status_text(status()), AllOf(HasSubstr(" origin-1: origin not ready: waits for origin-2"),
                                           HasSubstr(" origin-2: origin not ready: waits for origin-1")));
}

TEST_F(Status, OneOriginAndOneShieldDownIsNotCritical) {
  report("origin-0") = report("shield-0") = fail("refused");
  EXPECT_FALSE(status().critical());
}

TEST_F(Status, TakesAChannelFromTheFurthestOriginAndItsViewersFromAllEdges) {
  report("origin-1")->status = {{{"position", 9}}, {{"final", {{"last_segment", 5}}}}};
  report("origin-2")->status = {{{"position", 8}}, {{"final", {{"last_segment", 4}}}}};
  report("edge-0")->status =
      report("edge-399")->status = {{{"viewers", 700}}, {{"final", {{"viewers", 700}}}}};
  EXPECT_EQ(status().channels["final"], (Figures{{"last_segment", 5}, {"viewers", 1400}}));
  EXPECT_THAT(status_text(status()), HasSubstr("viewers 1,400"));
}

TEST_F(Status, NamesAChannelWhoseSegmentsHaveStopped) {
  report("origin-0")->status = {{}, {{"final", {{"stalled", 1}}}, {"studio", {{"stalled", 0}}}}};
  ASSERT_EQ(status().problems.size(), 1);
  EXPECT_EQ(status().problems[0].text, "new segments have stopped in final");
  EXPECT_TRUE(status().critical());
}

TEST_F(Status, ALiveChannelIsStalledWhileNoOriginIsReady) {
  report("origin-0")->status = {
      {}, {{"final", {{"stalled", 0}, {"ended", 0}}}, {"over", {{"stalled", 0}, {"ended", 1}}}}};
  EXPECT_THAT(status_text(status()), testing::ContainsRegex("final .* live\n"));
  report("origin-0")->waiting_for = "its peers";
  report("origin-1") = report("origin-2") = fail("refused");
  EXPECT_THAT(status_text(status()), AllOf(HasSubstr("new segments have stopped in final\n"),
                                           testing::ContainsRegex("final .* stalled\n")));
}

TEST_F(Status, SaysOnceWhyANodeIsNotReady) {
  report("shield-0")->waiting_for = "a refresh";
  report("shield-0")->status.problems = {{Severity::kCritical, "a refresh"}};
  ASSERT_EQ(status().problems.size(), 1);
  EXPECT_EQ(status().problems[0].text, "shield not ready: a refresh");
  EXPECT_TRUE(status().critical());
}

TEST_F(Status, NamesEachOriginWithWhichAnotherHasNoContact) {
  report("origin-2")->status.problems = {{.text = "has no contact with origin-0"},
                                         {.text = "has no contact with origin-1"}};
  EXPECT_EQ(status().problems.size(), 2);
}

TEST_F(Status, GivesTheSparePlacesOfEdgesThatAreReady) {
  for (int i = 0; i < 11; ++i) report(fmt::format("edge-{}", i))->status.figures["spare"] = 5;
  report("edge-0")->waiting_for = "a shield";
  EXPECT_EQ(status().sites["site-0"].at("spare"), 45);
  EXPECT_EQ(status().tiers["edge"].at("spare"), 50);
}

TEST_F(Status, TextStaysShortAndHarmlessToATerminal) {
  for (int i = 0; i < 399; ++i) report(fmt::format("edge-{}", i)) = fail("\x1b[2J");
  const std::string text = status_text(status());
  EXPECT_LT(std::ranges::count(text, '\n'), 50);
  EXPECT_THAT(text, AllOf(HasSubstr("no edge is ready in site-0, site-1, site-10 and 36 more"),
                          Not(HasSubstr("\x1b"))));
}

TEST_F(Status, ARestartOrAMissedSurveyCausesNoSpikeInARate) {
  StatusHistory history;
  const auto record = [&](const Result<NodeReport>& second_edge, double first_edge_refused) {
    report("edge-0")->status.figures["refused"] = first_edge_refused;
    report("edge-1") = second_edge;
    history.record(status(), {}, 2s);
    return figure(history.points().back(), "edge_refused_rate");
  };
  const auto having_refused = [](double count) { return NodeReport{.status = {{{"refused", count}}}}; };
  EXPECT_EQ(record(having_refused(9000), 100), 0);
  EXPECT_EQ(record(fail("hangs"), 110), 5);
  EXPECT_EQ(record(having_refused(9000), 120), 5);
  EXPECT_EQ(record(having_refused(0), 130), 5);
}

TEST_F(Status, ADeadNodeStandsAboveTheWarningsOfThoseThatRun) {
  report("origin-0")->status.problems.push_back({Severity::kWarning, "an upload was refused"});
  report("edge-7") = fail("refused");
  EXPECT_THAT(status().problems.at(0).nodes, ElementsAre("edge-7"));
}

TEST_F(Status, NamesAnIspWhoseViewersRebufferAndAdvisesACeilingOnlyIfTheOthersAreWell) {
  Figures& figures = report("edge-0")->status.figures;
  for (const std::string of : {"", "@Tagus (AS64500)"}) {
    figures["viewing_bytes" + of] = 1e6;
    figures["viewing_followed" + of] = of.empty() ? 190 : 90;
    figures["viewing_stalled" + of] = 10;
  }
  EXPECT_THAT(status_text(status()),
              HasSubstr("viewers of Tagus (AS64500) rebuffer for 10% of the time, and the "
                        "others for 0%; if the link to it is full, run `tidewave ceiling --isp 64500"));
  figures["viewing_stalled"] = 20;
  EXPECT_THAT(status().problems.at(0).text, testing::EndsWith("and the others for 9%"));
  figures["viewing_stalled@Tagus (AS64500)"] = figures["viewing_stalled"] = 1;
  EXPECT_THAT(status().problems, testing::IsEmpty());
}

TEST_F(Status, WeighsWhatViewersExperienceByHowMuchTheyWatch) {
  report("edge-0")->status.figures = {{"viewing_bytes", 9e6}, {"viewing_played", 9}, {"viewing_followed", 9}};
  report("edge-399")->status.figures = {{"viewing_bytes", 1e5},
                                        {"viewing_played", 1},
                                        {"viewing_followed", 0.5},
                                        {"viewing_stalled", 0.5},
                                        {"viewing_bytes@Net @ Home", 1e5}};
  const std::vector<ViewerGroup> groups = status().experience;
  ASSERT_EQ(groups.size(), 4);
  EXPECT_EQ(
      groups[0].figures,
      (Figures{{"traffic", 72.8e6}, {"bitrate", 7.28e6}, {"rebuffering", 0.05}, {"reported_stalls", 0}}));
  EXPECT_EQ(groups[2].figures.at("rebuffering"), 0.5);
  EXPECT_THAT(status_text(status()), HasSubstr("ISP Net @ Home"));
}

TEST_F(Status, WarnsOfViewersWhoRebufferThoughNoIspIsNamed) {
  report("edge-0")->status.figures = {
      {"viewing_bytes", 1e6}, {"viewing_followed", 62}, {"viewing_stalled", 38}};
  EXPECT_THAT(status_text(status()), HasSubstr("viewers rebuffer for 38% of the time"));
  report("edge-399")->status.figures = {{"viewing_bytes", 1e9}, {"viewing_followed", 1e5}};
  EXPECT_THAT(status_text(status()), HasSubstr("viewers rebuffer for over 2% of the time at site-0\n"));
}

TEST_F(Status, ListsEveryCeilingWhateverTheChannelsDoAndAdvisesNoneThatIsSet) {
  report("origin-1")->status.figures = {{"position", 1}, {"ceiling:AS 64500", 2e6}};
  for (int site = 0; site < 6; ++site)
    report("origin-1")->status.figures[fmt::format("ceiling:site-{}", site)] = 800e3;
  for (const std::string of : {"", "@Tagus (AS64500)"}) {
    report("edge-0")->status.figures.merge(
        Figures{{"viewing_bytes" + of, 1e6}, {"viewing_followed" + of, 90}, {"viewing_stalled" + of, 10}});
  }
  EXPECT_THAT(status_text(status()),
              AllOf(testing::ContainsRegex("AS 64500 +2.00\n"), testing::ContainsRegex("site-5 +0.80\n"),
                    HasSubstr("10% of the time, under its ceiling of 2.00 Mbit/s"), Not(HasSubstr("--isp"))));
}

TEST_F(Status, OnlyEdgesThatAreReadyHaveVacantPlacesInAReserve) {
  for (const char* edge : {"edge-0", "edge-1"})
    report(edge)->status.channels["final"] = {{"reserve_percent", 50}, {"reserve_left", 42}};
  report("edge-1")->waiting_for = "no shield gives a fresh timeline";
  EXPECT_EQ(status().channels.at("final").at("reserve_left"), 42);
}

}  // namespace
}  // namespace tidewave::ops
