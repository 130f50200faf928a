// A router before four edges' session tables, whose figures reach it late.
#include <gtest/gtest.h>

#include <deque>

#include "overload/tuning.h"
#include "router/worker.h"
#include "sim/world/world.h"
#include "support/known_issue.h"

namespace tidewave::router {
namespace {

constexpr std::size_t kEdges = 4;
constexpr std::size_t kAdmitted = 850;  // By an edge whose max_viewers is 1,000.
constexpr Duration kSegment = 2s;
constexpr Duration kReportPeriod = 200ms;
constexpr Duration kReportDelay = 200ms;

struct Viewer : http::ReplySink {
  void reply(std::uint64_t /*ticket*/, http::Response response) override { on_reply(response); }
  bool wants(std::uint64_t /*ticket*/) const override { return true; }

  std::function<void(const http::Response&)> on_reply;
  overload::SessionId session = 0;
  Instant asked_at;
  bool has_left = false;
};

class ChannelChange : public testing::Test {
 protected:
  ChannelChange() {
    balancer_.reconfigure(*configuration_);
    tick();
    report();
    world_.run_for(2s);
  }

  void after(Duration delay, std::function<void()> action) {
    timers_.push_back(host_.after(delay, std::move(action)));
  }
  Duration any_time_within(Duration span) { return span * static_cast<int>(host_.random() % 1000) / 1000; }

  void join() {
    Viewer& viewer = *viewers_.emplace_back(std::make_shared<Viewer>());
    viewer.session = viewers_.size();
    viewer.asked_at = host_.now();
    viewer.on_reply = [this, &viewer](const http::Response& response) {
      if (response.status != 302) return answered(viewer, refused_);
      arrive(viewer, response.header("Location").at(std::string_view("http://e").size()) - '0', 0s);
    };
    worker_.handle({.target = "/live/a/master.m3u8"}, http::Responder(viewers_.back(), 0));
  }
  void join_within(Duration span, std::size_t newcomers) {
    for (; newcomers > 0; --newcomers) after(any_time_within(span), [this] { join(); });
  }
  void fill(std::size_t viewers) {
    join_within(15s, viewers);
    world_.run_for(30s);
    ASSERT_EQ(std::exchange(admitted_, 0), viewers);
    longest_wait_ = {};
  }

  sim::World world_;
  std::vector<std::shared_ptr<Viewer>> viewers_;
  std::array<overload::SessionTable, kEdges> edges_;
  overload::Allowance allowance_{.places = kAdmitted};
  bool viewers_are_cut_off_ = false;
  std::size_t admitted_ = 0;
  std::size_t refused_ = 0;
  Duration longest_wait_{};

 private:
  void answered(const Viewer& viewer, std::size_t& count) {
    ++count;
    longest_wait_ = std::max(longest_wait_, host_.now() - viewer.asked_at);
  }

  // A full edge passes the newcomer on to the one with the most room, or else refuses it.
  void arrive(Viewer& viewer, std::size_t edge, Duration waited) {
    const auto answer = edges_.at(edge).admit(viewer.session, waited, true, host_.now()).answer;
    if (answer == overload::Verdict::kAdmit) {
      answered(viewer, admitted_);
      return play(viewer, edge);
    }
    if (answer == overload::Verdict::kFull) {
      const auto* roomiest = std::ranges::max_element(edges_, {}, &overload::SessionTable::free_places);
      if (roomiest->free_places() > 0)
        edge = roomiest - edges_.begin();
      else
        return answered(viewer, refused_);
    }
    after(overload::kTick, [=, this, &viewer] { arrive(viewer, edge, waited + overload::kTick); });
  }

  void play(Viewer& viewer, std::size_t edge) {
    if (viewer.has_left) return;
    const overload::SessionActivity segment{
        .session = viewer.session, .linger = overload::kLinger, .is_segment = true};
    if (!viewers_are_cut_off_) edges_.at(edge).note({&segment, 1}, host_.now());
    after(viewers_are_cut_off_ ? 200ms : kSegment, [=, this, &viewer] { play(viewer, edge); });
  }

  void tick() {
    for (overload::SessionTable& edge : edges_) edge.allow(allowance_, host_.now());
    after(overload::kTick, [this] { tick(); });
  }

  void report() {
    overload::SitePlaces site{.site = "north"};
    for (std::size_t edge = 0; edge < kEdges; ++edge) {
      site.edges.push_back(
          {.id = overload::edge_id(fmt::format("e{}", edge)),
           .free = static_cast<std::uint32_t>(edges_.at(edge).free_places()),
           .arriving = static_cast<std::uint32_t>(edges_.at(edge).free_places()),
           .vacant = static_cast<std::uint32_t>(edges_.at(edge).places_worth_waiting_for())});
      site.free += site.edges.back().free;
    }
    after(kReportDelay, [this, site] { balancer_.dispatcher().update({site}, host_.random(), host_.now()); });
    after(kReportPeriod, [this] { report(); });
  }

  sim::Host& host_ = world_.add_host("router");
  metrics::Registry metrics_;
  edge::Balancer balancer_;
  std::shared_ptr<const edge::Configuration> configuration_ =
      std::make_shared<const edge::Configuration>(edge::Configuration{
          .name = "router",
          .keys = {{"session key"}, {"entry key"}},
          .directory = std::make_shared<const overload::Directory>(overload::Directory{
              {"north",
               {.edges = {
                    {"e0", "http://e0"}, {"e1", "http://e1"}, {"e2", "http://e2"}, {"e3", "http://e3"}}}}})});
  Worker worker_{host_, balancer_, metrics_, configuration_};
  std::deque<Handle> timers_;
};

class ChannelChangeWithin : public ChannelChange, public testing::WithParamInterface<int> {};

TEST_P(ChannelChangeWithin, RefusesNobodyInAFleetThatIsFourFifthsFull) {
  fill(3200);
  for (const auto& viewer : viewers_) {
    after(any_time_within(GetParam() * 1ms), [this, viewer] {
      viewer->has_left = true;
      join();
    });
  }
  world_.run_for(30s);
  EXPECT_EQ(admitted_ + refused_, 3200);
  EXPECT_LT(to_seconds(longest_wait_), 8);
  EXPECT_KNOWN_ISSUE("channel-change-refused", refused_, 0U,
                     testing::Le(GetParam() * 1ms < overload::kLinger ? 3000U : 1200U));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ChannelChangeWithin, testing::Values(500, 2000, 5000, 15000));

// Four seconds is the longest outage that a buffer of three segments always covers.
TEST_F(ChannelChange, AShortOutageOfViewersDoesNotOverfillAFullEdge) {
  fill(kEdges * kAdmitted);
  join_within(8s, 4000);
  viewers_are_cut_off_ = true;
  world_.run_for(4s);
  viewers_are_cut_off_ = false;
  world_.run_for(12s);
  EXPECT_EQ(refused_, 4000);
  for (const overload::SessionTable& edge : edges_) EXPECT_EQ(edge.viewers(), kAdmitted);
}

using BusyMachines = ChannelChange;

TEST_F(BusyMachines, MakeNewcomersWaitIfThePlacesComeBack) {
  fill(1000);
  allowance_ = {.places = 100, .limit = overload::Limit::kProcessor};
  world_.run_for(1s);
  join_within(2s, 1000);
  world_.run_for(2s);
  allowance_.places = kAdmitted;
  world_.run_for(6s);
  EXPECT_EQ(admitted_, 1000);
}

TEST_F(BusyMachines, HoldASuddenCrowdUntilItHasShownWhatTheyCarry) {
  allowance_ = {.places = 160, .limit = overload::Limit::kProcessor, .possible_places = kAdmitted};
  world_.run_for(10s);
  join_within(500ms, 3000);
  world_.run_for(1s);
  allowance_ = {.places = kAdmitted};
  world_.run_for(6s);
  EXPECT_EQ(admitted_, 3000);
}

TEST_F(BusyMachines, RefuseAtOnceWhenThePlacesHaveStayedAway) {
  fill(1000);
  allowance_ = {.places = 100, .limit = overload::Limit::kProcessor};
  world_.run_for(9s);
  join_within(1s, 100);
  world_.run_for(2s);
  EXPECT_EQ(refused_, 100);
  EXPECT_LT(longest_wait_, 100ms);
}

TEST_F(ChannelChange, AFleetWhoseViewersPlayOnRefusesWithinTwoSeconds) {
  fill(kEdges * kAdmitted);
  join_within(2s, 1000);
  world_.run_for(5s);
  EXPECT_EQ(refused_, 1000);
  EXPECT_LT(to_seconds(longest_wait_), 2);
}

}  // namespace
}  // namespace tidewave::router
