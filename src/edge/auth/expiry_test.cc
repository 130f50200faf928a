// When a session stops working.
#include "edge/edge_fixture.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using Expiring = EdgeFixture;

TEST_F(Expiring, ASessionLastsAsLongOnEveryEdgeWhateverTheirWallClocksSay) {
  edges[0]->host.wall_offset -= 48h;
  edges[2]->host.wall_offset += 48h;
  std::vector<std::string> playlists;
  for (current = 0; current < edges.size(); ++current) {
    reconfigure([](Configuration& changed) { changed.channels["match"].session_lifetime = 60s; });
    playlists.push_back(join());
  }
  for (const auto& [wait, status] : {std::pair{55s, 200}, {7s, 403}}) {
    world.run_for(wait);
    for (current = 0; current < edges.size(); ++current) {
      for (const std::string& playlist : playlists) EXPECT_EQ(get(playlist).status, status);
    }
  }
}

// Or a session would outlast its revocation, which goes by the lifetime in force.
TEST_F(Expiring, ALowerLifetimeShortensOlderSessionsAndAHigherOneExtendsNone) {
  const auto set_lifetime = [&](Duration lifetime) {
    reconfigure([&](Configuration& changed) { changed.channels["match"].session_lifetime = lifetime; });
  };
  set_lifetime(1h);
  const std::string longer = join();
  set_lifetime(10s);
  const std::string shorter = join();
  set_lifetime(30s);
  world.run_for(25s);
  EXPECT_EQ(get(longer).status, 200);
  EXPECT_EQ(get(shorter).status, 403);
  world.run_for(7s);
  EXPECT_EQ(get(longer).status, 403);
}

TEST_F(Expiring, TheClockStandsStillWhileTheOriginsAreOutOfReach) {
  reconfigure([](Configuration& changed) { changed.channels["match"].session_lifetime = 10s; });
  const std::string playlist = join();
  const std::string segment = newest_segment(playlist);
  ASSERT_EQ(get(segment).status, 200);
  shield_host.kill();
  world.run_for(5s);
  EXPECT_EQ(get(segment).status, 200);
  world.run_for(1min);
  // For all that the edge knows, it alone is cut off and the session is over. So these wait.
  EXPECT_EQ(get(segment).status, 0);
  EXPECT_EQ(get(playlist).status, 0);

  shield_host.start();
  shield_host.serve(80, shield);
  world.run_for(3s);
  EXPECT_EQ(get(playlist).status, 200);
  EXPECT_EQ(get(segment).status, 200);
  world.run_for(9s);
  EXPECT_EQ(get(playlist).status, 403);
}

TEST_F(Expiring, AStaleShieldNeitherEndsASessionNorGivesItMoreTime) {
  reconfigure([](Configuration& changed) { changed.channels["match"].session_lifetime = 10s; });
  const std::string playlist = join();
  const std::string segment = newest_segment(playlist);
  ASSERT_EQ(get(segment).status, 200);
  shield.clock = world.elapsed();
  shield.age = [this, since = world.elapsed()] { return world.elapsed() - since; };
  shield_host.kill();
  world.run_for(12s);
  shield.publish();
  shield_host.start();
  shield_host.serve(80, shield);
  world.run_for(2s);
  EXPECT_EQ(get(segment).status, 0);
  EXPECT_EQ(get(playlist).status, 0);

  shield.age = [] { return 0s; };
  world.run_for(3s);
  EXPECT_EQ(get(playlist).status, 200);
  world.run_for(9s);
  EXPECT_EQ(get(playlist).status, 403);
}

TEST_F(Expiring, ASessionEndsWhenTheTimelineBeginsAfresh) {
  const std::string playlist = join();
  const std::string segment = newest_segment(playlist);
  StandInShield afresh(1s);
  shield_host.serve(80, afresh);
  add_edge({"d", {"d", 80}, "north"});
  current = 3;
  const auto before_its_first_refresh = ask(playlist);
  world.run_for(3s);
  EXPECT_EQ(before_its_first_refresh->response.value_or(http::Response{0}).status, 403);
  EXPECT_EQ(get(playlist).status, 403);
  EXPECT_EQ(get(segment).status, 403);
  EXPECT_EQ(get(join()).status, 200);
}

TEST_F(Expiring, ASessionOfAnUnnamedHistoryOutlivesANewEventButNotAnotherHistory) {
  StandInShield converted(1s, /*names_history=*/false);
  converted.now = shield.now;
  shield_host.serve(80, converted);
  add_edge({"d", {"d", 80}, "east"});
  current = 3;
  world.run_for(3s);
  const std::string playlist = join();
  converted.commit({timeline::EndEvent{}});
  converted.commit({timeline::OpenEvent{}});
  world.run_for(1s);
  EXPECT_EQ(get(playlist).status, 200);

  shield_host.serve(80, shield);
  current = 0;
  world.run_for(3s);
  EXPECT_EQ(get(playlist).status, 403);
}

TEST_F(Expiring, AnEdgeThatHasMissedARenamingRefusesOnlyTheOlderSessions) {
  for (const Duration lag : {Duration(200ms), Duration(1500ms)}) {
    const std::string older = join();
    edges[1]->host.pause();
    shield.rename_history();
    world.run_for(lag);
    const std::string newer = join();
    current = 1;
    const auto answer = ask(newer);
    here().host.resume();
    world.run_for(3s);
    EXPECT_EQ(answer->response.value_or(http::Response{0}).status, 200);
    EXPECT_EQ(get(older).status, 403);
    current = 0;
  }
}

TEST_F(Expiring, NoEdgesWallClockEndsASession) {
  const std::string playlist = join();
  current = 1;
  EXPECT_EQ(get(playlist).status, 200);
  here().host.wall_offset += 25h;
  EXPECT_EQ(get(playlist).status, 200);
}

TEST_F(Expiring, AnOutageCountsTowardsASessionsLifetime) {
  reconfigure([](Configuration& changed) { changed.channels["match"].session_lifetime = 10s; });
  const std::string playlist = join();
  shield_host.kill();
  world.run_for(1min);
  shield_host.start();
  shield_host.serve(80, shield);
  world.run_for(3s);
  EXPECT_KNOWN_ISSUE("sessions-outlast-their-end", get(playlist).status, /*wanted=*/403, /*today=*/200);
}

}  // namespace
}  // namespace tidewave::edge
