#include "path/path.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace tidewave::path {
namespace {

constexpr std::size_t kSegment = 1448;

TEST(Link, SpacesSegmentsByItsRateAndDropsThemAtAFullQueue) {
  Link link({.mbit = 12.112, .round_trip = 40ms, .queue = 10ms}, 0s, 1);  // A segment a millisecond.
  for (int sent = 1; sent <= 11; ++sent) EXPECT_EQ(link.send(0s, kSegment), 20ms + sent * 1ms);
  EXPECT_EQ(link.send(0s, kSegment), std::nullopt);
  EXPECT_EQ(link.send(1s, kSegment), 1021ms);
}

TEST(Link, LosesTheShareItIsTold) {
  Link link({.loss = 0.01}, 0s, 1);
  int lost = 0;
  for (int sent = 0; sent < 100'000; ++sent) lost += link.send(sent * 1ms, kSegment) ? 0 : 1;
  EXPECT_NEAR(lost, 1000, 100);
}

TEST(Link, ACompetingDownloadFillsItAndItsQueue) {
  for (const Duration round_trip : {10ms, 100ms}) {
    Link link({.mbit = 50, .round_trip = round_trip, .shared = true}, 0s, 1);
    Time queued{};
    int probes = 0;
    for (Time now = 0s; now <= 60s; now += 100ms) {
      const std::optional<Time> arrival = link.send(now, 0);
      queued += arrival ? *arrival - now - link.delay() : 50ms;
      ++probes;
    }
    EXPECT_NEAR(static_cast<double>(link.competitor_bytes()) * 8 / 60e6, 50.0 * 1448 / 1514, 1.5);
    EXPECT_GT(queued / probes, 25ms);
  }
}

std::string setting(const char* file) {
  std::string value;
  std::ifstream(file) >> value;
  return value;
}

TEST(Path, CarriesAConnectionWholeAndNoFasterThanItsLink) {
  if (geteuid() != 0) GTEST_SKIP() << "namespaces need root";
  const std::string machines = setting("/proc/sys/net/ipv4/tcp_tso_rtt_log");
  const auto path = Path::make({.mix = {.mbit = {80}, .round_trip_ms = {30}, .loss = 0.01}, .threads = 2});
  if (!path) GTEST_SKIP() << path.error().message;
  ASSERT_TRUE((*path)->set_sysctls("# Large packets.\nnet.ipv4.tcp_tso_rtt_log = 21\n"));
  EXPECT_FALSE((*path)->set_sysctls("kernel.hostname = no"));
  EXPECT_EQ(setting("/proc/sys/net/ipv4/tcp_tso_rtt_log"), machines);

  const auto socket_in = [](const Namespace& where) {
    const Namespace::Entered entered(where);
    return Descriptor(socket(AF_INET, SOCK_STREAM, 0));
  };
  const Descriptor listener = socket_in((*path)->servers());
  const Descriptor viewer = socket_in((*path)->viewers());
  const sockaddr_in address{AF_INET, htons(80), {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(bind(listener.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  ASSERT_EQ(listen(listener.descriptor(), 1), 0);

  const auto began = std::chrono::steady_clock::now();
  ASSERT_EQ(connect(viewer.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 29ms);
  std::string sent(4'000'000, 0);
  std::ranges::generate(sent, std::minstd_rand(1));
  const std::jthread server([&] { Descriptor(accept(listener.descriptor(), nullptr, nullptr)).send(sent); });
  std::string received(sent.size(), 0);
  recv(viewer.descriptor(), received.data(), received.size(), MSG_WAITALL);
  EXPECT_TRUE(received == sent);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 400ms);

  const Counts counts = (*path)->take_counts();
  EXPECT_GT(counts.lost, 0);
  EXPECT_LT(counts.packets, counts.segments);
  EXPECT_GT(counts.returned, sent.size() / kSegment / 20);
}

}  // namespace
}  // namespace tidewave::path
