// Turns the edges' pressure reports into ceilings in the timeline. Every origin listens, and the leader acts.
#pragma once

#include <span>

#include "origin/replica.h"
#include "overload/governor.h"

namespace tidewave::origin {

class CeilingKeeper {
 public:
  CeilingKeeper(Scheduler& scheduler, const CommittedLog& log, Replica& replica)
      : scheduler_(scheduler), log_(log), replica_(replica) {
    tick();
  }

  void hear(std::span<const overload::Report> reports);

 private:
  void tick();
  void submit_changes();

  Scheduler& scheduler_;
  const CommittedLog& log_;
  Replica& replica_;
  overload::Governor governor_;
  std::size_t unanswered_ = 0;
  Handle tick_;
};

}  // namespace tidewave::origin
