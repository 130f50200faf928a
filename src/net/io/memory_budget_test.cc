#include "net/io/memory_budget.h"

#include <list>

#include "net/http/server_fixture.h"

namespace tidewave::net {
namespace {

constexpr std::size_t kMiB = 1 << 20;

class MemoryBudgetTest : public ServerFixture {
 protected:
  MemoryBudgetTest() { options.limits.body_size = 8 * kMiB; }
  ~MemoryBudgetTest() override { limit_connection_memory(SIZE_MAX); }

  RawClient& connect(std::uint16_t port = 0) {
    return clients.emplace_back(loop, port != 0 ? port : server->port());
  }

  // All of it but the last byte.
  static std::string upload(std::size_t size) {
    return fmt::format("PUT /up HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{}", size,
                       std::string(size - 1, 'a'));
  }

  RawClient& connect_viewer() {
    RawClient& viewer = connect();
    viewer.send(get("/hold"));
    EXPECT_TRUE(eventually([&] { return !handler.held.empty(); }));
    handler.held.back().favour_connection();
    std::exchange(handler.held, {}).back().send({});
    EXPECT_EQ(viewer.reply().status, 200);
    return viewer;
  }

  std::uint64_t shed() const { return connection_memory().shed - shed_before; }

  std::list<RawClient> clients;
  std::uint64_t shed_before = connection_memory().shed;
};

TEST_F(MemoryBudgetTest, UnfinishedUploadsAreShedLargestFirst) {
  limit_connection_memory(10 * kMiB);
  start();
  RawClient& small = connect();
  small.send(upload(100'000));
  for (int i = 0; i < 12; ++i) {
    connect().send(upload(3 * kMiB));
    EXPECT_LE(connection_memory().held, 12 * kMiB);
  }
  EXPECT_TRUE(eventually([&] { return shed() >= 9; }));
  EXPECT_EQ(small.ask("a").status, 200);
  clients.clear();
  EXPECT_TRUE(eventually([&] { return connection_memory().held == 0; }));
}

TEST_F(MemoryBudgetTest, ManySmallStrangersDoNotCostALargeUpload) {
  limit_connection_memory(3 * kMiB);
  start();
  RawClient& packager = connect();
  packager.send(upload(2 * kMiB).substr(0, kMiB));
  for (int i = 0; i < 200; ++i) {
    connect().send("GET / HTTP/1.1\r\nCookie: " + std::string(15'000, 'a'));
    packager.send("a");
  }
  EXPECT_TRUE(eventually([&] { return shed() > 0; }));
  packager.send(upload(2 * kMiB).substr(kMiB + 200));
  EXPECT_EQ(packager.ask("a").status, 200);
}

TEST_F(MemoryBudgetTest, ASlowViewerThatKeepsPaceIsNotShed) {
  start();
  RawClient& viewer = connect_viewer();
  limit_connection_memory(1);
  viewer.send(get("/bytes/6000000"));
  for (int i = 0; i < 50; ++i, idle_for(100ms)) ASSERT_EQ(viewer.read(120'000).size(), 120'000);
  EXPECT_EQ(shed(), 0);
}

TEST_F(MemoryBudgetTest, APlayingViewerStaysWhenAllElseMustGo) {
  start();
  RawClient& viewer = connect_viewer();
  RawClient& stranger = connect();
  EXPECT_EQ(stranger.ask(get("/a")).status, 200);
  limit_connection_memory(1);
  EXPECT_TRUE(stranger.is_closed());
  EXPECT_EQ(viewer.ask(get("/bytes/8000000")).body.size(), 8'000'000);
  EXPECT_EQ(shed(), 1);
}

TEST_F(MemoryBudgetTest, ASessionDoesNotProtectAClientThatStopsReading) {
  limit_connection_memory(100'000);
  start();
  connect_viewer().send(get("/bytes/30000000"));
  // This one fits in the kernel.
  connect_viewer().send(get("/bytes/1000000"));
  EXPECT_TRUE(eventually([&] { return shed() == 2; }));
}

TEST_F(MemoryBudgetTest, OnePortDoesNotPayForAnother) {
  limit_connection_memory(4 * kMiB);
  start();
  const auto other = Server::listen(loop, handler, options).value();
  RawClient& quiet = connect(other->port());
  quiet.send(upload(200'000));
  for (int i = 0; i < 8; ++i) connect().send(upload(kMiB));
  EXPECT_TRUE(eventually([&] { return shed() >= 4; }));
  EXPECT_EQ(quiet.ask("a").status, 200);
}

TEST(ShareOfMemory, AddsUpToTheWholeHoweverItIsSlicedAndShared) {
  Bytes cached(std::string(1200, 'a'));
  const Bytes one_byte = cached.slice(5, 1);
  const Bytes on_a_loop = cached.for_this_thread();
  const Bytes in_a_reply = on_a_loop.slice(1);
  EXPECT_EQ(one_byte.share_of_memory(), 400);
  cached = {};
  EXPECT_EQ(one_byte.share_of_memory() + on_a_loop.share_of_memory() + in_a_reply.share_of_memory(), 1200);
}

}  // namespace
}  // namespace tidewave::net
