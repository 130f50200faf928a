#include "ingest/numbering.h"

#include <algorithm>

#include "ingest/files.h"
#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

using timeline::Slot;

// Here every track has a place, so its number can be read without a check.
Number number_of(const TrackNote& track) {
  return track.number.value_or(0);
}

// The variant that best replaces `track` at `number`: the nearest below it in its family, else above.
const TrackNote* substitute(const ChannelDraft& channel, const TrackNote& track, Number number) {
  const timeline::Event* event = channel.event();
  if (event == nullptr || track.family.empty()) return nullptr;
  const auto distance = [&](const TrackNote& other) {
    const auto [low, high] = std::minmax(other.bandwidth, track.bandwidth);
    return std::pair(other.bandwidth > track.bandwidth, high - low);
  };
  const TrackNote* best = nullptr;
  for (const TrackNote& other : channel.tracks) {
    if (!other.id || other.family != track.family) continue;
    const timeline::Track& slots = *event->tracks[*other.id];
    if (!slots.has(number) || slots.at(number).kind != Slot::Kind::kSegment) continue;
    if (best == nullptr || distance(other) < distance(*best)) best = &other;
  }
  return best;
}

// Fills the track's next number with something that is not its own.
void fill(ChannelDraft& channel, TrackNote& track) {
  const Number number = number_of(track);
  track.number = number + 1;
  if (!track.id) return;
  const TrackNote* source = substitute(channel, track, number);
  const Slot* model = channel.first_slot(number);
  channel.emit(timeline::AddStandIn{*track.id, number, source == nullptr ? std::nullopt : source->id,
                                    model == nullptr ? track.target_duration : model->duration});
  channel.notify(source == nullptr ? Notice::Kind::kGap : Notice::Kind::kStoodIn,
                 fmt::format("{} at number {}", track.path, number));
}

// Moves the track on by `count` of the packager's segments, which will not be published.
void skip(ChannelDraft& channel, TrackNote& track, Sequence count) {
  track.head += count;
  while (!track.awaited.empty() && track.awaited.begin()->first < track.head) {
    const auto given_up = track.awaited.extract(track.awaited.begin());
    const ListedSegment& segment = given_up.mapped().segment;
    note_missed(channel, track, segment, given_up.key(), given_up.mapped().bytes);
    track.carried.insert(track.carried.end(), segment.markers.begin(), segment.markers.end());
  }
  if (track.carried.size() > kMostMarkers)
    track.carried.erase(track.carried.begin(), track.carried.end() - kMostMarkers);
}

void replace_head(ChannelDraft& channel, TrackNote& track) {
  // A stand-in brings its source's markers.
  const bool stood_in = track.id && substitute(channel, track, number_of(track)) != nullptr;
  const std::size_t carried = track.carried.size();
  skip(channel, track, 1);
  if (stood_in) track.carried.resize(std::min(carried, track.carried.size()));
  fill(channel, track);
}

bool has_discontinuity(const timeline::Event& event, Number number) {
  return std::ranges::binary_search(event.discontinuities, number);
}

void add_discontinuity(ChannelDraft& channel) {
  const timeline::Event* event = channel.event();
  if (event != nullptr && !has_discontinuity(*event, event->frontier())) {
    channel.emit(timeline::AddDiscontinuity{event->frontier()});
  }
}

// Makes the track's next number one that follows a discontinuity, as far as what is listed allows.
void honour_discontinuity(ChannelDraft& channel, TrackNote& track) {
  const timeline::Event* event = channel.event();
  if (event == nullptr || !track.id || has_discontinuity(*event, number_of(track))) return;
  const auto later = std::ranges::upper_bound(event->discontinuities, number_of(track));
  const Number at = later == event->discontinuities.end() ? event->frontier() : *later;
  if (later == event->discontinuities.end()) add_discontinuity(channel);
  // Audio and video may be a segment apart when a packager stops. Variants of one family must stay level.
  while (number_of(track) < at && substitute(channel, track, number_of(track)) == nullptr)
    fill(channel, track);
}

Sequence offset_of(const TrackNote& track) {
  return static_cast<Sequence>(number_of(track)) - track.head;
}

// A variant that misses a restart, in a crash loop say, goes on a number or two below the rest of its family.
// Stand-ins bring it level again.
void draw_level(ChannelDraft& channel, TrackNote& track) {
  constexpr Sequence kMostSlip = 4;
  const auto is_above = [&](const TrackNote& other) {
    const Sequence slip = offset_of(other) - offset_of(track);
    return other.family == track.family && other.id && other.reached > channel.note.base && slip > 0 &&
           slip <= kMostSlip;
  };
  while (track.run == channel.note.run && std::ranges::any_of(channel.tracks, is_above) &&
         substitute(channel, track, number_of(track)) != nullptr) {
    fill(channel, track);
  }
}

timeline::TrackId enter_event(ChannelDraft& channel, TrackNote& track) {
  if (track.id) return *track.id;
  if (channel.event() == nullptr) {
    timeline::Policy policy = channel.note.policy;
    if (const timeline::Event* last = channel.last_event()) policy.delta = last->policy.delta;
    channel.emit(timeline::OpenEvent{policy});
    channel.note.opened = channel.now();
    channel.notify(Notice::Kind::kBegan, track.path);
  }
  const timeline::TrackId id =
      std::ranges::count_if(channel.tracks, [](const TrackNote& other) { return other.id.has_value(); });
  channel.emit(timeline::AddTrack{id, number_of(track)});
  channel.note.master_stale = true;
  track.id = id;
  return id;
}

void publish_head(ChannelDraft& channel, TrackNote& track) {
  const Awaited awaited = std::move(track.awaited.extract(track.awaited.begin()).mapped());
  if (awaited.segment.discontinuity) honour_discontinuity(channel, track);
  draw_level(channel, track);
  timeline::AddSegment change = spend(channel, track, awaited);
  change.track = enter_event(channel, track);
  change.number = number_of(track);
  const auto carried = std::exchange(track.carried, {});
  change.markers.insert(change.markers.begin(), carried.begin(), carried.end());
  track.number = track.reached = change.number + 1;
  ++track.head;
  // A track that carries on through another's restart has no restart of its own to come.
  if (change.number > channel.note.base + 1) track.run = channel.note.run;
  channel.emit(std::move(change));
}

const Awaited* awaited_head(const TrackNote& track) {
  return track.awaited.contains(track.head) ? &track.awaited.begin()->second : nullptr;
}

bool head_is_ready(const ChannelDraft& channel, const TrackNote& track) {
  const Awaited* head = awaited_head(track);
  return head != nullptr && !lacking(channel, track, *head);
}

bool any_is_ready(const ChannelDraft& channel, const TrackNote& track) {
  return std::ranges::any_of(track.awaited,
                             [&](const auto& each) { return !lacking(channel, track, each.second); });
}

// Brings every track to the frontier, and puts a discontinuity there.
void break_all(ChannelDraft& channel) {
  for (TrackNote& track : channel.tracks) {
    while (track.number && *track.number < channel.frontier()) {
      if (head_is_ready(channel, track)) {
        publish_head(channel, track);
      } else {
        replace_head(channel, track);
      }
    }
  }
  add_discontinuity(channel);
  channel.note.base = channel.frontier();
}

// Leaves out the segments at the frontier that `cause` cannot have, and the other tracks' with them.
void leave_out(ChannelDraft& channel, const TrackNote& cause) {
  const Number number = number_of(cause);
  const Sequence count = std::max<Sequence>(1, cause.awaited.begin()->first - cause.head);
  channel.notify(Notice::Kind::kLeftOut, fmt::format("{} before number {}", cause.path, number));
  break_all(channel);
  for (TrackNote& track : channel.tracks) {
    if (track.number != number) continue;
    const auto ready = std::ranges::find_if(
        track.awaited, [&](const auto& each) { return !lacking(channel, track, each.second); });
    // What has come is never dropped for another track's sake.
    skip(channel, track, ready == track.awaited.end() ? count : std::min(count, ready->first - track.head));
  }
  channel.note.offset = static_cast<Sequence>(number) - cause.head;
}

void give_up_head(ChannelDraft& channel, TrackNote& track) {
  if (track.id && number_of(track) == channel.frontier()) return leave_out(channel, track);
  replace_head(channel, track);
}

// Until when the track's own word gives reason to wait for its head.
StreamClock expected_until(const TrackNote& track) {
  const Awaited* head = awaited_head(track);
  return head == nullptr || track.head < track.slid_out ? StreamClock() : head->listed + kPatience;
}

// When the event first went past `number`. A track that joined ahead of the others may have begun beyond it.
StreamClock owed_since(const timeline::Event& event, Number number) {
  StreamClock since = StreamClock::max();
  for (const auto& track : event.tracks) {
    const Number first_past = std::max(number, track->first);
    if (track->has(first_past)) since = std::min(since, track->at(first_past).added);
  }
  return since;
}

// A last segment of under a second is published with the end marker, or with what follows it. Chromium's
// player finds its place by date, takes so short a segment for new at each reload that ends with it, and then
// fails.
// One with an init segment or a key does not wait, because a restart may replace those meanwhile.
bool waits_for_end(const TrackNote& track, bool ending) {
  const Awaited* head = awaited_head(track);
  return ending && track.ended && track.id && track.awaited.size() == 1 && head != nullptr &&
         head->segment.duration < 1s && head->segment.init_path.empty() && head->segment.keys.empty();
}

// When to give up the track's head. None: it holds up nothing.
std::optional<StreamClock> overdue_at(const ChannelDraft& channel, const TrackNote& track, bool ending) {
  const Number number = number_of(track);
  const bool behind = number < channel.frontier();
  if (waits_for_end(track, ending)) return std::nullopt;
  if (track.awaited.size() <= kMostMissing && !any_is_ready(channel, track)) {
    const Awaited* head = awaited_head(track);
    if (!behind || (head == nullptr && (!track.id || (ending && track.ended)))) return std::nullopt;
    const StreamClock owed = owed_since(*channel.event(), number);
    // A track that keeps coming is only late, and holds up no playlist.
    const StreamClock expected = head == nullptr ? track.advanced + track.silence() : expected_until(track);
    return std::clamp(expected, owed + kPatience, owed + kMostLag);
  }
  if (behind) return expected_until(track);
  StreamClock until = expected_until(track);
  for (const TrackNote& other : channel.tracks) {
    if (track.id && other.number == number) until = std::max(until, expected_until(other));
  }
  return until;
}

// Publishes every segment of the track that is ready, whatever is missing before it.
void drain(ChannelDraft& channel, TrackNote& track) {
  while (any_is_ready(channel, track)) {
    if (head_is_ready(channel, track)) {
      publish_head(channel, track);
    } else {
      give_up_head(channel, track);
    }
  }
}

void place_at(ChannelDraft& channel, TrackNote& track, Sequence start, Sequence offset, Number base) {
  while (track.id && number_of(track) < base) replace_head(channel, track);
  for (const auto& [sequence, awaited] : std::exchange(track.awaited, {})) {
    if (awaited.bytes) note_missed(channel, track, awaited.segment, sequence, awaited.bytes);
  }
  if (!track.id) track.number = std::max(static_cast<Sequence>(base), start + offset);
  track.head = static_cast<Sequence>(number_of(track)) - offset;
}

}  // namespace

Sequence numbers_owed(const ChannelDraft& channel, const TrackNote& track) {
  const Number frontier = channel.frontier();
  return static_cast<Sequence>(frontier - std::min(frontier, track.number.value_or(frontier)));
}

void place(ChannelDraft& channel, TrackNote& track, const Sighting& start) {
  ChannelNote& note = channel.note;
  const auto base = static_cast<Sequence>(note.base);
  Sequence offset = base - start.sequence;
  if (!note.offset) {
    note.offset = offset;
    note.run_first = start.sequence;
    note.run_began = start.came;
    note.run_date = start.segment().date;
  } else if (follows_run(channel, start.listing)) {
    offset = *note.offset;
  } else {
    offset = std::max(base, static_cast<Sequence>(channel.frontier()) - 1) - (start.listing.next() - 1);
  }
  place_at(channel, track, start.sequence, offset, note.base);
  track.run = note.run;
}

void restart(ChannelDraft& channel, TrackNote& track, const Sighting& start, const std::optional<Run>& run) {
  ChannelNote& note = channel.note;
  drain(channel, track);
  if (run && run->id != note.run) {
    place_at(channel, track, start.sequence, run->offset, run->base);
    track.run = run->id;
    return;
  }
  const bool follows = follows_run(channel, start.listing);
  const bool has_own_numbers = track.run < note.run && !follows && number_of(track) <= note.base;
  if (channel.event() == nullptr) {
    if (!follows || track.take != 0) open_run(channel);
  } else if (track.number && !has_own_numbers && !(run && follows)) {
    channel.notify(Notice::Kind::kRestarted, track.path);
    for (TrackNote& each : channel.tracks) drain(channel, each);
    add_discontinuity(channel);
    open_run(channel);
  }
  place(channel, track, start);
}

std::optional<StreamClock> publish(ChannelDraft& channel, bool ending) {
  while (true) {
    for (TrackNote& track : channel.tracks) {
      while (head_is_ready(channel, track) && !waits_for_end(track, ending)) publish_head(channel, track);
    }
    std::optional<StreamClock> earliest;
    TrackNote* next = nullptr;
    for (TrackNote& track : channel.tracks) {
      auto at = track.number ? overdue_at(channel, track, ending) : std::nullopt;
      if (at) at = std::max(*at, track.doubting_until);
      if (!at || (earliest && *earliest <= *at)) continue;
      earliest = at;
      next = &track;
    }
    if (!earliest || *earliest > channel.now()) return earliest;
    give_up_head(channel, *next);
  }
}

void publish_rest(ChannelDraft& channel) {
  for (TrackNote& track : channel.tracks) drain(channel, track);
  for (TrackNote& track : channel.tracks) {
    while (track.id && number_of(track) < channel.frontier() &&
           substitute(channel, track, number_of(track))) {
      replace_head(channel, track);
    }
  }
}

void unplace(ChannelDraft& channel) {
  channel.note.offset.reset();
  channel.note.base = 0;
  channel.note.earlier_runs.clear();
  for (TrackNote& track : channel.tracks) {
    if (track.head < track.unlisted) skip(channel, track, track.unlisted - track.head);
    track.unlisted = track.head;
    track.number.reset();
    track.id.reset();
    track.carried.clear();
    track.date_ranges.clear();
  }
}

}  // namespace tidewave::ingest
