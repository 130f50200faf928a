// Keeps an origin's votes and committed entries in one file, and compacts it by writing a new one.
//
// Invariant: a write that has succeeded survives a power cut, and one that has not leaves the last state
// readable. One write at a time.
#pragma once

#include <functional>

#include "base/metrics.h"
#include "base/ports.h"
#include "origin/journal_format.h"

namespace tidewave::origin {

class Journal {
 public:
  Journal(Disk& disk, JournalHeader header, metrics::Registry& registry);

  // Writes nothing. Fails if the folder must not be used.
  void load(std::function<void(Result<JournalContent>)> done);

  bool busy() const { return busy_; }
  // True at first, and after a failure or damage.
  bool needs_checkpoint() const { return !appendable_; }
  // Whether the updates outweigh the checkpoint.
  bool worth_compacting() const;

  void write(const Checkpoint& checkpoint, Disk::Done done);
  // Only while no checkpoint is needed.
  void write(const Update& update, Disk::Done done);

  // Reads the file back, and then needs a checkpoint if it is not what was written.
  void scrub();

 private:
  // Marks a write as under way until the result is called.
  Disk::Done begin_write(std::size_t size, Disk::Done done);

  Disk& disk_;
  JournalHeader header_;
  metrics::Counter& checkpoints_;
  metrics::Counter& damage_;
  bool busy_ = false;
  bool appendable_ = false;
  std::size_t checkpoint_size_ = 0;
  std::size_t size_ = 0;        // Of what is synced.
  std::uint64_t rewrites_ = 0;  // Begun so far.
};

}  // namespace tidewave::origin
