#include "timeline/names.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "timeline/gaps.h"
#include "timeline/parts.h"

namespace tidewave::timeline {
namespace {

struct FormatNames {
  std::string_view extension;
  std::string_view content_type;
};

// In the order of Format.
constexpr std::array<FormatNames, 10> kFormats{{{"ts", "video/mp2t"},
                                                {"m4s", "video/iso.segment"},
                                                {"aac", "audio/aac"},
                                                {"ac3", "audio/ac3"},
                                                {"ec3", "audio/eac3"},
                                                {"mp3", "audio/mpeg"},
                                                {"vtt", "text/vtt"},
                                                {"key", "application/octet-stream"},
                                                {"mp4", "video/mp4"},
                                                {"page", "application/octet-stream"}}};

const FormatNames& names_of(Format format) {
  return kFormats[std::min(static_cast<std::size_t>(format), kFormats.size() - 1)];
}

template <class Unsigned>
std::optional<Unsigned> parse_canonical(std::string_view digits) {
  return digits.size() > 1 && digits.front() == '0' ? std::nullopt : parse_number<Unsigned>(digits);
}

// Searches from the live end, where nearly all requests are.
std::optional<Located> locate_shared(const Track& track, const ObjectName& name) {
  const Decoding* searched = nullptr;
  for (Number number = track.next; number-- > track.first;) {
    const Slot& slot = track.at(number);
    const Decoding* own = slot.tracks_decoding().get();
    if (own == nullptr || own == searched) continue;
    searched = own;
    std::optional<Located> found;
    searched->for_each_object([&](const Object& object) {
      if (ObjectName::of(name.track, {}, object) == name)
        found = {object, slot.position, track.next - 1 - number};
    });
    if (found) return found;
  }
  return std::nullopt;
}

std::optional<Located> locate_segment(const Event& event, const ObjectName& name, Number number) {
  const Track& track = *event.tracks[name.track];
  if (!track.has(number)) return std::nullopt;
  const Slot& slot = track.at(number);
  if (slot.torn && ObjectName::of(name.track, number, slot.torn->object) == name)
    return Located{slot.torn->object, slot.position, track.next - 1 - number};
  const Shown shown = shown_at(event, name.track, number, Repeats::kAlways);
  const bool is_stored = slot.kind != Slot::Kind::kStandIn && !shown.marked && !shown.is_filler;
  if (!is_stored || ObjectName::of(name.track, number, shown.object) != name) return std::nullopt;
  return Located{shown.object, slot.position, track.next - 1 - number};
}

std::optional<Located> locate_part(const Track& track, const ObjectName& name, Number number) {
  const SegmentParts* segment = parts_of(track, number);
  if (segment == nullptr || segment->has_lapsed) return std::nullopt;
  for (const Part& part : segment->parts) {
    if (ObjectName::of(name.track, number, part.object) == name)
      return Located{part.object, part.position, track.next - std::min(track.next, number + 1), true};
  }
  return std::nullopt;
}

}  // namespace

ObjectName ObjectName::of(TrackId track, std::optional<Number> number, const Object& object) {
  return {track, number, object.digest.prefix(), object.format};
}

std::optional<ObjectName> ObjectName::parse(std::string_view text) {
  const auto track = parse_canonical<TrackId>(take_until(text, '-'));
  const std::string_view number_text = take_until(text, '-');
  const auto number = parse_canonical<Number>(number_text);
  const std::string_view hex = take_until(text, '.');
  const auto checksum = parse_number<std::uint64_t>(hex, 16);
  const bool canonical_hex =
      hex.size() == 16 && std::ranges::none_of(hex, [](char c) { return c >= 'A' && c <= 'F'; });
  const auto* format = std::ranges::find(kFormats, text, &FormatNames::extension);
  if (!track || (!number && number_text != "x") || !checksum || !canonical_hex || format == kFormats.end()) {
    return std::nullopt;
  }
  return ObjectName{*track, number, *checksum, static_cast<Format>(format - kFormats.begin())};
}

std::string ObjectName::text() const {
  return fmt::format("{}-{}-{:016x}.{}", track, number ? std::to_string(*number) : "x", checksum_prefix,
                     names_of(format).extension);
}

std::optional<Located> locate(const Event& event, const ObjectName& name) {
  if (name.track >= event.tracks.size()) return std::nullopt;
  const Track& track = *event.tracks[name.track];
  if (!name.number) return locate_shared(track, name);
  const std::optional<Located> segment = locate_segment(event, name, *name.number);
  return segment ? segment : locate_part(track, name, *name.number);
}

std::string_view content_type(Format format) {
  return names_of(format).content_type;
}

bool is_channel_name(std::string_view name) {
  const auto allowed = [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '-' ||
           c == '_' || c == '.';
  };
  return !name.empty() && name.size() <= 64 && name.front() != '.' && std::ranges::all_of(name, allowed);
}

}  // namespace tidewave::timeline
