// Whose public names an edge calls when many edges have no viewers, as after a region's return.
#include <gtest/gtest.h>

#include <numeric>

#include "base/codec.h"
#include "edge/redirect/balancer.h"
#include "sim/world/world.h"

namespace tidewave::edge {
namespace {

class ManyEmptyEdges : public testing::Test {
 protected:
  static constexpr int kOthers = 200;

  struct Other : http::Handler {
    void handle(const http::Request& request, http::Responder responder) override {
      ++questions;
      responder.send(site_health_reply(request, keys, true));
    }

    std::vector<std::string> keys{"session key"};
    sim::Host* host = nullptr;
    int questions = 0;
  };

  ManyEmptyEdges() {
    overload::Directory directory{{"home", {.edges = {{"self", "http://self"}}}}};
    Fleet fleet{.edges = {{"self", {"self", 80}, "home"}}};
    for (int index = 0; index < kOthers; ++index) {
      const std::string name = fmt::format("e{}", index);
      Other& other = others_[name];
      other.host = &world_.add_host(name);
      other.host->serve(80, other);
      directory[name].edges = {{name, "http://" + name}};
      fleet.edges.push_back({name, {name, 80}, name});
    }
    balancer_.reconfigure({.name = "self",
                           .site = "home",
                           .directory = std::make_shared<const overload::Directory>(directory)});
    reachability_.reconfigure({"session key"});
    places_.reconfigure(fleet, "home");
    run_for(1s);
  }

  void run_for(Duration span) {
    for (Duration at{}; at < span; at += 100ms) {
      world_.run_for(100ms);
      overload::PlacesAnswer table;
      for (const auto& [name, other] : others_) {
        const overload::EdgePlaces edge{overload::edge_id(name), 100, 100, false,
                                        overload::Condition::kUnvisited};
        table.places.push_back({name, {edge}, 100});
      }
      places_.hear(Bytes(codec::encode(table)), host_.now());
      balancer_.follow(places_, reachability_, host_.random(), host_.now());
      balancer_.report({}, places_, host_.now());
    }
  }

  // Gives the site that the newcomer is sent to.
  std::string turn_away_a_newcomer() {
    balancer_.note_turned_away(false);
    const auto to = balancer_.dispatcher().place_newcomer({}, host_.now()).destination;
    if (to) balancer_.note_sent_to(*to);
    return to ? std::string(to->site_name) : "";
  }

  int questions() const {
    return std::accumulate(others_.begin(), others_.end(), 0,
                           [](int sum, const auto& other) { return sum + other.second.questions; });
  }

  std::map<std::string, Other> others_;
  sim::World world_;
  sim::Host& host_ = world_.add_host("self");
  Balancer balancer_;
  Reachability reachability_{
      host_, {host_, host_}, balancer_.dispatcher(), Reachability::Asks::kWhereViewersWereSent};
  overload::PlacesTable places_;
};

TEST_F(ManyEmptyEdges, AnEdgeAsksNoMoreQuestionsThanItRedirectsViewers) {
  const std::string site = turn_away_a_newcomer();
  run_for(10s);
  EXPECT_EQ(others_.at(site).questions, 1);
  EXPECT_EQ(questions(), 1);
}

TEST_F(ManyEmptyEdges, ANameThatFailsGetsNobodyUntilItAnswersAgain) {
  const std::string site = turn_away_a_newcomer();
  world_.cut_both_ways(host_, *others_.at(site).host);
  run_for(5s);
  EXPECT_EQ(reachability_.unreachable(), std::vector{"http://" + site});
  for (int newcomer = 0; newcomer < 3 * kOthers; ++newcomer) ASSERT_NE(turn_away_a_newcomer(), site);
  world_.heal();
  run_for(5s);
  EXPECT_TRUE(reachability_.unreachable().empty());
}

}  // namespace
}  // namespace tidewave::edge
