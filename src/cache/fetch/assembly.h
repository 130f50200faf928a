// An object that is arriving in pieces, from one source or several. Does no I/O and reads no clock.
//
// Invariant: each byte is unclaimed, claimed or received. A range keeps its start once it has been claimed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "cache/store/object_ref.h"

namespace tidewave::cache {

class Assembly {
 public:
  explicit Assembly(std::uint32_t size) : size_(size) {}

  bool has_unclaimed() const { return !released_.empty() || !started_ || claimed_ < size_; }
  // A range that was released, or else about `length` further bytes. Requires has_unclaimed().
  ByteRange claim(std::size_t length);
  // Nobody is fetching the range any more.
  void release(ByteRange range);
  // If `bytes` are only the start of the range, the rest is released. A second copy is ignored.
  void add(ByteRange range, Bytes bytes);

  bool has(ByteRange range) const { return pieces_.contains(range.offset); }
  std::uint32_t missing() const { return size_ - received_; }
  bool complete() const { return !pieces_.empty() && received_ == size_; }
  // Requires complete(). The bytes have not been checked.
  Bytes joined() const;

 private:
  std::uint32_t size_;
  bool started_ = false;  // An empty object is still asked for once.
  std::uint32_t claimed_ = 0;
  std::uint32_t received_ = 0;
  std::set<ByteRange> released_;
  std::map<std::uint32_t, Bytes> pieces_;  // By offset.
};

}  // namespace tidewave::cache
