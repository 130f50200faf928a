// Lets an operator's order through at most once, only while its command still waits for the answer, and never
// after an order that was given later. Reads no clock.
#pragma once

#include <string>

#include "base/admin_messages.h"

namespace tidewave::node {

class OrderGate {
 public:
  explicit OrderGate(std::string incarnation) : incarnation_(std::move(incarnation)) {}

  // For a report. Each is higher than the last.
  std::int64_t issue_ticket(Instant now);
  // Gives how much longer the command waits.
  Result<Duration> admit(const SignedOrder& order, Instant now);

 private:
  std::string incarnation_;
  Instant issued_ = Instant::min();
  Instant used_ = Instant::min();
};

}  // namespace tidewave::node
