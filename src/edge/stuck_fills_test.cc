// An edge that gets the timeline, and no segments.
#include <set>

#include "edge/edge_fixture.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

// The three edges are a cell. The parameter is the one that the test looks at, so a relay or a member.
class StuckFills : public EdgeFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr std::uint16_t kPeerPort = 81;

  struct Gate final : http::Handler {
    Gate(StuckFills& test, http::Handler& inner) : test(test), inner(inner) {}

    void handle(const http::Request& request, http::Responder responder) override {
      const auto fill = cache::ShieldFill::parse(request);
      if (fill && (test.deaf.contains(request.caller->name) || (&inner == &test.shield && test.site_is_deaf)))
        return unanswered.push_back(std::move(responder));
      if (fill && &inner == &test.shield && test.shield_waits) {
        return test.world.schedule(cache::kLongestHold,
                                   [responder] { responder.send({.status = cache::kStatusAskAgain}); });
      }
      inner.handle(request, std::move(responder));
    }

    StuckFills& test;
    http::Handler& inner;
    std::vector<http::Responder> unanswered;
  };

  StuckFills() {
    shield_host.serve(80, gates_.emplace_back(*this, shield));
    for (Member& member : fleet.edges) member.peer = Address{member.name, kPeerPort};
    for (const auto& each : edges) {
      each->host.identity = {each->host.name(), Role::kEdge, "north"};
      each->host.serve(kPeerPort, gates_.emplace_back(*this, each->edge->peer_handler()));
      each->edge->reconfigure(fleet, each->configuration);
    }
    current = GetParam();
    publish(3);
    world.run_for(2s);
    playlist_ = join();
    play(4s);
  }

  // Each edge whose port is open has a viewer. Gives for how long the one under test was not ready.
  Duration play(Duration span) {
    Duration unready{};
    for (Duration at{}; at < span; at += 100ms) {
      if (at % 2s == 0s) {
        shield.publish();
        for (current = 0; current < edges.size(); ++current) {
          if (here().close_reason == CloseReason::kNone) ask(playlist_);
        }
        current = GetParam();
      }
      world.run_for(100ms);
      if (!here().edge->ready()) unready += 100ms;
      for (const auto& each : edges)
        ports_closed_for += each->close_reason == CloseReason::kNone ? 0ms : 100ms;
    }
    return unready;
  }

  std::set<std::string> deaf;   // No answer to a fill reaches these edges.
  bool site_is_deaf = false;    // None from the shield reaches any.
  bool shield_waits = false;    // For origins that give it nothing.
  Duration ports_closed_for{};  // Summed over the edges.

 private:
  std::deque<Gate> gates_;
  std::string playlist_;
};

INSTANTIATE_TEST_SUITE_P(AtEachEdge, StuckFills, testing::Values(0, 1, 2));

TEST_P(StuckFills, SendViewersToTheNeighboursUntilSegmentsComeAgain) {
  deaf = {here().host.name()};
  play(4s);
  EXPECT_EQ(play(60s), 60s);
  EXPECT_EQ(here().close_reason, CloseReason::kCutOff);
  const NodeStatus status = here().edge->status();
  EXPECT_THAT(status.problems,
              testing::Contains(testing::Field(&Problem::text, testing::HasSubstr("no segments"))));
  EXPECT_EQ(status.figures.at("failover_room"), 0);
  EXPECT_EQ(get(kMaster).status, 503);
  for (const auto& other : edges) EXPECT_EQ(other->edge->ready().has_value(), other.get() != &here());

  deaf.clear();
  play(4s);
  EXPECT_EQ(play(10s), 0s);
  EXPECT_EQ(here().close_reason, CloseReason::kNone);
  EXPECT_EQ(get(kMaster).status, 200);
}

TEST_P(StuckFills, CloseNoPortWhenNoNeighbourDoesBetter) {
  deaf = {"a", "b", "c"};
  play(10s);
  EXPECT_FALSE(here().edge->ready());
  for (const auto& each : edges) EXPECT_EQ(each->close_reason, CloseReason::kNone);
}

TEST_P(StuckFills, AreNoticedBehindRelaysThatHaveThem) {
  site_is_deaf = true;
  play(12s);
  EXPECT_EQ(play(40s), 40s);
  for (const auto& each : edges) EXPECT_EQ(each->close_reason, CloseReason::kNone);
  site_is_deaf = false;
  play(4s);
  EXPECT_EQ(play(10s), 0s);
}

TEST_P(StuckFills, CloseNoPortWhileAWholeSiteNoticesThem) {
  site_is_deaf = true;
  play(20s);
  EXPECT_KNOWN_ISSUE("stuck-relay-closes-first", ports_closed_for, testing::Eq(0s), testing::Le(1500ms));
}

TEST_P(StuckFills, AreNotWhatTheShieldRefuses) {
  shield.gives_segments = false;
  EXPECT_EQ(play(40s), 0s);
}

TEST_P(StuckFills, AreNotWhatTheShieldAwaits) {
  shield_waits = true;
  EXPECT_EQ(play(40s), 0s);
}

TEST_P(StuckFills, EndOnceOnlyTheOriginsFail) {
  site_is_deaf = true;
  play(12s);
  ASSERT_FALSE(here().edge->ready());
  site_is_deaf = false;
  shield_waits = true;
  play(8s);
  EXPECT_EQ(play(40s), 0s);
  EXPECT_EQ(get(kMaster).status, 200);
}

}  // namespace
}  // namespace tidewave::edge
