// The XDP program in a namespace of the test's own: how it attaches, and what it makes of single frames.
#include <bpf/bpf.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netdb.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "net/io/card.h"
#include "path/namespace.h"

namespace tidewave::path {
namespace {

class XdpInNamespace : public testing::Test {
 protected:
  void SetUp() override {
    if (geteuid() != 0 || !inside) GTEST_SKIP() << "XDP needs root";
    ASSERT_TRUE(inside->configure("link set lo mtu 1500 up\nlink add near type veth peer name far\n"));
    entered.emplace(*inside);
  }

  static Result<net::Xdp> attach(std::string_view names, net::ViewerPorts ports = {}) {
    return net::Xdp::attach(net::find_cards(names).value(), ports);
  }
  static std::string described(const std::string& card) {
    return run_iproute("ip", "link show " + card + "\n").value();
  }
  static bool has_program(const std::string& card) {
    return described(card).find("xdp") != std::string::npos;
  }

  Result<Namespace> inside = Namespace::make();
  std::optional<Namespace::Entered> entered;
};

TEST_F(XdpInNamespace, DisplacesNoProgramAndLeavesNone) {
  {
    const auto first = attach("far, far");
    ASSERT_TRUE(first) << first.error().message;
    ASSERT_TRUE(has_program("far"));
    const std::string before = described("far");
    const auto second = attach("near,far");
    ASSERT_FALSE(second);
    EXPECT_EQ(second.error().message, "far has another XDP program");
    EXPECT_EQ(described("far"), before);
    EXPECT_FALSE(has_program("near"));
  }
  EXPECT_FALSE(has_program("far"));
}

TEST_F(XdpInNamespace, NamesTheCardThatItCannotUse) {
  EXPECT_EQ(net::find_cards("near, eth7").error().message, R"(this machine has no network card "eth7")");
  const auto emulated = net::Xdp::attach({{.name = "lo", .index = 1, .may_emulate = false}}, {});
  ASSERT_FALSE(emulated);
  EXPECT_TRUE(emulated.error().message.starts_with("the driver of lo refuses XDP"));
}

template <class Header>
std::string header_bytes(const Header& header) {
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

// A server that is past its slow start, and has a flight of which the client hears nothing. The parameter
// says IPv6.
class AckFilter : public XdpInNamespace, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::uint32_t kFlight = 7000;
  static constexpr std::string_view kSack{"\1\1\5\12\0\0\0\0\0\0\0\0", 12};

  struct Ack {
    std::uint32_t covers = 1400;
    std::uint8_t flags = TH_ACK;
    std::string_view options{"\1\1\10\12\0\0\0\0\0\0\0\0", 12};
    std::string_view data;
  };

  void SetUp() override {
    XdpInNamespace::SetUp();
    if (!entered) return;
    if (!inside->set_sysctl("net.ipv4.tcp_rto_min_us", "100000000")) GTEST_SKIP() << "it needs Linux 6.11";
    ASSERT_TRUE(inside->set_sysctl("net.ipv4.tcp_early_retrans", "0"));
    ASSERT_TRUE(inside->set_sysctl("net.ipv4.tcp_congestion_control", "reno"));
    ASSERT_NO_FATAL_FAILURE(open_connection());
    xdp = attach("lo", {80, 443}).value();
  }

  void open_connection() {
    const net::Socket listener = net::Socket::listen({"::", 443}, false).value();
    const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
    addrinfo* found = nullptr;
    ASSERT_EQ(getaddrinfo(GetParam() ? "::1" : "127.0.0.1", "443", &hints, &found), 0);
    const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owned(found, freeaddrinfo);
    client = net::Socket(socket(found->ai_family, SOCK_STREAM, 0));
    ASSERT_EQ(connect(client.descriptor(), found->ai_addr, found->ai_addrlen), 0);
    pollfd waiting{listener.descriptor(), POLLIN};
    ASSERT_EQ(poll(&waiting, 1, 30'000), 1);
    IpAddress peer;
    server = listener.accept(peer);
  }

  void send_flight(int segments_before = 1100, std::size_t size = kFlight) {
    std::array<char, 1> byte{};
    for (int i = 0; i < segments_before; ++i) {
      server.send("x");
      client.receive(byte);
    }
    while (server.undelivered() > 0) std::this_thread::sleep_for(1ms);
    oldest = next_sequence();
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog deaf{1, &drop};
    ASSERT_EQ(setsockopt(client.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &deaf, sizeof deaf), 0);
    ASSERT_EQ(server.send(std::string(size, 'x')).bytes, size);
  }

  // A change of the socket that no incoming packet shows.
  void abort_connection() {
    server.discard_on_close();
    server = net::Socket();
  }

  std::uint32_t next_sequence() const {
    const auto set = [&](int name, int value) {
      setsockopt(server.descriptor(), IPPROTO_TCP, name, &value, sizeof value);
    };
    set(TCP_REPAIR, TCP_REPAIR_ON);
    set(TCP_REPAIR_QUEUE, TCP_SEND_QUEUE);
    std::uint32_t sequence = 0;
    socklen_t size = sizeof sequence;
    getsockopt(server.descriptor(), IPPROTO_TCP, TCP_QUEUE_SEQ, &sequence, &size);
    set(TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
    return sequence;
  }

  std::string frame_of(const Ack& ack) const {
    tcphdr tcp{};
    tcp.th_sport = htons(client.local_port());
    tcp.th_dport = htons(443);
    tcp.th_ack = htonl(oldest + ack.covers);
    tcp.th_off = (sizeof tcp + ack.options.size()) / 4;
    tcp.th_flags = ack.flags;
    const std::string segment = header_bytes(tcp).append(ack.options).append(ack.data);
    const std::string addresses(12, '\0');
    if (GetParam()) {
      ip6_hdr ip{.ip6_src = in6addr_loopback, .ip6_dst = in6addr_loopback};
      ip.ip6_vfc = 0x60;
      ip.ip6_plen = htons(segment.size());
      ip.ip6_nxt = IPPROTO_TCP;
      return addresses + header_bytes(htons(0x86dd)) + header_bytes(ip) + segment;
    }
    const iphdr ip{.ihl = 5,
                   .version = 4,
                   .tot_len = htons(sizeof(iphdr) + segment.size()),
                   .protocol = IPPROTO_TCP,
                   .saddr = htonl(INADDR_LOOPBACK),
                   .daddr = htonl(INADDR_LOOPBACK)};
    return addresses + header_bytes(htons(0x0800)) + header_bytes(ip) + segment;
  }

  bool drops_frame(const std::string& frame) const {
    bpf_test_run_opts run;
    std::memset(&run, 0, sizeof run);
    run.sz = sizeof run;
    run.data_in = frame.data();
    run.data_size_in = frame.size();
    const auto& object = xdp.object();
    EXPECT_TRUE(object && bpf_prog_test_run_opts(object->program("tidewave_edge"), &run) == 0);
    return run.retval != XDP_PASS;
  }
  bool drops(const Ack& ack) const { return drops_frame(frame_of(ack)); }

  net::Socket client;
  net::Socket server;
  net::Xdp xdp;
  std::uint32_t oldest = 0;
};

TEST_P(AckFilter, DropsOnlyABareAcknowledgementOfPartOfTheFlight) {
  send_flight();
  EXPECT_TRUE(drops({}));
  EXPECT_TRUE(drops({.options = ""}));
  EXPECT_TRUE(drops_frame(frame_of({}).insert(12, std::string("\x81\0\0\7", 4)))) << "under a VLAN tag";

  EXPECT_FALSE(drops({.covers = 0}));
  EXPECT_FALSE(drops({.covers = UINT32_MAX}));
  EXPECT_FALSE(drops({.data = "G"}));
  EXPECT_FALSE(drops({.options = "", .data = Ack().options}));
  EXPECT_FALSE(drops({.options = kSack}));
  for (unsigned flag = 1; flag < 256; flag *= 2)
    EXPECT_EQ(drops({.flags = static_cast<std::uint8_t>(TH_ACK | flag)}), flag == TH_ACK) << flag;
  const std::string whole = frame_of({});
  for (std::size_t size = 14; size < whole.size() - 8; ++size)
    EXPECT_FALSE(drops_frame(whole.substr(0, size))) << size;
}

TEST_P(AckFilter, PassesTheLastOfAFlight) {
  send_flight(1100, 2000);
  EXPECT_TRUE(drops({.covers = 1999}));
  EXPECT_FALSE(drops({.covers = 2000}));
}

TEST_P(AckFilter, PassesAllOfANewConnection) {
  send_flight(100);
  EXPECT_FALSE(drops({}));
}

TEST_P(AckFilter, AsksTheSocketAgainAfterASack) {
  send_flight();
  ASSERT_TRUE(drops({}));
  abort_connection();
  ASSERT_FALSE(drops({.options = kSack}));
  EXPECT_FALSE(drops({}));
}

TEST_P(AckFilter, AsksTheSocketAgainBeforeItCanTimeOut) {
  send_flight();
  ASSERT_TRUE(drops({}));
  abort_connection();
  std::this_thread::sleep_for(150ms);
  EXPECT_FALSE(drops({}));
}

TEST_P(AckFilter, IsNotMisledByAnAcknowledgementOutsideTheFlight) {
  send_flight(1100, 2000);
  for (const std::uint32_t covers : {2001U, UINT32_MAX - 100}) {
    EXPECT_FALSE(drops({.covers = covers}));
    EXPECT_FALSE(drops({.covers = covers + 50}));
  }
}

TEST_P(AckFilter, LeavesOtherPortsAlone) {
  send_flight();
  for (const net::ViewerPorts ports : {net::ViewerPorts{443, 0}, {80, 8443}}) {
    xdp = net::Xdp();
    xdp = attach("lo", ports).value();
    EXPECT_EQ(drops({}), ports[0] == 443);
  }
}

INSTANTIATE_TEST_SUITE_P(, AckFilter, testing::Bool(),
                         [](const auto& info) { return info.param ? "IPv6" : "IPv4"; });

}  // namespace
}  // namespace tidewave::path
