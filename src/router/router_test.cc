// Where a router sends newcomers once it has lost the shields.
#include "router/router.h"

#include <gmock/gmock.h>

#include <set>

#include "cache/replication/log_publisher.h"
#include "edge/redirect/site_watch.h"
#include "sim/world/world.h"
#include "support/known_issue.h"

namespace tidewave::router {
namespace {

using testing::ElementsAre;

const std::vector<std::string> kKeys{"session key"};

struct Newcomer : http::ReplySink {
  void reply(std::uint64_t /*ticket*/, http::Response response) override {
    sent_to = response.status == 302 ? response.header("Location").substr(7, 1) : "refused";
  }
  bool wants(std::uint64_t /*ticket*/) const override { return true; }

  std::string sent_to;
};

// It stands in for the shield, and for the edges a and b.
class CutOffRouter : public testing::Test, public http::Handler {
 protected:
  CutOffRouter() {
    for (sim::Host* host : {&shield_, &a_, &b_}) host->serve(80, *this);
    world_.run_for(2s);
  }

  void handle(const http::Request& request, http::Responder responder) override {
    const Result<cache::Query> query = cache::read_query(request, "");
    if (!query) return responder.send(edge::site_health_reply(request, kKeys, true));
    overload::PlacesQuery places = query->places;
    places.heard = {{"north"}};
    for (const sim::Host* edge : {&a_, &b_}) {
      if (edge->running()) places.heard[0].edges.push_back({overload::edge_id(edge->name()), free_});
    }
    cache::Update update = feed_.since(*query);
    if (withholds_entries_) update.unsent += std::exchange(update.entries, {}).size();
    responder.send(cache::to_response({.update = update, .places = table_.answer(places, shield_.now())}));
  }

  // Of newcomers who come one after another.
  std::set<std::string> destinations(Duration span) {
    std::vector<std::shared_ptr<Newcomer>> newcomers;
    for (Duration at{}; at < span; at += 25ms) {
      const http::Responder responder(newcomers.emplace_back(std::make_shared<Newcomer>()), 0);
      router_.worker(0).handle({.target = "/live/match/master.m3u8"}, responder);
      world_.run_for(25ms);
    }
    std::set<std::string> found;
    for (const auto& newcomer : newcomers) found.insert(newcomer->sent_to);
    return found;
  }

  // From now on a channel needs an access token, until any settings are stored.
  void require_entry() {
    edge::Configuration paid = make_configuration();
    paid.channel_defaults.require_entry = paid.expects_stored = true;
    paid.channels_with = [](const timeline::StoredSettings& stored) {
      edge::Configuration::Channels channels;
      for (const auto& [name, channel] : stored.channels) channels[name].require_entry = false;
      return channels;
    };
    router_.reconfigure(fleet_, paid);
    store_settings("other");
    world_.run_for(1s);
  }

  // As a node of a fleet does when it takes up an applied file.
  void take_up_file(bool requires_entry) {
    edge::Configuration applied = make_configuration();
    applied.expects_applied = true;
    applied.channel_defaults.require_entry = requires_entry;
    router_.reconfigure(fleet_, applied);
    awaits_settings_ = false;
  }

  void store_settings(const std::string& channel) {
    const Bytes entry(feed_.state().next_entry({}, {}, {{channel, timeline::StoreSettings{Bytes("{}")}}}));
    feed_.append(entry, feed_.state().apply(entry.view()).value());
  }

  // Of one newcomer, who may have to wait.
  std::string destination() {
    const auto newcomer = std::make_shared<Newcomer>();
    router_.worker(0).handle({.target = "/live/match/master.m3u8"}, http::Responder(newcomer, 0));
    world_.run_until([&] { return !newcomer->sent_to.empty(); }, 1200ms);
    return newcomer->sent_to;
  }

  void cut_off_from(const sim::Host& other) { world_.cut_both_ways(host_, other); }

  sim::World world_;
  sim::Host& shield_ = world_.add_host("shield");
  sim::Host& a_ = world_.add_host("a");
  sim::Host& b_ = world_.add_host("b");
  std::uint32_t free_ = 500;
  bool awaits_settings_ = false;
  bool withholds_entries_ = false;  // As while the router takes a backlog from another shield.

 private:
  static Fleet make_fleet() {
    Fleet fleet;
    fleet.shields = {{"shield", {"shield", 80}}};
    for (const std::string name : {"a", "b"}) fleet.edges.push_back({name, {name, 80}, "north"});
    return fleet;
  }

  static edge::Configuration make_configuration() {
    return {.name = "router",
            .keys = {kKeys, {"entry key"}},
            .routers = 1,
            .directory = std::make_shared<const overload::Directory>(
                overload::Directory{{"north", {.edges = {{"a", "http://a"}, {"b", "http://b"}}}}})};
  }

  sim::Host& host_ = world_.add_host("router");
  Fleet fleet_ = make_fleet();
  cache::LogPublisher feed_;
  overload::PlacesTable table_{fleet_};
  metrics::Registry metrics_;
  Router router_{{&host_},
                 host_,
                 {host_, host_},
                 fleet_,
                 make_configuration(),
                 metrics_,
                 [this] { return awaits_settings_; }};
};

TEST_F(CutOffRouter, RefusesNobodyByAFileThatMayBeOld) {
  take_up_file(/*requires_entry=*/true);
  store_settings("other");
  world_.run_for(1s);
  EXPECT_EQ(destination(), "refused");

  awaits_settings_ = true;
  const Handle loaded = shield_.after(500ms, [this] { take_up_file(/*requires_entry=*/false); });
  EXPECT_THAT(destination(), testing::AnyOf("a", "b"));
}

TEST(RouterWithoutStoredSettings, LeavesAnAccessTokenToTheEdge) {
  struct Peer : http::Handler, http::ReplySink {
    void handle(const http::Request& request, http::Responder responder) override {
      responder.send(edge::site_health_reply(request, kKeys, true));
    }
    void reply(std::uint64_t /*ticket*/, http::Response given) override { response = std::move(given); }
    bool wants(std::uint64_t /*ticket*/) const override { return true; }

    http::Response response;
  };
  for (const bool is_paid_in_file : {false, true}) {
    const auto peer = std::make_shared<Peer>();
    sim::World world;
    world.add_host("shield").kill();
    world.add_host("a").serve(80, *peer);
    sim::Host& host = world.add_host("router");
    metrics::Registry metrics;
    Router router({&host}, host, {host, host},
                  {.shields = {{"shield", {"shield", 80}}}, .edges = {{"a", {"a", 80}, "north"}}},
                  {.name = "router",
                   .keys = {kKeys, {"entry key"}},
                   .channel_defaults = {.require_entry = is_paid_in_file},
                   .expects_stored = true,
                   .routers = 1,
                   .directory = std::make_shared<const overload::Directory>(
                       overload::Directory{{"north", {.edges = {{"a", "http://a"}}}}})},
                  metrics);
    world.run_for(2s);
    const http::Header bearer{"Authorization", "Bearer for-a-stored-key"};
    router.worker(0).handle({.target = "/live/match/master.m3u8", .headers = {&bearer, 1}},
                            http::Responder(peer, 0));
    world.run_for(1s);
    EXPECT_EQ(peer->response.status, 302) << is_paid_in_file;
    const auto grant = http::Request{.target = peer->response.header("Location")}.query("grant");
    EXPECT_EQ(edge::Grants(kKeys).read("match", grant.value_or(""), host.wall_time()).access_token,
              "for-a-stored-key");
  }
}

TEST_F(CutOffRouter, RefusesNobodyByARuleThatHasJustChanged) {
  require_entry();
  ASSERT_EQ(destination(), "refused");
  cut_off_from(shield_);
  store_settings("match");
  EXPECT_THAT(destination(), testing::AnyOf("a", "b"));
}

TEST_F(CutOffRouter, NorDoesOneThatHearsOfTheChangeAMomentLater) {
  require_entry();
  store_settings("match");
  EXPECT_THAT(destination(), testing::AnyOf("a", "b"));
}

TEST_F(CutOffRouter, GoesOnUsingEveryEdgeThatAnswers) {
  cut_off_from(shield_);
  for (int round = 0; round < 50; ++round) ASSERT_THAT(destinations(100ms), ElementsAre("a", "b")) << round;
}

TEST_F(CutOffRouter, LeavesOutAnEdgeThatWentSilentJustBeforeTheCut) {
  a_.cut_power();
  world_.run_for(500ms);
  cut_off_from(shield_);
  world_.run_for(650ms);
  EXPECT_THAT(destinations(5s), ElementsAre("b"));
}

TEST_F(CutOffRouter, LeavesOutAnEdgeThatGoesSilentLater) {
  cut_off_from(shield_);
  world_.run_for(3s);
  for (int round = 0; round < 6; ++round) {
    a_.pause();
    world_.run_for(1150ms);
    ASSERT_THAT(destinations(1s), ElementsAre("b")) << round;
    a_.resume();
    world_.run_for(2s + round * 100ms);
    ASSERT_THAT(destinations(100ms), ElementsAre("a", "b")) << round;
  }
}

TEST_F(CutOffRouter, LeavesOutAnEdgeThatDiesWhileOnlyItsTimelineIsBehind) {
  withholds_entries_ = true;
  store_settings("other");
  world_.run_for(2s);
  ASSERT_THAT(destinations(100ms), ElementsAre("a", "b"));
  a_.kill();
  world_.run_for(1300ms);
  EXPECT_THAT(destinations(1s), ElementsAre("b"));
}

TEST_F(CutOffRouter, PrefersAnEdgeThatItCannotReachToOneThatRefuses) {
  cut_off_from(shield_);
  cut_off_from(b_);
  a_.kill();
  world_.run_for(1s);
  EXPECT_THAT(destinations(5s), ElementsAre("b"));
}

TEST_F(CutOffRouter, RefusesNobodyThoughItReachesNoEdge) {
  for (const sim::Host* other : {&shield_, &a_, &b_}) cut_off_from(*other);
  EXPECT_THAT(destinations(5s), ElementsAre("a", "b"));
}

TEST_F(CutOffRouter, LeavesOutASilentMachineThoughItReachesNoEdge) {
  cut_off_from(shield_);
  cut_off_from(b_);
  a_.cut_power();
  world_.run_for(3s);
  EXPECT_KNOWN_ISSUE("cut-off-router-guesses", destinations(1s), /*wanted=*/ElementsAre("b"),
                     /*today=*/ElementsAre("a", "b"));
}

TEST_F(CutOffRouter, BelievesThatEdgesAreFullUntilTheirFiguresExpire) {
  free_ = 0;
  world_.run_for(1s);
  cut_off_from(shield_);
  EXPECT_THAT(destinations(800ms), ElementsAre("refused"));
  world_.run_for(500ms);
  EXPECT_THAT(destinations(1s), ElementsAre("a", "b"));
}

}  // namespace
}  // namespace tidewave::router
