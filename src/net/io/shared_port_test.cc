#include "net/io/shared_port.h"

#include <list>

#include "net/http/server_fixture.h"
#include "net/io/kept_listeners.h"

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

TEST_F(SharedPortTest, ARestartWithFewerLoopsAnswersEveryClientThatWaits) {
  options.is_public = true;
  std::vector<std::unique_ptr<Server>> servers;
  for (const std::size_t loops : {4, 3, 1, 2, 6, 1}) {
    keep_listeners();
    servers.clear();
    std::list<RawClient> waiting;
    while (options.address.port != 0 && waiting.size() < 40)
      waiting.emplace_back(loop, options.address.port).socket().send(get("/"));
    options.share_port = loops > 1;
    options.loops = loops;
    while (servers.size() < loops)
      options.address.port = servers.emplace_back(Server::listen(loop, handler, options).value())->port();
    close_kept_listeners();
    for (RawClient& client : waiting) EXPECT_EQ(client.reply().status, 200) << loops;
    for (int i = 0; i < 20; ++i) EXPECT_EQ(RawClient(loop, options.address.port).ask(get("/")).status, 200);
  }
  servers.front()->close_port(Unanswered::kFinish);
  EXPECT_TRUE(Socket::listen(options.address, false)) << "a listener is still open";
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
