// The journal file: a header, a checkpoint, then updates, one frame each. See docs/reference/data-folder.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "origin/vote.h"

namespace tidewave::origin {

inline constexpr std::uint32_t kStorageVersion = 1;

// Every version begins with this frame, so that it can be refused by name.
struct JournalHeader {
  std::uint32_t version = kStorageVersion;
  std::string cluster_id;
  std::string origin;
};

struct Checkpoint {
  Bytes snapshot;
  HardState hard_state;
};

struct Update {
  std::vector<Bytes> committed;  // The entries learned since the last frame.
  HardState hard_state;
};

// What could be read. A torn last frame is an ordinary crash, and leaves the rest whole.
struct JournalContent {
  bool whole = false;  // False: votes may be missing.
  Bytes snapshot;      // Empty if there is no checkpoint.
  std::vector<Bytes> committed;
  HardState hard_state;
  bool torn = false;  // Nothing can be appended to it.
};

std::string encode_journal(const JournalHeader& header, const Checkpoint& checkpoint);
std::string encode_update(const Update& update);

// Fails only for a journal that must be left alone: another cluster's, or of an unknown version.
Result<JournalContent> decode_journal(std::string_view file, const JournalHeader& expected);

// Whether `file` is nothing but undamaged frames.
bool frames_intact(std::string_view file);

}  // namespace tidewave::origin
