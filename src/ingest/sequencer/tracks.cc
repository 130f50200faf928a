#include "ingest/sequencer/tracks.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/sequencer/cues.h"
#include "ingest/sequencer/date_ranges.h"
#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/fillers.h"
#include "ingest/sequencer/holes.h"
#include "ingest/sequencer/masters.h"
#include "ingest/sequencer/open_segments.h"
#include "ingest/sequencer/run_time.h"
#include "ingest/sequencer/silence.h"
#include "ingest/sequencer/slots.h"
#include "ingest/sequencer/sources.h"
#include "timeline/gaps.h"
#include "timeline/parts.h"

namespace tidewave::ingest::sequencer {
namespace {

using Cause = Period::Cause;

// Begins a period after a time that no track has. False if nothing changed.
bool leave_out(Context& context, const Spot& hole) {
  if (close_open_segments(context, Fate::kPassed)) return true;
  const Duration end = hole.start + hole.duration;
  if (!context.begin_period(hole.period.run, Cause::kOutage, end, std::min(context.live_edge(), end)))
    return false;
  const Track* own = find(context.program.tracks, hole.path);
  const Track& track = own == nullptr ? context.program.tracks.begin()->second : *own;
  context.output.notify(Notice::Kind::kLeftOut, fmt::format("before number {}", context.slots(track).next));
  return true;
}

// One track, at the place where its next slot begins.
class Cursor {
 public:
  Cursor(Context& context, const std::string& path, Track& track)
      : context_(context), path_(path), track_(&track) {
    const Slot& newest = context.slots(track).newest();
    enter(*context.period(newest.placement.discontinuity_sequence), end_of(newest));
    last_feed_ = feed_;
    shortfall_ = track.shortfall;
  }

  // For a playlist that is no track yet. It begins at its first entry.
  Cursor(Context& context, const std::string& path, const Period& period, const SegmentTimes& first)
      : context_(context), path_(path) {
    enter(period, first.start);
    // If only its arrival has placed it, a tag that is near the period's is the same one.
    const bool may_be_its_tag = feed_->doubted && period.cause == Cause::kTag && front()->entry.discontinuity;
    is_at_start_ = first.start < period.start + std::max(half(), may_be_its_tag ? kTimeout : 0s);
    // A takeover may come just before a tag.
    if (period.cause == Cause::kTakeover && front()->entry.discontinuity)
      is_at_start_ &= is_tag_of_period(first.start);
  }

  bool step(bool may_fill) {
    for (;; cross()) {
      pass_old_entries();
      if (awaits_last_pictures()) return false;
      if (!is_period_over()) break;
    }
    Pending* next = entry_here();
    if (context_.is_giving_way && !period_->end &&
        (next == nullptr ? reach_ + half() : front_mark().middle()) > context_.live_edge())
      return false;
    if (next != nullptr && next->is_whole() && needs_period(*next)) {
      // An empty period is replaced, so the other tracks first list what they have for it.
      if (!may_fill && context_.is_last_period_empty()) return false;
      if (begin_tag(*next)) return true;
    }
    if (next != nullptr && track_ != nullptr && !is_at_start_ && period_->end && is_before_own_tag() &&
        has_ladder_moved_on()) {
      pop_entry(*feed_, Fate::kPassed, true);
      return true;
    }
    if (next != nullptr && next->segment) {
      if (track_ == nullptr || is_at_start_) return list(*next);
      const LostCut lost = lost_cut_in(context_, spot_of(*next), next->since);
      return lost.stand_in ? fill(*lost.stand_in, nullptr) : !lost.is_awaited && list(*next);
    }
    if (!may_fill) return false;
    if (next != nullptr && next->entry.gap)
      return !awaits_lender(context_, spot_of(*next), *next) &&
             !awaits_timestamps(context_, spot_of(*next), *next) && list(*next);
    if (track_ == nullptr) return false;
    if (next == nullptr && has_step_to_silence())
      return fill(filler_at(context_, {path_, *period_, reach_}, nullptr), nullptr);
    const std::optional<Spot> due = due_filler(context_, {path_, *period_, reach_}, next, shortfall_);
    return due ? fill(*due, next) : pass_hole(next);
  }

 private:
  void enter(const Period& period, Duration reach) {
    period_ = &period;
    feed_ = context_.feed(period.run, path_);
    reach_ = reach;
  }
  const Period* next_period() const { return context_.period(period_->id + 1); }
  bool is_locked(const Period& period) const {
    return period.cause == Cause::kTakeover && context_.state.runs.at(period.run).rules.locked_encoders;
  }
  Duration half() const { return usual_length(context_, path_, feed_) / 2; }
  Spot spot_of(const Pending& pending) const {
    return {path_, *period_, pending.start.value_or(reach_), pending.entry.duration};
  }
  Pending* front() const {
    return feed_ == nullptr || feed_->pending.empty() ? nullptr : &feed_->pending.begin()->second;
  }
  SegmentTimes front_mark() const { return mark_of(feed_->pending.begin()->first, *front()); }
  bool is_tagged(const Pending& pending) const {
    return pending.entry.discontinuity || feed_->owes_discontinuity;
  }

  // Whether the feed's first entry follows the one that the track listed last.
  bool is_sequel() const {
    return track_ != nullptr && feed_ == last_feed_ && feed_->done &&
           feed_->done->sequence + 1 == feed_->pending.begin()->first &&
           feed_->fates.rbegin()->second == Fate::kListed && feed_->done->end() == reach_ && !has_gone_back();
  }
  // As start_of_parted_sound() makes it.
  bool has_gone_back() const {
    return feed_->kind == media::Kind::kAudio && !front()->entry.discontinuity && front()->segment &&
           front()->segment->timing.is_known() &&
           front()->start.value_or(reach_) + media::kLongestStep < reach_;
  }

  // Those whose time the track has listed, or that are from before the period.
  void pass_old_entries() {
    if (track_ != nullptr && feed_ != nullptr && is_at_start_ && period_->cause == Cause::kTakeover)
      drop_listed_cues(context_.slots(*track_), *period_,
                       is_locked(*period_) ? std::optional(2 * half()) : std::nullopt, *feed_);
    while (track_ != nullptr && front() != nullptr && !is_sequel()) {
      const SegmentTimes mark = front_mark();
      if (front()->start ? !is_old(mark) || is_off_air(mark) : !first_ready(*feed_)) return;
      if (front()->entry.discontinuity)
        feed_->owes_discontinuity =
            mark.start >= period_->start + half() || (front()->follows_hole && has_left_clock_of_period());
      const bool stood_by = period_->cause == Cause::kTakeover && mark.middle() < period_->start;
      if (!stood_by && front()->start && period_->run == context_.program.air && !period_->end &&
          is_out_of_reach(*feed_, mark, context_.live_edge()))
        context_.output.notify(Notice::Kind::kOtherClock, path_);
      pop_entry(*feed_, stood_by ? Fate::kStandingBy : Fate::kPassed, true);
    }
  }

  // A gap that makes up for a shortfall can reach beyond a takeover. The source may yet return with that
  // time.
  bool is_off_air(const SegmentTimes& mark) const {
    const Period* next = next_period();
    return is_back_on_air(mark) || (next != nullptr && next->cause == Cause::kTakeover && period_->end &&
                                    mark.start + kTolerance >= *period_->end && !is_of_this_period(mark) &&
                                    !is_replaced_by_takeover());
  }

  // Whether the run has since returned with the pictures of that time. The ladder has them there.
  bool is_back_on_air(const SegmentTimes& mark) const {
    return context_.role(period_->run, path_).is_main &&
           std::ranges::any_of(context_.program.periods, [&](const Period& later) {
             return later.id > period_->id && later.run == period_->run && later.cause == Cause::kTakeover &&
                    later.start <= mark.start + kTolerance;
           });
  }

  // Another source has gone on from where this video broke off. What comes after that break would show twice.
  bool is_replaced_by_takeover() const {
    const Period* next = next_period();
    return next != nullptr && next->cause == Cause::kTakeover && front()->segment &&
           front()->since > next->opened && !is_at_start_ &&
           context_.slots(*track_).newest().kind == Slot::Kind::kGap &&
           context_.role(period_->run, path_).is_main;
  }

  // How far players, who add up lengths, have come after its last gaps. Each may have another track's start.
  Duration reach_of_gaps() const {
    const timeline::Track& slots = context_.slots(*track_);
    Number number = slots.next - 1;
    Duration gaps{};
    while (slots.at(number).kind == Slot::Kind::kGap && !slots.at(number).breaks && slots.has(number - 1))
      gaps += slots.at(number--).duration;
    // A greater difference is not mended by one more gap, so it must not keep all segments out.
    return std::clamp(end_of(slots.at(number)) + gaps, reach_, reach_ + kTolerance);
  }

  // Whether a locked source may have the rest of the segment that the track's last slot has only some parts
  // of.
  bool completes_torn_segment(const SegmentTimes& mark) const {
    const timeline::Track& slots = context_.slots(*track_);
    return is_locked(*period_) && timeline::parts_of(slots, slots.next - 1) != nullptr &&
           slots.newest().duration + kTolerance < mark.duration &&
           mark.end() > std::max(reach_, period_->start) + kTolerance;
  }

  bool is_old(const SegmentTimes& mark) const {
    // Viewers have seen its start in a stand-in, and the same variant has the rest.
    if (!is_at_start_ && context_.slots(*track_).newest().kind == Slot::Kind::kStandIn &&
        mark.start + 2 * kTolerance < reach_)
      return true;
    // Players add up lengths, so one that overlaps a gap would shift all that follows it. That is
    // borne only for a segment that was long, and not late, and never for pictures that it would put far
    // behind.
    if (!is_at_start_ && context_.slots(*track_).newest().kind == Slot::Kind::kGap &&
        mark.start + 2 * kTolerance < reach_of_gaps() &&
        ((feed_->kind == media::Kind::kVideo && mark.timestamp &&
          mark.start + media::kLongestStep < reach_) ||
         is_listed_elsewhere(context_, *period_, mark.end(), mark.end() + mark.duration) ||
         is_listed_elsewhere(context_, *period_, mark.end() - 2 * kTolerance, mark.end(),
                             front()->since - kTimeout)))
      return true;
    if (is_replaced_by_takeover()) return true;
    if (!is_at_start_ || period_->cause == Cause::kTag) return mark.middle() < reach_;
    // A run may have gone on air with a rendition that began after the others. More than one segment from
    // before that would put the track out of step with it.
    if (period_->cause == Cause::kStart) {
      const Slot* twin = twin_of(context_, path_, *period_, reach_);
      if (twin == nullptr ? front()->is_whole() && mark.end() + kTolerance >= reach_ &&
                                !(is_second_tagged() && agree(mark.end(), reach_))
                          : agree(twin->placement.start, mark.start))
        return false;
    }
    if (mark.start + kTolerance >= reach_ || completes_torn_segment(mark)) return false;
    // Players add up lengths, so one that lies across the start is taken if that leaves the track nearer to
    // the others. If only its arrival has placed it, it may not lie across the start at all.
    const Duration owed = feed_->doubted ? std::max<Duration>(shortfall_, 0s) : shortfall_;
    return mark.end() <= reach_ + kTolerance || mark.middle() + owed < reach_;
  }

  // Whether a hole between the track's last entry and the next needs a slot. One that lies within a variant's
  // usual segment gets none, or its numbers would part from its ladder's.
  bool is_beyond_padding(const SegmentTimes& mark) const {
    if (!mark.timestamp) return mark.start > reach_ + half();
    if (!context_.role(period_->run, path_).is_main) return mark.start > reach_ + media::kLongestStep;
    return mark.start > std::max(reach_ + half(), feed_->done.value_or(mark).start + 2 * half() + kTolerance);
  }

  bool takes_silence() const {
    return track_ != nullptr && timeline::takes_silence(context_.slots(*track_).newest());
  }

  // Whether silence comes before the feed's first entry, whose timestamps show that no other is missing.
  // Padding makes up only for one short step at a time, and for none at the start of a period.
  bool has_step_to_silence() const {
    if (!takes_silence() || front() == nullptr || !front()->is_ready() || !feed_->done ||
        feed_ != last_feed_ || feed_->done->sequence + 1 != feed_->pending.begin()->first)
      return false;
    const SegmentTimes mark = front_mark();
    if (!mark.timestamp || (is_tagged(*front()) && !front()->follows_hole)) return false;
    const bool may_pad = !is_at_start_ && is_sequel() && context_.slots(*track_).newest().padding == 0s;
    const Duration until =
        is_at_start_ ? mark.start : std::min(mark.start, period_->end.value_or(mark.start));
    return until > reach_ + (may_pad ? media::kLongestStep : kTolerance);
  }

  // The entry for the track's next slot, if the feed has listed it. A pause of all renditions leaves no hole.
  Pending* entry_here() const {
    if (front() == nullptr || !front()->start) return nullptr;
    const SegmentTimes mark = front_mark();
    if (begins_with_period() && !period_->end) return front();
    const bool has_hole =
        is_sequel() ? is_beyond_padding(mark) && is_listed_elsewhere(context_, *period_, reach_, mark.start)
                    : mark.start > reach_ + (is_at_start_ ? half() : kTolerance);
    if (has_hole || has_step_to_silence()) return nullptr;
    const Slot* twin =
        track_ == nullptr || is_sequel() ? nullptr : twin_of(context_, path_, *period_, reach_);
    if (twin != nullptr && twin->duration > kTolerance && mark.start + kTolerance >= end_of(*twin))
      return nullptr;
    return is_of_this_period(mark) ? front() : nullptr;
  }

  // A rendition enters the packager's discontinuity at its own tag. Time decides for one that has none.
  bool is_of_this_period(const SegmentTimes& mark) const {
    const Period* next = next_period();
    if (next == nullptr) return true;
    if (needs_period(*front()) || is_back_on_air(mark)) return false;
    if (next->cause == Cause::kTag)
      return mark.start + kTolerance < next->start || mark.end() <= next->start + half() ||
             is_before_own_tag() || is_at_cut_before_tag(mark) || is_before_hole(mark, *next);
    const Duration end = period_->end.value_or(0s);
    // The next source's video takes up at that end, so more of this one's would show a time twice.
    const bool is_continued = next->cause == Cause::kTakeover && context_.role(period_->run, path_).is_main;
    const Duration owed = is_continued ? std::min<Duration>(shortfall_, 0s) : shortfall_;
    return mark.end() <= end + kTolerance || (mark.start + kTolerance < end && mark.middle() < end + owed);
  }

  // A hole ends a rendition's period only with the segment that it lies in.
  bool is_before_hole(const SegmentTimes& mark, const Period& next) const {
    return !front()->entry.discontinuity && mark.start < next.start + 2 * half() + media::kLongestStep &&
           clock_distance(mark, {.timestamp = next.resumes_at}) > kTolerance;
  }

  // A splice can lie within the tolerance of a usual cut. Another track then has a short segment between
  // them.
  bool is_at_cut_before_tag(const SegmentTimes& mark) const {
    return std::ranges::any_of(context_.program.tracks, [&](const auto& each) {
      const timeline::Track& other = context_.slots(each.second);
      Number number = other.next - 1;
      while (other.has(number) && other.at(number).placement.discontinuity_sequence > period_->id) --number;
      if (!other.has(number) || other.at(number).placement.discontinuity_sequence != period_->id)
        return false;
      return std::chrono::abs(other.at(number).placement.start - mark.start) <
             next_period()->start - mark.start;
    });
  }

  // Whether the entry after the first has the tag for the last period, as when it has one segment more than
  // the others.
  bool is_before_own_tag() const { return is_second_tagged() && !next_period()->end; }
  bool is_second_tagged() const {
    const Pending* second = find(feed_->pending, feed_->pending.begin()->first + 1);
    return second != nullptr && second->entry.discontinuity;
  }

  // Whether a tag at this time is the one with which the period begins, and not the next.
  bool is_tag_of_period(Duration at) const {
    const Period* next = next_period();

    if (next != nullptr && next->cause == Cause::kTag) return at - period_->start <= next->start - at;
    return feed_->doubted || period_->cause == Cause::kTag || at <= period_->start + kTolerance;
  }

  // Whether a hole has begun the period, and the feed's first entry has had another step since.
  bool has_left_clock_of_period() const {
    if (!period_->resumes_at) return false;
    const SegmentTimes mark = front_mark();
    const Duration since = clock_distance({.timestamp = period_->resumes_at}, mark).value_or(0s);
    return std::chrono::abs(period_->start + since - mark.start) > media::kLongestStep;
  }

  // Whether a discontinuity must stand before the entry, and none does yet.
  bool needs_period(const Pending& pending) const {
    if (!is_tagged(pending)) return false;
    const bool follows_step = pending.follows_hole || (feed_->owes_discontinuity && front_mark().timestamp);
    if (track_ != nullptr && follows_step && has_left_clock_of_period()) return true;
    if (is_at_start_)
      return track_ != nullptr && pending.entry.discontinuity &&
             !is_tag_of_period(pending.start.value_or(reach_));
    if (track_ == nullptr) return next_period() == nullptr;
    const Duration at = pending.start.value_or(reach_);
    const bool is_own_tag = at >= period_->start + half() || !is_tag_of_period(at);
    if (pending.entry.discontinuity && is_own_tag && !pending.follows_hole) return true;
    // After nothing but gaps, the period's own discontinuity serves.
    const timeline::Track& slots = context_.slots(*track_);
    for (Number number = slots.next - 1; slots.has(number) && slots.at(number).kind == Slot::Kind::kGap;
         --number) {
      if (slots.at(number).breaks) return false;
    }
    return true;
  }

  // Every track lists something in every period, so that all count the same discontinuities.
  bool is_period_over() const {
    const Period* next = next_period();
    if (next == nullptr || track_ == nullptr || is_at_start_ || entry_here() != nullptr) return false;
    // The video's last segment before a hole needs sound, however little of it there is.
    if (next->resumes_at && takes_silence()) {
      const Duration own = front() == nullptr ? next->start : front()->start.value_or(next->start);
      return reach_ + kTolerance >= std::min(own, next->start);
    }
    if (next->cause == Cause::kTag && front() != nullptr && is_sequel() &&
        front_mark().start <= reach_ + half())
      return true;
    if (has_ladder_moved_on()) return true;
    // However short the hole before it, an entry from before the next tag must not be listed after that.
    if (next->cause == Cause::kTag && front() != nullptr && front()->is_ready() && !feed_->doubted &&
        !is_tagged(*front()) && front_mark().end() <= next->start + kTolerance)
      return false;
    if (is_locked(*next)) {
      // Variants must keep level. Audio and subtitles go on from wherever they are.
      if (!context_.role(period_->run, path_).is_main) return true;
    } else if (twin_of(context_, path_, *period_, reach_) != nullptr) {
      return false;
    }

    // A track that has listed too much skips a filler, but not what a source that has given way still brings.
    const bool lives_on = next->cause == Cause::kTakeover && feed_ != nullptr && !feed_->ended &&
                          !context_.reached(next_due(*feed_));
    if (lives_on && may_be_cut_short()) return false;
    const Duration owed = next->cause == Cause::kTag || (lives_on && shortfall_ < 0s) ? 0s : shortfall_;
    return reach_ + std::max(half() - kTolerance, kTolerance) >= period_->end.value_or(0s) + owed;
  }

  // Whether the period's end is still a guess at where the source that has given way will cut its pictures.
  bool is_end_guessed() const {
    const Period* next = next_period();
    return next != nullptr && next->cause == Cause::kTakeover && !is_locked(*next) &&
           std::ranges::none_of(context_.program.tracks, [&](const auto& each) {
             return context_.slots(each.second).newest().placement.discontinuity_sequence > period_->id;
           });
  }

  // Whether the run has stayed on air from that period to this one.
  bool has_stayed_since(const Period& earlier) const {
    return std::ranges::none_of(context_.program.periods, [&](const Period& each) {
      return earlier.id <= each.id && each.id < period_->id && each.run != period_->run;
    });
  }

  // Sound and subtitles leave a source once its pictures have shown where. Nobody can play on before that.
  bool awaits_last_pictures() const {
    if (track_ == nullptr || !is_end_guessed() || context_.role(period_->run, path_).is_main ||
        entry_here() != nullptr)
      return false;
    bool is_awaited = false;
    for (const auto& [path, track] : context_.program.tracks) {
      const InputPlaylist* feed = context_.feed(period_->run, path);
      const Slot& newest = context_.slots(track).newest();
      // The segment that it is making may be the first after one of the run's own discontinuities.
      const Period* its = context_.period(newest.placement.discontinuity_sequence);
      if (feed == nullptr || !context_.role(period_->run, path).is_main || its == nullptr ||
          !has_stayed_since(*its))
        continue;
      if (end_of(newest) > reach_ + half() || end_of(newest) + kTolerance >= period_->end) return false;
      // One that has just come is listed in its turn.
      const Pending* next = feed->pending.empty() ? nullptr : &feed->pending.begin()->second;
      const bool has_come =
          next != nullptr && next->segment && next->start && agree(*next->start, end_of(newest));
      is_awaited |= (next == nullptr || has_come || its != period_) && is_sending(context_, *feed);
    }
    return is_awaited;
  }

  // If this is the variants' last segment before a takeover, the guess gives way to its end.
  void settle_end(const Spot& spot) {
    if (!is_end_guessed() || !context_.role(period_->run, path_).is_main) return;
    Duration end = spot.start + spot.duration;
    if (end + std::max(half() - kTolerance, kTolerance) < period_->end) return;
    for (const auto& [path, track] : context_.program.tracks) {
      const timeline::Track& slots = context_.slots(track);
      if (slots.newest().placement.discontinuity_sequence == period_->id && !is_subtitles(slots))
        end = std::max(end, std::min(end_of(slots.newest()), period_->end.value_or(end)));
    }
    context_.period(period_->id)->end = end;
  }

  // Whether its next segment may end with the period, as before an ad. It would then come with the variants'
  // last.
  bool may_be_cut_short() const {
    const Duration end = period_->end.value_or(0s);
    if (front() != nullptr || reach_ + kTolerance >= end || context_.role(period_->run, path_).is_main)
      return false;
    StreamClock came = kNever;
    for (const auto& [path, track] : context_.program.tracks) {
      if (!context_.role(period_->run, path).is_main) continue;
      const timeline::Track& slots = context_.slots(track);
      Number number = slots.next - 1;
      while (slots.has(number) && slots.at(number).placement.discontinuity_sequence > period_->id) --number;
      if (slots.has(number) && (number + 1 < slots.next || end_of(slots.at(number)) + kTolerance >= end))
        came = std::min(came, slots.at(number).added);
    }
    return came == kNever || !context_.reached(came + kSilence);
  }

  // Whether a variant that it is level with has its next number in a later period.
  bool has_ladder_moved_on() const {
    const timeline::Track& own = context_.slots(*track_);
    return std::ranges::any_of(context_.program.tracks, [&](const auto& each) {
      const timeline::Track& other = context_.slots(each.second);
      return other.has(own.next) && other.has(own.next - 1) && other.at(own.next).breaks &&
             other.at(own.next - 1).placement.is_level_with(own.newest().placement) &&
             share_ladder(context_, period_->run, path_, each.first);
    });
  }

  void cross() {
    const Period& next = *next_period();
    const Duration lacking = period_->end.value_or(0s) - reach_;
    const bool is_seamless = next.cause == Cause::kTag || is_locked(next);
    if (!is_seamless) shortfall_ += lacking;
    enter(next, next.cause == Cause::kTag ? reach_ : next.start - (is_seamless ? lacking : 0s));
    is_at_start_ = true;
  }

  bool begin_tag(const Pending& pending) {
    Run& run = context_.state.runs.at(period_->run);
    // If in doubt, the later time is safe: the others enter the period at their own tags.
    Duration at = front_mark().start;
    SegmentTimes mark = front_mark();
    // This one playlist may have been held up.
    if (is_sequel()) mark.made = std::min(mark.made, feed_->done.value_or(mark).made + mark.duration);
    if (feed_->doubted) at = std::max(at, start_by_arrival(context_, run, *feed_, mark));
    if (!context_.begin_period(period_->run, Cause::kTag, at, at)) return false;
    context_.program.periods.back().packagers_sequence = pending.entry.discontinuity_sequence;
    if (pending.follows_hole) context_.program.periods.back().resumes_at = mark.timestamp;
    return true;
  }

  bool list(const Pending& pending) {
    if (awaits_last_parts(context_, path_)) return false;
    if (close_torn_segment(context_, spot_of(pending))) return true;
    if (pending.segment && !fits_event(*pending.segment)) {
      if (!is_at_start_ && track_ != nullptr && next_period() == nullptr)
        return context_.begin_period(period_->run, Cause::kTag, reach_, reach_);
      return ask_for_next_event();
    }
    Spot spot = spot_of(pending);
    const bool is_moved = begins_with_period();
    if (is_moved) spot.start = period_->start;
    if (pending.segment && pending.segment->timing.is_known() && is_sequel() && !is_at_start_)
      spot.padding = take_padding(context_, *feed_, spot.start - reach_, spot.duration);
    leave_last_period(spot);
    settle_end(spot);
    list_entry(context_, spot, *feed_);
    if (is_moved) place_entries(context_, context_.state.runs.at(period_->run), *feed_);
    return true;
  }

  // Whether the feed's first entry is put at the start of the packager's discontinuity, which is the one
  // moment that renditions are known to share: if it has no clock, or comes after a segment that the others
  // lack.
  bool begins_with_period() const {
    if (!is_at_start_ || period_->cause != Cause::kTag || !front()->entry.discontinuity) return false;
    const SegmentTimes mark = front_mark();
    const std::optional<SegmentTimes>& done = feed_->done;
    if (done && done->sequence + 1 == mark.sequence && agree(done->start, period_->start) &&
        done->discontinuity_sequence < mark.discontinuity_sequence && !period_->end)
      return !runs_through_tag(context_, context_.state.runs.at(period_->run), *feed_, *done, mark);
    // A track that begins the period itself learns nothing from it.
    if (is_sequel() && !period_->end && context_.is_last_period_empty()) return false;
    return !mark.timestamp && !mark.date &&
           (feed_->doubted || std::chrono::abs(mark.start - period_->start) < half());
  }

  // False, as the track does not move.
  bool ask_for_next_event() {
    context_.next_event_from = std::min(context_.next_event_from.value_or(period_->id), period_->id);
    return false;
  }

  bool fits_event(const Segment& segment) const {
    if (track_ == nullptr) return true;
    return can_follow(context_.slots(*track_).newest(), segment) &&
           (!segment.decoding.streams.empty() || !names_another_codec(context_, period_->run));
  }

  void leave_last_period(const Spot& spot) {
    if (track_ == nullptr || !is_at_start_) return;
    // Players take their time afresh from the timestamps after a discontinuity.
    if (feed_ != nullptr) feed_->unlisted = 0s;
    if (period_->cause != Cause::kTag) track_->shortfall = shortfall_ + spot.start - reach_;
    if (feed_ != nullptr && last_feed_ != nullptr && feed_ != last_feed_)
      hand_on_date_ranges(*last_feed_, *feed_);
  }

  bool fill(const Spot& spot, Pending* missing) {
    if (close_torn_segment(context_, spot)) return true;
    if (feed_ == nullptr && is_at_start_ && period_->run == context_.program.air && !context_.is_ending &&
        !lender_for(context_, spot) && strands_sessions(context_, path_))
      return ask_for_next_event();
    leave_last_period(spot);
    list_filler(context_, spot, missing);
    if (missing == nullptr) return true;
    feed_->owes_discontinuity = is_tagged(*missing) && !is_at_start_;
    pop_entry(*feed_, Fate::kPassed, true);
    return true;
  }

  bool pass_hole(Pending* missing) {
    const std::optional<SegmentTimes> later =
        feed_ == nullptr || period_->end ? std::nullopt : first_ready(*feed_);
    if (!later) return false;
    // A playlist that is to join within the hole is waiting for the tracks to come that far.
    Duration end = later->start;
    for (const auto& [path, feed] : context_.state.feeds.at(period_->run)) {
      const auto first = context_.program.tracks.contains(path) ? std::nullopt : first_ready(feed);
      if (first && first->start > std::max(reach_, context_.live_edge()) + kTolerance)
        end = std::min(end, first->start);
    }
    const Spot hole{path_, *period_, reach_, end - reach_};
    const Hole fate = fate_of_hole(context_, hole);
    if (fate != Hole::kLeftOut)
      return fate == Hole::kFilled && fill(filler_at(context_, hole, missing), missing);
    if (leave_out(context_, hole)) return true;
    // The period begins there already, so what is missing has no length.
    if (front()->is_ready()) return false;
    pop_entry(*feed_, Fate::kPassed, true);
    return true;
  }

  Context& context_;
  const std::string& path_;
  Track* track_ = nullptr;
  const Period* period_ = nullptr;
  InputPlaylist* feed_ = nullptr;       // Of the period's run.
  InputPlaylist* last_feed_ = nullptr;  // Of the run of the track's newest slot.
  Duration reach_{};
  Duration shortfall_{};
  bool is_at_start_ = false;  // It has no slot in this period yet.
};

// Whether only its arrival puts a joiner's first entry just after the last discontinuity. It is from before
// that if its next entry has a tag.
bool may_precede_tag(const Period& period, const InputPlaylist& feed, const SegmentTimes& mark) {
  return feed.doubted && period.cause == Cause::kTag && !feed.pending.at(mark.sequence).entry.discontinuity &&
         mark.end() < period.start + kTimeout &&
         (!period.end || mark.end() < (period.start + *period.end) / 2);
}

// The period that has the entry's time, if one is still kept.
const Period* period_for(const Context& context, RunId run, const InputPlaylist& feed,
                         const SegmentTimes& mark) {
  const bool is_tagged = feed.pending.at(mark.sequence).entry.discontinuity;
  const Period* found = nullptr;
  for (const Period& period : context.program.periods) {
    if (period.run != run) continue;
    // The run may have gone on air at a tag, if all before that was lost.
    const auto is_tag_between = [&](const auto& each) {
      return each.first > mark.sequence && each.second.entry.discontinuity && each.second.start &&
             each.second.start <= period.start + kTolerance;
    };
    const bool may_be_early = period.cause == Cause::kStart &&
                              std::ranges::none_of(feed.pending, is_tag_between) &&
                              !is_cut_like_first(context, period, mark);
    const Duration at = period.cause != Cause::kTag || is_tagged ? mark.middle() : mark.start + kTolerance;
    if (at < period.start && !may_be_early) continue;
    const Pending* second = find(feed.pending, mark.sequence + 1);
    if (may_precede_tag(period, feed, mark) && second != nullptr && second->entry.discontinuity) continue;
    const Period* next = context.period(period.id + 1);
    found = next == nullptr || next->cause == Cause::kTag || mark.middle() < period.end ? &period : nullptr;
  }
  return found;
}

// Whether a playlist would join ahead of what fixes its number and period: its ladder has yet to come to its
// time, or the others have yet to show whether a discontinuity lies before it.
bool must_wait(const Context& context, const std::string& path, const Period& period,
               const SegmentTimes& first) {
  std::optional<std::pair<std::uint64_t, Duration>> ladder_at;
  std::optional<std::uint64_t> counted;
  bool others_go_on = false;
  for (const auto& [other, track] : context.program.tracks) {
    const Slot& newest = context.slots(track).newest();
    // The master that makes a variant of it may come after a new run's first playlists.
    const bool may_be_sibling = newest.placement.discontinuity_sequence < period.id &&
                                (period.cause == Cause::kStart || period.cause == Cause::kTakeover) &&
                                context.role(period.run, path).ladder.empty() &&
                                context.role(period.run, other).is_main &&
                                context.feed(period.run, path)->kind <= media::Kind::kVideo;
    if (may_be_sibling || share_ladder(context, period.run, path, other))
      ladder_at = std::max(ladder_at,
                           std::optional(std::pair(newest.placement.discontinuity_sequence, end_of(newest))));
    const InputPlaylist* feed = context.feed(period.run, other);
    if (feed == nullptr || !feed->done) continue;
    counted = std::max(counted.value_or(0), feed->done->discontinuity_sequence);
    others_go_on |= is_sending(context, *feed);
  }
  const StreamClock since = std::max(first.made, period.opened);
  if (ladder_at && *ladder_at < std::pair(period.id, first.start - kTolerance) &&
      !context.reached(since + kTimeout))
    return true;
  const bool is_tagged = context.feed(period.run, path)->pending.at(first.sequence).entry.discontinuity;
  const bool has_counted_more = counted && *counted < first.discontinuity_sequence && !is_tagged;
  const bool is_ahead = others_go_on && context.live_edge() + kTolerance < first.start;
  return (has_counted_more || is_ahead) && !period.end && context.live_edge() < first.middle() &&
         !has_restarted(context.state, context.state.runs.at(period.run)) &&
         !context.reached(since + kLongestAwaited);
}

// At a fixed URL the origins hold a joiner's playlists until the run has reached their dates. They then try
// all again at once, and the newest, which reaches back least, can come first.
bool may_overtake_held_playlists(const Context& context, const Period& period, const InputPlaylist& feed,
                                 const SegmentTimes& first) {
  return !context.state.runs.at(period.run).start.label.start && !feed.done && feed.pending.size() > 1 &&
         first.start > period.start + kTolerance &&
         !context.reached(feed.pending.at(first.sequence).since + kOnTime);
}

// Once a later run has made it a track, the earlier one's segments would have no place.
bool waits_in_earlier_run(const Context& context, const std::string& path, const Period& period) {
  return std::ranges::any_of(context.program.periods, [&](const Period& earlier) {
    if (earlier.id >= period.id || earlier.run == period.run) return false;
    const InputPlaylist* feed = context.feed(earlier.run, path);
    const std::optional<SegmentTimes> first = feed == nullptr ? std::nullopt : first_ready(*feed);
    return first && period_for(context, earlier.run, *feed, *first) == &earlier &&
           must_wait(context, path, earlier, *first);
  });
}

// The time between the live edge and a joiner's first entry, if it has lost entries before that. Once it is
// listed, that time could only be gaps in all tracks.
std::optional<Spot> hole_before(const Context& context, const std::string& path, const Period& period,
                                const SegmentTimes& first) {
  const InputPlaylist& feed = *context.feed(period.run, path);
  const Duration edge = context.live_edge();
  if (period.end || context.program.tracks.empty() || feed.doubted || !feed.done ||
      first.start <= edge + first.duration / 2)
    return std::nullopt;
  return Spot{path, period, edge, first.start - edge};
}

// For a playlist of a run that is or was on air, and that is no track yet.
bool join(Context& context, RunId run, const std::string& path, InputPlaylist& feed, bool may_fill) {
  const Period* period = nullptr;
  std::optional<SegmentTimes> first;
  while ((first = first_ready(feed)) && (period = period_for(context, run, feed, *first)) == nullptr) {
    if (run != context.program.air) return false;
    const bool stood_by = context.program.periods.back().cause == Cause::kTakeover;
    pop_entry(feed, stood_by ? Fate::kStandingBy : Fate::kPassed, false);
  }
  if (!first) return false;
  while (feed.pending.begin()->first != first->sequence) {
    // Once the next run has made it a track, it could no longer join in this one.
    if (run == context.program.air && !context.reached(feed.pending.at(first->sequence).since + kTimeout))
      return false;
    pop_entry(feed, Fate::kPassed, true);
  }
  if (must_wait(context, path, *period, *first) || waits_in_earlier_run(context, path, *period)) return false;
  if (may_overtake_held_playlists(context, *period, feed, *first)) return false;
  if (may_precede_tag(*period, feed, *first) && feed.pending.size() == 1 && is_sending(context, feed))
    return false;
  if (const std::optional<Spot> hole = hole_before(context, path, *period, *first)) {
    const Hole fate = may_fill ? fate_of_hole(context, *hole) : Hole::kWaits;
    if (fate == Hole::kWaits) return false;
    if (fate == Hole::kLeftOut && leave_out(context, *hole)) return true;
  }
  if (is_outside_ladder(context, {path, *period, first->start, first->duration})) {
    pop_entry(feed, Fate::kPassed, true);
    return true;
  }
  switch (admission_of(context, run)) {
    case Admission::kNow:
      return Cursor(context, path, *period, *first).step(may_fill);
    case Admission::kInNextEvent:
      context.next_event_from = period->id;
      return false;
    case Admission::kNever:
      pop_entry(feed, Fate::kPassed, false);
      return true;
    case Admission::kNotYet:
      break;
  }
  return false;
}

bool step_each(Context& context, bool may_fill) {
  Program& program = context.program;
  bool moved = false;
  for (auto& [path, track] : program.tracks) {
    const Period last = program.periods.back();
    put_off_tag(context, path);
    moved |= close_whole_segment(context, path) || Cursor(context, path, track).step(may_fill);
    // In a new period too, segments go before fillers.
    if (may_fill && program.periods.back() != last) return true;
  }
  std::vector<RunId> runs;
  for (const Period& period : program.periods) {
    if (std::ranges::count(runs, period.run) == 0) runs.push_back(period.run);
  }
  for (const RunId run : runs) {
    for (auto& [path, feed] : context.state.feeds.at(run)) {
      if (!feed.pending.empty() && !program.tracks.contains(path))
        moved |= join(context, run, path, feed, may_fill);
    }
  }
  return moved;
}

}  // namespace

bool step_tracks(Context& context) {
  return step_each(context, false) || step_each(context, true);
}

}  // namespace tidewave::ingest::sequencer
