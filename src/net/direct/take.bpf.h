// The direct transport's part of the edge's XDP program. It copies each packet of a connection that a loop
// has taken over into that loop's ring, unless the loop has called it redundant.
#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
// These need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "net/direct/arrival.h"
#include "net/direct/redundant_acks.bpf.h"
#include "net/io/ack_rule.bpf.h"

struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(max_entries, DIRECT_MAX_FLOWS);
  __type(key, struct DirectKey);
  __type(value, struct DirectOwner);
} direct_flows SEC(".maps");

struct DirectRing {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 1 << 16);  // Only a pattern: each loop makes its own.
};

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, 1024);
  __type(key, __u32);
  __array(values, struct DirectRing);
} direct_rings SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1 << kRedundantAcksBits);
  __type(key, __u32);
  __type(value, struct DirectAckRange);
} direct_redundant SEC(".maps");

struct DirectScratch {
  struct DirectArrival arrival;
  char packet[20 << 10];  // A virtual card may have merged several.
};

struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct DirectScratch);
} direct_scratch SEC(".maps");

// Reads the addresses and ports as those of an incoming packet. Gives the header after IP's, of which eight
// bytes may be read, or null.
static __always_inline __u8* direct_read_key(void* ip, void* end, int is_v6, struct DirectKey* key,
                                             __u8* protocol) {
  __u16* next = ip + (is_v6 ? sizeof(struct ipv6hdr) : sizeof(struct iphdr));
  if ((void*)(next + 4) > end) return 0;
  if (is_v6) {
    struct ipv6hdr* header = ip;
    __builtin_memcpy(key->remote, &header->saddr, sizeof key->remote);
    __builtin_memcpy(key->local, &header->daddr, sizeof key->local);
    *protocol = header->nexthdr;
  } else {
    struct iphdr* header = ip;
    if (header->ihl != 5 || (header->frag_off & bpf_htons(0x3fff))) return 0;
    key->remote[2] = key->local[2] = bpf_htonl(0xffff);
    key->remote[3] = header->saddr;
    key->local[3] = header->daddr;
    *protocol = header->protocol;
  }
  key->remote_port = next[0];
  key->local_port = next[1];
  return (__u8*)next;
}

// `size` is that of the whole IP packet.
static __always_inline bool direct_is_redundant(void* ip, void* end, int is_v6, __u32 size) {
  struct DirectKey key = {};
  __u8 protocol = 0;
  const struct tcphdr* tcp = (void*)direct_read_key(ip, end, is_v6, &key, &protocol);
  if (!tcp || protocol != IPPROTO_TCP || (void*)(tcp + 1) > end ||
      !is_bare_ack(tcp, size - (is_v6 ? sizeof(struct ipv6hdr) : sizeof(struct iphdr)), end))
    return false;
  const __u64 hash = direct_hash(&key);
  const __u32 place = direct_place(hash);
  const volatile struct DirectAckRange* range = bpf_map_lookup_elem(&direct_redundant, &place);
  if (!range) return false;
  const __u64 from_and_span = range->from_and_span;
  return range->check == direct_check(hash, bpf_ntohl(tcp->seq), from_and_span) &&
         is_within(bpf_ntohl(tcp->ack_seq), from_and_span >> 32, from_and_span);
}

// Of a segment, or of an ICMP message which says that one of ours was too big.
static __always_inline struct DirectOwner* direct_owner_of(void* ip, void* end, int is_v6) {
  struct DirectKey key = {};
  __u8 protocol = 0;
  __u8* next = direct_read_key(ip, end, is_v6, &key, &protocol);
  if (!next) return 0;
  if (protocol == IPPROTO_TCP) return bpf_map_lookup_elem(&direct_flows, &key);

  const int is_too_big = is_v6 ? protocol == IPPROTO_ICMPV6 && next[0] == 2
                               : protocol == IPPROTO_ICMP && next[0] == 3 && next[1] == 4;
  if (!is_too_big || !direct_read_key(next + 8, end, is_v6, &key, &protocol) || protocol != IPPROTO_TCP)
    return 0;
  struct DirectKey reversed = {.remote_port = key.local_port, .local_port = key.remote_port};
  __builtin_memcpy(reversed.remote, key.local, sizeof key.local);
  __builtin_memcpy(reversed.local, key.remote, sizeof key.remote);
  return bpf_map_lookup_elem(&direct_flows, &reversed);
}

// An entry is as large as the bytes that really came. A packet that finds the ring full is lost.
static __always_inline void direct_copy(struct xdp_md* frame, const struct DirectOwner* owner, __u64 size) {
  const __u32 only = 0;
  struct DirectScratch* scratch = bpf_map_lookup_elem(&direct_scratch, &only);
  void* ring = bpf_map_lookup_elem(&direct_rings, &owner->loop);
  asm volatile("" : "+r"(size));  // Keeps the bounds below, which the verifier needs.
  if (!scratch || !ring || size < sizeof(struct iphdr) || size > sizeof scratch->packet) return;
  if (bpf_xdp_load_bytes(frame, ETH_HLEN, scratch->packet, size) != 0) return;
  scratch->arrival = (struct DirectArrival){bpf_ktime_get_boot_ns(), owner->slot, size};
  bpf_ringbuf_output(ring, scratch, sizeof scratch->arrival + size, BPF_RB_NO_WAKEUP);
}

// Says whether the frame was a direct connection's. The kernel must then not see it.
static __always_inline int take_direct(struct xdp_md* frame) {
  const __u32 first_loop = 0;
  if (!bpf_map_lookup_elem(&direct_rings, &first_loop)) return 0;
  struct ethhdr* ethernet = (void*)(long)frame->data;
  void* end = (void*)(long)frame->data_end;
  void* ip = ethernet + 1;
  if (ip + sizeof(struct iphdr) > end) return 0;

  struct DirectOwner* owner = 0;
  __u64 size = 0;
  if (ethernet->h_proto == bpf_htons(ETH_P_IP)) {
    size = bpf_ntohs(((struct iphdr*)ip)->tot_len);
    if (direct_is_redundant(ip, end, 0, size)) return 1;
    owner = direct_owner_of(ip, end, 0);
  } else if (ethernet->h_proto == bpf_htons(ETH_P_IPV6)) {
    size = sizeof(struct ipv6hdr) + bpf_ntohs(((struct ipv6hdr*)ip)->payload_len);
    if (direct_is_redundant(ip, end, 1, size)) return 1;
    owner = direct_owner_of(ip, end, 1);
  }
  if (!owner) return 0;
  direct_copy(frame, owner, size);
  return 1;
}

// The filter of the kernel's socket of such a connection, which must never answer again. It gets the segments
// that XDP did not recognise: those that came in fragments, with IP options, extension headers or a tag, or
// by another device. It passes them on under a plain IP header.
SEC("socket") int direct_divert(struct __sk_buff* segment) {
  const __u32 only = 0;
  struct DirectScratch* scratch = bpf_map_lookup_elem(&direct_scratch, &only);
  const int is_v6 = segment->protocol == bpf_htons(ETH_P_IPV6);
  const __u32 header = is_v6 ? sizeof(struct ipv6hdr) : sizeof(struct iphdr);
  __u64 size = segment->len;
  asm volatile("" : "+r"(size));
  if (!scratch || size < 8 || size > sizeof scratch->packet - sizeof(struct ipv6hdr)) return 0;
  void* ip = scratch->packet;
  if (bpf_skb_load_bytes_relative(segment, 0, ip, header, BPF_HDR_START_NET) != 0 ||
      bpf_skb_load_bytes(segment, 0, ip + header, size) != 0)
    return 0;
  if (is_v6) {
    struct ipv6hdr* plain = ip;
    plain->nexthdr = IPPROTO_TCP;
    plain->payload_len = bpf_htons(size);
  } else {
    struct iphdr* plain = ip;
    plain->ihl = 5;
    plain->frag_off = 0;
    plain->tot_len = bpf_htons(header + size);
  }
  const struct DirectOwner* owner = direct_owner_of(ip, ip + sizeof scratch->packet, is_v6);
  void* ring = owner ? bpf_map_lookup_elem(&direct_rings, &owner->loop) : 0;
  if (!ring) return 0;
  scratch->arrival = (struct DirectArrival){bpf_ktime_get_boot_ns(), owner->slot, header + size};
  bpf_ringbuf_output(ring, scratch, sizeof scratch->arrival + header + size, BPF_RB_NO_WAKEUP);
  return 0;
}
