// The parts of an MPD that are translated from HLS tags.
#pragma once

#include "timeline/periods.h"

namespace tidewave::manifest {

// For an attribute or an element. What XML cannot hold, such as broken UTF-8, is left out.
std::string xml_text(std::string_view text);

// ContentProtection elements, a line each. They never hold a key, or the URI of one. `key_id` is the init
// segment's, which serves if no key states its own.
std::string content_protection(const std::vector<timeline::Key>& keys, std::string_view key_id = "");

// EventStream elements for the period's ad markers.
std::string event_streams(const timeline::Event& event, const timeline::DashPeriod& period);

}  // namespace tidewave::manifest
