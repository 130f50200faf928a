#include "base/pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <mutex>

namespace tidewave {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr std::size_t kRegionSize = 64 << 20;

std::size_t round_up(std::size_t size, std::size_t unit) {
  return (size + unit - 1) / unit * unit;
}

// Address space that is handed out from its front, so that neighbours share huge pages. It becomes writable
// only as it is needed, because a limit on the process's data counts all that is writable.
class Region {
 public:
  char* take(std::size_t size) {
    const std::lock_guard lock(mutex_);
    if (size > left_ && !renew(std::max(round_up(size, kHugePage), kRegionSize))) return nullptr;
    if (next_ + size > writable_end_) {
      const std::size_t more = std::min<std::size_t>(round_up(next_ + size - writable_end_, kHugePage),
                                                     next_ + left_ - writable_end_);
      if (mprotect(writable_end_, more, PROT_READ | PROT_WRITE) != 0) return nullptr;
      writable_end_ += more;
    }
    left_ -= size;
    next_ += size;
    return next_ - size;
  }

 private:
  bool renew(std::size_t size) {
    void* mapped = mmap(nullptr, size + kHugePage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) return false;
    if (left_ > 0) munmap(next_, left_);
    const auto address = reinterpret_cast<std::uintptr_t>(mapped);
    const std::size_t misaligned = round_up(address, kHugePage) - address;
    if (misaligned > 0) munmap(mapped, misaligned);
    next_ = writable_end_ = static_cast<char*>(mapped) + misaligned;
    left_ = size + kHugePage - misaligned;
    madvise(next_, left_, MADV_HUGEPAGE);
    return true;
  }

  std::mutex mutex_;
  char* next_ = nullptr;
  char* writable_end_ = nullptr;
  std::size_t left_ = 0;
};

}  // namespace

std::shared_ptr<char> allocate_pages(std::size_t size) {
  static Region region;
  const std::size_t whole = round_up(size, getpagesize());
  char* pages = region.take(whole);
  if (pages == nullptr) return nullptr;
  return {pages, [whole](char* start) { munmap(start, whole); }};
}

}  // namespace tidewave
