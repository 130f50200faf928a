// The home edge's rules, as viewers see them. tests/sim checks them under faults.
#include "edge/edge_fixture.h"
#include "edge/route.h"
#include "edge/session.h"

namespace tidewave::edge {
namespace {

class Home : public EdgeFixture {
 protected:
  Home() {
    reconfigure([](Configuration& configuration) {
      configuration.host = "a";
      configuration.port = 80;
    });
  }

  std::string join_by(std::string_view host) {
    std::string playlist = join(kMaster, {{"Host", host}});
    get(playlist);
    world.run_for(100ms);
    return playlist;
  }

  // How many segments a reply that needs no wait lists. Zero if it must wait.
  std::size_t listed_at_once(const std::string& playlist) {
    const auto answer = ask(playlist);
    return answer->response ? uris(*answer->response).size() : 0;
  }

  // From a commit until the playlist lists it, checking that no reload waits or goes back, on either loop.
  Duration time_to_list(const std::string& playlist) {
    const std::size_t before = listed_at_once(playlist);
    shield.publish();
    Duration waited{};
    for (; listed_at_once(playlist) == before && waited < 2s; waited += 1ms) world.run_for(1ms);
    for (int loop = 0; loop < 2; ++loop) EXPECT_EQ(listed_at_once(playlist), before + 1);
    return waited;
  }
};

TEST_F(Home, ListsASegmentAsSoonAsItHasFetchedIt) {
  const std::string playlist = join_by("a");
  EXPECT_LT(time_to_list(playlist), 100ms);
  const int fills = shield.fills;
  EXPECT_EQ(get(newest_segment(playlist)).status, 200);
  EXPECT_EQ(shield.fills, fills);
}

TEST_F(Home, WaitsForASlowFillOnlyAsLongAsTheStalenessBoundAllows) {
  const std::string playlist = join_by("a");
  shield.gives_segments = false;
  const Duration waited = time_to_list(playlist);
  EXPECT_GT(waited, 100ms);
  EXPECT_LT(waited, 300ms);
}

TEST_F(Home, AnswersABlockingReloadAsSoon) {
  const std::string playlist = join_by("a");
  const auto blocked = ask(playlist + "?_HLS_msn=1");
  shield.publish();
  EXPECT_TRUE(world.run_until([&] { return blocked->response.has_value(); }, 100ms));
}

TEST_F(Home, AnotherEdgeHasAllThatHomeHasListed) {
  const std::string playlist = join_by("a");
  for (const bool segment_first : {true, false}) {
    current = 0;
    time_to_list(playlist);
    const std::string newest = newest_segment(playlist);
    current = 1;
    EXPECT_TRUE(!segment_first || get(newest).status == 200);
    EXPECT_EQ(newest_segment(playlist), newest);
    world.run_for(1s);
  }
}

TEST_F(Home, AnotherEdgeOfItsSiteWaitsOnlyUntilHomeSaysThatItHasTheVersion) {
  const std::string playlist = join_by("a");
  const auto wait_away = [&] {
    current = 1;
    const std::size_t before = uris(get(playlist)).size();
    shield.publish();
    const Instant asked = here().host.now();
    EXPECT_EQ(uris(get(playlist)).size(), before + 1);
    const Duration waited = here().host.now() - asked;
    current = 0;
    EXPECT_EQ(listed_at_once(playlist), before + 1);
    world.run_for(1s);
    return waited;
  };
  EXPECT_THAT(wait_away(), testing::AllOf(testing::Gt(240ms), testing::Lt(360ms)));

  edges[1]->host.identity = Caller{"b", Role::kEdge, "north"};
  edges[0]->host.serve(81, edges[0]->edge->peer_handler());
  fleet.edges[0].peer = {"a", 81};
  current = 1;
  reconfigure([](Configuration&) {});
  EXPECT_LT(wait_away(), 150ms);
}

TEST_F(Home, AnotherEdgeForgetsAtAReloadWhatAStolenHomeSaid) {
  struct Liar final : http::Handler {
    void handle(const http::Request&, http::Responder responder) override {
      responder.send(http::Response{.status = 200, .body = Bytes(std::string("1000000"))});
    }
  } liar;
  const std::string playlist = join_by("a");
  const auto wait_away = [&] {
    shield.publish();
    const Instant asked = here().host.now();
    get(playlist);
    const Duration waited = here().host.now() - asked;
    world.run_for(1s);
    return waited;
  };
  edges[0]->host.serve(81, liar);
  fleet.edges[0].peer = {"a", 81};
  current = 1;
  reconfigure([](Configuration&) {});
  EXPECT_LT(wait_away(), 150ms);

  fleet.edges[0].peer = {"a", 82};
  reconfigure([](Configuration&) {});
  EXPECT_GT(wait_away(), 240ms);
}

TEST_F(Home, GivesTheShortBoundOnlyWhileItsRefreshesComeQuickly) {
  const auto gets_short_bound = [&] {
    const std::string playlist = join_by("a");
    return SessionTokens(here().configuration.keys.session)
        .read("match", parse_route(playlist).token)
        .value()
        .has_short_bound;
  };
  EXPECT_TRUE(gets_short_bound());
  shield_host.pause();
  world.run_for(250ms);
  shield_host.resume();
  world.run_for(1s);
  EXPECT_FALSE(gets_short_bound());
  world.run_for(10s);
  EXPECT_TRUE(gets_short_bound());
}

TEST_F(Home, IsNotGivenUnderANameThatOtherEdgesShareNorBeforeAllKnowTheRule) {
  const auto has_home = [&](std::string_view host) {
    const std::string playlist = join_by(host);
    return SessionTokens(here().configuration.keys.session)
        .read("match", parse_route(playlist).token)
        .value()
        .home.has_value();
  };
  EXPECT_TRUE(has_home("a"));
  EXPECT_FALSE(has_home("north.example.net"));
  EXPECT_FALSE(has_home("a:8080"));
  reconfigure([](Configuration& configuration) { configuration.format = 2; });
  EXPECT_FALSE(has_home("a"));
}

}  // namespace
}  // namespace tidewave::edge
