#include "node/heap.h"

#include <malloc.h>

namespace tidewave::node {

// glibc gives each thread an arena, whose free end malloc_trim() does not touch. Left alone, it also raises
// both limits to fit the largest block freed so far.
void keep_little_free_memory() {
  mallopt(M_MMAP_THRESHOLD, 5 << 20);  // Above a large segment, so that uploads reuse their pages.
  mallopt(M_TRIM_THRESHOLD, 128 << 10);
}

}  // namespace tidewave::node
