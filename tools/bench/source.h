// The live stream behind the edge under test: a packager on a thread of its own, and for a peer its origin
// too.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "audience/plan.h"
#include "base/fleet.h"
#include "base/result.h"

namespace tidewave::bench {

inline constexpr const char* kChannel = "bench";

class Source {
 public:
  struct Stream {
    std::vector<audience::Rung> ladder = audience::standard_ladder();
    double byte_scale = 1;
  };

  // Pushes to Tidewave's origins.
  static std::unique_ptr<Source> push_to(std::vector<Address> origins, const std::string& token,
                                         const Stream& stream);
  // Serves the stream itself, as a plain HLS origin on this port of 127.0.0.1.
  static Result<std::unique_ptr<Source>> serve_on(std::uint16_t port, const Stream& stream);

  virtual ~Source() = default;
};

}  // namespace tidewave::bench
