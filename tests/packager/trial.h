// Plays a broadcast to three gateways, and records the replies and what viewers are given.
#pragma once

#include <memory>
#include <set>

#include "packager/viewer.h"

namespace tidewave::packager {

// With kExpiry.
inline constexpr Duration kShortRetention = 20s;

// How often the viewer loads every playlist.
inline constexpr Duration kLookEvery = 5s;

struct Reply {
  int status = 0;
  std::string text;
  Duration at{};
};

class Trial {
 public:
  // `findings` gets what needs no knowledge of the broadcast: a decision that never ends, an entry
  // that changes, and a channel that cannot be taken down.
  explicit Trial(const Broadcast& broadcast, Duration look_every = kLookEvery);
  ~Trial();

  const Broadcast& broadcast;
  Findings findings;
  std::vector<Reply> replies;  // One for each request.
  SeenEvents events;
  std::vector<std::string> failures;  // Of decisions.
  std::size_t largest_record = 0;
  // Segments whose bytes were not in the timeline at the first reply about them. Only if ads can expire.
  std::set<const Segment*> unheld;

 private:
  class Player;
  std::unique_ptr<Player> player_;  // Has the bytes that entries point at.
};

}  // namespace tidewave::packager
