// The queues in which a filler's fetches of old segments wait for a place and for memory.
#include <algorithm>
#include <cassert>

#include "cache/fetch/filler.h"

namespace tidewave::cache {
namespace {

// Rewinds under way share the link with the live end, so they may add up to no more than this, plus one.
constexpr std::uint64_t kRewindBytes = 8 << 20;
// The limits on rewinds are granted again for each so much of the round trip, so that distance does not cap
// their rate. This many times at most, as the bytes are held in memory.
constexpr Duration kRewindRoundTrip = 10ms;
constexpr std::size_t kMostRewindShares = 16;
// A player that starts over has 2 s in which to get each segment.
constexpr Duration kRewindIsLateAfter = 1s;
// Replies end on other loops, which tell nobody.
constexpr Duration kBetweenLooksForRoom = 20ms;

}  // namespace

bool Filler::rewinds_are_late() const {
  constexpr std::ptrdiff_t kTooMany = 4;
  return std::ranges::count_if(
             fetches_, [since = context_.scheduler.now() - kRewindIsLateAfter](const auto& one) {
               const Fetch& fetch = one.second;
               return !fetch.ref.live() && fetch.ref.name.format != timeline::Format::kPage &&
                      fetch.began < since;
             }) >= kTooMany;
}

void Filler::queue_rewind(Fetch& fetch) {
  enqueue(fetch, planner_(fetch.ref).queue);
}

// A page is small, and a playlist waits for many.
void Filler::enqueue(Fetch& fetch, Queue queue) {
  fetch.queued = true;
  std::deque<Digest>& waiting = rewinds_[queue].waiting;
  const bool is_page = fetch.ref.name.format == timeline::Format::kPage;
  waiting.insert(is_page ? waiting.begin() : waiting.end(), fetch.ref.digest());
}

std::size_t Filler::queued_rewinds() const {
  std::size_t count = 0;
  for (const auto& [queue, rewinds] : rewinds_) count += rewinds.waiting.size();
  return count;
}

bool Filler::has_rewind_place(Queue queue) const {
  const Rewinds& rewinds = rewinds_.at(queue);
  if (queue == Queue::kDisk || queue == Queue::kSite) return rewinds.bytes_running <= spare_memory_ / 4;
  return uplink_takes_more_than(rewinds.running, rewinds.bytes_running);
}

// On a full link, more would only wait in its queue, ahead of the live end.
bool Filler::uplink_takes_more_than(std::size_t rewinds, std::uint64_t bytes) const {
  const Duration round_trip = std::max(
      {context_.links.usual_round_trip().value_or(0s), context_.origins_distance, context_.regions_distance});
  if (context_.congested(context_.scheduler.now()))
    return rewinds < policy_.rewind_places && bytes < kRewindBytes;
  const std::size_t shares = std::min<std::size_t>(1 + round_trip / kRewindRoundTrip, kMostRewindShares);
  return rewinds < std::max(shares * policy_.rewind_places, policy_.small_rewind_places) &&
         bytes < shares * kRewindBytes;
}

void Filler::start_queued_rewinds() {
  const auto can_start = [this](const auto& each) {
    return !each.second.waiting.empty() && has_rewind_place(each.first);
  };
  for (auto next = std::ranges::find_if(rewinds_, can_start); next != rewinds_.end();
       next = std::ranges::find_if(rewinds_, can_start)) {
    std::deque<Digest>& waiting = next->second.waiting;
    const auto found = fetches_.find(waiting.front());
    const bool still_waits = found != fetches_.end() && found->second.queued;
    if (still_waits && !make_room(found->second.ref.located.object.size)) {
      room_timer_ = context_.scheduler.after(kBetweenLooksForRoom, [this] { start_queued_rewinds(); });
      return;
    }
    waiting.pop_front();
    if (still_waits) take_rewind_place(found->second, next->first);
  }
}

void Filler::take_rewind_place(Fetch& fetch, Queue queue) {
  assert(!fetch.place && !fetch.running);
  if (queue == Queue::kDisk && !disk_->can_read(fetch.ref.digest())) return ask_parents(fetch);
  Rewinds& rewinds = rewinds_.at(queue);
  ++rewinds.running;
  fetch.place_size = fetch.ref.located.object.size;
  rewinds.bytes_running += fetch.place_size;
  fetch.place = queue;
  fetch.room = bodies_.charge(fetch.place_size);
  queue == Queue::kDisk ? read_from_disk(fetch) : start_fetch(fetch);
}

void Filler::leave_rewind_place(Fetch& fetch) {
  const std::optional<Queue> place = std::exchange(fetch.place, std::nullopt);
  if (!place) return;
  Rewinds& rewinds = rewinds_.at(*place);
  assert(rewinds.running > 0 && rewinds.bytes_running >= fetch.place_size);
  --rewinds.running;
  rewinds.bytes_running -= fetch.place_size;
  assert(rewinds.running > 0 || rewinds.bytes_running == 0);
  fetch.room.reset();
}

}  // namespace tidewave::cache
