#include "ingest/sequencer/cue_meaning.h"

#include <fmt/format.h>

#include "base/text.h"
#include "hls/attributes.h"

namespace tidewave::ingest::sequencer {
namespace {

// Of a splice_info_section: its command, whether that cancels or leaves the network, and what it says of
// each segment (SCTE 35, 9.6, 9.7.3 and 10.3.3). Nothing if they cannot be read.
std::optional<std::string> orders_in(std::string_view section) {
  constexpr std::size_t kTableId = 0xFC;
  constexpr std::size_t kSpliceInsert = 5;
  constexpr std::size_t kTimeSignal = 6;
  constexpr std::size_t kUnstatedLength = 0xFFF;  // As older equipment writes it.
  constexpr std::size_t kSegmentationDescriptor = 2;
  const auto byte = [&](std::size_t at) -> std::size_t {
    return at < section.size() ? static_cast<unsigned char>(section[at]) : 0;
  };
  const auto first_bit = [&](std::size_t at) { return byte(at) >> 7 == 1; };
  const auto length_at = [&](std::size_t at) { return (byte(at) % 16 * 256) + byte(at + 1); };
  const bool is_encrypted = first_bit(4);
  if (byte(0) != kTableId || section.size() < 3 + length_at(1) || is_encrypted) return std::nullopt;
  if (byte(13) == kSpliceInsert) return first_bit(18) ? "cancel" : first_bit(19) ? "out" : "in";
  std::size_t command = length_at(11);
  if (command == kUnstatedLength && byte(13) == kTimeSignal) command = first_bit(14) ? 5 : 1;
  const std::size_t loop = 14 + command;
  const std::size_t end = loop + 2 + (byte(loop) * 256) + byte(loop + 1);
  if (end > section.size()) return std::nullopt;
  std::string orders = std::to_string(byte(13));
  for (std::size_t at = loop + 2; at < end; at += 2 + byte(at + 1)) {
    if (byte(at) != kSegmentationDescriptor || first_bit(at + 10)) continue;
    const std::size_t components = first_bit(at + 11) ? 0 : 1 + (6 * byte(at + 12));
    const std::size_t upid = at + 12 + components + ((byte(at + 11) & 0x40) == 0 ? 0 : 5);
    // The UPID, the type and the segment_num, which tell the ads of one break apart.
    const std::size_t type = upid + 2 + byte(upid + 1);
    if (type + 2 > end) return std::nullopt;
    orders += ',' + to_hex(section.substr(upid, type + 2 - upid));
  }
  return orders;
}

}  // namespace

std::string meaning_of_cue(std::string_view line) {
  std::string_view value = line;
  const std::string_view tag = take_until(value, ':');
  const hls::Attributes attributes = hls::Attributes::parse(value).value_or(hls::Attributes());
  // Adobe's EXT-X-CUE has one name for both ends of a break.
  if (!tag.ends_with("-SCTE35")) return fmt::format("{} {}", tag, attributes.find("TYPE").value_or(""));
  const auto orders = orders_in(from_base64(attributes.find("CUE").value_or(value)).value_or(""));
  return orders ? fmt::format("{} {}", tag, *orders) : std::string(line);
}

}  // namespace tidewave::ingest::sequencer
