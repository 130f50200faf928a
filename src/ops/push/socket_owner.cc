#include "ops/push/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "net/io/socket.h"

namespace tidewave::ops {

std::optional<uid_t> owner_of_peer(int descriptor) {
  sockaddr_in local{};
  sockaddr_in peer{};
  socklen_t size = sizeof(sockaddr_in);
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size) != 0 ||
      getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) != 0)
    return std::nullopt;

  const struct {
    nlmsghdr head;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = AF_INET,
             .sdiag_protocol = IPPROTO_TCP,
             .idiag_states = ~0U,
             .id = {.idiag_sport = peer.sin_port,
                    .idiag_dport = local.sin_port,
                    .idiag_src = {peer.sin_addr.s_addr},
                    .idiag_dst = {local.sin_addr.s_addr},
                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr head;
    inet_diag_msg body;
  } reply{};
  const net::Socket kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (send(kernel.descriptor(), &request, sizeof request, 0) < 0 ||
      recv(kernel.descriptor(), &reply, sizeof reply, MSG_DONTWAIT) != sizeof reply)
    return std::nullopt;
  // A closed socket has no inode. For one that is gone, the kernel gives any listener on its port instead.
  const bool is_open = reply.head.nlmsg_type == SOCK_DIAG_BY_FAMILY && reply.body.idiag_inode != 0 &&
                       reply.body.id.idiag_dport == local.sin_port;
  return is_open ? std::optional<uid_t>(reply.body.idiag_uid) : std::nullopt;
}

}  // namespace tidewave::ops
