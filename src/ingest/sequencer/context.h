// What the parts of the sequencer share during one call.
#pragma once

#include "ingest/limits.h"
#include "ingest/sequencer/sequencer.h"

namespace tidewave::ingest::sequencer {

using timeline::Number;
using timeline::Slot;

// Cuts that are this close count as one. Audio is cut at its own frames, up to 65 ms from the video's cut.
inline constexpr Duration kTolerance = 100ms;

inline bool agree(Duration one, Duration other) {
  return std::chrono::abs(one - other) <= kTolerance;
}

inline Duration end_of(const Slot& slot) {
  return slot.placement.start + slot.duration;
}

// A packager may cut subtitles long before their time, so they do not show how far a run has come.
bool is_subtitles(const timeline::Track& slots);

template <class Map, class Key>
auto* find(Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

// What a run's master, or else its media, say of one playlist.
struct Role {
  bool is_main = false;  // A variant, with video if any has it. Only these show whether a run is healthy.
  std::string ladder;    // As in timeline::Variant. Empty: nothing stands in for it.
  std::uint64_t bandwidth = 0;
};
using Roles = std::map<std::string, Role, std::less<>>;

class Context {
 public:
  Context(State& stored, Output& given) : state(stored), program(stored.program), output(given) {}

  StreamClock now() const { return output.now(); }
  bool reached(StreamClock time) const { return is_ending || (time < kNever && output.is_overdue(time)); }

  // The live event, or null. It and its slots are valid until the next emit().
  const timeline::Event* event() const;
  const timeline::Track& slots(const Track& track) const { return *event()->tracks.at(track.id); }
  Run* air() const { return find(state.runs, program.air); }
  InputPlaylist* feed(RunId run, std::string_view path) const { return find(state.feeds.at(run), path); }
  const Role& role(RunId run, std::string_view path) const;

  Period* period(std::uint64_t id) const;
  // How far the tracks have listed the last period: any of them, or only the main ones. Subtitles that
  // are far ahead do not count.
  Duration live_edge(bool only_main = false) const;
  // Whether no track has a slot in the last period yet.
  bool is_last_period_empty() const;
  // Ends the last period, if there is one, at `last_end`. One that is empty is replaced, but within a run
  // only by a later one, so that steps cannot go round in circles. False if nothing changed.
  bool begin_period(RunId run, Period::Cause cause, Duration start, Duration last_end);

  State& state;
  Program& program;
  Output& output;
  bool is_ending = false;      // Nothing is waited for.
  bool is_giving_way = false;  // The run on air lists nothing new, as a better source is about to take over.
  // The first period that the live event cannot hold, if a track has met one.
  std::optional<std::uint64_t> next_event_from;

 private:
  mutable std::map<RunId, Roles> roles_;
};

}  // namespace tidewave::ingest::sequencer
