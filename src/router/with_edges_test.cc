// A router before real edges: some stop admitting sooner than anybody hears of it, or all are full.
#include <cmath>
#include <deque>

#include "edge/auth/access_token.h"
#include "edge/edge_fixture.h"
#include "overload/tuning.h"
#include "router/router.h"

namespace tidewave::router {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// 24 sites of three edges, with 850 places each. The site N has the network 10.N.0.0/16.
class SlowEdges : public edge::EdgeFixture {
 protected:
  static constexpr std::size_t kSites = 24;
  static constexpr std::size_t kEdgesOfSite = 3;
  using Tally = std::map<std::string, int>;

  SlowEdges() {
    for (std::size_t at = 0; at < kSites * kEdgesOfSite; ++at) {
      if (at == fleet.edges.size()) {
        const std::string name = fmt::format("e{}", at);
        fleet.edges.push_back({name, {name, 80}, site(at / kEdgesOfSite)});
        add_edge(fleet.edges.back());
      }
      const Member& member = fleet.edges[at];
      directory_[member.site].edges.push_back({member.name, "http://" + member.name});
      directory_[member.site].settings.networks = {fmt::format("10.{}.0.0/16", at / kEdgesOfSite)};
    }
    shield.places.reconfigure(fleet);
  }

  static std::string site(std::size_t index) { return index == 0 ? "north" : fmt::format("s{}", index); }
  overload::SiteSettings& settings_of(std::size_t index) { return directory_[site(index)].settings; }

  void start() {
    const auto directory = std::make_shared<const overload::Directory>(directory_);
    for (const auto& each : edges) {
      each->configuration.directory = directory;
      each->configuration.routers = 1;
      each->configuration.cdns = cdns_;
      each->configuration.settings.max_viewers = 1000;
      each->edge->reconfigure(fleet, each->configuration);
    }
    edge::Configuration configuration = here().configuration;
    configuration.name = "router";
    configuration.site.clear();
    router_.emplace(std::vector<Scheduler*>{&host_}, host_, edge::PublicNetwork{host_, host_}, fleet,
                    configuration, metrics_);
    world.run_for(4s);
  }

  void set_admits(std::size_t edge, bool admits) { edges[edge]->vitals.memory = admits ? 0 : 0.9; }
  void delay_reports(std::size_t edge) { world.link(edges[edge]->host, shield_host).delay = 300ms; }
  void set_site_admits(std::size_t index, bool admits) {
    for (std::size_t at = 0; at < kEdgesOfSite; ++at) set_admits(index * kEdgesOfSite + at, admits);
  }

  // The router's redirect for a newcomer from that site's network.
  std::string redirect_for(std::size_t home) { return std::string(ask_router(home, "").header("Location")); }

  // It follows redirects as far as ffmpeg does for an MPD, whose session takes the eighth.
  void join(std::size_t home, const std::string& url = "", int redirects = 0) {
    const auto newcomer = newcomers_.emplace_back(std::make_shared<Follower>());
    const std::size_t path = url.find("/live/");
    const auto edge =
        std::ranges::find(fleet.edges, url.empty() ? "" : url.substr(7, path - 7), &Member::name);
    const std::string where = url.empty() ? "router" : edge->site;
    newcomer->on_reply = [=, this](const http::Response& reply) {
      if (reply.status == 302 && redirects < 7)
        return join(home, std::string(reply.header("Location")), redirects + 1);
      ++(reply.status == 200 ? admitted_[where] : refused_[fmt::format("after {} redirects", redirects)]);
    };
    TestEdge* const at = url.empty() ? nullptr : edges[edge - fleet.edges.begin()].get();
    timers_.push_back((at == nullptr ? host_ : at->host).after(20ms, [=, this] {
      const std::string target = at == nullptr ? std::string(kMaster) : url.substr(path);
      (at == nullptr ? router_->worker(0) : at->edge->worker(0))
          .handle({.target = target, .client = address_in(home)}, http::Responder(newcomer, 0));
    }));
  }
  // 200 a second, from the networks of the first `sites`.
  void join_for(Duration span, std::size_t sites) {
    for (Duration spent{}; spent < span; spent += 5ms) {
      join(world.below(sites));
      world.run_for(5ms);
    }
  }
  int admitted_in_the_end() {
    world.run_for(10s);
    int all = 0;
    for (const auto& [name, count] : admitted_) all += count;
    return all;
  }

  http::Response ask_router(std::size_t home, const std::string& query, std::string_view master = kMaster) {
    const auto answer = std::make_shared<edge::Answer>();
    const std::string target = fmt::format("{}?{}", master, query);
    router_->worker(0).handle({.target = target, .client = address_in(home)}, http::Responder(answer, 0));
    world.run_until([&] { return answer->response.has_value(); }, 10s);
    return answer->response.value();
  }
  http::Response ask_edge(std::size_t home, std::size_t edge, const std::string& query = "") {
    current = edge;
    client = address_in(home);
    return get(fmt::format("{}?{}", kMaster, query));
  }

  Router& router() { return router_.value(); }

  Tally admitted_;  // By site.
  Tally refused_;
  edge::Cdns cdns_;

 private:
  struct Follower : http::ReplySink {
    void reply(std::uint64_t /*ticket*/, http::Response response) override { on_reply(response); }
    bool wants(std::uint64_t /*ticket*/) const override { return true; }

    std::function<void(const http::Response&)> on_reply;
  };

  IpAddress address_in(std::size_t home) {
    return IpAddress::parse(fmt::format("10.{}.{}.{}", home, world.below(256), world.below(256))).value();
  }

  overload::Directory directory_;
  sim::Host& host_ = world.add_host("router");
  metrics::Registry metrics_;
  std::optional<Router> router_;
  std::vector<std::shared_ptr<Follower>> newcomers_;
  std::deque<Handle> timers_;
};

TEST_F(SlowEdges, NobodyIsRefusedWhenSitesThatOverflowToEachOtherStopTogether) {
  constexpr std::size_t kSlowSites = 7;
  for (std::size_t at = 0; at < kSites; ++at)
    settings_of(at).overflow = {site((at + 1) % kSites), site((at + 2) % kSites)};
  start();
  for (int round = 0; round < 6; ++round) {
    for (std::size_t at = 0; at < kSlowSites; ++at) set_site_admits(at, round % 2 == 1);
    join_for(2s, kSlowSites);
  }
  EXPECT_EQ(admitted_in_the_end(), 2400);
  EXPECT_THAT(refused_, IsEmpty());
}

TEST_F(SlowEdges, NobodyIsRefusedWhileAnotherFifthOfTheSitesStopsEachSecond) {
  for (std::size_t edge = 0; edge < edges.size(); ++edge) delay_reports(edge);
  start();
  for (std::size_t round = 0; round < 12; ++round) {
    for (std::size_t at = 0; at < kSites; ++at) set_site_admits(at, (at + round) % 5 != 0);
    join_for(1s, kSites);
  }
  EXPECT_EQ(admitted_in_the_end(), 2400);
  EXPECT_THAT(refused_, IsEmpty());
}

TEST_F(SlowEdges, AGuestIsNotConfinedByTheSiteThatItWasSentTo) {
  settings_of(1).overflow = {site(0)};
  settings_of(0).overflow.emplace();
  set_site_admits(1, false);
  start();
  const std::string url = redirect_for(1);
  set_site_admits(0, false);
  world.run_for(1s);
  join(1, url, 1);
  EXPECT_EQ(admitted_in_the_end(), 1);
}

TEST_F(SlowEdges, AConfinedNewcomerStaysConfinedAtTheSiteThatItWasSentTo) {
  settings_of(1).overflow = {site(0), site(2)};
  settings_of(1).overflow_only = true;
  set_site_admits(1, false);
  start();
  const std::string by_router = redirect_for(1);
  current = kEdgesOfSite;
  const std::string by_edge(get(kMaster).header("Location"));
  set_site_admits(0, false);
  world.run_for(1s);
  for (int newcomer = 0; newcomer < 10; ++newcomer) {
    join(1, by_router, 1);
    join(5, by_edge, 1);
  }
  world.run_for(10s);
  EXPECT_THAT(admitted_, ElementsAre(Pair(site(2), 20)));
}

TEST_F(SlowEdges, WhoeverARouterHasLetThroughIsSentOnPastAnEdgesOwnQueue) {
  for (std::size_t edge = 1; edge < edges.size(); ++edge) set_admits(edge, false);
  start();
  const std::string url = redirect_for(0);
  set_admits(0, false);
  world.run_for(1s);
  for (int waiting = 0; waiting < 20; ++waiting)
    ASSERT_EQ(get(fmt::format("{}?queue=new", kMaster)).status, 503);
  // Each of the edges that send newcomers away reckons with its share of the places, which is less than 20.
  for (current = 1; current < edges.size(); ++current) ask(kMaster);
  set_admits(edges.size() - 1, true);
  world.run_for(700ms);
  join(0, url, 1);
  EXPECT_EQ(admitted_in_the_end(), 1);
}

// No edge admits anybody, until one is given a few places.
class RoutersQueue : public SlowEdges {
 protected:
  void start_full() {
    for (std::size_t edge = 0; edge < edges.size(); ++edge) set_admits(edge, false);
    start();
  }
  std::string queue_at_router(std::size_t home, const std::string& query = "") {
    const http::Response refusal = ask_router(home, query + "queue=new");
    EXPECT_EQ(refusal.status, 503);
    world.run_for(5ms);
    return "queue=" + std::string(refusal.header("Tidewave-Queue"));
  }
  void open(std::size_t edge, int places) {
    current = edge;
    reconfigure([&](edge::Configuration& configuration) {
      configuration.settings.max_viewers = static_cast<std::int64_t>(std::ceil(places / 0.85));
    });
    set_admits(edge, true);
    world.run_for(700ms);
  }
  std::string entry(int tier) {
    return fmt::format("entry={}&", edge::make_access_token(edge::JwsKey::shared("entry key"),
                                                            {.channel = "match",
                                                             .expires = here().host.wall_time() + 1h,
                                                             .subject = std::to_string(world.random()),
                                                             .tier = tier}));
  }
};

TEST_F(RoutersQueue, IsNotPassedByAskingAnEdgeEvenWithATicketFromFurtherBack) {
  start_full();
  const std::vector tickets{queue_at_router(1), queue_at_router(2), queue_at_router(3), queue_at_router(4)};
  open(10, 2);
  world.run_for(1s);  // Until what the router said of a full fleet has lapsed.
  EXPECT_EQ(ask_edge(5, 10).status, 503);
  EXPECT_EQ(ask_edge(3, 10, tickets[2]).status, 503);
  EXPECT_EQ(ask_edge(2, 10, tickets[1]).status, 200);
  join(1, std::string(ask_router(1, tickets[0]).header("Location")), 1);
  EXPECT_EQ(admitted_in_the_end(), 1);
}

TEST_F(RoutersQueue, KeepsNobodyFromPlacesThatItWouldLeaveOver) {
  start_full();
  for (int waiting = 0; waiting < 5; ++waiting) queue_at_router(1);
  world.run_for(500ms);
  set_admits(10, true);
  world.run_for(2 * overload::kTick);
  EXPECT_EQ(ask_edge(5, 10).status, 200) << "before the router has heard of them";
  open(20, 1);
  world.run_for(1s);
  EXPECT_EQ(ask_edge(5, 20).status, 200) << "as another edge has them";
}

TEST_F(RoutersQueue, KeepsNobodyOutOnceItsRouterHasDied) {
  start_full();
  queue_at_router(1);
  open(10, 1);
  ASSERT_EQ(ask_edge(5, 10).status, 503);
  world.find_host("router")->pause();
  world.run_for(1500ms);
  EXPECT_EQ(ask_edge(5, 10).status, 200);
}

TEST_F(RoutersQueue, YieldsToAHigherTierAtAnEdge) {
  for (const auto& each : edges) {
    each->configuration.channel_defaults.require_entry = true;
    each->configuration.settings.proxy_protocol_from = "10.0.0.1";  // It ends TLS.
  }
  start_full();
  queue_at_router(1, entry(2));
  open(10, 1);
  EXPECT_EQ(ask_edge(5, 10, entry(2)).status, 503);
  EXPECT_EQ(ask_edge(5, 10, entry(3)).status, 200);
}

TEST_F(RoutersQueue, HoldsAnExclusiveSiteOnlyForItsOwnViewers) {
  settings_of(1).exclusive = settings_of(2).exclusive = true;
  start_full();
  queue_at_router(1);
  queue_at_router(5);
  open(1 * kEdgesOfSite, 1);
  open(2 * kEdgesOfSite, 1);
  EXPECT_EQ(ask_edge(1, 1 * kEdgesOfSite).status, 503);
  EXPECT_EQ(ask_edge(2, 2 * kEdgesOfSite).status, 200);
}

TEST_F(RoutersQueue, HoldsAReserveForThoseWhoWaitForIt) {
  for (const auto& each : edges) each->configuration.channels["match"].reserve = "100%";
  start_full();
  queue_at_router(1);
  open(10, 1);
  EXPECT_EQ(ask_edge(5, 10).status, 503);
}

TEST_F(RoutersQueue, IsKnownAtAnEdgeWithinHalfASecond) {
  start_full();
  queue_at_router(1);
  world.run_for(495ms);
  EXPECT_THAT(std::string(ask_edge(5, 10).body.view()), testing::HasSubstr("(queue)"));
}

TEST_F(RoutersQueue, ForAnotherChannelKeepsNobodyFromAReserveAtOtherEdges) {
  for (const auto& each : edges) each->configuration.channels["match"].reserve = "100%";
  start_full();
  open(20, 5);
  for (int waiting = 0; waiting < 10; ++waiting)
    ASSERT_EQ(ask_router(1, "queue=new", "/live/free/master.m3u8").status, 503);
  world.run_for(1s);
  const http::Response reply = ask_edge(5, 10);
  ASSERT_EQ(reply.status, 302);
  join(5, std::string(reply.header("Location")), 1);
  EXPECT_EQ(admitted_in_the_end(), 1);
}

TEST_F(RoutersQueue, OfAConfinedSiteClosesItsOverflowOnlyToItsOwnViewers) {
  settings_of(1).overflow = {site(2), site(3)};
  settings_of(1).overflow_only = true;
  settings_of(3).exclusive = true;
  settings_of(3).networks.emplace_back("10.0.0.0/15");
  start_full();
  open(20, 5);
  queue_at_router(1);
  world.run_for(1s);
  EXPECT_EQ(ask_edge(2, 2 * kEdgesOfSite).status, 302);
  EXPECT_EQ(ask_edge(3, 3 * kEdgesOfSite).status, 302);
  open(2 * kEdgesOfSite, 1);
  EXPECT_EQ(ask_edge(1, 2 * kEdgesOfSite).status, 503);
}

TEST_F(RoutersQueue, HoldsAnExclusiveSiteThoughNobodyElseWaits) {
  settings_of(1).exclusive = true;
  start_full();
  queue_at_router(1);
  open(1 * kEdgesOfSite, 1);
  EXPECT_EQ(ask_edge(1, 1 * kEdgesOfSite).status, 503);
}

TEST_F(RoutersQueue, SaysThatItRefusesThoughAReserveIsVacant) {
  for (const auto& each : edges) each->configuration.channels["final"].reserve = "100%";
  start();
  EXPECT_THAT(router().status().problems, IsEmpty());
  EXPECT_EQ(ask_router(1, "").status, 503);
  world.run_for(1s);
  EXPECT_THAT(router().status().problems,
              ElementsAre(testing::Field(&Problem::text, testing::StartsWith("refuses some newcomers"))));
  world.run_for(20s);
  EXPECT_THAT(router().status().problems, IsEmpty());
}

// The CDN is a host that adds its key and asks the last edge.
class QueueBesideACdn : public RoutersQueue, public http::Handler {
 protected:
  QueueBesideACdn() {
    world.add_host("cdn").serve(80, *this);
    cdns_["big"] = {"http://cdn", TokenCheck::of({"cdn key"})};
  }

  void handle(const http::Request& request, http::Responder responder) override {
    const Headers with_key{{"Authorization", "Bearer cdn key"}};
    edges.back()->edge->worker(0).handle({request.method, request.target, with_key}, std::move(responder));
  }

  // Every edge has processor time, and no place.
  void start_reserved() {
    for (const auto& each : edges) each->configuration.channels["final"].reserve = "100%";
    start();
  }
  http::Response follow(std::size_t home, const http::Response& redirect) {
    const std::string url(redirect.header("Location"));
    const std::size_t query = url.find('?');
    if (query == std::string::npos) return redirect;
    const auto edge = std::ranges::find(fleet.edges, url.substr(7, url.find("/live/") - 7), &Member::name);
    return ask_edge(home, edge - fleet.edges.begin(), url.substr(query + 1));
  }
};

TEST_F(QueueBesideACdn, HoldsThoseWhomTheCdnCannotTake) {
  start_reserved();
  EXPECT_THAT(follow(1, ask_router(1, "queue=new")).body.view(), testing::HasSubstr("?cdn="));
  for (const char* master :
       {"/live/match/rewind.m3u8", "/live/match/manifest.mpd", "/live/match/previous.m3u8"})
    EXPECT_EQ(ask_router(1, "queue=new", master).status, 503) << master;
  EXPECT_EQ(ask_router(1, "queue=new&start=1").status, 503);
  EXPECT_EQ(router().status().figures.at("queued"), 4);
}

TEST_F(QueueBesideACdn, IsNotPassedByThoseWhoAreSentOnForTheCdn) {
  start_full();
  for (int waiting = 0; waiting < 4; ++waiting) ask_router(1, "queue=new", "/live/match/rewind.m3u8");
  open(3, 2);
  world.run_for(1s);
  for (int newcomer = 0; newcomer < 20; ++newcomer) {
    const std::string url(ask_router(1, "").header("Location"));
    EXPECT_THAT(ask_edge(1, 3, url.substr(url.find('?') + 1)).body.view(), testing::HasSubstr("?cdn="));
  }
}

TEST_F(QueueBesideACdn, IsNotPassedByOneWhoKeepsOnlyTheGrantOfItsRedirect) {
  start_full();
  for (int waiting = 0; waiting < 4; ++waiting) ask_router(1, "queue=new", "/live/match/rewind.m3u8");
  open(3, 2);
  world.run_for(1s);
  const std::string url(ask_router(1, "").header("Location"));
  EXPECT_THAT(ask_edge(1, 3, url.substr(url.find("grant="))).body.view(), testing::HasSubstr("?cdn="));
}

TEST_F(QueueBesideACdn, AStrangerAtAnExclusiveSiteGetsTheCdnToo) {
  settings_of(2).exclusive = true;
  start_reserved();
  EXPECT_THAT(follow(1, ask_edge(1, 2 * kEdgesOfSite)).body.view(), testing::HasSubstr("?cdn="));
}

TEST_F(QueueBesideACdn, IsKnownToRoute) {
  start_full();
  std::string told;
  router().command({"route", {{"address", "10.1.0.1"}}},
                   [&](const Result<std::string>& reply) { told = reply.value(); });
  EXPECT_THAT(told, testing::HasSubstr(R"("cdn":true)"));
}

}  // namespace
}  // namespace tidewave::router
