// What an origin knows of each object on its disk.
//
// A hash table for each first byte of the checksum. One table for all would hold up the loop when it grew,
// and a tree misses the processor's cache at each of its last ten levels.
#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "base/time.h"

namespace tidewave::origin {

class ObjectIndex {
 public:
  struct Copy {
    std::uint64_t size = 0;
    Instant touched;                // By a put, or else by the start of this process.
    std::optional<Instant> synced;  // By this process.
    bool good = true;               // Unless its last read failed, or gave wrong bytes.
    bool checked = true;            // By this process.
    bool read_failed = false;       // So it may be good after all.
    Instant came = Instant::min();  // Unless an earlier process stored it.
  };
  static constexpr std::size_t kSlices = 256;

  std::size_t size() const { return size_; }
  bool contains(const Digest& digest) const { return find(digest) != nullptr; }
  // Null if there is none. Valid until the next add().
  const Copy* find(const Digest& digest) const {
    const Slice& slice = slices_[digest.bytes[0]];
    const auto found = slice.find(digest);
    return found == slice.end() ? nullptr : &found->second;
  }
  Copy* find(const Digest& digest) { return const_cast<Copy*>(std::as_const(*this).find(digest)); }
  const Copy& at(const Digest& digest) const { return slices_[digest.bytes[0]].at(digest); }
  // Those with this first byte, rising.
  std::vector<Digest> list(std::uint8_t slice) const {
    std::vector<Digest> digests;
    for (const auto& [digest, copy] : slices_[slice]) digests.push_back(digest);
    std::ranges::sort(digests);
    return digests;
  }

  // False, and no change, if it is there already.
  bool add(const Digest& digest, const Copy& copy) {
    const bool is_new = slices_[digest.bytes[0]].try_emplace(digest, copy).second;
    size_ += is_new ? 1 : 0;
    return is_new;
  }
  void remove(const Digest& digest) { size_ -= slices_[digest.bytes[0]].erase(digest); }

 private:
  using Slice = boost::unordered_flat_map<Digest, Copy, std::hash<Digest>>;

  std::array<Slice, kSlices> slices_;
  std::size_t size_ = 0;
};

}  // namespace tidewave::origin
