#include "node/order_gate.h"

#include <algorithm>

namespace tidewave::node {

std::int64_t OrderGate::issue_ticket(Instant now) {
  issued_ = std::max(now, issued_ + Duration(1));
  return issued_.time_since_epoch().count();
}

Result<Duration> OrderGate::admit(const SignedOrder& order, Instant now) {
  const Instant issued{Duration(order.ticket)};
  if (order.incarnation != incarnation_ || issued > issued_)
    return fail("the order was meant for an earlier process of this node");
  if (issued <= used_) return fail("this order, or a later one, has been obeyed already");
  const Duration left = std::chrono::milliseconds(order.waits_ms) - (now - issued);
  if (left <= 0s) return fail("the order came after its command had given up");
  used_ = issued;
  return left;
}

}  // namespace tidewave::node
