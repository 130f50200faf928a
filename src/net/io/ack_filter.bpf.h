// The acknowledgement filter's part of the edge's XDP program. It drops what ack_rule.bpf.h calls redundant.
#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>

#include "net/io/ack_rule.bpf.h"

enum {
  // Well under the shortest retransmission timeout, which begins a recovery that no packet shows.
  kRangeLifeNs = 30000000,
  kRangeSlotBits = 10,
};

// Its one value is net::ViewerPorts.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, __u16[2]);
} viewer_ports SEC(".maps");

// A cache of what the socket last said, as looking it up costs more than all the rest.
struct ack_range {
  __u64 connection;  // A hash of its addresses and ports.
  __u64 expiry;
  __u32 from, span;
};
struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, 1 << kRangeSlotBits);
  __type(key, __u32);
  __type(value, struct ack_range);
} ack_ranges SEC(".maps");

static __always_inline bool is_viewer_port(__u16 port) {
  const __u32 only = 0;
  const __u16* ports = bpf_map_lookup_elem(&viewer_ports, &only);
  return ports && (port == ports[0] || port == ports[1]);
}

static __always_inline bool is_in_range(const struct ack_range* range, __u32 ack) {
  return is_within(ack, range->from, range->span);
}

static __always_inline void renew_range(struct ack_range* range, const struct tcp_sock* sender, __u32 ack) {
  if (!is_steady(sender)) return;
  range->from = sender->snd_una;
  range->span = redundant_span(sender, range->from);
  if (is_in_range(range, ack)) return;
  // This one passes, so the next range begins at it.
  range->from = ack;
  range->span = redundant_span(sender, ack);
}

// `addresses` are the packet's source and destination, which its ports follow, just as in a bpf_sock_tuple.
static __always_inline bool is_redundant_segment(struct xdp_md* frame, void* addresses, __u32 tuple_size,
                                                 const struct tcphdr* tcp, __u32 size) {
  const void* end = (void*)(long)frame->data_end;
  if ((const void*)(tcp + 1) > end || !is_viewer_port(bpf_ntohs(tcp->dest))) return false;
  __u64 connection = 0;
  for (__u32 word = 0; word < tuple_size / 4; ++word)
    connection = (connection + ((const __u32*)addresses)[word]) * 0x9e3779b97f4a7c15;
  const __u32 slot = connection >> (64 - kRangeSlotBits);
  struct ack_range* range = bpf_map_lookup_elem(&ack_ranges, &slot);
  if (!range) return false;
  if (!is_bare_ack(tcp, size, end)) {
    range->span = 0;  // It may tell of a loss.
    return false;
  }
  const __u32 ack = bpf_ntohl(tcp->ack_seq);
  const __u64 now = bpf_ktime_get_coarse_ns();
  if (range->connection == connection && now < range->expiry && is_in_range(range, ack)) return true;

  struct bpf_sock* socket = bpf_sk_lookup_tcp(frame, addresses, tuple_size, BPF_F_CURRENT_NETNS, 0);
  if (!socket) return false;
  *range = (struct ack_range){.connection = connection, .expiry = now + kRangeLifeNs};
  renew_range(range, bpf_skc_to_tcp_sock(socket), ack);
  bpf_sk_release(socket);
  return is_in_range(range, ack);
}

// Knows TCP straight after an IPv4 or IPv6 header, under at most one VLAN tag.
static __always_inline bool is_redundant_ack(struct xdp_md* frame) {
  enum { kTagSize = 4, kFragmentBits = 0x3fff };
  const void* end = (void*)(long)frame->data_end;
  __u16* packet = (void*)(long)frame->data + ETH_HLEN;
  if ((void*)packet + kTagSize > end) return false;
  __u16 protocol = packet[-1];
  if (protocol == bpf_htons(ETH_P_8021Q)) {
    protocol = packet[1];
    packet = (void*)packet + kTagSize;
  }
  const struct bpf_sock_tuple* tuple;
  if (protocol == bpf_htons(ETH_P_IP)) {
    struct iphdr* ip = (void*)packet;
    return (void*)(ip + 1) <= end && ip->ihl == 5 && ip->protocol == IPPROTO_TCP &&
           !(ip->frag_off & bpf_htons(kFragmentBits)) &&
           is_redundant_segment(frame, &ip->saddr, sizeof tuple->ipv4, (void*)(ip + 1),
                                bpf_ntohs(ip->tot_len) - sizeof *ip);
  }
  struct ipv6hdr* ip = (void*)packet;
  return protocol == bpf_htons(ETH_P_IPV6) && (void*)(ip + 1) <= end && ip->nexthdr == IPPROTO_TCP &&
         is_redundant_segment(frame, &ip->saddr, sizeof tuple->ipv6, (void*)(ip + 1),
                              bpf_ntohs(ip->payload_len));
}
