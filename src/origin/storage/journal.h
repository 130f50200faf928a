// Keeps an origin's votes and committed entries in one file, and compacts it in the background.
//
// Invariant: a write that has succeeded survives a power cut, and one that has not leaves the last state
// readable. One write at a time.
#pragma once

#include <algorithm>
#include <functional>

#include "base/metrics.h"
#include "base/ports.h"
#include "origin/storage/journal_format.h"

namespace tidewave::origin {

class Journal {
 public:
  Journal(Scheduler& scheduler, Disk& disk, JournalHeader header, metrics::Registry& registry);

  // Writes nothing. Fails if the folder must not be used.
  void load(std::function<void(Result<JournalContent>)> done);

  const JournalHeader& header() const { return header_; }
  bool busy() const { return busy_; }
  // True unless the file is known to be whole.
  bool needs_checkpoint() const { return !appendable_; }
  // The next write replaces the file.
  void note_damage();

  // About what the file has grown to when it is next compacted.
  std::size_t largest_size() const { return std::max(size_, 2 * compact_size_); }

  // Replaces the file.
  void write(const Checkpoint& checkpoint, Disk::Done done);
  // Only while no checkpoint is needed.
  void write(const Update& update, Disk::Done done);

  // Gives what has been synced. If the file does not hold that, it gives none, and a checkpoint is needed.
  void read_back(std::function<void(std::optional<Bytes>)> done);

 private:
  // A draft is made from the file as it was. The first update after that adds the tail, and puts it in place.
  struct Compaction {
    std::uint64_t rewrites = 0;  // A checkpoint makes the draft useless.
    std::string tail;
    std::optional<std::size_t> draft_size;  // Once it is synced.
  };

  // Marks a write as under way until the result is called.
  Disk::Done begin_write(std::size_t size, Disk::Done done);
  // Gives what to call once the draft has all `size` bytes.
  Disk::Done begin_replacement(const char* draft, std::size_t size, Disk::Done done);
  void begin_compaction();
  void write_draft(const Result<Bytes>& draft);

  Scheduler& scheduler_;
  Disk& disk_;
  JournalHeader header_;
  metrics::Counter& checkpoints_;
  metrics::Counter& damage_;
  bool busy_ = false;
  bool appendable_ = false;
  std::size_t size_ = 0;  // Of what is synced.
  std::size_t compact_size_ = 0;
  std::size_t compact_at_ = 0;
  std::uint64_t rewrites_ = 0;  // Begun so far.
  std::optional<Compaction> compaction_;
};

}  // namespace tidewave::origin
