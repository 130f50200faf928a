// Whether the stream can do without a node, by what the nodes say of themselves. Does no I/O.
#pragma once

#include <span>

#include "base/admin_messages.h"
#include "config/cluster.h"

namespace tidewave::ops {

using Reports = std::span<const Result<NodeReport>>;

inline constexpr std::string_view kLacksCopies = "still lacks copies of segments";

// Ready, and for an origin with no copy missing.
Result<> is_healthy(const Result<NodeReport>& report);

// `reports` are those of the three `origins`. The other two must be whole and able to publish together, or
// else be held up by nothing but `spared`, while it publishes with neither. While one of them is set aside,
// nothing may publish, and the other must be whole.
Result<> can_spare_origin(const config::NodeList& origins, Reports reports, const config::NodeConfig& spared);

// Whether one of the others is lost and set aside, and `spared` could start from the second alone.
bool restart_pauses_publishing(const config::NodeList& origins, Reports reports,
                               const config::NodeConfig& spared);

// That, or else as can_spare_origin(), and if it is ready it must reach both others, or it would wait for one
// after its start.
Result<> can_restart_origin(const config::NodeList& origins, Reports reports,
                            const config::NodeConfig& spared);

using OriginRule = decltype(&can_spare_origin);

// `reports` are those of `tier`. Fails if `leaving` has the last of them that is ready and in service.
Result<> can_spare(const config::NodeList& tier, Reports reports, const config::NodeList& leaving);

}  // namespace tidewave::ops
