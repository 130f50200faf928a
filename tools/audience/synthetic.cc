#include "audience/synthetic.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cassert>
#include <cstring>
#include <random>

namespace tidewave::audience {
namespace {

// Small enough to stay in a core's cache. A prime, so that no misplaced buffer or page lines up with it.
constexpr std::size_t kPatternSize = 65521;

struct Head {
  Label label;
  std::uint64_t hash = 0;
};
static_assert(sizeof(Head) == kLabelSize && std::endian::native == std::endian::little);

std::uint64_t hash_of(const Label& label) {
  return XXH3_64bits(&label, sizeof label);
}

// The pattern from `position` to its end, after which it repeats.
std::string_view pattern_at(std::uint64_t position) {
  static const std::string pattern = [] {
    std::string bytes(kPatternSize, '\0');
    std::mt19937_64 random;
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  }();
  return std::string_view(pattern).substr(position % kPatternSize);
}

}  // namespace

std::uint64_t channel_id(std::string_view name) {
  return XXH3_64bits(name.data(), name.size());
}

std::string make_segment(const Label& label) {
  assert(label.size >= kLabelSize);
  const Head head{label, hash_of(label)};
  std::string segment(reinterpret_cast<const char*>(&head), sizeof head);
  segment.reserve(label.size);
  while (segment.size() < label.size) {
    segment += pattern_at(head.hash % kPatternSize + segment.size()).substr(0, label.size - segment.size());
  }
  return segment;
}

void SegmentCheck::feed(std::string_view piece) {
  if (fed_ < kLabelSize) {
    const std::size_t taken = piece.copy(head_.data() + fed_, kLabelSize - fed_);
    fed_ += taken;
    piece.remove_prefix(taken);
  }
  const std::uint64_t start = std::bit_cast<Head>(head_).hash % kPatternSize;
  while (!piece.empty() && !wrong_) {
    const std::string_view expected = pattern_at(start + fed_).substr(0, piece.size());
    wrong_ = !piece.starts_with(expected);
    fed_ += expected.size();
    piece.remove_prefix(expected.size());
  }
}

std::optional<Label> SegmentCheck::finish() const {
  const auto head = std::bit_cast<Head>(head_);
  if (wrong_ || fed_ < kLabelSize || fed_ != head.label.size || head.hash != hash_of(head.label)) {
    return std::nullopt;
  }
  return head.label;
}

}  // namespace tidewave::audience
