#include "timeline/parts.h"

#include <algorithm>
#include <utility>

#include "timeline/edit.h"

namespace tidewave::timeline {

Duration SegmentParts::duration() const {
  Duration sum{};
  for (const Part& part : parts) sum += part.duration;
  return sum;
}

Object SegmentParts::joined() const {
  Object whole{.digest = parts.back().running_digest, .format = parts.back().object.format};
  for (const Part& part : parts) whole.size += part.object.size;
  return whole;
}

std::size_t fitting_parts(const SegmentParts& segment, Duration part_target, bool is_closed) {
  const auto fits = [&](const Part& part) {
    const bool may_be_short = part.independent || (is_closed && &part == &segment.parts.back());
    return part.duration <= part_target && (may_be_short || part.duration >= shortest_part(part_target));
  };
  return std::ranges::find_if_not(segment.parts, fits) - segment.parts.begin();
}

const SegmentParts* parts_of(const Track& track, Number number) {
  const auto found = std::ranges::find(track.parts, number, &SegmentParts::number);
  return found == track.parts.end() ? nullptr : found->get();
}

AddSegment closing_of(const Track& track, TrackId id) {
  const SegmentParts& open = *track.parts.back();
  const Slot& last = track.newest();
  AddSegment change{id,
                    open.number,
                    open.joined(),
                    open.duration(),
                    open.date,
                    last.decoding ? *last.decoding : Decoding{}};
  change.object.signature = last.object.signature;
  change.placement = last.placement;
  change.placement.start += last.duration;
  const std::int64_t ticks =
      media::rescale(change.duration.count(), Duration::period::den, last.timing.timescale);
  change.timing = {static_cast<std::int64_t>(last.timing.start + std::uint64_t{last.timing.length}),
                   static_cast<std::uint32_t>(ticks), last.timing.timescale};
  return change;
}

Slot as_torn_segment(Slot filler, TrackId track) {
  filler.kind = Slot::Kind::kSegment;
  filler.source = track;
  filler.object = filler.torn->object;
  filler.date = filler.torn->date;
  filler.date_rounding = 0;
  if (filler.own_decoding) filler.decoding = std::exchange(filler.own_decoding, nullptr);
  return filler;
}

std::shared_ptr<const TornSegment> torn_segment_of(const Track& track, TrackId id) {
  if (open_segment(track) == nullptr) return nullptr;
  AddSegment parts = closing_of(track, id);
  if (parts.date) parts.date = listed_date_after(&track.newest(), *parts.date);
  return std::make_shared<TornSegment>(TornSegment{parts.object, parts.date});
}

Result<> add_part(Track& track, const AddPart& change, Position position, WallTime published) {
  const SegmentParts* open = open_segment(track);
  if (change.number != track.next || change.index != (open == nullptr ? 0 : open->parts.size()))
    return fail("part {}.{} is not the next of track {}", change.number, change.index, change.track);
  if (track.blocks.empty() || track.newest().kind != Slot::Kind::kSegment)
    return fail("track {} has no segment for a part to follow", change.track);
  if (change.index >= kMaxParts || change.part.duration < 0s || change.part.duration > kLongestTarget)
    return fail("part {}.{} of track {} is beyond the limits", change.number, change.index, change.track);
  auto grown = std::make_shared<SegmentParts>(open ? *open : SegmentParts{change.number, change.date});
  Part& part = grown->parts.emplace_back(change.part);
  part.position = position;
  part.published = published;
  if (open != nullptr) track.parts.pop_back();
  track.parts.push_back(std::move(grown));
  return {};
}

bool agrees_with_parts(const Track& track, const Slot& slot) {
  const SegmentParts* open = open_segment(track);
  if (open == nullptr) return true;
  const auto decoding = [](const Slot& of) { return of.decoding ? *of.decoding : Decoding{}; };
  if (slot.torn) return !slot.breaks;
  const Object joined = open->joined();
  return slot.kind == Slot::Kind::kSegment && slot.object == joined && slot.object.size == joined.size &&
         slot.date == open->date && !slot.breaks && decoding(slot) == decoding(track.newest());
}

void forget_old_parts(Track& track, const Policy& policy) {
  if (track.parts.empty()) return;
  Duration left = kPartsKeptForTargets * std::chrono::seconds(policy.target_duration);
  const StreamClock long_ago = track.newest().added - left;
  Number kept = track.next;
  while (kept > track.first && (left > 0s || track.at(kept - 1).added > long_ago))
    left -= track.at(--kept).span();
  std::erase_if(track.parts, [&](const auto& segment) { return segment->number + 1 < kept; });
  if (track.parts.empty() || track.parts.front()->number >= kept) return;
  auto lapsed = std::make_shared<SegmentParts>(*track.parts.front());
  lapsed->has_lapsed = true;
  track.parts.front() = std::move(lapsed);
}

bool has_well_formed_parts(const Track& track) {
  return std::ranges::all_of(track.parts, [&](const auto& segment) {
    return segment && !segment->parts.empty() && segment->number <= track.next && !track.blocks.empty();
  });
}

}  // namespace tidewave::timeline
