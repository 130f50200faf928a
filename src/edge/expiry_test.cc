// When a session stops working.
#include "edge/edge_fixture.h"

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

TEST_F(Expiring, BeforeFormat4ASessionGoesByTheWallClockThatOlderEdgesUse) {
  reconfigure([](Configuration& configuration) { configuration.format = 3; });
  const std::string playlist = join();
  current = 1;
  EXPECT_EQ(get(playlist).status, 200);
  here().host.wall_offset += 25h;
  EXPECT_EQ(get(playlist).status, 403);
}

}  // namespace
}  // namespace tidewave::edge
