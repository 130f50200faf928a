// When a process dies, the kernel ends its connections, and players fail over at once. The kernel does not
// know the direct ones. So a small child process waits for the edge to die, and then resets those.
#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "net/direct/broker.h"
#include "net/direct/egress.h"

namespace tidewave::net::direct {

class ResetGuard {
 public:
  // In memory that the child shares.
  struct Entry {
    tcp::Flow flow;
    Route route;
    std::uint32_t next_sequence = 0;
    std::uint16_t next_ip_id = 0;
    bool is_open = false;
  };

  // Forks, so call it before the process has grown. The child holds `links` until it has sent each reset
  // once, as some drivers drop the link when their XDP program goes.
  static Result<std::shared_ptr<ResetGuard>> start(const Broker& broker, const std::vector<int>& links = {});
  ResetGuard() = default;
  ResetGuard(const ResetGuard&) = delete;
  ~ResetGuard();

  // The caller's for good, or null if none is left. Safe on any thread.
  Entry* allocate();

 private:
  struct Table;

  [[noreturn]] void watch(int pipe, Egress& egress, const std::vector<int>& links) const;

  Table* table_ = nullptr;
  Socket lifeline_;  // The writing end of a pipe.
  pid_t child_ = -1;
};

}  // namespace tidewave::net::direct
