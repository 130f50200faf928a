#include "net/direct/ingress.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <netinet/in.h>

#include <cstring>

#include "net/direct/arrival.h"

namespace tidewave::net::direct {
namespace {

// 32,768 acknowledgements, which a full core gets in a tenth of a second.
constexpr std::uint32_t kRingBytes = 4 << 20;
// So that a flood cannot keep the loop here.
constexpr int kMaxPacketsInPoll = 16384;

DirectKey key_of(const tcp::Flow& flow) {
  DirectKey key{.remote_port = htons(flow.remote_port), .local_port = htons(flow.local_port)};
  std::memcpy(key.remote, flow.remote.bytes.data(), sizeof key.remote);
  std::memcpy(key.local, flow.local.bytes.data(), sizeof key.local);
  return key;
}

}  // namespace

Result<std::unique_ptr<Ingress>> Ingress::open(const BpfObject& program, std::uint32_t loop,
                                               Receiver receiver) {
  auto ingress = std::make_unique<Ingress>();
  ingress->receiver_ = std::move(receiver);
  ingress->loop_ = loop;
  ingress->flows_ = program.map("direct_flows");
  const int ring = bpf_map_create(BPF_MAP_TYPE_RINGBUF, "direct_ring", 0, 0, kRingBytes, nullptr);
  ingress->ring_map_ = Socket(ring);
  if (ring >= 0 && bpf_map_update_elem(program.map("direct_rings"), &loop, &ring, BPF_ANY) == 0)
    ingress->ring_.reset(ring_buffer__new(ring, on_entry, ingress.get(), nullptr), ring_buffer__free);
  if (!ingress->ring_) return fail("cannot make a BPF ring: {}", std::strerror(errno));
  return ingress;
}

bool Ingress::claim(const tcp::Flow& flow, std::uint32_t slot) const {
  const DirectKey key = key_of(flow);
  const DirectOwner owner{loop_, slot};
  return bpf_map_update_elem(flows_, &key, &owner, BPF_NOEXIST) == 0;
}

void Ingress::release(const tcp::Flow& flow) const {
  const DirectKey key = key_of(flow);
  bpf_map_delete_elem(flows_, &key);
}

void Ingress::poll() {
  left_in_poll_ = kMaxPacketsInPoll;
  ring_buffer__consume(ring_.get());
}

int Ingress::on_entry(void* self, void* entry, std::size_t /*size*/) {
  auto& ingress = *static_cast<Ingress*>(self);
  const auto* arrival = static_cast<const DirectArrival*>(entry);
  ingress.receiver_(arrival->slot, {reinterpret_cast<const char*>(arrival + 1), arrival->size},
                    Instant(Duration(arrival->boot_time_ns / 1000)));
  return --ingress.left_in_poll_ > 0 ? 0 : -1;
}

}  // namespace tidewave::net::direct
