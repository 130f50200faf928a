#include "path/path.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>

#include "base/text.h"

namespace tidewave::path {
namespace {

constexpr std::string_view kServersDevices = R"(link set lo up
tuntap add card mode tun multi_queue vnet_hdr
link set card txqueuelen 20000 up
route add table local 127.1.0.0/16 dev card
)";
constexpr std::string_view kViewersDevices = R"(link set lo up
address flush dev lo
route add local 127.1.0.0/16 dev lo
tuntap add home mode tun multi_queue vnet_hdr
link set home txqueuelen 20000 up
address add 127.1.0.1/32 dev home scope global
route add 127.0.0.1 dev home src 127.1.0.1
)";
constexpr std::string_view kBothSysctls = R"(net.ipv4.conf.all.route_localnet = 1
net.ipv4.conf.all.rp_filter = 0
net.ipv4.conf.default.rp_filter = 0
net.ipv4.tcp_no_metrics_save = 1
)";

Result<> set_sysctls_in(const Namespace& where, std::string_view lines) {
  while (!lines.empty()) {
    std::string_view line = trim(take_until(lines, '\n'));
    if (line.empty() || line.starts_with('#')) continue;
    take_prefix(line, "-");
    const std::string name(trim(take_until(line, '=')));
    if (Result<> set = where.set_sysctl(name, trim(line)); !set) return set;
  }
  return {};
}

ifreq request_for(std::string_view device) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

// One more queue of the device.
Result<Descriptor> open_tun(const Namespace& where, std::string_view device, unsigned long offloads) {
  const Namespace::Entered entered(where);
  Descriptor tun(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request = request_for(device);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
  const int header_size = sizeof(Offloads);
  if (ioctl(tun.descriptor(), TUNSETIFF, &request) != 0 ||
      ioctl(tun.descriptor(), TUNSETVNETHDRSZ, &header_size) != 0 ||
      ioctl(tun.descriptor(), TUNSETOFFLOAD, offloads) != 0) {
    return fail("cannot use /dev/net/tun: {}", std::strerror(errno));
  }
  return tun;
}

Result<> set_feature(const Namespace& where, const std::string& device, ethtool_value setting) {
  const Namespace::Entered entered(where);
  const Descriptor any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request = request_for(device);
  request.ifr_data = reinterpret_cast<char*>(&setting);
  if (ioctl(any.descriptor(), SIOCETHTOOL, &request) == 0) return {};
  return fail("cannot set the offloads of {}: {}", device, std::strerror(errno));
}

// As sysfs writes a set of cores: words of 32 bits, the highest first.
std::string mask_of(int core) {
  std::string mask = fmt::format("{:x}", 1U << core % 32);
  for (int word = 0; word < core / 32; ++word) mask += ",00000000";
  return mask;
}

void forward(const std::stop_token& stop, Forwarder& forwarder, std::optional<int> core) {
  if (core) {
    cpu_set_t set{};
    CPU_SET(*core, &set);
    sched_setaffinity(0, sizeof set, &set);
  }
  while (!stop.stop_requested()) {
    if (!forwarder.step() && !core) forwarder.sleep();
  }
}

}  // namespace

Result<std::unique_ptr<Path>> Path::make(const Options& options) {
  Result<Namespace> servers = Namespace::make();
  Result<Namespace> viewers = Namespace::make();
  if (!servers || !viewers) return fail((servers ? viewers : servers).error());
  std::unique_ptr<Path> path(new Path(std::move(*servers), std::move(*viewers)));
  const std::size_t inputs = std::max<std::size_t>(1, options.interrupt_cores.size());
  return path->add_devices(inputs)
      .and_then([&] { return path->steer_interrupts(options.interrupt_cores); })
      .and_then([&] { return path->start_forwarders(options, inputs); })
      .map([&] { return std::move(path); });
}

Result<> Path::set_sysctls(std::string_view lines) const {
  return set_sysctls_in(servers_, lines);
}

Counts Path::take_counts() {
  Counts sum;
  for (const auto& forwarder : forwarders_) forwarder->take_counts(sum);
  return sum;
}

Result<> Path::add_devices(std::size_t inputs) const {
  std::string servers(kServersDevices);
  std::string viewers(kViewersDevices);
  for (std::size_t i = 0; i < inputs; ++i) {
    servers +=
        fmt::format("link add in{0} address 02:00:00:00:00:01 up type veth peer name out{0} netns {1}\n", i,
                    viewers_.file());
    viewers += fmt::format("link set out{} up\n", i);
  }
  // A card's queue is not the bottleneck here, and a lock around a shared one would be.
  const auto drop_queue = [](const Namespace& where, std::string_view device) {
    const Namespace::Entered entered(where);
    return run_iproute("tc", fmt::format("qdisc replace dev {} root noqueue\n", device)).map([](auto) {});
  };
  return set_sysctls_in(servers_, kBothSysctls)
      .and_then([&] { return set_sysctls_in(viewers_, kBothSysctls); })
      .and_then([&] { return servers_.configure(servers); })
      .and_then([&] { return viewers_.configure(viewers); })
      .and_then([&] { return drop_queue(servers_, "card"); })
      .and_then([&] { return drop_queue(viewers_, "home"); });
}

// A veth polls like a card only with GRO on, and with TSO off at its other end.
Result<> Path::steer_interrupts(const std::vector<int>& cores) const {
  Result<> done;
  for (std::size_t i = 0; i < cores.size() && done; ++i) {
    const std::string in = fmt::format("in{}", i);
    done = set_feature(servers_, in, {ETHTOOL_SGRO, 1})
               .and_then([&] {
                 return set_feature(viewers_, fmt::format("out{}", i), {ETHTOOL_STSO, 0});
               })
               .and_then([&] { return servers_.set_device_attribute(in + "/gro_flush_timeout", "250000"); })
               .and_then([&] { return servers_.set_device_attribute(in + "/napi_defer_hard_irqs", "100"); })
               .and_then([&] {
                 return servers_.set_device_attribute(in + "/queues/rx-0/rps_cpus", mask_of(cores[i]));
               });
  }
  return done;
}

Result<Forwarder::Devices> Path::open_devices(std::size_t inputs) const {
  Result<Descriptor> card = open_tun(servers_, "card", TUN_F_CSUM | TUN_F_TSO4);
  Result<Descriptor> home = open_tun(viewers_, "home", 0);
  if (!card || !home) return fail((card ? home : card).error());
  const Namespace::Entered entered(viewers_);
  Forwarder::Devices devices{std::move(*card), std::move(*home),
                             Descriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0))};
  if (!devices.packet_socket.is_open()) return fail("cannot open a packet socket: {}", std::strerror(errno));
  const int room = 4 << 20;
  setsockopt(devices.packet_socket.descriptor(), SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
  for (std::size_t i = 0; i < inputs; ++i)
    devices.inputs.push_back(static_cast<int>(if_nametoindex(fmt::format("out{}", i).c_str())));
  return devices;
}

// Both tuns spread connections over their queues by one symmetric hash, so a forwarder sees both directions.
Result<> Path::start_forwarders(const Options& options, std::size_t inputs) {
  Forwarder::Homes homes;
  for (const auto& [address, link] : options.homes) homes[inet_addr(address.c_str())] = link;
  const std::size_t count = options.cores.empty() ? options.threads : options.cores.size();
  for (std::size_t i = 0; i < count; ++i) {
    Result<Forwarder::Devices> devices = open_devices(inputs);
    if (!devices) return fail(devices.error());
    forwarders_.push_back(std::make_unique<Forwarder>(std::move(*devices), options.mix.links(), homes));
    threads_.emplace_back(forward, std::ref(*forwarders_.back()),
                          options.cores.empty() ? std::nullopt : std::optional(options.cores[i]));
  }
  return {};
}

}  // namespace tidewave::path
