// Edges that join by themselves, through the real origins, shields and edges in a simulated world.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/text.h"
#include "config/joined_edges.h"
#include "edge/edge.h"
#include "node/join/client.h"
#include "node/join/servers.h"
#include "support/known_issue.h"
#include "support/origin_trio.h"

namespace tidewave::node {
namespace {

using origin::Trio;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Joining : public testing::Test {
 protected:
  static constexpr Duration kLease = 10s;

  struct RunningShield {
    RunningShield(sim::Host& host, const config::Cluster& first)
        : host(host),
          cluster(first),
          shield(host, host, metrics, cluster.fleet(), host.name(), {}),
          joins(host, host, cluster, host.name(), shield, shield, [this] { return folder; }) {
      host.identity = {host.name(), Role::kShield};
      joins.set_file("the file");
      host.serve(80, joins);
    }

    // A file's text is also its revision.
    void reload(const std::string& file, std::uint64_t key_rotations = 0, std::uint64_t edition = 0) {
      copy_in(file, key_rotations);
      joins.set_file(file, key_rotations, edition);
      cluster.revision = file;
    }

    void copy_in(const std::string& file, std::uint64_t key_rotations = 0) {
      folder = {Bytes(file), file, key_rotations};
    }

    sim::Host& host;
    config::Cluster cluster;
    metrics::Registry metrics;
    shield::Shield shield;
    ShieldJoins::Folder folder;
    ShieldJoins joins;
  };
  struct Newcomer {
    explicit Newcomer(sim::Host& host) : host(host) { host.address = IpAddress::parse(host.name()).value(); }

    sim::Host& host;
    JoinRequest request{"first", "", {.port = 80, .peer_port = 81, .admin_port = 82}};
    std::string token = "token";
    std::string secret = host.name();
    JoinClient client{host, host};
    std::optional<tl::expected<Welcome, JoinFailure>> answer;
    metrics::Registry metrics;
    std::unique_ptr<edge::Edge> edge;
  };

  void SetUp() override {
    for (const Role role : config::kRoles) cluster.settings.try_emplace(role);
    for (const Member& origin : trio.fleet.origins)
      cluster.nodes.push_back(
          {.name = origin.name, .role = Role::kOrigin, .host = origin.name, .peer_port = Trio::kPeerPort});
    for (const std::string name : {"shield-0", "shield-1"})
      cluster.nodes.push_back({.name = name, .role = Role::kShield, .host = name, .port = 80});
    cluster.nodes.push_back({.name = "edge-0", .host = "10.0.0.200", .site = "pier", .port = 81});
    trio.fleet = cluster.fleet();
    for (const Member& shield : trio.fleet.shields)
      shields.emplace_back(trio.world.add_host(shield.name), cluster);
    for (std::size_t at = 0; at < origin::kOrigins; ++at) start_origin(at);
    follow_membership();
    trio.world.run_for(3s);
    invite("first");
  }

  void start_origin(std::size_t at) {
    trio.start(at);
    followed.erase(&trio.host(at));
    trio.host(at).serve(Trio::kPeerPort, origin_joins[at].emplace(trio.host(at), cluster, trio.origin(at)));
  }

  // As each node's process does.
  void follow_membership() {
    timer = trio.client.after(250ms, [this] { follow_membership(); });
    const auto follow = [&](const sim::Host& host, const timeline::State& state, const auto& reconfigure) {
      if (!host.running() || host.paused() || followed[&host] == state.membership()) return;
      reconfigure(fleet_with(*(followed[&host] = state.membership())));
    };
    for (std::size_t at = 0; at < origin::kOrigins; ++at) {
      follow(trio.host(at), trio.origin(at).state(),
             [&](const Fleet& fleet) { trio.origin(at).reconfigure(fleet, trio.settings); });
    }
    for (RunningShield& one : shields)
      follow(one.host, one.shield.state(), [&](const Fleet& fleet) { one.shield.reconfigure(fleet, {}); });
    for (Newcomer& one : newcomers) {
      if (!one.edge || one.edge->state().membership()->edge("pier", one.host.identity->name) == nullptr)
        continue;
      follow(one.host, one.edge->state(),
             [&](const Fleet& fleet) { one.edge->reconfigure(fleet, configuration_of(one)); });
    }
  }

  Fleet fleet_with(const timeline::Membership& membership) const {
    config::Cluster whole = cluster;
    set_joined_edges(whole, membership);
    return whole.fleet();
  }

  static edge::Configuration configuration_of(const Newcomer& one) {
    return {.name = one.host.identity->name, .site = "pier", .keys = {{"session key"}}};
  }

  void order(const timeline::ChangeMembership& change) {
    Result<std::string> outcome = fail("no answer");
    trio.origin(0).command({"membership", {{"change", to_base64(codec::encode(change))}}},
                           [&](Result<std::string> given) { outcome = std::move(given); });
    trio.world.run_for(1s);
    ASSERT_TRUE(outcome) << outcome.error().message;
  }

  void invite(const std::string& id, std::uint32_t max_edges = 300, Duration expires = 1h) {
    order({timeline::Invitation{.id = id,
                                .site = "pier",
                                .key = config::PublicKey::of("token").hex(),
                                .admin_key = cluster.admin_key.hex(),
                                .expires = trio.client.wall_time() + expires,
                                .max_edges = max_edges,
                                .networks = "10.1.0.0/16,10.0.0.0/24",
                                .lease = kLease,
                                .files = Bytes("keys")}});
  }

  Newcomer& machine(const std::string& address, const std::string& invitation = "first") {
    Newcomer& one = newcomers.emplace_back(trio.world.add_host(address));
    one.request.invitation = invitation;
    return one;
  }

  void restart_with(RunningShield& one, const std::string& file, std::uint64_t edition = 0) {
    std::destroy_at(&one.joins);
    std::construct_at(&one.joins, one.host, one.host, one.cluster, one.host.name(), one.shield, one.shield,
                      [&one] { return one.folder; });
    one.reload(file, 0, edition);
    trio.world.run_for(2s);
  }

  static void ask(Newcomer& one, Duration limit = 60s) {
    one.answer.reset();
    one.request.key = config::PublicKey::of(one.secret).hex();
    one.client.ask({{"shield-0", 80}, {"shield-1", 80}}, sign_join(one.request, one.token, one.secret), limit,
                   [&one](const auto& answer) { one.answer = answer; });
  }

  // Gives "welcome", or why not.
  std::string outcome_of(Newcomer& one) {
    trio.world.run_until([&] { return one.answer.has_value(); }, 2min);
    return one.answer.value() ? "welcome" : one.answer->error().message;
  }

  std::string join(Newcomer& one) {
    ask(one);
    return outcome_of(one);
  }

  // The file and the keys that a starting edge gets from that shield, or why none.
  std::string given_by(const std::string& shield, const std::string& its_file = "") {
    Newcomer& one = newcomers.empty() ? machine("10.0.0.1") : newcomers.front();
    one.answer.reset();
    one.request.key = config::PublicKey::of(one.secret).hex();
    SignedJoin request = sign_join(one.request, one.token, one.secret);
    request.revision = its_file;
    one.client.ask({{shield, 80}}, request, 3s, [&one](const auto& answer) { one.answer = answer; });
    if (std::string outcome = outcome_of(one); outcome != "welcome") return outcome;
    const Welcome& welcome = one.answer.value().value();
    return fmt::format("{}, {}", welcome.cluster_toml.view(), welcome.invitation.files.view());
  }

  void start_edge(Newcomer& one) {
    const Welcome& welcome = one.answer.value().value();
    timeline::Membership own;
    ASSERT_TRUE(own.apply({welcome.invitation}) && own.apply({welcome.edge}));
    one.host.identity = {welcome.edge.name, Role::kEdge, "pier"};
    one.edge = edge::Edge::start({{&one.host}, one.host, {one.host, one.host}}, fleet_with(own),
                                 configuration_of(one), one.metrics);
    one.host.serve(80, one.edge->worker(0));
    one.host.serve(81, one.edge->peer_handler());
  }

  Newcomer& running_edge(const std::string& address, const std::string& invitation = "first") {
    Newcomer& one = machine(address, invitation);
    EXPECT_EQ(join(one), "welcome");
    start_edge(one);
    return one;
  }

  std::vector<std::string> members(std::size_t at = 0) {
    std::vector<std::string> hosts;
    for (const Member& edge : fleet_with(*trio.origin(at).state().membership()).edges) {
      if (edge.joined_cell) hosts.push_back(edge.address.host);
    }
    return hosts;
  }

  Trio trio;
  config::Cluster cluster{.revision = "1", .id = "harbor", .admin_key = config::PublicKey::of("admin")};
  std::array<std::optional<OriginJoins>, origin::kOrigins> origin_joins;
  std::deque<RunningShield> shields;
  std::deque<Newcomer> newcomers;
  std::map<const sim::Host*, std::shared_ptr<const timeline::Membership>> followed;
  Handle timer;
};

TEST_F(Joining, AnEdgeGetsItsFilesAndServesWithTheLeaderAndAShieldDead) {
  trio.host(trio.leader()).cut_power();
  shields[0].host.cut_power();
  const Duration began = trio.world.elapsed();
  const Newcomer& one = running_edge("10.0.0.1");
  EXPECT_EQ(one.answer->value().edge.name, "pier-10-0-0-1-80");
  EXPECT_EQ(one.answer->value().cluster_toml.view(), "the file");
  EXPECT_EQ(one.answer->value().invitation.files.view(), "keys");
  EXPECT_TRUE(trio.world.run_until([&] { return one.edge->ready().has_value(); }, 1min));
  EXPECT_LT(trio.world.elapsed() - began, 30s);
}

TEST_F(Joining, ThreeHundredAtOnceServeWithinAMinuteAndFormCells) {
  for (int nth = 0; nth < 300; ++nth) ask(machine(fmt::format("10.1.{}.{}", nth / 100, nth % 100)));
  const Duration began = trio.world.elapsed();
  for (bool has_settled = false; !has_settled;) {
    ASSERT_LT(trio.world.elapsed() - began, 1min);
    trio.world.run_for(100ms);
    double relays = 0;
    has_settled = true;
    for (Newcomer& one : newcomers) {
      if (one.answer && !one.edge) start_edge(one);
      has_settled &= one.edge && one.edge->ready();
      relays += one.metrics.total("tidewave_edge_relay");
    }
    has_settled &= relays == 2 * 9;
  }
  RecordProperty("virtual_ms", static_cast<int>((trio.world.elapsed() - began) / 1ms));
  EXPECT_EQ(members().size(), 300);
}

TEST_F(Joining, RenewingAddsNothingToTheLogAndOnlyTheSilentLeave) {
  for (int nth = 1; nth <= 5; ++nth) running_edge(fmt::format("10.0.0.{}", nth));
  trio.world.run_for(1s);
  const timeline::Position position = trio.origin(0).state().position();
  trio.world.run_for(3 * kLease);
  EXPECT_EQ(join(newcomers[2]), "welcome");
  EXPECT_EQ(trio.origin(0).state().position(), position);

  // The cell's two relays, through which the others have been heard.
  EXPECT_EQ(newcomers[4].metrics.total("tidewave_edge_relay"), 0);
  newcomers[0].host.cut_power();
  newcomers[1].host.cut_power();
  trio.world.run_for(kLease - 1s);
  EXPECT_EQ(members().size(), 5);
  trio.world.run_for(4s);
  EXPECT_THAT(members(), ElementsAre("10.0.0.3", "10.0.0.4", "10.0.0.5"));
  trio.world.run_for(2 * kLease);
  EXPECT_EQ(members().size(), 3);
}

TEST_F(Joining, LeasesPauseWithoutAQuorumAndJoinsWaitForOne) {
  running_edge("10.0.0.1");
  running_edge("10.0.0.2").host.cut_power();
  trio.world.run_for(kLease / 2);
  trio.host(1).cut_power();
  trio.host(2).cut_power();
  trio.world.run_for(2s);
  Newcomer& late = machine("10.0.0.3");
  ask(late);
  trio.world.run_for(4 * kLease + kLease / 2);
  EXPECT_FALSE(late.answer);

  start_origin(1);
  start_origin(2);
  ASSERT_EQ(outcome_of(late), "welcome");
  start_edge(late);
  trio.world.run_for(500ms);
  EXPECT_EQ(members().size(), 3);
  trio.world.run_for(kLease / 2 + 1s);
  EXPECT_THAT(members(), ElementsAre("10.0.0.1", "10.0.0.3"));
}

TEST_F(Joining, NoFaultAboveAnEdgeEndsItsLease) {
  running_edge("10.0.0.1");
  const auto lasts_through = [&](const char* fault, const auto& begin, const auto& end) {
    begin();
    trio.world.run_for(2 * kLease);
    end();
    trio.world.run_for(kLease + 5s);
    for (std::size_t at = 0; at < origin::kOrigins; ++at)
      EXPECT_THAT(members(at), ElementsAre("10.0.0.1")) << fault;
  };
  const auto at_origins = [&](auto act) {
    return [act] { std::ranges::for_each(ingest::kEveryOrigin, act); };
  };
  const auto at_shields = [&](auto act) { return [this, act] { std::ranges::for_each(shields, act); }; };
  lasts_through("frozen origins", at_origins([&](auto at) { trio.host(at).pause(); }),
                at_origins([&](auto at) { trio.host(at).resume(); }));
  lasts_through("a power cut", at_origins([&](auto at) { trio.host(at).cut_power(); }),
                at_origins([&](auto at) { start_origin(at); }));
  lasts_through("frozen shields", at_shields([](auto& one) { one.host.pause(); }),
                at_shields([](auto& one) { one.host.resume(); }));
  lasts_through("an origin that no shield reaches",
                at_shields([&](auto& one) { trio.world.cut_both_ways(one.host, trio.host(trio.leader())); }),
                [&] { trio.world.heal(); });
}

TEST_F(Joining, OneOriginThatDoesNotHearAnEdgeCannotEvictIt) {
  Newcomer& one = running_edge("10.0.0.1");
  trio.world.cut_both_ways(one.host, shields[0].host);
  trio.world.cut_both_ways(shields[1].host, trio.host(2));
  trio.world.run_for(3 * kLease);
  EXPECT_THAT(members(), ElementsAre("10.0.0.1"));

  // What that origin said then does not count later.
  trio.world.heal();
  trio.world.cut_both_ways(one.host, shields[0].host);
  trio.world.cut_both_ways(shields[1].host, trio.host(1));
  trio.world.run_for(3 * kLease);
  EXPECT_THAT(members(), ElementsAre("10.0.0.1"));

  one.host.cut_power();
  trio.world.run_for(kLease + 4s);
  EXPECT_THAT(members(), IsEmpty());
}

TEST_F(Joining, AShieldThatMissedAChangeHandsOutNoFile) {
  shields[1].reload("paid");
  EXPECT_EQ(given_by("shield-1"), "paid, keys");
  EXPECT_THAT(given_by("shield-0"), HasSubstr("is not the newest"));
  EXPECT_EQ(given_by("shield-0", "paid"), ", keys");
  shields[0].reload("another old one");
  EXPECT_THAT(given_by("shield-0"), HasSubstr("is not the newest"));
  shields[0].reload("paid");
  EXPECT_EQ(given_by("shield-0"), "paid, keys");

  // An edit may be undone.
  trio.world.run_for(1s);
  shields[0].reload("1");
  EXPECT_EQ(given_by("shield-0"), "1, keys");
  EXPECT_THAT(given_by("shield-1"), HasSubstr("is not the newest"));
  order({timeline::ReplaceFiles{.cluster_toml = timeline::FileReport{.revision = "paid", .after = "1"}}});
  EXPECT_EQ(given_by("shield-1"), "paid, keys");
}

TEST_F(Joining, ShieldsThatAgreeOnANewFileAddNothingMoreToTheLog) {
  for (RunningShield& one : shields) one.reload("paid");
  trio.world.run_for(3s);
  const auto settled = trio.origin(0).state().membership();
  trio.world.run_for(3s);
  EXPECT_EQ(trio.origin(0).state().membership(), settled);
  EXPECT_EQ(settled->file.shields.size(), 2);
}

TEST_F(Joining, AShieldThatWasRemovedHoldsNoFileBack) {
  trio.world.run_for(2s);
  shields[1].host.pause();
  const auto remove_from = [](config::Cluster& from) {
    std::erase_if(from.nodes, [](const config::NodeConfig& node) { return node.name == "shield-1"; });
  };
  remove_from(shields[0].cluster);
  restart_with(shields[0], "next");
  EXPECT_THAT(given_by("shield-0"), HasSubstr("is not the newest"));
  remove_from(cluster);
  EXPECT_EQ(given_by("shield-0"), "next, keys");
}

TEST_F(Joining, AnEdgeInAHurryPassesOverAShieldThatHangs) {
  Newcomer& one = machine("10.0.0.1");
  ASSERT_EQ(join(one), "welcome");
  for (RunningShield& hung : shields) {
    trio.world.run_for(2s);
    hung.host.pause();
    ask(one, 4s);
    trio.world.run_for(2s);
    EXPECT_TRUE(one.answer && *one.answer) << hung.host.name();
    hung.host.resume();
  }
}

TEST_F(Joining, AnEdgePassesOverAShieldThatVouchesForAnotherFileThanItIsToldToGet) {
  Newcomer& one = machine("10.0.0.1");
  ASSERT_EQ(join(one), "welcome");
  for (const std::size_t stolen : {0, 1, 0}) {
    shields[stolen].joins.set_file("before the revocation");
    shields[1 - stolen].joins.set_file("after it");
    const auto given_for = [&](std::string_view wanted) {
      one.answer.reset();
      one.client.ask(
          {{"shield-0", 80}, {"shield-1", 80}}, sign_join(one.request, one.token, one.secret), 4s,
          [&](const auto& answer) { one.answer = answer; }, config::revision_of(wanted));
      return outcome_of(one) == "welcome" ? one.answer->value().cluster_toml.view() : "";
    };
    EXPECT_NE(given_for("one that no shield has"), "");
    EXPECT_EQ(given_for("after it"), "after it");
    EXPECT_EQ(given_for("before the revocation"), "before the revocation");
  }
}

TEST_F(Joining, AFileFoundAtAStartIsNewestOnlyOnceNoShieldHasTheLast) {
  trio.world.run_for(2s);
  for (RunningShield& one : shields) one.reload("paid");
  trio.world.run_for(2s);
  restart_with(shields[0], "1");
  EXPECT_EQ(given_by("shield-1"), "paid, keys");
  EXPECT_THAT(given_by("shield-0"), HasSubstr("is not the newest"));
  for (RunningShield& one : shields) restart_with(one, "next");
  EXPECT_EQ(given_by("shield-0"), "next, keys");

  // Not one that is known to be older, unless the operator says so.
  for (RunningShield& one : shields) restart_with(one, "1");
  for (const char* shield : {"shield-0", "shield-1"}) {
    EXPECT_THAT(given_by(shield), HasSubstr("is not the newest"));
    EXPECT_EQ(given_by(shield, "next"), ", keys");
  }
  order({timeline::ReplaceFiles{.cluster_toml = timeline::FileReport{.revision = "1", .after = "next"}}});
  EXPECT_EQ(given_by("shield-0"), "1, keys");
}

TEST_F(Joining, NoEdgeStartsWithKeysFromBeforeARotation) {
  shields[0].reload("1", 3);
  EXPECT_THAT(given_by("shield-0"), HasSubstr("from before a rotation"));
  order({timeline::ReplaceFiles{"first", Bytes("new keys"), 3}});
  EXPECT_EQ(given_by("shield-0"), "1, new keys");
  timeline::Membership membership = *trio.origin(0).state().membership();
  EXPECT_FALSE(membership.apply({timeline::ReplaceFiles{"first", Bytes("keys"), 2}}));
}

TEST_F(Joining, EdgesThatRaceForTheLastPlacesDoNotPassTheLimit) {
  invite("small", 3);
  for (int nth = 1; nth <= 20; ++nth) ask(machine(fmt::format("10.0.0.{}", nth), "small"));
  int welcomed = 0;
  for (Newcomer& one : newcomers) {
    const std::string outcome = outcome_of(one);
    welcomed += outcome == "welcome" ? 1 : 0;
    EXPECT_THAT(outcome, testing::AnyOf("welcome", HasSubstr("limit of edges, 3,")));
  }
  EXPECT_EQ(welcomed, 3);
  EXPECT_EQ(members().size(), 3);

  // A machine that comes back with an empty disk takes its own place.
  Newcomer& member =
      *std::ranges::find_if(newcomers, [](const auto& one) { return one.answer->has_value(); });
  member.secret = "another";
  EXPECT_EQ(join(member), "welcome");
  EXPECT_EQ(members().size(), 3);
}

TEST_F(Joining, ARefusalNamesItsCauseAndCostsTheLogNothing) {
  const timeline::Position position = trio.origin(0).state().position();
  Newcomer& outside = machine("10.0.1.1");
  EXPECT_THAT(join(outside), HasSubstr("in 10.1.0.0/16,10.0.0.0/24, and not for 10.0.1.1"));
  EXPECT_TRUE(outside.answer->error().is_refusal);
  outside.request.host = "10.0.0.9";
  EXPECT_THAT(join(outside), HasSubstr("not for 10.0.1.1"));

  Newcomer& inside = machine("10.0.0.1");
  for (const auto& [host, cause] : {std::pair("10.0.2.2", "not for 10.0.2.2"),
                                    {"edge.example.net", "must be an IP address"},
                                    {"10.0.0.200", "edge-0 in cluster.toml has one of these ports"}}) {
    inside.request.host = host;
    EXPECT_THAT(join(inside), HasSubstr(cause));
  }
  inside.request.host = std::string(5000, '1');
  EXPECT_THAT(join(inside), HasSubstr("413"));
  inside.request.host = "";
  inside.request.ports.peer_port = 80;
  EXPECT_THAT(join(inside), HasSubstr("has one twice"));
  inside.token = "another";
  EXPECT_THAT(join(inside), HasSubstr("not one of this cluster's"));
  EXPECT_EQ(trio.origin(0).state().position(), position);
}

TEST_F(Joining, OnlyAMembersOwnMachineCanTakeItsPlace) {
  Newcomer& member = running_edge("10.0.0.1");
  Newcomer& other = machine("10.0.0.2");
  other.request.host = "10.0.0.1";
  EXPECT_THAT(join(other), HasSubstr("is a member already"));
  member.secret = "made after it lost its folder";
  EXPECT_EQ(join(member), "welcome");
}

TEST_F(Joining, AnExpiredTokenKeepsItsEdgesAndTakesNoMore) {
  invite("brief", 100, 5s);
  Newcomer& early = running_edge("10.0.0.1", "brief");
  trio.world.run_for(2 * kLease);
  EXPECT_THAT(join(machine("10.0.0.2", "brief")), HasSubstr("has expired"));
  EXPECT_EQ(join(early), "welcome");
  early.secret = "another";
  EXPECT_THAT(join(early), HasSubstr("has expired"));

  early.host.kill();
  trio.world.run_for(2 * kLease);
  EXPECT_TRUE(trio.origin(0).state().membership()->revoked->contains("brief"));
}

TEST_F(Joining, OneOriginsWrongClockNeitherStopsAJoinNorDestroysAToken) {
  invite("second");
  for (std::size_t at = 0; at < origin::kOrigins; ++at) {
    trio.host(at).wall_offset += 48h;
    trio.keep_publishing(0, 3s);
    EXPECT_EQ(join(machine(fmt::format("10.1.0.{}", at), "second")), "welcome");
    trio.host(at).wall_offset -= 48h;
    trio.keep_publishing(0, 1s);
  }
  EXPECT_EQ(join(machine("10.0.0.1")), "welcome");
}

TEST_F(Joining, RevokingATokenEvictsItsEdgesAndNoOthers) {
  invite("second");
  Newcomer& evicted = running_edge("10.0.0.1");
  running_edge("10.0.0.2", "second");
  order({timeline::RevokeInvitation{"first"}});
  EXPECT_THAT(members(), ElementsAre("10.0.0.2"));
  EXPECT_THAT(join(evicted), HasSubstr("has been revoked"));

  // As after `tidewave rotate everything`.
  cluster.admin_key = config::PublicKey::of("new");
  for (RunningShield& one : shields) one.cluster.admin_key = cluster.admin_key;
  EXPECT_THAT(members(), IsEmpty());
  EXPECT_THAT(join(machine("10.0.0.3", "second")), HasSubstr("not one of this cluster's"));
}

TEST_F(Joining, ALaterEditionIsTheNewestEvenIfItUndoesAnEditBesideADeadShield) {
  for (RunningShield& one : shields) restart_with(one, "paid", 1);
  for (RunningShield& one : shields) restart_with(one, "free", 2);
  shields[1].host.pause();
  restart_with(shields[0], "paid", 3);
  EXPECT_EQ(given_by("shield-0", "free"), "paid, keys");
  shields[1].host.resume();
  trio.world.run_for(5s);
  EXPECT_EQ(given_by("shield-0", "free"), "paid, keys");
  EXPECT_THAT(given_by("shield-1", "free"), HasSubstr("is not the newest"));
}

TEST_F(Joining, AnEarlierEditionThatTheLogNeverSawIsNotTheNewest) {
  for (RunningShield& one : shields) restart_with(one, "paid", 2);
  for (RunningShield& one : shields) restart_with(one, "free", 1);
  for (const char* shield : {"shield-0", "shield-1"}) {
    EXPECT_THAT(given_by(shield), HasSubstr("is not the newest"));
    EXPECT_EQ(given_by(shield, "paid"), ", keys");
  }
}

TEST_F(Joining, TheOperatorOutranksAnEditionThatNeverRanAndOneFromTheFuture) {
  restart_with(shields[0], "1", 1000);
  shields[0].reload("paid");
  trio.world.run_for(2s);
  order({timeline::ReplaceFiles{
      .cluster_toml = timeline::FileReport{.revision = "paid", .after = "paid", .edition = 2}}});
  restart_with(shields[1], "free", 2);
  EXPECT_EQ(given_by("shield-0"), "paid, keys");
  restart_with(shields[1], "next", 3);
  EXPECT_EQ(given_by("shield-1"), "next, keys");
}

TEST_F(Joining, AShieldHandsOutAFileThatItHasNotLoadedOnlyIfThatIsTheNewest) {
  for (RunningShield& one : shields) restart_with(one, "free", 1);
  for (RunningShield& one : shields) restart_with(one, "paid", 2);
  const auto given_with = [&](const std::string& file, std::uint64_t key_rotations = 0) {
    shields[1].copy_in(file, key_rotations);
    trio.world.run_for(1s);
    return given_by("shield-1");
  };
  EXPECT_EQ(given_with("staged"), "paid, keys");
  restart_with(shields[0], "staged", 3);
  shields[0].host.pause();
  EXPECT_EQ(given_with("staged"), "staged, keys");
  EXPECT_THAT(given_with("staged", 1), HasSubstr("from before a rotation"));
  for (const char* other : {"free", "paid", "unknown"})
    EXPECT_THAT(given_with(other), HasSubstr("is not the newest"));
}

TEST_F(Joining, AnEdgeJoinsThoughTheOnlyShieldThatRanALaterEditionIsDead) {
  for (RunningShield& one : shields) restart_with(one, "1", 1);
  restart_with(shields[0], "staged", 2);
  shields[0].host.pause();
  const std::string given = given_by("shield-1");
  const bool is_welcome = given.ends_with(", keys");
  ASSERT_TRUE(is_welcome || given.find("is not the newest") != std::string::npos) << given;
  EXPECT_KNOWN_ISSUE("staged-file-stops-joins", is_welcome, /*wanted=*/true, /*today=*/false);
}

TEST_F(Joining, AFileWithNoEditionThatIsRolledOutByRestartsReachesTheEdges) {
  trio.world.run_for(2s);
  for (RunningShield& one : shields) one.reload("free");
  trio.world.run_for(2s);
  for (RunningShield& one : shields) restart_with(one, "1");
  EXPECT_KNOWN_ISSUE("joined-edge-keeps-old-file", given_by("shield-0", "free"), /*wanted=*/"1, keys",
                     /*today=*/", keys");
}

TEST_F(Joining, SoDoesOneBesideADeadShield) {
  trio.world.run_for(2s);
  shields[1].host.pause();
  restart_with(shields[0], "next");
  EXPECT_KNOWN_ISSUE("joined-edge-keeps-old-file", given_by("shield-0", "1"), /*wanted=*/"next, keys",
                     /*today=*/", keys");
}

}  // namespace
}  // namespace tidewave::node
