#include "edge/edge_fixture.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

class Clients : public EdgeFixture {
 protected:
  // Starts a session and fetches one segment. Gives its playlist, or nothing if it was refused.
  std::string start_from(const std::string& address) {
    client = IpAddress::parse(address).value();
    const http::Response master = get(kMaster);
    if (master.status != 200) return "";
    std::string playlist = beside(kMaster, uris(master).back());
    get(newest_segment(playlist));
    return playlist;
  }
};

TEST_F(Clients, OneThatKeepsStartingAgainDoesNotShutOthersOut) {
  reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 20; });  // 17 places.
  int refused = 0;
  for (int turn = 0; turn < 300; ++turn) {
    start_from("198.51.100.1");
    world.run_for(100ms);
    if (turn % 10 != 0) continue;
    refused += start_from(fmt::format("192.0.2.{}", turn / 10)).empty() ? 1 : 0;
  }
  EXPECT_EQ(refused, 0);
}

TEST_F(Clients, NorDoesOneThatStartsHundredsWithinATick) {
  reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 20; });
  int refused = 0;
  for (int turn = 0; turn < 30; ++turn) {
    refused += start_from(fmt::format("192.0.2.{}", turn)).empty() ? 1 : 0;
    world.run_for(9s);
    for (int burst = 0; burst < 200; ++burst) start_from("198.51.100.1");
  }
  EXPECT_EQ(refused, 0);
}

TEST_F(Clients, ACrowdBehindOneAddressGetsEveryPlace) {
  reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 200; });  // 170 places.
  std::vector<std::pair<std::string, std::string>> viewers{{"192.0.2.1", start_from("192.0.2.1")}};
  while (viewers.size() < 170) {
    viewers.emplace_back("198.51.100.1", start_from("198.51.100.1"));
    ASSERT_NE(viewers.back().second, "") << viewers.size();
    world.run_for(50ms);
    if (viewers.size() % 20 != 0) continue;
    publish();
    for (const auto& [address, playlist] : viewers) {
      client = IpAddress::parse(address).value();
      get(newest_segment(playlist));
    }
  }
}

TEST_F(Clients, ASharedSessionIsListedWithItsAddressesWhileItPlays) {
  start_from("198.51.100.1");
  const std::string segment = newest_segment(start_from("192.0.2.0"));
  for (int i = 0; i < 100; ++i) {
    client = IpAddress::parse(fmt::format("192.0.2.{}", i % 50)).value();
    get(segment);
  }
  world.run_for(200ms);
  using testing::Pair;
  const std::string id = segment.substr(segment.find("/s/") + 3, 16);
  EXPECT_THAT(here().edge->status().channels["match"],
              testing::ElementsAre(Pair("shared:" + id + " ", 50), Pair("viewers", 2)));
  world.run_for(10s);
  EXPECT_FALSE(here().edge->status().channels["match"].contains("shared:" + id + " "));
}

TEST_F(Clients, SoIsOneWithAnAddressAtEachEdge) {
  const std::string segment = newest_segment(start_from("192.0.2.0"));
  const std::string figure = "shared:" + segment.substr(segment.find("/s/") + 3, 16) + " ";
  double addresses = 0;
  for (current = 0; current < edges.size(); ++current) {
    client = IpAddress::parse(fmt::format("192.0.2.{}", current)).value();
    ASSERT_EQ(get(segment).status, 200);
    world.run_for(200ms);
    addresses += here().edge->status().channels["match"][figure];
  }
  EXPECT_KNOWN_ISSUE("spread-sharing-unseen", addresses, /*wanted=*/3, /*today=*/0);
}

TEST_F(Clients, ManyThatKeepStartingAgainDoNotShutOthersOut) {
  reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 20; });
  int refused = 0;
  for (int turn = 0; turn < 10; ++turn) {
    for (int address = 0; address < 20; ++address) start_from(fmt::format("198.51.100.{}", address));
    refused += start_from(fmt::format("192.0.2.{}", turn)).empty() ? 1 : 0;
    world.run_for(10s);
  }
  EXPECT_KNOWN_ISSUE("places-held-by-strangers", refused, /*wanted=*/0, /*today=*/10);
}

}  // namespace
}  // namespace tidewave::edge
