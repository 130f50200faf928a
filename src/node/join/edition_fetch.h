// An edge or router that was away while its shields were rekeyed signs its calls for their old keys, so they
// give it no timeline. It then asks for the last edition as a host that enrols does. Belongs to the first
// loop.
#pragma once

#include "base/ports.h"
#include "config/cluster.h"
#include "timeline/edition.h"

namespace tidewave::node {

class EditionFetch {
 public:
  struct Ports {
    Scheduler& loop;
    Transport& shields;
    const config::Cluster& in_force;
    const std::string& secret;  // The node's own.
    std::function<bool()> is_ready;
    std::function<void(timeline::SharedEdition)> take;  // It has yet to be verified.
  };

  explicit EditionFetch(Ports ports);

 private:
  void look_after(Duration pause);
  void probe();
  void fetch(const Address& shield);

  Ports ports_;
  std::size_t turn_ = ports_.loop.random();
  Handle next_;  // The call, or the wait before it.
};

}  // namespace tidewave::node
