#include "net/direct/conntrack.h"

#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <netinet/in.h>

#include "net/direct/netlink.h"

namespace tidewave::net::direct {
namespace {

// It must name the entry: a deletion that names none empties the table.
NetlinkMessage<nfgenmsg> conntrack_question(const tcp::Flow& flow) {
  const bool is_v4 = flow.remote.is_v4();
  NetlinkAttributes addresses;
  addresses[is_v4 ? CTA_IP_V4_SRC : CTA_IP_V6_SRC] = packed_address(flow.local);
  addresses[is_v4 ? CTA_IP_V4_DST : CTA_IP_V6_DST] = packed_address(flow.remote);
  NetlinkAttributes ports;
  ports[CTA_PROTO_NUM] = raw_bytes(std::uint8_t{IPPROTO_TCP});
  ports[CTA_PROTO_SRC_PORT] = raw_bytes(htons(flow.local_port));
  ports[CTA_PROTO_DST_PORT] = raw_bytes(htons(flow.remote_port));
  NetlinkAttributes tuple;
  tuple[NLA_F_NESTED | CTA_TUPLE_IP] = encode_attributes(addresses);
  tuple[NLA_F_NESTED | CTA_TUPLE_PROTO] = encode_attributes(ports);
  NetlinkMessage<nfgenmsg> question;
  question.head.nfgen_family = is_v4 ? AF_INET : AF_INET6;
  question.attributes[NLA_F_NESTED | CTA_TUPLE_REPLY] = encode_attributes(tuple);
  return question;
}

}  // namespace

Conntrack::Conntrack()
    : netlink_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_NETFILTER)) {}

bool Conntrack::finds(const tcp::Flow& flow) const {
  return ask_netlink(netlink_, NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET, conntrack_question(flow))
      .has_value();
}

void Conntrack::remove(const tcp::Flow& flow) const {
  ask_netlink(netlink_, NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_DELETE, conntrack_question(flow));
}

}  // namespace tidewave::net::direct
