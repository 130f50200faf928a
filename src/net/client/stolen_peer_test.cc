// What is left to a peer that is no longer trusted, or to whoever reads this process's memory.
#include <unistd.h>

#include <cstring>

#include "net/client/transport.h"
#include "net/tls/tls_engine.h"
#include "net/tls/tls_fixture.h"

namespace tidewave::net {
namespace {

using StolenHost = TlsFixture;

TEST_F(StolenHost, AHandshakeThatItKeepsUnfinishedDoesNotOutliveItsRevocation) {
  bool is_checked = false;
  bool is_revoked = false;
  const auto check = [&](const std::string& /*serial*/) {
    is_checked = true;
    return is_revoked;
  };
  const auto client = TlsClient::load({.authority = authority_file, .is_revoked = check}).value();
  const Socket listener = Socket::listen({"127.0.0.1", 0}, false).value();
  const Address address{"127.0.0.1", listener.local_port()};
  PooledTransport transport(loop, "", {.tls = client.get()});
  const Handle call = transport.send(address, {.target = "/", .timeout = 60s}, [](const auto&) {});

  Socket socket;
  ASSERT_TRUE(eventually([&] {
    IpAddress peer;
    if (!socket.is_open()) socket = listener.accept(peer);
    return socket.is_open();
  }));
  const auto stolen = TlsServer::load(tls_options).value();
  OpenSslEngine engine(stolen->new_connection());
  Buffer plain;
  Buffer wire;
  const auto receive = [&] {
    std::array<char, 1 << 14> buffer;
    const Transfer got = socket.receive(buffer);
    std::string_view input(buffer.data(), got.bytes);
    while (!input.empty() && engine.open(input, plain, wire) == TlsEngine::State::kOpen) {
    }
    return got.ended;
  };
  ASSERT_TRUE(eventually([&] { return receive() || !wire.empty(); }));
  const std::string flight(wire.view());
  socket.send(std::string_view(flight).substr(0, flight.size() - 1));
  ASSERT_TRUE(eventually([&] { return is_checked; }));

  is_revoked = true;
  transport.retire_connections(address);
  socket.send(std::string_view(flight).substr(flight.size() - 1));
  EXPECT_TRUE(eventually([&] { return receive() || !plain.empty(); }));
  EXPECT_EQ(plain.view(), "");
}

TEST_F(StolenHost, FindsNothingInTheMemoryThatOpenSslHasFreed) {
  static constexpr std::size_t kSize = 1000;
  const auto leaves_a_trace = [](const std::function<void(void*)>& release) {
    std::string left(kSize, '\0');
    const int memory = open("/proc/self/mem", O_RDONLY | O_CLOEXEC);
    void* secret = OPENSSL_malloc(kSize);
    const auto place = static_cast<off_t>(reinterpret_cast<std::uintptr_t>(secret));
    std::memset(secret, 's', kSize);
    release(secret);
    EXPECT_EQ(pread(memory, left.data(), kSize, place), kSize);
    close(memory);
    return left.find("ssssssss") != std::string::npos;
  };
  EXPECT_FALSE(leaves_a_trace([](void* secret) { OPENSSL_free(secret); }));
  EXPECT_FALSE(leaves_a_trace([](void* secret) { OPENSSL_free(OPENSSL_realloc(secret, 100 * kSize)); }));
}

}  // namespace
}  // namespace tidewave::net
