// Delays and drops packets between two TUN devices, "near" and "far", for kernels without netem.
//
// Each line of input sets the path to one server beyond "far": the last number of its IPv4 address, the delay
// each way in milliseconds, and the loss each way in percent. It ends when its input does.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <random>
#include <sstream>
#include <string>
#include <string_view>
#include <utility>

namespace {

using Clock = std::chrono::steady_clock;

struct Path {
  int delay_ms = 0;
  unsigned loss_percent = 0;
};

struct Packet {
  int to = -1;
  std::string bytes;
};

// Where the last number of the server's address is, in a packet from "near" and in one from "far".
constexpr std::array<std::size_t, 2> kServerByte{19, 15};

pollfd open_device(std::string_view name) {
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(device, TUNSETIFF, &request) != 0) {
    std::perror("cannot use /dev/net/tun");
    std::exit(EXIT_FAILURE);
  }
  return {device, POLLIN, 0};
}

}  // namespace

int main() {
  std::array<pollfd, 3> inputs{open_device("near"), open_device("far"), {STDIN_FILENO, POLLIN, 0}};
  std::array<Path, 256> paths;
  std::multimap<Clock::time_point, Packet> under_way;
  std::mt19937 random(std::random_device{}());
  std::puts("ready");
  std::fflush(stdout);
  for (std::string bytes(65536, '\0');;) {
    poll(inputs.data(), inputs.size(), under_way.empty() ? -1 : 1);
    if (inputs[2].revents != 0) {
      const ssize_t size = read(STDIN_FILENO, bytes.data(), bytes.size());
      if (size <= 0) return EXIT_SUCCESS;
      std::istringstream orders(bytes.substr(0, size));
      for (std::size_t server = 0; orders >> server;)
        orders >> paths.at(server).delay_ms >> paths.at(server).loss_percent;
    }
    for (const std::size_t side : {0, 1}) {
      for (ssize_t size = 0; (size = read(inputs.at(side).fd, bytes.data(), bytes.size())) > 0;) {
        const Path& path = paths.at(static_cast<unsigned char>(bytes[kServerByte.at(side)]));
        if (random() % 100 < path.loss_percent) continue;
        under_way.emplace(Clock::now() + std::chrono::milliseconds(path.delay_ms),
                          Packet{inputs.at(1 - side).fd, bytes.substr(0, size)});
      }
    }
    while (!under_way.empty() && under_way.begin()->first <= Clock::now()) {
      const Packet packet = std::move(under_way.extract(under_way.begin()).mapped());
      if (write(packet.to, packet.bytes.data(), packet.bytes.size()) < 0) std::perror("a packet was lost");
    }
  }
}
