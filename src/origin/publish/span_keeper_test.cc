#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

TEST(SpanKeeper, ARevocationOutlastsSessionsFromBeforeTheLifetimeWasLowered) {
  Trio trio;
  trio.settings.revocation.channels["match"] = {TokenCheck::of({"backend"}), 5h, 30min};
  ASSERT_TRUE(trio.form());
  ASSERT_LT(trio.publish(0).status, 300);
  trio.world.run_for(2s);
  trio.settings.revocation.channels["match"].session_lifetime = 5s;
  for (std::size_t at = 0; at < kOrigins; ++at) trio.host(at).cut_power();
  ASSERT_TRUE(trio.form());
  trio.world.run_for(2s);

  for (const char* body : {R"({"subjects": ["pirate"]})", R"({"subjects": ["fan"], "seconds": 10})"}) {
    const Call call{
        .method = http::Method::kPost, .target = "/revocations/match", .body = Bytes(std::string(body))};
    ASSERT_EQ(trio.call(0, Trio::kIngestPort, "backend", call).status, 200);
  }
  const auto is_revoked = [&state = trio.origin(0).state()](std::string_view subject, Duration later) {
    return state.restrictions().is_revoked(timeline::subject_key("match", subject), state.clock() + later);
  };
  EXPECT_TRUE(is_revoked("pirate", 5h + 30min));
  EXPECT_FALSE(is_revoked("pirate", 5h + 32min));
  EXPECT_FALSE(is_revoked("fan", 12s));
}

class LoweredLease : public testing::Test {
 protected:
  void SetUp() override {
    rules_.defaults = {std::nullopt, 1h, 30min};
    ASSERT_TRUE(trio_.form());
    ASSERT_LT(trio_.publish(0).status, 300);
    trio_.world.run_for(2s);
  }

  void restart() {
    for (std::size_t at = 0; at < kOrigins; ++at) trio_.host(at).cut_power();
    ASSERT_TRUE(trio_.form());
    trio_.world.run_for(2s);
  }

  std::string longest_lease(const std::string& channel) {
    std::string said;
    trio_.origin(0).command({"longest-lease", {{"channel", channel}}},
                            [&](const Result<std::string>& reply) { said = reply.value(); });
    return said;
  }

  Duration logged_lease(Duration later) {
    const timeline::State& state = trio_.origin(0).state();
    return state.restrictions().lease("match").longest_at(state.clock() + later);
  }

  Trio trio_;
  ingest::RevocationRules& rules_ = trio_.settings.revocation;
};

TEST_F(LoweredLease, CountsOnlyOnceTheOldOneHasRunOut) {
  for (const Duration lease : {5min + 0s, 10s}) {
    rules_.channels["match"] = {std::nullopt, 1h, lease};
    restart();
    EXPECT_EQ(longest_lease("match"), "1800");
  }
  EXPECT_EQ(logged_lease(30min), 30min);
  EXPECT_EQ(logged_lease(31min), 10s);
}

TEST_F(LoweredLease, IsRememberedForAChannelThatGoesBackToTheDefault) {
  rules_.channels["match"] = {std::nullopt, 1h, 2h};
  restart();
  rules_.channels.clear();
  restart();
  EXPECT_EQ(longest_lease("match"), "7200");
  EXPECT_EQ(longest_lease("other"), "1800");
}

TEST_F(LoweredLease, IsRememberedForAllChannelsIfItIsTheDefault) {
  rules_.defaults.lease = 10s;
  restart();
  EXPECT_EQ(longest_lease("match"), "1800");
  EXPECT_EQ(longest_lease("other"), "1800");
}

// "match" goes on air, and "final" does not.
class ChannelNotYetOnAir : public testing::Test {
 protected:
  void begin_the_other() {
    trio_.settings.revocation.defaults = {std::nullopt, 24h, 30min};
    ASSERT_TRUE(trio_.form());
    ASSERT_LT(trio_.publish(0).status, 300);
    trio_.world.run_for(2s);
  }

  void shorten_sessions() { trio_.settings.revocation.channels["final"] = {std::nullopt, 5s, 10s}; }

  Duration length_of_revocations() {
    const timeline::State& state = trio_.origin(0).state();
    return state.restrictions().session_span("final").longest_from(state.clock());
  }

  Trio trio_;
};

TEST_F(ChannelNotYetOnAir, HasItsOwnSpanAndNotTheDefault) {
  shorten_sessions();
  begin_the_other();
  EXPECT_EQ(length_of_revocations(), 75s);
}

TEST_F(ChannelNotYetOnAir, HadNoSessionsBeforeItGotItsSettings) {
  begin_the_other();
  shorten_sessions();
  for (std::size_t at = 0; at < kOrigins; ++at) trio_.host(at).cut_power();
  ASSERT_TRUE(trio_.form());
  trio_.world.run_for(2s);
  EXPECT_KNOWN_ISSUE("first-revocations-last-long", length_of_revocations(), testing::Eq(75s),
                     testing::AllOf(testing::Gt(75s), testing::Le(24h + 31min)));
}

}  // namespace
}  // namespace tidewave::origin
