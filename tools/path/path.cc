#include "path/path.h"

#include <arpa/inet.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include <cstring>

#include "base/text.h"
#include "path/device.h"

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

// One more queue of the device.
Result<Descriptor> open_queue(const Namespace& where, std::string_view device, unsigned long offloads) {
  Result<Descriptor> tun = open_tun(where, device, IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE);
  const int header_size = sizeof(Offloads);
  if (tun && (ioctl(tun->descriptor(), TUNSETVNETHDRSZ, &header_size) != 0 ||
              ioctl(tun->descriptor(), TUNSETOFFLOAD, offloads) != 0)) {
    return fail("cannot set the offloads of {}: {}", device, std::strerror(errno));
  }
  return tun;
}

void forward(const std::stop_token& stop, Forwarder& forwarder, std::optional<int> core) {
  if (core) pin_thread_to(*core);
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
  return path->add_devices()
      .and_then([&] { return path->add_receive_queues(options); })
      .and_then([&] { return path->start_forwarders(options); })
      .map([&] { return std::move(path); });
}

std::string Path::cards(std::size_t queues) {
  std::string names;
  for (std::size_t index = 0; index < queues; ++index)
    names += (index > 0 ? ", " : "") + ReceiveQueue::card(index);
  return names;
}

Result<> Path::set_sysctls(std::string_view lines) const {
  return set_sysctls_in(servers_, lines);
}

Counts Path::take_counts() {
  Counts sum;
  for (const auto& forwarder : forwarders_) forwarder->take_counts(sum);
  return sum;
}

Result<> Path::add_devices() const {
  // A card's queue is not the bottleneck here, and a lock around a shared one would be.
  const auto drop_queue = [](const Namespace& where, std::string_view device) {
    const Namespace::Entered entered(where);
    return run_iproute("tc", fmt::format("qdisc replace dev {} root noqueue\n", device)).map([](auto) {});
  };
  return set_sysctls_in(servers_, kBothSysctls)
      .and_then([&] { return set_sysctls_in(viewers_, kBothSysctls); })
      .and_then([&] { return servers_.configure(kServersDevices); })
      .and_then([&] { return viewers_.configure(kViewersDevices); })
      .and_then([&] { return drop_queue(servers_, "card"); })
      .and_then([&] { return drop_queue(viewers_, "home"); });
}

Result<> Path::add_receive_queues(const Options& options) {
  for (const int core : options.interrupt_cores) {
    auto queue = ReceiveQueue::make(servers_, viewers_, {queues_.size(), core, options.between_interrupts});
    if (!queue) return fail(queue.error());
    queues_.push_back(std::move(*queue));
  }
  return {};
}

Result<Forwarder::Devices> Path::open_devices() const {
  Result<Descriptor> card = open_queue(servers_, "card", TUN_F_CSUM | TUN_F_TSO4);
  Result<Descriptor> home = open_queue(viewers_, "home", 0);
  if (!card || !home) return fail((card ? home : card).error());
  return Forwarder::Devices{std::move(*card), std::move(*home), queues_};
}

// Both tuns spread connections over their queues by one symmetric hash, so a forwarder sees both directions.
Result<> Path::start_forwarders(const Options& options) {
  Forwarder::Homes homes;
  for (const auto& [address, link] : options.homes) homes[inet_addr(address.c_str())] = link;
  const std::size_t count = options.cores.empty() ? options.threads : options.cores.size();
  for (std::size_t i = 0; i < count; ++i) {
    Result<Forwarder::Devices> devices = open_devices();
    if (!devices) return fail(devices.error());
    devices->queue_of_port = options.queue_of_port;
    forwarders_.push_back(std::make_unique<Forwarder>(std::move(*devices), options.mix.links(), homes));
    threads_.emplace_back(forward, std::ref(*forwarders_.back()),
                          options.cores.empty() ? std::nullopt : std::optional(options.cores[i]));
  }
  return {};
}

}  // namespace tidewave::path
