#include "net/http/swapped_arena.h"

#include <malloc.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdlib>
#include <cstring>
#include <utility>

namespace tidewave::net {
namespace {

bool is_zero(const std::array<std::uint64_t, 8>& line) {
  return (line[0] | line[1] | line[2] | line[3] | line[4] | line[5] | line[6] | line[7]) == 0;
}

}  // namespace

// Invariant: with no tenant resident, all lines are zero.
void SwappedArena::swap_in(Tenant* tenant) {
  if (resident_ == tenant) return;
  if (Tenant* leaving = std::exchange(resident_, tenant)) {
    boost::container::static_vector<std::size_t, kLines> used;
    for (std::size_t index = 0; index < leaving->lines_used_; ++index) {
      if (!is_zero(lines_[index])) used.push_back(index);
    }
    leaving->saved_.clear();
    leaving->saved_.reserve(used.size());
    for (const std::size_t index : used) leaving->saved_.push_back({index, std::exchange(lines_[index], {})});
  }
  if (tenant == nullptr) return;
  for (const auto& [index, line] : tenant->saved_) lines_[index] = line;
}

SwappedArena::Turn::Turn(Tenant& tenant)
    : arena_(*tenant.arena_), interrupted_(std::exchange(arena_.working_, &tenant)) {
  arena_.swap_in(&tenant);
}

// NOLINTNEXTLINE(bugprone-exception-escape): swap_in() cannot overfill its static_vector.
SwappedArena::Turn::~Turn() {
  arena_.working_ = interrupted_;
  if (interrupted_ != nullptr) arena_.swap_in(interrupted_);
}

SwappedArena::Tenant::~Tenant() {
  if (arena_->resident_ != this) return;
  arena_->resident_ = nullptr;
  std::fill_n(arena_->lines_.begin(), lines_used_, Line());
}

void* SwappedArena::Tenant::place(std::size_t size) {
  const std::size_t lines = size / sizeof(Line) + 1;
  if (settled_ || lines > kLines - lines_used_) return nullptr;
  return &arena_->lines_[std::exchange(lines_used_, lines_used_ + lines)];
}

std::size_t SwappedArena::Tenant::room_from(const void* block) const {
  const auto offset =
      reinterpret_cast<std::uintptr_t>(block) - reinterpret_cast<std::uintptr_t>(arena_->lines_.data());
  return offset < sizeof arena_->lines_ ? sizeof arena_->lines_ - offset : 0;
}

void* SwappedArena::Tenant::counted(void* block) {
  on_heap_ += malloc_usable_size(block);
  return block;
}

void* SwappedArena::Tenant::allocate(std::size_t size) {
  void* block = place(size);
  return block != nullptr ? block : counted(std::malloc(size));
}

void* SwappedArena::Tenant::allocate_zeros(std::size_t size) {
  void* block = place(size);
  return block != nullptr ? block : counted(std::calloc(1, size));
}

void* SwappedArena::Tenant::resize(void* block, std::size_t size) {
  if (block == nullptr) return allocate(size);
  const std::size_t room = room_from(block);
  void* moved = counted(std::malloc(size));
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, block, std::min(size, room != 0 ? room : malloc_usable_size(block)));
  release(block);
  return moved;
}

void SwappedArena::Tenant::release(void* block) {
  if (room_from(block) != 0) return;
  on_heap_ -= malloc_usable_size(block);
  std::free(block);
}

}  // namespace tidewave::net
