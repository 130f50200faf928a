#include "edge/serve/excess_fills.h"

namespace tidewave::edge {
namespace {

// A player that fills its buffer asks for video and audio at once.
constexpr std::size_t kExcessFillsOfSession = 2;

}  // namespace

void ExcessFills::get(overload::SessionId session, const cache::ObjectRef& ref,
                      cache::SegmentCache::Done done) {
  if (filler_.holds(ref)) return filler_.get(ref, std::move(done));
  Fills& fills = sessions_[session];
  if (!fills.waiting.empty() && waiting_ >= cache::Filler::kMaxQueuedRewinds)
    return done(fail("too many downloads are waiting"), cache::Lookup::kMiss);
  fills.waiting.emplace_back(ref, std::move(done));
  ++waiting_;
  start_waiting(session);
}

void ExcessFills::start_waiting(overload::SessionId session) {
  Fills& fills = sessions_.at(session);
  if (std::exchange(fills.is_starting, true)) return;  // A fill may end before get() returns.
  while (fills.running < kExcessFillsOfSession && !fills.waiting.empty()) {
    auto next = std::move(fills.waiting.front());
    fills.waiting.pop_front();
    --waiting_;
    ++fills.running;
    filler_.get(next.first, [this, session, done = std::move(next.second)](const Result<VerifiedBody>& body,
                                                                           cache::Lookup lookup) {
      done(body, lookup);
      --sessions_.at(session).running;
      start_waiting(session);
    });
  }
  fills.is_starting = false;
  if (fills.running == 0) sessions_.erase(session);
}

}  // namespace tidewave::edge
