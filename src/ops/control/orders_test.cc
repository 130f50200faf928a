#include "ops/control/orders.h"

#include "base/codec.h"
#include "base/program.h"
#include "base/text.h"
#include "config/folder.h"
#include "config/setting_levels.h"
#include "ops/cluster_fixture.h"
#include "ops/control/apply.h"
#include "ops/control/confirmation.h"
#include "ops/control/upgrade.h"

namespace tidewave::ops {
namespace {

using testing::HasSubstr;
using namespace std::string_literals;

// Nodes that are ready, obey every order, and say whatever else `describe` adds.
class ScriptedFleet final : public AdminClient {
 public:
  using Describe = std::function<void(NodeReport&)>;
  using Answer = std::function<std::string(const Command&)>;  // If set, they give it and obey nothing.
  ScriptedFleet(std::string id, Describe describe, Answer answer, std::vector<std::string>& ordered)
      : id_(std::move(id)), describe_(std::move(describe)), answer_(std::move(answer)), ordered_(ordered) {}

  Replies get(Nodes nodes, const std::string& /*path*/, Duration /*timeout*/) override {
    Replies replies;
    for (const config::NodeConfig* node : nodes) {
      NodeReport report{.name = node->name, .cluster_id = id_, .incarnation = incarnation(*node)};
      report.version = kVersion;
      report.newest_level = kLevel;
      describe_(report);
      replies.emplace_back(encode_report(report));
    }
    return replies;
  }
  Replies order(Nodes nodes, const Command& command, Duration /*timeout*/) override {
    if (command.name == "read-editions" && !answer_) return {nodes.size(), std::string()};
    if (answer_) return {nodes.size(), answer_(command)};
    Replies replies;
    for (const config::NodeConfig* node : nodes) {
      replies.emplace_back(incarnation(*node));
      ordered_.push_back(node->name);
    }
    return replies;
  }

 private:
  std::string incarnation(const config::NodeConfig& node) const {
    return std::to_string(std::ranges::count(ordered_, node.name));
  }

  std::string id_;
  Describe describe_;
  Answer answer_;
  std::vector<std::string>& ordered_;
};

class Waiting : public ClusterFixture {
 protected:
  Orders with(ScriptedFleet::Describe describe, ScriptedFleet::Answer answer = {}) {
    return {cluster_,
            std::make_unique<ScriptedFleet>(cluster_.id, std::move(describe), std::move(answer), ordered_)};
  }
  NodeList named(const std::string& name) const { return must(select_nodes(cluster_, {name})); }

  config::Cluster cluster_ = on_one_machine({.base_port = 9000});
  std::vector<std::string> ordered_;
};

TEST_F(Waiting, ARestartedOriginListsTwoSegmentsOfEachLiveChannelFirst) {
  int asked = 0;
  int slow = 0;
  Orders orders = with([&](NodeReport& report) {
    asked += static_cast<int>(ordered_.size());
    slow = asked / 4;
    report.status.channels = {{"fast", {{"last_segment", asked}}}, {"slow", {{"last_segment", slow}}}};
  });
  EXPECT_EQ(error_of(orders.restart_in_turn(named("origin-0"))), "no error");
  EXPECT_EQ(slow, 2);
}

TEST_F(Waiting, NotForAChannelThatHasEndedStalledOrNotBegunNorForTheNumbersOfAnEarlierEvent) {
  int asked = 0;
  Orders orders = with([&](NodeReport& report) {
    asked += static_cast<int>(ordered_.size());
    if (asked > 10) throw std::runtime_error("it still waits");
    report.status.channels = {{"over", {{"last_segment", 7}, {"ended", 1}}},
                              {"idle", {{"last_segment", 7}, {"stalled", asked > 3 ? 1 : 0}}},
                              {"empty", {{"ended", 0}}},
                              {"renewed", {{"last_segment", asked < 3 ? 500 : asked}}}};
  });
  EXPECT_EQ(error_of(orders.restart_in_turn(named("origin-0"))), "no error");
}

TEST_F(Waiting, ARestartedOriginIsNotBackWhileAnotherHasAnUploadFromBefore) {
  int asked = 0;
  Orders orders = with([&](NodeReport& report) {
    if (report.name != "origin-2") return;
    asked += static_cast<int>(ordered_.size());
    report.status.figures["oldest_upload_seconds"] = asked < 4 ? 1000 : 0;
  });
  EXPECT_EQ(error_of(orders.restart_in_turn(named("origin-0"))), "no error");
  EXPECT_EQ(asked, 4);
}

TEST_F(Waiting, AnOriginThatSharesNoLevelMustBeRestartedBeforeAnyOtherNode) {
  Orders orders = with([&](NodeReport& report) {
    if (!ordered_.empty()) return;
    if (report.name == "origin-2") report.newest_level = 0;
    if (report.name != "origin-0" && report.name != "origin-1") return;
    report.waiting_for = "origin-2";
    report.status.hindrances.push_back({Hindrance::Kind::kAwaitsPeer, "origin-2"});
  });
  ASSERT_THAT(error_of(orders.restart_in_turn(named("shield-0"))),
              HasSubstr("`tidewave restart origin-2` first"));
  EXPECT_THAT(ordered_, testing::IsEmpty());
  EXPECT_EQ(error_of(orders.restart_in_turn(named("origin-2"))), "no error");
}

TEST_F(Waiting, AnOriginThatTheOtherTwoDoWithoutHoldsUpNoRestart) {
  Orders orders = with([&](NodeReport& report) {
    if (report.name != "origin-2") return;
    report.newest_level = 0;
    report.waiting_for = "the other origins";
  });
  for (const char* name : {"edge-0", "shield-0"})
    EXPECT_EQ(error_of(orders.restart_in_turn(named(name))), "no error");
  EXPECT_THAT(ordered_, testing::IsSupersetOf({"edge-0", "shield-0"}));
}

TEST_F(Waiting, NothingIsRestartedOnAProgramThatDoesNotSpeakTheLevel) {
  for (const Level level : {Level{0}, kLevel + 1}) {
    Orders orders = with([&](NodeReport& report) { report.level = report.newest_level = level; });
    EXPECT_THAT(error_of(orders.restart_in_turn(cluster_.all())),
                HasSubstr("nothing was restarted, as version"));
    EXPECT_THAT(ordered_, testing::IsEmpty());
  }
}

TEST_F(Waiting, ANewerProgramIsRolledBackWhileTheLevelHasNotRisen) {
  Orders orders = with([&](NodeReport& report) {
    report.version = "9.0.0";
    report.level = kLevel;
    report.newest_level = kLevel + 1;
  });
  EXPECT_EQ(error_of(orders.restart_in_turn(named("origin-0"))), "no error");
  EXPECT_THAT(ordered_, testing::ElementsAre("origin-0"));
}

TEST_F(Waiting, TheLevelStaysWhileANodeRunsTheOldProgram) {
  Orders orders = with([&](NodeReport& report) {
    report.level = kLevel - 1;
    if (report.name == "edge-1") report.newest_level = kLevel - 1;
  });
  EXPECT_THAT(error_of(upgrade(orders, cluster_, {.finishes = true, .left_behind = named("edge-1")})),
              HasSubstr("still runs on edge-1:"));
  EXPECT_THAT(ordered_, testing::IsEmpty());
}

TEST_F(Waiting, TheLevelRisesOnlyWhenTheUpgradeIsFinished) {
  Orders orders = with([&](NodeReport& report) { report.level = ordered_.empty() ? kLevel - 1 : kLevel; });
  EXPECT_EQ(error_of(upgrade(orders, cluster_, {})), "no error");
  EXPECT_THAT(ordered_, testing::IsEmpty());
  for (int repeat = 0; repeat < 2; ++repeat)
    EXPECT_EQ(error_of(upgrade(orders, cluster_, {.finishes = true})), "no error");
  EXPECT_THAT(ordered_, testing::ElementsAre("origin-0"));
}

TEST_F(Waiting, AClusterWithNoEntryCommitsItsLevelBeforeItRollsForward) {
  Orders orders = with([&](NodeReport& report) {
    report.level = report.newest_level = kLevel - 1;
    report.status.figures["position"] = 0;
  });
  EXPECT_EQ(error_of(orders.restart_in_turn(named("edge-0"))), "no error");
  EXPECT_THAT(ordered_, testing::ElementsAre("origin-0", "edge-0"));
}

TEST_F(Waiting, NoRollBackBeginsWhileASettingIsInForceThatThisProgramLacks) {
  std::filesystem::create_directories(config::host_folders(cluster_));
  const timeline::Editions editions{
      .last = std::make_shared<timeline::Edition>(timeline::Edition{
          .text = Bytes(std::string(cluster_.text.view()) + "\n[channels.final]\nholograms = true\n")})};
  Orders orders = with([](NodeReport& report) { report.newest_level = kLevel + 1; },
                       [&](const Command& command) {
                         EXPECT_EQ(command.name, "read-editions");
                         return to_base64(codec::encode(editions));
                       });
  EXPECT_THAT(error_of(orders.restart_in_turn(named("edge-0"))),
              testing::ContainsRegex("nothing was restarted.*cannot read the settings in force.*holograms"));
}

TEST_F(Waiting, NoUpgradeBeginsThatWouldCloseAChannel) {
  const auto error_with_a_paid_table = [&] {
    cluster_.channels["final"] = {{"require_entry", true}};
    Orders orders = with([](NodeReport& report) {
      report.level = report.newest_level = kLevel - 1;
      report.status.channels["news"]["ended"] = 1;
    });
    return error_of(orders.restart_in_turn(named("edge-0")));
  };
  EXPECT_THAT(error_with_a_paid_table(),
              testing::ContainsRegex("nothing was restarted.*close the channel news"));
  EXPECT_THAT(ordered_, testing::IsEmpty());
  cluster_.channel_defaults["require_entry"] = false;
  EXPECT_EQ(error_with_a_paid_table(), "no error");
}

TEST_F(Waiting, OnlyNewSettingsWaitForTheLevel) {
  const auto error_with = [&](const std::string& more, Level level = kLevel - 1) {
    const std::string text = std::string(cluster_.text.view()) + "\n" + more + "\n";
    return error_of(config::check_file_at_level({.file = "file", .text = Bytes(text)}, level));
  };
  const std::string router = "[[node]]\nrole = 'router'\n";
  for (const std::string& old : {router + "loops = 1"s, "[[node]]\nrole = 'edge'\nasn_database = 'a'"s,
                                 "[channels.reserve]\nrequire_entry = true"s, "[sites.asns]\noverflow = []"s})
    EXPECT_EQ(error_with(old), "no error");
  for (const std::string& added : {router + "session_log = 'a'", "[channels.final]\r\nscents = '5%'"s,
                                   "[sites]\nnorth = {moons = [1]}"s, "[holograms]"s}) {
    EXPECT_THAT(error_with(added), testing::ContainsRegex("^file:[1-9][0-9]+: `[a-z_]+` needs level"));
    EXPECT_EQ(error_with(added, kLevel), "no error");
  }
  const config::Values added = {{"scents", true}};
  EXPECT_THAT(error_of(config::check_channel_at_level(added, kLevel - 1)), HasSubstr("`scents` needs level"));
  EXPECT_EQ(error_of(config::check_channel_at_level(added, kLevel)), "no error");
}

TEST_F(Waiting, ANodeMustSayThatItServesTheNewCertificate) {
  for (const std::string certificate : {"", "another", "checksum"}) {
    Orders orders = with([&](NodeReport& report) {
      report.certificate = certificate;
      report.edition = 8;
      report.revision = cluster_.revision;
      report.keys_revision = keys_revision(cluster_, config::Role::kEdge);
    });
    EXPECT_EQ(report_spread(orders, cluster_, named("edge-0"), 7, "checksum").has_value(),
              certificate == "checksum");
  }
}

TEST_F(Waiting, AFileTooLargeToAskAnEdgeAboutWaitsUntilAnOriginRunsItsProgram) {
  cluster_.text = Bytes(std::string(cluster_.text.view()) + std::string(64 << 10, '\n'));
  for (const bool origin_is_old : {false, true}) {
    const auto describe = [&](NodeReport& report) {
      if (report.name == "edge-1" || (origin_is_old && report.name == "origin-2")) report.version = "0.1.0";
    };
    Orders orders = with(describe, [](const Command&) { return ""; });
    EXPECT_THAT(error_of(orders.can_apply(cluster_.all())),
                HasSubstr(origin_is_old ? "no error" : "version 0.1.0 on edge-1 could not be asked"));
  }
}

TEST_F(Waiting, GoesOnPastItsLimitWhileAnOriginGainsCopies) {
  int missing = 7;
  Orders orders = with([&](NodeReport& report) { report.status.figures["copies_missing"] = --missing; });
  EXPECT_EQ(error_of(orders.await(named("origin-0"), 500ms, is_healthy)), "no error");
}

TEST_F(Waiting, EndsIfTheCountWaversOrSomethingElseIsAmiss) {
  int asked = 0;
  Orders wavering =
      with([&](NodeReport& report) { report.status.figures["copies_missing"] = 5 + ++asked % 3; });
  EXPECT_EQ(error_of(wavering.await(named("origin-0"), 100ms, is_healthy)),
            "origin-0: still lacks copies of segments");

  int missing = 100;
  Orders unready = with([&](NodeReport& report) {
    report.waiting_for = "alone";
    report.status.figures["copies_missing"] = --missing;
  });
  EXPECT_EQ(error_of(unready.await(named("origin-0"), 100ms, is_healthy)), "origin-0: not ready: alone");
  EXPECT_GE(missing, 98);
}

using AskingFirst = Waiting;

TEST_F(AskingFirst, AnEdgeKeepsItsOnlyShieldUnlessItLeavesTooOrThatIsNotReady) {
  std::string trouble;
  Orders orders = with(
      [&](NodeReport& report) { report.waiting_for = report.name == "shield-0" ? trouble : ""; },
      [](const Command& trial) { return trial.arguments.contains("shield-0") ? "reached" : "unreached"; });
  EXPECT_THAT(error_of(orders.can_do_without(named("shield-0"), Role::kShield)), HasSubstr("can reach no"));
  EXPECT_TRUE(orders.can_do_without(must(select_nodes(cluster_, {"shield-0", "edge"})), Role::kShield));
  trouble = "cut off";
  EXPECT_TRUE(orders.can_do_without(named("shield-0"), Role::kShield));
}

TEST_F(AskingFirst, AJoinedEdgeJudgesTheOperatorsFile) {
  const config::NodeConfig joined{.name = "joined", .role = Role::kEdge, .joined_cell = 0};
  Orders orders = with([](NodeReport&) {},
                       [](const Command& check) { return check.arguments.contains("file") ? "bad" : ""; });
  EXPECT_THAT(error_of(orders.reload({&joined}, {}, Orders::Refusal::kStopsAll)),
              HasSubstr("no node was reloaded. joined: bad"));
}

using Confirming = Waiting;

TEST_F(Confirming, AnEdgeOfAnotherHistoryDoesNotCountThoughItIsFurtherAhead) {
  Orders orders = with([](NodeReport& report) {
    const bool is_forked = report.name == "edge-0";
    report.status.figures = {{"position", is_forked ? 90 : 50},
                             {"refresh_age_seconds", is_forked ? 3600 : 0}};
  });
  testing::internal::CaptureStdout();
  confirm_at_edges(orders, cluster_, "match");
  EXPECT_THAT(testing::internal::GetCapturedStdout(), HasSubstr("Not confirmed by edge-0."));
}

TEST_F(Confirming, TheTimeNamedAllowsForALeaseThatWasLoweredDuringTheCut) {
  Orders orders = with(
      [](NodeReport& report) {
        if (report.name != "edge-0") report.status.figures = {{"position", 50}, {"refresh_age_seconds", 0}};
      },
      [](const Command& asked) {
        return asked.name == "longest-lease" && asked.arguments.at("channel") == "match" ? "1800" : "0";
      });
  const std::string before = must(config::read_file(cluster_.file));
  ASSERT_TRUE(config::write_file(cluster_.file, before + "\n[channels.match]\nlease = \"10s\"\n"));
  cluster_ = must(config::load(cluster_.file));
  const std::time_t cut = std::time(nullptr);
  testing::internal::CaptureStdout();
  confirm_at_edges(orders, cluster_, "match");
  const std::string said = testing::internal::GetCapturedStdout();
  std::tm named{};
  ASSERT_TRUE(strptime(said.substr(said.rfind("by ")).c_str(), "by %F %T", &named) != nullptr) << said;
  EXPECT_THAT(timegm(&named) - cut, testing::AllOf(testing::Ge(30min / 1s), testing::Le(31min / 1s)));
}

using Listening = Waiting;

TEST_F(Listening, NothingIsRestartedIfAShieldOrOriginWouldListenWhereNoNodeCalls) {
  const auto restart = [&](const char* name, const char* host, const char* listen) {
    config::NodeConfig& node = *std::ranges::find(cluster_.nodes, name, &config::NodeConfig::name);
    node.host = host;
    node.settings["listen"] = listen;
    return error_of(with([](NodeReport&) {}).restart_in_turn({&node}));
  };
  for (const auto& [host, listen] : {std::pair{"127.0.0.1", "192.0.2.1"},
                                     {"127.0.0.1", "127.0.0.2"},
                                     {"localhost", "192.0.2.1"},
                                     {"192.0.2.1", "127.0.0.1"},
                                     {"::1", "2001:db8::1"}}) {
    for (const char* name : {"origin-0", "shield-0"})
      EXPECT_THAT(restart(name, host, listen), HasSubstr("but listens on")) << host << " " << listen;
  }
  EXPECT_THAT(ordered_, testing::IsEmpty());

  for (const auto& [host, listen] : {std::pair{"127.0.0.1", "0.0.0.0"},
                                     {"127.0.0.1", "::"},
                                     {"::1", "0::1"},
                                     {"localhost", "127.0.0.1"},
                                     {"own-name", "127.0.1.1"},
                                     {"198.51.100.1", "192.0.2.1"}})
    EXPECT_EQ(restart("shield-0", host, listen), "no error") << host << " " << listen;
  EXPECT_EQ(restart("edge-0", "127.0.0.1", "192.0.2.1"), "no error");
  cluster_.nodes[0].advertise = Address{"192.0.2.1", 9002};
  EXPECT_EQ(restart("origin-0", "127.0.0.1", "192.0.2.1"), "no error");
}

}  // namespace
}  // namespace tidewave::ops
