// Sends each shield a small request in turn, so that a fill finds an open connection.
//
// A new segment sends the whole fleet to one shield at once, which is the worst moment for handshakes. One
// such request is open at a time, so a busy fleet warms up more slowly. Starts at once. Belongs to one loop.
#pragma once

#include <string_view>
#include <vector>

#include "base/ports.h"

namespace tidewave::cache {

// A shield answers a GET with 204.
inline constexpr std::string_view kGreetingPath = "/hello";

class LinkWarmer {
 public:
  LinkWarmer(
      Scheduler& scheduler, Transport& transport, const Fleet& fleet, std::string own_name,
      std::function<bool()> needed = [] { return true; });

  void reconfigure(const Fleet& fleet);

 private:
  void greet_next();
  void rest();

  Scheduler& scheduler_;
  Transport& transport_;
  std::string own_name_;
  std::function<bool()> needed_;
  std::vector<Address> shields_;  // In an order of this node's own.
  std::size_t greeted_ = 0;
  Handle pending_;
};

}  // namespace tidewave::cache
