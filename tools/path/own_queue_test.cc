// A server whose own machine has no room for its packets.
#include <sys/ioctl.h>

#include "net/http/server_fixture.h"
#include "path/namespace.h"

namespace tidewave::path {
namespace {

TEST(OwnQueue, WhatItDroppedLeavesAsSoonAsItIsRetried) {
  const auto inside = Namespace::make();
  if (!inside) GTEST_SKIP() << inside.error().message;
  ASSERT_TRUE(inside->configure("link set lo up\n"));
  const Namespace::Entered entered(*inside);
  net::Loop loop;
  net::RecordingHandler handler;
  const auto server = net::Server::listen(loop, handler, {.address = {"127.0.0.1", 80}});
  ASSERT_TRUE(server);
  net::RawClient client(loop, 80);
  client.send(net::get("/hold"));
  ASSERT_TRUE(loop.run_until([&] { return !handler.held.empty(); }, 30s));
  const auto received = [&] {
    int bytes = 0;
    ioctl(client.socket().descriptor(), FIONREAD, &bytes);
    return bytes;
  };

  ASSERT_TRUE(run_iproute("tc", "qdisc add dev lo root bfifo limit 200\n"));
  handler.held[0].send({.body = Bytes(net::random_bytes(10'000))});
  ASSERT_TRUE(loop.run_until([&] { return (*server)->stats().bytes_sent > 10'000; }, 30s));
  ASSERT_EQ(received(), 0);
  ASSERT_TRUE(run_iproute("tc", "qdisc change dev lo root bfifo limit 1000000\n"));
  handler.held[0].retry_output();
  // Loopback delivers within the call.
  EXPECT_GT(received(), 0);
}

}  // namespace
}  // namespace tidewave::path
