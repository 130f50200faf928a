// What a redirect needs to know of the request that it answers.
#pragma once

#include <string>

#include "base/ip.h"
#include "edge/auth/grant.h"

namespace tidewave::edge {

// The scheme and host by which a viewer reached this node, from which a redirect's URL is built.
struct Approach {
  bool secure = false;
  std::string host;     // As in its Host header, without the port. Empty if that is no plain name.
  bool direct = false;  // Nothing shows that a proxy or NAT stands between.
  IpAddress client;
  bool via_proxy = false;  // A trusted one.
};

// A playing viewer's request.
struct Visit {
  std::string target;  // Path and query, without the hops, and ready for them.
  Approach approach;
  Hops hops;
};

}  // namespace tidewave::edge
