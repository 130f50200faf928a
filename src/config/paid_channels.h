// What a cluster needs before any of its channels is a paid one. See journal/bugs/paid-channels-were-open.md.
#pragma once

#include "config/cluster.h"

namespace tidewave::config {

// By cluster.toml. The channels' API can make others paid.
bool has_paid_channel(const Cluster& cluster);

// Whether edges close each channel that has no table. They do while some table is paid, and [channels] does
// not set `require_entry`: that table's name may be misspelt.
bool closes_unnamed_channels(const Cluster& cluster);
// Fails if they would close this one.
Result<> check_is_named(const Cluster& cluster, const std::string& channel);

// Fails if viewers could reach a listed edge or router only by plain HTTP. No change of the file can mend one
// that has joined by itself, and that refuses such tokens on its own.
Result<> check_tokens_are_encrypted(const Cluster& cluster);

}  // namespace tidewave::config
