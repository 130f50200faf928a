#include "edge/auth/access_token.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "edge/auth/grant.h"
#include "edge/auth/session.h"

namespace tidewave::edge {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

const std::vector<std::string> kKeys{"first", "second"};

std::string token_with(const json& more, const std::string& key = "second") {
  json claims{{"channel", "match"}, {"exp", 100}};
  claims.update(more);
  return write_jwt(JwsKey::shared(key), claims);
}

// "admitted", or why not.
std::string verdict(std::string_view token, WallTime now = WallTime(99s), Configuration configuration = {}) {
  configuration.keys.access = kKeys;
  const auto subject = AccessTokens(std::make_shared<const Configuration>(std::move(configuration)))
                           .check(token, "match", now);
  return subject ? "admitted" : subject.error().message;
}

TEST(AccessTokens, AreGoodForOneChannelUntilTheyExpire) {
  const std::string token =
      make_access_token(JwsKey::shared("second"), {.channel = "match", .expires = WallTime(100s)});
  EXPECT_EQ(verdict(token, WallTime(100s) - 1ms), "admitted");
  EXPECT_THAT(verdict(token, WallTime(100s)), HasSubstr("expired"));
  EXPECT_THAT(verdict(token_with({{"channel", "other"}})), HasSubstr("channel"));
}

TEST(AccessTokens, NeedAWholeSignatureByOneOfTheKeys) {
  const std::string token = token_with(json::object());
  for (std::size_t size = 0; size < token.size(); ++size)
    EXPECT_NE(verdict(token.substr(0, size)), "admitted") << size;
  EXPECT_NE(verdict(token + ".x"), "admitted");
  EXPECT_NE(verdict(token_with(json::object(), "third")), "admitted");
  const std::string payload = token.substr(token.find('.'), token.rfind('.') - token.find('.') + 1);
  EXPECT_NE(verdict(to_base64url(R"({"alg":"none"})") + payload), "admitted");
}

TEST(AccessTokens, AreRefusedForAnotherAudienceOrABadSubject) {
  for (const json& claim :
       {json{{"aud", "live"}}, json{{"sub", std::string(300, 'a')}}, json{{"sub", true}}}) {
    EXPECT_NE(verdict(token_with(claim)), "admitted") << claim;
  }
  const Configuration named{.channel_defaults = {.entry_audience = "live"}};
  EXPECT_EQ(verdict(token_with({{"aud", "live"}}), WallTime(99s), named), "admitted");
  EXPECT_THAT(verdict(token_with({{"aud", "other"}}), WallTime(99s), named), HasSubstr("aud"));
}

TEST(AccessTokens, TheirSubjectCannotBeReadOrFollowedInUrls) {
  const std::string subject = "zoe@example.net";
  const SessionTokens tokens{std::span(kKeys).last(1)};
  const std::string session = tokens.write("match", {.id = 1, .subject = subject});
  const std::string grant =
      Grants(std::span(kKeys).last(1)).write("match", {.access_token = subject}, WallTime(0s));
  for (const std::string& part :
       {session.substr(0, session.find('~')), grant.substr(1, grant.rfind('.') - 1)}) {
    EXPECT_THAT(from_base64url(part).value(), Not(HasSubstr(subject)));
    EXPECT_THAT(part, Not(HasSubstr(to_hex(subject))));
  }
  EXPECT_NE(tokens.write("match", {.id = 2, .subject = subject}).substr(0, 16), session.substr(0, 16));
  EXPECT_EQ(SessionTokens(kKeys).read("match", session).value().subject, subject);
  EXPECT_EQ(Grants(kKeys).read("match", grant, WallTime(0s)).access_token, subject);
}

}  // namespace
}  // namespace tidewave::edge
