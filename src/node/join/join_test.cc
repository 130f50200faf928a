// Edges that join by themselves, through the real origins, shields and edges in a simulated world.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/text.h"
#include "config/editions.h"
#include "config/joined_edges.h"
#include "edge/edge.h"
#include "node/join/client.h"
#include "node/join/servers.h"
#include "support/cluster_text.h"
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

  // Origins take only valid files, so a test's are told apart by a comment.
  static Bytes labelled(std::string_view label) {
    return Bytes(fmt::format("# {}\n{}", label, config::cluster_text()));
  }
  static std::string_view label_of(const Bytes& text) {
    return text.view().substr(2, text.view().find('\n') - 2);
  }

  static timeline::Edition edition(const std::string& file, std::uint64_t number,
                                   std::string_view signer = "admin") {
    return config::signed_with({.number = number, .text = labelled(file)}, signer);
  }

  struct RunningShield {
    RunningShield(sim::Host& host, const config::Cluster& first)
        : host(host),
          cluster(first),
          shield(host, host, metrics, cluster.fleet(), host.name(), {}),
          joins(host, host, cluster, shield, shield) {
      host.identity = {host.name(), Role::kShield};
      host.serve(80, joins);
    }

    // As with a folder that was exported, and copied there by hand.
    void reload(const std::string& file, std::uint64_t number, std::uint64_t key_rotations = 0) {
      joins.set_folder(std::make_shared<timeline::Edition>(edition(file, number)), key_rotations);
    }

    sim::Host& host;
    config::Cluster cluster;
    metrics::Registry metrics;
    shield::Shield shield;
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
    ASSERT_EQ(apply("the file"), "done");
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

  void send(const timeline::PutEdition& change, std::size_t at, std::string& outcome) {
    origin_joins[at]->command(
        {"put-edition", {{"change", to_base64(codec::encode(change))}}},
        [&](const Result<std::string>& given) { outcome = given ? *given : given.error().message; });
  }

  std::string put(const timeline::PutEdition& change) {
    std::string outcome;
    send(change, 0, outcome);
    trio.world.run_for(1s);
    return outcome;
  }

  // As `tidewave apply` does.
  std::string apply(const std::string& file) {
    return put({edition(file, editions().last_number() + 1), editions().last_number()});
  }

  const timeline::Editions& editions(std::size_t at = 0) {
    return trio.origin(at).state().membership()->editions;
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

  void restart_with(RunningShield& one, const std::string& file, std::uint64_t number) {
    std::destroy_at(&one.joins);
    std::construct_at(&one.joins, one.host, one.host, one.cluster, one.shield, one.shield);
    one.reload(file, number);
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
    request.revision = config::revision_of(labelled(its_file).view());
    one.client.ask({{shield, 80}}, request, 3s, [&one](const auto& answer) { one.answer = answer; });
    if (std::string outcome = outcome_of(one); outcome != "welcome") return outcome;
    const Welcome& welcome = one.answer.value().value();
    return fmt::format("{}, {}", welcome.edition ? label_of(welcome.edition->text) : "",
                       welcome.invitation.files.view());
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
  config::Cluster cluster{.file = "/nowhere/cluster.toml",
                          .revision = "1",
                          .id = "harbor",
                          .admin_key = config::PublicKey::of("admin")};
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
  EXPECT_EQ(label_of(one.answer->value().edition->text), "the file");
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

TEST_F(Joining, AShieldThatMissedACopyHandsOutTheNewestFile) {
  shields[0].reload("the file", 1);
  shields[1].reload("paid", 2);
  trio.world.run_for(1s);
  EXPECT_EQ(given_by("shield-1"), "paid, keys");
  EXPECT_EQ(given_by("shield-0"), "paid, keys");
  EXPECT_EQ(given_by("shield-0", "paid"), ", keys");

  // An edit may be undone.
  shields[0].reload("the file", 3);
  trio.world.run_for(1s);
  EXPECT_EQ(given_by("shield-1"), "the file, keys");
  EXPECT_EQ(label_of(editions().previous_text), "paid");
}

TEST_F(Joining, ShieldsThatAgreeOnANewFileAddNothingMoreToTheLog) {
  for (RunningShield& one : shields) one.reload("paid", 2);
  trio.world.run_for(3s);
  const auto settled = trio.origin(0).state().membership();
  trio.world.run_for(3s);
  EXPECT_EQ(trio.origin(0).state().membership(), settled);
  EXPECT_EQ(label_of(settled->editions.last->text), "paid");
}

TEST_F(Joining, OfTwoOperatorsWhoApplyAtOnceOneIsToldOfTheOther) {
  for (std::size_t round = 0; round < 6; ++round) {
    const std::uint64_t last = editions().last_number();
    const std::array files{fmt::format("Ana's {}", round), fmt::format("Bo's {}", round)};
    std::array<std::string, 2> outcomes;
    for (const std::size_t who : {0, 1})
      send({edition(files[who], last + 1 + who), last}, (round + who) % origin::kOrigins, outcomes[who]);
    trio.world.run_for(2s);
    EXPECT_THAT(outcomes, testing::UnorderedElementsAre("done", HasSubstr("applied meanwhile")));
    for (std::size_t at = 0; at < origin::kOrigins; ++at)
      EXPECT_EQ(label_of(editions(at).last->text), files[outcomes[0] == "done" ? 0 : 1]);
  }
}

TEST_F(Joining, AnApplyThatIsSentAgainCountsOnce) {
  const timeline::PutEdition change{edition("paid", 2), 1};
  EXPECT_EQ(put(change), "done");
  EXPECT_EQ(put(change), "done");
  EXPECT_EQ(apply("paid"), "done");
  EXPECT_EQ(label_of(editions().previous_text), "the file");
}

TEST_F(Joining, AStolenShieldCanCommitNoFileOfItsOwn) {
  ASSERT_EQ(apply("paid"), "done");
  timeline::Edition altered = edition("the file", 1);
  altered.number = 3;
  timeline::Edition rewritten = edition("paid", 3);
  rewritten.text = labelled("free");
  for (const timeline::Edition& forged :
       {altered, rewritten, edition("free", 3, "thief"), edition("the file", 1)}) {
    shields[0].joins.set_folder(std::make_shared<timeline::Edition>(forged));
    trio.world.run_for(2s);
    EXPECT_EQ(editions().last->signature, edition("paid", 2).signature);
  }
}

TEST_F(Joining, AnExportFromAFolderThatMissedARotationBringsNoKeysBack) {
  ASSERT_EQ(put({config::signed_with({.number = 2, .text = labelled("rotated"), .rotations = 3}, "admin")}),
            "done");
  shields[0].reload("stale", 3);
  trio.world.run_for(2s);
  EXPECT_NE(put({edition("stale", 4)}), "done");
  EXPECT_EQ(label_of(editions().last->text), "rotated");
}

TEST_F(Joining, NumbersBeginAgainWithANewAdminToken) {
  ASSERT_EQ(put({edition("a thief's", UINT64_MAX)}), "done");
  cluster.admin_key = config::PublicKey::of("new");
  EXPECT_EQ(put({edition("ours", 5, "new")}), "done");
  EXPECT_THAT(put({edition("a thief's", UINT64_MAX)}), HasSubstr("not signed"));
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

TEST_F(Joining, ARestartingEdgeIsNotHeldUpByShieldsThatHangOrAreGone) {
  Newcomer& one = machine("10.0.0.1");
  ASSERT_EQ(join(one), "welcome");
  std::vector<Address> known{{"shield-0", 80}, {"shield-1", 80}};
  for (std::uint16_t closed = 91; closed < 99; ++closed) known.push_back({"shield-1", closed});
  shields[0].host.pause();
  for (int restart = 0; restart < 30; ++restart) {
    JoinClient client(one.host, one.host);
    int welcomes = 0;
    client.ask(known, sign_join(one.request, one.token, one.secret), 60s,
               [&](const auto& answer) { welcomes += answer ? 1 : 0; });
    client.hurry();
    trio.world.run_for(1s);
    EXPECT_EQ(welcomes, 1) << restart;
  }
}

TEST_F(Joining, AnEdgePassesOverAShieldThatVouchesForAnotherFileThanItIsToldToGet) {
  Newcomer& one = machine("10.0.0.1");
  ASSERT_EQ(join(one), "welcome");
  std::array<Bytes, 2> welcomes;
  for (const std::size_t is_stolen : {0, 1}) {
    Welcome welcome = one.answer->value();
    welcome.edition = std::make_shared<timeline::Edition>(
        edition(is_stolen != 0 ? "before the revocation" : "after it", 2));
    welcomes[is_stolen] = Bytes(codec::encode(welcome));
  }
  struct Repeater final : http::Handler {
    void handle(const http::Request& /*request*/, http::Responder responder) override {
      responder.send({.body = body});
    }
    Bytes body;
  };
  std::array<Repeater, 2> repeaters;
  for (const std::size_t at : {0, 1}) shields[at].host.serve(90, repeaters[at]);
  for (const std::size_t stolen : {0, 1, 0}) {
    repeaters[stolen].body = welcomes[1];
    repeaters[1 - stolen].body = welcomes[0];
    const auto given_for = [&](std::string_view wanted) {
      one.answer.reset();
      one.client.ask(
          {{"shield-0", 90}, {"shield-1", 90}}, sign_join(one.request, one.token, one.secret), 4s,
          [&](const auto& answer) { one.answer = answer; }, config::revision_of(labelled(wanted).view()));
      return outcome_of(one) == "welcome" ? label_of(one.answer->value().edition->text) : "";
    };
    EXPECT_NE(given_for("one that no shield has"), "");
    EXPECT_EQ(given_for("after it"), "after it");
    EXPECT_EQ(given_for("before the revocation"), "before the revocation");
  }
}

TEST_F(Joining, NoEdgeStartsWithKeysFromBeforeARotation) {
  shields[0].reload("the file", 1, 3);
  EXPECT_THAT(given_by("shield-0"), HasSubstr("from before a rotation"));
  order({timeline::ReplaceFiles{"first", Bytes("new keys"), 3}});
  EXPECT_EQ(given_by("shield-0"), "the file, new keys");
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

TEST_F(Joining, AMemberCanRestartAtAnotherAddressAfterItsTokenHasExpired) {
  invite("brief", 100, 5s);
  Newcomer& early = running_edge("10.0.0.1", "brief");
  Newcomer& of_another_token = running_edge("10.0.0.2");
  trio.world.run_for(2 * kLease);
  const auto join_with_key = [&](const std::string& address, const Newcomer& holder) {
    Newcomer& moved = machine(address, "brief");
    moved.secret = holder.secret;
    return join(moved);
  };
  EXPECT_THAT(join_with_key("10.0.0.3", of_another_token), HasSubstr("has expired"));
  EXPECT_THAT(join_with_key("192.0.2.1", early), HasSubstr("and not for 192.0.2.1"));
  early.host.kill();
  EXPECT_EQ(join_with_key("10.0.0.4", early), "welcome");
}

TEST_F(Joining, AMemberThatAsksToStartKeepsItsLeaseWhileItIsToldToWait) {
  invite("brief", 100, 5s);
  Newcomer& waiting = running_edge("10.0.0.1", "brief");
  running_edge("10.0.0.2", "brief").host.cut_power();
  Newcomer& restarted = machine("10.0.0.3", "brief");
  restarted.request.host = restarted.secret = "10.0.0.1";
  waiting.host.kill();
  for (RunningShield& one : shields) one.reload("the file", 1, 3);
  ask(restarted, 2min);
  trio.world.run_for(5 * kLease);
  EXPECT_FALSE(restarted.answer);
  EXPECT_THAT(members(), ElementsAre("10.0.0.1"));
  order({timeline::ReplaceFiles{"brief", Bytes("new keys"), 3}});
  EXPECT_EQ(outcome_of(restarted), "welcome");
  trio.world.run_for(kLease + 4s);
  EXPECT_THAT(members(), IsEmpty());
}

TEST_F(Joining, CopiesOfAMembersFolderAddOneEdgeAtMostOnceItsTokenHasExpired) {
  invite("brief", 100, 5s);
  running_edge("10.0.0.1", "brief");
  trio.world.run_for(kLease);
  for (int nth = 1; nth <= 20; ++nth) {
    Newcomer& copy = machine(fmt::format("10.1.0.{}", nth), "brief");
    copy.secret = "10.0.0.1";
    ask(copy);
  }
  trio.world.run_for(kLease / 2);
  EXPECT_EQ(members().size(), 2);
}

TEST_F(Joining, AMemberThatMovesTwiceWithinALeaseWaitsAndGetsIn) {
  invite("brief", 100, 5s);
  Newcomer& first = running_edge("10.0.0.1", "brief");
  trio.world.run_for(kLease);
  first.host.kill();
  for (const std::string address : {"10.0.0.2", "10.0.0.3"}) {
    Newcomer& moved = machine(address, "brief");
    moved.secret = first.secret;
    EXPECT_EQ(join(moved), "welcome");
  }
  EXPECT_THAT(members(), ElementsAre("10.0.0.2", "10.0.0.3"));
}

TEST_F(Joining, AMemberOfAFullTokenThatHasExpiredCanMove) {
  invite("brief", 1, 5s);
  Newcomer& first = running_edge("10.0.0.1", "brief");
  trio.world.run_for(kLease);
  first.host.kill();
  Newcomer& moved = machine("10.0.0.2", "brief");
  moved.secret = first.secret;
  // As its unit would restart it.
  std::string outcome = join(moved);
  for (int start = 0; start < 3 && outcome != "welcome"; ++start) {
    trio.world.run_for(kLease / 2);
    outcome = join(moved);
  }
  EXPECT_KNOWN_ISSUE("moved-edge-of-a-full-token", outcome, /*wanted=*/testing::Eq("welcome"),
                     /*today=*/HasSubstr("has expired"));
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
  for (RunningShield& one : shields) restart_with(one, "paid", 2);
  for (RunningShield& one : shields) restart_with(one, "free", 3);
  shields[1].host.pause();
  restart_with(shields[0], "paid", 4);
  EXPECT_EQ(given_by("shield-0", "free"), "paid, keys");
  shields[1].host.resume();
  trio.world.run_for(5s);
  for (const char* shield : {"shield-0", "shield-1"}) EXPECT_EQ(given_by(shield, "free"), "paid, keys");
}

TEST_F(Joining, AnEarlierEditionThatTheLogNeverSawIsNotTheNewest) {
  for (RunningShield& one : shields) restart_with(one, "paid", 3);
  for (RunningShield& one : shields) restart_with(one, "free", 2);
  for (const char* shield : {"shield-0", "shield-1"}) {
    EXPECT_EQ(given_by(shield), "paid, keys");
    EXPECT_EQ(given_by(shield, "paid"), ", keys");
  }
}

TEST_F(Joining, TheOperatorOutranksAnEditionFromTheFuture) {
  restart_with(shields[0], "free", 1000);
  ASSERT_EQ(apply("paid"), "done");
  restart_with(shields[1], "free", 1000);
  EXPECT_EQ(given_by("shield-1"), "paid, keys");
}

TEST_F(Joining, AnEdgeJoinsThoughTheOnlyShieldThatRanALaterEditionIsDead) {
  for (RunningShield& one : shields) restart_with(one, "the file", 1);
  restart_with(shields[0], "staged", 2);
  shields[0].host.pause();
  EXPECT_EQ(given_by("shield-1"), "staged, keys");
}

// These shields' folders have no edition, as in a cluster that was spread over machines by hand.
TEST_F(Joining, AnAppliedFileReachesTheEdgesWhateverTheShieldsFoldersHold) {
  ASSERT_EQ(apply("free"), "done");
  ASSERT_EQ(apply("the file"), "done");
  EXPECT_EQ(given_by("shield-0", "free"), "the file, keys");
}

TEST_F(Joining, SoDoesOneBesideADeadShield) {
  shields[1].host.pause();
  ASSERT_EQ(apply("next"), "done");
  EXPECT_EQ(given_by("shield-0", "the file"), "next, keys");
}

}  // namespace
}  // namespace tidewave::node
