// Which acknowledgements are redundant. A viewer sends one for every few packets, and processing them is a
// third of an edge's work. One is dropped when a later one must follow and says more.
//
// That is never the last of a flight, or one with data, a flag, SACK or news of congestion, or any while the
// sender recovers from a loss, or any of a client that loses many packets or cannot send SACK. The rule
// judges by the kernel's own socket. It runs in XDP (ack_filter.bpf.h), or else on each socket
// (socket_filter.bpf.c). See journal/xdp.md.
#pragma once

#include <linux/bpf.h>
#include <linux/tcp.h>
#include <stdbool.h>
// These need the kernel's types first.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

// The kernel lets only a program that declares such a licence read a socket's state.
char licence[] SEC("license") = "Dual MIT/GPL";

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
};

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

static __always_inline bool is_steady(const struct tcp_sock* sender) {
  return sender && sender->data_segs_out >= kSlowStartSegments && !may_be_losing(sender);
}

static __always_inline bool is_within(__u32 ack, __u32 from, __u32 span) {
  return ack != from && ack - from < span;
}
