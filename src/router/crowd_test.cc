// A crowd from one small site's network asks the routers of a fleet that is 70% full.
#include <gtest/gtest.h>

#include <deque>

#include "edge/auth/access_token.h"
#include "overload/tuning.h"
#include "router/worker.h"
#include "sim/world/world.h"

namespace tidewave::router {
namespace {

// 56 edges in sites of three, but the crowd's site has two. Each site overflows to the next two.
class CrowdAtOneSite : public testing::Test {
 protected:
  static constexpr std::size_t kEdgesInFleet = 56;
  static constexpr std::size_t kNewcomers = 10'900;
  static constexpr double kVacantEach = 790;

  void start(std::size_t routers) {
    overload::Directory directory;
    for (std::size_t edge = 0; edge < kEdgesInFleet; ++edge) {
      overload::SiteListing& site = directory[site_of(edge)];
      site.edges.push_back({fmt::format("e{}", edge), fmt::format("http://e{}", edge)});
      site.settings.overflow = {site_of((edge + 3) % kEdgesInFleet), site_of((edge + 6) % kEdgesInFleet)};
    }
    directory[site_of(0)].settings.networks = {"10.0.0.0/8"};
    const auto configuration = std::make_shared<const edge::Configuration>(
        edge::Configuration{.name = "router",
                            .settings = {.proxy_protocol_from = "10.0.0.1"},  // It ends TLS.
                            .keys = {{"session key"}, {"entry key"}},
                            .channel_defaults = {.require_entry = true},
                            .routers = routers,
                            .directory = std::make_shared<const overload::Directory>(std::move(directory))});
    while (routers_.size() < routers) routers_.emplace_back(host_, configuration);
    tick();
    report();
    world_.run_for(2s);
  }

  // Gives how many the routers refused.
  std::size_t play_crowd(Duration span, std::size_t routers_asked, int tier = 0) {
    for (std::size_t at = 0; at < kNewcomers; ++at)
      after(span * at / kNewcomers, [=, this] { join(routers_[at % routers_asked], at, tier); });
    world_.run_for(span + 15s);
    EXPECT_EQ(sent_ + refused_, kNewcomers);
    return refused_;
  }

  // Of each edge, beside the viewers that it has.
  std::vector<overload::Allowance> allowances_{kEdgesInFleet, {.places = kVacantEach, .first_offer = 200}};

 private:
  struct RouterNode {
    RouterNode(sim::Host& host, const std::shared_ptr<const edge::Configuration>& configuration)
        : worker(host, balancer, metrics, configuration) {
      balancer.reconfigure(*configuration);
    }

    metrics::Registry metrics;
    edge::Balancer balancer;
    Worker worker;
  };
  struct Asker : http::ReplySink {
    void reply(std::uint64_t /*ticket*/, http::Response response) override { on_reply(response); }
    bool wants(std::uint64_t /*ticket*/) const override { return true; }

    std::function<void(const http::Response&)> on_reply;
  };

  static std::string site_of(std::size_t edge) { return fmt::format("s{:02}", (edge + 1) / 3); }
  void after(Duration delay, std::function<void()> action) {
    timers_.push_back(host_.after(delay, std::move(action)));
  }

  void join(RouterNode& router, std::size_t at, int tier) {
    const auto asker = askers_.emplace_back(std::make_shared<Asker>());
    asker->on_reply = [this, at](const http::Response& response) {
      ++(response.status == 302 ? sent_ : refused_);
      if (response.status != 302) return;
      const std::string location(response.header("Location"));
      const overload::SessionActivity segment{.session = at + 1, .linger = 1h, .is_segment = true};
      overload::SessionTable& edge = edges_.at(std::stoul(location.substr(location.find("//e") + 3)));
      if (edge.admit(at + 1, Duration::max(), true, host_.now()).answer == overload::Verdict::kAdmit)
        edge.note({&segment, 1}, host_.now());
    };
    const std::string target =
        "/live/a/master.m3u8?entry=" +
        edge::make_access_token(
            edge::JwsKey::shared("entry key"),
            {.channel = "a", .expires = host_.wall_time() + 1h, .subject = std::to_string(at), .tier = tier});
    router.worker.handle({.target = target, .client = IpAddress::parse("10.0.0.1").value()},
                         http::Responder(asker, 0));
  }

  void tick() {
    for (std::size_t edge = 0; edge < kEdgesInFleet; ++edge)
      edges_.at(edge).allow(allowances_[edge], host_.now());
    after(overload::kTick, [this] { tick(); });
  }

  void report() {
    overload::Places places;
    for (std::size_t edge = 0; edge < kEdgesInFleet; ++edge) {
      if (places.empty() || places.back().site != site_of(edge)) places.push_back({site_of(edge)});
      const auto free = static_cast<std::uint32_t>(edges_.at(edge).free_places());
      places.back().edges.push_back(
          {.id = overload::edge_id(fmt::format("e{}", edge)),
           .free = free,
           .arriving = free,
           .vacant = static_cast<std::uint32_t>(edges_.at(edge).places_worth_waiting_for())});
      places.back().free += free;
    }
    after(200ms, [this, places] {
      for (RouterNode& router : routers_)
        router.balancer.dispatcher().update(places, host_.random(), host_.now());
    });
    after(200ms, [this] { report(); });
  }

  sim::World world_;
  sim::Host& host_ = world_.add_host("routers");
  std::array<overload::SessionTable, kEdgesInFleet> edges_;
  std::vector<std::shared_ptr<Asker>> askers_;
  std::deque<RouterNode> routers_;
  std::deque<Handle> timers_;
  std::size_t sent_ = 0;
  std::size_t refused_ = 0;
};

TEST_F(CrowdAtOneSite, IsSentOnWhileOtherSitesHaveRoom) {
  start(3);
  EXPECT_EQ(play_crowd(10s, 3), 0);
}

TEST_F(CrowdAtOneSite, IsSentOnWhenItsOwnSitesHavePlacesButNoProcessorTime) {
  for (std::size_t edge = 0; edge < 8; ++edge) allowances_[edge].places_while_joining = 0;
  start(3);
  EXPECT_EQ(play_crowd(10s, 3), 0);
}

TEST_F(CrowdAtOneSite, IsSentOnWhenEveryEdgeIsShortOfProcessorTime) {
  for (overload::Allowance& allowance : allowances_)
    allowance = {.places = 250, .limit = overload::Limit::kProcessor, .places_while_joining = 400};
  start(3);
  EXPECT_EQ(play_crowd(10s, 3), 0);
}

TEST_F(CrowdAtOneSite, IsSentOnWhenOnlyFewEdgesHaveProcessorTime) {
  for (std::size_t edge = 0; edge < kEdgesInFleet; ++edge)
    allowances_[edge].places_while_joining = edge % 4 == 0 ? 1500 : 0;
  start(3);
  EXPECT_EQ(play_crowd(10s, 3), 0);
}

TEST_F(CrowdAtOneSite, IsHeldByOneRouterOfMany) {
  start(12);
  EXPECT_EQ(play_crowd(2s, 1), 0);
}

TEST_F(CrowdAtOneSite, FaresNoWorseForAHigherTier) {
  start(12);
  EXPECT_EQ(play_crowd(2s, 1, 1), 0);
}

}  // namespace
}  // namespace tidewave::router
