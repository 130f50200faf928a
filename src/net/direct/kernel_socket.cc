#include "net/direct/kernel_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

namespace tidewave::net::direct {
namespace {

constexpr int kEstablished = 1;
constexpr unsigned kMicrosecondTimestamps = 64;  // TCPI_OPT_USEC_TS, since Linux 6.7.

bool set_int(const Socket& socket, int level, int name, int value) {
  return setsockopt(socket.descriptor(), level, name, &value, sizeof value) == 0;
}

template <class Value>
bool get_tcp(const Socket& socket, int name, Value& value) {
  socklen_t size = sizeof value;
  return getsockopt(socket.descriptor(), IPPROTO_TCP, name, &value, &size) == 0;
}

bool get_sequence(const Socket& socket, int queue, std::uint32_t& sequence) {
  return set_int(socket, IPPROTO_TCP, TCP_REPAIR_QUEUE, queue) && get_tcp(socket, TCP_QUEUE_SEQ, sequence);
}

int arrival_device(const Socket& socket, bool is_v4) {
  const int level = is_v4 ? IPPROTO_IP : IPPROTO_IPV6;
  const int wanted = is_v4 ? IP_PKTINFO : IPV6_RECVPKTINFO;
  std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> message{};
  socklen_t size = message.size();
  set_int(socket, level, wanted, 1);
  getsockopt(socket.descriptor(), level, is_v4 ? IP_PKTOPTIONS : IPV6_2292PKTOPTIONS, message.data(), &size);
  set_int(socket, level, wanted, 0);
  const std::size_t at = is_v4 ? offsetof(in_pktinfo, ipi_ifindex) : offsetof(in6_pktinfo, ipi6_ifindex);
  int device = 0;
  std::memcpy(&device, &message[CMSG_LEN(at)], sizeof device);
  return device;
}

}  // namespace

std::optional<Candidate> examine(const Socket& socket) {
  tcp_info info{};
  if (!get_tcp(socket, TCP_INFO, info) || info.tcpi_state != kEstablished ||
      (info.tcpi_options & (TCPI_OPT_SACK | TCPI_OPT_ECN | kMicrosecondTimestamps)) != TCPI_OPT_SACK)
    return std::nullopt;
  const Socket::End local = socket.local_end();
  const Socket::End remote = socket.remote_end();
  // Behind the host's own NAT, the packets on the wire have other addresses than the socket has.
  const std::optional<Socket::End> asked = socket.original_local_end(local.address.is_v4());
  if (asked && (asked->address != local.address || asked->port != local.port)) return std::nullopt;
  return Candidate{{local.address, remote.address, local.port, remote.port},
                   arrival_device(socket, remote.address.is_v4()),
                   asked.has_value()};
}

bool has_unread_input(const Socket& socket) {
  int bytes = 0;
  ioctl(socket.descriptor(), FIONREAD, &bytes);
  return bytes > 0;
}

std::optional<tcp::Handover> freeze(const Socket& socket, int divert) {
  tcp::Handover state;
  tcp_info info{};
  // An acknowledgement that the kernel has delayed leaves now, while it is still true.
  const bool is_frozen = set_int(socket, SOL_SOCKET, SO_ATTACH_BPF, divert) &&
                         set_int(socket, IPPROTO_TCP, TCP_QUICKACK, 1) &&
                         set_int(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_ON) &&
                         get_sequence(socket, TCP_SEND_QUEUE, state.send_sequence) &&
                         get_sequence(socket, TCP_RECV_QUEUE, state.receive_sequence) &&
                         get_tcp(socket, TCP_TIMESTAMP, state.timestamp) && get_tcp(socket, TCP_INFO, info);
  if (!is_frozen || info.tcpi_state != kEstablished || info.tcpi_rtt == 0 || socket.undelivered() > 0 ||
      has_unread_input(socket)) {
    thaw(socket);
    return std::nullopt;
  }
  state.send_window = info.tcpi_snd_wnd;
  state.send_scale = info.tcpi_snd_wscale;
  state.receive_scale = info.tcpi_rcv_wscale;
  state.mss = info.tcpi_snd_mss;
  state.has_timestamps = (info.tcpi_options & TCPI_OPT_TIMESTAMPS) != 0;
  state.rtt = Duration(info.tcpi_rtt);
  state.rtt_variation = Duration(info.tcpi_rttvar);
  state.min_rtt = Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt));
  return state;
}

void thaw(const Socket& socket) {
  set_int(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  set_int(socket, SOL_SOCKET, SO_REUSEADDR, 1);  // Leaving repair clears it.
  set_int(socket, SOL_SOCKET, SO_DETACH_BPF, 0);
}

}  // namespace tidewave::net::direct
