// Passes every frame of a tap on to the device in the map.
#include <linux/bpf.h>
// It needs the kernel's types first.
#include <bpf/bpf_helpers.h>

struct {
  __uint(type, BPF_MAP_TYPE_DEVMAP);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, __u32);
} device SEC(".maps");

SEC("xdp") int feed(struct xdp_md* frame) {
  return bpf_redirect_map(&device, 0, 0);
}
