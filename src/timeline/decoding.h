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

// One EXT-X-KEY line.
struct Key {
  std::string attributes;        // With an explicit IV where the method has one. Has URI only if no `stored`.
  std::optional<Object> stored;  // The key itself, if the packager uploaded it.

  bool operator==(const Key&) const = default;

  TIDEWAVE_TAGS(Key, (1, attributes), (2, stored));
};

// What a player needs beside a segment's bytes.
struct Decoding {
  std::optional<Object> init;
  std::vector<Key> init_keys;          // In force at the EXT-X-MAP line.
  std::vector<Key> keys;               // In force at the segment. None: it is not encrypted.
  std::vector<media::Stream> streams;  // None: the segment could not be read.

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

  TIDEWAVE_TAGS(Decoding, (1, init), (2, init_keys), (3, keys), (4, streams));
};

}  // namespace tidewave::timeline
