// Where an edge that cannot serve its viewers sends them, and how fast.
#include <gmock/gmock.h>

#include "edge/redirect/redirector.h"
#include "sim/world/world.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Counts = std::map<std::string, int>;

// This edge is a0. Sites a and b share a region, and c has its own. Each has the edges 0 to 3.
class Shedding : public testing::Test {
 protected:
  Shedding() {
    for (const std::string site : {"a", "b", "c"}) {
      directory_[site].settings.region = site == "c" ? "far" : "near";
      for (int i = 0; i < 4; ++i) {
        const std::string name = fmt::format("{}{}", site, i);
        directory_[site].edges.push_back({name, "https://" + name});
      }
    }
  }

  // The edges that live, with their spare places.
  void start(const Counts& spare, const Room& room = {.excess = 5000, .to_shed = 5000}) {
    const auto configuration = std::make_shared<const Configuration>(
        Configuration{.name = "a0",
                      .site = "a",
                      .keys = {{"session key"}, {"entry key"}},
                      .directory = std::make_shared<const overload::Directory>(directory_)});
    balancer_.reconfigure(*configuration);
    redirector_.emplace(host_, balancer_, metrics_, configuration);
    report(room);
    tell(spare);
  }

  void report(const Room& room) { balancer_.report(room, table_, host_.now()); }

  void tell(const Counts& spare, std::uint32_t senders = 1) {
    overload::Places places;
    for (const auto& [edge, count] : spare) {
      if (places.empty() || !edge.starts_with(places.back().site))
        places.push_back({.site = edge.substr(0, 1), .redirecting = senders});
      places.back().edges.push_back(
          {.id = overload::edge_id(edge), .spare = static_cast<std::uint32_t>(count)});
      places.back().spare += count;
    }
    balancer_.dispatcher().update(places, 1, host_.now());
  }

  // The host of the redirect, or "stays".
  std::string reload(SessionId session) {
    sessions_.note({{{.session = session, .linger = 1min, .is_segment = true}}}, host_.now());
    viewer_.session = session;
    const auto reply = redirector_->move(request_, viewer_, sessions_, host_.now());
    if (!reply) return "stays";
    EXPECT_EQ(reply->status, 307);
    const std::string_view url = reply->header("Location");
    EXPECT_THAT(url, testing::HasSubstr(std::string(request_.path()) + "?"));
    EXPECT_THAT(url, testing::ContainsRegex("[?&]via="));
    return std::string(url.substr(8, url.find('/', 8) - 8));
  }

  Counts reloads(int viewers) {
    Counts sent;
    for (int i = 0; i < viewers; ++i) ++sent[reload(world_.random())];
    return sent;
  }

  sim::World world_;
  sim::Host& host_ = world_.add_host("a0");
  overload::Directory directory_;
  http::Request request_{.target = "/live/match/s/token/1/0.m3u8", .secure = true};
  PlayingViewer viewer_{.channel = "match", .home = "a"};

 private:
  metrics::Registry metrics_;
  Balancer balancer_;
  overload::PlacesTable table_;
  overload::SessionTable sessions_;
  std::optional<Redirector> redirector_;
};

TEST_F(Shedding, UsesItsOwnSiteThenItsRegionThenOthers) {
  start({{"a0", 0}, {"a1", 10}, {"b0", 0}, {"b1", 60}, {"c0", 90}});
  EXPECT_THAT(reloads(10), ElementsAre(Pair("a1", 10)));
  EXPECT_THAT(reloads(20), ElementsAre(Pair("b1", 20)));
  EXPECT_THAT(reloads(50), ElementsAre(Pair("c0", 30), Pair("stays", 20)));
}

TEST_F(Shedding, SharesWhatAnotherSiteCanGreetWithItsNeighbours) {
  start({});
  tell({{"a0", 0}, {"b0", 900}}, 3);
  EXPECT_EQ(reloads(500)["b0"], 100);
  world_.run_for(500ms);
  EXPECT_EQ(reloads(500)["b0"], 50);
  world_.run_for(1s);
  EXPECT_EQ(reloads(500)["b0"], 0) << "the figures are old";
}

TEST_F(Shedding, GoesNoFurtherThanItMust) {
  start({{"a0", 0}, {"b0", 900}}, {.excess = 50, .to_shed = 7});
  EXPECT_EQ(reloads(100)["b0"], 7);
}

TEST_F(Shedding, UsesAHalfThatStillHasRoomASecondAfterTheOtherFellShort) {
  const Counts spare{{"a0", 0}, {"a1", 0}, {"a2", 50}, {"a3", 50}};
  start(spare);
  EXPECT_EQ(reload(1), "stays");
  world_.run_for(1s);
  tell(spare);
  EXPECT_THAT(reload(1), testing::AnyOf("a2", "a3"));
}

TEST_F(Shedding, SendsAViewerToTheSameEdgeWhileThatLives) {
  start({{"a0", 0}, {"b0", 90}});
  EXPECT_EQ(reload(1), "b0");
  tell({{"a0", 0}, {"b0", 0}, {"b1", 90}, {"c0", 90}});
  EXPECT_EQ(reload(1), "b0");
  tell({{"a0", 0}, {"b1", 90}, {"c0", 90}});
  EXPECT_EQ(reload(1), "b1");
  tell({{"a0", 0}, {"c0", 90}});
  EXPECT_EQ(reload(1), "c0");
  tell({{"a0", 0}});
  EXPECT_EQ(reload(1), "stays");
}

TEST_F(Shedding, KeepsToTheSitesOverflow) {
  directory_["a"].settings.overflow = {"c"};
  start({{"a0", 0}, {"b0", 90}, {"c0", 30}});
  EXPECT_THAT(reloads(20), ElementsAre(Pair("c0", 10), Pair("stays", 10)));
}

TEST_F(Shedding, KeepsAGuestToTheSitesThatItsHomeAllows) {
  directory_["c"].settings.overflow = {"a"};
  directory_["c"].settings.overflow_only = true;
  start({{"a0", 0}, {"b0", 90}});
  EXPECT_EQ(reload(1), "b0");
  viewer_.home = "c";
  EXPECT_EQ(reload(2), "stays");
}

TEST_F(Shedding, SendsNoStrangerToAnExclusiveSite) {
  directory_["b"].settings.networks = {"10.1.0.0/16"};
  directory_["b"].settings.exclusive = true;
  start({{"a0", 0}, {"b0", 90}});
  request_.client = IpAddress::parse("10.1.2.3").value_or(IpAddress());
  EXPECT_EQ(reload(1), "b0");
  request_.client = IpAddress::parse("10.2.2.3").value_or(IpAddress());
  EXPECT_EQ(reload(2), "stays");
  EXPECT_EQ(reload(1), "stays");
}

TEST_F(Shedding, PrefersASitesNameAndNeverChangesAViewersScheme) {
  directory_["b"].settings.url = "https://b";
  start({{"a0", 0}, {"b0", 90}});
  EXPECT_EQ(reload(1), "b");
  request_.secure = false;
  EXPECT_EQ(reload(2), "stays");
}

TEST_F(Shedding, KeepsAViewerWhosePathIsLong) {
  start({{"a0", 0}, {"b0", 90}});
  viewer_.round_trip = 300ms;
  EXPECT_EQ(reload(1), "stays");
}

TEST_F(Shedding, KeepsInItsSiteAViewerWhoseMpdNamesThatSite) {
  start({{"a0", 0}, {"a1", 10}, {"b0", 90}});
  request_.target = "/live/match/s/token/manifest.mpd?main=a";
  EXPECT_THAT(reloads(20), ElementsAre(Pair("a1", 10), Pair("stays", 10)));
}

TEST_F(Shedding, TakesViewersBackFromASiteWithoutRoomAsFarAsItHasAny) {
  start({{"a0", 0}, {"b0", 90}});
  ASSERT_EQ(reload(1), "b0");
  ASSERT_EQ(reload(2), "b0");
  world_.run_for(10s);
  report({.spare = 1});
  tell({{"a0", 1}, {"b0", 90}});
  EXPECT_EQ(reload(1), "b0");
  tell({{"a0", 1}, {"b0", 0}});
  EXPECT_EQ(reload(1), "stays");
  const bool is_left_there = reload(2) == "b0";
  EXPECT_KNOWN_ISSUE("guests-not-lowered", is_left_there, /*wanted=*/false, /*today=*/true);
}

}  // namespace
}  // namespace tidewave::edge
