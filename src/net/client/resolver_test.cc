#include "net/client/resolver.h"

#include <atomic>
#include <future>

#include "net/http/server_fixture.h"

namespace tidewave::net {
namespace {

// A name that begins with "slow" hangs until the test ends, and so does any once DNS is down.
class ResolverTest : public ServerFixture {
 protected:
  struct Dns {
    std::atomic<bool> down = false;
    std::atomic<int> last_octet = 1;  // 0: no such name.
    std::atomic<int> lookups = 0;
  };

  ResolverTest() {
    resolver.fresh_for = {};
    resolver.look_up = [dns = dns, ended = end.get_future().share()](const std::string& host) {
      ++dns->lookups;
      if (dns->down || host.starts_with("slow")) ended.wait();
      const int octet = dns->last_octet;
      if (octet == 0) return Resolver::Answer{.error = boost::asio::error::host_not_found};
      return Resolver::Answer{{boost::asio::ip::make_address(fmt::format("127.0.0.{}", octet))}};
    };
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
  std::shared_ptr<Dns> dns = std::make_shared<Dns>();
  std::promise<void> end;
};

TEST_F(ResolverTest, ANameWaitsNeitherForOthersNorForItsSecondLookup) {
  for (int i = 0; i < 100; ++i) resolver.resolve(fmt::format("slow{}", i % 10), [](const auto&) {});
  EXPECT_EQ(address_of("shield"), "127.0.0.1");
  dns->down = true;
  for (int i = 0; i < 5; ++i) EXPECT_EQ(address_of("shield"), "127.0.0.1");
  EXPECT_TRUE(eventually([&] { return dns->lookups == 12; }));
}

TEST_F(ResolverTest, FollowsAChangeAndOutlastsAFailure) {
  EXPECT_EQ(address_of("shield"), "127.0.0.1");
  dns->last_octet = 2;
  for (int tries = 0; address_of("shield") != "127.0.0.2" && tries < 3000; ++tries) idle_for(10ms);
  dns->last_octet = 0;
  EXPECT_EQ(address_of("unknown"), "none");
  for (int i = 0; i < 5; ++i, idle_for(10ms)) EXPECT_EQ(address_of("shield"), "127.0.0.2");
}

}  // namespace
}  // namespace tidewave::net
