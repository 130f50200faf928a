#include <algorithm>

#include "ingest/playlist/attributes.h"
#include "migration/convert.h"
#include "migration/old_channel.h"
#include "timeline/lowering.h"

namespace tidewave::migration {
namespace {

using timeline::Number;

std::vector<timeline::Key> keys_of(const std::vector<v2::Key>& old) {
  std::vector<timeline::Key> keys;
  keys.reserve(old.size());
  for (const v2::Key& key : old) {
    keys.push_back(ingest::with_attributes(timeline::Key{}, key.attributes));
    if (key.stored) keys.back().stored = convert(*key.stored);
  }
  return keys;
}

std::shared_ptr<const timeline::Decoding> decoding_of(const std::shared_ptr<const v2::Decoding>& old) {
  return old ? std::make_shared<timeline::Decoding>(convert(*old)) : nullptr;
}

timeline::Variant variant_of(const v2::Variant& old) {
  const timeline::Variant variant{
      .track = old.track, .bandwidth = old.bandwidth, .family = old.family, .ladder = old.ladder};
  return ingest::with_attributes(variant, old.attributes);
}

timeline::Master master_of(const v2::Master& old) {
  timeline::Master master{.lines = old.lines};
  for (const v2::Alternative& each : old.alternatives)
    master.alternatives.push_back(
        ingest::with_attributes(timeline::Alternative{each.track}, each.attributes));
  std::ranges::transform(old.variants, std::back_inserter(master.variants), variant_of);
  return master;
}

// Before format 3 the event had the discontinuities, and from then on the slots.
timeline::Slot slot_of(const v2::Event& event, const v2::Slot& old, Number number) {
  const auto of_event =
      std::ranges::upper_bound(event.discontinuities, number) - event.discontinuities.begin();
  timeline::Slot slot{.object = convert(old.object),
                      .position = old.position,
                      .added = old.added,
                      .duration = old.duration,
                      .date = old.date,
                      .decoding = decoding_of(old.decoding),
                      .kind = static_cast<timeline::Slot::Kind>(old.kind),
                      .source = old.source,
                      .date_rounding = old.date_rounding,
                      .duration_rounding = old.duration_rounding,
                      .declared = old.declared,
                      .placement = {.family = old.placement.family,
                                    .discontinuity_sequence = old.placement.discontinuity_sequence +
                                                              event.forgotten_discontinuities + of_event,
                                    .closing = old.placement.closing,
                                    .doubted = old.placement.doubted},
                      .breaks = old.breaks || std::ranges::binary_search(event.discontinuities, number),
                      .own_decoding = decoding_of(old.own_decoding),
                      .is_sound = old.is_sound};
  if (old.markers) {
    auto markers = std::make_shared<std::vector<timeline::Marker>>();
    for (const v2::Marker& marker : *old.markers) markers->push_back(convert(marker));
    slot.markers = std::move(markers);
  }
  return slot;
}

// Before format 3 the event had one list. A track that has yet to reach a range gets it with its segment.
std::shared_ptr<const timeline::DateRanges> date_ranges_of(const v2::Event& event, const v2::Track& track) {
  const auto& old = track.date_ranges ? track.date_ranges : event.date_ranges;
  if (!old) return nullptr;
  auto ranges = std::make_shared<timeline::DateRanges>();
  for (const v2::DateRange& range : *old) {
    if (track.date_ranges || range.number < track.next)
      ranges->push_back({range.number, convert(range.marker)});
  }
  std::ranges::stable_sort(*ranges, {}, &timeline::DateRange::number);
  return ranges;
}

// Each slot's start in its run's time. Rows have that of the newest, and the others follow from their
// lengths.
std::vector<Duration> starts_of(const v2::Event& event, v2::TrackId id, const OldChannel& notes) {
  const v2::Track& track = *event.tracks[id];
  std::vector<Duration> starts(track.next - track.first_of_blocks);
  Duration start{};
  for (Number number = track.next; number-- > track.first_of_blocks;) {
    const v2::notes::Row* row = event.ended ? nullptr : notes.row(id, number);
    start = row == nullptr ? start - track.at(number).duration : row->start;
    starts[number - track.first_of_blocks] = start;
  }
  return starts;
}

timeline::Track track_of(const v2::Event& event, v2::TrackId id, const OldChannel& notes) {
  const v2::Track& old = *event.tracks[id];
  const std::vector<Duration> starts = starts_of(event, id, notes);
  timeline::Track track{.first = old.first,
                        .next = old.next,
                        .first_of_blocks = old.first_of_blocks,
                        .date_ranges = date_ranges_of(event, old),
                        .raised_from = old.raised_from};
  // Only the event's newest segment has its time of publication. The stream clock gives the others'.
  timeline::StreamClock newest{};
  for (const auto& each : event.tracks) {
    if (!each->blocks.empty()) newest = std::max(newest, each->blocks.back()->back().added);
  }
  Number number = old.first_of_blocks;
  for (const auto& slots : old.blocks) {
    auto block = std::make_shared<timeline::Track::Block>();
    block->reserve(slots->size());
    for (const v2::Slot& slot : *slots) {
      block->push_back(slot_of(event, slot, number));
      block->back().published = event.last_published - (newest - slot.added);
      block->back().placement.start = starts[number++ - old.first_of_blocks];
    }
    track.blocks.push_back(std::move(block));
  }
  return track;
}

// Before format 3 a step began at a number.
timeline::Position start_of(const v2::LoweringStep& step, const v2::Event& event, timeline::Position end) {
  if (event.policy.checks_splices()) return step.from;
  timeline::Position start = end + 1;
  for (const auto& track : event.tracks) {
    const Number number = std::max(step.from, track->first);
    if (track->has(number)) start = std::min(start, track->at(number).position);
  }
  return start;
}

// The last position before a site's present ceiling. Earlier ceilings mattered only to the sessions of the
// time.
timeline::Position before_ceiling(const v2::State& state, const std::string& site) {
  timeline::Position before = state.position;
  for (const auto& [name, channel] : state.channels) {
    const v2::Event& event = *channel->events.back();
    if (const auto steps = event.lowering.find(site); steps != event.lowering.end() && !event.ended)
      before =
          std::min(before, std::max(start_of(steps->second.back(), event, state.position), event.id) - 1);
  }
  return before;
}

timeline::Event event_of(const std::string& channel, const v2::Event& old, const OldChannel& notes,
                         timeline::Position end) {
  timeline::Event event{.id = old.id,
                        .policy = convert(old.policy),
                        .ended = old.ended,
                        .last_published = old.last_published,
                        .first_target_duration = old.first_target_duration,
                        .offered_at = old.id,
                        .channel = channel};
  // The upgrade ends all sessions, so nothing needs to be held back from any site.
  event.releases = {old.ended ? end : old.released.through};
  if (old.master) event.master = std::make_shared<timeline::Master>(master_of(*old.master));
  for (v2::TrackId id = 0; std::size_t{id} < old.tracks.size(); ++id)
    event.tracks.push_back(std::make_shared<timeline::Track>(track_of(old, id, notes)));
  if (event.master) timeline::note_splices(event, 0);
  if (old.earlier_variants) {
    auto earlier = std::make_shared<std::vector<timeline::EarlierVariant>>();
    for (const v2::EarlierVariant& each : *old.earlier_variants)
      earlier->push_back({variant_of(each.variant), each.until});
    event.earlier_variants = std::move(earlier);
  }
  return event;
}

}  // namespace

timeline::Object convert(const v2::Object& object) {
  return {.digest = object.digest,
          .size = object.size,
          .format = static_cast<timeline::Format>(object.format),
          .holders = object.holders,
          .signature = object.signature};
}

timeline::Decoding convert(const v2::Decoding& decoding) {
  timeline::Decoding converted{.init_keys = keys_of(decoding.init_keys), .keys = keys_of(decoding.keys)};
  if (decoding.init) converted.init = convert(*decoding.init);
  return converted;
}

timeline::Marker convert(const v2::Marker& marker) {
  return {.line = marker.line, .until = marker.until, .id = marker.id};
}

timeline::Policy convert(const v2::Policy& policy) {
  return {.target_duration = policy.target_duration,
          .live_window = policy.live_window,
          .rewind_window = policy.rewind_window,
          .retention = policy.retention,
          .hold_back = policy.hold_back,
          .awaits_release = policy.awaits_release};
}

// The chain stays as it is: it names the old entry, which is the same on every origin.
Result<timeline::State> convert(const v2::State& state, const v2::notes::Tables<v2::Table>& tables) {
  timeline::State::Data data{
      .position = state.position, .chain = state.chain, .clock = state.clock, .history = state.history};
  for (const auto& [name, old] : state.channels) {
    const OldChannel notes(tables, name);
    auto channel = std::make_shared<timeline::Channel>();
    for (const auto& event : old->events)
      channel->events.push_back(
          std::make_shared<timeline::Event>(event_of(name, *event, notes, state.position)));
    data.channels.emplace(name, std::move(channel));
  }
  auto ceilings = std::make_shared<timeline::State::Ceilings>();
  auto steps = std::make_shared<timeline::State::CeilingSteps>();
  for (const auto& [site, old] : state.ceilings) {
    const timeline::Ceiling ceiling{.automatic = old.automatic, .by_operator = old.by_operator};
    const timeline::CeilingStep step{before_ceiling(state, site), state.position, ceiling.in_force()};
    ceilings->emplace(site, ceiling);
    steps->emplace(site, std::make_shared<std::vector<timeline::CeilingStep>>(1, step));
  }
  data.ceilings = std::move(ceilings);
  data.ceiling_steps = std::move(steps);
  return timeline::State::from_data(std::move(data));
}

}  // namespace tidewave::migration
