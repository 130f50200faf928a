#include "cache/fetch/assembly.h"

#include <utility>

namespace tidewave::cache {

ByteRange Assembly::claim(std::size_t length) {
  if (!released_.empty()) return released_.extract(released_.begin()).value();
  started_ = true;
  const std::uint32_t left = size_ - claimed_;
  // A short remainder is not worth a request of its own.
  const auto taken = static_cast<std::uint32_t>(left - left / 4 <= length ? left : length);
  return {std::exchange(claimed_, claimed_ + taken), taken};
}

void Assembly::release(ByteRange range) {
  if (!has(range)) released_.insert(range);
}

void Assembly::add(ByteRange range, Bytes bytes) {
  const auto length = static_cast<std::uint32_t>(bytes.size());
  if (!pieces_.emplace(range.offset, std::move(bytes)).second) return;
  released_.erase(range);
  received_ += length;
  if (length < range.length) released_.insert({range.offset + length, range.length - length});
}

Bytes Assembly::joined() const {
  if (pieces_.size() == 1) return pieces_.begin()->second;
  std::string whole;
  whole.reserve(size_);
  for (const auto& [offset, piece] : pieces_) whole += piece.view();
  return Bytes(std::move(whole));
}

}  // namespace tidewave::cache
