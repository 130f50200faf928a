#include "net/direct/broker_messages.h"

#include <sys/socket.h>

#include <cassert>
#include <cerrno>
#include <cstring>

namespace tidewave::net::direct {
namespace {

constexpr std::size_t kMostPassed = 3;

struct alignas(cmsghdr) PassedRights {
  std::array<char, CMSG_SPACE(kMostPassed * sizeof(int))> bytes{};
};

}  // namespace

bool send_with_descriptors(const Socket& channel, std::string_view bytes, std::span<const int> descriptors) {
  assert(descriptors.size() <= kMostPassed);
  iovec piece{const_cast<char*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  PassedRights rights;
  if (!descriptors.empty()) {
    const cmsghdr header{CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(rights.bytes.data(), &header, sizeof header);
    std::memcpy(&rights.bytes[CMSG_LEN(0)], descriptors.data(), descriptors.size_bytes());
    message.msg_control = &rights;
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
  }
  return sendmsg(channel.descriptor(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

PassedMessage receive_with_descriptors(const Socket& channel, int flags) {
  std::array<char, sizeof(BrokerRequest)> buffer;
  iovec piece{buffer.data(), buffer.size()};
  PassedRights rights;
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  ssize_t size = 0;
  do {
    errno = 0;
    size = recvmsg(channel.descriptor(), &message, flags | MSG_CMSG_CLOEXEC);
  } while (size < 0 && errno == EINTR);
  if (size < 0) return {};
  PassedMessage passed{.bytes = std::string(buffer.data(), size)};
  const cmsghdr* const header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_RIGHTS) return passed;
  for (std::size_t at = CMSG_LEN(0); at < header->cmsg_len; at += sizeof(int)) {
    int descriptor = -1;
    std::memcpy(&descriptor, &rights.bytes[at], sizeof descriptor);
    passed.descriptors.emplace_back(descriptor);
  }
  return passed;
}

}  // namespace tidewave::net::direct
