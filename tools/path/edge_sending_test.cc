// The edge's way of sending, with its acknowledgement filter, over the path.
#include <gtest/gtest.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <tuple>

#include "net/client/transport.h"
#include "net/http/server.h"
#include "net/io/card.h"
#include "net/io/host_tuning.h"
#include "net/io/socket_filter.h"
#include "path/path.h"

namespace tidewave::path {
namespace {

class Segment final : public http::Handler {
 public:
  Segment() { std::ranges::generate(text, std::minstd_rand(1)); }
  void handle(const http::Request&, http::Responder responder) override {
    responder.send({.status = 200, .body = Bytes(text)});
  }

  std::string text = std::string(1'000'000, 0);
};

// Of the calling thread's namespace.
double tcp_counter(std::string_view wanted) {
  std::ifstream file("/proc/thread-self/net/netstat");
  std::string names;
  std::string values;
  std::getline(std::getline(file, names), values);
  std::istringstream name_words(names);
  std::istringstream value_words(values);
  for (std::string name, value; name_words >> name && value_words >> value;) {
    if (name == wanted) return std::stod(value);
  }
  return -1;
}

// What the kernel holds and has not yet sent, of this process's connections on port 80.
int unsent_in_kernel() {
  constexpr int kDescriptors = 128;
  int total = 0;
  for (int descriptor = 0; descriptor < kDescriptors; ++descriptor) {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    int unsent = 0;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
        address.sin_family == AF_INET && ntohs(address.sin_port) == 80 &&
        ioctl(descriptor, SIOCOUTQNSD, &unsent) == 0) {
      total += unsent;
    }
  }
  return total;
}

struct Case {
  const char* name;
  LinkMix links;
  const char* viewers_sysctl;
  std::optional<bool> is_filtered;
  const char* value = "0";  // Of that sysctl.
};

// The second says that the filter runs in XDP, and not on the socket.
class EdgeSending : public testing::TestWithParam<std::tuple<Case, bool>> {};

TEST_P(EdgeSending, DeliversEveryByte) {
  if (geteuid() != 0) GTEST_SKIP() << "XDP needs root";
  const auto& [given, in_xdp] = GetParam();
  const auto path = Path::make({.mix = given.links, .interrupt_cores = {sched_getcpu()}});
  if (!path) GTEST_SKIP() << path.error().message;
  if (!(*path)->set_sysctls(net::wanted_sysctls())) GTEST_SKIP() << "this kernel lacks the package's sysctls";
  ASSERT_TRUE((*path)->viewers().set_sysctl(given.viewers_sysctl, given.value));

  net::Loop loop;
  Segment segment;
  const Namespace::Entered among_servers((*path)->servers());
  const auto filter = net::SocketFilter::load();
  ASSERT_TRUE(filter) << filter.error().message;
  const auto server = net::Server::listen(
      loop, segment,
      {.address = {"127.0.0.1", 80}, .filter = in_xdp ? std::nullopt : std::optional(filter->program())});
  ASSERT_TRUE(server);
  const auto xdp = net::Xdp::attach(net::find_cards(in_xdp ? Path::cards(1) : "").value(), {80});
  ASSERT_TRUE(xdp) << xdp.error().message;
  {
    const Namespace::Entered among_viewers((*path)->viewers());
    net::PooledTransport viewer(loop, "");
    int most_unsent = 0;
    for (int i = 0; i < 4; ++i) {
      std::optional<Result<http::Response>> reply;
      const Handle call = viewer.send({"127.0.0.1", 80}, {.target = "/", .timeout = 60s},
                                      [&](Result<http::Response> got) { reply = std::move(got); });
      std::uint64_t written = (*server)->stats().bytes_sent;
      std::uint64_t largest_write = 0;
      const auto has_come = [&] {
        const std::uint64_t before = std::exchange(written, (*server)->stats().bytes_sent);
        largest_write = std::max(largest_write, written - before);
        most_unsent = std::max(most_unsent, unsent_in_kernel());
        return reply.has_value();
      };
      ASSERT_TRUE(loop.run_until(has_come, 90s));
      // BBR measures the path only while data waits. Without that, one late acknowledgement sets its rate.
      // The kernel sends at most 64 KiB of a write at once, so as much again has to wait.
      EXPECT_GT(largest_write, 128 << 10);
      ASSERT_TRUE(reply && *reply && (*reply)->body.view() == segment.text);
    }
    // One reply's queue can be gone before a thread that waits for a core looks at it.
    EXPECT_GT(most_unsent, 64 << 10);
  }
  const double processed = tcp_counter("TCPPureAcks") + tcp_counter("TCPHPAcks");
  const auto sent = static_cast<double>((*path)->take_counts().returned);
  if (given.is_filtered) {
    EXPECT_EQ(processed < 0.7 * sent, given.is_filtered) << processed << " of " << sent;
  }
}

const LinkMix kClean{.mbit = {100}, .round_trip_ms = {20}, .queue_ms = 200};

INSTANTIATE_TEST_SUITE_P(
    , EdgeSending,
    testing::Combine(testing::Values(Case{"Clean", kClean, "net.ipv4.tcp_ecn", true},
                                     Case{"NoTimestamps", kClean, "net.ipv4.tcp_timestamps", true},
                                     Case{"NoSack", kClean, "net.ipv4.tcp_sack", false},
                                     Case{"SmallWindow", kClean, "net.ipv4.tcp_rmem", std::nullopt,
                                          "4096 65536 65536"},
                                     Case{"Lossy", {.mbit = {100}, .loss = 0.03}, "net.ipv4.tcp_timestamps"}),
                     testing::Bool()),
    [](const auto& info) {
      return std::string(std::get<Case>(info.param).name) + (std::get<bool>(info.param) ? "" : "OnTheSocket");
    });

}  // namespace
}  // namespace tidewave::path
