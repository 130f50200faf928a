#include "base/bytes.h"

#include <cstring>

#include "base/pages.h"

namespace tidewave {

Bytes::Bytes(std::string content) {
  auto owned = std::make_shared<const std::string>(std::move(content));
  view_ = *owned;
  owner_ = std::move(owned);
}

Bytes Bytes::slice(std::size_t offset, std::size_t length) const {
  Bytes part = *this;
  part.view_ = view_.substr(offset, length);
  return part;
}

Bytes Bytes::for_this_thread() const {
  Bytes local = *this;
  local.owner_ = std::make_shared<std::shared_ptr<const void>>(owner_);
  return local;
}

Bytes Bytes::for_sending() const {
  // A smaller body is cheaper to copy into a socket, and would waste much of its last page.
  constexpr std::size_t kSmallestLent = 64 << 10;
  if (can_be_lent_ || size() < kSmallestLent) return *this;
  const std::shared_ptr<char> pages = allocate_pages(size());
  if (!pages) return *this;
  std::memcpy(pages.get(), data(), size());
  Bytes copy(pages, {pages.get(), size()});
  copy.can_be_lent_ = true;
  return copy;
}

}  // namespace tidewave
