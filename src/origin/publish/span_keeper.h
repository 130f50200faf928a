// Has the log say for how long each channel's sessions and leases can last. So revocations outlast the
// former, and commands count with the latter, even after the settings have been lowered. Only the leader
// acts.
#pragma once

#include "ingest/access/revocation_api.h"
#include "origin/consensus/replica.h"

namespace tidewave::origin {

class SpanKeeper {
 public:
  SpanKeeper(Scheduler& scheduler, const CommittedLog& log, Replica& replica,
             const ingest::RevocationRules& rules)
      : scheduler_(scheduler), log_(log), replica_(replica), rules_(rules) {
    follow_rules();
  }

  // Call whenever they have changed.
  void follow_rules() { tick_after(0s); }

 private:
  void tick_after(Duration pause);
  void tick();

  Scheduler& scheduler_;
  const CommittedLog& log_;
  Replica& replica_;
  const ingest::RevocationRules& rules_;
  Handle tick_;
};

}  // namespace tidewave::origin
