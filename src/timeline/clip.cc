#include "timeline/clip.h"

#include "timeline/earlier_masters.h"
#include "timeline/gaps.h"
#include "timeline/splicing.h"

namespace tidewave::timeline {
namespace {

// A day of half-second segments. Dates that stand still would otherwise put a whole archive into one range.
constexpr Number kMostInRange = TimeRange::kLongest / 500ms;

// Between two tracks' tags for one discontinuity. A slot that is so near a range's end was not surely within
// it.
constexpr Duration kMostBetweenBreaks = kMostRenditionLag / 2;

constexpr Duration kFewFramesApart = 100ms;

// A slot that ends before this is within the range, wherever the lead tracks will cut it.
WallTime surely_within(const TimeRange& range) {
  return range.end - kMostRenditionLag;
}

// In slots that 0.4.0 stored, a hole in the feed can count towards one segment's stated length, and lie
// within the next one's timestamps.
bool leaves_media_to_next(Slot slot, MediaPlace place) {
  if (slot.timing.duration() == 0s || !slot.reaches(place)) return false;
  slot.duration = slot.timing.duration();
  return !slot.reaches(place);
}

// Whether the two can be listed in a row with no discontinuity. HLS needs none for another init segment.
bool needs_no_break(const Slot& before, Slot after) {
  if (!can_splice(before, after)) return false;
  after.decoding = before.decoding;
  return after.runs_on_from(before);
}

void move_to(Slot& slot, MediaPlace place) {
  slot.placement.discontinuity_sequence = place.discontinuity_sequence;
  slot.placement.start = place.time;
}

Slot& own_slot(std::shared_ptr<const Track>& shared, Number number) {
  const auto track = std::make_shared<Track>(*shared);
  const Number index = number - track->first_of_blocks;
  const auto block = std::make_shared<Track::Block>(*track->blocks[index / Track::kBlockSize]);
  track->blocks[index / Track::kBlockSize] = block;
  shared = track;
  return (*block)[index % Track::kBlockSize];
}

class ClipFinder {
 public:
  ClipFinder(const Event& event, const TimeRange& range, const PageSource& pages)
      : event_(event),
        range_{std::max(range.start, expired_until(event, range)), range.end},
        slots_(event, pages),
        leads_(lead_tracks(event)) {}

  std::optional<Clip> find() {
    const std::optional<Cut> start = range_.start < range_.end ? start_cut() : std::nullopt;
    if (!start) return std::nullopt;
    Clip clip{start->place};
    for (TrackId id = 0; std::size_t{id} < event_.tracks.size(); ++id)
      note_moved(*start, false, id, clip.tracks.emplace_back(begin_at(cut_in(id, *start), id)));
    const std::optional<Cut> closing = closing_cut(clip);
    std::vector<Cut> ends =
        cuts_reached(clip, closing.value_or(*start), closing ? closing->position : kNoEnd);
    Cut end = furthest_of(ends);
    // One lead's times may skip the whole range, though another's slot is in it.
    if (!end.is_after && first_beyond(end, start->track) <= start->number)
      end = ends.emplace_back(cut_at({start->track}, start->number, true));
    clip.times = {start->time, end.time};
    if (closing) {
      for (TrackId id = 0; std::size_t{id} < event_.tracks.size(); ++id) {
        if (const auto further = after_those_listed(end, id, clip.tracks[id].first, closing->position))
          end = ends.emplace_back(*further);
      }
      end = as_late_as_all(end, ends);
      clip.until = end.place;
    }
    for (TrackId id = 0; std::size_t{id} < event_.tracks.size(); ++id) {
      Clip::Numbers& numbers = clip.tracks[id];
      for (const Cut& cut : ends) extend_to(cut, id, numbers);
      if (closing) {
        close_at(closing_cut_in(id, end), id, numbers);
      } else {
        extend_by_own_times(id, numbers);
      }
      if (numbers.next >= numbers.first + kMostInRange)
        numbers.next = numbers.settled_by = numbers.first + kMostInRange;
      numbers.moved.erase(numbers.moved.lower_bound(numbers.next), numbers.moved.end());
      if (closing) note_moved(before_break(end), true, id, numbers);
    }
    return slots_.has_missed() ? std::nullopt : std::optional(std::move(clip));
  }

 private:
  // Just before or after a lead track's slot.
  struct Cut {
    TrackId track = 0;
    Number number = 0;
    bool is_after = false;
    Placement placement;
    MediaPlace place;
    Position position = 0;  // From which it counts.
    WallTime time;
    bool has_left_slot = false;  // Only its place tells where it is.

    bool is_level_with(const Slot& slot) const {
      if (has_left_slot) return false;
      Placement other = slot.placement;
      // With no start, only their numbers relate them.
      const bool has_no_start = other.start == 0s && placement.start == 0s;
      if (has_no_start) other.discontinuity_sequence = placement.discontinuity_sequence;
      // A level track may have had the discontinuity at an earlier number.
      return placement.is_level_with(other) && (has_no_start || !is_at_break());
    }
    bool is_at_break() const { return place.time == Duration::min(); }
    Duration run_time() const { return is_at_break() ? placement.start : place.time; }
    // As its number would tell, for a slot that is too short to tell by time.
    bool follows(const Slot& slot) const {
      return slot.begins_before(place) || (is_level_with(slot) && slot.end_place() <= place);
    }
  };

  Cut cut_at(const LeadTrack& lead, Number number, bool is_after) {
    const Slot& slot = slots_.at(lead.track, number);
    return {lead.track,
            number,
            is_after,
            slot.placement,
            is_after ? slot.end_place() : slot.place(),
            std::max(slot.position, lead.since),
            (is_after ? slot.end_time() : slot.time()).value_or(WallTime())};
  }

  static void keep_older(std::optional<Cut>& oldest, const Cut& cut) {
    if (!oldest || cut.position < oldest->position) oldest = cut;
  }

  std::optional<Cut> start_cut() {
    std::optional<Cut> start;
    for (const LeadTrack& lead : leads_) {
      if (const auto cut = start_cut_in(lead)) keep_older(start, *cut);
    }
    return start;
  }

  // A segment that straddles a hole is timed before it. Its last pictures were on air just before the next
  // slot.
  std::optional<Cut> start_cut_in(const LeadTrack& lead) {
    const std::optional<Number> first = first_in_range(lead.track);
    const WallTime latest = std::min(range_.end, WallTime::max() - kLongestTarget) + kLongestTarget;
    const std::optional<Number> next =
        first ? first : slots_.first_overlapping(lead.track, 0, {range_.end, latest});
    if (!next) return std::nullopt;
    const Cut cut = cut_at(lead, *next, false);
    // Gaps may stand for sound that lay between two of its holes.
    const auto is_gap_at_break = [&](Number number) {
      const Slot& slot = slots_.at(lead.track, number);
      return slot.kind == Slot::Kind::kGap && slot.breaks;
    };
    const Number oldest = event_.oldest_number(lead.track);
    Number after = *next;
    while (after > oldest && is_gap_at_break(after - 1)) --after;
    const bool may_lack_it = after > oldest && (cut.time > range_.start || is_gap_at_break(*next));
    const Duration after_hole = may_lack_it ? slots_.at(lead.track, after - 1).after_hole : 0s;
    if (after_hole == 0s || cut.time - after_hole >= range_.end)
      return first ? std::optional(cut) : std::nullopt;
    Cut sooner = cut_at(lead, after - 1, false);
    sooner.position = cut.position;
    return sooner;
  }

  // It passes over slots that a wrong clock has dated far later, if those that follow have the range's start.
  std::optional<Number> first_in_range(TrackId id) {
    const std::optional<Number> first = slots_.first_overlapping(id, 0, range_);
    if (!first || slots_.at(id, *first).time() <= range_.start + kMostRenditionLag) return first;
    const auto earlier = slots_.first_overlapping(id, *first, {WallTime(), range_.start + 1ms});
    return earlier ? slots_.first_overlapping(id, *earlier, range_).value_or(*first) : first;
  }

  std::optional<Number> first_reaching(TrackId id, Number from, WallTime time) {
    return slots_.first_overlapping(id, from, {time - 1us, WallTime::max()});
  }

  std::optional<Cut> closing_cut(const Clip& clip) {
    std::optional<Cut> closing;
    for (const LeadTrack& lead : leads_) {
      const auto last = first_reaching(lead.track, clip.tracks[lead.track].first, range_.end);
      if (!last) continue;
      const Slot& slot = slots_.at(lead.track, *last);
      Cut cut = cut_at(lead, *last, slot.time() < range_.end);
      // Slots that are moved at the clip's beginning are in it only once their track's tag has come.
      if (const auto& moved = clip.tracks[lead.track].moved;
          event_.level >= kLevelThree && moved.contains(*last))
        cut.position = std::max(cut.position, slots_.at(lead.track, moved.rbegin()->first + 1).position);
      // Another track may begin sooner after the discontinuity.
      if (!cut.is_after && slot.breaks) cut.place.time = Duration::min();
      keep_older(closing, cut);
    }
    return closing;
  }

  // `least`, and how far each lead track had come before that position. That may have been listed, so it
  // stays in the clip.
  std::vector<Cut> cuts_reached(const Clip& clip, const Cut& least, Position before) {
    std::vector<Cut> cuts{least};
    for (const LeadTrack& lead : leads_) {
      if (lead.since >= before) continue;
      const Number next =
          before == kNoEnd
              ? event_.tracks[lead.track]->next
              : search_near(least, lead.track, [&](const Slot& slot) { return slot.position >= before; });
      // Slots that are moved at the clip's beginning are listed only once their track's tag has come.
      const Clip::Numbers& numbers = clip.tracks[lead.track];
      if (next > numbers.first && !numbers.moved.contains(next - 1))
        cuts.push_back(cut_at(lead, next - 1, true));
    }
    return cuts;
  }

  Cut furthest_of(const std::vector<Cut>& cuts) {
    Cut furthest = cuts.front();
    for (const Cut& cut : std::span(cuts).subspan(1)) {
      if (furthest.is_level_with(slots_.at(cut.track, cut.number))
              ? cut.number >= furthest.number + (furthest.is_after ? 1 : 0)
              : cut.place > furthest.place)
        furthest = cut;
    }
    return furthest;
  }

  // A lead that had a discontinuity late may have come further by run time than the furthest by sequence.
  Cut as_late_as_all(const Cut& furthest, const std::vector<Cut>& cuts) {
    const std::uint64_t sequence = furthest.place.discontinuity_sequence;
    Cut end = furthest;
    for (const Cut& cut : cuts) {
      const std::uint64_t own =
          cut.place.discontinuity_sequence - (event_.level >= kLevelThree && cut.is_at_break() ? 1 : 0);
      if (own >= sequence ||
          cut.run_time() <= std::max(end.run_time(), furthest.run_time() + kFewFramesApart) ||
          !has_one_axis(furthest.track, own, furthest.number))
        continue;
      end.place = {furthest.is_at_break() ? sequence - 1 : sequence, cut.run_time()};
      end.has_left_slot = true;
    }
    return end;
  }

  // While a range is on air, a track that is ahead of the leads goes by its own times. The leads may then
  // give that media a time beyond the range, but what has been listed stays.
  std::optional<Cut> after_those_listed(const Cut& cut, TrackId id, Number first, Position before) {
    const Number beyond = std::max(first, first_beyond(closing_cut_in(id, cut), id));
    const auto came_early = [&](const Slot& slot) {
      return slot.position < before && slot.end_time() < surely_within(range_);
    };
    Number next = beyond;
    while (next < event_.tracks[id]->next && !slots_.has_missed() && came_early(slots_.at(id, next))) ++next;
    if (next > beyond) next = std::min(next, first_reaching(id, first, surely_within(range_)).value_or(next));
    return next > beyond ? std::optional(cut_at({id}, next - 1, true)) : std::nullopt;
  }

  Number search_near(const Cut& cut, TrackId id, const std::function<bool(const Slot&)>& is_beyond) {
    Number number = slots_.number_beside(cut.track, cut.number, id);
    while (number < event_.tracks[id]->next && !slots_.has_missed() && !is_beyond(slots_.at(id, number)))
      ++number;
    const Number oldest = event_.oldest_number(id);
    while (number > oldest && !slots_.has_missed() && is_beyond(slots_.at(id, number - 1))) --number;
    return number;
  }

  // The cut's own number, as far as the track has it, if that means the same media there.
  std::optional<Number> level_number(const Cut& cut, TrackId id) {
    const Number oldest = event_.oldest_number(id);
    const Number next = event_.tracks[id]->next;
    const bool is_level =
        (id == cut.track && !cut.has_left_slot) ||
        (oldest < next && cut.is_level_with(slots_.at(id, std::clamp(cut.number, oldest, next - 1))));
    if (!is_level) return std::nullopt;
    return std::clamp(cut.number + (cut.is_after ? 1 : 0), oldest, next);
  }

  Number first_beyond(const Cut& cut, TrackId id) {
    if (const std::optional<Number> level = level_number(cut, id)) return *level;
    return search_near(cut, id, [&](const Slot& slot) { return !cut.follows(slot); });
  }

  // A track may run on through a discontinuity that it has at another time than the leads, as where a clear
  // lead ends. If the cut lies between the two, this is the number that the track's tag stands before.
  std::optional<Number> break_beside(const Cut& cut, TrackId id) {
    if (cut.is_at_break() || level_number(cut, id)) return std::nullopt;
    const Number number = search_near(cut, id, [&](const Slot& slot) { return slot.reaches(cut.place); });
    if (number <= event_.oldest_number(id) || number >= event_.tracks[id]->next) return std::nullopt;
    const Slot& before = slots_.at(id, number - 1);
    const Slot& after = slots_.at(id, number);
    const bool runs_on =
        event_.level >= kLevelThree ? needs_no_break(before, after) : after.runs_on_from(before);
    if (!after.breaks || !runs_on) return std::nullopt;
    const Duration apart = before.place().discontinuity_sequence == cut.place.discontinuity_sequence
                               ? cut.place.time - before.end_place().time
                               : after.place().time - cut.place.time;
    return apart > 0s && apart <= kMostBetweenBreaks ? std::optional(number) : std::nullopt;
  }

  // The same instant on the other side of the discontinuity before that number.
  MediaPlace across_break(TrackId id, Number number, MediaPlace place) {
    MediaPlace from = slots_.at(id, number - 1).end_place();
    MediaPlace to = slots_.at(id, number).place();
    if (place.discontinuity_sequence != from.discontinuity_sequence) std::swap(from, to);
    return {to.discontinuity_sequence, to.time + (place.time - from.time)};
  }

  Cut cut_in(TrackId id, Cut cut) {
    if (const auto number = break_beside(cut, id)) cut.place = across_break(id, *number, cut.place);
    return cut;
  }

  // It only moves on, as the track's slots before its tag may have been listed.
  Cut closing_cut_in(TrackId id, const Cut& cut) {
    const Cut own = cut_in(id, before_break(cut));
    return own.place > cut.place ? own : cut;
  }

  // A cut at a discontinuity, as the end of the lead's slot before that.
  Cut before_break(const Cut& cut) {
    if (event_.level < kLevelThree || !cut.is_at_break() || cut.number == event_.oldest_number(cut.track))
      return cut;
    Cut before = cut_at({cut.track}, cut.number - 1, true);
    before.has_left_slot = true;
    return before;
  }

  // Whether the track's run time goes on unbroken from that discontinuity sequence up to this number.
  // None: it does as far back as the track goes.
  std::optional<bool> shows_one_axis(TrackId id, std::uint64_t sequence, Number number) {
    const Duration end = slots_.at(id, number).place().time;
    for (; !slots_.has_missed(); --number) {
      const MediaPlace place = slots_.at(id, number).place();
      if (place.discontinuity_sequence <= sequence) return true;
      if (number == event_.oldest_number(id)) return std::nullopt;
      const Slot& before = slots_.at(id, number - 1);
      const Duration step = slots_.at(id, number).breaks ? place.time - before.end_place().time : 0s;
      if (end - place.time > 2 * kMostRenditionLag || place.time <= before.place().time ||
          std::chrono::abs(step) > kFewFramesApart)
        break;
    }
    return false;
  }

  // The other tracks tell of the time before its oldest slot. If it joined there, only their earlier slots
  // count, so that the answer never changes.
  bool has_one_axis(TrackId id, std::uint64_t sequence, Number number) {
    if (const std::optional<bool> shown = shows_one_axis(id, sequence, number)) return *shown;
    const Cut first = cut_at({id}, event_.oldest_number(id), false);
    const StreamClock added = slots_.at(id, first.number).added;
    const MediaPlace near{first.place.discontinuity_sequence, first.place.time - kMostRenditionLag};
    for (TrackId other = 0; std::size_t{other} < event_.tracks.size(); ++other) {
      const Number witness =
          search_near(first, other, [&](const Slot& slot) { return slot.place() >= near; });
      if (witness == event_.tracks[other]->next || shows_one_axis(other, sequence, witness) != true) continue;
      const bool has_expired =
          event_.expired_until != WallTime() &&
          added < slots_.at(other, event_.oldest_number(other)).added + kMostRenditionLag;
      if (has_expired || slots_.at(other, witness).position < first.position) return true;
    }
    return false;
  }

  // Whether the slot lies after the cut by run time, though its track has yet to have the lead's
  // discontinuity.
  bool has_run_past(const Slot& slot, const Cut& cut) {
    const std::uint64_t own = slot.place().discontinuity_sequence;
    return own < cut.place.discontinuity_sequence && !slot.begins_before({own, cut.run_time()}) &&
           has_one_axis(cut.track, own, cut.number);
  }

  // For a slot that its discontinuity sequence puts before the cut. Later slots never change the answer, and
  // a slot that is not after one cut of a lead is after none of its later ones.
  bool lies_after(const Cut& cut, TrackId id, Number number, const Clip::Numbers& numbers) {
    Slot slot = slots_.at(id, number);
    if (slot.end_time() < surely_within(range_)) return false;
    if (const auto moved = numbers.moved.find(number); moved != numbers.moved.end()) {
      move_to(slot, moved->second);
      if (!slot.begins_before(cut.place)) return true;
    }
    return has_run_past(slot, cut);
  }

  // A track's end is the furthest that any of the cuts gives it. Nothing moves it back.
  void extend_to(const Cut& cut, TrackId id, Clip::Numbers& numbers) {
    Number next = first_beyond(cut, id);
    while (next > numbers.next && !slots_.has_missed() && lies_after(cut, id, next - 1, numbers)) --next;
    numbers.next = std::max(numbers.next, next);
  }

  // While no lead has reached the range's end.
  void extend_by_own_times(TrackId id, Clip::Numbers& numbers) {
    const Number sure =
        first_reaching(id, numbers.first, surely_within(range_)).value_or(event_.tracks[id]->next);
    numbers.next = std::max(numbers.next, sure);
    if (!event_.ended) return;
    numbers.next = slots_.first_overlapping(id, numbers.next, {range_.end, WallTime::max()})
                       .value_or(event_.tracks[id]->next);
  }

  void close_at(const Cut& cut, TrackId id, Clip::Numbers& numbers) {
    extend_to(cut, id, numbers);
    const Number published = event_.tracks[id]->next;
    const std::optional<Number> level = level_number(cut, id);
    const Number next = first_beyond(cut, id);
    if (!level && next > numbers.first && leaves_media_to_next(slots_.at(id, next - 1), cut.place)) {
      if (next < published) numbers.settled_by = next + 1;
      if (next < published && numbers.next == next && !slots_.at(id, next).breaks) ++numbers.next;
    } else if (next < published || has_reached(cut, id)) {
      const bool is_whole =
          level ? cut.is_after
                : next > event_.oldest_number(id) && slots_.at(id, next - 1).reaches(cut.place);
      numbers.settled_by = is_whole ? next : std::min(next + 1, published);
    }
  }

  void note_moved(const Cut& cut, bool is_end, TrackId id, Clip::Numbers& numbers) {
    const std::optional<Number> tag = break_beside(cut, id);
    if (!tag) return;
    const Number next = is_end ? numbers.next : *tag;
    for (Number number = is_end ? std::max(*tag, numbers.first) : numbers.first; number < next; ++number) {
      const MediaPlace place = slots_.at(id, number).place();
      if (place.discontinuity_sequence == cut.place.discontinuity_sequence || slots_.has_missed()) return;
      numbers.moved[number] = across_break(id, *tag, place);
    }
  }

  Clip::Numbers begin_at(const Cut& cut, TrackId id) {
    const std::optional<Number> level = level_number(cut, id);
    Number first =
        level ? *level : search_near(cut, id, [&](const Slot& slot) { return slot.goes_beyond(cut.place); });
    // A track may have had the lead's next discontinuity early.
    const auto is_early = [&](Number number) {
      const Slot& slot = slots_.at(id, number);
      const std::uint64_t own = slot.place().discontinuity_sequence;
      return own > cut.place.discontinuity_sequence && !slot.goes_beyond({own, cut.place.time}) &&
             has_one_axis(id, cut.place.discontinuity_sequence, number);
    };
    while (!level && first < event_.tracks[id]->next && is_early(first)) ++first;
    const MediaPlace second = slots_.at(cut.track, cut.number).end_place();
    const bool joins_late = first < event_.tracks[id]->next && first == event_.oldest_number(id) &&
                            (level ? first > cut.number : !slots_.at(id, first).begins_before(second));
    return {.first = first, .next = first, .joins_late = joins_late};
  }

  bool has_reached(const Cut& cut, TrackId id) const {
    const Track& track = *event_.tracks[id];
    if (track.blocks.empty()) return false;
    return cut.is_level_with(track.newest()) ? track.next > cut.number : track.newest().reaches(cut.place);
  }

  const Event& event_;
  const TimeRange range_;
  SlotFinder slots_;
  const std::vector<LeadTrack> leads_;
};

}  // namespace

std::optional<Clip> clip_of(const Event& event, const TimeRange& range, const PageSource& pages) {
  return ClipFinder(event, range, pages).find();
}

std::optional<Clip> unsealed_clip_of(Event event, const TimeRange& range) {
  event.archive = nullptr;
  return clip_of(event, range, {});
}

void move_slots(Event& excerpt, const Clip& clip) {
  for (std::size_t id = 0; id < excerpt.tracks.size(); ++id) {
    std::shared_ptr<const Track>& track = excerpt.tracks[id];
    for (const auto& [number, place] : clip.tracks[id].moved) {
      if (!track->has(number)) continue;
      Slot& slot = own_slot(track, number);
      const bool joins_next = slot.place().discontinuity_sequence < place.discontinuity_sequence;
      move_to(slot, place);
      slot.breaks = false;
      if (joins_next && track->has(number + 1)) own_slot(track, number + 1).breaks = false;
    }
  }
}

Progress progress_of(const Event& event, const TimeRange& range) {
  if (event.ended) return Progress::kOver;
  const std::optional<Clip> clip = unsealed_clip_of(event, range);
  if (!clip) {
    const WallTime live_end = live_end_of(event);
    // A clock that was ahead may have given this time to slots that are in pages by now.
    const bool is_in_pages = range.start > live_end + kMostRenditionLag && range.end <= times_of(event).end;
    return range.start < live_end || is_in_pages ? Progress::kOver : Progress::kToCome;
  }
  if (!clip->until) return Progress::kOnAir;
  // Its beginning may be in a page, and have renditions that were dropped since.
  const WallTime start = range.start - std::chrono::seconds(event.policy.target_duration);
  const MediaPlace from = std::min(clip->from, start_of_master_at(event, start));
  for (const auto& [master, ended] : masters_between(event, from, clip->until)) {
    for (TrackId id = 0; std::size_t{id} < event.tracks.size(); ++id) {
      if (master->names(id) && clip->tracks[id].settled_by > listable_end(event, id))
        return Progress::kSettling;
    }
  }
  return Progress::kOver;
}

Number clip_version(const Event& event, const TimeRange& range) {
  Number slots = 0;
  bool is_near_end = false;
  for (const auto& track : event.tracks) {
    slots += track->next;
    is_near_end |= !track->blocks.empty() && track->newest().end_time() >= surely_within(range);
  }
  return is_near_end ? slots : 0;
}

TimeRange times_of(const Event& event) {
  TimeRange times{WallTime::max(), WallTime()};
  const auto add = [&](const Extent& extent) {
    times = {std::min(times.start, extent.earliest), std::max(times.end, extent.latest)};
  };
  for (const LeadTrack& lead : lead_tracks(event)) {
    add(extent_of(*event.tracks[lead.track], event.tracks[lead.track]->next));
    for (const PageRef& page : event.pages()) {
      if (lead.track < page.tracks.size()) add(page.tracks[lead.track]);
    }
  }
  return {std::min(times.start, times.end), times.end};
}

WallTime expired_until(const Event& event, const TimeRange& range) {
  if (range.start >= std::min(event.expired_until, live_end_of(event))) return event.expired_until;
  // What has expired may have gone by a clock that was ahead of the one that dated the rest.
  WallTime kept_from;
  for (std::size_t id = 0; id < (event.archive ? event.pages().front().tracks.size() : event.tracks.size());
       ++id) {
    WallTime earliest = extent_of(*event.tracks[id], event.tracks[id]->next).earliest;
    for (const PageRef& page : event.pages()) {
      if (id < page.tracks.size()) earliest = std::min(earliest, page.tracks[id].earliest);
    }
    if (earliest != WallTime::max()) kept_from = std::max(kept_from, earliest);
  }
  return std::min(event.expired_until, kept_from);
}

std::vector<WallTime> ends_of_pages(const Event& event) {
  std::vector<WallTime> ends(event.pages().size());
  for (std::size_t id = 0; event.archive && id < event.tracks.size(); ++id) {
    WallTime later = extent_of(*event.tracks[id], event.tracks[id]->next).earliest;
    for (std::size_t index = ends.size(); index-- > 0;) {
      const std::vector<Extent>& extents = event.pages()[index].tracks;
      if (id >= extents.size()) continue;
      ends[index] = std::max(ends[index], std::min(extents[id].latest, later));
      later = std::min(later, extents[id].earliest);
    }
  }
  return ends;
}

WallTime live_end_of(const Event& event) {
  std::pair<MediaPlace, WallTime> furthest{{0, Duration::min()}, {}};
  for (const LeadTrack& lead : lead_tracks(event)) {
    if (event.tracks[lead.track]->blocks.empty()) continue;
    const Slot& slot = event.tracks[lead.track]->newest();
    if (const auto end = slot.end_time()) furthest = std::max(furthest, {slot.end_place(), *end});
  }
  return furthest.second;
}

}  // namespace tidewave::timeline
