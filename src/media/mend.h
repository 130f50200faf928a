// Takes holes out of fMP4 samples. When a packager's input loses packets, or its timestamps leap, the
// packager gives one sample all of the missing time. Players freeze on it. See journal/holes.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "media/reading.h"

namespace tidewave::media {

// For the segments of one encoder. Each rendition's come in order.
class Mender {
 public:
  // Gives each sample that has swallowed a hole the usual duration, so that the hole lies between two
  // segments. Only times change: durations, decode times, composition offsets and `sidx`.
  // None if there is no such sample. Also if it is a picture that stands still while sound plays, in the
  // segment or in another rendition, or sound that is missing under the segment's own pictures.
  // `stated` is its EXTINF. A hole in the first picture lies after that picture only if this counts it.
  std::optional<std::string> mend(std::size_t rendition, std::string_view segment, const Reading& init,
                                  Duration stated = 0s);

 private:
  struct Seen {
    std::map<std::uint32_t, std::uint32_t> medians;  // Of the durations in the last segment, by track.
    Duration sound_from{};                           // Since when it has had sound without a hole,
    Duration sound_until{};                          // and until when. Both are timestamps.
  };

  bool has_sound(Duration from, Duration until) const;

  std::map<std::size_t, Seen> renditions_;
};

// How long a mended segment's first track went on after the first hole that lay between two of its samples.
// Later holes count, if a sample follows them.
Duration after_first_hole(std::string_view segment, std::string_view mended, const Reading& init);

}  // namespace tidewave::media
