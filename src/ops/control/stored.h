// Reads what the origins store about a cluster, beside what its file says.
#pragma once

#include "ops/status/survey.h"
#include "timeline/membership.h"
#include "timeline/stored_settings.h"

namespace tidewave::ops {

// Both ask the origin that is furthest ahead, and only if it has reported that it keeps such things.
// `reports` has one for each of `nodes`, which may be of any role. With no origin answering they give
// nothing. In place of an invitation's `files` there is their SHA-256, in hex, and a former edge's
// `left_at` counts from the newest entry, so it is not above zero.
Result<timeline::Membership> read_membership(AdminClient& client, AdminClient::Nodes nodes,
                                             std::span<const Result<NodeReport>> reports);
Result<timeline::StoredSettings> read_stored_settings(AdminClient& client, AdminClient::Nodes nodes,
                                                      std::span<const Result<NodeReport>> reports);

// `cluster` with the joined edges and the stored settings that the origins tell of. Do not save it.
config::Cluster as_running(const config::Cluster& cluster);
config::Cluster as_running(config::Cluster cluster, AdminClient& client, AdminClient::Nodes origins);

}  // namespace tidewave::ops
