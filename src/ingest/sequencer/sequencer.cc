#include "ingest/sequencer/sequencer.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/sequencer/cues.h"
#include "ingest/sequencer/ending.h"
#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/holes.h"
#include "ingest/sequencer/masters.h"
#include "ingest/sequencer/run_time.h"
#include "ingest/sequencer/sources.h"
#include "ingest/sequencer/tracks.h"

namespace tidewave::ingest::sequencer {
namespace {

// Whether the entry's time lies in a period of its run that has been closed.
const Period* closed_period_of(const Program& program, RunId run, const Pending& pending) {
  const auto has_it = [&](const Period& period) {
    return period.run == run && period.end && pending.start < *period.end - pending.entry.duration / 2;
  };
  const auto found = std::find_if(program.periods.rbegin(), program.periods.rend(), has_it);
  return found == program.periods.rend() ? nullptr : &*found;
}

// Those that no track is in, and that a rendition which lags can no longer join.
void forget_periods(Context& context) {
  std::vector<Period>& periods = context.program.periods;
  std::uint64_t oldest = UINT64_MAX;
  for (const auto& [path, track] : context.program.tracks)
    oldest = std::min(oldest, context.slots(track).newest().placement.discontinuity_sequence);
  // A crash loop must not keep more runs in use than a channel may have.
  constexpr std::size_t kMostSpare = 16;
  while (periods.size() > 1 && periods[0].id < oldest &&
         (periods[1].opened + kMostLag < context.now() || periods.size() > kMostSpare))
    periods.erase(periods.begin());
}

// What was only held up across the end of the run's event must not begin another.
void pass_stragglers(const Program& program, const Run& run, InputPlaylist& feed) {
  while (run.ended_at && !feed.pending.empty()) {
    const Pending& oldest = feed.pending.begin()->second;
    const bool is_old = oldest.start && *oldest.start + oldest.entry.duration / 2 < *run.ended_at;
    if (!is_old && !(feed.ended && program.periods.empty() && !oldest.entry.discontinuity)) return;
    pop_entry(feed, is_closed(program, run) ? Fate::kEnded : Fate::kPassed, false);
  }
}

// Nor must the backlog of another source that began before that end, and is first heard after it. What it
// made after the end is kept, and begins one if it lives on and catches up.
void hold_backlog(const Context& context, Run& run) {
  run.is_held_back = false;
  const timeline::Event* last = context.output.last_event();
  if (last == nullptr || !context.program.periods.empty() || run.start.source == context.program.air_source ||
      run.heard < last->ended)
    return;
  Feeds& feeds = context.state.feeds.at(run.start.id);
  const auto is_late = [](const InputPlaylist& feed, const Pending& pending) {
    return was_in_backlog(feed, pending.spooled, pending.since);
  };
  const auto has_old = [&](const InputPlaylist& feed) {
    return !feed.pending.empty() && feed.pending.begin()->second.spooled < last->ended;
  };
  const auto was_behind = [&](const auto& each) {
    const InputPlaylist& feed = each.second;
    return feed.done || (has_old(feed) && is_late(feed, feed.pending.begin()->second));
  };
  if (std::ranges::none_of(feeds, was_behind)) return;
  run.is_held_back = true;
  for (auto& [path, feed] : feeds) {
    while (has_old(feed))
      pop_entry(feed, is_closed(context.program, run) ? Fate::kEnded : Fate::kPassed, false);
    if (!feed.pending.empty() && !is_late(feed, feed.pending.rbegin()->second)) run.is_held_back = false;
  }
}

// A tag may have been waiting for what another track has just listed. True if one has its place now.
bool place_waiting_tags(const Context& context) {
  if (context.program.periods.empty()) return false;
  bool is_placed = false;
  for (auto& [path, feed] : context.state.feeds.at(context.program.air)) {
    const auto waiting = std::ranges::find_if(
        feed.pending, [](const auto& each) { return each.second.entry.discontinuity && !each.second.start; });
    if (waiting == feed.pending.end()) continue;
    place_entries(context, *context.air(), feed);
    is_placed |= waiting->second.start.has_value();
  }
  return is_placed;
}

// Passes the entries that can no longer be listed, or for which there is no room.
void forget_entries(Context& context, const Run& run) {
  const Program& program = context.program;
  const RunId id = run.start.id;
  Feeds& feeds = context.state.feeds.at(id);
  if (std::ranges::all_of(feeds, [](const auto& each) { return each.second.pending.empty(); })) return;
  // A run that came later with a lower start number may yet go on air.
  const bool is_over =
      is_closed(program, run) || (is_superseded(context.state, run) && (run.turn > 0 || id < program.air));
  const bool stands_by = !program.periods.empty() && run.start.source != program.air_source;
  const Fate fate = is_closed(program, run) ? Fate::kEnded : stands_by ? Fate::kStandingBy : Fate::kPassed;
  // It would take over at the start of its longest segment, which is unknown until all have had time to come.
  Moment spare_until{kLongAgo};
  if (stands_by && run.heard + kLongestAwaited < context.now()) {
    Duration kept = run.rules.locked_encoders ? kMostLag : 0s;
    for (const auto& [path, feed] : feeds) kept = std::max(kept, 2 * feed.promised);
    spare_until = shown_until(context) + -kept;
  }
  for (auto& [path, feed] : feeds) {
    const Track* track = find(program.tracks, path);
    const std::uint64_t at =
        track == nullptr ? 0 : context.slots(*track).newest().placement.discontinuity_sequence;
    std::size_t missing =
        std::ranges::count_if(feed.pending, [](const auto& each) { return !each.second.is_whole(); });
    while (!feed.pending.empty()) {
      const Pending& oldest = feed.pending.begin()->second;
      const Period* period = closed_period_of(program, id, oldest);
      const bool is_awaited = (id == program.air && !is_over) || (period != nullptr && period->id >= at);
      const bool is_spare =
          spare_until.is_before(oldest, oldest.made) ||
          (stands_by && track != nullptr && has_cue_ahead(context, context.slots(*track), oldest));
      const bool is_useless = is_over || !is_spare || oldest.since + 2 * kMostLag < context.now();
      const bool is_crowded =
          feed.pending.size() > kMostAwaited || (!oldest.is_whole() && missing > kMostMissing);
      if (!is_crowded && (is_awaited || !is_useless)) break;
      missing -= oldest.is_whole() ? 0 : 1;
      if (stands_by) backdate_oldest(feed);
      pop_entry(feed, fate, is_awaited);
    }
  }
}

}  // namespace

void Sequencer::begin_run(const RunStart& start) {
  if (state_.runs.contains(start.id)) return;
  Run run{.start = start, .heard = output_.now(), .steady_since = output_.now()};
  if (const Run* before = find(state_.runs, start.continues)) run.bar = before->bar;
  if (start.predates_end) run.bar = Run::Bar::kOffAir;
  run.start.is_one_process |= std::ranges::any_of(state_.runs, [&](const auto& each) {
    const RunStart& other = each.second.start;
    return other.source == start.source && other.label.start && other.label.start < start.label.start;
  });
  state_.runs[start.id] = std::move(run);
  state_.feeds[start.id];
}

void Sequencer::add_listing(RunId run, const std::string& path, const Listing& listing) {
  Feeds& feeds = state_.feeds.at(run);
  if (listing.entries.empty() && !feeds.contains(path)) return;
  // Renditions differ in their target duration, and the event takes that of the one that begins it.
  Rules rules = listing.rules;
  Rules& stored = state_.runs.at(run).rules;
  if (!state_.program.tracks.empty() && !feeds.empty())
    rules.policy.target_duration = stored.policy.target_duration;
  stored = std::move(rules);
  const Context context(state_, output_);
  InputPlaylist& feed = feeds[path];
  if (listing.next() - 1 > newest_sequence(feed)) {
    state_.runs.at(run).sender_has_more = listing.sender_has_more;
    note_lateness(context, state_.runs.at(run), path);
  }
  // The files before it were the ending run's own.
  if (run == state_.program.air && listing.ended && !feed.ended) state_.program.resumed = kLongAgo;
  take_listing(context, feed, listing);
}

void Sequencer::expect_no_more(RunId run, std::string_view path) {
  const Feeds& feeds = state_.feeds.at(run);
  const InputPlaylist* own = find(feeds, path);
  // A copy that lags says nothing of another rendition's later playlist.
  if (own != nullptr &&
      std::ranges::all_of(feeds, [&](const auto& each) { return each.second.fed <= own->fed; }))
    state_.runs.at(run).sender_has_more = false;
}

void Sequencer::add_segment(RunId run, const std::string& path, Sequence sequence, Segment segment) {
  Context context(state_, output_);
  InputPlaylist* feed = context.feed(run, path);
  Pending* pending = feed == nullptr ? nullptr : find(feed->pending, sequence);
  if (pending == nullptr || pending->is_whole()) return;
  if (!segment.decoding.streams.empty()) feed->kind = segment.decoding.streams.front().kind;
  Run& its = state_.runs.at(run);
  if (segment.timing.is_known()) {
    // More than the delay of reordered frames, which every edit list takes out.
    constexpr Duration kUsualEdit = 500ms;
    its.edit_offset = its.edit_offset.value_or(segment.edit_offset);
    feed->is_shifted = std::chrono::abs(segment.edit_offset - *its.edit_offset) > kUsualEdit;
    if (segment.edit_offset > kUsualEdit && !segment.decoding.streams.empty()) {
      segment.decoding.streams.front().ignored_edit =
          media::rescale(segment.edit_offset.count(), Duration::period::den, segment.timing.timescale);
    }
  }
  measure_lone_picture(context, path, *feed, pending->entry.duration, segment);
  if (!take_true_length(state_.feeds.at(run), *feed, sequence, segment))
    output_.notify(Notice::Kind::kLongSample, path);
  pending->segment = std::make_shared<Segment>(std::move(segment));
  pending->since = feed->supplied = context.now();
  // The file was the ending run's own, and not the next one's.
  if (feed->ended && state_.program.resumed == context.now()) state_.program.resumed = kLongAgo;
  adopt_master(context, its.start.label);
}

void Sequencer::add_master(const Label& label, MasterPlaylist playlist, bool vouched) {
  Context context(state_, output_);
  take_master(context, label, std::move(playlist), vouched);
}

void Sequencer::note_upload(std::string_view source) {
  const Feeds* feeds = find(state_.feeds, state_.program.air);
  const auto has_ended = [](const auto& each) { return each.second.ended.has_value(); };
  if (feeds != nullptr && source == state_.program.air_source && std::ranges::any_of(*feeds, has_ended))
    state_.program.resumed = output_.now();
}

void Sequencer::note_sign_of_life(const Label& label) {
  for (auto& [id, run] : state_.runs) {
    if (run.start.label == label) run.uploaded = output_.now();
  }
}

void Sequencer::end_event() {
  abandon_event("by an operator");
  for (auto& [id, run] : state_.runs) run.bar = Run::Bar::kOffAir;
}

void Sequencer::allow() {
  for (auto& [id, run] : state_.runs) run.bar = Run::Bar::kNone;
}

void Sequencer::take_down() {
  Context context(state_, output_);
  output_.emit(timeline::TakeDown{});
  clear_event(context);
}

Result<> Sequencer::switch_to(const std::string& source) {
  std::set<std::string> alive;
  for (const auto& [id, run] : state_.runs) {
    if (alive_until(state_, run) >= output_.now()) alive.insert(run.start.source);
  }
  if (!alive.contains(source)) {
    return fail("source \"{}\" is not sending to this channel. Those that are: {}", source,
                alive.empty() ? "none" : fmt::format("{}", fmt::join(alive, ", ")));
  }
  state_.program.wanted = source;
  return {};
}

void Sequencer::abandon_event(std::string reason) {
  Context context(state_, output_);
  finish_event(context, std::move(reason));
}

bool Sequencer::advance() {
  Context context(state_, output_);
  for (auto& [id, feeds] : state_.feeds) {
    for (auto& [path, feed] : feeds) {
      place_entries(context, state_.runs.at(id), feed);
      pass_stragglers(state_.program, state_.runs.at(id), feed);
    }
    hold_backlog(context, state_.runs.at(id));
    if (id != state_.program.air) note_backlog(context, state_.runs.at(id));
  }
  bool is_done = false;
  while (!is_done && output_.may_step(state_.program.tracks.size())) {
    context.next_event_from.reset();
    context.is_giving_way = is_giving_way(context);
    is_done = !step_tracks(context) && !go_on_in_next_event(context) && !change_air(context) &&
              !place_waiting_tags(context);
  }
  publish_master(context);
  if (!is_done) return false;
  obey_end_marker(context);
  forget_periods(context);
  for (const auto& [id, run] : state_.runs) forget_entries(context, run);
  forget_masters(context);
  return true;
}

Fate fate_of(const Program& program, const Run& run, const InputPlaylist& feed, Sequence sequence) {
  const bool stands_by =
      run.is_held_back || (!program.periods.empty() && run.start.source != program.air_source);
  if (feed.done && sequence <= feed.done->sequence) {
    const auto after = feed.fates.upper_bound(sequence);
    if (after != feed.fates.begin()) return std::prev(after)->second;
    return after->second == Fate::kListed ? Fate::kPassed : after->second;
  }
  if (is_closed(program, run)) return Fate::kEnded;
  const Pending* pending = find(feed.pending, sequence);
  const bool is_owed =
      pending != nullptr && pending->start && closed_period_of(program, run.start.id, *pending) != nullptr;
  return stands_by && !is_owed ? Fate::kStandingBy : Fate::kWaiting;
}

bool has_room_for(const State& state, RunId run, std::string_view path) {
  const Feeds* feeds = find(state.feeds, run);
  if (feeds == nullptr || feeds->contains(path)) return true;
  const auto& tracks = state.program.tracks;
  const auto joiners =
      std::ranges::count_if(*feeds, [&](const auto& each) { return !tracks.contains(each.first); });
  return feeds->size() < timeline::kMaxTracks &&
         (tracks.contains(path) || tracks.size() + joiners < timeline::kMaxTracks || renames_all(state, run));
}

bool is_in_use(const State& state, RunId run) {
  return run == state.program.air || std::ranges::count(state.program.periods, run, &Period::run) > 0;
}

void forget_run(State& state, RunId run) {
  state.runs.erase(run);
  state.feeds.erase(run);
}

std::map<std::string, SourceState> source_states(const State& state, StreamClock now) {
  std::map<std::string, SourceState> sources;
  for (const auto& [id, run] : state.runs) {
    // One segment that is a little late does not make a backup silent.
    const bool is_alive = alive_until(state, run) + kTimeout >= now;
    const bool is_gone = run.bar != Run::Bar::kNone || run.start.label.source.empty() ||
                         health_of(state, run).all_silent + kChannelMemory < now;
    if (id != state.program.air && !is_alive && is_gone) continue;
    SourceState& source = sources[run.start.source];
    source = std::max(source, id == state.program.air ? SourceState::kOnAir
                              : is_alive              ? SourceState::kStandingBy
                                                      : SourceState::kSilent);
  }
  return sources;
}

}  // namespace tidewave::ingest::sequencer
