#include "edge/auth/session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "edge/serve/route.h"
#include "edge/settings.h"

namespace tidewave::edge {
namespace {

const std::vector<std::string> kSessionKeys{"first", "second"};

Session any_session() {
  return {.id = *rc::gen::arbitrary<SessionId>(),
          .site = *rc::gen::container<std::string>(rc::gen::elementOf(std::string("ab09.-_"))),
          .expiry = {std::chrono::seconds(*rc::gen::arbitrary<std::uint32_t>()),
                     *rc::gen::arbitrary<timeline::HistoryId>()},
          .has_access = *rc::gen::arbitrary<bool>(),
          .subject = *rc::gen::arbitrary<std::string>(),
          .is_chromium = *rc::gen::arbitrary<bool>(),
          .is_gstreamer = *rc::gen::arbitrary<bool>()};
}

RC_GTEST_PROP(SessionTokens, ASessionSurvivesItsUrlOnAnyEdgeThatHasTheKey,
              (std::uint64_t event, bool rewind)) {
  const Session session = any_session();
  const std::string token = SessionTokens(std::span(kSessionKeys).last(1)).write("match", session);
  const manifest::Pathway pathway = session_pathway({.token = token, .event = event, .rewind = rewind});
  const std::string path = "/live/match/" + pathway.before + "7" + pathway.after;
  const Route route = parse_route(path);
  RC_ASSERT(route.resource == Resource::kPlaylist && route.event == event && route.track == 7 &&
            route.rewind == rewind);
  RC_ASSERT(SessionTokens(kSessionKeys).read(route.channel, route.token) == session);
  RC_ASSERT(without_secrets(path + "?entry=x").find(token.substr(token.size() - 20)) == std::string::npos);
}

RC_GTEST_PROP(SessionTokens, AnyChangeSpoilsAToken, (char replacement)) {
  const SessionTokens tokens(kSessionKeys);
  const std::string token = tokens.write("match", any_session());
  const auto at = *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, token.size()));
  RC_PRE(token[at] != replacement);
  RC_ASSERT(!tokens.read("match", std::string(token).replace(at, 1, 1, replacement)));
  RC_ASSERT(!tokens.read("match", std::string(token).insert(at, 1, replacement)));
  RC_ASSERT(!tokens.read("match", token.substr(0, at)));
}

TEST(SessionTokens, AreGoodForOneChannelAndOneKey) {
  const std::string token = SessionTokens(kSessionKeys).write("match", {.site = "north"});
  EXPECT_FALSE(SessionTokens(kSessionKeys).read("match2", token));
  EXPECT_FALSE(SessionTokens(kSessionKeys).read("matchn", token.substr(1)));
  EXPECT_FALSE(SessionTokens(std::span(kSessionKeys).last(1)).read("match", token));
}

TEST(Settings, NoWebOriginStandsForEverySite) {
  EXPECT_TRUE(ChannelSettings{.web_origins = "https://a.example, http://b.example:8080"}.check());
  for (const char* bad : {"null", "https://a.example null", "*", "https://*.example"})
    EXPECT_FALSE(ChannelSettings{.web_origins = bad}.check()) << bad;
}

TEST(Settings, ABackupUrlMustBeFitForAPlaylist) {
  EXPECT_TRUE(Settings{.backup_url = "https://b.example:8443/edge"}.check());
  for (const char* bad :
       {"b.example", "ftp://b", "http://u:pw@b", "http://b/?q", "http://b/\n#EXT-X-ENDLIST"}) {
    EXPECT_FALSE(Settings{.backup_url = bad}.check()) << bad;
  }
}

}  // namespace
}  // namespace tidewave::edge
