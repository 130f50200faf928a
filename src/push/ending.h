// Decides when an encoder's end markers go to the origins, and what push says of them. ffmpeg writes one also
// when it fails, and only its exit tells which it was. See journal/vouched-ends.md.
#pragma once

#include <map>

#include "base/ports.h"
#include "push/upload.h"

namespace tidewave::push {

// When a marker is passed on.
enum class EndsAt : std::uint8_t { kExit, kMarker };

enum class Exit : std::uint8_t {
  kFailed,    // It will be started again.
  kStopped,   // By push, so its input may not have ended.
  kFinished,  // By itself, with exit code 0.
};

// It outlives the encoder's starts, and keeps the playlists of the last run that listed anything.
class Ending {
 public:
  using Send = std::function<void(std::uint64_t run, Upload playlist)>;

  Ending(Scheduler& scheduler, Send send) : scheduler_(scheduler), send_(std::move(send)) {}

  // `playlist` has been spooled, without the marker that it may have had.
  void note_playlist(std::uint64_t run, const Upload& playlist, bool has_marker, EndsAt ends_at);
  void note_exit(std::uint64_t run, Exit exit);
  bool lacks_marker() const;

 private:
  enum class Marker : std::uint8_t { kNone, kHeld, kPassed };
  struct Last {
    Upload playlist;
    Marker marker = Marker::kNone;
  };

  void pass_markers(std::string_view comment);
  void send(Last& last, std::string_view comment, bool with_marker);

  Scheduler& scheduler_;
  Send send_;
  std::uint64_t run_ = 0;
  std::map<std::string, Last> playlists_;  // By path.
  Handle silence_;
};

}  // namespace tidewave::push
