#include "ingest/sequencer/sources.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/locked_clock.h"
#include "ingest/sequencer/masters.h"
#include "ingest/sequencer/open_segments.h"
#include "ingest/sequencer/run_time.h"

namespace tidewave::ingest::sequencer {
namespace {

using Cause = Period::Cause;

// A source must send for so long before it takes the air from a later one of `sources`, so that an encoder in
// a crash loop does not.
constexpr Duration kProbation = 10s;
// A healthy source has made a segment this much later than the last on air by the time that that one is
// silent.
constexpr Duration kNewer = kSilence - kTolerance;

StreamClock last_fed(const State& state, const Run& run) {
  StreamClock fed = run.heard;
  for (const auto& [path, feed] : state.feeds.at(run.start.id)) fed = std::max(fed, feed.fed);
  return fed;
}

// Where the run on air leaves off. If it lives on, it finishes a variant's segment that its audio is well
// into.
Duration closing_edge(const Context& context) {
  const Health health = health_of(context.state, *context.air());
  const Duration edge = context.live_edge();
  if (health.variants_silent <= context.now() || health.has_ended || health.usual == 0s) return edge;
  const Duration variants = context.live_edge(true);
  Duration owed = edge - variants;
  Duration length = health.usual;
  for (const auto& [path, track] : context.program.tracks) {
    if (edge <= variants + kTolerance || !context.role(context.program.air, path).is_main) continue;
    owed = std::max(owed, edge - variants + track.shortfall);
    // If that segment has been held back, its length is known.
    const InputPlaylist* feed = context.feed(context.program.air, path);
    const std::optional<SegmentTimes> held = feed == nullptr ? std::nullopt : first_ready(*feed, variants);
    if (held && agree(held->start, variants)) length = std::max(held->duration, 3 * kTolerance);
  }
  return std::max(edge, variants + (owed + length / 2 + kTolerance) / length * length);
}

// How much more than its own length the feed's newest entry came after the one before.
Duration lateness(const InputPlaylist& feed) {
  const auto newest = feed.pending.rbegin();
  if (feed.pending.size() == 1 && !feed.done) return 0s;
  const StreamClock before =
      feed.pending.size() > 1 ? std::next(newest)->second.since : feed.done.value_or(SegmentTimes{}).made;
  return newest->second.since - before - newest->second.entry.duration;
}

bool keeps_real_time(const InputPlaylist& feed) {
  const Duration late = lateness(feed);
  return -kOnTime <= late && late <= kSilence;
}

// When a pending entry was made. Arrivals say nothing of that while a backlog is being sent, so an overdue
// entry is then dated by its sender, or else by those before it.
StreamClock made_at(const InputPlaylist& feed, const SegmentTimes& mark) {
  if (was_in_backlog(feed, mark.spooled, feed.pending.at(mark.sequence).since)) return mark.spooled;
  if (keeps_real_time(feed)) return mark.made;
  StreamClock due = mark.made;
  const auto follow = [&](const SegmentTimes& earlier) {
    const Duration apart = std::max(mark.start - earlier.start, clock_distance(earlier, mark).value_or(0s));
    due = std::min(due, earlier.made - earlier.duration + apart + mark.duration);
  };
  if (feed.done && feed.is_done_placed) follow(*feed.done);
  if (const auto& [sequence, oldest] = *feed.pending.begin(); oldest.start) follow(mark_of(sequence, oldest));
  return due + kSilence < mark.made ? due : mark.made;
}

// Whether the feed's newest entry was overdue when it came, or came so early that the one before must have
// been.
bool is_catching_up(const InputPlaylist& feed) {
  if (feed.pending.empty()) return false;
  const auto& [sequence, newest] = *feed.pending.rbegin();
  if (lateness(feed) < -std::max(kOnTime, newest.entry.duration / 3)) return true;
  return newest.start && made_at(feed, mark_of(sequence, newest)) < newest.made;
}

struct Choice {
  Run* run = nullptr;
  Cause cause = Cause::kStart;
  Duration start{};
};

class Chooser {
 public:
  explicit Chooser(Context& context) : context_(context), state_(context.state), air_(context.air()) {
    for (auto& [id, run] : context.state.runs) {
      const auto has_entries = [](const auto& each) { return !each.second.pending.empty(); };
      if ((&run != air_ || context.program.periods.empty()) &&
          std::ranges::any_of(feeds_of(run), has_entries) && !is_closed(context.program, run) &&
          !run.is_held_back && !is_superseded(state_, run) && !awaits_master(context, run))
        candidates_.push_back(&run);
    }
    std::ranges::stable_sort(
        candidates_, {}, [&](const Run* run) { return std::pair(rank_of(*run), run->start.label.start); });
    if (!candidates_.empty() && air_ != nullptr) health_ = health_of(state_, *air_);
  }

  bool is_giving_way() const {
    const Run* run = context_.program.periods.empty() ? nullptr : preferred();
    if (run == nullptr) return false;
    // A source that cannot take over after all must not keep the channel off the air. A locked one that lags
    // has to catch up.
    if (run->rules.locked_encoders && locked_edge(context_, *run))
      return !context_.reached(given_up_at() + kLongestAwaited);
    return (is_near_a_cut(*run) || first_made_after(*run, {listed_at() + kNewer}, true)) &&
           !context_.reached(given_up_at());
  }

  std::optional<Choice> choose() {
    if (candidates_.empty()) return std::nullopt;
    if (context_.program.periods.empty()) return first_start([](const Run& /*run*/) { return true; });
    // Two runs of which neither can list anything must not take turns for ever.
    if (context_.is_last_period_empty() && !context_.reached(context_.program.periods.back().opened + kDoubt))
      return std::nullopt;
    if (Run* run = preferred(); run != nullptr && !awaits_open_segments(*run)) {
      if (const auto start = continuation(*run)) return Choice{run, Cause::kTakeover, *start};
    }
    const auto restart = first_start([&](const Run& run) { return follows(run, *air_); });
    if (has_more(!restart) || (restart && awaits_uploads(*restart->run))) return std::nullopt;
    if (restart) return takeover_before(*restart).value_or(*restart);
    return context_.reached(health_.variants_silent) ? takeover() : std::nullopt;
  }

 private:
  const Feeds& feeds_of(const Run& run) const { return state_.feeds.at(run.start.id); }
  bool is_main(const Run& run, std::string_view path) const {
    return context_.role(run.start.id, path).is_main;
  }

  // When the last segment came that a variant on air has listed.
  StreamClock listed_at() const {
    StreamClock last = air_->heard;
    for (const auto& [path, feed] : feeds_of(*air_)) {
      if (feed.done && is_main(*air_, path)) last = std::max(last, feed.done->made);
    }
    return last;
  }

  // When the live edge came in the promptest variant that `run` has too. Its own segments are dated by their
  // promptest variant, so a slower one here would have it skip a time that was never listed.
  Moment edge_made_at(const Run& run) const {
    Moment first{listed_at()};
    for (const auto& [path, feed] : feeds_of(*air_)) {
      const InputPlaylist* its = context_.feed(run.start.id, path);
      if (feed.done && is_main(*air_, path) && agree(feed.done->end(), context_.live_edge(true)) &&
          its != nullptr && first_ready(*its)) {
        first.made = std::min(first.made, feed.done->made);
        first.move_back_to(feed, *feed.done);
      }
    }
    return first;
  }

  // The operator's choice, then `sources`, then the rest.
  std::ptrdiff_t rank_of(const Run& run) const {
    if (context_.program.wanted == run.start.source) return -1;
    const std::vector<std::string>& order = run.rules.sources;
    const auto found = std::ranges::find(order, run.start.source);
    return found == order.end() ? PTRDIFF_MAX : found - order.begin();
  }

  // The earliest such run that has a segment, from its first entry.
  template <class Test>
  std::optional<Choice> first_start(const Test& qualifies) const {
    for (Run* run : candidates_) {
      std::optional<Duration> start;
      for (const auto& [path, feed] : feeds_of(*run)) {
        if (!qualifies(*run) || !first_ready(feed)) continue;
        const auto placed = std::ranges::find_if(
            feed.pending, [](const auto& each) { return each.second.start.has_value(); });
        if (!start || placed->second.start < start) start = placed->second.start;
      }
      if (start) return Choice{run, Cause::kStart, *start};
    }
    return std::nullopt;
  }

  // Whether the run on air has segments beyond the live edge, which wait behind a missing one.
  bool has_more(bool only_main) const {
    return std::ranges::any_of(feeds_of(*air_), [&](const auto& each) {
      const auto ready = first_ready(each.second, context_.live_edge());
      return ready && (!only_main || is_main(*air_, each.first)) && !awaits_next_event(context_) &&
             !context_.reached(std::max(each.second.pending.at(ready->sequence).since,
                                        context_.program.periods.back().opened) +
                               2 * kTimeout);
    });
  }

  // Whether the run on air has sent only the file of a segment, or only the playlist of one beyond the live
  // edge.
  bool awaits_uploads(const Run& restart) const {
    if (context_.output.has_unlisted_file(air_->start.id) && !context_.reached(in_flight_until(restart)))
      return true;
    return std::ranges::any_of(feeds_of(*air_), [&](const auto& each) {
      if (each.second.pending.empty()) return false;
      const Pending& newest = each.second.pending.rbegin()->second;
      return !newest.is_whole() && newest.start >= context_.live_edge() - kTolerance &&
             !context_.reached(std::min(newest.since + kTimeout, in_flight_until(restart)));
    });
  }

  Run* preferred() const {
    for (Run* run : candidates_) {
      if (rank_of(*run) >= rank_of(*air_)) break;
      const bool is_proven =
          rank_of(*run) < 0 || context_.now() >= std::max(run->steady_since, run->caught_up) + kProbation;
      if (is_proven && !has_successor(*run) && !may_lack_pictures(context_, *run) &&
          !context_.reached(alive_until(state_, *run)))
        return run;
    }
    return nullptr;
  }

  // A locked source goes on at a cut, so one that lives first finishes the segments that viewers have begun.
  bool awaits_open_segments(const Run& run) const {
    return run.rules.locked_encoders && has_open_segments(context_) &&
           !context_.reached(std::min(health_.variants_silent, given_up_at()));
  }

  // A locked backup goes before a restart if it has the segments that the restart would skip.
  std::optional<Choice> takeover_before(const Choice& restart) const {
    if (!restart.run->rules.locked_encoders || rank_of(*air_) < 0) return std::nullopt;
    const std::optional<Duration> edge = locked_edge(context_, *restart.run);
    if (!edge || restart.start <= *edge + std::max(health_.usual / 2, shown_in_parts(context_) + kTolerance))
      return std::nullopt;
    for (Run* run : candidates_) {
      if (run->start.source == air_->start.source || has_successor(*run) ||
          may_lack_pictures(context_, *run) || context_.reached(alive_until(state_, *run)) ||
          !locked_edge(context_, *run))
        continue;
      const std::optional<Duration> start = continuation(*run);
      if (start && pictures_at(*run, *start)) return Choice{run, Cause::kTakeover, *start};
    }
    return std::nullopt;
  }

  std::optional<Choice> takeover() const {
    // When only the variants have stopped, the input may be late in both encoders.
    const bool may_be_late = !context_.reached(health_.all_silent);
    // Audio that only has longer segments has not outlived them.
    const bool had_no_variants =
        health_.variants_silent + kTimeout <= health_.all_silent &&
        (health_.supplied == kLongAgo || health_.variants_silent <= last_fed(state_, *air_));
    std::optional<std::ptrdiff_t> awaited;
    for (Run* run : candidates_) {
      if (awaited && *awaited < rank_of(*run)) break;
      if (has_successor(*run) || (may_be_late && !has_outlived_variants(*run))) continue;
      if (may_lack_pictures(context_, *run)) continue;
      std::optional<Duration> start = continuation(*run);
      // Its pictures decide where it begins, unless they are overdue too.
      if (!start && had_no_variants && !may_be_late && context_.reached(alive_until(state_, *run)))
        start = first_made_after(*run, {last_fed(state_, *air_)}, false);
      if (start) return Choice{run, Cause::kTakeover, *start};
      if (!context_.reached(std::min(alive_until(state_, *run), health_.variants_silent + kTimeout)))
        awaited = rank_of(*run);
    }
    return std::nullopt;
  }

  // A variant's first segment has no pace of its own, but the audio beside it has.
  bool began_in_backlog(const Run& run) const {
    bool is_behind = false;
    for (const auto& [path, feed] : feeds_of(run)) {
      if (is_main(run, path) && (feed.done || feed.pending.size() > 1)) return false;
      is_behind |=
          is_catching_up(feed) && feed.pending.begin()->second.entry.format != timeline::Format::kVtt;
    }
    return is_behind;
  }

  // Whether its variants have gone on since those on air were due. If they were late too, those get as long.
  bool has_outlived_variants(const Run& run) const {
    if (began_in_backlog(run)) return false;
    const Health its = health_of(state_, run);
    // What was held up may be all that is left of it.
    if (its.supplied + kSilence <= health_.variants_silent ||
        !first_made_after(run, {context_.now() - its.target - kSilence}, true))
      return false;
    return run.was_overdue == 0s || health_.supplied > run.steady_since ||
           context_.reached(std::min(health_.variants_silent + run.was_overdue + kTimeout,
                                     run.steady_since + kLongestAwaited));
  }

  bool has_successor(const Run& run) const {
    return std::ranges::any_of(candidates_, [&](const Run* other) {
      return follows(*other, run) && health_of(state_, *other).supplied != kLongAgo;
    });
  }

  // A variant's segment that is ready, and begins at that time.
  std::optional<SegmentTimes> pictures_at(const Run& run, Duration start) const {
    for (const auto& [path, feed] : feeds_of(run)) {
      const auto next = is_main(run, path) ? first_ready(feed, start) : std::nullopt;
      if (next && agree(next->start, start)) return next;
    }
    return std::nullopt;
  }

  // Where a run that stood by takes up from the one on air, if it has that segment yet.
  std::optional<Duration> continuation(const Run& run) const {
    if (auto same_time = run.rules.locked_encoders ? locked_edge(context_, run) : std::nullopt) {
      // Viewers may have had all of that segment as parts. If a rendition's stop short, all repeat it.
      const Duration shown = shown_in_parts(context_);
      const std::optional<SegmentTimes> next = pictures_at(run, *same_time);
      if (next && agree(next->duration, shown) &&
          !has_parts_short_of(context_, context_.live_edge(true) + shown))
        *same_time += shown;
      const auto has_it = [&](const auto& each) {
        return is_main(run, each.first) && first_ready(each.second, *same_time);
      };
      return std::ranges::any_of(feeds_of(run), has_it) ? same_time : std::nullopt;
    }
    // Encoders that share no clock can only be compared by when their segments came.
    Duration half{};
    for (const auto& [path, feed] : feeds_of(run))
      half = std::max(half, is_main(run, path) ? feed.usual / 2 : 0s);
    const StreamClock last = listed_at();
    // A source that is giving way has gone on meanwhile.
    const StreamClock held = health_.variants_silent > context_.now() ? health_.supplied : last;
    const Moment edge = edge_made_at(run);
    // Listed parts stay, so a segment that ends before they do has nothing new.
    const auto clearly_newer = first_made_after(run, edge + std::max(half, shown_in_parts(context_)), true);
    return clearly_newer || !context_.reached(last + health_.target + kSilence)
               ? clearly_newer
               : first_made_after(run, Moment{last, edge.sender} + std::max(kNewer, held - half - last),
                                  true);
  }

  // Its playlist may have been held up, and that of a rendition which still lacks its files may show that.
  StreamClock made_by(const Run& run, const InputPlaylist& own, Sequence sequence,
                      const Pending& pending) const {
    StreamClock made = made_at(own, mark_of(sequence, pending));
    for (const auto& [path, feed] : feeds_of(run)) {
      const Pending* same = find(feed.pending, sequence);
      if (same != nullptr && !same->start && agree(same->entry.duration, pending.entry.duration))
        made = std::min(made, same->made);
    }
    return made;
  }

  std::optional<Duration> first_made_after(const Run& run, const Moment& time, bool only_main) const {
    // A variant that lags must not bring back a time that another has shown to be old.
    Duration from = Duration::min();
    for (const auto& [path, feed] : feeds_of(run)) {
      if (feed.done && feed.is_done_placed && is_main(run, path)) from = std::max(from, feed.done->end());
      for (const auto& [sequence, pending] : feed.pending) {
        if (pending.start && !time.is_before(pending, made_by(run, feed, sequence, pending)) &&
            (!only_main || is_main(run, path)))
          from = std::max(from, *pending.start + pending.entry.duration);
      }
    }
    std::optional<Duration> start;
    for (const auto& [path, feed] : feeds_of(run)) {
      const auto ready = !only_main || is_main(run, path) ? first_ready(feed, from) : std::nullopt;
      if (ready) start = std::min(start.value_or(ready->start), ready->start);
    }
    return start;
  }

  StreamClock given_up_at() const { return listed_at() + health_.target + kSilence + kTimeout; }

  // Whether viewers would not wait too long for its next segment.
  bool is_near_a_cut(const Run& run) const {
    return std::ranges::any_of(feeds_of(run), [&](const auto& each) {
      const InputPlaylist& feed = each.second;
      return is_main(run, each.first) && next_due(feed) + kSilence >= context_.now() &&
             feed.fed + feed.usual + kSilence <= given_up_at();
    });
  }

  Context& context_;
  const State& state_;
  const Run* const air_;
  std::vector<Run*> candidates_;  // By rank, and a source's runs in order.
  Health health_;                 // Of the run on air.
};

}  // namespace

Health health_of(const State& state, const Run& run) {
  const Roles roles = roles_of(state, run);
  const Feeds& feeds = state.feeds.at(run.start.id);
  Health health{.has_ended = !feeds.empty()};
  for (const auto& [path, feed] : feeds) {
    const StreamClock silent =
        (feed.supplied == kLongAgo ? run.heard : feed.supplied) + feed.target + kSilence;
    health.all_silent = std::max(health.all_silent, silent);
    health.has_ended &= feed.ended.has_value();
    if (const Role* role = find(roles, path); role == nullptr || !role->is_main) continue;
    health.supplied = std::max(health.supplied, feed.supplied);
    health.target = std::max(health.target, feed.target);
    health.usual = std::max(health.usual, std::min(feed.usual, feed.target));
    health.variants_silent = std::max(health.variants_silent, silent);
  }
  // Its audio may come long before its first video is due.
  if (health.variants_silent == kLongAgo)
    health.variants_silent = std::min(health.all_silent, run.heard + kLongestAwaited + kSilence);
  return health;
}

Moment Moment::operator+(Duration span) const {
  Moment later{made + span, sender};
  if (later.sender) later.sender->had += span;
  return later;
}

void Moment::move_back_to(const InputPlaylist& feed, const SegmentTimes& mark) {
  if (was_in_backlog(feed, mark.spooled, mark.made)) made = std::min(made, mark.spooled);
  if (mark.sender && (!sender || mark.sender->had < sender->had)) sender = mark.sender;
}

bool Moment::is_before(const Pending& pending, StreamClock arrived) const {
  const std::optional<SenderTime>& its = pending.sender;
  if (!sender || !its || its->age == 0s) return made < arrived;
  return sender->had < its->had || (sender->age == 0s && made < arrived);
}

Moment shown_until(const Context& context) {
  Moment until{health_of(context.state, *context.air()).supplied};
  for (const auto& [path, feed] : context.state.feeds.at(context.program.air)) {
    if (feed.done && context.role(context.program.air, path).is_main &&
        agree(feed.done->end(), context.live_edge(true)))
      until.move_back_to(feed, *feed.done);
  }
  return until;
}

bool follows(const Run& run, const Run& other) {
  const RunStart& one = run.start;
  const RunStart& two = other.start;
  if (one.source != two.source || one.label.start.has_value() != two.label.start.has_value()) return false;
  return std::pair(one.label.start, one.id) > std::pair(two.label.start, two.id);
}

bool has_restarted(const State& state, const Run& run) {
  return std::ranges::any_of(
      state.runs, [&](const auto& each) { return each.first > run.start.id && follows(each.second, run); });
}

bool is_superseded(const State& state, const Run& run) {
  const Run* last = nullptr;
  for (const auto& [id, other] : state.runs) {
    if (other.start.source == run.start.source && other.turn > (last == nullptr ? 0 : last->turn))
      last = &other;
  }
  return last != nullptr && follows(*last, run) &&
         (last->start.label == run.start.label || last_fed(state, run) < last_fed(state, *last) + kClockStep);
}

bool is_closed(const Program& program, const Run& run) {
  return run.bar == Run::Bar::kOffAir || (run.bar == Run::Bar::kNoNewEvent && program.periods.empty());
}

StreamClock alive_until(const State& state, const Run& run) {
  if (is_closed(state.program, run) || is_superseded(state, run)) return kLongAgo;
  const Health health = health_of(state, run);
  return health.has_ended ? kLongAgo : health.variants_silent;
}

void note_backlog(const Context& context, Run& run) {
  for (const auto& [path, feed] : context.state.feeds.at(run.start.id)) {
    if (is_catching_up(feed) && context.role(run.start.id, path).is_main)
      run.caught_up = std::max(run.caught_up, feed.fed);
  }
}

void backdate_oldest(InputPlaylist& feed) {
  auto& [sequence, oldest] = *feed.pending.begin();
  if (oldest.start) oldest.made = made_at(feed, mark_of(sequence, oldest));
}

void note_lateness(const Context& context, Run& run, std::string_view path) {
  const InputPlaylist& feed = *context.feed(run.start.id, path);
  const bool is_late = feed.supplied + feed.target + kSilence < context.now();
  const bool has_paused = last_fed(context.state, run) + kTimeout < context.now();
  if (!is_late && !has_paused) return;
  const Health health = health_of(context.state, run);
  // The first to come after an outage may have segments so long that it is not overdue itself.
  if (!is_late && health.variants_silent >= context.now()) return;
  const StreamClock silent =
      context.role(run.start.id, path).is_main ? health.variants_silent : health.all_silent;
  // Its link may have failed before its first video, or before renditions with longer segments were overdue.
  if (has_paused || health.all_silent < context.now()) run.steady_since = context.now();
  if (health.supplied == kLongAgo || silent >= context.now()) return;
  run.steady_since = context.now();
  run.was_overdue = context.now() - health.variants_silent;
}

bool is_giving_way(Context& context) {
  return Chooser(context).is_giving_way();
}

bool change_air(Context& context) {
  Program& program = context.program;
  const auto is_wanted = [&](const auto& each) {
    return each.second.start.source == program.wanted &&
           context.now() < alive_until(context.state, each.second) + kTimeout;
  };
  if (program.wanted && std::ranges::none_of(context.state.runs, is_wanted)) program.wanted.reset();
  const std::optional<Choice> choice = Chooser(context).choose();
  if (!choice) return false;

  Run& run = *choice->run;
  if (context.event() != nullptr) {
    context.output.notify(
        program.air_source == run.start.source ? Notice::Kind::kRestarted : Notice::Kind::kSwitched,
        fmt::format("source {}", run.start.source));
  }
  keep_roles(context);
  close_open_segments(context, choice->cause == Cause::kTakeover ? Fate::kStandingBy : Fate::kPassed);
  const Duration end = program.periods.empty()          ? 0s
                       : choice->cause == Cause::kStart ? context.live_edge()
                       : run.rules.locked_encoders      ? context.live_edge(true)
                                                        : closing_edge(context);
  context.begin_period(run.start.id, choice->cause, choice->start, end);
  run.turn = context.air() == nullptr ? 1 : context.air()->turn + 1;
  run.bar = Run::Bar::kNone;
  for (auto& [path, feed] : context.state.feeds.at(run.start.id))
    std::erase_if(feed.carried, [](const timeline::Marker& marker) { return !marker.until; });
  if (program.wanted == program.air_source && program.wanted != run.start.source) program.wanted.reset();
  program.air = run.start.id;
  program.air_source = run.start.source;
  program.master_stale = true;
  return true;
}

}  // namespace tidewave::ingest::sequencer
