// A crash cannot count the session records that it loses. So their number is kept in a small file beside the
// log, for the next process to find. It waits for the disk, and so belongs to the log's own thread.
#pragma once

#include <cstddef>
#include <string>

namespace tidewave::node {

class UnwrittenNote {
 public:
  struct Facts {
    std::string log;
    std::string edge;
    std::size_t records = 0;

    bool operator==(const Facts&) const = default;
  };

  // Gives the number that an earlier process has left, once. Does nothing beside a pipe or a device.
  std::size_t write(const Facts& facts);

 private:
  std::string file_;
};

}  // namespace tidewave::node
