// The journal file: a header, a checkpoint, then updates, one frame each. See docs/reference/data-folder.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/tags.h"
#include "origin/consensus/term_history.h"
#include "origin/consensus/vote.h"

namespace tidewave::origin {

// The frames of both versions are alike. But releases that read only the first take an entry that they cannot
// apply for damage, and erase it with all that follows, so they must not open what a later one has written.
inline constexpr std::uint32_t kFirstStorageVersion = 1;
inline constexpr std::uint32_t kStorageVersion = 2;

// Every version begins with this frame, so that it can be refused by name.
struct JournalHeader {
  std::uint32_t version = kStorageVersion;
  std::string cluster_id;
  std::string origin;

  TIDEWAVE_TAGS(JournalHeader, (1, version), (2, cluster_id), (3, origin));
};

struct Checkpoint {
  Bytes snapshot;
  HardState hard_state;
  TermHistory term_history;  // Up to the snapshot.

  TIDEWAVE_TAGS(Checkpoint, (1, snapshot), (2, hard_state), (3, term_history));
};

struct Update {
  std::vector<Bytes> committed;  // The entries learned since the last frame.
  HardState hard_state;

  TIDEWAVE_TAGS(Update, (1, committed), (2, hard_state));
};

// What could be read. A torn last frame is an ordinary crash, and leaves the rest whole.
struct JournalContent {
  bool whole = false;  // False: votes may be missing.
  Bytes snapshot;      // Empty if there is no checkpoint.
  std::vector<Bytes> committed;
  HardState hard_state;
  bool appendable = false;   // It is whole, not torn, and of today's version.
  TermHistory term_history;  // As in the checkpoint.
};

std::string encode_journal(const JournalHeader& header, const Checkpoint& checkpoint);
std::string encode_update(const Update& update);

// Fails only for a journal that must be left alone: another cluster's, of an unknown version, or with an
// undamaged frame that cannot be decoded.
Result<JournalContent> decode_journal(std::string_view file, const JournalHeader& expected);

// For what has a right checksum, and so is no damage. Starting blank would let a bad upgrade empty all three.
Error unreadable_journal(const Error& cause);

// Whether `file` is nothing but undamaged frames.
bool frames_intact(std::string_view file);

}  // namespace tidewave::origin
