// The thread behind Scheduler::Lane::kDisk. A disk may hang for ever, so it is left behind if it does not
// end.
#pragma once

#include <memory>
#include <thread>

#include "base/ports.h"

namespace tidewave::net {

class DiskLane {
 public:
  explicit DiskLane(Scheduler& owner);
  DiskLane(const DiskLane&) = delete;
  // Drops the work that has not begun, and waits a second at most for the rest.
  ~DiskLane();

  void add(Scheduler::Work work);

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace tidewave::net
