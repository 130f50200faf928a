// Whether a node's plain port may be taken to lie behind a proxy that ends its viewers' TLS.
#pragma once

#include "edge/settings.h"

namespace tidewave::edge {

// It must have no HTTPS of its own, and either name a proxy or be known to viewers by an HTTPS URL.
bool is_behind_tls_proxy(const Configuration& node);

}  // namespace tidewave::edge
