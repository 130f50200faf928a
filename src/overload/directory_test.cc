#include "overload/directory.h"

#include <gtest/gtest.h>

namespace tidewave::overload {
namespace {

TEST(Directory, KnowsTheSiteAtAUrlOnlyIfThereIsJustOne) {
  const Directory directory{
      {"east", {{.url = "https://all.example"}, {{"e", "https://e.example/edge"}}}},
      {"south", {{.url = "https://south.example"}, {{.host = "192.0.2.1", .port = 80, .tls_port = 8443}}}},
      {"west", {{.url = "https://all.example"}, {{.host = "2001:db8::1", .port = 8080}}}}};
  for (const char* url :
       {"https://South.example:443/", "http://south.example", "http://192.0.2.1", "https://192.0.2.1:8443"})
    EXPECT_EQ(site_at(directory, url), "south") << url;
  EXPECT_EQ(site_at(directory, "https://e.example/edge/"), "east");
  EXPECT_EQ(site_at(directory, "http://[2001:db8::1]:8080"), "west");
  for (const char* url : {"https://all.example", "https://e.example", "https://south.example:444"})
    EXPECT_EQ(site_at(directory, url), std::nullopt) << url;
}

}  // namespace
}  // namespace tidewave::overload
