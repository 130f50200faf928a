#include "ingest/sequencer/cues.h"

#include <algorithm>
#include <deque>

#include "base/text.h"
#include "hls/attributes.h"

namespace tidewave::ingest::sequencer {
namespace {

// One name for the tags that begin and end a break in one style. Empty for other tags.
std::string_view style_of(const timeline::Marker& marker) {
  std::string_view line = marker.line;
  const std::string_view tag = take_until(line, ':');
  if (tag == "#EXT-X-CUE-OUT" || tag == "#EXT-X-CUE-IN") return "#EXT-X-CUE";
  return tag.ends_with("-SCTE35") ? tag : "";
}

// What a splice_info_section orders, without the numbers and times in which encoders differ: its command,
// whether it cancels or leaves the network, and its segmentation types (SCTE 35, 9.6, 9.7.3 and 10.3.3).
std::vector<std::size_t> orders_in(std::string_view section) {
  constexpr std::size_t kSpliceInsert = 5;
  constexpr std::size_t kSegmentationDescriptor = 2;
  const auto byte = [&](std::size_t at) -> std::size_t {
    return at < section.size() ? static_cast<unsigned char>(section[at]) : 0;
  };
  if (byte(13) == kSpliceInsert) return {kSpliceInsert, byte(18) >> 7, byte(19) >> 7};
  std::vector<std::size_t> orders{byte(13)};
  const std::size_t loop = 14 + (byte(11) % 16 * 256) + byte(12);
  const std::size_t end = std::min(loop + 2 + (byte(loop) * 256) + byte(loop + 1), section.size());
  for (std::size_t at = loop + 2; at < end; at += 2 + byte(at + 1)) {
    if (byte(at) != kSegmentationDescriptor || byte(at + 10) >> 7 == 1) continue;
    const std::size_t components = (byte(at + 11) & 0x80) == 0 ? 1 + (6 * byte(at + 12)) : 0;
    const std::size_t upid = at + 12 + components + ((byte(at + 11) & 0x40) == 0 ? 0 : 5);
    orders.push_back(byte(upid + 2 + byte(upid + 1)));
  }
  return orders;
}

// Equal for two encoders' markers of one cue.
std::pair<std::string_view, std::vector<std::size_t>> meaning_of(const timeline::Marker& marker) {
  std::string_view value = marker.line;
  const std::string_view tag = take_until(value, ':');
  if (!tag.ends_with("-SCTE35")) return {tag, {}};
  const hls::Attributes attributes = hls::Attributes::parse(value).value_or(hls::Attributes());
  return {tag, orders_in(from_base64(attributes.find("CUE").value_or(value)).value_or(""))};
}

struct ListedCue {
  const timeline::Marker* marker = nullptr;
  Duration age{};  // How much the track has listed from its segment's start on.
  std::uint64_t period = 0;
};

// In order.
std::deque<ListedCue> cues_of_last(Duration span, const timeline::Track& slots) {
  std::deque<ListedCue> cues;
  Duration age{};
  for (Number number = slots.next - 1; slots.has(number) && age < span; --number) {
    const Slot& slot = slots.at(number);
    age += slot.duration;
    if (!slot.markers) continue;
    for (auto each = slot.markers->rbegin(); each != slot.markers->rend(); ++each) {
      if (!each->until) cues.push_front({&*each, age, slot.placement.discontinuity_sequence});
    }
  }
  return cues;
}

}  // namespace

void drop_listed_cues(const timeline::Track& slots, const Period& takeover, Duration error,
                      InputPlaylist& feed) {
  std::deque<ListedCue> listed = cues_of_last(2 * kMostLag + error, slots);
  for (auto& [sequence, pending] : feed.pending) {
    if (!pending.start) continue;
    const Duration age = takeover.start - *pending.start;
    if (age <= pending.entry.duration / 2) break;
    std::erase_if(pending.entry.markers, [&](const timeline::Marker& marker) {
      const auto same = std::ranges::find_if(listed, [&](const ListedCue& cue) {
        return std::chrono::abs(cue.age - age) < error && meaning_of(*cue.marker) == meaning_of(marker);
      });
      if (same == listed.end()) return false;
      listed.erase(same);
      return true;
    });
  }
}

bool is_in_force(const timeline::Track& slots, const Period& takeover, const timeline::Marker& marker) {
  if (style_of(marker).empty()) return false;
  const std::deque<ListedCue> listed = cues_of_last(kLongestAwaited, slots);
  const auto last = std::find_if(listed.rbegin(), listed.rend(), [&](const ListedCue& cue) {
    return style_of(*cue.marker) == style_of(marker);
  });
  return last != listed.rend() && last->period < takeover.id && *last->marker == marker;
}

}  // namespace tidewave::ingest::sequencer
