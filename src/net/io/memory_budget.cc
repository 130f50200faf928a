#include "net/io/memory_budget.h"

#include <algorithm>
#include <atomic>
#include <utility>

namespace tidewave::net {
namespace {

// Shedding looks at every connection, so each time it makes room for an eighth of the limit.
constexpr std::size_t kHeadroomDivisor = 8;

std::atomic<std::size_t> process_limit{SIZE_MAX};
std::atomic<std::size_t> process_held{0};
std::atomic<std::size_t> accounts{0};
std::atomic<std::uint64_t> shed{0};

std::size_t beyond(std::size_t amount, std::size_t limit) {
  return amount - std::min(amount, limit);
}

}  // namespace

void limit_connection_memory(std::size_t bytes) {
  process_limit = bytes;
}

ConnectionMemory connection_memory() {
  return {process_held, process_limit, shed};
}

MemoryAccount::MemoryAccount() {
  ++accounts;
}

MemoryAccount::~MemoryAccount() {
  process_held -= published_;
  --accounts;
}

void MemoryAccount::publish() {
  process_held += held_ - std::exchange(published_, held_);
  held_after_shedding_ = std::min(held_after_shedding_, held_);
  must_shed_ = excess() > 0 && held_ - held_after_shedding_ >= process_limit / accounts / kHeadroomDivisor;
}

void MemoryAccount::note_shed() {
  ++shed;
}

std::size_t MemoryAccount::excess() const {
  const std::size_t limit = process_limit;
  const std::size_t held = process_held;
  if (held <= limit) return 0;
  const std::size_t goal = limit - limit / kHeadroomDivisor;
  return std::min(held - goal, beyond(held_, goal / accounts));
}

void MemoryAccount::done_shedding() {
  held_after_shedding_ = held_;
  publish();
}

}  // namespace tidewave::net
