// One viewer of a channel's first variant, which fetches each segment as soon as a blocking reload lists it.
// Starts at once. Belongs to one loop.
#pragma once

#include <map>

#include "net/client/transport.h"

namespace tidewave::fleet {

class Viewer {
 public:
  struct Fetched {
    WallTime at;
    Digest digest;
  };

  Viewer(net::Loop& loop, Address edge, std::string_view channel);

  // By number.
  const std::map<std::uint64_t, Fetched>& fetched() const { return fetched_; }

 private:
  // Tries until it gets a 200 whose body `take` accepts.
  void get(const std::string& target, const std::function<bool(std::string_view)>& take);
  void reload();

  Scheduler& scheduler_;
  net::PooledTransport transport_;
  Address edge_;
  std::string playlist_;
  std::optional<std::uint64_t> next_;
  std::map<std::uint64_t, Fetched> fetched_;
  Handle pending_;
};

}  // namespace tidewave::fleet
