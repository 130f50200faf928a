// A backend's revocations, through three origins in a simulated world.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class Revocations : public testing::Test {
 protected:
  void SetUp() override {
    trio.settings.revocation.channels["match"] = {TokenCheck::of({"backend"}), 1h};
    ASSERT_TRUE(trio.form());
  }

  int post(std::size_t at, std::string body, std::string_view key = "backend",
           std::string target = "/revocations/match") {
    return trio
        .call(at, Trio::kIngestPort, key,
              {.method = http::Method::kPost, .target = std::move(target), .body = Bytes(std::move(body))})
        .status;
  }

  bool is_revoked(std::size_t at, std::string_view subject, Duration later = 0s) {
    const timeline::State& state = trio.origin(at).state();
    return state.restrictions().is_revoked(timeline::subject_key("match", subject), state.clock() + later);
  }

  Trio trio;
};

TEST_F(Revocations, TheKeyIsGoodForOneChannelAndNothingElse) {
  const std::string body = R"({"subjects": ["pirate"]})";
  EXPECT_EQ(post(0, body, "other"), 401);
  EXPECT_EQ(post(0, body, ""), 401);
  EXPECT_EQ(post(0, body, "backend", "/revocations/other"), 401);
  EXPECT_EQ(post(0, "bytes", "backend", "/ingest/match@main.1/0.ts"), 401);
  EXPECT_FALSE(is_revoked(0, "pirate"));
}

TEST_F(Revocations, AreRefusedForANameThatDiffersFromAKnownOneOnlyInCase) {
  trio.settings.revocation.defaults = {TokenCheck::of({"backend"}), 1h};
  for (std::size_t at = 0; at < kOrigins; ++at) trio.host(at).cut_power();
  ASSERT_TRUE(trio.form());
  EXPECT_EQ(post(0, R"({"subjects": ["pirate"]})", "backend", "/revocations/Match"), 404);
  EXPECT_EQ(post(0, R"({"subjects": ["pirate"]})", "backend", "/revocations/other"), 200);
}

TEST_F(Revocations, ABadRequestRevokesNobody) {
  std::string many = R"({"subjects": ["pirate")";
  for (int i = 0; i < 1000; ++i) many += ",1";
  for (const std::string& body : std::vector<std::string>{
           "", "{}", "[]", R"({"subject": "pirate"})", R"({"subjects": "pirate"})",
           R"({"subjects": ["pirate", ""]})", R"({"subjects": ["pirate"], "seconds": 0})",
           R"({"subjects": ["pirate"], "seconds": 1e99})", many + "]}",
           R"({"subjects": ["pirate"], "seconds": 18446744073709551615})",
           R"({"subjects":)" + std::string(200'000, '[') + std::string(200'000, ']') + "}"}) {
    EXPECT_EQ(post(0, body), 400) << body.substr(0, 60);
  }
  EXPECT_FALSE(is_revoked(0, "pirate"));
}

TEST_F(Revocations, OutlastTheSessionsAndAreNeverShortened) {
  ASSERT_EQ(post(0, "\xef\xbb\xbf{\"subjects\": [\"pirate\", 7]}\r\n"), 200);
  ASSERT_EQ(post(0, R"({"subjects": ["pirate", "fan"], "seconds": 10})"), 200);
  EXPECT_TRUE(is_revoked(0, "pirate", 1h) && is_revoked(0, "7", 1h) && is_revoked(0, "fan"));
  EXPECT_FALSE(is_revoked(0, "pirate", 62min) || is_revoked(0, "fan", 12s));
}

TEST_F(Revocations, AreConfirmedOnlyOnceTwoOriginsHaveStoredThem) {
  trio.host(2).cut_power();
  ASSERT_EQ(post(0, R"({"subjects": ["pirate"]})"), 200);
  trio.host(1).cut_power();
  EXPECT_EQ(post(0, R"({"subjects": ["fan"]})"), 503);
  trio.host(0).cut_power();
  ASSERT_TRUE(trio.form());
  trio.world.run_for(1s);
  for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_TRUE(is_revoked(at, "pirate"));
}

}  // namespace
}  // namespace tidewave::origin
