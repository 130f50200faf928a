// tidewave apply: puts the operator's files in force on every node, by way of the origins' log. These block,
// and print their progress.
#pragma once

#include <cstdint>
#include <string>

#include "config/cluster.h"
#include "ops/control/orders.h"

namespace tidewave::ops {

struct ApplyOptions {
  // Goes on though nodes would refuse the file, so that one node cannot keep a change from the rest. Off, as
  // those nodes then stay on their old settings. Turn it on when a stolen or broken host objects. See
  // journal/bugs/applying-under-faults.md.
  bool partly = false;
  // Goes on though that undoes what another folder has applied. Off, as that change would be lost unseen.
  // Turn it on once `--diff` has shown that it may go, or if that folder is lost. See
  // journal/applying-settings.md. In the folder that applied last, it lets a hand-written key come back.
  bool overwrite = false;
};

// `cluster` is the `folder`'s file, or one that takes its place once it has passed the checks.
// Fails, after the commit, if a node that may be running does not confirm it.
Result<> apply(const config::Cluster& folder, const config::Cluster& cluster, const ApplyOptions& options);
// The last step of that: waits for `nodes` to take edition `number`, and to serve the chain whose checksum is
// `certificate`, if one is given.
Result<> report_spread(Orders& orders, const config::Cluster& cluster, const NodeList& nodes,
                       std::uint64_t number, const std::string& certificate = "");
// Prints what `apply` would change, and changes nothing.
Result<> show_changes(const config::Cluster& cluster);
// Gives the cluster.toml from before the last change, unless putting it back would lose something.
Result<config::Cluster> previous_file(const config::Cluster& cluster);

}  // namespace tidewave::ops
