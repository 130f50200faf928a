#include "base/ip.h"

#include <gmock/gmock.h>

namespace tidewave {
namespace {

IpAddress ip(std::string_view text) {
  return IpAddress::parse(text).value();
}

TEST(IpAddress, IsTheSameHoweverItIsWritten) {
  EXPECT_EQ(ip("::ffff:192.0.2.1"), ip("192.0.2.1"));
  EXPECT_EQ(ip("::ffff:192.0.2.1").text(), "192.0.2.1");
  EXPECT_EQ(ip("2001:DB8:0::1").text(), "2001:db8::1");
  for (const std::string_view bad : {"", "192.0.2", "192.0.2.256", "example.net", "[::1]", "192.0.2.1:80"})
    EXPECT_FALSE(IpAddress::parse(bad)) << bad;
}

TEST(NetworkTable, FindsTheNarrowestNetworkOfTheSameFamily) {
  NetworkTable<std::string> table;
  for (const char* network : {"10.0.0.0/8", "10.1.2.0/23", "10.1.3.7", "::/0", "2001:db8::/33"})
    EXPECT_TRUE(table.add(IpNetwork::parse(network).value(), network));
  EXPECT_FALSE(table.add(IpNetwork::parse("10.0.0.0/8").value(), "again"));
  const auto found = [&](std::string_view address) {
    return table.contains(ip(address)) ? *table.find(ip(address)) : "none";
  };
  EXPECT_EQ(found("10.1.3.7"), "10.1.3.7");
  EXPECT_EQ(found("10.1.3.8"), "10.1.2.0/23");
  EXPECT_EQ(found("10.1.4.0"), "10.0.0.0/8");
  EXPECT_EQ(found("11.0.0.0"), "none");
  EXPECT_EQ(found("2001:db8:7fff::1"), "2001:db8::/33");
  EXPECT_EQ(found("2001:db8:8000::1"), "::/0");
}

TEST(IpNetwork, ABadOneIsNamed) {
  EXPECT_TRUE(parse_networks(" 10.0.0.0/8,\r\n ::1 , 0.0.0.0/0").value().contains(ip("::1")));
  EXPECT_THAT(parse_networks("::1, 10.0.0.1/8").error().message, testing::HasSubstr("\"10.0.0.0/8\""));
  for (const std::string_view bad : {"10.0.0.0/", "10.0.0.0/33", "::/129", "10.0.0.0/-1", "lan"})
    EXPECT_THAT(parse_networks(bad).error().message, testing::HasSubstr(std::string(bad)));
}

}  // namespace
}  // namespace tidewave
