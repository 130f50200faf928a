#include "net/direct/routes.h"

#include <linux/if_ether.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <cstring>

#include "net/direct/netlink.h"

namespace tidewave::net::direct {
namespace {

NetlinkMessage<rtmsg> route_question(const tcp::Flow& flow) {
  NetlinkMessage<rtmsg> question;
  question.head.rtm_family = flow.remote.is_v4() ? AF_INET : AF_INET6;
  question.head.rtm_dst_len = question.head.rtm_src_len = flow.remote.is_v4() ? 32 : 128;
  question.attributes[RTA_DST] = packed_address(flow.remote);
  question.attributes[RTA_SRC] = packed_address(flow.local);
  question.attributes[RTA_IP_PROTO] = raw_bytes(std::uint8_t{IPPROTO_TCP});
  question.attributes[RTA_SPORT] = raw_bytes(htons(flow.local_port));
  question.attributes[RTA_DPORT] = raw_bytes(htons(flow.remote_port));
  return question;
}

}  // namespace

Result<Routes> Routes::open() {
  Routes routes;
  routes.netlink_ = Socket(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!routes.netlink_.is_open()) return fail("cannot open a netlink socket: {}", std::strerror(errno));
  return routes;
}

std::optional<Route> Routes::find(const tcp::Flow& flow) const {
  auto found = ask_netlink(netlink_, RTM_GETROUTE, route_question(flow));
  if (!found || found->head.rtm_type != RTN_UNICAST || found->attributes.contains(RTA_ENCAP))
    return std::nullopt;
  Route route{.device = from_raw<int>(found->attributes[RTA_OIF])};

  ifreq device{};
  device.ifr_ifindex = route.device;
  if (ioctl(netlink_.descriptor(), SIOCGIFNAME, &device) != 0 ||
      ioctl(netlink_.descriptor(), SIOCGIFHWADDR, &device) != 0)
    return std::nullopt;
  if (device.ifr_hwaddr.sa_family == ARPHRD_NONE) return route;
  if (device.ifr_hwaddr.sa_family != ARPHRD_ETHER) return std::nullopt;

  NetlinkMessage<ndmsg> question{{.ndm_family = found->head.rtm_family, .ndm_ifindex = route.device}};
  const std::string_view gateway = found->attributes[RTA_GATEWAY];
  question.attributes[NDA_DST] = gateway.empty() ? packed_address(flow.remote) : gateway;
  auto neighbour = ask_netlink(netlink_, RTM_GETNEIGH, question);
  if (!neighbour || neighbour->attributes[NDA_LLADDR].size() != ETH_ALEN) return std::nullopt;
  std::string& header = neighbour->attributes[NDA_LLADDR];
  header.append(device.ifr_hwaddr.sa_data, ETH_ALEN);
  header.append(raw_bytes(htons(flow.remote.is_v4() ? ETH_P_IP : ETH_P_IPV6)));
  route.link_header_size = header.copy(route.link_header.data(), route.link_header.size());
  return route;
}

}  // namespace tidewave::net::direct
