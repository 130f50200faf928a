// A segment's codecs, init segment and keys. A track's slots share them for as long as they are equal.
//
// These structs are stored and sent (base/codec.h).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"
#include "media/stream.h"
#include "timeline/object.h"

namespace tidewave::timeline {

// How one key system decrypts a segment. Empty: it is not stated.
struct Key {
  std::optional<Object> stored;  // The key itself, if the packager uploaded it.
  std::string
      method;       // As HLS names it: AES-128, SAMPLE-AES (cbcs in fMP4), SAMPLE-AES-CTR (cenc) and so on.
  std::string uri;  // Where players get it, if it is not stored.
  std::string format;  // The key system.
  std::string id;      // Hexadecimal digits, as is the IV.
  std::string iv;  // Never left to the segment's number, as viewers see other numbers than the packager's.
  std::string other_attributes;  // Of the packager's EXT-X-KEY, to be passed on.

  bool encrypts_whole_segments() const { return method.starts_with("AES-"); }

  bool operator==(const Key&) const = default;

  TIDEWAVE_TAGS(Key, (2, stored), (3, method), (4, uri), (5, format), (6, id), (7, iv),
                (8, other_attributes));
};

// What a player needs beside a segment's bytes.
struct Decoding {
  std::optional<Object> init;
  std::vector<Key> init_keys;                    // In force at the EXT-X-MAP line.
  std::vector<Key> keys;                         // In force at the segment. None: it is not encrypted.
  std::vector<media::Stream> streams;            // None: the segment could not be read.
  std::optional<media::MovieTrack> movie_track;  // Of sound that is alone in its fMP4.

  template <class Visit>
  void for_each_object(const Visit& visit) const {
    if (init) visit(*init);
    for (const auto* list : {&init_keys, &keys}) {
      for (const Key& key : *list) {
        if (key.stored) visit(*key.stored);
      }
    }
  }

  bool operator==(const Decoding&) const = default;

  TIDEWAVE_TAGS(Decoding, (1, init), (2, init_keys), (3, keys), (4, streams), (5, movie_track));
};

}  // namespace tidewave::timeline
