#include "media/parse/video_headers.h"

#include <fmt/format.h>

#include <array>

#include "media/parse/bits.h"

namespace tidewave::media {
namespace {

using namespace std::string_view_literals;

// The first NAL unit whose first byte has this type under the mask, without its emulation prevention bytes.
std::string find_unit(std::string_view units, std::uint8_t mask, std::uint8_t type) {
  constexpr auto kStartCode = "\0\0\1"sv;
  do {
    units = after(after(units, units.find(kStartCode)), kStartCode.size());
  } while (!units.empty() && (number_at(units, 0) & mask) != type);
  std::string unit;
  int zeros = 0;
  for (const char byte : units.substr(0, units.find(kStartCode))) {
    if (zeros < 2 || byte != 3) unit += byte;
    zeros = byte == 0 ? zeros + 1 : 0;
  }
  return unit;
}

// Takes the cropping window off the size, if one follows. It counts in chroma samples, and by field.
void read_cropping(BitReader& sps, std::uint32_t chroma_format, std::uint32_t fields, Stream& stream) {
  if (!sps.flag()) return;
  for (int side = 0; side < 2; ++side)
    stream.width -= sps.golomb() * (chroma_format == 1 || chroma_format == 2 ? 2 : 1);
  for (int side = 0; side < 2; ++side) stream.height -= sps.golomb() * (chroma_format == 1 ? 2 : 1) * fields;
}

void skip_golombs(BitReader& sps, std::uint32_t count) {
  for (; count > 0 && !sps.ran_out(); --count) sps.golomb();
}

// H.264, 7.3.2.1.1.1.
void skip_scaling_list(BitReader& sps, int size) {
  for (std::uint8_t scale = 8; size > 0 && scale != 0; --size) {
    const std::uint32_t code = sps.golomb();
    scale += code % 2 == 1 ? (code + 1) / 2 : -(code / 2);
  }
}

// The fields that the High profiles add. It gives chroma_format_idc.
std::uint32_t read_high_profile_fields(BitReader& sps) {
  const std::uint32_t chroma_format = sps.golomb();
  if (chroma_format == 3) sps.skip(1);
  skip_golombs(sps, 2);  // The bit depths.
  sps.skip(1);
  if (!sps.flag()) return chroma_format;
  for (int list = 0; list < (chroma_format == 3 ? 12 : 8); ++list) {
    if (sps.flag()) skip_scaling_list(sps, list < 6 ? 16 : 64);
  }
  return chroma_format;
}

void skip_picture_order(BitReader& sps) {
  const std::uint32_t type = sps.golomb();
  if (type == 0) sps.golomb();
  if (type != 1) return;
  sps.skip(1);
  skip_golombs(sps, 2);
  skip_golombs(sps, sps.golomb());
}

// The rest of profile_tier_level, after its general part (H.265, 7.3.3).
void skip_sub_layers(BitReader& sps, std::uint32_t count) {
  if (count == 0) return;
  std::size_t size = 16 - 2 * count;
  while (count-- > 0) {
    size += sps.flag() ? 88 : 0;
    size += sps.flag() ? 8 : 0;
  }
  sps.skip(size);
}

}  // namespace

// H.264, 7.3.2.1.1.
std::optional<Stream> read_h264(std::string_view units) {
  const std::string unit = find_unit(units, 0x1F, 7);
  Stream stream{.codec = "avc1"};
  read_avcc(unit, stream);  // The profile and level stand at the same place in both.
  BitReader sps(after(unit, 4));
  sps.golomb();
  const std::uint64_t profile = number_at(unit, 1);
  const bool is_high = profile != 66 && profile != 77 && profile != 88;
  const std::uint32_t chroma_format = is_high ? read_high_profile_fields(sps) : 1;
  sps.golomb();  // log2_max_frame_num_minus4
  skip_picture_order(sps);
  sps.golomb();  // max_num_ref_frames
  sps.skip(1);
  stream.width = 16 * (sps.golomb() + 1);
  stream.height = 16 * (sps.golomb() + 1);
  const std::uint32_t fields = sps.flag() ? 1 : 2;
  stream.height *= fields;
  sps.skip(fields);  // mb_adaptive_frame_field_flag, if interlaced, and direct_8x8_inference_flag.
  read_cropping(sps, chroma_format, fields, stream);
  return sps.ran_out() ? std::nullopt : std::optional(stream);
}

// H.265, 7.3.2.2.
std::optional<Stream> read_hevc(std::string_view units) {
  const std::string unit = find_unit(units, 0x7E, 33 << 1);
  Stream stream{.codec = "hvc1"};
  read_hvcc(after(unit, 2), stream);
  BitReader sps(after(unit, 15));
  skip_sub_layers(sps, number_at(unit, 2) >> 1 & 7);
  sps.golomb();
  const std::uint32_t chroma_format = sps.golomb();
  if (chroma_format == 3) sps.skip(1);
  stream.width = sps.golomb();
  stream.height = sps.golomb();
  read_cropping(sps, chroma_format, 1, stream);
  return sps.ran_out() ? std::nullopt : std::optional(stream);
}

// H.264, 7.3.3 and table 7-6. H.265, table 7-1.
bool begins_with_key_frame(std::string_view units) {
  if (!read_h264(units)) return read_hevc(units) && !find_unit(units, 0x70, 16 << 1).empty();
  if (!find_unit(units, 0x1F, 5).empty()) return true;
  const std::string unit = find_unit(units, 0x1F, 1);
  BitReader slice(after(unit, 1));
  slice.golomb();  // first_mb_in_slice
  return slice.golomb() % 5 == 2 && !slice.ran_out();
}

// RFC 6381, 3.3.
void read_avcc(std::string_view box, Stream& stream) {
  stream.codec += fmt::format(".{:06x}", number_at(box, 1, 3));
}

// ISO 14496-15, E.3.
void read_hvcc(std::string_view box, Stream& stream) {
  constexpr std::array kSpaces{"", "A", "B", "C"};
  BitReader fields(after(box, 1));
  const char* space = kSpaces[fields.bits(2)];
  const char tier = fields.flag() ? 'H' : 'L';
  const std::uint32_t profile = fields.bits(5);
  std::uint32_t compatibility = 0;
  for (int bit = 0; bit < 32; ++bit) compatibility |= fields.bits(1) << bit;
  stream.codec += fmt::format(".{}{}.{:X}.{}{}", space, profile, compatibility, tier, number_at(box, 12));
  const std::string_view constraints = after(box, 6).substr(0, 6);
  for (const unsigned char byte : constraints.substr(0, constraints.find_last_not_of('\0') + 1))
    stream.codec += fmt::format(".{:02X}", byte);
}

// AV1 Codec ISO Media File Format Binding, 2.3.3 and 5.
void read_av1c(std::string_view box, Stream& stream) {
  BitReader fields(after(box, 1));
  const std::uint32_t profile = fields.bits(3);
  const std::uint32_t level = fields.bits(5);
  const char tier = fields.flag() ? 'H' : 'M';
  int depth = 8;
  if (fields.flag()) depth = fields.flag() ? 12 : 10;
  stream.codec += fmt::format(".{}.{:02}{}.{:02}", profile, level, tier, depth);
}

// VP Codec ISO Media File Format Binding.
void read_vpcc(std::string_view box, Stream& stream) {
  stream.codec +=
      fmt::format(".{:02}.{:02}.{:02}", number_at(box, 4), number_at(box, 5), number_at(box, 6) >> 4);
}

}  // namespace tidewave::media
