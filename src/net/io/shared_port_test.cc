#include "net/io/shared_port.h"

#include "net/http/server_fixture.h"

namespace tidewave::net {
namespace {

using SharedPortTest = ServerFixture;

TEST_F(SharedPortTest, SpreadsConnectionsOverItsOwnListenersAndJoinsNobodyElses) {
  options.share_port = true;
  start();
  options.address.port = server->port();
  const auto second = Server::listen(loop, handler, options).value();
  for (int i = 0; i < 40; ++i) EXPECT_EQ(RawClient(loop, server->port()).ask(get("/")).status, 200);
  EXPECT_GT(server->stats().accepted, 0);
  EXPECT_GT(second->stats().accepted, 0);

  server->close_port(Unanswered::kFinish);
  EXPECT_TRUE(server->reopen_port());
  server->close_port(Unanswered::kFinish);
  second->close_port(Unanswered::kFinish);
  const Socket stranger = Socket::listen(options.address, true).value();
  EXPECT_THAT(server->reopen_port().error().message, testing::HasSubstr("already in use"));
}

TEST_F(SharedPortTest, TheIpv6WildcardTakesIpv4Too) {
  std::string client;
  options.on_access = [&](const Access& access) { client = access.client.text(); };
  options.address.host = "::";
  start();
  EXPECT_EQ(RawClient(loop, server->port()).ask(get("/")).status, 200);
  EXPECT_EQ(client, "127.0.0.1");
}

}  // namespace
}  // namespace tidewave::net
