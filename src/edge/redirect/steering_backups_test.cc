// What an edge tells the client library: the backups, the ping and the library's own files.
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;

// The site north has the edges a, b and c.
class ClientLibrary : public EdgeFixture {
 protected:
  // Each further site has one edge, and both are named by its letter.
  void name_edges(std::string_view further_sites) {
    for (const char letter : further_sites) {
      const std::string name(1, letter);
      fleet.edges.push_back({name, {name, 80}, name});
      add_edge(fleet.edges.back());
    }
    give_public_names();
  }

  std::string backups(std::string_view target = kMaster, const Headers& headers = {}) {
    return std::string(get(target, headers).header("Tidewave-Backups"));
  }

  std::string ping() { return std::string(get("/ping").body.view()); }
};

TEST_F(ClientLibrary, BackupsAreTwoOtherSitesAndThenAnEdgeOfItsOwn) {
  name_edges("def");
  EXPECT_THAT(backups(), MatchesRegex("http://[def], http://[def], http://[bc]"));
  const Headers chromium{{"User-Agent", "Mozilla/5.0 Chrome/156"}, {"Range", "bytes=0-"}};
  EXPECT_THAT(backups(kMaster, chromium), MatchesRegex("http://[def], http://[def], http://[bc]"));
  EXPECT_EQ(backups("/live/match/master.m3u8?stay"), "");
  EXPECT_EQ(backups("/live/other/master.m3u8"), "");
  EXPECT_EQ(backups(join()), "");
}

TEST_F(ClientLibrary, InOneSiteBackupsAreItsOtherEdgesAndOneThatIsAwayComesLast) {
  name_edges("");
  EXPECT_THAT(backups(), MatchesRegex("http://b, http://c|http://c, http://b"));
  world.cut_both_ways(edges[1]->host, shield_host);
  world.run_for(10s);
  for (int session = 0; session < 3; ++session) EXPECT_EQ(backups(), "http://c, http://b");
}

TEST_F(ClientLibrary, ASecureViewerIsToldOfNoPlainBackup) {
  name_edges("d");
  is_behind_tls_proxy = true;
  EXPECT_EQ(backups(), "");
}

TEST_F(ClientLibrary, APageThatSendsCookiesMayReadTheBackups) {
  name_edges("");
  reconfigure(
      [](Configuration& configuration) { configuration.channels["match"].web_origins = "https://tv"; });
  const http::Response master = get(kMaster, {{"Origin", "https://tv"}});
  EXPECT_THAT(master.header("Access-Control-Expose-Headers"), HasSubstr("Tidewave-Backups"));
  EXPECT_NE(master.header("Tidewave-Backups"), "");
}

TEST_F(ClientLibrary, APingSaysWhetherTheEdgeIsFreshAndHasRoom) {
  reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 4; });
  world.run_for(1s);
  EXPECT_EQ(ping(), R"({"fresh":true,"room":true})");
  EXPECT_EQ(get("/ping").header("Cache-Control"), "no-store");
  EXPECT_EQ(get("/ping").header("Access-Control-Allow-Origin"), "*");
  for (int newcomer = 0; newcomer < 4; ++newcomer) get("/live/match/master.m3u8?stay");
  EXPECT_EQ(ping(), R"({"fresh":true,"room":false})");
  world.cut_both_ways(here().host, shield_host);
  world.run_for(2s);
  EXPECT_THAT(ping(), HasSubstr(R"("fresh":false)"));
}

TEST_F(ClientLibrary, ADrainingEdgeHasNoRoom) {
  command("drain");
  world.run_for(1s);
  EXPECT_EQ(ping(), R"({"fresh":true,"room":false})");
}

TEST_F(ClientLibrary, IsServedAndAWatchPageWithNoChannelSaysWhereOneIs) {
  EXPECT_THAT(get("/assets/tidewave.js").body.view(), HasSubstr("export { Client"));
  EXPECT_THAT(get("/assets/tidewave-worker.js").body.view(), HasSubstr("respondWith"));
  EXPECT_THAT(get("/watch/").body.view(), HasSubstr("/watch/<channel>"));
}

}  // namespace
}  // namespace tidewave::edge
