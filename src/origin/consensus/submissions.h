// This origin's facts that no committed entry has answered yet. They are offered to whoever leads, again and
// again, so a change of leader loses none.
//
// Invariant: each callback runs exactly once, and no fact is decided twice or offered after its deadline.
#pragma once

#include <deque>
#include <functional>

#include "base/ports.h"
#include "origin/consensus/messages.h"

namespace tidewave::origin {

class Submissions {
 public:
  using Done = std::function<void(Result<ingest::IngestResult>)>;

  static constexpr Duration kDeadline = 3s;

  explicit Submissions(Scheduler& scheduler) : scheduler_(scheduler) {}

  void add(const std::optional<ingest::IngestRequest>& fact, Done done);
  // The oldest, as many as one entry should answer.
  std::vector<Submission> batch() const;
  void answer(const Receipt& receipt);
  void expire();
  // Fails them all, when their receipts may have been skipped. Offered again, one could be decided twice.
  void give_up();

  // From submission to commit, for the last one answered.
  Duration last_delay() const { return last_delay_; }

 private:
  struct Waiting {
    Submission submission;
    Instant since;
    Done done;
  };

  void finish(Done done, Result<ingest::IngestResult> result);

  Scheduler& scheduler_;
  std::deque<Waiting> waiting_;  // By serial.
  std::uint64_t last_serial_ = 0;
  Duration last_delay_{};
};

}  // namespace tidewave::origin
