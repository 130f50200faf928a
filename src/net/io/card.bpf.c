// The edge's XDP program. It sees every frame that a network card receives, before the kernel does. See
// card.h.
#include <linux/bpf.h>
// These need the kernel's types first.
#include <bpf/bpf_helpers.h>

#include "net/direct/take.bpf.h"
#include "net/io/ack_filter.bpf.h"

// "frags" lets it attach to a card with jumbo frames.
SEC("xdp.frags") int tidewave_edge(struct xdp_md* frame) {
  return take_direct(frame) || is_redundant_ack(frame) ? XDP_DROP : XDP_PASS;
}
