#include "net/direct/claims.h"

#include <bpf/bpf.h>
#include <netinet/in.h>

#include <cerrno>
#include <cstring>

namespace tidewave::net::direct {
namespace {

// 32,768 acknowledgements, which a full core gets in a tenth of a second.
constexpr std::uint32_t kRingBytes = 4 << 20;

}  // namespace

DirectKey key_of(const tcp::Flow& flow) {
  DirectKey key{.remote_port = htons(flow.remote_port), .local_port = htons(flow.local_port)};
  std::memcpy(key.remote, flow.remote.bytes.data(), sizeof key.remote);
  std::memcpy(key.local, flow.local.bytes.data(), sizeof key.local);
  return key;
}

Claims::Claims(const BpfObject& program, std::uint32_t loop)
    : flows_(program.map("direct_flows")), rings_(program.map("direct_rings")), loop_(loop) {}

Claims::~Claims() {
  while (!slots_.empty()) release(slots_.begin()->first);
}

Result<Socket> Claims::make_ring() const {
  const int descriptor = bpf_map_create(BPF_MAP_TYPE_RINGBUF, "direct_ring", 0, 0, kRingBytes, nullptr);
  Socket ring(descriptor);
  if (descriptor < 0 || bpf_map_update_elem(rings_, &loop_, &descriptor, BPF_ANY) != 0)
    return fail("cannot make a BPF ring: {}", std::strerror(errno));
  return ring;
}

bool Claims::claim(const tcp::Flow& flow, std::uint32_t slot) {
  const DirectKey key = key_of(flow);
  const DirectOwner owner{loop_, slot};
  if (slots_.contains(slot) || bpf_map_update_elem(flows_, &key, &owner, BPF_NOEXIST) != 0) return false;
  slots_[slot] = flow;
  return true;
}

void Claims::release(std::uint32_t slot) {
  const auto claimed = slots_.extract(slot);
  if (!claimed) return;
  const DirectKey key = key_of(claimed.mapped());
  bpf_map_delete_elem(flows_, &key);
}

}  // namespace tidewave::net::direct
