#include "node/site_tickets.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "sim/world/world.h"

namespace tidewave::node {
namespace {

class SiteTickets : public testing::Test, public http::Handler {
 protected:
  struct Edge {
    Edge(sim::Host& host, const Fleet& fleet, const std::string& site)
        : host(host), follower(host, host, fleet, site, keys) {}

    bool resumes(const Digest& key) { return keys.find(key.view().substr(0, 16)) == key; }

    sim::Host& host;
    net::TicketKeys keys;
    TicketKeyFollower follower;
  };

  SiteTickets() {
    for (const std::string name : {"shield-0", "shield-1", "shield-2"}) {
      fleet.shields.push_back({name, {name, 80}});
      restart(world.add_host(name));
    }
  }

  void restart(sim::Host& shield) {
    shield.kill();
    shield.start();
    shield.serve(80, sources.emplace_back(shield, *this));
  }

  Edge& add_edge(const std::string& listed_in, const std::string& asks_for) {
    sim::Host& host = world.add_host(fmt::format("edge-{}", edges.size()));
    host.identity = {host.name(), Role::kEdge, listed_in};
    Edge& edge = edges.emplace_back(host, fleet, asks_for);
    world.run_for(7s);
    return edge;
  }

  void handle(const http::Request& /*request*/, http::Responder responder) override {
    responder.send({.status = 404});
  }

  sim::World world{1};
  Fleet fleet;
  std::deque<TicketKeySource> sources;
  std::deque<Edge> edges;
};

TEST_F(SiteTickets, ASitesEdgesResumeEachOthersTicketsThroughRotationsAndRestarts) {
  Edge& a = add_edge("north", "north");
  Edge& b = add_edge("north", "north");
  std::set<Digest> used;
  for (int tick = 1; tick <= 5 * 3600 / 5; ++tick) {
    world.run_for(5s);
    if (tick == 1000 || tick == 1100 || tick == 1200) restart(*world.find_host(fleet.shields[tick % 3].name));
    ASSERT_TRUE(b.resumes(a.keys.for_encrypting()) && a.resumes(b.keys.for_encrypting())) << tick;
    used.insert(a.keys.for_encrypting());
  }
  EXPECT_GE(used.size(), 5);
  for (const Digest& key : used) EXPECT_TRUE(b.resumes(key));
  world.run_for(9h);
  for (const Digest& key : used) EXPECT_FALSE(b.resumes(key));
}

TEST_F(SiteTickets, ANewEdgeResumesTicketsFromBeforeItStarted) {
  const Digest early = add_edge("north", "north").keys.for_encrypting();
  world.run_for(5h);
  EXPECT_TRUE(add_edge("north", "north").resumes(early));
}

TEST_F(SiteTickets, OnlyListedEdgesOfTheSiteGetItsKeys) {
  Edge& stays = add_edge("north", "north");
  Edge& revoked = add_edge("north", "north");
  EXPECT_FALSE(add_edge("south", "south").resumes(stays.keys.for_encrypting()));
  EXPECT_FALSE(add_edge("south", "north").resumes(stays.keys.for_encrypting()));
  revoked.host.identity.reset();
  world.run_for(62min);
  EXPECT_FALSE(revoked.resumes(stays.keys.for_encrypting()));
}

}  // namespace
}  // namespace tidewave::node
