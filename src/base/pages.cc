#include "base/pages.h"

#include <unistd.h>

#include "base/page_space.h"

namespace tidewave {

std::size_t page_size() {
  return getpagesize();
}

std::shared_ptr<char> allocate_pages(std::size_t size) {
  // Half of what the kernel allows by default. Never destroyed, as blocks may outlive main().
  static PageSpace& space = *new PageSpace(32'768);
  const std::size_t whole = pages_for(size) * page_size();
  char* pages = space.take(whole);
  if (pages == nullptr) return nullptr;
  return {pages, [whole](char* start) { space.release(start, whole); }};
}

}  // namespace tidewave
