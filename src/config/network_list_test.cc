#include "config/network_list.h"

#include <gmock/gmock.h>

#include <regex>

#include "config/files.h"

namespace tidewave::config {
namespace {

std::string networks_of(std::string_view text) {
  const auto networks = parse_network_list(text);
  if (!networks) return networks.error().message;
  std::string all;
  for (const IpNetwork& network : *networks) all += network.text() + ' ';
  return all;
}

// The two daemons wrote these while they had a session with each other.
std::string daemons_output(std::string_view name) {
  return read_file(fmt::format("{}/../fuzz/corpus/network_list_fuzz/{}.txt", TIDEWAVE_TEST_DATA, name))
      .value();
}

TEST(NetworkList, ReadsWhatBirdAndFrrPrint) {
  const std::string ipv4 = "172.16.0.0/16 192.0.2.0/24 198.51.100.128/25 203.0.113.0/24 ";
  const std::map<std::string, std::string> expected{
      {"bird-2.0.12", ipv4 + "2001:db8:1234:5678:9abc::/80 "},
      {"bird-2.0.12-all", "172.16.0.0/16 192.0.2.0/24 203.0.113.0/24 "},
      {"frr-8.4.4", ipv4 + "2001:db8:1234:5678:9abc::/80 2001:db8:ffff::/48 "},
      {"frr-8.4.4-neighbor", "192.0.2.0/24 198.51.100.128/25 "}};
  for (const auto& [name, networks] : expected) {
    EXPECT_EQ(networks_of(daemons_output(name)), networks);
    EXPECT_EQ(networks_of(std::regex_replace(daemons_output(name), std::regex("\n"), "\r\n")), networks);
  }
  EXPECT_EQ(networks_of("BIRD 2.0.12 ready.\n"), "");
}

TEST(NetworkList, ReadsAnUntidyPlainList) {
  EXPECT_EQ(networks_of("# Ours\r\n\r\n  192.0.2.0/24\t# Lisbon\r\n2001:DB8::/32\n192.0.2.0/24\n10.0.0.1"),
            "10.0.0.1/32 192.0.2.0/24 2001:db8::/32 ");
}

TEST(NetworkList, NamesTheLineOfAMistakeOrOfAnExportThatFailed) {
  using testing::StartsWith;
  EXPECT_THAT(networks_of("10.0.0.0/8\n\n10.0.0.0/33\n"), StartsWith(R"(3: "10.0.0.0/33" is not a network)"));
  EXPECT_THAT(networks_of("10.0.0.0/8 11.0.0.0/8\n"), StartsWith("1: "));
  EXPECT_THAT(networks_of("10.0.0.0/8\n0.0.0.0/0\n"), StartsWith("2: 0.0.0.0/0 would give"));
  EXPECT_THAT(networks_of("::/0"), StartsWith("1: ::/0 would give"));
  EXPECT_THAT(networks_of(" \n"), StartsWith("1: the file is empty"));
  EXPECT_THAT(networks_of("BIRD 2.0.12 ready.\nsyntax error, unexpected CF_SYM_UNDEFINED\n"),
              StartsWith(R"(2: "syntax error)"));
  const std::string frr = daemons_output("frr-8.4.4-neighbor");
  EXPECT_THAT(networks_of(frr.substr(0, frr.find("*> 198"))), StartsWith("10: FRR's table lacks"));
  EXPECT_THAT(networks_of(std::regex_replace(frr, std::regex("2.0/24"), "2.0   ")), StartsWith("10: "));
}

TEST(NetworkList, AnFrrTableThatIsCutAnywhereIsRefusedAlsoIfAnotherFollows) {
  const std::string frr = daemons_output("frr-8.4.4-neighbor");
  for (std::size_t end = frr.find('\n'); end < frr.find("Displayed"); end = frr.find('\n', end + 1)) {
    const std::string cut = frr.substr(0, end + 1);
    for (const std::string& next : {std::string(), frr, std::string("No BGP prefixes displayed, 0 exist\n")})
      EXPECT_THAT(networks_of(cut + next), testing::HasSubstr("it was cut short")) << cut + next;
  }
}

TEST(NetworkList, LosesNoNetworkOfFilesThatWereJoinedOrIndented) {
  for (const char* name : {"bird-2.0.12", "bird-2.0.12-all", "frr-8.4.4"}) {
    const std::string text = daemons_output(name);
    const std::string all = networks_of(text);
    EXPECT_EQ(networks_of(std::regex_replace(text, std::regex("\n"), "\n          ")), all);
    EXPECT_EQ(networks_of(text + "  10.0.0.0/8\n"), "10.0.0.0/8 " + all);
    EXPECT_EQ(networks_of(text + "\uFEFF10.0.0.0/8\r\n"), "10.0.0.0/8 " + all);
  }
}

TEST(NetworkList, PackingLosesNothingAndDamageIsNoticed) {
  const NetworkLists lists{
      {"a", parse_network_list(daemons_output("frr-8.4.4")).value()},
      {"b", parse_network_list("10.0.0.0/8\n10.0.0.0/9\n10.0.0.1\n::1\n8000::/1").value()},
      {"c", {}}};
  const std::string packed = pack_network_lists(lists);
  EXPECT_EQ(unpack_network_lists(packed), lists);
  for (std::size_t at = 0; at < packed.size(); ++at) {
    EXPECT_FALSE(unpack_network_lists(packed.substr(0, at)));
    std::string damaged = packed;
    damaged[at] ^= 1;
    EXPECT_EQ(unpack_network_lists(damaged).value_or(lists), lists);
  }
}

TEST(NetworkList, ReadsLinesThatEndInACarriageReturnAlone) {
  EXPECT_EQ(networks_of("# Ours\r192.0.2.0/24\r10.0.0.0/8\r"), "10.0.0.0/8 192.0.2.0/24 ");
  EXPECT_THAT(networks_of("# Ours\r\n\r10.0.0.0/33"), testing::StartsWith("3: "));
}

TEST(NetworkList, RefusesADefaultRouteInPiecesAndAFullTable) {
  std::string most;
  std::string some;
  for (int first = 1; first < 224; ++first) (first < 100 ? some : most) += fmt::format("{}.0.0.0/8\n", first);
  for (const std::string& wide :
       std::vector<std::string>{"10.0.0.0/8\n0.0.0.0/1\n128.0.0.0/1", "128.0.0.0/1", some + most, "2000::/3",
                                "2000::/4", "::/1", "::/64"})
    EXPECT_THAT(networks_of(wide), testing::HasSubstr("half of the Internet")) << wide;
  for (const std::string& regional :
       std::vector<std::string>{some + "0.0.0.0/2\n0.0.0.0/3", "2a00::/12\n2600::/12\nfc00::/7"})
    EXPECT_TRUE(parse_network_list(regional)) << regional;
}

}  // namespace
}  // namespace tidewave::config
