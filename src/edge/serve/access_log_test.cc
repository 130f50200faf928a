#include <fmt/core.h>
#include <gmock/gmock.h>

#include "edge/auth/session.h"

namespace tidewave::edge {
namespace {

TEST(AccessLog, HoldsNoTokenWhateverAClientPutsAroundIt) {
  const std::vector<std::string> keys{"session key"};
  const std::string token = SessionTokens(keys).write("a", {.id = 1, .site = "n"});
  for (const std::string_view form : {"/live/a/s/{0}%2F1%2F{1}", "/live/a/s/{0};{1}/1/0.m3u8",
                                      "/live/a/master.m3u8%3Fentry={0}%26{1}", "/{0}"}) {
    EXPECT_THAT(without_secrets(fmt::format(fmt::runtime(form), token, std::string(60, 'x'))),
                testing::Not(testing::HasSubstr(token.substr(token.size() - 24, 8))));
  }
}

}  // namespace
}  // namespace tidewave::edge
