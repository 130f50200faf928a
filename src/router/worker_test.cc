#include "router/worker.h"

#include <gmock/gmock.h>

#include "sim/world/world.h"
#include "support/known_issue.h"

namespace tidewave::router {
namespace {

// One connection, with any number of requests.
struct Client : http::ReplySink {
  void reply(std::uint64_t /*ticket*/, http::Response response) override {
    statuses.push_back(response.status);
    location = response.header("Location");
  }
  bool wants(std::uint64_t /*ticket*/) const override { return true; }

  std::vector<int> statuses;
  std::string location;  // Of the last reply.
};

// One edge, which takes 20 newcomers a second.
class Turns : public testing::Test {
 protected:
  Turns() {
    balancer_.reconfigure(*configuration_);
    tell_of_vacant(0);
  }

  void tell_of_vacant(std::uint32_t places) {
    const overload::EdgePlaces edge{.id = overload::edge_id("e"), .free = 20, .vacant = places};
    balancer_.dispatcher().update({{.site = "north", .edges = {edge}, .free = 20}}, 1, host_.now());
  }

  std::shared_ptr<Client> ask(int times, bool via_proxy = false) {
    auto client = std::make_shared<Client>();
    for (int i = 0; i < times; ++i)
      worker_.handle({.target = "/live/a/master.m3u8", .via_proxy = via_proxy}, http::Responder(client, i));
    return client;
  }

  sim::World world_;

 private:
  sim::Host& host_ = world_.add_host("router");
  metrics::Registry metrics_;
  edge::Balancer balancer_;
  std::shared_ptr<const edge::Configuration> configuration_ = std::make_shared<const edge::Configuration>(
      edge::Configuration{.name = "router",
                          .keys = {{"session key"}, {"entry key"}},
                          .directory = std::make_shared<const overload::Directory>(
                              overload::Directory{{"north", {.edges = {{"e", "http://e.example"}}}}})});
  Worker worker_{host_, balancer_, metrics_, configuration_};
};

TEST_F(Turns, OneConnectionHoldsOneAtATime) {
  const auto greedy = ask(100);
  const auto newcomer = ask(1);
  world_.run_for(200ms);
  EXPECT_THAT(newcomer->statuses, testing::ElementsAre(302));
  world_.run_for(7s);
  EXPECT_EQ(std::ranges::count(greedy->statuses, 302), 100);
}

TEST_F(Turns, NoRequestWaitsBehindItsOwnConnectionForLongerThanAPlayerWould) {
  const auto greedy = ask(1000);
  world_.run_for(7500ms);
  EXPECT_EQ(greedy->statuses.size(), 1000);
}

TEST_F(Turns, ATrustedProxysRequestsEachTakeTheirOwn) {
  const auto proxy = ask(30, true);
  const auto newcomer = ask(1);
  world_.run_until([&] { return !newcomer->statuses.empty(); }, 2s);
  EXPECT_EQ(std::ranges::count(proxy->statuses, 302), 30);
}

TEST_F(Turns, ACrowdThatFitsIsSentOnWithinTwoSeconds) {
  tell_of_vacant(1000);
  const auto crowd = ask(100, true);
  world_.run_for(2s);
  EXPECT_KNOWN_ISSUE("crowd-starts-slowly", crowd->statuses.size(), /*wanted=*/100U,
                     /*today=*/testing::Ge(55U));
  world_.run_for(5s);
  EXPECT_EQ(std::ranges::count(crowd->statuses, 302), 100);
}

TEST(SessionUrls, GoToTheSessionsSiteOrWhileThatIsDownToAnotherRegion) {
  sim::World world;
  sim::Host& host = world.add_host("router");
  overload::Directory directory;
  overload::Places places;
  for (const auto& [site, region] : {std::pair{"far", "2"}, {"near", "1"}, {"north", "1"}}) {
    directory[site] = {.edges = {{site, fmt::format("http://{}", site)}}};
    directory[site].settings.region = region;
    places.push_back({site, {{overload::edge_id(site)}}});
  }
  const auto configuration = std::make_shared<const edge::Configuration>(
      edge::Configuration{.name = "router",
                          .keys = {{"session key"}, {"entry key"}},
                          .directory = std::make_shared<const overload::Directory>(directory)});
  metrics::Registry metrics;
  edge::Balancer balancer;
  balancer.reconfigure(*configuration);
  Worker worker(host, balancer, metrics, configuration);
  const auto ask = [&](const std::string& target) {
    const auto client = std::make_shared<Client>();
    balancer.dispatcher().update(places, 1, host.now());
    worker.handle({.target = target}, http::Responder(client, 0));
    return fmt::format("{} {}", client->statuses.at(0), client->location);
  };
  const std::string folder =
      "/live/a/s/" + edge::SessionTokens(configuration->keys.session).write("a", {.id = 7, .site = "north"});
  for (const std::string file : {"/1/0.m3u8?_HLS_msn=4", "/1/0-4-0123456789abcdef.ts", "/steering.json"})
    EXPECT_THAT(ask(folder + file), testing::StartsWith(fmt::format("307 http://north{}{}", folder, file)));
  EXPECT_EQ(ask(folder + "0/1/0.m3u8"), "403 ");
  places.pop_back();
  EXPECT_THAT(ask(folder + "/1/0.m3u8"), testing::StartsWith("307 http://far/"));
}

}  // namespace
}  // namespace tidewave::router
