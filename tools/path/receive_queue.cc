#include "path/receive_queue.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/uio.h>
#include <unistd.h>

#include <thread>

#include "base/text.h"
#include "net/io/bpf.h"
#include "path/device.h"

namespace tidewave {
std::string_view feed_bpf();
}

namespace tidewave::path {
namespace {

constexpr std::uint64_t kRingSize = 256 - 16;  // The kernel frees a veth's slots 16 at a time.
constexpr std::string_view kEthernetHeader{
    "\2\0\0\0\0\1"
    "\2\0\0\0\0\2"
    "\10\0",
    14};

Result<Descriptor> redirect(const std::string& from, const std::string& to) {
  return net::BpfObject::load(feed_bpf()).and_then([&](const net::BpfObject& object) -> Result<Descriptor> {
    const std::uint32_t key = 0;
    const std::uint32_t device = if_nametoindex(to.c_str());
    bpf_map_update_elem(object.map("device"), &key, &device, BPF_ANY);
    const int link = bpf_link_create(object.program("feed"), static_cast<int>(if_nametoindex(from.c_str())),
                                     BPF_XDP, nullptr);
    if (link < 0) return fail("cannot attach XDP to {}: {}", from, std::strerror(-link));
    return Descriptor(link);
  });
}

}  // namespace

Result<std::unique_ptr<ReceiveQueue>> ReceiveQueue::make(const Namespace& servers, const Namespace& viewers,
                                                         const Options& options) {
  const std::string feed = fmt::format("feed{}", options.index);
  const std::string out = fmt::format("out{}", options.index);
  const std::string in = card(options.index);
  auto queue = std::make_unique<ReceiveQueue>();
  const Namespace::Entered entered(viewers);
  return servers
      .configure(fmt::format("link add {} address 02:00:00:00:00:01 up type veth peer name {} netns {}\n", in,
                             out, viewers.file()))
      // With no address it sends nothing of its own, which would upset the count.
      .and_then([&] {
        return viewers.configure(fmt::format("link set {0} addrgenmode none\nlink set {0} up\n", out));
      })
      // A veth has a ring only with GRO on.
      .and_then([&] {
        return set_feature(servers, in, {ETHTOOL_SGRO, 1});
      })
      .and_then([&] {
        return servers.set_device_attribute(in + "/gro_flush_timeout",
                                            std::to_string(options.between_interrupts / 1ns));
      })
      .and_then([&] {
        return servers.set_device_attribute(in + "/napi_defer_hard_irqs", std::to_string(INT32_MAX));
      })
      .and_then([&] { return open_tun(viewers, feed, IFF_TAP | IFF_NO_PI); })
      .and_then([&](Descriptor tap) {
        queue->tap_ = std::move(tap);
        return redirect(feed, out);
      })
      .and_then([&](Descriptor link) {
        queue->redirect_ = std::move(link);
        return viewers.configure(fmt::format("link set {} up\n", feed));
      })
      .map([&] {
        queue->statistics_ = servers.open_device_attribute(in + "/statistics/rx_packets", O_RDONLY);
        // The first frame starts the ring's timer on the sender's core. It never stops, so there it stays.
        std::jthread([&] {
          pin_thread_to(options.core);
          queue->send(std::string(64, '\0'));
        }).join();
        return std::move(queue);
      });
}

bool ReceiveQueue::take_place() {
  // A forwarder has other work than to wait here.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return false;
  if (sent_ >= received_ + kRingSize) {
    std::array<char, 32> text{};
    const long size = std::max(0L, pread(statistics_.descriptor(), text.data(), text.size(), 0));
    received_ =
        parse_number<std::uint64_t>(trim({text.data(), static_cast<std::size_t>(size)})).value_or(received_);
  }
  if (sent_ >= received_ + kRingSize) return false;
  ++sent_;
  return true;
}

bool ReceiveQueue::send(std::string_view packet) {
  if (!take_place()) return false;
  const std::array<iovec, 2> parts{{{const_cast<char*>(kEthernetHeader.data()), kEthernetHeader.size()},
                                    {const_cast<char*>(packet.data()), packet.size()}}};
  std::ignore = writev(tap_.descriptor(), parts.data(), parts.size());
  return true;
}

}  // namespace tidewave::path
