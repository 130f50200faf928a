// The renditions that an event offers to new sessions.
//
// These structs are stored and sent (base/codec.h).
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"

namespace tidewave::timeline {

// One media playlist of an event: a video, audio or subtitle rendition. Counted from 0.
using TrackId = std::uint16_t;

enum class GroupType : std::uint8_t { kAudio = 0, kVideo = 1, kSubtitles = 2, kCaptions = 3 };

// A track together with the groups that it is played with. Zero or empty: it is not stated.
struct Variant {
  TrackId track = 0;
  std::uint64_t bandwidth = 0;  // The peak, in bit/s, with that of its groups.
  std::uint64_t average_bandwidth = 0;
  std::uint64_t earlier_bandwidth = 0;  // A higher peak, of older segments (earlier_variants.h).
  std::vector<std::string> codecs;      // As in RFC 6381, with those of its groups.
  std::uint16_t width = 0;
  std::uint16_t height = 0;
  double frame_rate = 0;
  std::map<GroupType, std::string> groups;
  // Equal for variants with the same groups and kinds of codec. A shortened master keeps one of each.
  std::string family;
  // Equal for variants whose segments may be listed in place of each other's, as far as the master tells.
  std::string ladder;
  std::string other_attributes;  // Of the packager's EXT-X-STREAM-INF, to be passed on.

  std::uint64_t peak_bandwidth() const { return std::max(bandwidth, earlier_bandwidth); }
  // A ladder's name begins with its video codecs.
  bool is_audio_only() const { return ladder.starts_with('/') && width == 0; }

  bool operator==(const Variant&) const = default;

  TIDEWAVE_TAGS(Variant, (1, track), (2, bandwidth), (4, family), (5, ladder), (6, average_bandwidth),
                (7, earlier_bandwidth), (8, codecs), (9, width), (10, height), (11, frame_rate), (12, groups),
                (13, other_attributes));
};

// A member of a group, of which a player chooses one.
struct Alternative {
  std::optional<TrackId> track;  // None: it is within the variants' own segments, as closed captions are.
  GroupType type = GroupType::kAudio;
  std::string group;
  std::string name;
  std::string language;
  bool is_default = false;
  bool autoselect = false;
  std::uint8_t channels = 0;
  std::string other_attributes;  // Of the packager's EXT-X-MEDIA, to be passed on.

  bool operator==(const Alternative&) const = default;

  TIDEWAVE_TAGS(Alternative, (1, track), (3, type), (4, group), (5, name), (6, language), (7, is_default),
                (8, autoselect), (9, channels), (10, other_attributes));
};

struct Master {
  // Passed on, such as EXT-X-INDEPENDENT-SEGMENTS. The first is EXT-X-VERSION, if 6 is too low.
  std::vector<std::string> lines;
  std::vector<Alternative> alternatives;
  std::vector<Variant> variants;

  // `variant` if it fits under the ceiling (zero: none), else its family's best that does, else their lowest.
  const Variant& within(const Variant& variant, std::uint64_t ceiling) const;
  bool names(TrackId track) const;
  // As a member of an audio group.
  bool offers_as_sound(TrackId track) const;
  // Not if the variant is only sound, and another has pictures.
  bool leads_with(const Variant& variant) const;

  bool operator==(const Master&) const = default;

  TIDEWAVE_TAGS(Master, (1, lines), (2, alternatives), (3, variants));
};

}  // namespace tidewave::timeline
