#include "edge/redirect/redirector.h"

#include <gmock/gmock.h>

#include "sim/world/world.h"

namespace tidewave::edge {
namespace {

using testing::StartsWith;

// A router, and one site with one edge that has room.
class Redirecting : public testing::Test {
 protected:
  std::string sent_to(const overload::EdgeListing& edge, bool secure, const std::string& site_url = "") {
    return location({.name = "router"}, {{.url = site_url}, {edge}}, {.secure = secure});
  }

  // What an edge with one neighbour concludes from four viewers, of whom the last two ask in this way.
  double share_that_cannot_move(const overload::EdgeListing& neighbour, const http::Request& request) {
    const auto configuration = std::make_shared<const Configuration>(
        Configuration{.name = "self",
                      .site = "north",
                      .keys = {{"session key"}, {"entry key"}},
                      .directory = std::make_shared<const overload::Directory>(
                          overload::Directory{{"north", {{}, {{.name = "self"}, neighbour}}}})});
    Balancer balancer;
    balancer.reconfigure(*configuration);
    Redirector redirector(host_, balancer, metrics_, configuration);
    overload::SessionTable sessions;
    const http::Request plain{.target = "/a.m3u8"};
    for (SessionId session = 1; session <= 4; ++session) {
      sessions.note({{{.session = session, .linger = 1min, .is_segment = true}}}, host_.now());
      EXPECT_FALSE(redirector.move(session <= 2 ? plain : request, {session}, sessions, host_.now()));
      world_.run_for(1s);
    }
    sessions.allow({}, host_.now());
    return sessions.share_that_cannot_move();
  }

  // How long a full edge holds a redirected newcomer, when the last place elsewhere has just been promised.
  Duration time_to_redirect(Duration waited_for_room) {
    const auto configuration = std::make_shared<const Configuration>(
        Configuration{.name = "self",
                      .site = "north",
                      .keys = {{"session key"}, {"entry key"}},
                      .directory = std::make_shared<const overload::Directory>(overload::Directory{
                          {"north", {{}, {{.name = "self"}, {.name = "e", .url = "http://e.example"}}}}})});
    Balancer balancer;
    balancer.reconfigure(*configuration);
    Redirector redirector(host_, balancer, metrics_, configuration);
    const Instant arrived = host_.now();
    Join join = redirector.read_join({.target = "/live/a/master.m3u8"}, "a").value();
    join.grant.is_valid = true;
    world_.run_for(waited_for_room);
    balancer.dispatcher().update(
        {{.site = "north", .edges = {{.id = overload::edge_id("e"), .free = 1}}, .free = 1}}, 1, host_.now());
    EXPECT_TRUE(balancer.dispatcher().place_newcomer({}, host_.now()).destination);
    while (!redirector.send_elsewhere(join, host_.now())) {
      if (!join.turn_at) return Duration::max();
      world_.run_for(10ms);
    }
    return host_.now() - arrived;
  }

  // Where a full edge at 127.0.0.1:80 sends a newcomer, if its neighbour on 127.0.0.2 has room.
  std::string sent_on_one_machine(const std::string& called, std::uint16_t neighbours_port) {
    const std::vector<overload::EdgeListing> edges{
        {.name = "self", .host = "127.0.0.1", .on_this_machine = true, .port = 80},
        {.name = "e", .host = "127.0.0.2", .on_this_machine = true, .port = neighbours_port}};
    return location({.name = "self", .site = "north", .host = "127.0.0.1", .port = 80}, {{}, edges},
                    {.host = called, .direct = true});
  }

 private:
  // The site's last edge has room.
  std::string location(Configuration self, const overload::SiteListing& site, const Approach& approach) {
    self.keys = {{"session key"}, {"entry key"}};
    self.directory = std::make_shared<const overload::Directory>(overload::Directory{{"north", site}});
    const auto configuration = std::make_shared<const Configuration>(std::move(self));
    Balancer balancer;
    balancer.reconfigure(*configuration);
    const overload::EdgeId roomy = overload::edge_id(site.edges.back().name);
    balancer.dispatcher().update({{.site = "north", .edges = {{.id = roomy, .free = 100}}, .free = 100}}, 1,
                                 host_.now());
    Redirector redirector(host_, balancer, metrics_, configuration);
    Join join =
        redirector.read_join({.target = "/live/a/master.m3u8", .secure = approach.secure}, "a").value();
    join.approach.host = approach.host;
    join.approach.direct = approach.direct;
    const auto reply = redirector.send_elsewhere(join, host_.now());
    return reply ? std::string(reply->header("Location")) : "nowhere";
  }

  sim::World world_;
  sim::Host& host_ = world_.add_host("router");
  metrics::Registry metrics_;
};

TEST_F(Redirecting, ANewcomerOnHttpsIsNeverSentToPlainHttp) {
  EXPECT_EQ(sent_to({.name = "e", .host = "192.0.2.1", .port = 80}, true), "nowhere");
  EXPECT_EQ(sent_to({.name = "e", .url = "http://e.example"}, true), "nowhere");
  EXPECT_EQ(sent_to({.name = "e"}, true, "http://north.example"), "nowhere");
  EXPECT_EQ(sent_to({.name = "e", .host = "here", .on_this_machine = true, .port = 80}, true), "nowhere");
  EXPECT_THAT(sent_to({.name = "e", .url = "https://e.example"}, true), StartsWith("https://e.example/"));
}

TEST_F(Redirecting, ANewcomerOnHttpsIsSentOnlyToANameThatACertificateHas) {
  const overload::EdgeListing floating{.name = "e", .host = "192.0.2.1", .port = 80, .tls_port = 443};
  EXPECT_EQ(sent_to(floating, true), "nowhere");
  EXPECT_THAT(sent_to(floating, true, "https://north.example"), StartsWith("https://north.example/"));
  EXPECT_THAT(sent_to(floating, false), StartsWith("http://192.0.2.1:80/"));
  EXPECT_THAT(sent_to({.name = "e", .url = "https://e.example"}, false), StartsWith("https://e.example/"));
}

TEST_F(Redirecting, ANewcomerWhoCameByASharedNameIsNotSentToAnAddressThatDiesWithItsEdge) {
  EXPECT_EQ(sent_on_one_machine("live.example", 80), "nowhere");
  EXPECT_THAT(sent_on_one_machine("127.0.0.1", 80), StartsWith("http://127.0.0.2:80/"));
  EXPECT_THAT(sent_on_one_machine("live.example", 81), StartsWith("http://127.0.0.2:81/"));
}

TEST_F(Redirecting, TheWaitsForRoomAndForATurnEndBeforeAPlayerGivesUp) {
  EXPECT_NEAR(to_seconds(time_to_redirect(0s)), 1, 0.02);
  EXPECT_NEAR(to_seconds(time_to_redirect(1200ms)), 1.5, 0.02);
}

TEST_F(Redirecting, AnEdgeKnowsWhoCannotBeMovedBeforeItMustMoveAnybody) {
  const overload::EdgeListing named{.name = "e", .url = "http://e.example"};
  EXPECT_EQ(share_that_cannot_move(named, {.target = "/a.m3u8"}), 0);
  EXPECT_EQ(share_that_cannot_move(named, {.target = "/a.m3u8?stay"}), 0.5);
  EXPECT_EQ(share_that_cannot_move(named, {.target = "/a.m3u8", .secure = true}), 0.5);
  EXPECT_EQ(share_that_cannot_move({.name = "e"}, {.target = "/a.m3u8"}), 1);
}

}  // namespace
}  // namespace tidewave::edge
