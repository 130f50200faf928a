// The acknowledgement filter. A viewer sends an acknowledgement for every few packets, and processing them is
// a third of an edge's work. The filter drops one when a later one must follow and says more.
//
// It never drops the last of a flight, or one with data, a flag, SACK or news of congestion, or any while the
// sender recovers from a loss, or any of a client that loses many packets or cannot send SACK. It judges by
// the kernel's own socket. See journal/xdp.md.
#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/tcp.h>
#include <stdbool.h>
// These need the kernel's types first.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

enum {
  // An acknowledgement passes once it covers the least of these.
  kMostBytesCovered = 128000,
  kPacingRateShift = 5,  // What is sent in 1/32 s.
  kWindowShift = 2,      // A quarter of the congestion window.
  // All pass on a new connection, where each one widens the window and so shortens the first download.
  kSlowStartSegments = 1024,
  // A link that has lost one packet in 32 is crowded, and there a window that opens late costs the viewer
  // speed.
  kCrowdedLinkShift = 5,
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

// libbpf finds these fields by name in the running kernel.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct sock {
  unsigned long sk_pacing_rate;
};
struct tcp_options_received {
  __u16 sack_ok : 3;
};
struct tcp_sock {
  __u32 snd_una, snd_nxt, write_seq, snd_cwnd, mss_cache;
  __u32 sacked_out, lost_out, retrans_out, data_segs_out, total_retrans;
  struct tcp_options_received rx_opt;
};
#pragma clang attribute pop

// No data, only the ACK flag, and no option but timestamps.
static __always_inline bool is_bare_ack(const struct tcphdr* tcp, __u32 size, const void* end) {
  enum { kBare = 0x5010, kBareWithOptions = 0x8010, kTimestampsAlone = 0x0101080a };
  const __u32* options = (const void*)(tcp + 1);
  const __u16 length_and_flags = ((const __u16*)tcp)[6];
  if (size == 20) return length_and_flags == bpf_htons(kBare);
  return size == 32 && length_and_flags == bpf_htons(kBareWithOptions) && (const void*)(options + 1) <= end &&
         *options == bpf_htonl(kTimestampsAlone);
}

static __always_inline bool is_viewer_port(__u16 port) {
  const __u32 only = 0;
  const __u16* ports = bpf_map_lookup_elem(&viewer_ports, &only);
  return ports && (port == ports[0] || port == ports[1]);
}

// Without SACK a loss shows only as repeated acknowledgements, and those would all be dropped.
static __always_inline bool may_be_losing(const struct tcp_sock* sender) {
  return sender->sacked_out || sender->lost_out || sender->retrans_out ||
         sender->total_retrans > sender->data_segs_out >> kCrowdedLinkShift ||
         !BPF_CORE_READ_BITFIELD(sender, rx_opt.sack_ok);
}

static __always_inline __u64 least(__u64 one, __u64 other) {
  return one < other ? one : other;
}

// Acknowledgements that cover fewer bytes than this beyond `from` are redundant.
static __always_inline __u32 redundant_span(const struct tcp_sock* sender, __u32 from) {
  // Another core may be changing the socket, but what has been sent stays sent.
  const __u32 next = sender->snd_nxt;
  const __u32 flight = next - from;
  if (flight > next - sender->snd_una) return 0;
  // While data waits, it may be for the receiver's window.
  const __u32 of_flight = sender->write_seq != next ? flight / 2 : flight;
  return least(least(of_flight, kMostBytesCovered),
               least(sender->snd_cwnd * sender->mss_cache >> kWindowShift,
                     ((const struct sock*)sender)->sk_pacing_rate >> kPacingRateShift));
}

static __always_inline bool is_in_range(const struct ack_range* range, __u32 ack) {
  return ack != range->from && ack - range->from < range->span;
}

static __always_inline void renew_range(struct ack_range* range, const struct tcp_sock* sender, __u32 ack) {
  if (!sender || sender->data_segs_out < kSlowStartSegments || may_be_losing(sender)) return;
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
