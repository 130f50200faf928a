// Reads and commits the editions in the origins' log. See config/editions.h.
#pragma once

#include "config/editions.h"
#include "ops/control/orders.h"

namespace tidewave::ops {

// As they are now, which needs a quorum. Before the first, `previous_text` is the file that an origin runs
// on.
Result<timeline::Editions> read_editions(Orders& orders);
// The cluster.toml that is in force, by those.
std::string_view text_in_force(const timeline::Editions& editions);

// Whether this folder has made the edition that is in force.
bool made_the_last(const config::Cluster& cluster, const timeline::Editions& editions);
// The files of secrets/ in that edition, as far as this folder's keys open them.
config::ParcelFiles secrets_in_force(const config::Cluster& cluster, const timeline::Editions& editions);
// Whether that edition has another HTTPS certificate than this folder.
bool has_other_certificate(const config::Cluster& cluster, const timeline::Editions& editions);
// Fails if this folder's keys or certificate might be older than those in force.
Result<> has_newest_secrets(const config::Cluster& cluster, const timeline::Editions& editions);

// Fails with an origin's objection to this cluster.toml and the folder's keys. See config/judge.h.
Result<> fits_the_log(Orders& orders, const config::Cluster& cluster, bool reinstates = false);
// Fails if the log has settings or keys from another folder, which this one's would undo.
Result<> undoes_nothing_unseen(const config::Cluster& cluster, const timeline::Editions& editions);
// Fails for what no option excuses.
Result<> can_commit(const config::Cluster& cluster, const timeline::Editions& editions);
// Commits this folder's files, unless the log has changed since it had `editions`. Gives their number.
// `reinstates` is as in config/keys.h.
Result<std::uint64_t> commit_edition(Orders& orders, const config::Cluster& cluster,
                                     const timeline::Editions& editions, bool reinstates = false);

// Commits this folder's files if the log has none, and an origin runs on them. Gives what the log has then.
Result<timeline::Editions> commit_running_edition(Orders& orders, const config::Cluster& cluster);

// Joined edges get their cluster.toml from the log alone. This gives it the one in force, if it has none.
Result<> commit_first_edition(Orders& orders, const config::Cluster& cluster);
// This gives it the folder's, once a shield runs on that.
Result<> commit_reloaded_edition(Orders& orders, const config::Cluster& cluster);

}  // namespace tidewave::ops
