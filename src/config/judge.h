// Judges a cluster.toml against what the origins' log holds. See journal/rules-in-force.md.
#pragma once

#include "config/keys.h"
#include "timeline/state.h"

namespace tidewave::config {

// Fails if `next` has a setting of a later level, or if edges would refuse it, or close a channel under it.
// A fault that the log's file or `running` already has passes, so that it holds up no other change.
// With an empty state, it judges only what needs no log.
Result<> judge_file(const Cluster& next, const timeline::State& state = {}, const Cluster* running = nullptr);

// Also fails if it revives a key. Gives the marks of those that it withdraws. See config/keys.h.
Result<std::string> judge_change(const KeysOfEdition& next, const timeline::State& state,
                                 const Cluster& running, bool reinstates);

// Judges the edition likewise, and completes the change. That takes effect only while the state's edition is
// the last.
Result<timeline::PutEdition> judge_edition(timeline::PutEdition change, const timeline::State& state,
                                           const Cluster& running, bool reinstates);

}  // namespace tidewave::config
