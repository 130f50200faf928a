// Raises a running cluster's level. See docs/upgrading.md.
#pragma once

#include "base/level.h"
#include "ops/control/orders.h"

namespace tidewave::ops {

struct UpgradeOptions {
  // Turns on the new level's features. There is no figure to measure. Off, so that it only says how far the
  // upgrade has come, as the old program cannot run afterwards. Turn it on once the new program has proved
  // itself. This and the next are in journal/rolling-upgrades.md.
  bool finishes = false;
  // These need not answer, so that a host that is down does not hold up the rest. Empty, as one that returns
  // on the old program serves nobody. Name hosts that will get the new program before they start.
  NodeList left_behind;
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
