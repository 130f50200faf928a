#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tidewave::origin
