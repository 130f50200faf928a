#include "media/silent_frames.h"

#include <array>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "media/parse/audio_headers.h"
#include "media/parse/bits.h"
#include "media/parse/boxes.h"

namespace tidewave::media {
namespace {

class BitWriter {
 public:
  void put(std::uint32_t value, unsigned count) {
    for (; count > 0; ++size_) {
      if (size_ % 8 == 0) bytes_ += '\0';
      bytes_.back() = static_cast<char>(bytes_.back() | (value >> --count & 1) << (7 - size_ % 8));
    }
  }
  void zeros(unsigned count) {
    while (count-- > 0) put(0, 1);
  }
  const std::string& bytes() const { return bytes_; }

 private:
  std::string bytes_;
  std::size_t size_ = 0;
};

// AAC: ISO 14496-3.

constexpr std::uint32_t kAacLc = 2;
constexpr std::uint32_t kAacSamples = 1024;

// 4.4.2. Each channel has a long window with a max_sfb of zero, so it has no spectrum.
std::string raw_data_block(const std::vector<AacElement>& elements) {
  constexpr std::uint32_t kGlobalGain = 100;
  constexpr std::uint32_t kEnd = 7;
  BitWriter block;
  for (const auto [type, tag] : elements) {
    block.put(type, 3);
    block.put(tag, 4);
    if (type == AacElement::kPair) block.zeros(1);  // common_window
    for (int left = type == AacElement::kPair ? 2 : 1; left > 0; --left) {
      block.put(kGlobalGain, 8);
      block.zeros(14);  // ics_info, and no pulses, TNS or gain control.
    }
  }
  block.put(kEnd, 3);
  return block.bytes();
}

// HE-AAC gets a frame of its core alone, which a decoder upsamples.
std::optional<SilentFrame> silent_aac(const AacConfig& config) {
  if (config.core_type != kAacLc || config.core_rate == 0) return std::nullopt;
  const bool is_doubled = config.sample_rate == 2 * config.core_rate;
  if (config.elements.empty() || (!is_doubled && config.sample_rate != config.core_rate)) return std::nullopt;
  return SilentFrame{raw_data_block(config.elements), (is_doubled ? 2 : 1) * config.frame_samples};
}

// AC-3 and E-AC-3: ETSI TS 102 366. With SNR offsets of zero, no mantissa has any bits, and without dither
// each is zero.

constexpr std::uint32_t kDolbySync = 0x0B77;
constexpr std::uint32_t kDolbyPolynomial = 0x1'8005;
constexpr unsigned kDolbyBlocks = 6;
constexpr std::uint32_t kDolbySamples = 256 * kDolbyBlocks;
constexpr std::uint32_t kCoarsestExponents = 3;

struct DolbyLayout {
  std::uint32_t mode = 0;  // acmod
  unsigned low = 0;        // lfeon

  unsigned full_range() const { return dolby_channels(mode << 1); }
  unsigned programmes() const { return mode == 0 ? 2 : 1; }
  bool is_stereo() const { return mode == 2; }
};

// The narrowest bandwidths, and exponents that are all alike.
void put_exponents(BitWriter& frame, const DolbyLayout& layout) {
  constexpr std::uint32_t kNoDifferences = 62;
  const auto put_groups = [&](int count) {
    frame.put(15, 4);
    while (count-- > 0) frame.put(kNoDifferences, 7);
  };
  frame.zeros(6 * layout.full_range());  // chbwcod
  for (unsigned left = layout.full_range(); left > 0; --left) {
    put_groups(6);
    frame.zeros(2);  // gainrng
  }
  if (layout.low != 0) put_groups(2);
}

// The check word that follows these bytes.
std::uint32_t crc_after(std::string_view bytes) {
  std::uint32_t crc = 0;
  BitReader bits(bytes);
  for (std::size_t left = 8 * bytes.size(); left > 0; --left)
    crc = (crc << 1 ^ (bits.bits(1) != crc >> 15 ? kDolbyPolynomial : 0)) & 0xFFFF;
  return crc;
}

// The one that precedes them, which takes the division backwards.
std::uint32_t crc_before(std::string_view bytes) {
  std::uint32_t crc = 0;
  for (std::size_t at = 8 * bytes.size(); at-- > 0;) {
    crc ^= number_at(bytes, at / 8) >> (7 - at % 8) & 1;
    crc = (crc ^ ((crc & 1) != 0 ? kDolbyPolynomial : 0)) >> 1;
  }
  return crc;
}

void set_word(std::string& bytes, std::size_t at, std::uint32_t word) {
  bytes[at] = static_cast<char>(word >> 8);
  bytes[at + 1] = static_cast<char>(word);
}

// 4.3.3. The first block states everything, and the others reuse it.
void put_ac3_block(BitWriter& frame, const DolbyLayout& layout, bool is_first) {
  const unsigned channels = layout.full_range();
  frame.zeros(2 * channels + layout.programmes());  // blksw, dithflag and dynrnge
  if (!is_first) return frame.zeros(1 + (layout.is_stereo() ? 1 : 0) + 2 * channels + layout.low + 4);
  frame.put(0b10, 2);                             // No coupling.
  if (layout.is_stereo()) frame.put(0b10000, 5);  // No rematrixing.
  for (unsigned left = channels; left > 0; --left) frame.put(kCoarsestExponents, 2);
  frame.put(1, layout.low);
  put_exponents(frame, layout);
  frame.put(0b1'10'01'01'10'111, 12);  // The usual parameters of bit allocation.
  frame.put(1, 1);
  frame.zeros(6 + 7 * (channels + layout.low) + 2);  // SNR offsets, deltbaie and skiple
}

// 4.3, from a `dac3` box (F.4). It keeps the stream's bit rate, so it is mostly padding.
std::optional<SilentFrame> silent_ac3(std::string_view box) {
  BitReader config(box);
  const std::uint32_t rate_code = config.bits(2);
  const std::uint32_t version = config.bits(5);
  const std::uint32_t service = config.bits(3);
  const DolbyLayout layout{config.bits(3), config.bits(1)};
  BitWriter frame;
  frame.put(kDolbySync << 16, 32);
  frame.put(rate_code, 2);
  frame.put(2 * config.bits(5), 6);
  frame.put(version, 5);
  frame.put(service, 3);
  frame.put(layout.mode, 3);
  if ((layout.mode & 1) != 0 && layout.mode != 1) frame.zeros(2);    // cmixlev
  if ((layout.mode & 4) != 0 || layout.is_stereo()) frame.zeros(2);  // surmixlev or dsurmod
  frame.put(layout.low, 1);
  for (unsigned left = layout.programmes(); left > 0; --left) frame.put(0b11111'000, 8);  // dialnorm
  frame.zeros(5);
  for (unsigned block = 0; block < kDolbyBlocks; ++block) put_ac3_block(frame, layout, block == 0);

  std::string bytes = frame.bytes();
  const std::size_t size = AudioFrame::at(bytes).value_or(AudioFrame()).size;
  if (config.ran_out() || version > 8 || size < bytes.size() + 3) return std::nullopt;
  bytes.resize(size);
  const std::size_t five_eighths = 2 * (size / 4 + size / 16);
  set_word(bytes, 2, crc_before(bytes.substr(4, five_eighths - 4)));
  set_word(bytes, size - 2, crc_after(bytes.substr(2, size - 4)));
  bytes.erase(bytes.find_last_not_of('\0') + 1);
  const auto padding = static_cast<std::uint32_t>(size - bytes.size());
  return SilentFrame{std::move(bytes), kDolbySamples, padding};
}

// E.1.2.3 and E.1.2.4.
void put_ec3_blocks(BitWriter& frame, const DolbyLayout& layout) {
  const unsigned channels = layout.full_range();
  frame.put(0b1'0'00'0'0'1'00000, 12);  // Exponent strategies and dither are stated for each block.
  if (layout.mode > 1) frame.zeros(kDolbyBlocks);  // No coupling.
  for (unsigned left = channels; left > 0; --left) frame.put(kCoarsestExponents, 2);
  frame.zeros(2 * channels * (kDolbyBlocks - 1));
  frame.put(1 << (kDolbyBlocks - 1), kDolbyBlocks * layout.low);
  frame.zeros(5 * channels + 10 + 1);  // convexpstr, SNR offsets and blkstrtinfoe
  for (unsigned block = 0; block < kDolbyBlocks; ++block) {
    frame.zeros(channels + layout.programmes() + 1);          // No dither, dynrng or spectral extension.
    if (layout.is_stereo()) frame.zeros(block == 0 ? 4 : 1);  // No rematrixing.
    if (block == 0) put_exponents(frame, layout);
    frame.zeros(1);  // convsnroffste
  }
}

// E.1.2, from a `dec3` box (F.6). Further substreams, and the objects of Atmos, would need frames of their
// own.
std::optional<SilentFrame> silent_ec3(std::string_view box) {
  BitReader config(box);
  config.skip(13);
  std::uint32_t more = config.bits(3);  // num_ind_sub
  const std::uint32_t rate_code = config.bits(2);
  const std::uint32_t version = config.bits(5);
  config.skip(2);
  const std::uint32_t service = config.bits(3);
  const DolbyLayout layout{config.bits(3), config.bits(1)};
  config.skip(3);
  more += config.bits(4) + (number_at(box, 5) & 1);  // num_dep_sub and flag_ec3_extension_type_a
  if (config.ran_out() || more > 0 || rate_code == 3 || version != 16) return std::nullopt;

  BitWriter frame;
  frame.put(kDolbySync << 16, 32);
  frame.put(rate_code, 2);
  frame.put(3, 2);  // Six blocks.
  frame.put(layout.mode, 3);
  frame.put(layout.low, 1);
  frame.put(version, 5);
  for (unsigned left = layout.programmes(); left > 0; --left) frame.put(0b11111'0, 6);  // dialnorm
  frame.put(0b0'1, 2);                                                                  // infomdate
  frame.put(service, 3);
  frame.zeros(2 + (layout.is_stereo() ? 4 : 0) + (layout.mode >= 6 ? 2 : 0) + layout.programmes() + 1 + 1);
  put_ec3_blocks(frame, layout);
  frame.zeros(2 + 16);

  std::string bytes = frame.bytes();
  bytes.resize(bytes.size() + bytes.size() % 2);
  set_word(bytes, 2, bytes.size() / 2 - 1);
  set_word(bytes, bytes.size() - 2, crc_after(bytes.substr(2, bytes.size() - 4)));
  return SilentFrame{bytes, kDolbySamples};
}

// RFC 6716, 4.3 and appendix B, from a `dOps` box: for each stream, 20 ms of CELT with the silence flag.
std::optional<SilentFrame> silent_opus(std::string_view box) {
  const std::uint64_t streams = number_at(box, 10) == 0 ? 1 : number_at(box, 11);
  if (box.size() < 11 || streams == 0) return std::nullopt;
  std::string bytes;
  for (std::uint64_t left = streams; left > 1; --left) bytes += "\xF8\x02\xFF\xFE";
  return SilentFrame{bytes + "\xF8\xFF\xFE", 960};
}

}  // namespace

std::optional<SilentFrame> silent_frame_in(std::string_view boxes) {
  if (const std::optional<AacConfig> config = aac_config_in(box_at(boxes, {"esds"})))
    return silent_aac(*config);
  if (const std::string_view box = box_at(boxes, {"dac3"}); !box.empty()) return silent_ac3(box);
  if (const std::string_view box = box_at(boxes, {"dec3"}); !box.empty()) return silent_ec3(box);
  return silent_opus(box_at(boxes, {"dOps"}));
}

std::optional<SilentFrame> usual_silent_frame(const Stream& stream) {
  if (stream.codec != "mp4a.40.2" || (stream.channels != 1 && stream.channels != 2) ||
      !aac_rate_code(stream.sample_rate))
    return std::nullopt;
  return SilentFrame{raw_data_block(aac_elements_of(stream.channels)), kAacSamples};
}

}  // namespace tidewave::media
