#include "net/direct/egress.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/net_tstamp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include "net/xv.h"

namespace tidewave::net::direct {
namespace {

// struct virtio_net_hdr, whose header file does not compile as C++.
struct VirtioHeader {
  static constexpr std::uint8_t kNeedsChecksum = 1;
  static constexpr std::uint8_t kTcpV4 = 1;
  static constexpr std::uint8_t kTcpV6 = 4;

  std::uint8_t flags = kNeedsChecksum;
  std::uint8_t segmentation = 0;
  std::uint16_t headers_size = 0;
  std::uint16_t segment_size = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = tcp::kChecksumOffset;
};

// What one loop may have waiting in the card's queue. The kernel doubles it.
constexpr int kEgressQueueBytes = 8 << 20;
// The latest packets, and how many more are then freed in one call. Writing to pages that the card has only
// just read is slow, so they rest for some 20 ms of a full core. See journal/edge-roofline.md.
constexpr int kPacketsKept = 400;
constexpr int kPacketsFreedAtOnce = 16;
// Room for their reports, which are charged for the pages. The kernel doubles it.
constexpr int kReportBytes = 16 << 20;

}  // namespace

Result<Socket> Egress::open_socket() {
  Socket egress(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto set = [&](int level, int name, const auto& value) {
    return setsockopt(egress.descriptor(), level, name, &value, sizeof value) == 0;
  };
  // With no protocol it receives nothing, but binding it to one takes no capability.
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  if (!egress.is_open() || !set(SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop_all}) ||
      !set(SOL_SOCKET, SO_LOCK_FILTER, 1) || !set(SOL_PACKET, PACKET_VNET_HDR, 1) ||
      !set(SOL_SOCKET, SO_SNDBUFFORCE, kEgressQueueBytes) || !set(SOL_SOCKET, SO_RCVBUFFORCE, kReportBytes) ||
      !set(SOL_SOCKET, SO_TIMESTAMPING, int{SOF_TIMESTAMPING_TX_SCHED}))
    return fail(
        "it needs CAP_NET_RAW and CAP_NET_ADMIN for a packet socket ({}); grant them, and restart the "
        "service",
        std::strerror(errno));
  return egress;
}

// Linux keeps freed pages for the core that frees them. If that is the card's core, this one draws cold
// memory for every packet. So each packet asks for a timestamp, whose report holds its pages until it is read
// here.
void Egress::free_oldest_packets() {
  std::array<mmsghdr, kPacketsFreedAtOnce> reports{};
  const int freed = recvmmsg(descriptor(), reports.data(), reports.size(), MSG_ERRQUEUE, nullptr);
  unfreed_ = freed == kPacketsFreedAtOnce ? unfreed_ - freed : 1;
}

bool Egress::send(const Route& route, const tcp::Flow& flow, const tcp::Segment& header, std::size_t size,
                  std::size_t mss) {
  static_assert(sizeof(VirtioHeader) + sizeof route.link_header + tcp::kMaxHeadersSize <=
                sizeof packet_->headers);
  ++unfreed_; while (unfreed_ > (xv() & 64 ? 8 : xv() & 128 ? 100 : kPacketsKept) + kPacketsFreedAtOnce) free_oldest_packets();
  const bool is_v4 = flow.remote.is_v4();
  VirtioHeader offloads;
  offloads.headers_size = route.link_header_size + tcp::headers_size(flow, header);
  offloads.checksum_start = route.link_header_size + tcp::ip_header_size(flow);
  if (size > mss) {
    offloads.segmentation = is_v4 ? VirtioHeader::kTcpV4 : VirtioHeader::kTcpV6;
    offloads.segment_size = mss;
  }
  const std::size_t before_payload = sizeof offloads + offloads.headers_size;
  char* const start = reinterpret_cast<char*>(packet_.get()) + sizeof packet_->headers - before_payload;
  std::memcpy(start, &offloads, sizeof offloads);
  std::memcpy(start + sizeof offloads, route.link_header.data(), route.link_header_size);
  tcp::write_headers(flow, header, size, start + sizeof offloads + route.link_header_size);

  const sockaddr_ll to{.sll_family = AF_PACKET,
                       .sll_protocol = htons(is_v4 ? ETH_P_IP : ETH_P_IPV6),
                       .sll_ifindex = route.device};
  return sendto(descriptor(), start, before_payload + size, 0, reinterpret_cast<const sockaddr*>(&to),
                sizeof to) >= 0 ||
         errno != EAGAIN;
}

}  // namespace tidewave::net::direct
