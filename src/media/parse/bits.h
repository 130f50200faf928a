// Reads big-endian fields from bytes that nobody has checked. What lies past the end reads as zero.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace tidewave::media {

// Of up to eight bytes.
inline std::uint64_t number_at(std::string_view bytes, std::size_t at, std::size_t size = 1) {
  std::uint64_t number = 0;
  for (std::size_t index = at; index < at + size; ++index) {
    number = number << 8 | (index < bytes.size() ? static_cast<unsigned char>(bytes[index]) : 0);
  }
  return number;
}

inline std::string_view after(std::string_view bytes, std::size_t count) {
  return bytes.substr(std::min(count, bytes.size()));
}

class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  // Up to 32.
  std::uint32_t bits(unsigned count) {
    const std::uint64_t window = number_at(bytes_, at_ / 8, 5) >> (40 - at_ % 8 - count);
    at_ += count;
    return window & ((std::uint64_t{1} << count) - 1);
  }
  bool flag() { return bits(1) != 0; }
  void skip(std::size_t count) { at_ += count; }

  // An unsigned Exp-Golomb code (H.264, 9.1). A signed one takes up the same bits.
  std::uint32_t golomb() {
    unsigned zeros = 0;
    while (zeros < 31 && !flag()) ++zeros;
    return (std::uint32_t{1} << zeros) - 1 + bits(zeros);
  }

  bool ran_out() const { return at_ > 8 * bytes_.size(); }

 private:
  std::string_view bytes_;
  std::size_t at_ = 0;
};

}  // namespace tidewave::media
