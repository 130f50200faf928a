#include "edge/auth/grant.h"

#include <gtest/gtest.h>

namespace tidewave::edge {
namespace {

const std::vector<std::string> kGrantKeys{"a key"};
const WallTime kNow{1'800'000'000s};
const Grant kPaid{{7, 0xffffffff}, true, true, "viewer.1\r\n", kNow + Grants::kLifetime};

TEST(Grant, ComesBackAsItWasWritten) {
  const Grants grants(kGrantKeys);
  EXPECT_EQ(grants.read("match", grants.write("match", kPaid, kNow), kNow + 59s), kPaid);
}

TEST(Grant, GivesNoAccessOnceChangedOrOldOrOnAnotherChannel) {
  const Grants grants(kGrantKeys);
  const std::string text = grants.write("match", kPaid, kNow);
  EXPECT_EQ(grants.read("match", text, kNow + 60s), Grant{kPaid.hops});
  EXPECT_EQ(grants.read("other", text, kNow), Grant{kPaid.hops});
  for (std::size_t i = 0; i < text.size(); ++i) {
    std::string changed = text;
    changed[i] = changed[i] == '1' ? '0' : '1';
    EXPECT_FALSE(grants.read("match", changed, kNow).has_access) << changed;
    EXPECT_FALSE(grants.read("match", text.substr(0, i), kNow).has_access);
  }
}

}  // namespace
}  // namespace tidewave::edge
