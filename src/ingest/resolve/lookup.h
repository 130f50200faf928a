// Which uploads a playlist's entry means. Changes nothing, so replies ask the same question.
#pragma once

#include "ingest/ledger/draft.h"

namespace tidewave::ingest::resolve {

// One entry, and where it is.
struct Place {
  const Run& run;
  std::string_view path;  // Of its playlist.
  const UploadedPlaylist& feed;
  Sequence sequence;
  const WaitingEntry& entry;
};

struct Lookup {
  enum class Outcome : std::uint8_t {
    kFound,
    kMissing,    // Its segment has not come.
    kInDoubt,    // An upload that would show a second content may be on its way.
    kNameAgain,  // The run has listed its name at another number.
    kTwoContents,
    kSharedMissing,  // Its init segment or key has not come.
    kWrongKey,
  };

  struct Shared {
    std::string_view path;
    File file;
  };

  Outcome outcome = Outcome::kFound;
  std::optional<File> segment;  // Also if a shared file is at fault.
  std::vector<Shared> shared;
  std::string_view culprit;  // The file that is.
  StreamClock until{};       // The end of a doubt.
};

Lookup look_up(const ChannelDraft& channel, const Place& place);

}  // namespace tidewave::ingest::resolve
