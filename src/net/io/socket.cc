#include "net/io/socket.h"

#include <fcntl.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cassert>
#include <memory>
#include <system_error>

namespace tidewave::net {
namespace {

template <class Value>
void set_option(int descriptor, int level, int name, const Value& value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

tcp_info tcp_info_of(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

std::array<std::uint32_t, SK_MEMINFO_VARS> memory_of(int descriptor) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory;
}

// Linux closes a dead process's sockets from the highest descriptor down. A listener must go first: a client
// whose connection closes tries once more, and goes on to another address only if it is refused.
Socket above_all_connections(Socket listener) {
  constexpr long kMostDescriptors = 1 << 20;  // The kernel's table takes 8 bytes for each lower number.
  const auto end = static_cast<int>(std::min(sysconf(_SC_OPEN_MAX), kMostDescriptors));
  for (int number = end - 1; number > listener.descriptor(); --number) {
    if (fcntl(number, F_GETFD) >= 0) continue;
    Socket moved(fcntl(listener.descriptor(), F_DUPFD_CLOEXEC, number));
    if (moved.is_open()) return moved;
    if (errno != EMFILE) break;  // With EMFILE, another thread has just taken the number.
  }
  return listener;
}

// Of either family. Both keep the port in the same place.
Socket::End end_at(const sockaddr_in6& address) {
  const std::string_view bytes(reinterpret_cast<const char*>(&address), sizeof address);
  return {IpAddress::from_bytes(address.sin6_family == AF_INET
                                    ? bytes.substr(offsetof(sockaddr_in, sin_addr), sizeof(in_addr))
                                    : bytes.substr(offsetof(sockaddr_in6, sin6_addr), sizeof(in6_addr))),
          ntohs(address.sin6_port)};
}

}  // namespace

Transfer Transfer::from_return_value(long value) {
  if (value > 0) return {.bytes = static_cast<std::size_t>(value)};
  return {.ended = value == 0 || errno != EAGAIN};
}

Result<Socket> Socket::listen(const Address& address, bool share_port) {
  const addrinfo hints{.ai_flags = AI_PASSIVE | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int status = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (status != 0) return fail("cannot listen on \"{}\": {}", address.host, gai_strerror(status));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owned(found, freeaddrinfo);

  Socket socket(::socket(found->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // "::" means every address, also where the kernel has no IPv6.
  if (!socket.is_open() && errno == EAFNOSUPPORT && address.host == "::")
    return listen({"0.0.0.0", address.port}, share_port);
  if (socket.is_open()) {
    if (found->ai_family == AF_INET6) set_option(socket.descriptor_, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    set_option(socket.descriptor_, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(socket.descriptor_, SOL_SOCKET, SO_REUSEPORT, int{share_port});
    set_option(socket.descriptor_, IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
    if (bind(socket.descriptor_, found->ai_addr, found->ai_addrlen) == 0 &&
        socket.limit_queue(std::nullopt)) {
      return above_all_connections(std::move(socket));
    }
  }
  return fail("cannot listen on {}:{}: {}", address.host, address.port,
              std::generic_category().message(errno));
}

Socket::~Socket() {
  if (is_open()) close(descriptor_);
}

Socket::End Socket::local_end() const {
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &size);
  return end_at(address);
}

Socket::End Socket::remote_end() const {
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  getpeername(descriptor_, reinterpret_cast<sockaddr*>(&address), &size);
  return end_at(address);
}

std::optional<Socket::End> Socket::original_local_end(bool is_v4) const {
  constexpr int kOriginalDestination = 80;  // SO_ORIGINAL_DST and IP6T_SO_ORIGINAL_DST.
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  if (getsockopt(descriptor_, is_v4 ? IPPROTO_IP : IPPROTO_IPV6, kOriginalDestination, &address, &size) != 0)
    return std::nullopt;
  return end_at(address);
}

Socket Socket::accept(IpAddress& peer) const {
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  Socket accepted(
      accept4(descriptor_, reinterpret_cast<sockaddr*>(&address), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  peer = end_at(address).address;
  return accepted;
}

std::size_t Socket::queued() const {
  return tcp_info_of(descriptor_).tcpi_unacked;
}

bool Socket::limit_queue(std::optional<std::size_t> length) const {
  constexpr std::size_t kLongestQueue = 65535;  // The kernel lowers it to somaxconn.
  return ::listen(descriptor_, static_cast<int>(length.value_or(kLongestQueue))) == 0;
}

Transfer Socket::receive(std::span<char> into) const {
  return Transfer::from_return_value(recv(descriptor_, into.data(), into.size(), 0));
}

Transfer Socket::send(std::string_view bytes) const {
  return Transfer::from_return_value(::send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

Transfer Socket::send_with_next(std::string_view bytes) const {
  return Transfer::from_return_value(
      ::send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_MORE));
}

Transfer Socket::send(std::span<const std::string_view> pieces) const {
  assert(pieces.size() <= kMostPieces);
  std::array<iovec, kMostPieces> vectors;
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    vectors[i] = {const_cast<char*>(pieces[i].data()), pieces[i].size()};
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = pieces.size()};
  return Transfer::from_return_value(sendmsg(descriptor_, &message, MSG_NOSIGNAL));
}

void Socket::cork(bool on) const {
  set_option(descriptor_, IPPROTO_TCP, TCP_CORK, int{on});
}

void Socket::acknowledge_now() const {
  set_option(descriptor_, IPPROTO_TCP, TCP_QUICKACK, 2);  // With an even value, later ones are still delayed.
}

void Socket::close_output() const {
  shutdown(descriptor_, SHUT_WR);
}

void Socket::discard_on_close() const {
  set_option(descriptor_, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

std::size_t Socket::undelivered() const {
  int bytes = 0;
  ioctl(descriptor_, SIOCOUTQ, &bytes);
  return bytes;
}

Duration Socket::input_age() const {
  return std::chrono::milliseconds(tcp_info_of(descriptor_).tcpi_last_data_recv);
}

std::size_t Socket::lost() const {
  const auto info = tcp_info_of(descriptor_);
  return probably_lost(undelivered(), info.tcpi_notsent_bytes == 0, info.tcpi_snd_mss);
}

bool Socket::has_ended() const {
  constexpr int kClosed = 7;  // <linux/tcp.h> has no names for the states.
  return tcp_info_of(descriptor_).tcpi_state == kClosed;
}

http::SocketCounters Socket::counters() const {
  const tcp_info info = tcp_info_of(descriptor_);
  constexpr int kEstablished = 1;  // <linux/tcp.h> has no names for the states.
  const bool is_idle = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0;
  const std::uint64_t backlog = is_idle ? 0 : undelivered();
  // What this machine's own queue drops is counted as sent each time, but never as retransmitted. Whole
  // packets are a bound on what is in flight.
  const std::uint64_t sent_once =
      info.tcpi_bytes_acked + std::uint64_t{info.tcpi_unacked} * info.tcpi_snd_mss;
  const std::uint64_t sent_again =
      info.tcpi_bytes_sent - std::min<std::uint64_t>(info.tcpi_bytes_sent, sent_once);
  return {.acknowledged = info.tcpi_bytes_acked,
          .backlog = backlog,
          .sending = Duration(info.tcpi_busy_time),
          .held_by_receiver = Duration(info.tcpi_rwnd_limited),
          .input_age = std::chrono::milliseconds(info.tcpi_last_data_recv),
          .output_age = std::chrono::milliseconds(info.tcpi_last_data_sent),
          .retransmitted =
              static_cast<std::uint32_t>(std::max<std::uint64_t>(info.tcpi_bytes_retrans, sent_again)),
          .peer_closed = info.tcpi_state != kEstablished,
          .round_trip = Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt))};
}

void Socket::limit_unsent(std::size_t bytes) const {
  set_option(descriptor_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
}

void Socket::attach_filter(int program) const {
  set_option(descriptor_, SOL_SOCKET, SO_ATTACH_BPF, program);
}

std::size_t Socket::kernel_memory() const {
  const auto memory = memory_of(descriptor_);
  return std::size_t{memory[SK_MEMINFO_RMEM_ALLOC]} + memory[SK_MEMINFO_WMEM_QUEUED];
}

std::size_t Socket::room() const {
  const auto memory = memory_of(descriptor_);
  return memory[SK_MEMINFO_SNDBUF] - std::min(memory[SK_MEMINFO_SNDBUF], memory[SK_MEMINFO_WMEM_QUEUED]);
}

}  // namespace tidewave::net
