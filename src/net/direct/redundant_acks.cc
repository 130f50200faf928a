#include "net/direct/redundant_acks.h"

#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <cstring>

#include "net/direct/claims.h"
#include "net/xv.h"
#include "net/io/prefetch.h"
#include "net/direct/redundant_acks.bpf.h"

namespace tidewave::net::direct {

Result<RedundantAcks> RedundantAcks::open(const Socket& table) {
  constexpr std::size_t kSize = sizeof(DirectAckRange) << kRedundantAcksBits;
  RedundantAcks acks;
  if (!table.is_open()) return acks;
  void* const mapped = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, table.descriptor(), 0);
  if (mapped == MAP_FAILED) return fail("cannot map a BPF table: {}", std::strerror(errno));
  acks.table_.reset(static_cast<DirectAckRange*>(mapped), [](void* start) { munmap(start, kSize); });
  return acks;
}

std::uint64_t RedundantAcks::hash_of(const tcp::Flow& flow) {
  const DirectKey key = key_of(flow);
  return direct_hash(&key);
}

void RedundantAcks::prefetch(std::uint64_t hash) const {
  if (table_) net::prefetch(&table_.get()[direct_place(hash)]);
}

void RedundantAcks::set(std::uint64_t hash, const tcp::AckRange& range) const {
  if (!table_) return;
  DirectAckRange& place = table_.get()[direct_place(hash)];
  const __u64 from_and_span = __u64{range.from} << 32 | (xv() & 8 ? range.span : 0);
  std::atomic_ref(place.from_and_span).store(from_and_span, std::memory_order_relaxed);
  std::atomic_ref(place.check).store(direct_check(hash, range.sequence, from_and_span), std::memory_order_relaxed);
}

}  // namespace tidewave::net::direct
