#include "net/client/resolver.h"

#include <linux/filter.h>

#include <boost/asio/ip/udp.hpp>
#include <filesystem>

#include "net/client/transport.h"
#include "net/http/server_fixture.h"
#include "support/garble.h"
#include "support/seeds.h"

namespace tidewave::net {
namespace {

using namespace std::string_literals;

// Answers questions for IPv4 addresses with 127.0.0.N. A name that begins with "slow" gets no answer, and nor
// does any once it is down. The domain "broken" gives SERVFAIL, and "empty" has no names.
class DnsServer {
 public:
  explicit DnsServer(Loop& loop) : socket_(loop.context(), {boost::asio::ip::address_v4::loopback(), 0}) {
    receive();
  }

  std::string address() const { return fmt::format("127.0.0.1:{}", socket_.local_endpoint().port()); }

  bool down = false;
  int ignores_next = 0;              // Questions.
  std::vector<char> last_octets{1};  // Empty: no such name.
  int lookups = 0;
  std::string found;  // The last name that got addresses, with the length before each label.
  std::function<std::string(const std::string&)> forge;  // Makes a reply that goes before each true one.

 private:
  void receive() {
    socket_.async_receive_from(boost::asio::buffer(buffer_), client_, [this](auto error, std::size_t size) {
      if (error) return;
      answer({buffer_.data(), size});
      receive();
    });
  }

  // RFC 1035, section 4.1.
  void answer(const std::string& query) {
    const std::string question = query.substr(12, query.find('\0', 12) + 5 - 12);
    const bool asks_for_ipv4 = question.ends_with("\0\1\0\1"s);
    lookups += asks_for_ipv4 ? 1 : 0;
    if (down || question.substr(1).starts_with("slow") || ignores_next-- > 0) return;
    const auto is_in = [&](const std::string& domain) { return question.find(domain) != std::string::npos; };
    const char code = is_in("\6broken") ? '\x82' : is_in("\5empty") || last_octets.empty() ? '\x83' : '\x80';
    const std::vector<char> octets = asks_for_ipv4 && code == '\x80' ? last_octets : std::vector<char>();
    if (!octets.empty()) found = question.substr(0, question.find('\0'));
    std::string reply = query.substr(0, 2) + '\x81' + code + "\0\1\0"s + static_cast<char>(octets.size()) +
                        "\0\0\0\0"s + question;
    for (const char octet : octets) reply += "\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0"s + octet;
    if (forge) socket_.send_to(boost::asio::buffer(forge(reply)), client_);
    socket_.send_to(boost::asio::buffer(reply), client_);
  }

  boost::asio::ip::udp::socket socket_;
  boost::asio::ip::udp::endpoint client_;
  std::array<char, 512> buffer_{};
};

// Its names end in a dot, so that the machine's search domains play no part.
class ResolverTest : public ServerFixture {
 protected:
  ResolverTest() {
    resolver.fresh_for = {};
    resolver.servers = dns.address();
  }

  std::string address_of(const std::string& host) {
    std::string found;
    resolver.resolve(host, [&](const Resolver::Answer& answer) {
      found = answer.addresses.empty() ? "none" : answer.addresses[0].to_string();
    });
    EXPECT_TRUE(eventually([&] { return !found.empty(); }));
    return found;
  }

  Resolver& resolver = boost::asio::use_service<Resolver>(loop.context());
  DnsServer dns{loop};
};

TEST_F(ResolverTest, ANameWaitsNeitherForOthersNorForItsSecondLookup) {
  for (int i = 0; i < 100; ++i) resolver.resolve(fmt::format("slow{}.", i % 10), [](const auto&) {});
  EXPECT_EQ(address_of("shield."), "127.0.0.1");
  dns.down = true;
  for (int i = 0; i < 5; ++i) EXPECT_EQ(address_of("shield."), "127.0.0.1");
  EXPECT_TRUE(eventually([&] { return dns.lookups == 12; }));
}

TEST_F(ResolverTest, FollowsAChangeAndOutlastsAFailure) {
  EXPECT_EQ(address_of("shield."), "127.0.0.1");
  dns.last_octets = {2};
  for (int tries = 0; address_of("shield.") != "127.0.0.2" && tries < 3000; ++tries) idle_for(10ms);
  dns.last_octets = {};
  EXPECT_EQ(address_of("unknown."), "none");
  for (int i = 0; i < 5; ++i, idle_for(10ms)) EXPECT_EQ(address_of("shield."), "127.0.0.2");
}

TEST_F(ResolverTest, ACallReachesANamesSecondAddressWhenTheFirstIsSilent) {
  start();
  const Address first{"127.0.0.2", server->port()};
  const Socket silent = Socket::listen(first, false).value();
  sock_filter drop_all{BPF_RET | BPF_K, 0, 0, 0};
  const sock_fprog program{1, &drop_all};
  ASSERT_EQ(setsockopt(silent.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  dns.last_octets = {2, 1};
  PooledTransport transport(loop, "");
  std::optional<bool> is_answered;
  const Handle call =
      transport.send({"shield.", first.port}, {.target = "/", .timeout = 20s},
                     [&](const Result<http::Response>& reply) { is_answered = reply.has_value(); });
  EXPECT_TRUE(eventually([&] { return is_answered.has_value(); }));
  EXPECT_EQ(is_answered, true);
}

TEST_F(ResolverTest, AsksAgainWhenAQuestionIsLost) {
  dns.ignores_next = 2;
  EXPECT_EQ(address_of("shield."), "127.0.0.1");
  EXPECT_EQ(dns.lookups, 2);
}

// Commands wait 1.6 s for a node, and c-ares by itself waits 5 s for a server.
TEST_F(ResolverTest, ADeadServerHoldsALookupUpForLessThanASecond) {
  DnsServer dead(loop);
  dead.down = true;
  resolver.servers = dead.address() + "," + dns.address();
  resolver.resolve("shield.", [](const auto&) {});
  // Timers fire in order, however busy the machine is.
  bool is_late = false;
  const Handle timer = loop.after(1s, [&] { is_late = true; });
  ASSERT_TRUE(eventually([&] { return is_late; }));
  EXPECT_TRUE(loop.run_until([&] { return dns.lookups > 0; }, 2s));
  EXPECT_EQ(address_of("shield."), "127.0.0.1");
}

TEST_F(ResolverTest, SearchesTheDomainsAsTheSystemsResolverDoes) {
  const auto name_found = [this](const std::string& host, const char* domains, const char* options) {
    setenv("LOCALDOMAIN", domains, 1);
    setenv("RES_OPTIONS", options, 1);
    return address_of(host) == "none" ? "none" : dns.found;
  };
  EXPECT_EQ(name_found("a", "empty one two", "ndots:1"), "\1a\3one");
  EXPECT_EQ(name_found("b", "broken one", "ndots:1"), "\1b\3one");
  EXPECT_EQ(name_found("c", ".", "ndots:1"), "\1c");
  EXPECT_EQ(name_found("d", "one.", "ndots:1"), "\1d\3one");
  EXPECT_EQ(name_found("e.net", "one", "ndots:1"), "\1e\3net");
  EXPECT_EQ(name_found("f.net", "one", "ndots:5"), "\1f\3net\3one");
  EXPECT_EQ(name_found("g.net", "broken empty", "ndots:5"), "\1g\3net");
  EXPECT_EQ(name_found("h.broken", "one", "ndots:1"), "none");
  unsetenv("LOCALDOMAIN");
  unsetenv("RES_OPTIONS");
}

TEST_F(ResolverTest, FindsLocalhostWhileDnsIsDown) {
  dns.down = true;
  EXPECT_THAT(address_of("localhost"), testing::AnyOf("127.0.0.1", "::1"));
}

TEST_F(ResolverTest, AnswersMoreNamesThanItAsksForAtOnceAndStartsNoThread) {
  const auto threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  const auto before = threads();
  int answered = 0;
  for (int i = 0; i < 100; ++i) {
    resolver.resolve(fmt::format("shield-{}.", i),
                     [&](const Resolver::Answer& answer) { answered += answer.addresses.empty() ? 0 : 1; });
  }
  EXPECT_EQ(threads(), before);
  EXPECT_TRUE(eventually([&] { return answered == 100; }));
}

using HostileDns = ResolverTest;

// CI also runs this under Valgrind.
TEST_F(HostileDns, AGarbledReplyEndsAtMostItsOwnLookup) {
  dns.last_octets = {1, 2, 3};
  for (const std::uint64_t seed : seeds(1000)) {
    Dice dice(seed, "dns");
    dns.forge = [&](const std::string& reply) {
      std::string forged = garbled(reply, dice);
      if (forged.size() > 2) forged[2] &= ~2;  // Not truncated, as this server has no TCP port.
      return forged;
    };
    address_of(fmt::format("shield-{}.example.", seed));
  }
  dns.forge = nullptr;
  dns.last_octets = {1};
  EXPECT_EQ(address_of("shield."), "127.0.0.1");
}

}  // namespace
}  // namespace tidewave::net
