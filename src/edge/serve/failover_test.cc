// What a session sees of its playlists when it changes edge. tests/sim checks the same under random faults.
#include "edge/auth/signer.h"
#include "edge/edge_fixture.h"
#include "edge/serve/route.h"

namespace tidewave::edge {
namespace {

// Viewers call the first edge by its own name.
class Failover : public EdgeFixture {
 protected:
  Failover() {
    be_called_a();
    playlist = join(kMaster, {{"Host", "a"}});
    get(playlist);
    world.run_for(1s);
  }

  void be_called_a() {
    reconfigure([](Configuration& configuration) {
      configuration.host = "a";
      configuration.port = 80;
    });
  }

  std::size_t listed_at(std::size_t edge) {
    current = edge;
    return uris(get(playlist)).size();
  }

  // As releases up to 0.2.0 signed them.
  void sign_as_before(const std::string& claims) {
    const std::string_view token = parse_route(playlist).token;
    playlist.replace(token.data() - playlist.data(), token.size(),
                     claims + Signer(here().configuration.keys.session, "session").sign("match", claims));
  }

  // The session reads on the second edge while the first is frozen, and then on the first, at once.
  std::size_t segments_behind_after_a_freeze(bool calendar_catches_up) {
    sim::Host& frozen = here().host;
    frozen.pause();
    publish(2);
    const std::size_t listed = listed_at(1);
    frozen.lose_time(1s);
    if (!calendar_catches_up) frozen.wall_offset -= 1s;
    frozen.resume();
    return listed - std::min(listed, listed_at(0));
  }

  std::string playlist;
};

TEST_F(Failover, IsHardlyHeldAtAnyMomentOfASegmentsPeriod) {
  here().host.pause();
  for (Duration phase{}; phase < 2s; phase += 20ms) {
    shield.publish();
    world.run_for(phase);
    const Duration asked = world.elapsed();
    listed_at(1);
    EXPECT_LT((world.elapsed() - asked) / 1ms, 120) << phase / 1ms;
    world.run_for(2s - phase);
  }
}

TEST_F(Failover, ASegmentIsListedWithinHalfASecondHoweverSlowItsFill) {
  const std::size_t before = listed_at(0);
  shield.gives_segments = false;
  shield.publish();
  world.run_for(400ms);
  const auto answer = ask(playlist);
  world.run_for(100ms);
  EXPECT_EQ(uris(answer->response.value_or(http::Response{})).size(), before + 1);
}

TEST_F(Failover, TheNextEdgeHasAllThatTheLastHasListed) {
  for (Duration phase{}; phase < 600ms; phase += 50ms) {
    shield.publish();
    world.run_for(phase);
    current = 0;
    const std::string newest = newest_segment(playlist);
    const std::size_t listed = listed_at(0);
    EXPECT_GE(listed_at(1), listed);
    EXPECT_EQ(get(newest).status, 200);
    world.run_for(1s);
  }
}

TEST_F(Failover, TwoProcessesOfOneEdgeDoNotGoBackwards) {
  add_edge({"twin", {"twin", 80}, "north"}, "a");
  current = 3;
  be_called_a();
  world.link(shield_host, here().host).delay = 60ms;
  world.run_for(3s);
  for (Duration phase{}; phase < 600ms; phase += 50ms) {
    shield.publish();
    world.run_for(phase);
    const std::size_t listed = listed_at(0);
    EXPECT_GE(listed_at(3), listed) << phase / 1ms;
    world.run_for(1s);
  }
}

TEST_F(Failover, AnEdgeWhoseMonotonicClockWasFrozenDoesNotGoBackwards) {
  EXPECT_EQ(segments_behind_after_a_freeze(true), 0U);
}

TEST_F(Failover, AnEdgeWithEveryClockFrozenDoesNotGoBackwards) {
  const std::size_t before = listed_at(0);
  EXPECT_EQ(segments_behind_after_a_freeze(false), 0U);
  EXPECT_EQ(listed_at(0), before + 2);
}

// They were listed other entries, by other rules.
TEST_F(Failover, SessionsOfEarlierReleasesAreRefused) {
  const std::string_view token = parse_route(playlist).token;
  const std::string todays(token.substr(0, token.size() - Signer::kSignatureSize));
  const std::string of_0_2_0 = "north.000000000000002affffffff04";
  const std::string with_a_home = "north.00000000000000a1000000000000002affffffff06";
  for (const std::string& claims : {todays, of_0_2_0, with_a_home}) {
    sign_as_before(claims);
    EXPECT_EQ(get(playlist).status, 403) << claims;
  }
}

}  // namespace
}  // namespace tidewave::edge
