// Nodes that follow the editions of real origins in a simulated world, each with a real folder.
#include "node/edition_follower.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/text.h"
#include "config/editions.h"
#include "config/files.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "support/origin_trio.h"

namespace tidewave::node {
namespace {

namespace fs = std::filesystem;

class Following : public testing::Test {
 protected:
  // It has the timeline of one origin, and shares that one's fate.
  struct Follower {
    Follower(sim::Host& host, const fs::path& file, const timeline::State& state)
        : state(&state),
          in_force(config::load(file).value()),
          editions({host, in_force, [this]() -> const timeline::State& { return *this->state; },
                    [this](Result<config::Cluster> loaded, bool /*is_applied*/) -> Result<> {
                      if (!loaded || refuses) return fail(loaded ? Error{"it refuses"} : loaded.error());
                      in_force = *std::move(loaded);
                      taken.push_back(label());
                      return {};
                    },
                    [this](const Result<config::Cluster>& parsed, const timeline::Edition& edition) {
                      obeyed.push_back(parsed ? static_cast<int>(edition.number) : -1);
                    },
                    Role::kEdge}) {
      editions.start(file, last_edition(in_force).number);
    }

    int label() const { return std::stoi(std::string(in_force.text.view().substr(2, 9))); }
    NodeReport report() const {
      NodeReport report;
      editions.add_to(report);
      return report;
    }

    const timeline::State* state;
    config::Cluster in_force;
    bool refuses = false;
    std::vector<int> taken;
    std::vector<int> obeyed;  // Those whose access rules it got alone, or -1 if it could not read them.
    EditionFollower editions;
  };

  void SetUp() override {
    config::NodeKeys keys;
    cluster.file = root / "operator/cluster.toml";
    cluster.admin_key = config::PublicKey::of(admin_token);
    cluster.ingest_token = {Digest::of("ingest")};
    for (const Role role : config::kRoles) cluster.settings.try_emplace(role);
    for (const Role role : {Role::kOrigin, Role::kOrigin, Role::kOrigin, Role::kShield, Role::kEdge}) {
      const std::string name = fmt::format("{}{}", to_string(role), cluster.nodes.size());
      cluster.nodes.push_back({.name = name,
                               .role = role,
                               .host = name,
                               .site = role == Role::kEdge ? "pier" : "",
                               .port = 1,
                               .peer_port = static_cast<std::uint16_t>(role == Role::kOrigin ? 2 : 0),
                               .admin_port = 3,
                               .data_dir = role == Role::kOrigin ? "data" : "",
                               .public_key = keys.add()});
    }
    ASSERT_TRUE(save(cluster) && keys.write(cluster));
    text = config::read_file(cluster.file).value();
    write(secret_path(cluster, config::secret::kAdminToken), admin_token);
    write(secret_path(cluster, config::secret::kEntryKeys), config::make_secret());
    for (const config::NodeConfig& node : cluster.nodes) {
      ASSERT_TRUE(keys.write(root / node.host / "secrets/node.keys", {&node}));
      write(file_of(node.host), labelled(0));
    }
    for (std::size_t at = 0; at < origin::kOrigins; ++at) trio.start(at);
    trio.world.run_for(3s);
  }

  void TearDown() override { fs::remove_all(root); }

  static void write(const fs::path& path, std::string_view content) {
    ASSERT_TRUE(config::write_file(path, content));
  }
  fs::path file_of(const std::string& host) const { return root / host / "cluster.toml"; }
  std::string labelled(int label) const { return fmt::format("# {}\n{}", label, text); }
  static std::string session_key(int label) { return fmt::format("{:064}", label); }

  timeline::Edition edition(int label) {
    write(cluster.file, labelled(label));
    write(secret_path(cluster, config::secret::kSessionKeys), session_key(label));
    return sign_edition(config::load(cluster.file).value(), label).value();
  }

  // With no check of its signature.
  void commit(const timeline::Edition& edition, std::size_t at = 0, Duration wait = 1s) {
    const timeline::ChangeMembership change{timeline::PutEdition{edition}};
    trio.origin(at).command({"membership", {{"change", to_base64(codec::encode(change))}}},
                            [](const auto&) {});
    trio.world.run_for(wait);
  }

  Follower& start(const std::string& host, std::size_t at = 0) {
    return followers.emplace_back(trio.host(at), file_of(host), trio.origin(at).state());
  }

  void reload(Follower& one) {
    bool is_done = false;
    one.editions.reload([&](const Result<>&) { is_done = true; });
    ASSERT_TRUE(trio.world.run_until([&] { return is_done; }, 1s));
  }

  const fs::path root = fs::path(testing::TempDir()) / config::make_secret();
  const std::string admin_token = config::make_secret();
  config::Cluster cluster{.id = "harbor"};
  std::string text;
  origin::Trio trio;
  std::deque<Follower> followers;
};

// Whether origins are set aside. One that is must be taken back before the next may fail.
class FollowingInTurn : public Following, public testing::WithParamInterface<bool> {
 protected:
  FollowingInTurn() {
    if (!GetParam()) trio.settings.set_aside_after = 0s;
  }
};
INSTANTIATE_TEST_SUITE_P(SetAsideOrNot, FollowingInTurn, testing::Bool());

TEST_P(FollowingInTurn, NodesThatAreCutOffInTurnEndOnTheLastEditionAndNeverGoBack) {
  for (std::size_t at = 0; at < origin::kOrigins; ++at) start(fmt::format("origin{}", at), at);
  constexpr int kLast = 18;
  for (int label = 1; label <= kLast; ++label) {
    const std::size_t away = (label / 3) % origin::kOrigins;
    const std::size_t asked = (away + 1) % origin::kOrigins;
    trio.world.heal();
    const auto is_back = [&] { return trio.origin((away + 2) % origin::kOrigins).ready().has_value(); };
    if (GetParam() && label % 3 == 0) {
      ASSERT_TRUE(trio.world.run_until(is_back, 1s));
    }
    for (const std::size_t other : {asked, (away + 2) % origin::kOrigins})
      trio.world.cut_both_ways(trio.host(away), trio.host(other));
    trio.world.run_for(5s);
    followers[away].editions.reload([](const auto&) {});
    commit(edition(label), asked);
    EXPECT_EQ(followers[asked].label(), label);
    EXPECT_LT(followers[away].label(), label);
  }
  trio.world.heal();
  trio.world.run_for(5s);
  for (const Follower& one : followers) {
    EXPECT_EQ(one.label(), kLast);
    EXPECT_EQ(one.report().edition, kLast);
    EXPECT_TRUE(std::ranges::is_sorted(one.taken));
  }
}

TEST_F(Following, ANodeThatWasDownIsNotReadyUntilItHasTheEdition) {
  commit(edition(1));
  Follower& edge = start("edge4");
  EXPECT_FALSE(edge.editions.ready());
  trio.world.run_for(100ms);
  EXPECT_TRUE(edge.editions.ready());
  EXPECT_EQ(edge.label(), 1);
}

TEST_F(Following, OnlyAnEdgesHostCanReadTheEdgesKeys) {
  const Follower& edge = start("edge4");
  const Follower& shield = start("shield3");
  const timeline::Edition first = edition(1);
  commit(first);
  EXPECT_EQ(read_secret(edge.in_force, config::secret::kSessionKeys), session_key(1));
  EXPECT_EQ(shield.label(), 1);
  EXPECT_FALSE(exists(secret_path(shield.in_force, config::secret::kSessionKeys)));
  EXPECT_THAT(first.parcel_keys, testing::ElementsAre(testing::Key("edge4")));
  EXPECT_THAT(codec::encode(first), testing::Not(testing::HasSubstr(session_key(1))));

  // As `tidewave rekey` does after a theft.
  config::NodeKeys keys = config::NodeKeys::read(cluster).value();
  text.replace(text.find(cluster.nodes.back().public_key->hex()), 64, keys.add().hex());
  ASSERT_TRUE(keys.write(cluster));
  commit(edition(2));
  EXPECT_EQ(read_secret(edge.in_force, config::secret::kSessionKeys), session_key(1));
}

TEST_F(Following, AFalseOrOldTimelineChangesNothing) {
  Follower& edge = start("edge4");
  commit(edition(1));
  const timeline::State old = trio.origin(0).state();
  commit(edition(2));
  timeline::Edition altered = edition(3);
  altered.text = Bytes(labelled(4));
  commit(altered);
  commit(config::signed_with(edition(5), "a thief's token"));
  edge.state = &old;
  reload(edge);
  EXPECT_THAT(edge.taken, testing::ElementsAre(1, 2, 2));
  EXPECT_EQ(config::read_file(file_of("edge4")), labelled(2));
}

TEST_F(Following, OfACopyByHandAndAnAppliedEditionTheLaterWins) {
  Follower& edge = start("edge4");
  const auto copy_export = [&](int label) {
    write(file_of("edge4"), labelled(label));
    write(
        root / "edge4/edition",
        config::EditionName{static_cast<std::uint64_t>(label), config::revision_of(labelled(label))}.line());
    reload(edge);
  };
  commit(edition(2));
  copy_export(1);
  EXPECT_EQ(edge.label(), 2);
  copy_export(4);
  commit(edition(3));
  EXPECT_EQ(edge.label(), 4);
  commit(edition(5));
  EXPECT_EQ(edge.label(), 5);
}

TEST_F(Following, AnEditOnTheHostIsReportedAndKeptWhenTheNextEditionReplacesIt) {
  Follower& edge = start("edge4");
  commit(edition(1));
  EXPECT_THAT(edge.report().status.problems, testing::IsEmpty());
  write(file_of("edge4"), labelled(99));
  reload(edge);
  EXPECT_EQ(edge.label(), 99);
  EXPECT_EQ(edge.report().status.problems.size(), 1);
  commit(edition(2));
  EXPECT_EQ(edge.label(), 2);
  EXPECT_EQ(config::read_file(root / "edge4" / config::kReplacedFile), labelled(99));
}

TEST_F(Following, ANodeThatRefusesAnEditionSaysSoAndTriesAgain) {
  Follower& edge = start("edge4");
  edge.refuses = true;
  commit(edition(1));
  EXPECT_EQ(edge.report().edition_error, "it refuses");
  EXPECT_EQ(edge.report().status.problems.size(), 1);
  EXPECT_TRUE(edge.editions.ready());
  EXPECT_THAT(edge.obeyed, testing::ElementsAre(1));
  edge.refuses = false;
  trio.world.run_for(6s);
  EXPECT_EQ(edge.label(), 1);
  EXPECT_EQ(edge.report().edition_error, "");
}

TEST_F(Following, ANodeThatCannotReadAnEditionIsToldSo) {
  Follower& edge = start("edge4");
  timeline::Edition unreadable = edition(1);
  unreadable.text = Bytes("a_later_setting = true");
  commit(config::signed_with(unreadable, admin_token));
  EXPECT_THAT(edge.obeyed, testing::ElementsAre(-1));
}

TEST_F(Following, ADraftThatACrashHasLeftIsNoObstacle) {
  const Follower& edge = start("edge4");
  write(fmt::format("{}.{}.new", file_of("edge4").string(), getpid()), "half");
  commit(edition(1));
  EXPECT_EQ(edge.report().edition, 1);
}

TEST_F(Following, AnEditionThatCannotBeWrittenWholeChangesNoFile) {
  const Follower& edge = start("edge4");
  commit(edition(1));
  fs::create_directory(fmt::format("{}.{}.new", file_of("edge4").string(), getpid()));
  commit(edition(2));
  EXPECT_THAT(edge.report().edition_error, testing::HasSubstr("cluster.toml: cannot be written"));
  EXPECT_EQ(config::read_secret({.file = file_of("edge4")}, config::secret::kSessionKeys), session_key(1));
}

TEST_F(Following, ANodeThatCannotWriteAnEditionObeysItsSettingsAndSaysThatItLacksIt) {
  const Follower& edge = start("edge4");
  commit(edition(1));
  const fs::path in_the_way = fmt::format("{}.{}.new", file_of("edge4").string(), getpid());
  fs::create_directories(in_the_way / "full");
  commit(edition(2), 0, 20s);
  commit(edition(3), 0, 20s);
  EXPECT_THAT(edge.taken, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(read_secret(edge.in_force, config::secret::kSessionKeys), session_key(3));
  EXPECT_EQ(edge.report().edition, 1);
  EXPECT_THAT(edge.report().edition_error, testing::HasSubstr("cannot be written"));
  fs::remove_all(in_the_way);
  trio.world.run_for(6s);
  EXPECT_EQ(edge.report().edition, 3);
  EXPECT_EQ(read_secret(edge.in_force, config::secret::kSessionKeys), session_key(3));
}

TEST_F(Following, ANodeThatRunsFromTheOperatorsFolderNeitherWritesItNorTakesAnUnfinishedEdit) {
  write(cluster.file, labelled(0));
  Follower& node = start("operator");
  const timeline::Edition first = edition(1);
  write(cluster.file, labelled(99));
  commit(first);
  EXPECT_EQ(node.label(), 0);
  EXPECT_EQ(config::read_file(cluster.file), labelled(99));
  EXPECT_THAT(node.report().edition_error, testing::HasSubstr("is not the file that was applied"));
  commit(edition(2));
  EXPECT_EQ(node.label(), 2);
}

}  // namespace
}  // namespace tidewave::node
