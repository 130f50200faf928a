#include "ingest/sequencer/ending.h"

#include <algorithm>
#include <map>

#include "ingest/sequencer/date_ranges.h"
#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/masters.h"
#include "ingest/sequencer/sources.h"
#include "ingest/sequencer/tracks.h"

namespace tidewave::ingest::sequencer {
namespace {

bool has_end_marker(const State& state, const Run& run) {
  return std::ranges::any_of(state.feeds.at(run.start.id),
                             [](const auto& each) { return each.second.ended.has_value(); });
}

std::optional<Outlook> outlook_of(const State& state, const Run& run) {
  std::optional<Outlook> outlook;
  for (const auto& [path, feed] : state.feeds.at(run.start.id)) outlook = std::max(outlook, feed.outlook);
  return outlook;
}

// When it last listed a new segment.
StreamClock last_fed(const Feeds& feeds) {
  StreamClock fed = kLongAgo;
  for (const auto& [path, feed] : feeds) fed = std::max(fed, feed.fed);
  return fed;
}

// Of each source, the last run that has sent during the event.
std::map<std::string_view, const Run*> last_runs(const State& state) {
  std::map<std::string_view, const Run*> runs;
  for (const auto& [id, run] : state.runs) {
    if (run.bar == Run::Bar::kOffAir || last_fed(state.feeds.at(id)) < state.program.opened) continue;
    const Run*& last = runs[run.start.source];
    if (last == nullptr || !follows(*last, run)) last = &run;
  }
  return runs;
}

// Until when the run's end marker may be that of a failure, after which it or another source returns.
StreamClock doubted_until(const Context& context, const Run& run) {
  const State& state = context.state;
  StreamClock all_silent = kLongAgo;
  for (const auto& [id, feeds] : state.feeds) all_silent = std::max(all_silent, last_fed(feeds));
  const std::optional<Outlook> own = outlook_of(state, run);
  if (own == Outlook::kMayReturn) return all_silent + kDoubtedEndHold;
  StreamClock until = kLongAgo;
  if (!context.air()->rules.all_sources_end) return until;
  for (const auto& [source, other] : last_runs(state)) {
    if (has_end_marker(state, *other) && outlook_of(state, *other) != Outlook::kMayReturn) continue;
    if (own != Outlook::kFinished) return all_silent + kDoubtedEndHold;
    // A silent source may only be cut off, with its segments waiting in a spool.
    until = std::max(until, last_fed(state.feeds.at(other->start.id)) + kDoubtedEndHold);
  }
  return until;
}

// When the run's own end marker has been held for long enough, if it has one that counts.
std::optional<StreamClock> marker_due(const Context& context, const Run& run) {
  const Feeds& feeds = context.state.feeds.at(run.start.id);
  if (!has_end_marker(context.state, run)) return std::nullopt;
  // When the last period or variant's segment was added. A rendition that only catches up adds nothing.
  StreamClock advanced = kLongAgo;
  const Period& period = context.program.periods.back();
  const Duration edge = context.live_edge(true);
  for (const auto& [path, feed] : context.state.feeds.at(period.run)) {
    if (feed.done && agree(feed.done->end(), edge) && (advanced == kLongAgo || feed.done->made < advanced))
      advanced = feed.done->made;
  }
  if (period.run != run.start.id)
    advanced = std::max(advanced, health_of(context.state, *context.air()).supplied);
  StreamClock came = kNever;
  StreamClock due = advanced + kEndHold;
  Duration target{};
  for (const auto& [path, feed] : feeds) {
    target = std::max(target, std::min(feed.usual, feed.target));
    // A rendition that has not ended keeps the event alive, until it is plain that its marker was lost.
    if (!feed.ended) due = std::max(due, feed.fed + feed.target + kSilence);
    // A segment that was made after a marker overrules it.
    if (feed.ended && advanced <= *feed.ended + std::min<Duration>(feed.target / 2, 1s))
      came = std::min(came, *feed.ended);
  }
  if (came == kNever) return std::nullopt;
  StreamClock resumed = context.program.resumed;
  for (const auto& [id, later] : context.state.runs) {
    if (follows(later, run)) resumed = std::max(resumed, later.heard);
  }
  return std::max({due,
                   std::max(came, period.cause == Period::Cause::kTakeover ? period.opened : came) + kEndHold,
                   resumed + target + kEndHold});
}

// A source whose playlists go on may only have lost a few uploads. One whose files do may only be late with a
// playlist.
StreamClock may_take_over_until(const Context& context, const Run& run) {
  const StreamClock alive = alive_until(context.state, run);
  StreamClock listing = alive;
  StreamClock fed = kLongAgo;
  for (const auto& [path, feed] : context.state.feeds.at(run.start.id)) {
    fed = std::max(fed, feed.fed);
    if (context.role(run.start.id, path).is_main)
      listing = std::max(listing, feed.fed + feed.target + kSilence);
  }
  if (run.uploaded > fed) listing = std::max(listing, run.uploaded + kTimeout);
  return std::min(listing, alive + kLongestAwaited);
}

// As marker_due(), once no other source can take over.
std::optional<StreamClock> end_due(const Context& context, const Run& run) {
  const Run& air = *context.air();
  const bool is_on_air = &run == &air || follows(run, air);
  std::optional<StreamClock> due = marker_due(context, run);
  if (!due || run.bar != Run::Bar::kNone || (!is_on_air && run.start.source == air.start.source))
    return std::nullopt;
  for (const auto& [id, other] : context.state.runs) {
    if (other.start.source == run.start.source) continue;
    due = std::max(*due, may_take_over_until(context, other));
    if (is_on_air) continue;
    // The source on air may only be late, or be a restart that has yet to make its first segment.
    for (const auto& [path, feed] : context.state.feeds.at(id)) due = std::max(*due, feed.fed + kMostLag);
  }
  return due;
}

// With the date ranges that were waiting for a next segment.
timeline::EndEvent end_marker(const Context& context) {
  timeline::EndEvent end;
  for (const auto& [path, track] : context.program.tracks) {
    const InputPlaylist* feed = context.feed(context.program.air, path);
    if (feed == nullptr) continue;
    for (const timeline::Marker& marker : feed->carried) {
      if (marker.until) end.date_ranges[track.id].push_back(marker);
    }
  }
  for (auto& [id, ranges] : end.date_ranges) reconcile_date_ranges(*context.event(), ranges);
  return end;
}

}  // namespace

EndMarkers end_markers(const State& state) {
  EndMarkers markers;
  for (const auto& [source, run] : last_runs(state))
    (has_end_marker(state, *run) ? markers.sent : markers.missing).emplace_back(source);
  return markers;
}

void obey_end_marker(Context& context) {
  if (context.event() == nullptr || context.air()->rules.operator_ends) return;
  Run* ender = nullptr;
  StreamClock due = kNever;
  for (auto& [id, run] : context.state.runs) {
    const std::optional<StreamClock> its = end_due(context, run);
    if (!its || !context.output.is_overdue(doubted_until(context, run))) continue;
    if (ender == nullptr || follows(run, *ender) || (*its < due && !follows(*ender, run)))
      std::tie(ender, due) = std::tuple(&run, *its);
  }
  if (ender == nullptr) return;
  // The end has a deadline of its own, so time that the origins have lost is not added.
  if (!context.output.reached(due)) {
    // A leader that restarts knows the clock only from the last record, so a hold is recorded in steps.
    constexpr Duration kHoldStep = 250ms;
    context.output.reached(context.now() + kHoldStep);
    return;
  }
  finish_event(context, "by the packager");
  // What other runs had yet to bring must not begin the next event.
  for (auto& [id, run] : context.state.runs) {
    if (&run != ender && !follows(run, *ender)) run.bar = std::max(run.bar, Run::Bar::kNoNewEvent);
  }
}

void finish_event(Context& context, std::string reason) {
  if (context.event() != nullptr) {
    // An end cannot be put off, so it leaves out what still waits after so many steps.
    constexpr std::size_t kMostSteps = 4096;
    context.is_ending = true;
    context.is_giving_way = false;
    for (std::size_t steps = 0; steps < kMostSteps && step_tracks(context);)
      steps += context.program.tracks.size();
    publish_master(context);
    publish_last_master(context);
    context.is_ending = false;
    context.air()->ended_at = context.live_edge();
    context.output.emit(end_marker(context));
    context.output.notify(Notice::Kind::kEnded, std::move(reason));
  }
  clear_event(context);
}

bool go_on_in_next_event(Context& context) {
  Program& program = context.program;
  std::optional<std::uint64_t> from = std::exchange(context.next_event_from, std::nullopt);
  if (!from && has_left_its_master(context)) from = program.periods.back().id;
  const Period* first = from ? context.period(*from) : nullptr;
  if (first == nullptr || !(context.is_ending || context.output.reached(program.opened + 1ms))) return false;
  const auto is_behind = [&](const auto& each) {
    const Slot& newest = context.slots(each.second).newest();
    const Period& its = *context.period(newest.placement.discontinuity_sequence);
    return its.id + 1 < first->id || (its.id < first->id && end_of(newest) + newest.duration / 2 < its.end);
  };
  if (std::ranges::any_of(program.tracks, is_behind) && !context.reached(first->opened + kTimeout))
    return false;
  publish_last_master(context);
  context.output.emit(timeline::EndEvent{});
  context.output.notify(Notice::Kind::kEnded,
                        "as the encoder on air has other playlists, containers or codecs");
  program.tracks.clear();
  program.periods.erase(program.periods.begin(), program.periods.begin() + (first - program.periods.data()));
  for (Period& period : program.periods) period.id -= from.value_or(0);
  for (auto& [id, feeds] : context.state.feeds) {
    for (auto& [path, feed] : feeds) feed.date_ranges.clear();
  }
  return true;
}

void clear_event(Context& context) {
  Program& program = context.program;
  for (auto& [id, feeds] : context.state.feeds) {
    const bool stood_by = context.state.runs.at(id).start.source != program.air_source;
    for (auto& [path, feed] : feeds) {
      while (!feed.pending.empty()) pop_entry(feed, stood_by ? Fate::kStandingBy : Fate::kPassed, false);
      feed.carried.clear();
      feed.date_ranges.clear();
      feed.ended.reset();
      feed.outlook.reset();
    }
  }
  program.periods.clear();
  program.tracks.clear();
  program.wanted.reset();
  program.offered.reset();
}

}  // namespace tidewave::ingest::sequencer
