// Memory that can be lent to the kernel, which sends from it without a copy.
#pragma once

#include <memory>

namespace tidewave {

// Fresh pages, huge ones where the kernel has any, or null if there is no memory. They are unmapped with
// their last owner and never reused, so bytes still queued in a socket cannot change. Safe on any thread.
std::shared_ptr<char> allocate_pages(std::size_t size);

}  // namespace tidewave
