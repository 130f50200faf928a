#include "net/tls/openssl_memory.h"

#include <malloc.h>
#include <openssl/crypto.h>
#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <utility>

namespace tidewave::net {
namespace {

// The lists' sizes are among those that glibc gives.
constexpr std::size_t kLeastBlock = 24;
constexpr std::size_t kFineStep = 16;
constexpr std::size_t kFineLists = 64;
constexpr std::size_t kCoarseStep = kFineLists * kFineStep;
// A list that holds this much takes no more.
constexpr std::size_t kFullList = 8 << 10;

thread_local OpenSslFreeLists* free_lists = nullptr;

std::size_t block_size_of(std::size_t list) {
  return kLeastBlock + (list <= kFineLists ? list * kFineStep : (list - kFineLists + 1) * kCoarseStep);
}

// The last whose blocks have at most that size.
std::size_t list_within(std::size_t size) {
  size -= kLeastBlock;
  return size < kCoarseStep ? size / kFineStep : kFineLists - 1 + size / kCoarseStep;
}

void wipe_and_free(void* memory, const char* /*file*/, int /*line*/) {
  if (memory == nullptr) return;
  const std::size_t size = malloc_usable_size(memory);
  explicit_bzero(memory, size);
  free_lists != nullptr ? free_lists->free(memory, size) : std::free(memory);
}

void* allocate(std::size_t size, const char* /*file*/, int /*line*/) {
  if (size == 0) return nullptr;
  return free_lists != nullptr ? free_lists->allocate(size) : std::malloc(size);
}

void* move_and_wipe(void* memory, std::size_t size, const char* file, int line) {
  void* moved = allocate(size, file, line);
  if (moved == nullptr && size != 0) return nullptr;
  if (moved != nullptr && memory != nullptr)
    std::memcpy(moved, memory, std::min(size, malloc_usable_size(memory)));
  wipe_and_free(memory, file, line);
  return moved;
}

}  // namespace

void wipe_what_openssl_frees() {
  CRYPTO_set_mem_functions(allocate, move_and_wipe, wipe_and_free);
}

OpenSslFreeLists::OpenSslFreeLists() : outer_(std::exchange(free_lists, this)) {}

OpenSslFreeLists::~OpenSslFreeLists() {
  free_lists = outer_;
  for (List& list : lists_) {
    while (list.first != nullptr) std::free(list.pop(0));
  }
}

void* OpenSslFreeLists::List::pop(std::size_t size) {
  bytes -= size;
  ASAN_UNPOISON_MEMORY_REGION(first, malloc_usable_size(first));
  return std::exchange(first, *static_cast<void**>(first));
}

void* OpenSslFreeLists::allocate(std::size_t size) {
  const std::size_t index = size <= kLeastBlock ? 0 : list_within(size - 1) + 1;
  if (index >= lists_.size()) return std::malloc(size);
  List& list = lists_[index];
  return list.first != nullptr ? list.pop(block_size_of(index)) : std::malloc(block_size_of(index));
}

void OpenSslFreeLists::free(void* block, std::size_t size) {
  const std::size_t index = size < kLeastBlock ? lists_.size() : list_within(size);
  if (index >= lists_.size() || lists_[index].bytes >= kFullList) return std::free(block);
  List& list = lists_[index];
  *static_cast<void**>(block) = std::exchange(list.first, block);
  list.bytes += block_size_of(index);
  // So that AddressSanitizer still sees a use after this.
  ASAN_POISON_MEMORY_REGION(static_cast<void**>(block) + 1, size - sizeof(void*));
}

}  // namespace tidewave::net
