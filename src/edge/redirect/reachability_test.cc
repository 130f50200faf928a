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
        table.places.back().spare = hosts_.contains(name) ? 100 : 0;
      }
      places_.hear(Bytes(codec::encode(table)), host_.now());
      balancer_.follow(places_, reachability_, host_.random(), host_.now());
      balancer_.report(room_, places_, host_.now());
    }
  }

  // Gives the site that the newcomer is sent to.
  std::string turn_away_a_newcomer() {
    balancer_.note_turned_away(false);
    const auto to = balancer_.dispatcher().place_newcomer({}, host_.now()).destination;
    if (to) balancer_.note_sent_to(*to);
    return to ? std::string(to->site_name) : "";
  }

  // Gives the site that the playing viewer is sent to.
  std::string reload(SessionId session) {
    auto to = balancer_.moved_to({.lot = session}, "home", host_.now());
    if (!to) to = balancer_.move({.lot = session}, "home", 0s, host_.now());
    return to ? std::string(to->site_name) : "";
  }

  // Gives where the last second's viewers went.
  std::set<std::string> shed_for(Duration span) {
    room_.to_shed = 100;
    std::set<std::string> sites;
    for (Duration left = span; left > 0s; left -= 100ms) {
      run_for(100ms);
      if (const std::string site = reload(world_.random()); left <= 1s) sites.insert(site);
    }
    return sites;
  }

  int questions() const {
    return std::accumulate(others_.begin(), others_.end(), 0,
                           [](int sum, const auto& other) { return sum + other.second.questions; });
  }

  std::map<std::string, Other> others_;
  std::set<std::string> hosts_;  // The sites with spare places.
  Room room_;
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

TEST_F(ManyEmptyEdges, APlayingViewerIsMovedOnlyToANameThatHasAnswered) {
  hosts_ = {"e1"};
  world_.cut_both_ways(host_, *others_.at("e1").host);
  for (int second = 0; second < 5; ++second) EXPECT_EQ(shed_for(1s), std::set<std::string>{""});
  hosts_.insert("e2");
  EXPECT_EQ(shed_for(2s), std::set<std::string>{"e2"});
  EXPECT_EQ(questions(), others_.at("e2").questions);
}

TEST_F(ManyEmptyEdges, AMovedViewerIsServedAgainWhenItsHostsNameFails) {
  hosts_ = {"e1"};
  shed_for(1s);
  ASSERT_EQ(reload(1), "e1");
  room_ = {};
  for (int reloads = 0; reloads < 30; ++reloads) {
    run_for(2s);
    ASSERT_EQ(reload(1), "e1");
  }
  world_.cut_both_ways(host_, *others_.at("e1").host);
  run_for(5s);
  EXPECT_EQ(reload(1), "");
}

}  // namespace
}  // namespace tidewave::edge
