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
  }
  bool wants(std::uint64_t /*ticket*/) const override { return true; }

  std::vector<int> statuses;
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

}  // namespace
}  // namespace tidewave::router
