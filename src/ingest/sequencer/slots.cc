#include "ingest/sequencer/slots.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/sequencer/cues.h"
#include "ingest/sequencer/date_ranges.h"
#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/holes.h"
#include "ingest/sequencer/masters.h"
#include "ingest/sequencer/silence.h"
#include "timeline/live_window.h"
#include "timeline/splicing.h"

namespace tidewave::ingest::sequencer {
namespace {

using timeline::Format;

bool has_time_of(const Slot& slot, const Spot& spot) {
  return slot.placement.discontinuity_sequence == spot.period.id && agree(slot.placement.start, spot.start) &&
         agree(end_of(slot), spot.start + spot.duration);
}

// Packed audio that is encrypted whole, under a key that was uploaded.
bool is_sealed_audio(const Segment& segment) {
  const auto seals = [](const timeline::Key& key) { return key.stored && key.encrypts_whole_segments(); };
  const Format format = segment.object.format;
  return (format == Format::kAac || format == Format::kAc3 || format == Format::kEc3 ||
          format == Format::kMp3) &&
         std::ranges::any_of(segment.decoding.keys, seals);
}

// Whether the lender's next slot carries on an ad marker from its gap, which the track has listed itself.
bool would_repeat_marker(const timeline::Track& own, const timeline::Track& lender) {
  if (own.blocks.empty()) return false;
  const auto& listed = own.newest().markers;
  const auto& lent = lender.at(own.next).markers;
  return listed && lent && lender.has(own.next - 1) && lender.at(own.next - 1).kind == Slot::Kind::kGap &&
         std::ranges::find_first_of(*lent, *listed) != lent->end();
}

// The listeners of a language that the run has dropped get one that played beside it, as they would if they
// reloaded. One that is only late or lost never does.
bool replaces_language(const Context& context, const Spot& spot, const timeline::Track& own,
                       const timeline::Track& other) {
  const auto is_audio = [](const timeline::Track& track) {
    const auto& decoding = track.newest().tracks_decoding();
    return decoding && !decoding->streams.empty() && decoding->streams.front().kind == media::Kind::kAudio;
  };
  return !own.blocks.empty() && is_audio(own) && is_audio(other) && other.has(own.next - 1) &&
         has_dropped(context.state, context.state.runs.at(spot.period.run), spot.path);
}

// Whether the slot has this marker, and that is no date range.
bool has_cue(const Slot& slot, const timeline::Marker& marker) {
  return !marker.until && slot.markers && std::ranges::count(*slot.markers, marker) > 0;
}

// What a new track takes from the one that it lines up with.
struct Joining {
  std::int64_t number = 0;  // Negative for a time that its ladder has no number for.
  std::optional<std::uint32_t> family;
  Duration shortfall{};
};

// How many slots of this length a track has in the periods between two others. None is left empty.
std::int64_t slots_between(const Context& context, const Period& earlier, const Period& later,
                           Duration length) {
  std::int64_t count = 0;
  for (std::uint64_t id = earlier.id + 1; id < later.id; ++id) {
    const Period& period = *context.period(id);
    count += std::max<std::int64_t>((period.end.value_or(0s) - period.start + length / 2) / length, 1);
  }
  return count;
}

// The number of the slot that covers the spot, or will. Its ladder counts first, then tracks that are
// cut alike. One that has that slot outweighs one that lags, which may have whole periods to come.
Joining joining_at(const Context& context, const Spot& spot) {
  const Duration length = std::max(spot.duration, kTolerance);
  // An event's first track leaves room for the segments that it has lost, which another may have.
  Joining best{std::max<std::int64_t>((spot.start - spot.period.start + length / 2) / length, 0)};
  std::optional<std::tuple<bool, bool, bool, bool>> best_rank;
  for (const auto& [path, track] : context.program.tracks) {
    const timeline::Track& slots = context.slots(track);
    const auto is_later = [&](const timeline::Placement& place) {
      return std::pair(place.discontinuity_sequence, place.start) >
             std::pair(spot.period.id, spot.start + kTolerance);
    };
    auto number = static_cast<std::int64_t>(slots.next - 1);
    while (std::cmp_greater(number, slots.first) && is_later(slots.at(number).placement)) --number;
    const Slot& slot = slots.at(number);
    const Period* its = context.period(slot.placement.discontinuity_sequence);
    Duration beyond = spot.start - end_of(slot);
    if (its != nullptr && its->id < spot.period.id) beyond += its->end.value_or(0s) - spot.period.start;
    const bool is_sibling = share_ladder(context, spot.period.run, spot.path, path);
    bool is_alike = has_time_of(slot, spot);
    if (const Duration early = slot.placement.start - spot.start; its == &spot.period && early > kTolerance) {
      const auto between = (early + length / 2) / length;
      // The master that makes it a sibling may be late, so equal lengths serve too.
      is_alike = (is_sibling || (agree(slot.duration, spot.duration) && between <= number)) &&
                 agree(early, between * length);
      number -= is_alike ? between : 0;
    } else if (is_sibling && its != nullptr && its->id > spot.period.id) {
      // It has joined in a later period, as its uploads overtook this one's.
      const Duration apart = spot.period.end.value_or(0s) - spot.start + slot.placement.start - its->start;
      const auto between = (apart + length / 2) / length + slots_between(context, spot.period, *its, length);
      is_alike = 0 < between && between <= number;
      number -= is_alike ? between : 0;
    } else if (!is_alike && beyond >= -kTolerance) {
      const auto between = (beyond + length / 2) / length;
      number += 1 + between + (its == nullptr ? 0 : slots_between(context, *its, spot.period, length));
      is_alike = agree(beyond, between * length) &&
                 (agree(slot.duration, spot.duration) || (between == 0 && is_sibling));
    }
    const std::tuple rank(is_sibling, is_alike, context.role(spot.period.run, path).is_main,
                          has_time_of(slot, spot));
    if (rank <= best_rank) continue;
    best_rank = rank;
    // Its ladder has no slot for that time, and has gone on beyond a discontinuity.
    const bool is_skipped =
        is_sibling && !has_time_of(slot, spot) &&
        slots.newest().placement.discontinuity_sequence > slot.placement.discontinuity_sequence &&
        (its != &spot.period || beyond >= -kTolerance);
    best = is_alike ? Joining{number, slot.placement.family, track.shortfall} : Joining{number};
    if (is_skipped) best.number = -1;
  }
  return best;
}

class SlotWriter {
 public:
  SlotWriter(Context& context, const Spot& spot)
      : context_(context), spot_(spot), feed_(context.feed(spot.period.run, spot.path)), track_(join()) {}

  void add_segment(Pending& pending, const Pause& pause) {
    const Segment& segment = *pending.segment;
    timeline::AddSegment change{.track = track_.id,
                                .number = slots().next,
                                .object = signed_object(segment),
                                .duration = spot_.duration,
                                .date = pending.entry.date,
                                .decoding = segment.decoding,
                                .markers = take_markers(pending),
                                .placement = place(),
                                .timing = unwrapped(segment)};
    change.padding = spot_.padding;
    change.placement.closing = pending.last && spot_.duration < 1s;
    const timeline::ClockReadings now = context_.output.read_clocks();
    if (pause.length > 0s)
      change.after_hole = std::min(pending.entry.after_hole, spot_.duration + pause.length);
    timeline::AirClock& clock = context_.state.air_clock;
    const UploadTime had = pending.sender ? pending.sender->had : now.upload;
    WallTime latest = latest_after_hole(change);
    if (pause.may_be_next_ones && clock.zero)
      latest = std::min(latest, *clock.zero + had - pause.length - change.duration);
    // The next segment's pause is counted from how late this upload was.
    const UploadTime made = pause.may_be_next_ones ? had : had - pause.length;
    change.aired = air_time(*context_.event(), change, made, now, clock, latest);
    change.behind = behind_real_time(slots(), change.duration, now.stream, now.wall);
    context_.output.emit(std::move(change));
  }

  // `declared` is the packager's EXT-X-GAP, if it listed one, and `missing` an entry whose files never came.
  void add_filler(Pending* declared, Pending* missing = nullptr) {
    timeline::AddStandIn change{track_.id, slots().next, lender_for(context_, spot_), spot_.duration};
    change.placement = place();
    if (!change.source) change.silence = silence_at(context_, slots(), spot_);
    if (change.silence && feed_ != nullptr)
      change.padding = take_padding(context_, *feed_, 0s, spot_.duration);
    // Players pass over a gap, so its markers wait for the next segment. But they play silence.
    if (change.silence && missing != nullptr && context_.event()->level >= kLevelThree)
      change.markers = take_markers(*missing);
    if (declared != nullptr) {
      change.declared = true;
      change.date = declared->entry.date;
      change.format = declared->entry.format;
      change.markers = take_markers(*declared);
    } else if (context_.is_ending && !change.source && is_declared_by_ladder(context_, spot_)) {
      change.declared = true;
      change.format = slots().newest().object.format;
    } else {
      context_.output.notify(change.source ? Notice::Kind::kStoodIn : Notice::Kind::kGap,
                             fmt::format("{} at number {}", spot_.path, change.number));
    }
    const timeline::ClockReadings now = context_.output.read_clocks();
    change.aired = air_time(*context_.event(), change, now);
    change.behind = behind_real_time(slots(), change.duration, now.stream, now.wall);
    context_.output.emit(std::move(change));
  }

 private:
  const timeline::Track& slots() const { return context_.slots(track_); }
  const Slot* last() const { return slots().blocks.empty() ? nullptr : &slots().newest(); }

  // The next hole can hold this segment's upload up. But a hole takes no more time than its timestamps skip,
  // and is over when the packager hands over the segment that states it.
  WallTime latest_after_hole(const timeline::AddSegment& change) const {
    Number number = slots().next - 1;
    while (slots().has(number) && slots().at(number).breaks && !slots().at(number).timing.is_known())
      --number;
    if (!spot_.period.resumes_at || !slots().has(number)) return WallTime::max();
    const Slot& slot = slots().at(number);
    const Duration step = change.timing.start_time() - slot.timing.start_time();
    const std::optional<WallTime> before = slot.time();
    if (!slot.timing.is_known() || step <= 0s || !before ||
        slot.placement.discontinuity_sequence + (slots().next - number) != spot_.period.id)
      return WallTime::max();
    const std::optional<WallTime>& zero = context_.state.air_clock.zero;
    const std::optional<SegmentTimes>& done = feed_->done;
    const Duration* stated = done ? find(feed_->overstated, done->sequence) : nullptr;
    const bool was_stated =
        zero && done && done->sender && stated != nullptr && *stated > media::kLongestStep;
    return std::min(*before + step, was_stated ? *zero + done->sender->had : WallTime::max());
  }

  const Track& join() {
    Program& program = context_.program;
    if (const Track* known = find(program.tracks, spot_.path)) {
      family_ = context_.slots(*known).newest().placement.family;
      return *known;
    }
    if (context_.event() == nullptr) {
      context_.output.emit(timeline::OpenEvent{context_.state.runs.at(spot_.period.run).rules.policy});
      context_.output.notify(Notice::Kind::kBegan, spot_.path);
      program.opened = context_.now();
    }
    const Joining joining = joining_at(context_, spot_);
    const auto id = static_cast<timeline::TrackId>(context_.event()->tracks.size());
    context_.output.emit(
        timeline::AddTrack{id, static_cast<Number>(std::max<std::int64_t>(joining.number, 0))});
    program.master_stale = true;
    family_ = joining.family;
    return program.tracks[spot_.path] = {id, joining.shortfall};
  }

  // Slots share a family only if their number, period and times agree. A track keeps its family while that is
  // true, and changes it otherwise only to join its ladder, as each change interrupts lowering.
  std::uint32_t family() const {
    bool is_kept = false;
    bool is_taken = false;
    std::optional<std::pair<bool, std::uint32_t>> alike;
    for (const auto& [path, track] : context_.program.tracks) {
      if (!context_.slots(track).has(slots().next)) continue;
      const Slot& slot = context_.slots(track).at(slots().next);
      const bool is_own = slot.placement.family == family_;
      if (!has_time_of(slot, spot_)) {
        is_taken |= is_own;
      } else if (is_own) {
        is_kept = true;
      } else {
        const bool is_sibling = share_ladder(context_, spot_.period.run, spot_.path, path);
        alike = std::max(alike, std::optional(std::pair(is_sibling, slot.placement.family)));
      }
    }
    const bool may_stay = family_ && (is_kept || !is_taken);
    if (alike && (!may_stay || (alike->first && !is_kept))) return alike->second;
    return may_stay ? family_.value_or(0) : ++context_.program.last_family;
  }

  timeline::Placement place() const {
    return {.family = family(),
            .discontinuity_sequence = spot_.period.id,
            .doubted = !may_splice(feed_),
            .start = spot_.start};
  }

  // Only fMP4 counts beyond 33 bits. The rest go on from what the period has listed.
  media::Timing unwrapped(const Segment& segment) const {
    media::Description description{.container = media::Container::kTs, .timing = segment.timing};
    if (segment.object.format == Format::kMp4 || !segment.timing.is_known()) return segment.timing;
    for (const auto& [path, track] : context_.program.tracks) {
      if (context_.slots(track).blocks.empty()) continue;
      const Slot& slot = context_.slots(track).newest();
      if (slot.placement.discontinuity_sequence == spot_.period.id && slot.timing.is_known())
        return description.timing_near(slot.timing.start_time());
    }
    return segment.timing;
  }

  // An encrypted segment's headers may not have been read, and it must still be spliced only with its like.
  timeline::Object signed_object(const Segment& segment) const {
    timeline::Object object = segment.object;
    const bool has_init = segment.decoding.init && segment.decoding.init->signature != 0;
    if (object.signature != 0 || has_init || segment.decoding.keys.empty()) return object;
    // An even number is no readable segment's signature, and this one is no other track's.
    const std::uint32_t unlike_any = 2 * (track_.id + 1);
    if (segment.unreadable) {
      object.signature = unlike_any;
    } else if (last() != nullptr && last()->object.signature != unlike_any) {
      // The origin that took it did not have its key, as after a restart.
      object.signature = last()->object.signature;
    }
    // A master does not tell sample rates or channels, which are all that packed audio can differ in.
    if (object.signature == 0 && is_sealed_audio(segment)) object.signature = unlike_any;
    return object;
  }

  // A source that shares no clock with the one before may take over with the same time again.
  bool may_repeat_last_slot() const {
    return spot_.period.cause == Period::Cause::kTakeover && last() != nullptr &&
           last()->placement.discontinuity_sequence != spot_.period.id &&
           !context_.state.runs.at(spot_.period.run).rules.locked_encoders;
  }

  // The track's last own segment, if that is from another run.
  const Slot* last_of_other_run() const {
    for (Number number = slots().next - 1; slots().has(number); --number) {
      const Slot& slot = slots().at(number);
      if (slot.kind != Slot::Kind::kSegment && !slot.declared) continue;
      const Period* period = context_.period(slot.placement.discontinuity_sequence);
      return period == nullptr || period->run != spot_.period.run ? &slot : nullptr;
    }
    return nullptr;
  }

  // The entry's own, after those of the entries that were passed, unless a stand-in or another source has
  // listed them.
  std::vector<timeline::Marker> take_markers(Pending& pending) {
    std::vector<timeline::Marker> markers = std::exchange(feed_->carried, {});
    std::deque<ListedMarker> listed;
    Duration age{};
    for (Number number = slots().next - 1; !markers.empty() && slots().has(number); --number) {
      const Slot& slot = slots().at(number);
      // They were passed after its last own segment, however long ago that was.
      if (slot.kind == Slot::Kind::kSegment && slot.added + kMostLag < context_.now()) break;
      if (age > 0s || slot.kind == Slot::Kind::kSegment) age += slot.duration;
      if (!slot.markers) continue;
      const Period* period = context_.period(slot.placement.discontinuity_sequence);
      const bool is_own =
          slot.kind == Slot::Kind::kSegment && period != nullptr && period->run == spot_.period.run;
      for (auto each = slot.markers->rbegin(); each != slot.markers->rend(); ++each)
        listed.push_front({&*each, is_own, age});
    }
    drop_cues_listed_by_others(listed, markers);
    if (may_repeat_last_slot()) {
      std::erase_if(pending.entry.markers,
                    [&](const timeline::Marker& marker) { return has_cue(*last(), marker); });
    }
    if (spot_.period.cause == Period::Cause::kTakeover)
      drop_cues_in_force(slots(), spot_.period, markers, pending.entry.markers);
    std::ranges::move(std::exchange(pending.entry.markers, {}), std::back_inserter(markers));
    if (const Slot* before = markers.empty() ? nullptr : last_of_other_run();
        before != nullptr && before->date && pending.entry.date)
      drop_date_ranges_ended_by(std::min(*before->date, *pending.entry.date) - kMostLag, markers);
    reconcile_date_ranges(*context_.event(), markers);
    return markers;
  }

  Context& context_;
  const Spot& spot_;
  InputPlaylist* const feed_;
  std::optional<std::uint32_t> family_;  // The track's so far.
  const Track& track_;
};

}  // namespace

void list_entry(Context& context, const Spot& spot, InputPlaylist& feed) {
  Pending& pending = feed.pending.begin()->second;
  SlotWriter writer(context, spot);
  pending.segment ? writer.add_segment(pending, pause_within(feed, context.state.air_clock))
                  : writer.add_filler(&pending);
  pending.start = spot.start;
  feed.owes_discontinuity = false;
  pop_entry(feed, Fate::kListed, false);
}

void list_segment(Context& context, const Spot& spot, Pending& pending, const Pause& pause) {
  SlotWriter(context, spot).add_segment(pending, pause);
}

void list_filler(Context& context, const Spot& spot, Pending* missing) {
  SlotWriter(context, spot).add_filler(nullptr, missing);
}

std::optional<timeline::TrackId> lender_for(const Context& context, const Spot& spot) {
  const RunId run = spot.period.run;
  const Track* own = find(context.program.tracks, spot.path);
  const InputPlaylist* feed = context.feed(run, spot.path);
  if (own == nullptr || !may_splice(feed)) return std::nullopt;
  const Number number = context.slots(*own).next;
  const std::uint64_t bandwidth = context.role(run, spot.path).bandwidth;
  std::optional<std::tuple<bool, std::uint64_t, timeline::TrackId>> best;
  for (const auto& [path, track] : context.program.tracks) {
    if (!timeline::can_stand_in(*context.event(), own->id, track.id, number)) continue;
    const Slot& slot = context.slots(track).at(number);
    const bool is_alike = share_ladder(context, run, spot.path, path) ||
                          replaces_language(context, spot, context.slots(*own), context.slots(track));
    if (slot.placement.doubted || !has_time_of(slot, spot) || !is_alike ||
        would_repeat_marker(context.slots(*own), context.slots(track)))
      continue;
    const auto [low, high] = std::minmax(context.role(run, path).bandwidth, bandwidth);
    const std::tuple distance(high > bandwidth, high - low, track.id);
    if (!best || distance < *best) best = distance;
  }
  return best ? std::optional(std::get<2>(*best)) : std::nullopt;
}

bool is_declared_by_ladder(const Context& context, const Spot& spot) {
  const Number number = context.slots(context.program.tracks.at(spot.path)).next;
  return std::ranges::any_of(context.program.tracks, [&](const auto& each) {
    const timeline::Track& other = context.slots(each.second);
    return other.has(number) && other.at(number).declared && has_time_of(other.at(number), spot) &&
           share_ladder(context, spot.period.run, spot.path, each.first);
  });
}

bool is_outside_ladder(const Context& context, const Spot& spot) {
  return joining_at(context, spot).number < 0;
}

bool share_ladder(const Context& context, RunId run, std::string_view path, std::string_view other) {
  const std::string& ladder = context.role(run, path).ladder;
  return path != other && !ladder.empty() && context.role(run, other).ladder == ladder;
}

bool can_follow(const Slot& last, const Segment& segment) {
  const auto& before = last.tracks_decoding();
  if (last.object.format != segment.object.format || (before && before->init && !segment.decoding.init))
    return false;
  const std::vector<media::Stream>& streams = segment.decoding.streams;
  if (!before || before->streams.empty() || streams.empty()) return true;
  // Audio may come and go beside the video.
  return before->streams.front().kind == streams.front().kind &&
         std::ranges::all_of(std::array{media::Kind::kVideo, media::Kind::kAudio}, [&](media::Kind kind) {
           const auto old = std::ranges::find(before->streams, kind, &media::Stream::kind);
           const auto now = std::ranges::find(streams, kind, &media::Stream::kind);
           return old == before->streams.end() || now == streams.end() ||
                  old->codec_family() == now->codec_family();
         });
}

}  // namespace tidewave::ingest::sequencer
