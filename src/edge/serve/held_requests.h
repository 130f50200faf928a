// The requests of one loop that cannot be answered yet. Each says what it waits for, and costs nothing until
// that happens.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/ports.h"
#include "edge/serve/pending_request.h"

namespace tidewave::edge {

// A request is woken once, by whichever of these comes first.
struct Wake {
  // The address of what it waits on, such as a playlist. That must stay there while anything waits.
  using Key = const void*;

  Key key = nullptr;
  Instant mark = Instant::max();   // A freshness mark of this time or later.
  Instant proof = Instant::max();  // Likewise, but proven by order.
  Instant deadline = Instant::max();
};

class HeldRequests {
 public:
  using Retry = std::function<void(PendingRequest&)>;

  HeldRequests(Scheduler& loop, Retry retry);
  ~HeldRequests();

  void add(ParkedRequest request, const Wake& wake);

  // These call nothing back. The requests are tried in the loop's next turn, or by retry_woken().
  void wake(Wake::Key key);
  void wake_for_mark(Instant mark);
  void wake_for_proof(Instant proven);
  void wake_all();
  // Playing viewers go before newcomers. Those who waited for the same thing keep their order.
  void retry_woken();

  // Now and then forgets the requests whose clients have left. Until then has() and size() count them.
  void tick(Instant now);
  bool has(Wake::Key key) const;
  std::size_t size() const;

 private:
  struct Table;

  template <class Index>
  void wake_range(Index& index, Index::iterator first, Index::iterator last);
  void set_timer(Instant due);
  void forget_abandoned();

  Scheduler& loop_;
  Retry retry_;
  std::unique_ptr<Table> table_;
  std::vector<ParkedRequest> woken_;
  Handle timer_;
  Instant timer_due_ = Instant::max();
  Instant swept_at_;
  std::size_t size_when_swept_ = 0;
};

}  // namespace tidewave::edge
