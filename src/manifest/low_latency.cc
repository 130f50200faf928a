#include "manifest/low_latency.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "timeline/lowering.h"
#include "timeline/parts.h"

namespace tidewave::manifest {
namespace {

bool is_gap_with_no_parts(const Slot& slot) {
  return slot.kind == Slot::Kind::kGap && !slot.torn;
}

// None until both tracks have come far enough to tell. The playlist's own track must have the number.
std::optional<TrackId> decided_source(const Event& event, const View& view, Number number) {
  const std::optional<TrackId> source = parts_source(event, view, number);
  if (!source || source == view.track) return source;
  if (number >= event.tracks[*source]->next) return std::nullopt;
  // If it continues, its parts may have been listed. Those are forgotten before it is, so they cannot decide.
  const Slot& slot = event.tracks[*source]->at(number);
  const bool continues = (slot.kind == Slot::Kind::kSegment || slot.torn) && !slot.breaks;
  return continues || can_replace(event.tracks[view.track]->at(number), slot) ? source : view.track;
}

struct Served {
  std::span<const timeline::Part> parts;
  std::size_t listed = 0;
};

// A part that is too long or too short may not be listed. So its segment's list stops before it, and then
// gives way to the whole segment. It has been hinted, so it keeps its name and is served.
Served served_parts(const Event& event, const View& view, Number number) {
  const std::optional<TrackId> source = parts_source(event, view, number);
  const timeline::SegmentParts* segment = source ? parts_of(*event.tracks[*source], number) : nullptr;
  if (!source || segment == nullptr) return {};
  // A part that seems to end its segment waits for the close. A hint beyond it would be untrue if a ceiling
  // began there, and Shaka Player takes that 404 for a broken rendition.
  const timeline::Track& track = *event.tracks[*source];
  const bool is_open = number >= std::min(track.next, event.tracks[view.track]->next) && !event.ended;
  const bool waits =
      is_open && !view.ahead && track.has(number - 1) &&
      std::chrono::abs(segment->duration() - track.at(number - 1).duration) < event.policy.part_target / 2;
  const std::size_t count = segment->parts.size() - (waits ? 1 : 0);
  const std::size_t fitting = fitting_parts(*segment, event.policy.part_target, !is_open);
  return {std::span(segment->parts).first(count), is_open || fitting == count ? std::min(fitting, count) : 0};
}

}  // namespace

Result<> check_low_latency(const Event& event) {
  if (event.policy.part_target == 0s)
    return fail("this channel's event began without `low_latency = true`: use master.m3u8");
  const auto is_fmp4 = [](const auto& track) {
    return !track->blocks.empty() && track->newest().object.format == timeline::Format::kMp4;
  };
  if (std::ranges::none_of(event.tracks, is_fmp4))
    return fail("low latency needs fMP4, and this channel's segments are not: use master.m3u8");
  return {};
}

Duration part_hold_back(const timeline::Policy& policy) {
  constexpr Duration kWaitForSilentEdge = 2s;
  // One part is still being made, and one more is the time for the next edge to answer.
  const Duration enough = kWaitForSilentEdge + 2 * policy.part_target;
  return std::max(3 * policy.part_target, std::min(enough, policy.effective_hold_back()));
}

bool brings_parts(const Event& event) {
  const auto has_parts = [](const auto& track) { return !track->parts.empty(); };
  // An encoder's first two segments have none.
  const auto has_just_begun = [](const auto& track) { return track->next - track->first <= 2; };
  return std::ranges::any_of(event.tracks, has_parts) || std::ranges::all_of(event.tracks, has_just_begun);
}

Number low_latency_end(const Event& event, const View& view) {
  const timeline::Track& own = *event.tracks[view.track];
  const Number gaps_held_from = listable_end(event, view.track);
  Number end = std::max(own.first, std::min(gaps_held_from, reached_by_sources(event, view.track)));
  for (; end < own.next; ++end) {
    const std::optional<TrackId> source = decided_source(event, view, end);
    if (!source || (end >= gaps_held_from && is_gap_with_no_parts(event.tracks[*source]->at(end)))) break;
  }
  return end;
}

TrackId low_latency_source(const Event& event, const View& view, Number number) {
  return decided_source(event, view, number).value_or(view.track);
}

std::optional<TrackId> parts_source(const Event& event, const View& view, Number number) {
  const TrackId asked = lowering_source_after(event, view.site, view.track, number - 1);
  const timeline::Track& lower = *event.tracks[asked];
  if (asked == view.track || number <= lower.first) return view.track;
  if (number > lower.next) return std::nullopt;
  const Slot& before = lower.at(number - 1);
  const bool fits =
      before.kind == Slot::Kind::kSegment && can_replace(event.tracks[view.track]->at(number - 1), before);
  return fits ? asked : view.track;
}

std::span<const timeline::Part> listed_parts(const Event& event, const View& view, Number number) {
  const Served served = served_parts(event, view, number);
  return served.parts.first(served.listed);
}

std::optional<PartName> PartName::parse(const std::string_view text) {
  std::string_view rest = text;
  if (!take_prefix(rest, "p")) return std::nullopt;
  const auto track = parse_number<TrackId>(take_until(rest, '-'));
  const auto number = parse_number<Number>(take_until(rest, '.'));
  const auto index = parse_number<std::uint32_t>(take_until(rest, '.'));
  if (!track || !number || !index || rest != "m4s") return std::nullopt;
  return PartName{*track, *number, *index};
}

std::string PartName::text() const {
  return fmt::format("p{}-{}.{}.m4s", track, number, index);
}

PartName name_of_part(const Event& event, const View& view, Number number, std::size_t index) {
  if (index == 0 && event.tracks[view.track]->has(number - 1)) {
    const std::size_t before = served_parts(event, view, number - 1).parts.size();
    if (before != 0 && parts_source(event, view, number - 1) == parts_source(event, view, number))
      return {view.track, number - 1, static_cast<std::uint32_t>(before)};
  }
  return {view.track, number, static_cast<std::uint32_t>(index)};
}

FoundPart find_part(const Event& event, const View& view, Number number, std::size_t index) {
  const FoundPart not_yet{.may_come = !event.ended};
  const Number end = low_latency_end(event, view);
  std::optional<TrackId> source = number <= end ? parts_source(event, view, number) : std::nullopt;
  if (!source) return not_yet;
  std::span<const timeline::Part> parts = served_parts(event, view, number).parts;
  if (number < end && index == parts.size() && index != 0) {
    const std::optional<TrackId> next_source = parts_source(event, view, ++number);
    if (next_source != source) return next_source ? FoundPart() : not_yet;
    parts = served_parts(event, view, number).parts;
    index = 0;
  }
  if (index < parts.size()) return {timeline::ObjectName::of(*source, number, parts[index].object)};
  if (event.ended && number == end && index == 0) return {.follows_last = true};
  return number == end ? not_yet : FoundPart();
}

bool reaches_part(const Event& event, const View& view, Number number, std::uint64_t index) {
  const Number end = low_latency_end(event, view);
  if (number > end) return false;
  if (number == end) return index < listed_parts(event, view, end).size();
  // One past a segment's last part stands for the next segment's first.
  return number + 1 < end || index < std::max<std::size_t>(1, listed_parts(event, view, number).size()) ||
         !listed_parts(event, view, end).empty();
}

std::string rendition_reports(const Event& event, const View& view) {
  if (event.ended || !event.master) return {};
  std::set<TrackId> others;
  for (const timeline::Variant& variant : event.master->variants) others.insert(variant.track);
  for (const timeline::Alternative& alternative : event.master->alternatives) {
    if (alternative.track) others.insert(*alternative.track);
  }
  others.erase(view.track);
  std::string lines;
  for (View other = view; const TrackId track : others) {
    other.track = track;
    Number last = low_latency_end(event, other);
    if (listed_parts(event, other, last).empty() && !event.tracks[track]->has(--last)) continue;
    const std::size_t parts = listed_parts(event, other, last).size();
    lines += fmt::format("#EXT-X-RENDITION-REPORT:URI=\"{}.m3u8\",LAST-MSN={}{}\n", track, last,
                         parts == 0 ? "" : fmt::format(",LAST-PART={}", parts - 1));
  }
  return lines;
}

}  // namespace tidewave::manifest
