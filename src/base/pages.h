// Memory that can be lent to the kernel, which sends from it without a copy.
#pragma once

#include <memory>

namespace tidewave {

// A smaller body is cheaper to copy into a socket, and would waste much of its last page.
inline constexpr std::size_t kSmallestLent = 64 << 10;

// Fresh pages, huge ones where the kernel has any, or null if there is no memory. They are unmapped with
// their last owner and never reused, so bytes still queued in a socket cannot change. Safe on any thread.
std::shared_ptr<char> allocate_pages(std::size_t size);

}  // namespace tidewave
