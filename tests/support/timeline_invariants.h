// What must hold between two states of one log. Nodes do not assert it, as an assertion that fails on a
// committed entry would stop all of them at once, and again at each start.
#pragma once

#include <fmt/core.h>

#include "base/codec.h"
#include "timeline/edit.h"

namespace tidewave::timeline {

// `before` is empty if the track is new. Its new slots were added after the position `since`.
inline Result<> check_track(const Track& before, const Track& after, Position since, const State& state) {
  if (after.first < before.first || after.next < before.next) return fail("its numbers have fallen");
  for (Number number = after.first; number < after.next; ++number) {
    const Slot& slot = after.at(number);
    if (before.has(number)) {
      if (&slot != &before.at(number) && codec::encode(slot) != codec::encode(before.at(number)))
        return fail("slot {} has changed", number);
      continue;
    }
    if (slot.position <= since || slot.position > state.position() || slot.added > state.clock())
      return fail("slot {} was not added in between", number);
    if (number == after.first) continue;
    const Slot& last = after.at(number - 1);
    if (slot.position < last.position || slot.added < last.added)
      return fail("slot {} is older than the one before it", number);
    if (slot.placement.discontinuity_sequence !=
        last.placement.discontinuity_sequence + (slot.breaks ? 1 : 0))
      return fail("slot {} miscounts the discontinuities", number);
  }
  return {};
}

inline Result<> check_event(const Event& before, const Event& after, Position since, const State& state) {
  if (before.ended && after.ended != before.ended) return fail("its end has changed");
  if (before.master && (!after.master || after.offered_at != before.offered_at))
    return fail("its first master has changed");
  if (after.tracks.size() < before.tracks.size()) return fail("it has lost a track");
  if (after.policy.target_duration < before.policy.target_duration ||
      after.policy.retention < before.policy.retention ||
      after.policy.rewind_window < before.policy.rewind_window)
    return fail("its policy has shrunk");
  const Track none;
  for (TrackId id = 0; std::size_t{id} < after.tracks.size(); ++id) {
    const bool is_new = id >= before.tracks.size();
    const Track& was = is_new ? none : *before.tracks[id];
    const Track& is = *after.tracks[id];
    if (!is_new && after.oldest_number(id) < before.oldest_number(id))
      return fail("track {} has regained what had expired", id);
    if (&is == &was) continue;
    if (!well_formed(is, after.tracks.size())) return fail("track {} contradicts itself", id);
    if (before.ended && is.next != was.next) return fail("track {} has grown after the end", id);
    if (was.first < was.next && is.first == is.next) return fail("track {} has been emptied", id);
    if (const Result<> kept = check_track(was, is, since, state); !kept)
      return fail("track {}: {}", id, kept.error().message);
  }
  return {};
}

// Any number of entries may lie between the two, but no restatement of level 0, which rewrites slots.
inline Result<> check_invariants(const State& before, const State& after) {
  if (after.clock() < before.clock() || after.level() < before.level())
    return fail("the stream clock or the level has fallen");
  for (const auto& [name, channel] : after.channels()) {
    if (channel.get() == before.channel(name)) continue;
    for (const auto& event : channel->events) {
      const Event* was = before.event(name, event->id);
      if (was == nullptr && event->id <= before.position())
        return fail("event {} of {} has come back", event->id, name);
      if (!event->ended && event != channel->events.back())
        return fail("event {} of {} was followed before its end", event->id, name);
      if (const Result<> kept =
              check_event(was != nullptr ? *was : Event(), *event, before.position(), after);
          !kept)
        return fail("event {} of {}: {}", event->id, name, kept.error().message);
    }
  }
  return {};
}

}  // namespace tidewave::timeline
