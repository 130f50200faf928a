// Channels' settings as JSON, as the origins take them over HTTP and store them.
//
// Setting by setting, [channels.NAME] in the file wins over what is stored, and that over [channels].
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/cluster.h"
#include "timeline/stored_settings.h"

namespace tidewave::config {

// Whether some origin has `api_key_sha256`.
bool has_channel_api(const Cluster& cluster);

// Only the channels' tables of `cluster`, with `stored` added.
Cluster channel_tables(const Cluster& cluster, const timeline::StoredSettings& stored = {});

// `values` with the members of a JSON object put in. A null takes that setting out.
Result<Values> patched(Values values, std::string_view json_text);
// Empty if the channel has none.
Values stored_values(const timeline::StoredSettings& stored, std::string_view channel);
nlohmann::json values_json(const Values& values);

// Checks `values` as if they stood in the channel's table.
Result<> check_stored_values(const Cluster& cluster, const std::string& channel, const Values& values);
// Fails if this release cannot read what is stored for the channel, or with this file it would guard nothing.
Result<> check_says_who_may_watch(const Cluster& cluster, const std::string& channel,
                                  std::string_view json_text);
// Every setting of the channel, as it is with `stored`.
nlohmann::json effective_json(const Cluster& cluster, const std::string& channel, const Values& stored);

// The OpenAPI description of what a backend can ask of an origin.
std::string openapi_text();

}  // namespace tidewave::config
