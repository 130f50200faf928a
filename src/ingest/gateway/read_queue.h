// Reads long playlists off the loop, one at a time, and shares that thread between channels by bytes.
//
// Each channel's reads end in the order in which they were added. A channel that has had nothing waiting goes
// ahead of the others' backlogs. Belongs to one event loop.
#pragma once

#include <map>
#include <string>

#include "base/ports.h"

namespace tidewave::ingest {

class ReadQueue {
 public:
  explicit ReadQueue(Scheduler& scheduler) : scheduler_(scheduler) {}

  // A short playlist is read at once, unless it would overtake one of its own channel.
  void add(const std::string& channel, std::size_t bytes, Scheduler::Work read);

 private:
  struct Read {
    std::string channel;
    std::size_t bytes = 0;
    Scheduler::Work work;
  };

  void start_next();

  Scheduler& scheduler_;
  // Fair queueing: reads go in the order in which they would end if every channel had a thread of its own.
  // These marks count bytes.
  std::multimap<std::uint64_t, Read> waiting_;
  std::map<std::string, std::uint64_t> last_marks_;  // Of the channels with reads that have not ended.
  std::uint64_t progress_ = 0;
  bool busy_ = false;
};

}  // namespace tidewave::ingest
