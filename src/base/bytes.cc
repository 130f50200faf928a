#include "base/bytes.h"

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
  return *this;
}

}  // namespace tidewave
