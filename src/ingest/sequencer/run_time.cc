#include "ingest/sequencer/run_time.h"

#include <algorithm>

#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/holes.h"
#include "ingest/sequencer/parted_clocks.h"
#include "ingest/sequencer/slots.h"

namespace tidewave::ingest::sequencer {
namespace {

using std::chrono::abs;
using Entries = std::map<Sequence, Pending>;

constexpr Sequence kUnnumbered = -1;

// A lower timestamp is a wrap only if the container has one, and the time then fits the feed's `pause`.
bool steps_back(const SegmentTimes& last, const SegmentTimes& next, timeline::Format format, Duration pause) {
  const std::optional<Duration> step = by_timestamps(last, next);
  if (!step) return false;
  const bool may_wrap =
      format != timeline::Format::kMp4 && *step - last.duration <= std::max<Duration>(pause, 0s) + kMostLag;
  return *step < 0s || (next.timestamp < last.timestamp && !may_wrap);
}

// Timestamps may begin again at a discontinuity, so those from before one that `to` has counted say nothing.
std::optional<Duration> by_timestamps_since_tag(const SegmentTimes& from, const SegmentTimes& to) {
  return from.discontinuity_sequence < to.discontinuity_sequence ? std::nullopt : by_timestamps(from, to);
}

std::optional<Duration> by_either_between_tags(const SegmentTimes& from, const SegmentTimes& to) {
  return from.discontinuity_sequence == to.discontinuity_sequence ? clock_distance(from, to) : std::nullopt;
}

bool has_tag(const Entries::value_type& each) {
  return each.second.entry.discontinuity;
}

class Placer {
 public:
  Placer(const Context& context, Run& run, InputPlaylist& feed) : context_(context), run_(run), feed_(feed) {}

  void place() {
    // Until something is listed, a new entry may show that the guess at the first one's place was wrong.
    if (feed_.doubted && !feed_.done && feed_.fed == context_.now()) {
      for (auto& [sequence, pending] : feed_.pending) pending.start.reset();
    }
    std::optional<SegmentTimes> last = feed_.is_done_placed ? feed_.done : std::nullopt;
    for (auto at = feed_.pending.begin(); at != feed_.pending.end();) {
      auto stop = std::adjacent_find(at, feed_.pending.end(), [](const auto& one, const auto& next) {
        return one.first + 1 != next.first;
      });
      if (stop != feed_.pending.end()) ++stop;
      if (!at->second.start && (!last || last->sequence + 1 != at->first)) place_first(at, stop, last);
      for (bool waits = false; at != stop; ++at) {
        if (waits) {
          at->second.start.reset();
        } else if (last && last->sequence + 1 == at->first) {
          at->second.start = start_after(*last, at->second);
          waits = !at->second.start;
        }
        if (at->second.start) last = mark_of(at->first, at->second);
      }
    }
    if (feed_.doubted && last) review_doubt(*last);
  }

  Duration start_by_arrival(const SegmentTimes& mark) const { return by_arrival(mark, mark); }

  bool runs_through_tag(const SegmentTimes& last, const SegmentTimes& mark) {
    const std::optional<Duration> step = clock_distance(last, mark);
    if (!step || !agree(*step, last.duration)) return false;
    const std::optional<Duration> shared =
        by_clock(by_either_between_tags, mark, Duration::min(), last.end(), mark.duration);
    return shared && agree(*shared, last.end());
  }

 private:
  Duration half() const { return feed_.usual / 2; }

  // Where an entry begins that follows `last`. Timestamps keep rounded lengths from adding up to a drift.
  // None: it waits for another feed to show that.
  std::optional<Duration> start_after(const SegmentTimes& last, Pending& pending) {
    if (!correct_subtitles(context_, feeds(), feed_, last.sequence + 1)) return std::nullopt;
    const SegmentTimes mark = mark_of(last.sequence + 1, pending);
    const std::optional<Duration> stamped = by_timestamps(last, mark);
    const Duration pause = mark.made - last.made - mark.duration;
    if (std::exchange(pending.follows_hole, false)) pending.entry.discontinuity = false;
    pending.entry.discontinuity |= steps_back(last, mark, pending.entry.format, pause);
    if (pending.entry.discontinuity) return start_at_tag(last, mark, pause > half());
    if (stamped)
      return start_by_timestamps({last.end(), last.start + *stamped, mark, pending.since}, last, pending);
    const std::optional<Duration> dated = by_dates(last, mark);
    if (!dated) return pause > kMostLag ? start_after_pause(last, mark) : last.end();
    const Duration jump = *dated - last.duration;
    if (jump <= half()) return last.end();
    if (const auto shared = by_clocks(mark, false, last.end() - half(), last.end(), 0s)) return shared;
    // Run time skips only what other feeds have had while this one was silent. Else it is the clock that has
    // jumped.
    const auto went_on = [&](const SegmentTimes& other) { return other.end() > last.end() + half(); };
    return last.end() + (jump < pause + half() && std::ranges::any_of(others(), went_on) ? jump : 0s);
  }

  std::optional<Duration> start_by_timestamps(const Step& step, const SegmentTimes& last, Pending& pending) {
    // Timestamps that stand still are a slate's, which is played again and again.
    if (step.to == last.start || step.to < step.from - std::max(last.duration / 2, media::kLongestStep))
      return step.from;
    if (step.to <= step.from + media::kLongestStep) {
      if (const auto start = start_of_parted_sound(context_, run_.start.id, feed_, step)) return start;
      const auto resumed = start_of_parted_pictures(context_, run_.start.id, feed_, last, step);
      pending.entry.discontinuity = pending.follows_hole = resumed.has_value();
      return resumed ? resumed : start_by_others(step).value_or(step.to);
    }
    std::vector<Witness> witnesses;
    for (const auto& [path, other] : feeds()) {
      if (&other != &feed_ && !other.doubted) add_marks(path, other, witnesses.emplace_back(&other).marks);
    }
    const std::optional<Duration> start = start_after_step(context_, feed_, step, witnesses);
    pending.entry.discontinuity = pending.follows_hole = start && *start != step.to;
    return start;
  }

  // A feed closes its hole if no other tells in time that it has had that time. One may do so afterwards.
  std::optional<Duration> start_by_others(const Step& step) {
    const Period* period = context_.program.periods.empty() ? nullptr : &context_.program.periods.back();
    if (period == nullptr || !period->resumes_at || period->run != run_.start.id || step.to < period->start)
      return std::nullopt;
    const std::optional<Duration> start =
        by_clock(timestamp_distance, step.mark, period->start, step.to, feed_.usual);
    const Duration since = by_timestamps({.timestamp = period->resumes_at}, step.mark).value_or(0s);
    return start > step.to + media::kLongestStep && agree(period->start + since, step.to) &&
                   has_run_through(*period)
               ? start
               : std::nullopt;
  }

  // Whether another feed's newest entry is in the period, though it has had no step.
  bool has_run_through(const Period& period) const {
    return std::ranges::any_of(feeds(), [&](const auto& each) {
      const std::optional<SegmentTimes> newest = newest_mark(each.second);
      const auto since = newest ? by_timestamps({.timestamp = period.resumes_at}, *newest) : std::nullopt;
      return since >= 0s && newest->start > period.start + *since + media::kLongestStep;
    });
  }

  std::optional<Duration> start_at_tag(const SegmentTimes& last, const SegmentTimes& mark, bool has_paused) {
    if (const auto dated = by_clock(by_dates, mark, last.end() - half(), last.end(), 0s))
      return by_clocks(mark, true, last.end() - half(), last.end(), 0s).value_or(*dated);
    // A process that died at a tag has left an entry with no segment there. Its successor's takes that place.
    const auto dead = feed_.pending.find(last.sequence);
    if (has_paused && dead != feed_.pending.end() && has_tag(*dead) && !dead->second.is_whole()) {
      const auto dated = by_clock(by_dates, mark, last.start - kTolerance, last.start, 0s);
      if (dated && agree(*dated, last.start)) return dated;
    }
    const Period* period = period_of_tag(last, mark);
    Duration start = period == nullptr ? last.end() : period->start;
    // Every rendition is cut at a tag, so an entry is not of a period that it far outlasts. A takeover cuts
    // none.
    const bool outlasts_it = std::ranges::any_of(context_.program.periods, [&](const Period& each) {
      const Period* next = context_.period(each.id + 1);
      return each.run == run_.start.id && agree(each.start, start) && next != nullptr &&
             next->cause != Period::Cause::kTakeover &&
             start + mark.duration - std::min(mark.duration, shortest()) / 2 > each.end;
    });
    // A number stands for one process, so a pause alone does not part a tag from the others' of its count. At
    // a fixed URL, a restart may hide in the run.
    const bool is_held_up = period != nullptr && run_.start.label.start;
    if (((has_paused && !is_held_up) || outlasts_it) && !run_.start.is_one_process)
      start = start_of_resumption(last, mark).value_or(start);
    // It is that period's tag and was held up, or it is a restart's. The others' next entries will tell.
    if (period != nullptr && start > period->start && start >= context_.live_edge() &&
        !context_.reached(mark.made + kTimeout))
      return std::nullopt;
    // It may have missed a whole period that was shorter than half of its own segments.
    const auto is_missed = [&](const Period& each) {
      return each.run == run_.start.id && each.start > last.middle() && each.end == start;
    };
    const bool is_near =
        start <= last.end() + half() && std::ranges::none_of(context_.program.periods, is_missed);
    if (is_near || is_guess(start, last) || runs_through_tag(last, mark)) start = last.end();
    return by_clocks(mark, true, start - half(), start, 0s).value_or(start);
  }

  // Whether the next tag's period begins then only because of when a feed came: no track has the time before
  // it.
  bool is_guess(Duration start, const SegmentTimes& last) const {
    const std::vector<Period>& periods = context_.program.periods;
    const auto next = std::ranges::find_if(periods, [&](const Period& period) {
      return period.run == run_.start.id && period.start > last.middle();
    });
    if (next == periods.end() || next->start != start || next->cause != Period::Cause::kTag) return false;
    return std::ranges::none_of(context_.program.tracks, [&](const auto& each) {
      const timeline::Track& slots = context_.slots(each.second);
      Number number = slots.next - 1;
      while (slots.has(number) && slots.at(number).placement.discontinuity_sequence >= next->id) --number;
      return slots.has(number) && slots.at(number).placement.discontinuity_sequence + 1 == next->id &&
             end_of(slots.at(number)) > last.end() + kTolerance;
    });
  }

  // Where the run goes on if all of its feeds have paused, as at a restart that reads its playlists back.
  // Each may have lacked other segments and tags before that, so their counts say nothing.
  std::optional<Duration> start_of_resumption(const SegmentTimes& last, const SegmentTimes& mark) const {
    const std::vector<Period>& periods = context_.program.periods;
    // An entry before the last tag is a dead process's, which only now is listed.
    if (periods.empty() || periods.back().run != run_.start.id ||
        std::any_of(feed_.pending.upper_bound(mark.sequence), feed_.pending.end(), has_tag))
      return std::nullopt;
    // Another feed may have gone on through several tags already, if it had a backlog. One with shorter
    // segments opens the period while this one is still being made.
    for (const Period& period : periods) {
      if (period.run == run_.start.id && period.cause == Period::Cause::kTag &&
          period.start > last.middle() && period.opened > mark.made - std::max(half(), mark.duration) &&
          period.opened < mark.made + std::max(half(), kTimeout))
        return period.start;
    }
    const bool have_paused = std::ranges::all_of(feeds(), [&](const auto& each) {
      return !each.second.done ||
             each.second.done->made + std::max(each.second.usual, mark.duration) + kTolerance < mark.made;
    });
    return have_paused ? std::optional(context_.live_edge()) : std::nullopt;
  }

  // The next discontinuity that another feed has begun, if both playlists count it alike.
  const Period* period_of_tag(const SegmentTimes& last, const SegmentTimes& mark) const {
    for (const Period& period : context_.program.periods) {
      if (period.run != run_.start.id || period.start <= last.middle()) continue;
      const bool is_counted_alike =
          period.cause == Period::Cause::kTag && period.packagers_sequence == mark.discontinuity_sequence;
      return is_counted_alike && !feed_.doubted ? &period : nullptr;
    }
    return nullptr;
  }

  // A feed with no clock may go on with its next number when the others have long gone on without it.
  std::optional<Duration> start_after_pause(const SegmentTimes& last, SegmentTimes mark) {
    const auto is_far_ahead = [&](const SegmentTimes& other) { return other.start > last.end() + kMostLag; };
    if (std::ranges::none_of(others(), is_far_ahead)) return last.end();
    mark.made = made_in_backlog(feed_.pending.find(mark.sequence));
    // What its sender has held has had no pause, however late it comes.
    if (std::min(mark.made, mark.spooled) - last.made - mark.duration <= kMostLag) return last.end();
    if (awaits_backlog()) return std::nullopt;
    feed_.doubted = true;
    return by_arrival(mark, last);
  }

  // The entries that follow it show how old it is.
  StreamClock made_in_backlog(Entries::const_iterator entry) const {
    StreamClock made = entry->second.made;
    Duration after{};
    for (Sequence next = entry->first + 1; ++entry != feed_.pending.end() && entry->first == next; ++next)
      made = std::min(made, entry->second.made - (after += entry->second.entry.duration));
    return made;
  }

  // Whether the feed's next entry may yet come early, and show that those before it are overdue.
  // After two that came at once, only a whole segment's silence shows that no more were held up.
  bool awaits_backlog() const {
    const auto newest = feed_.pending.rbegin();
    const bool came_at_once =
        feed_.pending.size() > 1 && abs(newest->second.since - std::next(newest)->second.since) < kOnTime;
    return !context_.reached(feed_.fed +
                             std::min(came_at_once ? feed_.usual : feed_.usual * 3 / 4, kTimeout - kDoubt));
  }

  // For consecutive entries that follow none: the feed's first, or those after playlists that were lost.
  void place_first(Entries::iterator first, Entries::iterator stop, const std::optional<SegmentTimes>& last) {
    Duration before{};
    auto whole = first;
    for (; whole != stop && !whole->second.is_whole(); ++whole) before += whole->second.entry.duration;
    if (whole == stop) return;
    SegmentTimes mark = mark_of(whole->first, whole->second);
    mark.made = made_in_backlog(whole);
    if (!run_.first) {
      first->second.start = 0s;
      run_.first = mark_of(first->first, first->second);
      return;
    }
    const Duration arrived = by_arrival(mark, last);
    const Duration earliest = last ? last->end() + before - kTolerance : Duration::min();
    // Renditions that begin together have the same first number, however they are cut.
    const SegmentTimes front = mark_of(first->first, first->second);
    const bool begins_run = feed_.begins_run && !feed_.done && first == feed_.pending.begin();
    const bool is_like_first = begins_run || front.sequence == run_.first->sequence;
    std::optional<Duration> by_number = is_like_first ? before : by_numbers(mark);
    if (!is_like_first && by_number && *by_number > arrived + kTimeout && is_cut_shorter(mark, *by_number)) {
      by_number.reset();
      if (last && mark.sequence - last->sequence <= Sequence{kMostAwaited})
        by_number = last->end() + (mark.sequence - last->sequence - 1) * mark.duration;
    }
    if (const auto own = last ? by_own_pace(*last, mark) : std::nullopt;
        own && by_number && !agree(*own, *by_number) && !context_.role(run_.start.id, own_path()).is_main)
      by_number = own;
    const Duration numbered = by_number.value_or(arrived);
    const Duration most_lag =
        last || (is_like_first && (is_track() || run_.ended_at)) ? kMostLag : kLongestAwaited;
    // It cannot have begun later than the others have come, as when all were held up.
    const Duration edge = std::ranges::max(others(), {}, &SegmentTimes::end).end();
    const bool is_numbered =
        by_number && (last || begins_run || !feed_.own_numbers) && numbered >= earliest &&
        abs(lag(numbered, is_like_first ? std::min(arrived, edge + before) : arrived)) <= most_lag &&
        (is_like_first ? begins_run || front.discontinuity_sequence == run_.first->discontinuity_sequence
                       : !is_after_a_later_tag(numbered, mark));
    Duration start = is_numbered ? numbered : arrived;
    // The others may have only what follows its next tag, with the same timestamps again.
    const bool is_near_tag = whole->second.entry.discontinuity ||
                             (is_numbered && is_level(start, arrived) && std::any_of(whole, stop, has_tag));
    std::optional<Duration> clocked = by_clocks(mark, is_near_tag, earliest, start, kMostLag);
    // An ad repeats timestamps. A number that fits none of their meanings cannot choose one, but arrival can.
    if (clocked && abs(*clocked - start) >= shortest() / 2) {
      const std::optional<Duration> prompt = by_clocks(mark, is_near_tag, earliest, arrived, kMostLag);
      if (prompt && is_level(*prompt, arrived)) clocked = prompt;
    }
    const bool is_plausible = clocked && std::min(abs(*clocked - start), abs(*clocked - arrived)) <= kTimeout;
    // A date that is far from what its timestamp gives may be of an ad that has begun the timestamps again.
    const std::optional<Duration> dated = by_clock(by_dates, mark, earliest, start, kMostLag);
    const bool is_dated = mark.date && !(clocked && dated > *clocked + kTimeout);
    if (!last && !is_dated && !is_plausible && awaits_timestamps(mark)) return;
    if (clocked) {
      // Each rendition's dates may come from its own reading of the clock.
      if (!is_numbered || mark.timestamp || abs(*clocked - start) >= shortest() / 2) start = *clocked;
      feed_.doubted = false;
    } else if (!is_numbered && lag(numbered, arrived) > most_lag && !feed_.own_numbers && awaits_backlog()) {
      return;
    } else if (last) {
      if (!is_numbered) start = start_after_loss(*last, mark, has_tag(*whole), before, arrived);
    } else if (abs(arrived - before) <= std::min(half(), kTimeout)) {
      // It began with the run. Numbers that would put it in the future are its own.
      // In a backlog, those may have come already, and it is then its first playlists that are missing.
      feed_.doubted = is_numbered && !agree(start, before);
      if (!feed_.doubted || start < before || start + mark.duration > edge + kTolerance) start = before;
    } else {
      // If it was only held up, its backlog is just behind it.
      if (is_like_first && !is_numbered && !feed_.own_numbers &&
          !context_.reached(whole->second.since + kDoubt))
        return;
      feed_.doubted = !is_numbered || !is_level(start, arrived);
    }
    first->second.start = start - before;
  }

  // Where it begins if the entries since `last` were all as long as one of these two, and it came when that
  // would be due.
  static std::optional<Duration> by_own_pace(const SegmentTimes& last, const SegmentTimes& mark) {
    const Sequence count = mark.sequence - last.sequence;
    if (count > Sequence{kMostAwaited} || !agree(last.duration, mark.duration)) return std::nullopt;
    for (const Duration length : {mark.duration, last.duration}) {
      if (agree(mark.made - last.made, (count - 1) * length + mark.duration))
        return last.end() + (count - 1) * length;
    }
    return std::nullopt;
  }

  // Audio of 1.92 s passes for being cut like video of 2 s, but its numbers run ahead. `numbered` is where
  // the others have its number.
  bool is_cut_shorter(const SegmentTimes& mark, Duration numbered) const {
    constexpr Duration kLongestFrame = 65ms;
    const Sequence count = mark.sequence - run_.first.value_or(mark).sequence;
    return count > 0 && mark.duration + kLongestFrame < numbered / count &&
           !context_.role(run_.start.id, own_path()).is_main;
  }

  // Whether another feed may yet bring the segment of the same time, as from an ad that none has shown so
  // far. One whose own place is in doubt cannot place another.
  bool awaits_timestamps(const SegmentTimes& mark) const {
    return mark.timestamp && std::ranges::any_of(feeds(), [&](const auto& each) {
             const InputPlaylist& other = each.second;
             return !other.doubted && other.done && other.done->timestamp &&
                    other.fed < mark.made + kTimeout && is_sending(context_, other);
           });
  }

  // Whether its playlist counts a discontinuity that lies after this start.
  bool is_after_a_later_tag(Duration start, const SegmentTimes& mark) const {
    return std::ranges::any_of(context_.program.periods, [&](const Period& period) {
      return period.run == run_.start.id && period.start > start + kTolerance &&
             period.packagers_sequence > 0 && period.packagers_sequence <= mark.discontinuity_sequence;
    });
  }

  // Something is missing, so a hole stays unless the feed's own clock shows that there is none.
  Duration start_after_loss(const SegmentTimes& last, const SegmentTimes& mark, bool is_tagged,
                            Duration before, Duration arrived) const {
    const Duration start = last.start + clock_distance(last, mark).value_or(-1s);
    if (start + kTolerance >= last.end() + before && start <= arrived + kMostLag) return start;
    const Period* period = is_tagged ? period_of_late_tag(mark, arrived) : nullptr;
    if (period != nullptr && period->start > last.end() + before + kTolerance) return period->start;
    return std::max(arrived, last.end() + before + feed_.usual);
  }

  // An entry can come long after it was made, but not before. So once the others have gone past the time
  // that its arrival gives it, its tag is the last that they had by then, if the playlists count it alike.
  const Period* period_of_late_tag(const SegmentTimes& mark, Duration arrived) const {
    const Duration latest = arrived + kTimeout;
    const Period* found = nullptr;
    for (const Period& period : context_.program.periods) {
      if (period.run == run_.start.id && period.start <= latest) found = &period;
    }
    const bool is_its = found != nullptr && found->cause == Period::Cause::kTag &&
                        found->packagers_sequence == mark.discontinuity_sequence &&
                        arrived <= found->start + kMostLag &&
                        found->end.value_or(context_.live_edge()) > latest;
    return is_its ? found : nullptr;
  }

  // One that began late with the same numbers can never come as early as the others.
  void review_doubt(const SegmentTimes& newest) {
    const std::optional<Duration> numbered = by_numbers(newest);
    if (!numbered || !agree(*numbered, newest.start)) return;
    const auto ended_there = [&](const auto& each) {
      const std::optional<SegmentTimes> other = newest_mark(each.second);
      return !each.second.doubted && each.second.ended && other && other->sequence == newest.sequence;
    };
    feed_.doubted = !is_level(newest.start, by_arrival(newest, std::nullopt)) &&
                    !(feed_.ended && std::ranges::any_of(feeds(), ended_there));
  }

  // Renditions may also be sent one after the other, faster than real time.
  Duration lag(Duration start, Duration arrived) const {
    return std::min(arrived - start, context_.now() - run_.heard);
  }
  bool is_level(Duration start, Duration arrived) const {
    return abs(lag(start, arrived)) < feed_.target * 3 / 4;
  }

  // The start that the others' segments give it, if one is no further than `range` from it. Timestamps are
  // the more exact, but each ad may begin them again, so dates tell which of several is meant.
  std::optional<Duration> by_clocks(const SegmentTimes& mark, bool is_tagged, Duration earliest,
                                    Duration expected, Duration range) {
    const std::optional<Duration> dated = by_clock(by_dates, mark, earliest, expected, range);
    const std::optional<Duration> stamped =
        by_clock(by_timestamps_since_tag, mark, earliest, dated.value_or(expected), range);
    // At a tag they can only refine: an equal one elsewhere is another ad's.
    const Duration error = std::max(half(), std::min(range, kTimeout));
    // So it is in a period that has ended, if the date fits what was expected.
    const auto has_ended = [&](const Period& period) {
      return period.run == run_.start.id && stamped < period.end;
    };
    const bool may_recur = is_tagged || (dated && abs(*dated - expected) <= error &&
                                         std::ranges::any_of(context_.program.periods, has_ended));
    // And so it is beyond a tag that both its date and its playlist's count put after it.
    const auto lies_between = [&](const Period& period) {
      return period.run == run_.start.id && period.packagers_sequence > mark.discontinuity_sequence &&
             dated && *dated + mark.duration / 2 < period.start && stamped >= period.start - kTolerance;
    };
    if (std::ranges::any_of(context_.program.periods, lies_between)) return dated;
    const bool is_meant = stamped && (!may_recur || abs(*stamped - dated.value_or(expected)) <= error);
    return is_meant ? stamped : dated;
  }

  // Of several answers, the nearest to `expected`.
  std::optional<Duration> by_clock(SharedClock clock, const SegmentTimes& mark, Duration earliest,
                                   Duration expected, Duration range) {
    Duration edge = Duration::min();
    for (const SegmentTimes& other : others()) edge = clock(other, mark) ? std::max(edge, other.end()) : edge;
    std::optional<std::tuple<Duration, Duration, Duration>> best;
    for (const SegmentTimes& other : others()) {
      const std::optional<Duration> distance = clock(other, mark);
      if (!distance) continue;
      const Duration start = other.start + *distance;
      const Duration outside =
          std::max<Duration>({-*distance - kTolerance, *distance - other.duration + kTolerance, 0s});
      // A segment's clock runs on past its end if it is the newest, or else until its period ends.
      const bool runs_on = *distance > 0s && (other.end() == edge || is_in_closed_period_of(other, start));
      const bool fits_date = mark.date && other.date && agree(*mark.date - *other.date, *distance);
      const std::tuple rank(runs_on || (fits_date && clock != by_dates) ? 0s : outside, abs(start - expected),
                            start);
      if (outside <= range && start >= earliest && (!best || rank < *best)) best = rank;
    }
    return best ? std::optional(std::get<2>(*best)) : std::nullopt;
  }

  bool is_in_closed_period_of(const SegmentTimes& other, Duration time) const {
    return std::ranges::any_of(context_.program.periods, [&](const Period& period) {
      const Period* next = context_.period(period.id + 1);
      return next != nullptr && period.run == run_.start.id && next->run == period.run &&
             period.start <= other.middle() && time + kTolerance < next->start;
    });
  }

  // From a feed whose nearest number has the same length, or from the number just before it in a feed of the
  // same target duration. Any other feed is cut otherwise, so its numbers say nothing. Its ladder counts
  // first, as audio of nearly the same length drifts away.
  std::optional<Duration> by_numbers(const SegmentTimes& mark) const {
    std::optional<std::tuple<bool, Sequence, Duration, Duration>> best;
    const auto consider = [&](const SegmentTimes& other, bool is_sibling) {
      const Sequence ahead = mark.sequence - other.sequence;
      if (std::abs(ahead) > kMostLag / feed_.usual) return;
      const Duration start =
          ahead > 0 ? other.end() + (ahead - 1) * mark.duration : other.start + ahead * mark.duration;
      const std::tuple rank(!is_sibling, std::abs(ahead), abs(other.duration - mark.duration), start);
      if (!best || rank < *best) best = rank;
    };
    const auto is_as_long = [&](const SegmentTimes& other) { return agree(other.duration, mark.duration); };
    bool are_cut_alike = true;
    for (const auto& [path, other] : feeds()) {
      if (&other == &feed_ || other.doubted) continue;
      std::vector<SegmentTimes> marks;
      add_marks(path, other, marks);
      std::erase_if(marks, [](const SegmentTimes& each) { return each.sequence == kUnnumbered; });
      if (marks.empty()) continue;
      const SegmentTimes nearest = std::ranges::min(
          marks, {}, [&](const SegmentTimes& each) { return std::abs(each.sequence - mark.sequence); });
      const bool has_same_target = abs(other.promised - feed_.promised) < 500ms;
      const bool is_alike =
          is_as_long(nearest) && (has_same_target || std::abs(nearest.sequence - mark.sequence) <= 1);
      const bool is_sibling = std::abs(nearest.sequence - mark.sequence) <= 1 &&
                              share_ladder(context_, run_.start.id, own_path(), path);
      if (is_alike) consider(nearest, is_sibling);
      are_cut_alike &= is_alike;
      const std::optional<SegmentTimes> newest = newest_mark(other);
      if (newest && newest->sequence + 1 == mark.sequence && has_same_target) consider(*newest, is_sibling);
    }
    if (are_cut_alike && run_.first && is_as_long(*run_.first)) consider(*run_.first, false);
    return best ? std::optional(std::get<3>(*best)) : std::nullopt;
  }

  // Where it begins if it came as promptly as the promptest feed that is still sending.
  Duration by_arrival(const SegmentTimes& mark, const std::optional<SegmentTimes>& own) const {
    StreamClock latest = kLongAgo;
    for (const auto& [path, other] : feeds()) {
      if (&other != &feed_ && newest_mark(other)) latest = std::max(latest, other.fed);
    }
    std::optional<std::pair<bool, Duration>> best;
    for (const auto& [path, other] : feeds()) {
      const std::optional<SegmentTimes> newest = &other == &feed_ ? std::nullopt : newest_mark(other);
      if (newest && next_due(other) + kTimeout >= latest)
        best = std::max(best, std::optional(std::pair(!other.doubted, newest->end() - newest->made)));
    }
    const SegmentTimes& fallback = own ? *own : run_.first.value_or(mark);
    return (best ? best->second : fallback.end() - fallback.made) + mark.made - mark.duration;
  }

  // Whether an earlier run has fed this playlist, so that it is no newcomer.
  bool is_track() const { return context_.program.tracks.contains(own_path()); }

  const std::string& own_path() const {
    return std::ranges::find(feeds(), &feed_, [](const auto& each) { return &each.second; })->first;
  }

  Duration shortest() const {
    Duration shortest = feed_.usual;
    for (const auto& [path, other] : feeds()) shortest = std::min(shortest, other.usual);
    return shortest;
  }

  const Feeds& feeds() const { return context_.state.feeds.at(run_.start.id); }

  // The run's first segment, and what its other feeds hold or have lately listed.
  const std::vector<SegmentTimes>& others() {
    if (!others_.empty() || !run_.first) return others_;
    others_.push_back(*run_.first);
    for (const auto& [path, other] : feeds()) {
      if (&other != &feed_ && !other.doubted) add_marks(path, other, others_);
    }
    return others_;
  }

  void add_marks(std::string_view path, const InputPlaylist& feed, std::vector<SegmentTimes>& marks) const {
    for (const auto& [sequence, pending] : feed.pending) {
      if (pending.start) marks.push_back(mark_of(sequence, pending));
    }
    if (!feed.done || !feed.is_done_placed) return;
    marks.push_back(*feed.done);
    if (const Track* track = find(context_.program.tracks, path))
      add_slots(context_.slots(*track), *feed.done, marks);
  }

  void add_slots(const timeline::Track& slots, const SegmentTimes& done,
                 std::vector<SegmentTimes>& marks) const {
    SegmentTimes later{.sequence = done.sequence + 1, .start = done.end()};
    std::uint64_t counted = done.discontinuity_sequence;
    for (Number number = slots.next - 1; slots.has(number); --number) {
      const Slot& slot = slots.at(number);
      const Period* period = context_.period(slot.placement.discontinuity_sequence);
      if (period == nullptr || period->run != run_.start.id || slot.added + kMostLag < context_.now()) break;
      const std::uint64_t its_count = counted;
      if (slot.breaks && period->cause == Period::Cause::kTag && counted > 0) --counted;
      if (slot.kind != Slot::Kind::kSegment && !slot.declared) continue;
      const bool is_counted = later.sequence > 0 && agree(end_of(slot), later.start);
      later = {
          is_counted ? later.sequence - 1 : kUnnumbered, slot.placement.start, slot.duration, {}, slot.date};
      if (slot.timing.is_known() && !slot.is_silence()) later.timestamp = slot.timing.start_time();
      later.discontinuity_sequence = its_count;
      later.after_hole = slot.after_hole;
      marks.push_back(later);
    }
  }

  const Context& context_;
  Run& run_;
  InputPlaylist& feed_;
  std::vector<SegmentTimes> others_;
};

}  // namespace

void place_entries(const Context& context, Run& run, InputPlaylist& feed) {
  Placer(context, run, feed).place();
}

Duration start_by_arrival(const Context& context, Run& run, InputPlaylist& feed, const SegmentTimes& mark) {
  return Placer(context, run, feed).start_by_arrival(mark);
}

bool runs_through_tag(const Context& context, Run& run, InputPlaylist& feed, const SegmentTimes& last,
                      const SegmentTimes& mark) {
  return Placer(context, run, feed).runs_through_tag(last, mark);
}

// MPEG-TS counts 33 bits at 90 kHz, so the shorter way round is meant.
std::optional<Duration> by_timestamps(const SegmentTimes& from, const SegmentTimes& to) {
  constexpr Duration kWrap = Duration(1s) * (std::int64_t{1} << 33) / 90'000;
  if (!from.timestamp || !to.timestamp) return std::nullopt;
  const Duration distance = *to.timestamp - *from.timestamp;
  if (abs(abs(distance) - kWrap) > kWrap / 2) return distance;
  return distance > 0s ? distance - kWrap : distance + kWrap;
}

std::optional<Duration> by_dates(const SegmentTimes& from, const SegmentTimes& to) {
  return from.date && to.date ? std::optional<Duration>(*to.date - *from.date) : std::nullopt;
}

std::optional<Duration> timestamp_distance(const SegmentTimes& from, const SegmentTimes& to) {
  return from.discontinuity_sequence == to.discontinuity_sequence ? by_timestamps(from, to) : std::nullopt;
}

std::optional<Duration> clock_distance(const SegmentTimes& from, const SegmentTimes& to) {
  const std::optional<Duration> stamped = by_timestamps(from, to);
  return stamped ? stamped : by_dates(from, to);
}

}  // namespace tidewave::ingest::sequencer
