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
  // Call every tick. Counts none unless they are half of the edge's viewers.
  FewLate count(double viewers, Instant now);

 private:
  struct Late {
    Instant at;
    bool is_starved = false;
  };

  std::map<std::uint64_t, Late> sessions_;
  bool are_few_ = true;
};

}  // namespace tidewave::overload
