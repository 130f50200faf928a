#include "ingest/sequencer/open_segments.h"

#include <algorithm>
#include <functional>
#include <map>

#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/holes.h"
#include "ingest/sequencer/sources.h"
#include "timeline/parts.h"

namespace tidewave::ingest::sequencer {
namespace {

// The live end of one track. Valid until the next emit().
struct TrackEnd {
  TrackEnd(const Context& context, const std::string& path)
      : id(context.program.tracks.at(path).id),
        slots(*context.event()->tracks.at(id)),
        open(timeline::open_segment(slots)),
        period(*context.period(slots.newest().placement.discontinuity_sequence)),
        feed(context.feed(period.run, path)) {}

  // Of the entry that the track's newest slot has, if that is the last to have left the feed.
  std::optional<SegmentTimes> last_entry() const {
    const bool is_level = feed != nullptr && feed->done && feed->fates.rbegin()->second == Fate::kListed &&
                          feed->done->end() == end_of(slots.newest());
    return is_level ? feed->done : std::nullopt;
  }
  // The entry after that one, if a playlist has it.
  Pending* next_entry() const {
    const std::optional<SegmentTimes> last = last_entry();
    return last ? find(feed->pending, last->sequence + 1) : nullptr;
  }

  timeline::TrackId id;
  const timeline::Track& slots;
  const timeline::SegmentParts* open;
  const Period& period;
  InputPlaylist* feed;
};

bool is_open(const Context& context, std::string_view path) {
  const Track* track = find(context.program.tracks, path);
  return track != nullptr && timeline::open_segment(context.slots(*track)) != nullptr;
}

// None: the segment may open.
std::optional<IngestResult::Kind> why_not_open(Context& context, const TrackEnd& end, const Parts& start) {
  using enum IngestResult::Kind;
  const Slot& newest = end.slots.newest();
  const Duration target = context.event()->policy.part_target;
  const Duration first = start.parts.front().duration;
  if (first > target || first < timeline::shortest_part(target)) return kLate;
  const Duration ahead = start.timestamp - newest.timing.start_time() - newest.timing.duration();
  if (end.period.end || !may_precede_parts(newest) || ahead < -kTolerance || !start.may_open) return kStandby;
  if (ahead > kTolerance) return kOutOfOrder;
  if (end.open != nullptr || !end.last_entry() || !end.feed->pending.empty() || end.feed->ended ||
      end.feed->owes_discontinuity || is_giving_way(context))
    return kStandby;
  return std::nullopt;
}

// Variants must stay level, so a torn segment's slot is as long as the longest of its ladder.
Duration length_in_ladder(const Context& context, const std::string& path, const TrackEnd& end) {
  Duration length = end.open->duration();
  for (const auto& [other, track] : context.program.tracks) {
    const timeline::Track& its = context.slots(track);
    const Number number = end.slots.next;
    if (!share_ladder(context, end.period.run, path, other) || !its.has(number - 1) ||
        !its.at(number - 1).placement.is_level_with(end.slots.newest().placement))
      continue;
    if (const auto* parts = timeline::parts_of(its, number)) length = std::max(length, parts->duration());
    if (its.has(number) && !its.at(number).breaks) length = std::max(length, its.at(number).duration);
  }
  return length;
}

void tear(Context& context, const std::string& path, Duration least, Fate fate) {
  const TrackEnd end(context, path);
  const timeline::AddSegment parts = timeline::closing_of(end.slots, end.id);
  const Spot spot{path, end.period, parts.placement.start,
                  std::max(least, length_in_ladder(context, path, end))};
  const bool needs_filler = !agree(spot.duration, parts.duration) && context.event()->level >= kLevelThree;
  Pending torn{.entry = {.date = parts.date},
               .segment = std::make_shared<Segment>(Segment{parts.object, parts.decoding, parts.timing}),
               .last = true};
  // The packager's own entry has lost its place. It keeps its length, from which later ones are placed.
  if (const std::optional<SegmentTimes> last = end.last_entry()) {
    const Pending unlisted{.entry = {std::max(last->duration, spot.duration), parts.date},
                           .made = last->made + last->duration};
    const auto [entry, is_made_up] = end.feed->pending.try_emplace(last->sequence + 1, unlisted);
    if (is_made_up && context.event()->level >= kLevelThree) end.feed->unheard = entry->first;
    Pending& own = entry->second;
    own.start = spot.start;
    if (!needs_filler) torn.entry.markers = std::exchange(own.entry.markers, {});
    end.feed->owes_discontinuity = own.entry.discontinuity;
    pop_entry(*end.feed, fate, needs_filler);
  }
  context.output.notify(Notice::Kind::kTorn, fmt::format("{} at number {}", path, parts.number));
  needs_filler ? list_filler(context, spot) : list_segment(context, spot, torn);
}

}  // namespace

bool may_precede_parts(const Slot& slot) {
  return slot.kind == Slot::Kind::kSegment && slot.object.format == timeline::Format::kMp4 && slot.decoding &&
         slot.decoding->init && slot.decoding->keys.empty() && slot.timing.is_known();
}

const timeline::SegmentParts* listed_start(const timeline::Track& slots,
                                           std::span<const Digest> running_digests) {
  const auto same = std::ranges::find_if(slots.parts, [&](const auto& listed) {
    // An encoder that restarts on the same input makes the same bytes again.
    const Number number = std::min(listed->number, slots.next - 1);
    if (!slots.has(number) ||
        slots.at(number).placement.discontinuity_sequence != slots.newest().placement.discontinuity_sequence)
      return false;
    const std::size_t last = std::min(listed->parts.size(), running_digests.size()) - 1;
    return listed->parts[last].running_digest == running_digests[last];
  });
  return same == slots.parts.end() ? nullptr : same->get();
}

IngestResult::Kind add_parts(Context& context, const std::string& path, const Parts& start) {
  const TrackEnd end(context, path);
  std::vector<Digest> running_digests;
  std::ranges::transform(start.parts, std::back_inserter(running_digests), &timeline::Part::running_digest);
  timeline::AddPart change{end.id, end.slots.next};
  if (const timeline::SegmentParts* same = listed_start(end.slots, running_digests)) {
    change.index = static_cast<std::uint32_t>(same->parts.size());
    if (same != end.open && change.index < start.parts.size()) return IngestResult::Kind::kLate;
  } else {
    if (const auto refusal = why_not_open(context, end, start)) return *refusal;
    if (const auto last = end.last_entry(); last && last->date) change.date = *last->date + last->duration;
  }
  for (; change.index < start.parts.size(); ++change.index) {
    change.part = start.parts[change.index];
    context.output.emit(change);
  }
  return IngestResult::Kind::kDone;
}

// Players have had its date and its place from its first part on. If the packager's playlist now shows a jump
// in the dates or a discontinuity, the next segment gets that.
bool close_whole_segment(Context& context, const std::string& path) {
  if (!is_open(context, path)) return false;
  const TrackEnd end(context, path);
  Pending* own = end.next_entry();
  if (own == nullptr || !own->segment || own->segment->object != end.open->joined()) return false;
  // The rest of a Decoding is read from the init segment, and another release may have read that otherwise.
  const timeline::Decoding& of_parts = *end.slots.newest().decoding;
  const timeline::Decoding& stated = own->segment->decoding;
  if (stated.init != of_parts.init || stated.init_keys != of_parts.init_keys || stated.keys != of_parts.keys)
    return false;
  const Duration reach = end_of(end.slots.newest());
  const Spot spot{path, end.period, own->start && agree(*own->start, reach) ? *own->start : reach,
                  own->entry.duration};
  const Pause pause = pause_within(*end.feed, context.state.air_clock);
  Pending listed = *own;
  listed.entry.date = end.open->date;
  Segment segment = *own->segment;
  segment.decoding = of_parts;
  listed.segment = std::make_shared<Segment>(std::move(segment));
  own->start = spot.start;
  own->entry.markers.clear();
  end.feed->owes_discontinuity = own->entry.discontinuity;
  pop_entry(*end.feed, Fate::kListed, false);
  list_segment(context, spot, listed, pause);
  return true;
}

void put_off_tag(const Context& context, const std::string& path) {
  if (context.event()->policy.part_target == 0s || context.event()->level < kLevelThree) return;
  const TrackEnd end(context, path);
  if (end.feed == nullptr || end.feed->pending.empty()) return;
  Pending& own = end.feed->pending.begin()->second;
  if (!own.entry.discontinuity || own.follows_hole || !own.start) return;
  const SegmentTimes mark = mark_of(end.feed->pending.begin()->first, own);
  const auto has_passed_it = [&](const auto& each) {
    const timeline::Track& other = context.slots(each.second);
    return each.first != path && std::ranges::any_of(other.parts, [&](const auto& parts) {
             if (!other.has(parts->number - 1)) return false;
             const Slot& before = other.at(parts->number - 1);
             const Duration timestamp = before.timing.start_time() + before.timing.duration();
             return before.placement.discontinuity_sequence == end.period.id &&
                    agree(end_of(before), mark.start) && agree(mark.timestamp.value_or(timestamp), timestamp);
           });
  };
  if (std::ranges::none_of(context.program.tracks, has_passed_it)) return;
  own.entry.discontinuity = false;
  own.hands_on_tag = true;
}

bool awaits_last_parts(const Context& context, const std::string& path) {
  if (!is_open(context, path)) return false;
  const TrackEnd end(context, path);
  const Pending* own = end.next_entry();
  return own != nullptr && own->segment && own->segment->object.size > end.open->joined().size &&
         !context.reached(own->since + kTimeout);
}

bool close_torn_segment(Context& context, const Spot& in_place_of) {
  if (!is_open(context, in_place_of.path)) return false;
  const TrackEnd end(context, in_place_of.path);
  const bool is_same_slot =
      &in_place_of.period == &end.period && agree(in_place_of.start, end_of(end.slots.newest()));
  tear(context, in_place_of.path, is_same_slot ? in_place_of.duration : 0s, Fate::kPassed);
  return true;
}

bool has_open_segments(const Context& context) {
  return std::ranges::any_of(context.program.tracks,
                             [&](const auto& each) { return is_open(context, each.first); });
}

Duration shown_in_parts(const Context& context) {
  Duration shown{};
  for (const auto& [path, track] : context.program.tracks) {
    const timeline::SegmentParts* open = timeline::open_segment(context.slots(track));
    if (open != nullptr && context.role(context.program.air, path).is_main)
      shown = std::max(shown, open->duration());
  }
  return shown;
}

bool has_parts_short_of(const Context& context, Duration time) {
  return std::ranges::any_of(context.program.tracks, [&](const auto& each) {
    const timeline::Track& slots = context.slots(each.second);
    const timeline::SegmentParts* open = timeline::open_segment(slots);
    return open != nullptr && end_of(slots.newest()) + open->duration() + kTolerance < time;
  });
}

bool close_open_segments(Context& context, Fate if_torn) {
  bool has_closed = false;
  for (const auto& [path, track] : context.program.tracks) has_closed |= close_whole_segment(context, path);
  // The longest go first, as they can stand in for the others.
  std::multimap<Duration, const std::string*, std::greater<>> by_length;
  for (const auto& [path, track] : context.program.tracks) {
    if (const auto* open = timeline::open_segment(context.slots(track)))
      by_length.emplace(open->duration(), &path);
  }
  for (const auto& [length, path] : by_length) tear(context, *path, 0s, if_torn);
  return has_closed || !by_length.empty();
}

}  // namespace tidewave::ingest::sequencer
