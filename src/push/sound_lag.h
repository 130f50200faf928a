// Tells when an encoder has put sound and pictures on different clocks, as ffmpeg does if it closes a long
// hole in only one of them. Only a restart brings them together again. See journal/parted-clocks.md.
#pragma once

#include <map>

#include "base/ports.h"
#include "media/reading.h"

namespace tidewave::push {

// For the segments of one start of an encoder.
class SoundLag {
 public:
  // `listed` is the segment's length by its playlist.
  void note(std::size_t rendition, const media::Reading& segment, const media::Reading* init, Duration listed,
            Instant came);
  // The timestamp at which some sound first left step at once, if it has since kept its distance.
  std::optional<Duration> parted_at() const { return parted_at_; }

 private:
  struct Mark {
    Duration end{};  // By its timestamps.
    Duration length{};
    Instant came;
  };
  struct Sound {
    std::optional<Duration> lag;   // Behind the pictures. None: it has never been in step.
    std::optional<Instant> since;  // When it took that lag, if that is out of step.
    Duration since_stamp{};        // Its timestamp then.
  };

  void compare(Sound& sound, const Mark& own);

  std::optional<std::pair<std::size_t, std::uint32_t>> lead_;  // The first rendition and track of pictures.
  std::optional<Mark> pictures_;
  std::map<std::pair<std::size_t, std::uint32_t>, Sound> sounds_;
  std::optional<Duration> parted_at_;
};

}  // namespace tidewave::push
