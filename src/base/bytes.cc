#include "base/bytes.h"

#include <cstring>

#include "base/pages.h"

namespace tidewave {

Bytes::Bytes(std::string content) {
  auto owned = std::make_shared<const std::string>(std::move(content));
  view_ = *owned;
  owned_size_ = static_cast<std::uint32_t>(view_.size());
  owner_ = std::move(owned);
}

Bytes Bytes::slice(std::size_t offset, std::size_t length) const {
  Bytes part = *this;
  part.view_ = view_.substr(offset, length);
  part.owner_is_digest_ = false;
  return part;
}

Bytes Bytes::for_this_thread() const {
  Bytes local = *this;
  local.owner_ = std::make_shared<std::shared_ptr<const void>>(owner_);
  local.for_one_thread_ = true;
  local.owner_is_digest_ = false;
  return local;
}

Bytes Bytes::keeping(std::shared_ptr<const void> companion) const {
  using Owner = std::shared_ptr<const void>;
  Bytes both = *this;
  both.owner_ = std::make_shared<std::pair<Owner, Owner>>(std::move(companion), owner_);
  both.for_one_thread_ = both.owner_is_digest_ = false;
  return both;
}

std::size_t Bytes::share_of_memory() const {
  if (!owner_) return 0;
  const auto* inner = static_cast<const std::shared_ptr<const void>*>(owner_.get());
  const long holders = owner_.use_count() * (for_one_thread_ ? inner->use_count() : 1);
  return holders == 0 ? 0 : owned_size_ / holders;
}

Bytes Bytes::for_sending() const {
  if (can_be_lent_ || size() < kSmallestLent) return *this;
  const std::shared_ptr<char> pages = allocate_pages(size());
  if (!pages) return *this;
  std::memcpy(pages.get(), data(), size());
  Bytes copy(pages, {pages.get(), size()});
  copy.can_be_lent_ = true;
  return copy;
}

}  // namespace tidewave
