#include "node/site_tickets.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "cache/topology/cell.h"
#include "sim/world/world.h"

namespace tidewave::node {
namespace {

class SiteTickets : public testing::Test, public http::Handler {
 protected:
  struct Edge {
    Edge(sim::Host& host, http::Handler& rest, const Fleet& fleet, const std::string& site)
        : host(host), follower(host, host, rest, fleet, host.name(), site, keys) {
      host.serve(81, follower);
    }

    bool resumes(const Digest& key) { return keys.find(key.view().substr(0, 16)) == key; }

    sim::Host& host;
    net::TicketKeys keys;
    TicketKeyFollower follower;
  };

  struct Counter : http::Handler {
    Counter(http::Handler& shield, std::set<std::string>& callers) : shield(shield), callers(callers) {}

    void handle(const http::Request& request, http::Responder responder) override {
      if (request.caller != nullptr) callers.insert(request.caller->name);
      shield.handle(request, std::move(responder));
    }

    http::Handler& shield;
    std::set<std::string>& callers;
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
    shield.serve(80, counters.emplace_back(sources.emplace_back(shield, *this), callers));
  }

  Edge& add_edge(const std::string& listed_in, const std::string& asks_for) {
    sim::Host& host = world.add_host(fmt::format("edge-{}", edges.size()));
    host.identity = {host.name(), Role::kEdge, listed_in};
    Edge& edge = edges.emplace_back(host, *this, fleet, asks_for);
    world.run_for(7s);
    return edge;
  }

  // Two cells, in which each edge starts before its neighbours ahead or after them.
  void add_cells() {
    for (int i = 0; i < 40; ++i) {
      const std::string name = fmt::format("edge-{}", i);
      fleet.edges.push_back({name, {name, 80}, "north", Address{name, 81}});
    }
    while (edges.size() < fleet.edges.size()) add_edge("north", "north");
    world.run_for(2min);
  }

  std::size_t rank_of(const Edge& edge) const { return cache::Cell::of(fleet, edge.host.name()).rank; }

  // Runs that long, while the edges from this rank on must resume each other's newest tickets.
  void expect_agreement(Duration span, std::size_t from_rank) {
    std::vector<Edge*> alive;
    for (Edge& edge : edges) {
      if (rank_of(edge) >= from_rank) alive.push_back(&edge);
    }
    for (; span > 0s; span -= 5s) {
      world.run_for(5s);
      std::set<Digest> in_use;
      for (Edge* edge : alive) in_use.insert(edge->keys.for_encrypting());
      for (Edge* edge : alive) {
        for (const Digest& key : in_use) ASSERT_TRUE(edge->resumes(key)) << edge->host.name();
      }
    }
  }

  void handle(const http::Request& /*request*/, http::Responder responder) override {
    responder.send({.status = 404});
  }

  sim::World world{1};
  Fleet fleet;
  std::deque<TicketKeySource> sources;
  std::set<std::string> callers;  // Of the shields.
  std::deque<Counter> counters;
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

TEST_F(SiteTickets, OneEdgeOfEachCellCallsTheShields) {
  add_cells();
  callers.clear();
  const Digest first = edges[0].keys.for_encrypting();
  expect_agreement(65min, 0);
  EXPECT_NE(edges[0].keys.for_encrypting(), first);
  EXPECT_EQ(callers.size(), 2);

  for (Edge& edge : edges) {
    if (rank_of(edge) < 2) edge.host.kill();
  }
  callers.clear();
  const Digest second = edges[0].keys.for_encrypting();
  expect_agreement(65min, 2);
  EXPECT_EQ(callers.size(), 2);
  for (Edge& edge : edges) {
    EXPECT_TRUE(rank_of(edge) < 2 || edge.keys.for_encrypting() != second);
  }
}

TEST_F(SiteTickets, ANeighbourGivesNoKeysToARevokedEdgeOrAnotherSite) {
  add_cells();
  edges[3].host.identity.reset();
  edges[4].host.identity = {"edge-4", Role::kEdge, "south"};
  world.run_for(62min);
  for (const int outsider : {3, 4}) EXPECT_FALSE(edges[outsider].resumes(edges[0].keys.for_encrypting()));
  EXPECT_TRUE(edges[1].resumes(edges[39].keys.for_encrypting()));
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
