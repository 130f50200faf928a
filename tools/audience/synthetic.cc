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

// The label is of one part, or of a segment that has none.
std::string chunk_head_of(const Label& label) {
  if (label.parts == 0) return {};
  return chunk_head(
      static_cast<std::int64_t>(label.number * kPartsInSegment + label.first_part) * kPartLength, kPartLength,
      label.first_part == 0, label.size - kChunkHeadSize);
}

void append_piece(const Label& label, std::string& bytes) {
  const std::size_t end = bytes.size() + label.size;
  const Head head{label, hash_of(label)};
  bytes.append(chunk_head_of(label)).append(reinterpret_cast<const char*>(&head), sizeof head);
  assert(bytes.size() <= end);
  for (const std::size_t begin = bytes.size(); bytes.size() < end;)
    bytes += pattern_at(head.hash % kPatternSize + bytes.size() - begin).substr(0, end - bytes.size());
}

}  // namespace

std::uint64_t channel_id(std::string_view name) {
  return XXH3_64bits(name.data(), name.size());
}

std::string make_segment(const Label& label) {
  std::string segment;
  segment.reserve(label.size);
  Label piece = label;
  piece.parts = std::min(label.parts, 1U);
  piece.size /= std::max(label.parts, 1U);
  for (; segment.size() < label.size; ++piece.first_part) append_piece(piece, segment);
  return segment;
}

std::size_t SegmentCheck::head_size() const {
  return kLabelSize + (fed_ >= 8 && std::string_view(&head_[4], 4) == "moof" ? kChunkHeadSize : 0);
}

void SegmentCheck::read_head() {
  std::array<char, kLabelSize> bytes{};
  std::copy_n(&head_[fed_ - kLabelSize], kLabelSize, bytes.begin());
  const auto [label, hash] = std::bit_cast<Head>(bytes);
  wrong_ = hash != hash_of(label) || label.size < fed_ ||
           chunk_head_of(label) != std::string_view(head_.data(), fed_ - kLabelSize);
  size_ = label.size;
  pattern_position_ = hash % kPatternSize;
  if (!label_) {
    label_ = label;
    return;
  }
  Label before = label;
  before.size = label_->size;
  before.first_part = label_->first_part;
  before.parts = label.first_part - label_->first_part;
  wrong_ |= label.parts == 0 || before != label_;
  label_->size += label.size;
  ++label_->parts;
}

void SegmentCheck::feed(std::string_view piece) {
  while (!piece.empty() && !wrong_) {
    std::size_t taken = 0;
    if (size_ == 0) {
      taken = piece.copy(&head_[fed_], head_size() - fed_);
    } else {
      const std::string_view expected =
          pattern_at(pattern_position_).substr(0, std::min(piece.size(), size_ - fed_));
      wrong_ = !piece.starts_with(expected);
      taken = expected.size();
      pattern_position_ += taken;
    }
    fed_ += taken;
    piece.remove_prefix(taken);
    if (size_ == 0 && fed_ == head_size()) read_head();
    if (fed_ == size_) fed_ = size_ = 0;
  }
}

std::optional<Label> SegmentCheck::finish() const {
  return wrong_ || fed_ != 0 ? std::nullopt : label_;
}

}  // namespace tidewave::audience
