#include "ingest/sequencer/fillers.h"

#include <algorithm>

#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/masters.h"
#include "timeline/splicing.h"

namespace tidewave::ingest::sequencer {
namespace {

// Visits the slots of a period that end after `from`, newest first, but for the gaps that we made.
template <class Visit>
void for_each_media(const timeline::Track& slots, const Period& period, Duration from, const Visit& visit) {
  for (Number number = slots.next - 1; slots.has(number); --number) {
    const Slot& slot = slots.at(number);
    if (std::pair(slot.placement.discontinuity_sequence, end_of(slot)) <= std::pair(period.id, from)) return;
    if (slot.placement.discontinuity_sequence == period.id &&
        (slot.kind != Slot::Kind::kGap || slot.declared))
      visit(slot);
  }
}

// How long after the quickest variant a track listed its segments, late in a period that has ended. It is the
// median, as uploads can be held up, and an encoder that stops flushes its last ones early.
Duration usual_lag(const Context& context, const std::string& path, const Period& period) {
  constexpr std::size_t kMostSamples = 32;
  std::vector<Duration> lags;
  const auto measure = [&](const Slot& own) {
    if (own.kind != Slot::Kind::kSegment || lags.size() == kMostSamples) return;
    StreamClock first = own.added;
    for (const auto& [other, track] : context.program.tracks) {
      if (!context.role(period.run, other).is_main) continue;
      for_each_media(context.slots(track), period, end_of(own) - kTolerance,
                     [&](const Slot& slot) { first = std::min(first, slot.added); });
    }
    lags.push_back(own.added - first);
  };
  for_each_media(context.slots(context.program.tracks.at(path)), period,
                 period.end.value_or(0s) - 2 * kMostLag, measure);
  std::ranges::sort(lags);
  return lags.empty() ? 0s : lags[lags.size() / 2];
}

// One track's wait for the time at its end.
class Wait {
 public:
  Wait(const Context& context, const Spot& from, const Pending* missing, Duration shortfall)
      : context_(context),
        period_(from.period),
        next_(context.period(period_.id + 1)),
        feed_(context.feed(period_.run, from.path)),
        missing_(missing),
        twin_(twin_of(context, from.path, period_, from.start)),
        later_(feed_ == nullptr ? std::nullopt : first_ready(*feed_)),
        spot_(from) {
    measure(shortfall);
  }

  const Spot& spot() const { return spot_; }

  std::optional<Spot> due() const {
    // Since when another track has had the time, and since when a variant has: only then do viewers wait for
    // it.
    StreamClock listed = next_ == nullptr ? kNever : next_->opened;
    StreamClock needed = has_period_ended() ? listed : kNever;
    StreamClock passed = needed;  // By a track that shows the time.
    const Duration covered = spot_.start + (missing_ != nullptr || later_
                                                ? spot_.duration / 2
                                                : std::max(spot_.duration / 2, spot_.duration - kTolerance));
    for (const auto& [path, track] : context_.program.tracks) {
      StreamClock since = kNever;
      for_each_media(context_.slots(track), period_, covered, [&](const Slot& slot) { since = slot.added; });
      listed = std::min(listed, since);
      if (!shows_time(context_.slots(track))) continue;
      passed = std::min(passed, since);
      if (since < needed && context_.role(period_.run, path).is_main) needed = since;
    }
    if ((missing_ != nullptr || later_ ? listed : passed) == kNever) return std::nullopt;
    const bool is_due =
        context_.is_ending ? has_more() : context_.reached(std::min(deadline(listed, needed), limit(passed)));
    return is_due ? std::optional(spot_) : std::nullopt;
  }

 private:
  // Whether that track's slots show that this one's time has come.
  bool shows_time(const timeline::Track& other) const {
    return !is_subtitles(other) || is_subtitles(context_.slots(context_.program.tracks.at(spot_.path)));
  }

  bool has_period_ended() const {
    if (next_ == nullptr) return false;
    if (next_->cause != Period::Cause::kTag || context_.program.air != period_.run) return true;
    return std::ranges::any_of(context_.program.tracks, [&](const auto& each) {
      const timeline::Track& other = context_.slots(each.second);
      return other.newest().placement.discontinuity_sequence > period_.id && shows_time(other);
    });
  }

  // As the packager listed it, else as its family is cut, else as usual.
  void measure(Duration shortfall) {
    const auto own =
        feed_ == nullptr || feed_->pending.empty() ? std::nullopt : feed_->pending.begin()->second.start;
    // Sound that returns after the period's hole has the rest of its time, however soon that is.
    const bool resumes = own && next_ != nullptr && next_->resumes_at && feed_->kind == media::Kind::kAudio &&
                         feed_->pending.begin()->second.follows_hole;
    if (missing_ != nullptr) {
      spot_.start = missing_->start.value_or(spot_.start);
      spot_.duration = missing_->entry.duration;
    } else if (resumes && agree(*own, spot_.start)) {
      spot_.duration = kTolerance;
    } else if (twin_ != nullptr && (own <= spot_.start + kTolerance || own >= end_of(*twin_) - kTolerance)) {
      spot_.start = twin_->placement.start;
      spot_.duration = twin_->duration;
    } else {
      Duration usual = usual_length(context_, spot_.path, feed_);
      // ffmpeg fills its playlist with segments of one frame when lost sound returns. They show no length.
      if (usual <= kTolerance) usual = context_.event()->policy.target_duration * 1s;
      std::optional<Duration> end;
      if (next_ != nullptr)
        end = period_.end.value_or(0s) + (next_->cause == Period::Cause::kTag ? 0s : shortfall);
      if (own > spot_.start + kTolerance && (!end || own < end)) end = own;
      const Duration left = end.value_or(context_.live_edge()) - spot_.start;
      // Rounded to whole seconds, no entry may be longer than the target duration.
      const Duration too_long = std::chrono::seconds(context_.event()->policy.target_duration) + 500ms;
      const bool fits = left <= usual * 3 / 2 && (left < too_long || left <= usual + kTolerance);
      spot_.duration = end && fits ? std::max(left, kTolerance) : usual;
      // So long a time is a jump, which one gap stands for.
      if (left > kLongestFill) spot_.start += left - usual;
    }
  }

  // When it lags too far. The time in which nothing of its run came is no lag.
  StreamClock limit(StreamClock listed) const {
    if (listed == kNever) return kNever;
    if (context_.program.air != period_.run || has_stopped()) return listed + kMostLag;
    const StreamClock limit = std::max(listed + kMostLag, context_.air()->steady_since + kTimeout);
    return !may_be_in_backlog() || goes_on_until(limit) ? limit : kNever;
  }

  // Whether its sender would bring it after an outage of any length, as no restart can come in its place.
  // Viewers need a stand-in if the encoder has died, so that waits only if the sender has said that it has
  // more.
  bool may_be_in_backlog() const {
    return context_.program.air == period_.run && !has_stopped() &&
           ((context_.air()->start.is_one_process && context_.air()->sender_has_more) ||
            !lender_for(context_, spot_));
  }

  // Whether it has missed its last slot too and sent nothing since, or can send nothing more.
  bool has_stopped() const {
    const Slot& last = context_.slots(context_.program.tracks.at(spot_.path)).newest();
    return feed_ == nullptr || context_.output.is_cut_off(period_.run) ||
           (last.kind != Slot::Kind::kSegment && !last.declared && feed_->fed < last.added);
  }

  // Whether some feed of the run is not overdue by then.
  bool goes_on_until(StreamClock time) const {
    return std::ranges::any_of(context_.state.feeds.at(period_.run), [&](const auto& each) {
      return each.second.ended || next_due(each.second) >= time;
    });
  }

  bool has_sent_since(StreamClock time) const {
    return std::ranges::any_of(context_.state.feeds.at(period_.run), [&](const auto& each) {
      return each.second.ended || each.second.fed >= time;
    });
  }

  StreamClock deadline(StreamClock listed, StreamClock needed) const {
    const std::optional<SegmentTimes> newest = feed_ == nullptr ? std::nullopt : newest_mark(*feed_);
    const bool is_coming =
        newest && !feed_->ended && !later_ && newest->start < spot_.start + spot_.duration / 2;
    const bool has_lender = lender_for(context_, spot_).has_value();
    if (twin_ == nullptr && !later_ && has_sibling_behind()) return kNever;
    if (const RunId air = context_.program.air; air != period_.run) {
      // A source that has given way may live on, and still bring this segment.
      const bool may_live = context_.state.runs.at(period_.run).start.source != context_.program.air_source;
      const bool may_come = is_coming && may_live;
      if (may_live && !has_lender && !context_.reached(lender_due())) return lender_due();
      if (has_later_run()) {
        if (may_come)
          return std::max(next_due(*feed_) + kSilence, is_on_its_way(listed) ? listed + kTimeout : kLongAgo);
        const bool may_be_in_flight = !may_live && feed_ != nullptr && (!feed_->ended || missing_ != nullptr);
        return may_be_in_flight ? std::min(listed + kTimeout, in_flight_until(*context_.air())) : kLongAgo;
      }
      return std::max(listed, is_coming ? next_due(*feed_) : kLongAgo) + kTimeout;
    }
    // What it still sends is passed, so waiting would only hold viewers up.
    if (newest && feed_->kind == media::Kind::kAudio && is_out_of_reach(*feed_, *newest, spot_.start))
      return needed + kTimeout;
    if (missing_ != nullptr) return std::max(listed, missing_->since) + kTimeout;
    // Its own segment of this time has been passed.
    if (has_lender && feed_ != nullptr && feed_->done && feed_->is_done_placed &&
        feed_->fates.rbegin()->second == Fate::kPassed &&
        feed_->done->end() > spot_.start + spot_.duration / 2)
      return kLongAgo;
    if (later_)
      return feed_->done && feed_->done->sequence + 1 == later_->sequence ? kLongAgo : listed + kTimeout;
    if (feed_ == nullptr) {
      const StreamClock expected = needed + lag_before_restart();
      return std::max(expected, has_lender ? kLongAgo : context_.air()->heard + kLongestAwaited) + kTimeout;
    }
    // A run's first segments are not given up while their place is being found.
    if (!newest &&
        std::ranges::any_of(feed_->pending, [](const auto& each) { return each.second.segment != nullptr; }))
      return kNever;
    // It lists segments whose files do not come, so their time is unknown until a later one's do.
    if (!feed_->pending.empty())
      return std::max(listed, feed_->pending.begin()->second.since + (has_lender ? 0s : feed_->promised)) +
             kTimeout;
    // The event may be ending.
    if (feed_->ended) return std::max(listed, has_lender ? kLongAgo : *feed_->ended + kEndHold) + kTimeout;
    // A variant has nothing to gain from a gap, and its segment may only be long.
    if (context_.role(period_.run, spot_.path).is_main && !has_lender && !has_sibling_ahead()) return kNever;
    const Duration length = std::max(has_lender ? feed_->target : feed_->promised, spot_.duration);
    // While all of the run is overdue, it is the link that has failed, and this segment may wait behind it.
    // If it is the input that has failed, the segment has yet to be finished after that.
    const StreamClock resumed = context_.air()->steady_since;
    const StreamClock due =
        std::max({needed, feed_->fed + length, resumed + (has_lender ? 0s : length)}) + kTimeout;
    // Long segments are not overdue by then, so a sender that loses nothing must show that its link works.
    const bool link_works = goes_on_until(due) && (!context_.air()->start.is_one_process ||
                                                   has_sent_since(due - kTimeout + kDoubt));
    if (has_stopped() || link_works) return due;
    // If it was not due with the others', the encoder may as well have died before it.
    const bool was_made = feed_->fed + spot_.duration <= needed + kTolerance;
    return was_made || may_be_in_backlog() ? kNever : std::max(due, needed + 2 * kLongestAwaited);
  }

  // Whether pictures that a takeover has overtaken are only late: before it, their sound had come for all of
  // their time, and its sender had said that more follows.
  bool is_on_its_way(StreamClock listed) const {
    return listed < next_->opened &&
           spot_.duration + kTolerance >= usual_length(context_, spot_.path, feed_) &&
           context_.role(period_.run, spot_.path).is_main &&
           context_.state.runs.at(period_.run).sender_has_more;
  }

  // Its lag in the run that has restarted, if it kept coming for as long as that did. The same encoder will
  // be as slow with it again.
  Duration lag_before_restart() const {
    const Period* before = context_.period(period_.id - 1);
    if (period_.cause != Period::Cause::kStart || before == nullptr) return 0s;
    const InputPlaylist* own = context_.feed(before->run, spot_.path);
    if (own == nullptr || has_dropped(context_.state, *context_.air(), spot_.path)) return 0s;
    const auto outlived_it = [&](const auto& each) { return each.second.fed > next_due(*own) + kTimeout; };
    return std::ranges::any_of(context_.state.feeds.at(before->run), outlived_it)
               ? 0s
               : usual_lag(context_, spot_.path, *before);
  }

  // By when a variant of its ladder should have brought this time.
  StreamClock lender_due() const {
    StreamClock due = kLongAgo;
    for (const auto& [path, feed] : context_.state.feeds.at(period_.run)) {
      const std::optional<SegmentTimes> newest = newest_mark(feed);
      if (!newest || !share_ladder(context_, period_.run, spot_.path, path)) continue;
      if (!feed.ended && agree(newest->end(), spot_.start)) due = std::max(due, next_due(feed) + kSilence);
      // Its playlist may be ahead of its file.
      if (!feed.pending.empty() && agree(newest->start, spot_.start))
        due = std::max(due, feed.fed + kTimeout);
    }
    return due;
  }

  // Whether a run that has since gone on air has something for the track.
  bool has_later_run() const {
    return std::ranges::any_of(context_.program.periods, [&](const Period& period) {
      const InputPlaylist* feed = period.id > period_.id && period.run != period_.run
                                      ? context_.feed(period.run, spot_.path)
                                      : nullptr;
      return feed != nullptr && first_ready(*feed, period.start);
    });
  }

  // One of its ladder, which can stand in again after this slot.
  bool has_sibling_ahead() const {
    const timeline::Track& own = context_.slots(context_.program.tracks.at(spot_.path));
    return may_splice(feed_) && std::ranges::any_of(context_.program.tracks, [&](const auto& each) {
             const timeline::Track& other = context_.slots(each.second);
             const Slot& newest = other.newest();
             return other.next > own.next + 1 && newest.kind == Slot::Kind::kSegment &&
                    !newest.placement.doubted && newest.placement.family == own.newest().placement.family &&
                    timeline::can_splice(own.newest(), newest) &&
                    share_ladder(context_, period_.run, spot_.path, each.first);
           });
  }

  // One of its ladder that has a segment waiting, and will show how this time is cut.
  bool has_sibling_behind() const {
    const timeline::Track& own = context_.slots(context_.program.tracks.at(spot_.path));
    return std::ranges::any_of(context_.program.tracks, [&](const auto& each) {
      const timeline::Track& other = context_.slots(each.second);
      const InputPlaylist* feed = context_.feed(period_.run, each.first);
      return feed != nullptr && other.next <= own.next &&
             other.newest().placement.family == own.newest().placement.family && first_ready(*feed) &&
             share_ladder(context_, period_.run, spot_.path, each.first);
    });
  }

  // No playlist ends with a gap, unless the packager has declared it for the ladder.
  bool has_more() const {
    return later_ || has_later_run() || lender_for(context_, spot_) || has_sibling_ahead() ||
           is_declared_by_ladder(context_, spot_);
  }

  const Context& context_;
  const Period& period_;
  const Period* const next_;
  const InputPlaylist* const feed_;
  const Pending* const missing_;
  const Slot* const twin_;
  const std::optional<SegmentTimes> later_;  // The feed's next entry that is ready.
  Spot spot_;
};

}  // namespace

Duration usual_length(const Context& context, std::string_view path, const InputPlaylist* feed) {
  constexpr Number kNewest = 3;
  if (feed != nullptr) return std::max(std::min(feed->usual, feed->promised), kTolerance);
  const timeline::Track& slots = context.slots(*find(context.program.tracks, path));
  Duration longest = kTolerance;
  for (Number back = 1; back <= kNewest && slots.has(slots.next - back); ++back)
    longest = std::max(longest, slots.at(slots.next - back).duration);
  return longest;
}

const Slot* twin_of(const Context& context, std::string_view path, const Period& period, Duration reach) {
  const timeline::Track& own = context.slots(*find(context.program.tracks, path));
  const timeline::Placement& last = own.newest().placement;
  const Slot* best = nullptr;
  for (const auto& [other, track] : context.program.tracks) {
    const timeline::Track& slots = context.slots(track);
    if (!slots.has(own.next)) continue;
    const Slot& slot = slots.at(own.next);
    const Slot& before = slots.has(own.next - 1) ? slots.at(own.next - 1) : slot;
    // A variant that has joined a run ahead of its ladder had nobody to share a family with.
    const bool has_joined =
        &before == &slot &&
        (last.discontinuity_sequence < period.id || own.newest().kind == Slot::Kind::kGap) &&
        (period.cause == Period::Cause::kStart || period.cause == Period::Cause::kTakeover);
    const bool is_level = before.placement.family == last.family ||
                          (has_joined && share_ladder(context, period.run, path, other));
    if (!is_level || slot.placement.discontinuity_sequence != period.id) continue;
    if (period.end && slot.placement.start + kTolerance >= period.end && is_subtitles(slots)) continue;
    const bool is_sibling = share_ladder(context, period.run, path, other);
    // Each run may cut its renditions anew.
    const InputPlaylist* feed = context.feed(period.run, path);
    const InputPlaylist* its = context.feed(period.run, other);
    if (!is_sibling && feed != nullptr && its != nullptr && !agree(feed->promised, its->promised)) continue;
    // A sibling may have begun a run before the period's start.
    const bool is_ahead =
        end_of(slot) > reach || (is_sibling && slot.breaks && period.cause == Period::Cause::kStart);
    if (is_ahead && (best == nullptr || is_sibling)) best = &slot;
  }
  return best;
}

bool is_listed_elsewhere(const Context& context, const Period& period, Duration from, Duration to,
                         StreamClock by) {
  bool is_listed = false;
  for (const auto& [path, track] : context.program.tracks) {
    for_each_media(context.slots(track), period, from, [&](const Slot& slot) {
      const Duration shared = std::min(end_of(slot), to) - std::max(slot.placement.start, from);
      is_listed |= slot.added <= by && shared > std::min(slot.duration, to - from) / 2;
    });
  }
  return is_listed;
}

bool is_cut_like_first(const Context& context, const Period& period, const SegmentTimes& mark) {
  return std::ranges::any_of(context.program.tracks, [&](const auto& each) {
    const Slot* first = nullptr;
    for_each_media(context.slots(each.second), period, Duration::min(),
                   [&](const Slot& slot) { first = &slot; });
    return first != nullptr && first->placement.start > mark.middle() &&
           agree(first->duration, mark.duration);
  });
}

std::optional<Spot> due_filler(const Context& context, const Spot& from, const Pending* missing,
                               Duration shortfall) {
  if (!from.period.end && context.live_edge() <= from.start) return std::nullopt;
  return Wait(context, from, missing, shortfall).due();
}

bool awaits_lender(const Context& context, const Spot& spot, const Pending& gap) {
  const Track* own = find(context.program.tracks, spot.path);
  if (own == nullptr || lender_for(context, spot)) return false;
  const auto may_lend = [&](const auto& each) {
    const InputPlaylist* feed = context.feed(spot.period.run, each.first);
    const bool has_gap = feed != nullptr && !feed->pending.empty() && feed->pending.begin()->second.entry.gap;
    return share_ladder(context, spot.period.run, spot.path, each.first) && !has_gap &&
           context.slots(each.second).next <= context.slots(*own).next;
  };
  return std::ranges::any_of(context.program.tracks, may_lend) && !context.reached(gap.since + kTimeout);
}

LostCut lost_cut_in(const Context& context, const Spot& spot, StreamClock since) {
  const timeline::Track& own = context.slots(*find(context.program.tracks, spot.path));
  // After a stand-in, a long segment shows that the variant is now cut otherwise.
  if (spot.period.end || own.newest().kind != Slot::Kind::kSegment) return {};
  const Slot* twin = twin_of(context, spot.path, spot.period, spot.start);
  if (twin == nullptr || !agree(twin->placement.start, spot.start) || spot.duration < twin->duration * 3 / 2)
    return {};
  const Spot first{spot.path, spot.period, twin->placement.start, twin->duration};
  const std::optional<timeline::TrackId> lender = lender_for(context, first);
  if (!lender) return {};
  const timeline::Track& slots = *context.event()->tracks.at(*lender);
  const Duration end = spot.start + spot.duration;
  for (Number number = own.next + 1; slots.has(number); ++number) {
    const Slot& slot = slots.at(number);
    if (slot.kind != Slot::Kind::kSegment || slot.breaks || end_of(slot) > end + kTolerance) return {};
    if (agree(end_of(slot), end)) return {first};
  }
  return {.is_awaited = !context.reached(since + kSilence)};
}

Hole fate_of_hole(const Context& context, const Spot& hole) {
  const InputPlaylist& own = *context.feed(hole.period.run, hole.path);
  const StreamClock since = own.pending.at(first_ready(own).value_or(SegmentTimes{}).sequence).since;
  const Duration end = hole.start + hole.duration;
  const Duration middle = hole.start + std::min(hole.duration, usual_length(context, hole.path, &own)) / 2;
  if (!context.reached(since + kTimeout)) return Hole::kWaits;
  // An end waits for no upload, but the other tracks still list what they have.
  if (!context.is_ending && context.reached(since + kMostLag)) return Hole::kLeftOut;
  const Feeds& feeds = context.state.feeds.at(hole.period.run);
  const auto is_main = [&](const auto& each) { return context.role(hole.period.run, each.first).is_main; };
  const bool awaits_variants =
      std::ranges::none_of(feeds, is_main) && context.now() < context.air()->heard + kLongestAwaited;
  // Subtitles that are far ahead would be left in the wrong period.
  const bool is_passed =
      context.live_edge() > middle || is_listed_elsewhere(context, hole.period, end, end + kLongestAwaited);
  Hole fate = awaits_variants || is_passed ? Hole::kFilled : Hole::kLeftOut;
  for (const auto& [path, feed] : feeds) {
    const std::optional<SegmentTimes> ready = first_ready(feed);
    const std::optional<SegmentTimes> newest = newest_mark(feed);
    if (ready && ready->start + kTolerance < end) return Hole::kWaits;
    if (ready || !newest || newest->end() > middle || !is_sending(context, feed)) continue;
    if (may_splice(&own) && may_splice(&feed) && share_ladder(context, hole.period.run, hole.path, path))
      return Hole::kWaits;
    // Nobody plays that time before a variant has it, and its segment may bring a discontinuity.
    if (context.live_edge() <= middle && context.role(hole.period.run, path).is_main &&
        !context.role(hole.period.run, hole.path).is_main)
      return Hole::kWaits;
    fate = Hole::kFilled;
  }
  return fate;
}

Spot filler_at(const Context& context, const Spot& from, const Pending* missing) {
  return Wait(context, from, missing, 0s).spot();
}

}  // namespace tidewave::ingest::sequencer
