// Raises a running cluster's level. See docs/upgrading.md.
#pragma once

#include "base/level.h"
#include "ops/orders.h"

namespace tidewave::ops {

struct UpgradeOptions {
  bool finishes = false;  // Otherwise it only says how far the upgrade has come.
  NodeList left_behind;   // These need not answer.
};

// `cluster` must list the edges that have joined. Changes nothing unless every node speaks this program's
// level.
Result<> upgrade(Orders& orders, const config::Cluster& cluster, const UpgradeOptions& options);

// As the origins report it. Zero if none does.
Level level_of(Orders& orders, const config::Cluster& cluster);

// Nodes start on the settings that were applied or stored, whatever the operator's file says now. Fails if
// they would be restarted on this program, from another, and it cannot read those.
Result<> can_take_over_settings(Orders& orders, const config::Cluster& cluster);

// A cluster with no entry takes the level of the origin that makes its first. So before programs of two
// levels run together, this commits the lower one.
Result<> fix_first_level(Orders& orders, const config::Cluster& cluster);

}  // namespace tidewave::ops
