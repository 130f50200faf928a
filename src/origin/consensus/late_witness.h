// Origins that all start, and hear no shield, rename the history so that they can take uploads. That ends
// sessions only when a shield is given the new name. So shields wait a moment longer, and if one has outlived
// the origins and vouches for their folders, the history gets its old name back.
//
// The log says whether the name is final. This only weighs the shields' calls, with no I/O and no clock.
#pragma once

#include <optional>

#include "timeline/state.h"

namespace tidewave::origin {

// For a shield that has not called yet.
constexpr Duration kWaitForWitness = 3s;

class LateWitness {
 public:
  // A shield has called. The one that knows most holds the timeline up to `position`.
  void hear_shield(timeline::Position position, const Digest& chain, Instant now);

  // What a provisional name should become. None if it is final, or it is too early to tell.
  std::optional<timeline::HistoryId> final_name(const timeline::State& state, bool has_heard_all,
                                                Instant now) const;

 private:
  std::optional<Instant> first_call_;
  timeline::Position position_ = 0;
  Digest chain_;
};

}  // namespace tidewave::origin
