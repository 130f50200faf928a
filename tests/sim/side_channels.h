// Many channels beside the match, which all upload at one instant, so that faults meet full queues.
#pragma once

#include <list>

#include "sim/tree.h"

namespace tidewave::sim {

class SideChannels {
 public:
  SideChannels(Tree& tree, std::size_t count);

  // Makes no further segments.
  void stop() { timer_.reset(); }
  // Names a segment that has not been acknowledged, or that no running origin lists. Empty if there is none.
  std::string missing() const;

 private:
  // Sends its segments in order, and moves to the next origin when one fails.
  struct Channel {
    std::string name;
    std::size_t origin = 0;
    int acknowledged = 0;
    Handle pending;
  };

  void make_segments();
  void send(Channel& channel, bool is_playlist);

  Tree& tree_;
  Host& host_;
  std::list<Channel> channels_;
  int made_ = 0;
  Handle timer_;
};

}  // namespace tidewave::sim
