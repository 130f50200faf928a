// The files that the timeline names.
//
// These structs are stored and sent (base/codec.h).
#pragma once

#include <cstdint>

#include "base/digest.h"

namespace tidewave::timeline {

// kInit is an init segment in fMP4; a TS or WebVTT track's init segment has its track's format.
enum class Format : std::uint8_t { kTs, kMp4, kAac, kAc3, kEc3, kMp3, kVtt, kKey, kInit };

// Stored bytes: a segment, an init segment or a key.
struct Object {
  Digest digest;
  std::uint32_t size = 0;
  Format format = Format::kTs;
  std::uint8_t holders = 0;  // Bit i: origin i had synced the bytes when they were published.
  // Equal for media that a player's demuxer takes as one stream (media/reading.h). Zero: unknown.
  std::uint32_t signature = 0;

  // Where the bytes were first stored is no part of what they are.
  bool operator==(const Object& other) const { return digest == other.digest && format == other.format; }
};

}  // namespace tidewave::timeline
