// The files that the timeline names.
//
// These structs are stored and sent (base/codec.h).
#pragma once

#include <cstdint>

#include "base/digest.h"
#include "base/tags.h"

namespace tidewave::timeline {

// kInit is an init segment in fMP4; a TS or WebVTT track's init segment has its track's format.
enum class Format : std::uint8_t {
  kTs = 0,
  kMp4 = 1,
  kAac = 2,
  kAc3 = 3,
  kEc3 = 4,
  kMp3 = 5,
  kVtt = 6,
  kKey = 7,
  kInit = 8,
  kPage = 9  // Of the archive. Never sent to viewers.
};

// Stored bytes: a segment, an init segment, a key or a page.
struct Object {
  Digest digest;
  std::uint32_t size = 0;
  Format format = Format::kTs;
  std::uint8_t holders = 0;  // Bit i: origin i had synced the bytes when they were published.
  // Equal for media that a player's demuxer takes as one stream (media/reading.h). Zero: unknown.
  std::uint32_t signature = 0;
  std::uint32_t key_frame_end = 0;  // See media/key_frame.h.

  // Where the bytes were first stored is no part of what they are.
  bool operator==(const Object& other) const { return digest == other.digest && format == other.format; }

  TIDEWAVE_TAGS(Object, (1, digest), (2, size), (3, format), (4, holders), (5, signature),
                (6, key_frame_end));
};

}  // namespace tidewave::timeline
