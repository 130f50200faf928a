#include "net/http/forwarding.h"

#include "net/http/server_fixture.h"

namespace tidewave::net {
namespace {

using namespace std::string_literals;

const std::string kBinary = "\r\n\r\n\0\r\nQUIT\n"s;

std::string client_behind(std::initializer_list<std::string_view> values) {
  std::vector<http::Header> headers;
  for (const std::string_view value : values) headers.push_back({"x-forwarded-for", value});
  return forwarded_client(*IpAddress::parse("10.0.0.1"), headers, *parse_networks("10.0.0.0/8")).text();
}

TEST(ForwardedFor, TakesTheLastAddressThatIsNoTrustedProxy) {
  EXPECT_EQ(client_behind({}), "10.0.0.1");
  EXPECT_EQ(client_behind({"198.51.100.9, 192.0.2.1, 10.0.0.2"}), "192.0.2.1");
  EXPECT_EQ(client_behind({"198.51.100.9", "192.0.2.1:4711", "10.0.0.2"}), "192.0.2.1");
  EXPECT_EQ(client_behind({"[2001:db8::1]:4711"}), "2001:db8::1");
  EXPECT_EQ(client_behind({"10.0.0.3,10.0.0.2"}), "10.0.0.3");
  EXPECT_EQ(client_behind({"192.0.2.1, unknown, 10.0.0.2"}), "10.0.0.2");
}

TEST(ProxyHeader, IsReadOnlyOnceItIsWhole) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"PROXY TCP4 192.0.2.1 10.0.0.1 4711 443\r\n", "192.0.2.1"},
      {"PROXY TCP6 2001:db8::1 ::1 4711 443\r\n", "2001:db8::1"},
      {"PROXY UNKNOWN\r\n", "none"},
      {kBinary + "\x21\x11\0\x10\xc0\0\2\1\x0a\0\0\1\1\1\1\1\4\0\1\0"s, "192.0.2.1"},
      {kBinary + "\x21\x21\0\x24\x20\x01\x0d\xb8"s + std::string(32, '\0'), "2001:db8::"},
      {kBinary + "\x20\0\0\0"s, "none"}};
  for (const auto& [bytes, client] : cases) {
    for (std::size_t size = 0; size < bytes.size(); ++size)
      EXPECT_EQ(read_proxy_header(bytes.substr(0, size)).value().size, 0);
    const ProxyHeader header = read_proxy_header(bytes + "GET").value();
    EXPECT_EQ(header.size, bytes.size());
    EXPECT_EQ(header.client ? header.client->text() : "none", client);
  }
  for (const std::string& bad :
       {"GET / "s, "PROXY TCP4 a b 1 2\r\n"s, "PROXY " + std::string(200, 'a'), kBinary + "\x21\x11\0\1a"s,
        kBinary + "\x21\x11\xff\xff", kBinary + "\x11\0\0\0"s})
    EXPECT_FALSE(read_proxy_header(bad)) << bad;
}

TEST(ProxyHeader, SaysWhetherTheBalancerEndedTls) {
  const auto ended_tls = [](const std::string& extensions) {
    const std::string rest = "\xc0\0\2\1\x0a\0\0\1\1\1\1\1"s + extensions;
    return read_proxy_header(kBinary + "\x21\x11\0"s + static_cast<char>(rest.size()) + rest + "\x20\0\1\1"s)
        .value()
        .ended_tls;
  };
  EXPECT_TRUE(ended_tls("\x20\0\5\1\0\0\0\0"s));
  EXPECT_TRUE(ended_tls("\1\0\2h2\4\0\0\x20\0\5\7\0\0\0\0"s));
  EXPECT_FALSE(ended_tls(""));
  EXPECT_FALSE(ended_tls("\x20\0\5\0\0\0\0\0"s));
  EXPECT_FALSE(ended_tls("\1\0\4\x20\0\1\1"s));
  EXPECT_FALSE(ended_tls("\1\xff\xff\x20\0\1\1"s));
}

TEST(ForwardedHttps, KnowsTheWaysInWhichProxiesSayIt) {
  for (const http::Header& header :
       std::vector<http::Header>{{"x-forwarded-proto", "HTTPS"},
                                 {"X-Forwarded-Proto", "https, http"},
                                 {"Forwarded", "for=192.0.2.1; Proto=https, proto=http"},
                                 {"forwarded", R"(for="[::1]:80";proto="https")"},
                                 {"X-Forwarded-Ssl", "on"}})
    EXPECT_TRUE(forwarded_https({&header, 1})) << header.value;
  for (const http::Header& header : std::vector<http::Header>{{"X-Forwarded-Proto", "http, https"},
                                                              {"Forwarded", "proto=http, proto=https"},
                                                              {"X-Forwarded-Ssl", "off"},
                                                              {"Referer", "https"}})
    EXPECT_FALSE(forwarded_https({&header, 1})) << header.value;
}

class ForwardingTest : public ServerFixture {
 protected:
  ForwardingTest() {
    options.on_access = [this](const Access& access) { client = access.client.text(); };
    options.is_newcomer = [](std::string_view path) { return path == "/new"; };
  }

  const std::string line = "PROXY TCP4 192.0.2.1 10.0.0.1 4711 80\r\n";
  const std::string request = get("/new", "X-Forwarded-For: 198.51.100.9\r\n");
  std::string client;
};

TEST_F(ForwardingTest, AStrangerIsBelievedInNeither) {
  options.trusted_proxies = options.proxy_protocol_from = *parse_networks("10.0.0.0/8");
  start();
  EXPECT_EQ(RawClient(loop, server->port()).ask(request).status, 200);
  EXPECT_EQ(client, "127.0.0.1");
  EXPECT_EQ(RawClient(loop, server->port()).ask(line + request).status, 400);
}

TEST_F(ForwardingTest, BehindThePROXYProtocolTheClientsOwnHeaderIsNotBelieved) {
  options.trusted_proxies = options.proxy_protocol_from = *parse_networks("127.0.0.1");
  start();
  RawClient balancer(loop, server->port());
  balancer.send(line.substr(0, 9));
  idle_for(20ms);
  EXPECT_EQ(balancer.ask(line.substr(9) + request).status, 200);
  EXPECT_EQ(client, "192.0.2.1");
  EXPECT_EQ(RawClient(loop, server->port()).ask(request).status, 0);
  EXPECT_THAT(refusals, testing::ElementsAre(400));
}

}  // namespace
}  // namespace tidewave::net
