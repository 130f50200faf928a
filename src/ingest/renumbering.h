// Keeps a variant with its ladder, though its numbers seem to be its own. notes.h defines the terms.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// Of one feed. An unnamed run's shifts also tell it from others, so those are never changed.
class Renumbering {
 public:
  Renumbering(ChannelDraft& channel, Run& run, const std::string& path);

  // Each gives it the numbers that its ladder has for the same dates, if it can.
  bool by_rows();
  bool by_cells();
  // It begins where the last row ends, and its ladder has brought nothing since. The family has rows.
  bool after_last_row();

  // Only a row for its own time can show where it belongs, and a run that is not on air makes none.
  // This and the next need a feed with cells.
  bool awaits_row();
  // With no dates, old numbers may be a variant's own or those of a playlist that was held up. In that case
  // its next one shows it, or its ladder is in trouble too.
  bool may_only_be_held_up();

 private:
  ChannelDraft& channel_;
  Run& run_;
  Feed& feed_;
  Track& track_;
  const Family& family_;
};

}  // namespace tidewave::ingest
