// The extra requests of a storm. Each goes on a connection of its own, and its reply is read and dropped.
// Viewers share these connections, so that a storm of quick replies needs few descriptors.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "audience/dialer.h"

namespace tidewave::audience {

class Copies {
 public:
  Copies(Scheduler& scheduler, Dialer& dialer, std::function<void()> on_local_failure);
  ~Copies();

  void send(const Address& to, std::string_view target);

 private:
  class Copy;

  Scheduler& scheduler_;
  Dialer& dialer_;
  std::function<void()> on_local_failure_;
  std::list<Copy> in_progress_;
  std::multimap<Address, std::unique_ptr<net::ClientConnection>> idle_;
};

}  // namespace tidewave::audience
