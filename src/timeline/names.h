// The names by which playlists refer to stored objects, and the way back from a name to the object.
//
// A name is "<track>-<number>-<16 hex digits of the checksum>.<extension>" for a segment or a part, and the
// same with "x" for the number for an init segment or a key, which many numbers share. It is relative to its
// event.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "timeline/event.h"

namespace tidewave::timeline {

struct ObjectName {
  TrackId track = 0;
  std::optional<Number> number;
  std::uint64_t checksum_prefix = 0;
  Format format = Format::kTs;

  static ObjectName of(TrackId track, std::optional<Number> number, const Object& object);
  // Accepts only what text() writes, so an object has one name.
  static std::optional<ObjectName> parse(std::string_view text);
  std::string text() const;

  bool operator==(const ObjectName&) const = default;
};

struct Located {
  Object object;
  Position position = 0;  // A node that has reached this position knows the object.
  // How many later numbers its track has. An init segment or key counts its last use.
  Number behind_live = 0;
  bool is_part = false;  // And not also a whole segment.
};

std::optional<Located> locate(const Event& event, const ObjectName& name);

std::string_view content_type(Format format);

// 1 to 64 letters, digits, '-', '_' and '.', the first not a '.'. Sites are named by the same rule.
bool is_channel_name(std::string_view name);

}  // namespace tidewave::timeline
