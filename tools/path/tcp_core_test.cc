// The direct transport's TCP against the kernel's, which is at the other end of a tun device.
#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <unistd.h>

#include <map>
#include <random>

#include "net/direct/tcp/connection.h"
#include "net/direct/tcp/packet.h"
#include "path/device.h"

namespace tidewave::path {
namespace {

namespace tcp = net::tcp;

struct Faults {
  const char* name = "";
  // Shares of the packets, in both directions.
  double loss = 0;
  double reordering = 0;
  double duplication = 0;
  std::size_t mtu = 1500;  // Our larger packets vanish.
  const char* server = "::ffff:192.0.2.2";
  bool has_timestamps = true;
  int lost_syn_acks = 0;
};

void PrintTo(const Faults& faults, std::ostream* out) {
  *out << faults.name;
}

class TcpCore : public testing::TestWithParam<Faults>, public tcp::Owner {
 protected:
  static constexpr Duration kDelay = 1ms;
  static constexpr std::uint32_t kFirstSequence = 0xffff'0000;

  void SetUp() override {
    const Result<Namespace> network = Namespace::make();
    if (!network) GTEST_SKIP() << network.error().message;
    ASSERT_TRUE(network->set_sysctl("net.ipv4.tcp_timestamps", GetParam().has_timestamps ? "1" : "0"));
    tun = open_tun(*network, "core", IFF_TUN | IFF_NO_PI).value();
    ASSERT_TRUE(network->configure(
        "address add 192.0.2.1/24 dev core\naddress add 2001:db8::1/64 dev core nodad\nlink set core up\n"));
    const Namespace::Entered entered(*network);
    client = Descriptor(socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK, 0));
    sockaddr_in6 server{.sin6_family = AF_INET6, .sin6_port = htons(80)};
    inet_pton(AF_INET6, GetParam().server, &server.sin6_addr);
    ASSERT_EQ(connect(client.descriptor(), reinterpret_cast<sockaddr*>(&server), sizeof server), -1);
    pollfd connected{.fd = client.descriptor(), .events = POLLOUT};
    ASSERT_TRUE(run_until([&] { return poll(&connected, 1, 0) == 1; }) && core);
  }

  static Instant now() {
    return Instant(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
  }

  std::string random_bytes(std::size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::ref(random));
    return bytes;
  }

  template <class Condition>
  bool run_until(Condition is_done) {
    for (const Instant end = now() + 60s; !is_done();) {
      if (now() > end) return false;
      pollfd readable{.fd = tun.descriptor(), .events = POLLIN};
      poll(&readable, 1, 1);
      std::array<char, 2000> packet{};
      for (long size = 0; (size = read(tun.descriptor(), packet.data(), packet.size())) > 0;) {
        carry(to_core, std::string(packet.data(), size));
      }
      while (!to_core.empty() && to_core.begin()->first <= now())
        take(to_core.extract(to_core.begin()).mapped());
      if (core) core->run(now());
      while (!to_kernel.empty() && to_kernel.begin()->first <= now()) {
        const std::string due = to_kernel.extract(to_kernel.begin()).mapped();
        EXPECT_EQ(write(tun.descriptor(), due.data(), due.size()), due.size());
      }
    }
    return true;
  }

  // Gives true at the stream's end.
  bool client_reads() {
    std::array<char, 1 << 16> bytes{};
    const net::Transfer got = client.receive(bytes);
    downloaded.append(bytes.data(), got.bytes);
    return got.ended;
  }

  std::uint64_t unsent() override { return reply.size() - core->sent(); }

  std::size_t send(const tcp::Segment& header, std::uint64_t offset, std::size_t size) override {
    for (std::size_t at = 0; at == 0 || at < size; at += core->mss()) {
      tcp::Segment part = header;
      part.sequence += at;
      const std::string packet = packet_of(part, reply.substr(offset + at, std::min(core->mss(), size - at)));
      if (packet.size() <= GetParam().mtu) carry(to_kernel, packet);
    }
    return size;
  }

  Descriptor client;
  std::optional<tcp::Connection> core;
  std::string reply;
  std::string downloaded;

 private:
  using Queue = std::multimap<Instant, std::string>;

  // The handshake meets no random faults.
  bool chance(double share) { return core && std::bernoulli_distribution(share)(random); }

  void carry(Queue& queue, const std::string& packet) {
    if (chance(GetParam().loss)) return;
    queue.emplace(now() + kDelay * (chance(GetParam().reordering) ? 5 : 1), packet);
    if (chance(GetParam().duplication)) queue.emplace(now() + 2 * kDelay, packet);
  }

  // What follows a SYN's header are further options.
  std::string packet_of(const tcp::Segment& header, const std::string& rest) const {
    std::string packet = std::string(tcp::headers_size(flow, header), '\0') + rest;
    tcp::write_headers(flow, header, rest.size(), packet.data());
    const std::span<char> segment = std::span(packet).subspan(tcp::ip_header_size(flow));
    if (header.flags & tcp::kSyn) segment[12] = static_cast<char>(segment.size() / 4 << 4);
    tcp::finish_checksum(segment);
    return packet;
  }

  void take(const std::string& packet) {
    const auto incoming = tcp::parse_ip(packet);
    if (!incoming) return;
    ASSERT_TRUE(tcp::has_valid_checksum(*incoming));
    const tcp::Segment segment = tcp::parse_segment(incoming->tcp).value();
    // For a moment after an IPv6 address is added, the kernel drops what is sent to it.
    if (segment.flags & tcp::kSyn) core.reset();
    if (core) return core->receive(segment, now());

    flow = incoming->flow;
    const tcp::Segment answer{.sequence = kFirstSequence - 1,
                              .acknowledgement = segment.sequence + 1,
                              .window = 0xffff,
                              .flags = tcp::kSyn | tcp::kAck,
                              .has_timestamps = segment.has_timestamps,
                              .timestamp = 1,
                              .timestamp_echo = segment.timestamp};
    // An MSS of 1,440, SACK, and a window scale of 7.
    if (++syn_acks > GetParam().lost_syn_acks)
      carry(to_kernel, packet_of(answer, "\x02\x04\x05\xa0\x01\x01\x04\x02\x01\x03\x03\x07"));
    core.emplace(
        *this,
        tcp::Handover{.send_sequence = kFirstSequence,
                      .receive_sequence = answer.acknowledgement,
                      .send_window = segment.window,
                      .send_scale = static_cast<std::uint8_t>(packet.back()),  // Linux's last option.
                      .receive_scale = 7,
                      .mss = 1428,
                      .has_timestamps = segment.has_timestamps,
                      .timestamp = answer.timestamp,
                      .rtt = 4 * kDelay,
                      .min_rtt = 4 * kDelay},
        tcp::Settings{}, now());
  }

  Descriptor tun;
  tcp::Flow flow;
  Queue to_core;
  Queue to_kernel;
  int syn_acks = 0;
  std::mt19937 random{1};
};

TEST_P(TcpCore, BothStreamsArriveWholeAndEnd) {
  const std::string request = random_bytes(100'000);
  std::string_view unsent_request = request;
  std::string uploaded;
  reply = random_bytes(1'000'000);
  ASSERT_TRUE(run_until([&] {
    if (!unsent_request.empty()) unsent_request.remove_prefix(client.send(unsent_request).bytes);
    uploaded += core->input();
    core->consume(core->input().size());
    if (uploaded.size() == request.size()) core->finish();
    return client_reads();
  }));
  EXPECT_TRUE(uploaded == request);
  EXPECT_TRUE(downloaded == reply);
  client.close_output();
  ASSERT_TRUE(run_until([&] { return core->state() != tcp::State::kOpen; }));
  EXPECT_EQ(core->state(), tcp::State::kTimeWait);
}

TEST_P(TcpCore, AClientThatStopsReadingGetsTheRestLater) {
  reply = random_bytes(500'000);
  client.close_output();
  ASSERT_TRUE(
      run_until([&] { return core->peer_finished() && core->counters(now()).held_by_receiver > 300ms; }));
  core->finish();
  ASSERT_TRUE(run_until([&] { return client_reads() && core->state() != tcp::State::kOpen; }));
  EXPECT_TRUE(downloaded == reply);
  EXPECT_EQ(core->state(), tcp::State::kClosed);
}

INSTANTIATE_TEST_SUITE_P(
    , TcpCore,
    testing::Values(Faults{.name = "Clean"}, Faults{.name = "Lossy", .loss = 0.05},
                    Faults{.name = "Reordered", .reordering = 0.2, .duplication = 0.05},
                    Faults{.name = "SmallMtuIpv6", .loss = 0.01, .mtu = 1280, .server = "2001:db8::2"},
                    Faults{.name = "LostSynAck", .lost_syn_acks = 1},
                    Faults{
                        .name = "NoTimestamps", .loss = 0.03, .reordering = 0.03, .has_timestamps = false}),
    testing::PrintToStringParamName());

using TcpCoreReset = TcpCore;

TEST_P(TcpCoreReset, ByTheClient) {
  reply = random_bytes(1'000'000);
  ASSERT_TRUE(run_until([&] { return core->acknowledged() > 20'000; }));
  client = Descriptor();
  ASSERT_TRUE(run_until([&] { return core->state() != tcp::State::kOpen; }));
  EXPECT_EQ(core->state(), tcp::State::kReset);
}

TEST_P(TcpCoreReset, ByUsAtAClosedWindow) {
  reply = random_bytes(1'000'000);
  ASSERT_TRUE(run_until([&] { return core->counters(now()).held_by_receiver > 300ms; }));
  core->reset(now());
  pollfd failed{.fd = client.descriptor()};
  ASSERT_TRUE(run_until([&] { return poll(&failed, 1, 0) == 1; }));
  EXPECT_TRUE(failed.revents & POLLERR);
}

INSTANTIATE_TEST_SUITE_P(, TcpCoreReset, testing::Values(Faults{.name = "Clean"}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tidewave::path
