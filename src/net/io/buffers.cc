#include "net/io/buffers.h"

#include <cassert>

namespace tidewave::net {

std::size_t SendQueue::memory() const {
  if (empty()) return 0;
  constexpr std::size_t kAllocationOverhead = 64;
  std::size_t bytes = pieces_.capacity() * sizeof(Bytes);
  for (const Bytes& piece : pieces()) bytes += kAllocationOverhead + piece.share_of_memory();
  return bytes;
}

void SendQueue::push(Bytes bytes) {
  if (bytes.empty()) return;
  size_ += bytes.size();
  pieces_.push_back(std::move(bytes));
}

std::span<std::string_view> SendQueue::peek(std::span<std::string_view> views, std::size_t limit) const {
  std::size_t count = 0;
  for (const Bytes& piece : pieces()) {
    if (count == views.size() || limit == 0) break;
    views[count] = piece.view().substr(count == 0 ? offset_ : 0, limit);
    limit -= views[count++].size();
  }
  return views.first(count);
}

SendQueue SendQueue::first(std::size_t pieces, std::size_t limit) const {
  SendQueue part;
  for (std::size_t i = first_; i < std::min(pieces_.size(), first_ + pieces) && part.size() < limit; ++i)
    part.push(pieces_[i].slice(i == first_ ? offset_ : 0, limit - part.size()));
  return part;
}

Bytes SendQueue::take(std::size_t limit) {
  Bytes piece = pieces_[first_].slice(offset_, limit);
  consume(piece.size());
  return piece;
}

void SendQueue::consume(std::size_t size) {
  assert(size <= size_);
  size_ -= size;
  offset_ += size;
  for (; first_ < pieces_.size() && offset_ >= pieces_[first_].size(); ++first_) {
    offset_ -= pieces_[first_].size();
    pieces_[first_] = {};
  }
  if (!empty()) return;
  constexpr std::size_t kPlacesKeptWhenIdle = 4;
  first_ = 0;
  pieces_.clear();
  if (pieces_.capacity() > kPlacesKeptWhenIdle) pieces_.shrink_to_fit();
}

}  // namespace tidewave::net
