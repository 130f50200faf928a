// The notes of releases up to 919eca0, and the one step from them to today's.
//
// An origin keeps them as they come for as long as an old release leads. The first new one to lead replaces
// them, in one record.
#pragma once

#include "base/result.h"
#include "ingest/notes.h"
#include "timeline/state.h"

namespace tidewave::ingest {

class OldNotes {
 public:
  bool empty() const;
  // Changes nothing if it fails.
  Result<> apply(std::string_view encoded_edits);
  std::string encoded() const;

  // Each channel gets one derived run, which is on air.
  NoteEdits upgraded(const timeline::State& state) const;

 private:
  // Each note is still encoded.
  struct Tables {
    Edits<std::string> channels;
    Edits<std::string> tracks;
    Edits<std::string> masters;
    Edits<std::string> files;
  };

  Tables tables_;
};

}  // namespace tidewave::ingest
