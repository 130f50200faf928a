// The address space behind allocate_pages().
//
// Unmapping a block between two others splits their mapping, and the kernel allows a process only 65,530
// mappings by default. So once there are `most_mappings`, such a block only gives up its pages. It stays as a
// hole, which a later block fills, or which is unmapped with its neighbour. Safe on any thread.
#pragma once

#include <cstddef>
#include <map>
#include <mutex>
#include <set>

namespace tidewave {

class PageSpace {
 public:
  explicit PageSpace(std::size_t most_mappings) : most_mappings_(most_mappings) {}

  // Sizes are whole pages. Gives null if there is no memory.
  char* take(std::size_t size);
  void release(char* start, std::size_t size);

 private:
  using Ranges = std::map<char*, char*>;  // The end of each, by its start.

  char* take_from_hole(std::size_t size);
  char* take_from_region(std::size_t size);
  bool renew_region(std::size_t size);
  void give_back(char* start, char* end);
  void add_hole(char* start, char* end);
  void remove_hole(Ranges::iterator hole);

  std::size_t most_mappings_;
  std::mutex mutex_;
  Ranges mappings_;
  Ranges holes_;  // None touches another, or an end of its mapping.
  std::set<std::pair<std::size_t, char*>> holes_by_size_;

  // A region is handed out from its front, so that neighbours share huge pages. It becomes writable only as
  // it is needed, because a limit on the process's data counts all that is writable.
  char* next_ = nullptr;
  char* writable_end_ = nullptr;
  char* region_end_ = nullptr;
};

}  // namespace tidewave
