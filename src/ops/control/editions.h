// Reads and commits the editions in the origins' log. See config/editions.h.
#pragma once

#include "ops/control/orders.h"

namespace tidewave::ops {

// As they are now, which needs a quorum. Before the first, `previous_text` is the file that an origin runs
// on.
Result<timeline::Editions> read_editions(Orders& orders);
// The cluster.toml that is in force, by those.
std::string_view text_in_force(const timeline::Editions& editions);

// Fails if the log has settings or keys from another folder, which this one's would undo.
Result<> undoes_nothing_unseen(const config::Cluster& cluster, const timeline::Editions& editions);
// Fails for what no option excuses.
Result<> can_commit(const config::Cluster& cluster, const timeline::Editions& editions);
// Commits this folder's files, unless the log has changed since it had `editions`. Gives their number.
Result<std::uint64_t> commit_edition(Orders& orders, const config::Cluster& cluster,
                                     const timeline::Editions& editions);

// Commits this folder's files if the log has none, and an origin runs on them. Gives what the log has then.
Result<timeline::Editions> commit_running_edition(Orders& orders, const config::Cluster& cluster);

// Joined edges get their cluster.toml from the log alone. This gives it the one in force, if it has none.
Result<> commit_first_edition(Orders& orders, const config::Cluster& cluster);
// This gives it the folder's, once a shield runs on that.
Result<> commit_reloaded_edition(Orders& orders, const config::Cluster& cluster);

}  // namespace tidewave::ops
