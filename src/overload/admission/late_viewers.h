// Counts the viewers whose last segment was late, on an edge that has too few to judge its link by.
//
// The origins add these up over the site. Does no I/O and reads no clock.
#pragma once

#include <map>

#include "overload/lowering/report.h"
#include "overload/signals.h"

namespace tidewave::overload {

class LateViewers {
 public:
  void add(const std::vector<Delivery>& deliveries, Instant now);
  // Call every tick. Counts none unless they are half of the edge's viewers. While some subscriber has no
  // late session, each of the others counts once, as it may have a slow link of its own.
  FewLate count(double viewers, Instant now);

 private:
  struct Last : Delivery {
    Instant at;
  };

  std::map<std::uint64_t, Last> sessions_;
  bool are_few_ = true;
};

}  // namespace tidewave::overload
