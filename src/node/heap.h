// Keeps the allocator from holding on to memory that a process with many threads has freed.
#pragma once

namespace tidewave::node {

// Call before any thread has allocated much. Each thread then keeps about 128 KiB for its next allocation.
void keep_little_free_memory();

}  // namespace tidewave::node
