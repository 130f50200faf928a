// The names under which a fleet from a hosts file is given to viewers, and how keepalived moves them.
#include "ops/setup/keepalived.h"

#include <gmock/gmock.h>

#include "config/files.h"
#include "ops/setup/init.h"
#include "ops/temporary_folder.h"

namespace tidewave::ops {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

// `more` goes on in the table of four edges.
Result<config::Cluster> fleet_with(std::string_view more) {
  const TemporaryFolder folder;
  const auto file = folder.path() / "hosts.toml";
  return config::write_file(file, fmt::format(R"([[hosts]]
names = "core"
origins = 3
shields = 1
routers = 1
[[hosts]]
names = "e{{1..4}}"
edges = 1
{})",
                                              more))
      .and_then([&] { return init_from_hosts(folder.path() / "fleet", file); });
}

std::string error_with(std::string_view more) {
  const auto cluster = fleet_with(more).and_then([](const config::Cluster& made) {
    return keepalived_configuration(made, {"edge-0", "eth0"});
  });
  return cluster ? "none" : cluster.error().message;
}

TEST(PublicNames, AMachinesOwnNameIsNeverGivenOut) {
  const auto cluster =
      fleet_with("[sites.site-0]\nurl = \"https://site/\"\nnetworks = \"::/0\"\noverflow = []");
  ASSERT_TRUE(cluster) << cluster.error().message;
  const overload::SiteListing site = cluster->directory().at("site-0");
  EXPECT_EQ(site.settings, (overload::SiteSettings{"https://site", {"::/0"}, std::vector<std::string>()}));
  EXPECT_FALSE(site.edges.front().has_own_name());
}

TEST(PublicNames, AMistakeNamesItsCure) {
  const std::pair<std::string_view, std::string_view> mistakes[] = {
      {"", "routers have no name under which to send viewers to site site-0"},
      {R"(floating_addresses = "192.0.2.{1..3}")", "must have one for each edge"},
      {R"(floating_addresses = "e{1..4}")", "must be an IP address"},
      {R"(floating_addresses = "192.0.{1..4}.7")", "must differ in their last byte"},
      {R"(public_urls = "https://p{1..4}")", "edge-0 has no `floating_address`"},
      {"[sites.site-0]\nurl = \"site\"", "url must be an http or https URL"},
      {"[sites.paris]\nurl = \"https://site\"", R"(no edge has site = "paris")"},
      {"[sites.site-0]\noverflow = \"paris\"", R"(no edge has site = "paris")"},
      {"[sites.site-0]\nnetworks = \"10.0.0.0/33\"", "`networks`"},
      {"[sites.site-0]\nnetworks = [\"10.0.0.0/8\", \"10.0.0.0/8\"]", "is listed twice"}};
  for (const auto& [more, expected] : mistakes) EXPECT_THAT(error_with(more), HasSubstr(expected)) << more;
}

TEST(Keepalived, AMachineHoldsItsOwnAddressAndStandsInForTheTwoBeforeIt) {
  const auto text =
      fleet_with(R"(floating_addresses = "192.0.2.{11..14}")").and_then([](const config::Cluster& made) {
        return keepalived_configuration(made, {"edge-0", "eth0"});
      });
  ASSERT_TRUE(text) << text.error().message;
  EXPECT_THAT(*text, ContainsRegex("id 11\n  priority 250.*id 14\n  priority 200.*id 13\n  priority 150"));
  EXPECT_THAT(*text, Not(HasSubstr("192.0.2.12")));
}

}  // namespace
}  // namespace tidewave::ops
