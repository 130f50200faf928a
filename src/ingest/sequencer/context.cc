#include "ingest/sequencer/context.h"

#include <algorithm>

#include "ingest/sequencer/masters.h"

namespace tidewave::ingest::sequencer {

bool is_subtitles(const timeline::Track& slots) {
  const Slot& newest = slots.newest();
  const auto& decoding = newest.tracks_decoding();
  return newest.object.format == timeline::Format::kVtt ||
         (decoding && !decoding->streams.empty() &&
          decoding->streams.front().kind == media::Kind::kSubtitles);
}

const timeline::Event* Context::event() const {
  const timeline::Event* last = output.last_event();
  return last == nullptr || last->ended ? nullptr : last;
}

const Role& Context::role(RunId run, std::string_view path) const {
  static const Role kNone;
  const auto [roles, is_new] = roles_.try_emplace(run);
  if (is_new) {
    roles->second = roles_of(state, state.runs.at(run));
    // Sessions still play a variant that the run has dropped.
    for (const auto& [other, track] : program.tracks) {
      if (feed(run, other) == nullptr)
        roles->second.emplace(other, Role{false, track.ladder, track.bandwidth});
    }
  }
  const Role* role = find(roles->second, path);
  return role == nullptr ? kNone : *role;
}

Period* Context::period(std::uint64_t id) const {
  std::vector<Period>& periods = program.periods;
  const bool is_kept = !periods.empty() && periods.front().id <= id && id <= periods.back().id;
  return is_kept ? &periods[id - periods.front().id] : nullptr;
}

Duration Context::live_edge(bool only_main) const {
  const Period& last = program.periods.back();
  Duration edge = last.start;
  std::optional<Duration> media_edge;
  for (const auto& [path, track] : program.tracks) {
    const Slot& newest = slots(track).newest();
    if (newest.placement.discontinuity_sequence != last.id || (only_main && !role(last.run, path).is_main))
      continue;
    edge = std::max(edge, end_of(newest));
    if (!is_subtitles(slots(track))) media_edge = std::max(media_edge.value_or(last.start), end_of(newest));
  }
  return media_edge && *media_edge + kLongestAwaited < edge ? *media_edge : edge;
}

bool Context::is_last_period_empty() const {
  return std::ranges::none_of(program.tracks, [&](const auto& each) {
    return slots(each.second).newest().placement.discontinuity_sequence == program.periods.back().id;
  });
}

bool Context::begin_period(RunId run, Period::Cause cause, Duration start, Duration last_end) {
  std::vector<Period>& periods = program.periods;
  Period next{.run = run, .cause = cause, .start = start, .opened = now()};
  if (!periods.empty() && is_last_period_empty()) {
    const Period& last = periods.back();
    if (last.run == run && start <= last.start) return false;
    next.id = last.id;
    if (last.run == run) next.cause = last.cause;
    periods.pop_back();
  } else if (!periods.empty()) {
    periods.back().end = last_end;
    next.id = periods.back().id + 1;
  }
  periods.push_back(next);
  return true;
}

}  // namespace tidewave::ingest::sequencer
