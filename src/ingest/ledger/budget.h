// Bounds the work of one record. All channels share the proposer's loop and the log, and the next proposer
// repeats whatever stopped the last.
//
// Work is counted, not timed, so that decide() stays a pure function. A unit is about a microsecond.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "ingest/ledger/notes.h"

namespace tidewave::ingest {

using Work = std::size_t;

// Of copying that many bytes of notes, reading them through, and sending them to the other origins.
constexpr Work work_of_bytes(std::size_t weight) {
  return weight / 128;
}
inline constexpr Work kWorkOfChange = 40;

// After this much, a channel is settled further in a later record.
inline constexpr Work kMostSettling = 32'000;
// The end of an event cannot be put off, so it has more, and leaves out what still waits then.
inline constexpr Work kMostEnding = 8 * kMostSettling;

class Budget {
 public:
  bool has_had_its_share(std::string_view channel) const {
    const Work* spent = find_note(by_channel_, channel);
    return spent != nullptr && *spent >= kShare;
  }
  // Whether the record takes a decision that begins with this much work. Large ones are the first to wait.
  bool has_room_for(Work work) const { return total_ < (work > kSmall ? kShare : 4 * kShare); }
  void spend(const std::string& channel, Work work) {
    by_channel_[channel] += work;
    total_ += work;
  }

 private:
  static constexpr Work kShare = 48'000;
  static constexpr Work kSmall = 2'000;

  Table<Work> by_channel_;
  Work total_ = 0;
};

}  // namespace tidewave::ingest
