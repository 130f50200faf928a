#include "timeline/intervals.h"

#include <limits>
#include <ranges>

#include "timeline/earlier_masters.h"
#include "timeline/lowering.h"

namespace tidewave::timeline {
namespace {

// Audio is cut a frame or two from its video, and players bridge so small a gap.
constexpr Duration kCutTolerance = 100ms;
constexpr Duration kRounding = 2ms;  // Of timestamps.
constexpr Duration kBeforeAnyMedia = Duration::min() / 2;
constexpr Position kUndecided = std::numeric_limits<Position>::max();

// A discontinuity sequence, and a media time within it.
using MediaPoint = std::pair<std::uint64_t, Duration>;

bool is_dash_segment(const Slot& slot) {
  return (slot.kind == Slot::Kind::kSegment || slot.is_silence()) && dash_obstacle(slot).empty();
}

// Its end cannot be told from its start, within the tolerance.
bool is_short(const Slot& slot) {
  return slot.timing.duration() <= 2 * kCutTolerance;
}

Placement place_of(const IntervalEnd& end) {
  return {.discontinuity_sequence = end.discontinuity_sequence, .start = end.placement_time};
}

bool holds_kind(const Slot& slot, media::Kind kind) {
  return slot.decoding && has_kind(slot.decoding->streams, kind);
}

// A gap that has no timestamps is measured from `near`.
MediaPoint media_end(const Slot& slot, const IntervalEnd& near) {
  const Duration end = slot.timing.is_known()
                           ? slot.timing.start_time() + slot.timing.duration()
                           : near.media_time + (slot.placement.start - near.placement_time) + slot.duration;
  return {slot.placement.discontinuity_sequence, end};
}

// The first slot from `from` on that lasts until that media time, or else the track's next.
Number first_reaching(const Track& track, Number from, const IntervalEnd& near, Duration media_time) {
  const MediaPoint point{near.discontinuity_sequence, media_time};
  while (from < track.next && media_end(track.at(from), near) < point) ++from;
  return from;
}

Number first_reaching(const Track& track, Number from, const IntervalEnd& end) {
  return first_reaching(track, from, end, end.media_time - kCutTolerance);
}

bool runs_on(const Track& track, Number number) {
  const Slot& before = track.at(number - 1);
  const Slot& slot = track.at(number);
  return is_dash_segment(before) && is_dash_segment(slot) && slot.runs_on_from(before);
}

// Whether the sound before this segment runs on into it, and plays with its init segment, though it had
// another. Those of two locked encoders may differ only in when they were written.
bool shares_sound_with_last(const Track& track, Number number) {
  const Slot& before = track.at(number - 1);
  const Slot& slot = track.at(number);
  if (!is_dash_segment(before) || !is_dash_segment(slot)) return false;
  const Decoding& own = *slot.decoding;
  const Decoding& its = *before.decoding;
  const Duration step = slot.timing.start_time() - before.timing.start_time() - before.timing.duration();
  return own.movie_track && !own.movie_track->is_protected && own.movie_track == its.movie_track &&
         own.streams == its.streams && std::chrono::abs(step) <= kCutTolerance;
}

bool follows_short_segment(const Track& track, Number number) {
  const Slot& before = track.at(number - 1);
  return is_short(before) && runs_on(track, number) &&
         before.placement.discontinuity_sequence == track.at(number).placement.discontinuity_sequence;
}

// Whether it is a short segment after which the timestamps break off, so that no later interval can take it
// in.
bool is_short_end(const Track& track, Number number) {
  return track.has(number - 1) && track.has(number + 1) && is_short(track.at(number)) &&
         !track.at(number).breaks && track.at(number + 1).breaks && runs_on(track, number) &&
         !runs_on(track, number + 1);
}

// Likewise, with a discontinuity before it too.
bool is_short_period(const Track& track, Number number) {
  return track.has(number + 1) && is_short(track.at(number)) && track.at(number).breaks &&
         track.at(number + 1).breaks && !runs_on(track, number + 1);
}

// The entry that shows that a slot can lead an interval.
Position leads_from(const Track& track, Number number) {
  return track.at(is_short(track.at(number)) ? number + 1 : number).position;
}

// Whether a segment from beyond a discontinuity has most of the interval's time. Timestamps alone could agree
// by chance, as each run may begin them again. Without dates, publication tells the time only roughly.
bool spans(const Slot& slot, const Interval& interval) {
  const Slot& lead = *interval.lead;
  const bool are_dated = slot.date && lead.date;
  const std::optional<WallTime> time = are_dated ? slot.date : slot.time();
  const std::optional<WallTime> leads_time = are_dated ? lead.date : lead.time();
  if (!is_dash_segment(slot) || !time || !leads_time) return false;
  const Duration tolerance = are_dated ? kCutTolerance : slot.timing.duration() / 2;
  const Duration start = slot.timing.start_time();
  const Duration middle = (interval.media_time() + interval.end.media_time) / 2;
  return start < middle && middle < start + slot.timing.duration() &&
         std::chrono::abs(*time - *leads_time - (start - lead.timing.start_time())) <= tolerance;
}

// The IV is left out: it may change with each segment, and no MPD states it.
std::uint64_t decoding_checksum(const Decoding& decoding) {
  std::uint64_t sum = decoding.init.value_or(Object()).digest.prefix();
  for (const Key& key : decoding.keys) sum += Digest::of(key.method + key.format + key.id + key.uri).prefix();
  return sum | 1;
}

// No master states that of audio. It is near constant, so one segment tells, with a tenth to spare.
std::uint64_t measured_bandwidth(const Slot& slot) {
  // Silence tells nothing of the sound that will follow it.
  constexpr std::uint64_t kUsualForAChannel = 64'000;
  if (slot.is_silence()) return kUsualForAChannel * slot.decoding->streams.front().channels;
  const double bits_per_second = 8.8 * slot.object.size / to_seconds(slot.timing.duration());
  return (static_cast<std::uint64_t>(bits_per_second) / 1000 + 1) * 1000;
}

// For which an interval waits. By then ingest has given a live track a gap. The first target duration counts,
// as a rise must change nothing that was decided.
Duration longest_wait(const Event& event) {
  const std::uint32_t target =
      event.first_target_duration != 0 ? event.first_target_duration : event.policy.target_duration;
  return 3 * std::chrono::seconds(target);
}

}  // namespace

Duration furthest_media_time(const Track& track, Number first, Number last) {
  Duration furthest = kBeforeAnyMedia;
  for (Number number = first; number <= last; ++number) {
    const media::Timing& timing = track.at(number).timing;
    furthest = std::max(furthest, timing.start_time() + timing.duration());
  }
  return furthest;
}

std::uint64_t followers_of(const Event& event, const Slot& slot) {
  std::uint64_t followers = 0;
  if (!event.master || !is_dash_segment(slot)) return followers;
  for (const Variant& variant : event.master->variants) {
    const Track& track = *event.tracks[variant.track];
    if (variant.track == slot.source || track.blocks.empty()) continue;
    const Slot& last = track.newest();
    if (!is_dash_segment(last) ||
        last.placement.discontinuity_sequence != slot.placement.discontinuity_sequence)
      continue;
    const Duration length = last.timing.duration();
    const Duration behind = slot.timing.start_time() - last.timing.start_time() - length;
    // Its segments may come half their length later than the last did.
    const StreamClock since = last.added + length / 2;
    if (behind > kCutTolerance && slot.added <= since + length &&
        since + behind + slot.timing.duration() <= slot.added + longest_wait(event))
      followers |= std::uint64_t{1} << variant.track;
  }
  return followers;
}

bool lies_before(const Slot& slot, const Placement& place) {
  return std::pair(slot.placement.discontinuity_sequence, slot.placement.start + slot.duration / 2) <
         std::pair(place.discontinuity_sequence, place.start);
}

std::string_view dash_obstacle(const Slot& slot) {
  if (slot.object.format != Format::kMp4 || !slot.decoding || !slot.decoding->init) return "are not fMP4";
  const Decoding& decoding = *slot.decoding;
  if (std::ranges::any_of(decoding.keys, &Key::encrypts_whole_segments))
    return "are encrypted whole, as with AES-128, and DASH players need cbcs or cenc";
  const Duration duration = slot.timing.duration();
  if (decoding.streams.empty() || duration <= 0s || duration > 2 * kLongestTarget)
    return "have no codec and timestamps that Tidewave can read";
  if (decoding.streams.size() > 1) return "hold several streams, and DASH players need audio and video apart";
  return {};
}

IntervalReader::IntervalReader(const Event& event, Cuts cuts) : event_(event), cuts_(cuts) {
  for (TrackId id = 0; std::size_t{id} < event.tracks.size(); ++id) {
    const Track& track = *event.tracks[id];
    if (track.first < track.next && track.newest().object.format == Format::kMp4 &&
        !holds_kind(track.newest(), media::Kind::kSubtitles))
      cursors_.push_back({id, &track, track.first, track.first});
  }
  if (!event.period_checkpoint) {
    end_ = {.media_time = kBeforeAnyMedia, .decided = event.offered_at};
    note_kinds();
    return;
  }
  end_ = event.period_checkpoint->end;
  listed_until_ = place_of(end_);
  for (Cursor& cursor : cursors_) cursor.reached = first_reaching(*cursor.track, cursor.reached, end_);
}

// Of the tracks that had begun when the first interval could.
void IntervalReader::note_kinds() {
  std::vector<std::pair<Position, const Slot*>> begun;
  Position earliest = kUndecided;
  for (const Cursor& cursor : cursors_) {
    const Track& track = *cursor.track;
    Number number = track.first;
    while (number < track.next && !is_dash_segment(track.at(number))) ++number;
    if (number == track.next) continue;
    begun.emplace_back(track.at(track.first).position, &track.at(number));
    earliest = std::min(earliest, track.at(number).position);
  }
  for (const auto& [position, slot] : begun) {
    if (position > std::max(earliest, event_.offered_at)) continue;
    end_.has_video |= holds_kind(*slot, media::Kind::kVideo);
    end_.has_audio |= holds_kind(*slot, media::Kind::kAudio);
  }
}

// The cursor whose candidate leads the next interval.
const IntervalReader::Cursor* IntervalReader::find_lead() {
  const auto can_lead = [&](const Track& track, Number number) {
    const Slot& slot = track.at(number);
    if (!is_dash_segment(slot)) return false;
    if (event_.level >= kLevelThree && is_short_period(track, number)) {
      if (slot.placement.discontinuity_sequence <= end_.discontinuity_sequence) return false;
    } else if (is_short(slot)) {
      // It only lengthens a period.
      if (event_.level == 0 || !is_short_end(track, number) || !end_.representations ||
          slot.placement.discontinuity_sequence != end_.discontinuity_sequence ||
          std::chrono::abs(slot.timing.start_time() - end_.media_time) > kRounding)
        return false;
    } else if (media_end(slot, end_) <=
               MediaPoint(end_.discontinuity_sequence, end_.media_time + kCutTolerance)) {
      // The rest of one that began in an earlier interval may be all that is known of that time so far.
      return false;
    }
    return !end_.has_video || (holds_kind(slot, media::Kind::kVideo) &&
                               variant_bandwidth(event_, slot.source, slot.position) != 0);
  };
  const Cursor* leader = nullptr;
  Position earliest = kUndecided;
  for (Cursor& cursor : cursors_) {
    const Track& track = *cursor.track;
    while (cursor.candidate < track.next && !can_lead(track, cursor.candidate)) ++cursor.candidate;
    if (cursor.candidate == track.next) continue;
    const Position from = leads_from(track, cursor.candidate);
    if (from < earliest) std::tie(leader, earliest) = std::pair(&cursor, from);
  }
  return leader;
}

// In media time, with the short segments before the lead that no interval has covered.
Duration IntervalReader::start_of(const Cursor& leader) const {
  const Track& track = *leader.track;
  Number first = leader.candidate;
  while (first > leader.reached && follows_short_segment(track, first) &&
         !(listed_until_ && lies_before(track.at(first - 1), place_of(end_))))
    --first;
  return track.at(first).timing.start_time();
}

std::vector<const Slot*> IntervalReader::passed_by(const Cursor& leader) const {
  const Track& track = *leader.track;
  Number number = leader.candidate;
  while (number > track.first && !(listed_until_ && lies_before(track.at(number - 1), *listed_until_)))
    --number;
  std::vector<const Slot*> passed;
  for (; number < leader.candidate; ++number) passed.push_back(&track.at(number));
  return passed;
}

// A long segment may last for several intervals beyond the lead's discontinuity.
Number IntervalReader::oldest_needed(const Cursor& cursor) const {
  if (!cursor.track->has(cursor.reached - 1)) return cursor.reached;
  const Slot& slot = cursor.track->at(cursor.reached - 1);
  const bool lasts = slot.placement.discontinuity_sequence + 1 == end_.discontinuity_sequence &&
                     is_dash_segment(slot) && slot.timing.start_time() < end_.media_time &&
                     end_.media_time < media_end(slot, end_).second;
  return cursor.reached - (lasts ? 1 : 0);
}

// The first slot that was added from then on.
Position IntervalReader::first_added_since(StreamClock time, Position before) const {
  for (const Cursor& cursor : cursors_) {
    const Track& track = *cursor.track;
    for (Number later = cursor.reached; later < track.next && track.at(later).position < before; ++later) {
      if (track.at(later).added >= time) before = track.at(later).position;
    }
  }
  return before;
}

// When the tracks had all reached the interval's end, or been waited for long enough. Nothing can stand in
// for sound that is offered, so that may lag as far as ingest lets it. Any other track counts only if it had
// reached the interval's start by `opened`, or follows the lead, so one that has stopped is waited for only
// once.
Position IntervalReader::completed_at(const Slot& lead, const IntervalEnd& end, Position opened) const {
  const StreamClock deadline = lead.added + longest_wait(event_);
  Position decided = opened;
  for (const Cursor& cursor : cursors_) {
    const Track& track = *cursor.track;
    const auto is_sound_at = [&](Position at) { return master_at(event_, at).offers_as_sound(cursor.id); };
    const bool is_behind = cursor.reached == track.next || track.at(cursor.reached).position > opened;
    if (is_behind && (lead.followers >> cursor.id & 1) == 0 && !is_sound_at(opened)) continue;
    const Number last = first_reaching(track, cursor.reached, end);
    const Position came = last < track.next ? track.at(last).position : kUndecided;
    Position waited = first_added_since(deadline, came);
    if (waited < came && is_sound_at(std::max(waited, opened)))
      waited = first_added_since(deadline + kMostRenditionLag, came);
    decided = std::max(decided, waited);
  }
  if (event_.ended && !event_.releases.empty()) decided = std::min(decided, event_.releases.back());
  return std::max(decided, opened);
}

std::optional<Interval::Member> IntervalReader::member_of(const Cursor& cursor,
                                                          const Interval& interval) const {
  const Track& track = *cursor.track;
  const IntervalEnd& end = interval.end;
  const Duration start = interval.media_time();
  const Duration slack = interval.lead->timing.duration() / 2;
  Number first = first_reaching(track, cursor.reached, end,
                                is_short(*interval.lead)
                                    ? start + kRounding
                                    : std::min(start + kCutTolerance, end.media_time - kCutTolerance));
  const auto has_come = [&](Number number) {
    return number < track.next && track.at(number).position <= end.decided;
  };
  const auto is_usable = [&](Number number) {
    if (!has_come(number)) return false;
    const Slot& slot = track.at(number);
    return is_dash_segment(slot) && slot.placement.discontinuity_sequence == end.discontinuity_sequence &&
           slot.decoding->init == track.at(first).decoding->init;
  };
  const auto member = [&](Number from, Number last) {
    const bool is_offered = holds_kind(track.at(last), media::Kind::kAudio) ||
                            variant_bandwidth(event_, cursor.id, track.at(last).position) != 0;
    return is_offered ? std::optional(Interval::Member{cursor.id, from, last}) : std::nullopt;
  };
  // Sound may begin late, after a gap that is no silence which it could go on from.
  const auto is_passed = [&](Number number) {
    if (!has_come(number + 1)) return false;
    const Slot& slot = track.at(number);
    const auto& next = track.at(number + 1).decoding;
    return slot.kind == Slot::Kind::kGap && holds_kind(slot, media::Kind::kAudio) &&
           !(slot.is_silence() && next && next->init == slot.decoding->init) &&
           media_end(slot, end) < MediaPoint(end.discontinuity_sequence, start + slack);
  };
  while (is_passed(first)) ++first;
  if (!is_usable(first)) {
    for (Number number = oldest_needed(cursor); number <= first && has_come(number); ++number) {
      if (spans(track.at(number), interval)) return member(number, number);
    }
    // The sound may have broken off in the interval's first frames.
    if (first == cursor.reached || !has_come(first) || !track.at(first).breaks || runs_on(track, first))
      return std::nullopt;
    --first;
    if (!holds_kind(track.at(first), media::Kind::kAudio) || !is_usable(first)) return std::nullopt;
  }
  const Duration may_lack =
      event_.level < kLevelOfSoundForShortSegments ? kCutTolerance : std::min(kCutTolerance, slack);
  const Number wanted = first_reaching(track, first, end, end.media_time - may_lack);
  Number last = first;
  while (last < wanted && is_usable(last + 1)) ++last;
  // A track that is cut at other times than the lead has its discontinuities at other times too.
  const auto late_by = [&] { return track.at(first).timing.start_time() - start; };
  if (late_by() > kCutTolerance && first > oldest_needed(cursor) &&
      (runs_on(track, first) || (event_.level >= kLevelThree && shares_sound_with_last(track, first))))
    --first;
  while (first > cursor.reached && follows_short_segment(track, first)) --first;
  if (last < wanted && has_come(last + 1) && runs_on(track, last + 1)) ++last;
  Duration end_to_end = track.at(first).timing.start_time();
  for (Number number = first; number <= last; ++number) end_to_end += track.at(number).timing.duration();
  // Sound and pictures break off, and resume, at different times. No gap stands for the difference, nor for a
  // short step.
  const auto sound_breaks_at = [&](Number number) {
    return holds_kind(track.at(last), media::Kind::kAudio) && has_come(number) &&
           (track.at(number).breaks || track.at(number).padding > 0s);
  };
  const Duration reach = std::max(furthest_media_time(track, first, last), end_to_end);
  // A short lead has a discontinuity after it, though the sound's may be yet to come.
  const bool ends_early =
      sound_breaks_at(last + 1) || (event_.level >= kLevelThree && is_short(*interval.lead) &&
                                    holds_kind(track.at(last), media::Kind::kAudio));
  if (late_by() >= (sound_breaks_at(first) ? end.media_time - start : slack) ||
      reach <= (ends_early ? start - kCutTolerance : end.media_time - slack))
    return std::nullopt;
  return member(first, last);
}

std::vector<Interval::Member> IntervalReader::members_of(const Interval& interval) const {
  std::vector<Interval::Member> members;
  for (const Cursor& cursor : cursors_) {
    if (const auto member = member_of(cursor, interval)) members.push_back(*member);
  }
  // A rendition that has stopped must not keep its listeners from one that has sound.
  const auto is_silent = [&](const Interval::Member& member) {
    const Track& track = *event_.tracks[member.track];
    return std::ranges::all_of(std::views::iota(member.first, member.last + 1),
                               [&](Number number) { return track.at(number).is_silence(); });
  };
  const auto is_heard = [&](const Interval::Member& member) {
    return holds_kind(event_.tracks[member.track]->at(member.last), media::Kind::kAudio) &&
           !is_silent(member);
  };
  if (std::ranges::any_of(members, is_heard)) std::erase_if(members, is_silent);
  const auto lacks = [&](media::Kind kind) {
    return std::ranges::none_of(members, [&](const Interval::Member& member) {
      return holds_kind(event_.tracks[member.track]->at(member.last), kind);
    });
  };
  const IntervalEnd& end = interval.end;
  if ((end.has_video && lacks(media::Kind::kVideo)) || (end.has_audio && lacks(media::Kind::kAudio)))
    members.clear();
  return members;
}

// A long segment can lie mostly outside a clip, where the sound is cut off. This is the rest of its interval,
// if that can be listed.
std::optional<Interval> IntervalReader::within_cuts(Interval interval) const {
  const Slot& lead = *interval.lead;
  const auto offset_of = [&](const std::optional<MediaPlace>& cut) {
    return cut && lead.begins_before(*cut) && lead.goes_beyond(*cut)
               ? std::optional(cut->time - lead.place().time)
               : std::nullopt;
  };
  const std::optional<Duration> from = offset_of(cuts_.from);
  const std::optional<Duration> until = offset_of(cuts_.until);
  if (!from && !until) return std::nullopt;
  if (from) interval.covered = std::max(interval.covered, *from);
  if (until && *until < lead.timing.duration()) {
    interval.end.media_time = lead.timing.start_time() + *until;
    interval.end.placement_time = lead.placement.start + *until;
  }
  if (interval.end.media_time - interval.media_time() <= 2 * kCutTolerance) return std::nullopt;
  interval.members = members_of(interval);
  return interval.members.empty() ? std::nullopt : std::optional(std::move(interval));
}

// No later interval can take in the short segments that a clip ends with.
void IntervalReader::add_short_end(Interval& interval, const Cursor& leader) const {
  const Track& leads = *leader.track;
  const auto goes_on = [&](const Track& track, Number number) {
    return number < track.next && runs_on(track, number) && !track.at(number).breaks &&
           decoding_checksum(*track.at(number).decoding) == decoding_checksum(*track.at(number - 1).decoding);
  };
  std::vector<const Slot*> trailing;
  for (Number number = leader.candidate + 1; number < leads.next; ++number) {
    if (!is_short(leads.at(number)) || !goes_on(leads, number)) return;
    trailing.push_back(&leads.at(number));
  }
  if (trailing.empty()) return;
  const Duration end = furthest_media_time(leads, leader.candidate, leads.next - 1);
  std::vector<Interval::Member> members = interval.members;
  for (auto& [id, first, last] : members) {
    const Track& track = *event_.tracks[id];
    while (goes_on(track, last + 1) && track.at(last + 1).timing.start_time() < end) ++last;
    if (furthest_media_time(track, first, last) < end - kCutTolerance) return;
  }
  interval.members = std::move(members);
  interval.end.media_time = end;
  interval.end.placement_time = trailing.back()->placement.start + trailing.back()->duration;
  interval.trailing = std::move(trailing);
}

// Gives an interval that is not left out its presentation time and its representations.
void IntervalReader::place(Interval& interval) const {
  const Slot& lead = *interval.lead;
  IntervalEnd& end = interval.end;
  const Duration jump = interval.media_time() - end_.media_time;
  const bool follows = end_.representations && end_.discontinuity_sequence == end.discontinuity_sequence &&
                       jump <= kCutTolerance;
  if (end_.presentation_time) end.lag += lead.added - end_.added;
  if (!end_.presentation_time) {
    interval.start =
        std::clamp(lead.published - lead.timing.duration(), WallTime(), WallTime(24h * 365 * 1000));
  } else if (follows) {
    interval.start = *end_.presentation_time + jump;
  } else {
    // Players wait out a gap between periods, so an outage leaves none.
    interval.start = *end_.presentation_time;
  }
  end.lag = std::max<Duration>(0s, end.lag - (interval.end_time() - interval.start));
  end.presentation_time = interval.end_time();
  end.added = lead.added;

  std::vector<Representation> before = follows ? *end_.representations : std::vector<Representation>();
  std::vector<Representation> now(interval.members.back().track + 1);
  before.resize(now.size());
  for (const auto& [id, first, last] : interval.members) {
    const Track& track = *event_.tracks[id];
    const Slot& slot = track.at(last);
    const std::uint64_t decoding = decoding_checksum(*slot.decoding);
    // A timeline's numbers are consecutive, so a slot that was passed over ends it.
    const Number reached = std::ranges::find(cursors_, id, &Cursor::id)->reached;
    if (decoding == before[id].decoding && first <= reached + 1 &&
        reached <= before[id].last.value_or(reached) + 1 &&
        is_dash_segment(track.at(std::min(reached, last)))) {
      now[id] = before[id];
      interval.continued |= std::uint64_t{1} << id;
    } else {
      now[id] = {decoding, holds_kind(slot, media::Kind::kVideo)
                               ? variant_bandwidth(event_, id, slot.position)
                               : measured_bandwidth(slot)};
    }
    now[id].last = last;
    if (now[id].named || !holds_kind(slot, media::Kind::kAudio)) continue;
    const std::vector<Alternative>& offered = master_at(event_, end.decided).alternatives;
    const auto named = std::ranges::find(offered, id, &Alternative::track);
    now[id].named = named == offered.end() ? Alternative() : *named;
  }
  end.representations = std::make_shared<std::vector<Representation>>(std::move(now));
}

std::optional<Interval> IntervalReader::next() {
  const Cursor* leader = event_.master ? find_lead() : nullptr;
  if (leader == nullptr) return std::nullopt;
  const Slot* lead = &leader->track->at(leader->candidate);
  Interval interval{.lead = lead, .end = end_};
  IntervalEnd& end = interval.end;
  end.discontinuity_sequence = lead->placement.discontinuity_sequence;
  end.media_time = lead->timing.start_time() + lead->timing.duration();
  end.placement_time = lead->placement.start + lead->duration;
  Duration start = start_of(*leader);
  if (end_.representations && end_.discontinuity_sequence == end.discontinuity_sequence &&
      end_.media_time - start > kCutTolerance)
    start = end_.media_time;
  interval.covered = start - lead->timing.start_time();
  end.representations = nullptr;
  end.decided = std::max(end.decided, leads_from(*leader->track, leader->candidate));
  // A track that catches up while others are waited for is waited for too.
  for (Position before = 0; before != end.decided;) {
    before = std::exchange(end.decided, completed_at(*lead, end, end.decided));
    if (end.decided == kUndecided) return std::nullopt;
  }

  interval.members = members_of(interval);
  if (interval.members.empty()) interval = within_cuts(interval).value_or(interval);
  if (!interval.members.empty()) {
    if (cuts_.from) add_short_end(interval, *leader);
    place(interval);
    interval.passed = passed_by(*leader);
    listed_until_ = place_of(end);
  }

  end_ = end;
  for (Cursor& cursor : cursors_) cursor.reached = first_reaching(*cursor.track, cursor.reached, end_);
  return interval;
}

bool IntervalReader::needs_more_than(const Event& trimmed) const {
  return std::ranges::any_of(cursors_, [&](const Cursor& cursor) {
    return oldest_needed(cursor) < trimmed.tracks[cursor.id]->first;
  });
}

}  // namespace tidewave::timeline
