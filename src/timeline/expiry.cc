#include "timeline/expiry.h"

#include <algorithm>
#include <limits>

namespace tidewave::timeline {
namespace {

// Edges list a version a little after its entry was stamped, and the packager's reply comes later too.
constexpr Duration kSlack = 10s;

// The least stream time that is sure to cover the retention, though a proposer's clock may run fast.
Duration retention(const Policy& policy) {
  return policy.retention * 11 / 10 + kSlack;
}

// How long a segment stays after it left the longest playlist.
Duration grace(const Policy& policy) {
  return policy.listed_span(true) + 2 * std::chrono::seconds(policy.target_duration) + kSlack;
}

// The first number that some track had not reached by `time`.
Number reached_by(const Event& event, StreamClock time) {
  Number slowest = std::numeric_limits<Number>::max();
  for (const auto& track : event.tracks) {
    Number number = track->first;
    while (number < track->next && track->at(number).added <= time) ++number;
    slowest = std::min(slowest, number);
  }
  return slowest;
}

// No playlist that reaches `next` begins below the result, whichever tracks it takes its entries from.
Number lowest_listed(const Event& event, Number next, Number oldest) {
  Duration span = event.policy.listed_span(true);
  while (next > oldest && span > Duration::zero()) {
    --next;
    Duration shortest = span;
    for (const auto& track : event.tracks) {
      if (track->has(next)) shortest = std::min(shortest, track->at(next).span());
    }
    span -= shortest;
  }
  return next;
}

std::optional<Trim> due_trim(const Event& event, StreamClock clock) {
  if (event.tracks.empty()) return std::nullopt;
  const Number oldest = (*std::ranges::min_element(event.tracks, {}, &Track::first))->first;
  const Number retained = reached_by(event, clock - retention(event.policy));
  const Number first =
      std::min(retained, lowest_listed(event, reached_by(event, clock - grace(event.policy)), oldest));
  return first > oldest ? std::optional(Trim{event.id, first}) : std::nullopt;
}

}  // namespace

std::vector<Change> due_expiry(const State& state, StreamClock clock) {
  std::vector<Change> due;
  for (const auto& [name, channel] : state.channels()) {
    for (const auto& event : channel->events) {
      const Duration afterlife = std::max(retention(event->policy), grace(event->policy));
      if (event->ended && clock - *event->ended >= afterlife) {
        due.push_back({name, ForgetEvent{event->id}});
      } else if (const auto trim = due_trim(*event, clock)) {
        due.push_back({name, *trim});
      }
    }
  }
  return due;
}

}  // namespace tidewave::timeline
