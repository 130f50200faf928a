#include "base/page_space.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <utility>

namespace tidewave {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr std::size_t kRegionSize = 64 << 20;

std::size_t in_huge_pages(std::size_t size) {
  return (size + kHugePage - 1) / kHugePage * kHugePage;
}

}  // namespace

char* PageSpace::take(std::size_t size) {
  const std::lock_guard lock(mutex_);
  char* reused = take_from_hole(size);
  return reused != nullptr ? reused : take_from_region(size);
}

void PageSpace::release(char* start, std::size_t size) {
  const std::lock_guard lock(mutex_);
  give_back(start, start + size);
}

char* PageSpace::take_from_hole(std::size_t size) {
  const auto best = holes_by_size_.lower_bound({size, nullptr});
  if (best == holes_by_size_.end()) return nullptr;
  const auto [room, start] = *best;
  remove_hole(holes_.find(start));
  if (room > size) add_hole(start + size, start + room);
  return start;
}

char* PageSpace::take_from_region(std::size_t size) {
  if (std::cmp_greater(size, region_end_ - next_) &&
      !renew_region(std::max(in_huge_pages(size), kRegionSize)))
    return nullptr;
  if (next_ + size > writable_end_) {
    const std::size_t more = in_huge_pages(next_ + size - writable_end_);
    if (mprotect(writable_end_, more, PROT_READ | PROT_WRITE) != 0) return nullptr;
    writable_end_ += more;
  }
  return std::exchange(next_, next_ + size);
}

bool PageSpace::renew_region(std::size_t size) {
  void* mapped = mmap(nullptr, size + kHugePage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) return false;
  if (next_ != region_end_) give_back(next_, region_end_);
  const auto address = reinterpret_cast<std::uintptr_t>(mapped);
  const std::size_t misaligned = in_huge_pages(address) - address;
  next_ = writable_end_ = static_cast<char*>(mapped) + misaligned;
  region_end_ = next_ + size;
  if (misaligned > 0) munmap(mapped, misaligned);
  munmap(region_end_, kHugePage - misaligned);
  madvise(next_, size, MADV_HUGEPAGE);
  mappings_.emplace(next_, region_end_);
  return true;
}

// Pages that a socket still sends from belong to the kernel alone after either call, so a hole can be reused.
void PageSpace::give_back(char* start, char* end) {
  const auto mapping = std::prev(mappings_.upper_bound(start));
  const auto [first, last] = *mapping;
  char* from = start;
  char* to = end;
  if (const auto after = holes_.find(end); after != holes_.end()) {
    to = after->second;
    remove_hole(after);
  }
  if (const auto next = holes_.lower_bound(start);
      next != holes_.begin() && std::prev(next)->second == start) {
    from = std::prev(next)->first;
    remove_hole(std::prev(next));
  }
  if (from != first && to != last && mappings_.size() >= most_mappings_) {
    // Or the kernel would fill the hole again, to make a huge page.
    madvise(first, last - first, MADV_NOHUGEPAGE);
    if (madvise(start, end - start, MADV_DONTNEED) == 0) return add_hole(from, to);
  }
  munmap(from, to - from);
  mappings_.erase(mapping);
  if (from != first) mappings_.emplace(first, from);
  if (to != last) mappings_.emplace(to, last);
}

void PageSpace::add_hole(char* start, char* end) {
  holes_.emplace(start, end);
  holes_by_size_.emplace(end - start, start);
}

void PageSpace::remove_hole(Ranges::iterator hole) {
  holes_by_size_.erase({hole->second - hole->first, hole->first});
  holes_.erase(hole);
}

}  // namespace tidewave
