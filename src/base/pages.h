// Memory that can be lent to the kernel, which sends from it without a copy.
#pragma once

#include <memory>

namespace tidewave {

// A smaller body is cheaper to copy into a socket, and would waste much of its last page.
inline constexpr std::size_t kSmallestLent = 64 << 10;

std::size_t page_size();
inline std::size_t pages_for(std::size_t size) {
  return (size + page_size() - 1) / page_size();
}

// Fresh pages, huge ones where the kernel has any, or null if there is no memory. They go back to the kernel
// with their last owner and are never reused, so bytes still queued in a socket cannot change. Safe on any
// thread.
std::shared_ptr<char> allocate_pages(std::size_t size);

}  // namespace tidewave
