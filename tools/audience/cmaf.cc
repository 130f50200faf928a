#include "audience/cmaf.h"

#include <string_view>

namespace tidewave::audience {
namespace {

constexpr std::uint64_t kTimescale = 1000;

// Each as 32 bits, big-endian.
std::string fields(std::initializer_list<std::uint64_t> numbers) {
  std::string bytes;
  for (const std::uint64_t number : numbers) {
    for (int shift = 24; shift >= 0; shift -= 8) bytes += static_cast<char>(number >> shift);
  }
  return bytes;
}

// The content is padded with zeros to `least_size`.
std::string box(std::string_view type, std::string content, std::size_t least_size = 0) {
  content.resize(std::max(content.size(), least_size));
  return fields({8 + content.size()}).append(type).append(content);
}

}  // namespace

std::string cmaf_init(std::uint64_t rendition) {
  const std::uint64_t width_and_height = (rendition + 1) * (320 << 16 | 180);
  std::string visual = fields({0, 1, 0, 0, 0, 0, width_and_height});
  visual.resize(78);
  const std::string entry = box("avc1", visual + box("avcC", fields({0x01640028, 0xffe00000}).substr(0, 7)));
  const std::string media = box("mdhd", fields({0, 0, 0, kTimescale}), 24) +
                            box("hdlr", fields({0, 0}) + "vide", 25) +
                            box("minf", box("stbl", box("stsd", fields({0, 1}) + entry)));
  const std::string movie = box("mvhd", fields({0, 0, 0, kTimescale}), 100) +
                            box("trak", box("tkhd", fields({3, 0, 0, 1}), 84) + box("mdia", media)) +
                            box("mvex", box("trex", fields({0, 1, 1}), 24));
  return box("ftyp", "iso6", 8) + box("moov", movie);
}

std::string chunk_head(Duration start, Duration length, bool is_sync, std::size_t size) {
  const std::uint64_t time = start * kTimescale / 1s;
  const std::uint64_t ticks = length * kTimescale / 1s;
  const std::uint64_t flags = is_sync ? 0x02000000 : 0x01010000;
  const std::string track = box("tfhd", fields({0x020000, 1})) +
                            box("tfdt", fields({0x01000000, time >> 32, time})) +
                            box("trun", fields({0x701, 1, kChunkHeadSize, ticks, size, flags}));
  return box("moof", box("mfhd", fields({0, time / ticks + 1})) + box("traf", track)) + fields({8 + size}) +
         "mdat";
}

}  // namespace tidewave::audience
