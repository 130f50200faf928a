// Origins that all start, and hear no shield, rename the history so that they can take uploads. That ends
// sessions only when a shield is given the new name. So shields wait a moment longer, and if one has outlived
// the origins and vouches for their folders, the history gets its old name back.
//
// Nothing of this is stored: whatever goes wrong, the new name stays. Does no I/O and reads no clock.
#pragma once

#include <optional>

#include "timeline/state.h"

namespace tidewave::origin {

// For a shield that has not called yet.
constexpr Duration kWaitForWitness = 3s;

class LateWitness {
 public:
  // The origins' doubt has renamed the history that ended with `before`.
  void renamed(const timeline::State& before);
  // A shield has called. The one that knows most holds the timeline up to `position`.
  void hear_shield(timeline::Position position, const Digest& chain, bool has_heard_all, Instant now);
  // Another origin has heard a shield that vouches.
  void hear_of_one() { has_come_ = true; }
  // Another origin, whose log ends at `position`, waits for none.
  void hear_none_awaited(timeline::Position position);
  void tick(Instant now);
  // The present name is final.
  void stop() { former_.reset(); }

  bool is_awaited() const { return former_.has_value(); }
  // None until a witness has come.
  std::optional<timeline::HistoryId> name_to_resume() const;

 private:
  struct Former {
    timeline::HistoryId name = 0;
    timeline::Position position = 0;
    Digest chain;
  };

  std::optional<Former> former_;
  std::optional<Instant> first_call_;
  bool has_come_ = false;
};

}  // namespace tidewave::origin
