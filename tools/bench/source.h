// The live stream behind the edge under test: a packager on a thread of its own, and for a peer its origin
// too.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/fleet.h"
#include "base/result.h"

namespace tidewave::bench {

inline constexpr const char* kChannel = "bench";

class Source {
 public:
  // Pushes to Tidewave's origins.
  static std::unique_ptr<Source> push_to(std::vector<Address> origins, const std::string& token,
                                         double byte_scale);
  // Serves the stream itself, as a plain HLS origin on this port of 127.0.0.1.
  static Result<std::unique_ptr<Source>> serve_on(std::uint16_t port, double byte_scale);

  virtual ~Source() = default;
};

}  // namespace tidewave::bench
