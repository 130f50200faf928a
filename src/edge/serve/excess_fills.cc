#include "edge/serve/excess_fills.h"

namespace tidewave::edge {
namespace {

// A player that fills its buffer asks for video and audio at once.
constexpr std::size_t kExcessFillsOfSession = 2;
// However large they are, so that one session cannot hold every place.
constexpr std::size_t kFewestPlaces = 2 * kExcessFillsOfSession;
// Half the time after which a rewind is late. Each quicker fill adds a place, and any other halves those
// added.
constexpr Duration kQuickFill = 500ms;

}  // namespace

void ExcessFills::get(overload::SessionId session, const cache::ObjectRef& ref,
                      cache::SegmentCache::Done done) {
  if (filler_.holds(ref)) return filler_.get(ref, std::move(done));
  Fills& fills = sessions_[session];
  if (!fills.waiting.empty() && waiting_ >= cache::Filler::kMaxQueuedRewinds)
    return done(fail("too many downloads are waiting"), cache::Lookup::kMiss);
  fills.waiting.emplace_back(ref, std::move(done));
  ++waiting_;
  start_waiting();
}

// Half of the places at the uplink are left to players.
bool ExcessFills::has_room() const {
  if (running_ < kFewestPlaces) return true;
  return running_ < kFewestPlaces + added_places_ &&
         filler_.uplink_takes_more_than(2 * running_, 2 * bytes_running_);
}

ExcessFills::Sessions::iterator ExcessFills::next_in_turn() {
  auto session = sessions_.upper_bound(last_turn_);
  for (std::size_t seen = 0; seen < sessions_.size(); ++seen, ++session) {
    if (session == sessions_.end()) session = sessions_.begin();
    if (session->second.running < kExcessFillsOfSession && !session->second.waiting.empty()) return session;
  }
  return sessions_.end();
}

void ExcessFills::start_waiting() {
  if (std::exchange(is_starting_, true)) return;  // A fill may end before get() returns.
  for (auto next = next_in_turn(); next != sessions_.end() && has_room(); next = next_in_turn()) start(next);
  is_starting_ = false;
}

void ExcessFills::start(Sessions::iterator session) {
  last_turn_ = session->first;
  auto next = std::move(session->second.waiting.front());
  const std::uint64_t size = next.first.located.object.size;
  session->second.waiting.pop_front();
  --waiting_;
  ++session->second.running;
  ++running_;
  bytes_running_ += size;
  filler_.get(next.first, [this, session, size, began = scheduler_.now(), done = std::move(next.second)](
                              const Result<VerifiedBody>& body, cache::Lookup lookup) {
    done(body, lookup);
    added_places_ =
        scheduler_.now() - began < kQuickFill ? std::min(added_places_ + 1, running_) : added_places_ / 2;
    --running_;
    bytes_running_ -= size;
    if (--session->second.running == 0 && session->second.waiting.empty()) sessions_.erase(session);
    start_waiting();
  });
}

}  // namespace tidewave::edge
