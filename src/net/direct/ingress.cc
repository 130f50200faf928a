#include "net/direct/ingress.h"

#include <bpf/libbpf.h>

#include <cstring>

#include "net/direct/arrival.h"

namespace tidewave::net::direct {
namespace {

// So that a flood cannot keep the loop here.
constexpr int kMaxPacketsInPoll = 16384;

}  // namespace

Result<std::unique_ptr<Ingress>> Ingress::open(Socket ring, Receiver receiver) {
  auto ingress = std::make_unique<Ingress>();
  ingress->receiver_ = std::move(receiver);
  ingress->ring_.reset(ring_buffer__new(ring.descriptor(), on_entry, ingress.get(), nullptr),
                       ring_buffer__free);
  ingress->ring_map_ = std::move(ring);
  if (!ingress->ring_) return fail("cannot read a BPF ring: {}", std::strerror(errno));
  return ingress;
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
