// The two kinds of buffer on a connection: one that owns its bytes, and one that only refers to them.
#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <cstring>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace tidewave::net {

inline std::size_t size_of(std::span<const std::string_view> pieces) {
  std::size_t size = 0;
  for (const std::string_view piece : pieces) size += piece.size();
  return size;
}

// Contiguous bytes, added at the back and taken from the front.
class Buffer {
 public:
  std::string_view view() const { return {static_cast<const char*>(bytes_.data().data()), bytes_.size()}; }
  std::size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.size() == 0; }
  std::size_t memory() const { return bytes_.capacity(); }

  // Space at the back, of which commit() then keeps some.
  char* prepare(std::size_t size) { return static_cast<char*>(bytes_.prepare(size).data()); }
  void commit(std::size_t size) { bytes_.commit(size); }
  void append(std::string_view more) {
    if (more.empty()) return;
    std::memcpy(prepare(more.size()), more.data(), more.size());
    commit(more.size());
  }

  // Frees the memory with the last byte, so that an idle connection holds none.
  void consume(std::size_t size) {
    bytes_.consume(size);
    if (empty()) bytes_.shrink_to_fit();
  }
  // Keeps the memory.
  void clear() { bytes_.clear(); }

 private:
  boost::beast::flat_buffer bytes_;
};

// What a connection still has to send, by reference.
class SendQueue {
 public:
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  std::size_t memory() const;

  void push(Bytes bytes);
  // None is empty. The first may be partly sent.
  std::span<const Bytes> pieces() const { return std::span(pieces_).subspan(first_); }
  // Fills `views` with the first `limit` bytes, or as many as it has places for. Gives the part filled.
  std::span<std::string_view> peek(std::span<std::string_view> views, std::size_t limit) const;
  // As peek(), but as a queue that shares the bytes' ownership.
  SendQueue first(std::size_t pieces, std::size_t limit) const;
  // Removes the first piece, or `limit` bytes of it.
  Bytes take(std::size_t limit);
  void consume(std::size_t size);

 private:
  std::vector<Bytes> pieces_;
  std::size_t first_ = 0;
  std::size_t offset_ = 0;  // Into the first piece.
  std::size_t size_ = 0;
};

}  // namespace tidewave::net
