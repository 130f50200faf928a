// The packager's own discontinuities. notes.h defines the terms.
//
// Each is one period in every family: the first that comes to it begins the period, and each other enters
// that at its own next discontinuity. Time decides only for a rendition that has missed the tag, or has none.
#pragma once

#include "ingest/rows.h"

namespace tidewave::ingest {

struct Break {
  Position position = 0;
  Duration start{};
  std::optional<std::uint64_t> piece;
  bool estimated = false;
};

// What lies between a family's last row and its next segment.
class Crossing {
 public:
  // `last` is the family's last row in the period, if it has one.
  Crossing(const ChannelDraft& channel, const Period& period, FamilyId family, const Row* last, Ready ready);

  // Whether the segment is the very next after the row.
  bool is_direct() const { return last_ != nullptr && last_->position == ready_.position - 1; }
  // A discontinuity on the way, other than the one that began the period.
  std::optional<Break> find_break() const;
  // Whether the segment is not before `later`, the next period of the same run.
  bool reaches(const Period& later) const;

 private:
  std::optional<Break> first_tag() const;

  const ChannelDraft& channel_;
  const Period& period_;
  const Run& run_;
  const FamilyId family_;
  const Row* const last_;
  const Ready ready_;
  const bool is_guess_;
};

// Begins a period there, in the run of the newest.
void begin_break(ChannelDraft& channel, FamilyId family, const Break& at);
// A discontinuity is one moment, so whichever of a family and its period has only a guess takes the other's.
void agree_on_break(ChannelDraft& channel, Family& family);

// Whether a discontinuity can still be put before the row of this number.
bool can_break_before(const ChannelDraft& channel, const Family& family, Number number);
// Puts it there, for a segment that came after another rendition had made the row.
void break_before(ChannelDraft& channel, Family& family, Number number, const Cell& cell);

}  // namespace tidewave::ingest
