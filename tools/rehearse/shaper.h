// Caps what a port on loopback sends, with the kernel's traffic control, so that a node feels a narrow link
// as it would a real one. Changes only a network namespace that the process has made for itself.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/result.h"

namespace tidewave::rehearse {

class Shaper {
 public:
  // Moves this process into a new namespace that has only loopback. Call before starting any thread.
  static Result<Shaper> in_private_network();

  // A link is known by a port. It carries all that goes to its IPv4 addresses, in host byte order, or if it
  // has none, what the port sends.
  using Links = std::map<std::uint16_t, std::vector<std::uint32_t>>;

  // Begins to count what these links carry. Call once.
  Result<> attach(const Links& links) const;
  Result<std::map<std::uint16_t, double>> bytes_sent() const;
  // In bits a second, by port. Zero lifts the cap.
  Result<> cap(const std::map<std::uint16_t, double>& rates) const;

 private:
  Shaper() = default;
};

}  // namespace tidewave::rehearse
