// Takes holes out of fMP4 samples. When a packager's input loses packets, or its timestamps leap, the
// packager gives one sample all of the missing time. Players freeze on it. See journal/holes.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "media/reading.h"

namespace tidewave::media {

// For the segments of one start of an encoder. Each rendition's come in order.
class Mender {
 public:
  // Gives each sample that has swallowed a hole the usual duration, so that the hole lies between two
  // segments. Only times change: durations, decode times, composition offsets and `sidx`.
  // None if there is no such sample. Also if it is a picture that stands still while sound plays, in the
  // segment or in another rendition, or sound that is missing under the segment's own pictures.
  // `stated` is its EXTINF. A hole in the first picture lies after that picture only if this counts it.
  std::optional<std::string> mend(std::size_t rendition, std::string_view segment, const Reading& init,
                                  Duration stated = 0s);
  // How long after it came a segment should wait before that, as sound may yet show that its long picture
  // stands still. Ask again when sound has come.
  Duration wait_for_sound(std::size_t rendition, std::string_view segment, const Reading& init,
                          Duration stated) const;

 private:
  struct Draft;
  using Medians = std::map<std::uint32_t, std::uint32_t>;  // Of a segment's durations, by track.
  struct Sound {
    Duration from{};   // Since when it has played without a hole,
    Duration until{};  // and until when. Both are timestamps.
    Duration last_length{};
    bool ends_with_hole = false;  // Its last segment had one.
  };
  struct Seen {
    Medians medians;  // Of its last segment.
    std::optional<Sound> sound;
    std::pair<Duration, Duration> last_mended;  // The timestamps of its last pictures with a hole.
  };

  Draft draft_of(std::size_t rendition, std::string_view segment, const Reading& init, Duration stated) const;
  bool depends_on_sound(const Draft& draft) const;
  bool stands_still(const Draft& draft) const;

  std::map<std::size_t, Seen> renditions_;
};

// How long a mended segment's first track went on after the first hole that lay among its samples.
// Later holes count, if a sample follows them.
Duration after_first_hole(std::string_view segment, std::string_view mended, const Reading& init);

}  // namespace tidewave::media
