// Replaces secrets in a running cluster. These block, and print their progress.
//
// A shared secret changes in steps, each safe only once every node has taken the one before. On one machine
// the steps follow each other at once. On many, each call takes one, and the operator copies hosts/ out and
// reloads in between.
#pragma once

#include <string>
#include <vector>

#include "config/cluster.h"

namespace tidewave::ops {

// "session", "entry" and "ingest".
std::vector<std::string> shared_secrets();

// Makes a new key, has every node accept it, and then puts it to use. Older keys are still accepted.
Result<> rotate(const config::Cluster& cluster, const std::string& secret);
// Refuses all keys but the one in use. Without `end_sessions`, an old key of `entry` still proves the
// sessions that it began.
Result<> retire_old_keys(const config::Cluster& cluster, const std::string& secret, bool end_sessions);

// For when the operator's folder has been stolen. No node may be running. Settings and stored data stay.
Result<> replace_all_secrets(const config::Cluster& cluster);

// Gives new keys to these nodes. On many machines that includes the other nodes of their hosts, and the
// hosts' certificates. The old ones stop counting as soon as the others reload. Without `force` it
// refuses if that would stop the stream, or would not shut a thief out.
Result<> rekey(const config::Cluster& cluster, const config::NodeList& nodes, bool force = false);

}  // namespace tidewave::ops
