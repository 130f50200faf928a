// The acknowledgement filter of an edge that has no XDP program. See socket_filter.h.
#include "net/io/ack_rule.bpf.h"

// Gives how many of the segment's bytes to keep.
SEC("socket") int tidewave_acks(struct __sk_buff* segment) {
  enum { kDrop = 0, kPass = -1 };
  struct {
    struct tcphdr tcp;
    __u32 options;
  } head = {};
  const __u32 size = segment->len;
  const long unread = size == sizeof head.tcp ? bpf_skb_load_bytes(segment, 0, &head, sizeof head.tcp)
                                              : bpf_skb_load_bytes(segment, 0, &head, sizeof head);
  struct bpf_sock* const socket = segment->sk;
  if (unread || !socket || !is_bare_ack(&head.tcp, size, &head + 1)) return kPass;
  const struct tcp_sock* const sender = bpf_skc_to_tcp_sock(socket);
  if (!is_steady(sender)) return kPass;
  const __u32 from = sender->snd_una;
  return is_within(bpf_ntohl(head.tcp.ack_seq), from, redundant_span(sender, from)) ? kDrop : kPass;
}
