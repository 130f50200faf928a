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

// Covers all that a journal holds. A release that changes any of it, or how an entry is applied, takes the
// next number. Earlier versions are read only by migration/.
inline constexpr std::uint32_t kStorageVersion = 4;

inline constexpr const char* kJournalPath = "journal";
inline constexpr const char* kJournalDraftPath = "journal.new";

// Every version begins with this frame, so that it can be refused by name.
struct JournalHeader {
  std::uint32_t version = kStorageVersion;
  std::string cluster_id;
  std::string origin;  // Whose votes it holds.

  TIDEWAVE_TAGS(JournalHeader, (1, version), (2, cluster_id), (3, origin));
};

struct Checkpoint {
  Bytes snapshot;
  HardState hard_state;
  TermHistory term_history;    // Up to the snapshot.
  std::optional<Seats> seats;  // None if no entry has changed them.

  TIDEWAVE_TAGS(Checkpoint, (1, snapshot), (2, hard_state), (3, term_history), (4, seats));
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
  bool appendable = false;     // It is whole, and not torn.
  TermHistory term_history;    // As in the checkpoint.
  std::optional<Seats> seats;  // Likewise.
};

std::string encode_header(const JournalHeader& header);
std::string encode_journal(const JournalHeader& header, const Checkpoint& checkpoint);
std::string encode_update(const Update& update);

// Fails only for a journal that must be left alone: another cluster's, of another version, or with an
// undamaged frame that cannot be decoded.
Result<JournalContent> decode_journal(std::string_view file, const JournalHeader& expected);

// For what has a right checksum, and so is no damage. Starting blank would let a bad upgrade empty all three.
Error unreadable_journal(const Error& cause);

Result<> check_cluster(const JournalHeader& header, const JournalHeader& expected);

// Removes a frame and returns its payload. Leaves `file` as it is if the frame is cut or damaged.
std::optional<std::string_view> take_frame(std::string_view& file);
// Whether what follows the last good frame can be left by a crash. Otherwise it is damage.
bool is_torn_write(std::string_view tail);
// Whether `file` is nothing but undamaged frames.
bool frames_intact(std::string_view file);

}  // namespace tidewave::origin
