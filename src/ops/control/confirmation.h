// Tells an operator whether an order that shuts viewers out has reached every edge.
#pragma once

#include "ops/control/orders.h"

namespace tidewave::ops {

// Call once an origin has taken the order. Waits a little for the edges, and then names those that may still
// be serving the channel without it, and when their lease ends.
void confirm_at_edges(Orders& orders, const config::Cluster& cluster, const std::string& channel);

}  // namespace tidewave::ops
