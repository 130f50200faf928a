#include "ingest/decide.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/derived.h"
#include "ingest/draft.h"
#include "ingest/ending.h"
#include "ingest/families.h"
#include "ingest/limits.h"
#include "ingest/master.h"
#include "ingest/named.h"
#include "ingest/orders.h"
#include "ingest/rows.h"
#include "ingest/sources.h"
#include "ingest/tracks.h"
#include "timeline/expiry.h"
#include "timeline/names.h"

namespace tidewave::ingest {
namespace {

using Kind = Verdict::Kind;

void bind_cells(ChannelDraft& channel) {
  for (auto& [id, run] : channel.runs) {
    for (auto& [path, feed] : run.feeds) {
      for (auto& [position, cell] : feed.cells) {
        if (!cell.is_whole() || (cell.bytes && !run.is_named()))
          (run.is_named() ? named::bind : derived::bind)(channel, {run, path, feed, position, cell});
      }
    }
  }
}

// Does all that the channel's notes and the time allow, and notes when to come back.
void settle(ChannelDraft& channel) {
  ChannelNote& note = channel.note;
  note.due.reset();
  classify_tracks(channel);
  derived::adopt_joiners(channel);
  do {
    bind_cells(channel);
    bool moved = false;
    while (regroup(channel) || publish(channel, false) || add_rows(channel, false)) moved = true;
    if (moved) bind_cells(channel);
  } while (splice(channel));
  classify_tracks(channel);
  publish_master(channel, true);
  forget_rows(channel);
  forget_stale(channel);

  if (channel.event() != nullptr) {
    const std::optional<StreamClock> end = end_due(channel);
    if (!channel.reached(end.value_or(note.active + kLongestPause))) {
      // A proposer that restarts knows the clock only from the last record, so a hold is recorded in steps.
      constexpr Duration kHoldStep = 250ms;
      if (end) channel.reached(channel.now() + kHoldStep);
      return;
    }
    end_event(channel, end ? "by the packager" : "after a day without uploads");
  }
  if (!note.taken_down && channel.reached(note.active + kChannelMemory)) channel.forget();
}

// An origin's count of the upload clock may be a little ahead of the leader's.
Arrival arrival_of(const Fact& fact, UploadTime now) {
  Times times = fact.sender.times.value_or(Times{now, now, now, now});
  for (UploadTime* time : {&times.opened, &times.sent, &times.latest, &times.done})
    *time = std::clamp(*time, kLongAgo, now + kSlack);
  return {fact.sender.label, route_of(fact.stamp.origin, fact.sender.address), times};
}

// Applies one fact to its channel, and settles the channel.
class FactTaker {
 public:
  FactTaker(ChannelDraft& channel, const Fact& fact)
      : channel_(channel),
        note_(channel.note),
        stamp_(fact.stamp),
        arrival_(arrival_of(fact, channel.upload_time())) {}

  Verdict operator()(const Uploaded& uploaded) {
    if (channel_.now() >= note_.counting_since + kFileMemory) {
      note_.counting_since = channel_.now();
      note_.uploads_counted = 0;
    }
    if (note_.uploads_counted >= kMostUploads) {
      return {Kind::kOverLimit, fmt::format("a channel takes {} uploads in 10 minutes", kMostUploads)};
    }
    if (!has_room_for_run()) return too_many_runs();
    const File file{uploaded.object, arrival_.route, arrival_.times, channel_.now(), stamp_};
    const bool is_new = arrival_.label.start ? named::take_file(channel_, arrival_, uploaded.path, file)
                                             : derived::take_file(channel_, arrival_, uploaded.path, file);
    note_.uploads_counted += is_new ? 1 : 0;
    return settled();
  }

  Verdict operator()(const MediaPlaylist& playlist) {
    if (playlist.segments.empty()) return settled();
    if (!has_room_for(playlist.path)) {
      return {Kind::kOverLimit,
              fmt::format("a channel has at most {} media playlists", timeline::kMaxTracks)};
    }
    if (!has_room_for_run()) return too_many_runs();
    note_.operator_ends = playlist.operator_ends;
    if (channel_.event() == nullptr) note_.policy = playlist.policy;
    Run& run = (arrival_.label.start ? named::run_of : derived::run_of)(channel_, arrival_, playlist);
    const RunId id = run.id;
    describe(channel_, run, playlist, arrival_);
    settled();
    return {.kind = Kind::kPlaced, .run = id, .clock = channel_.now()};
  }

  Verdict operator()(const MasterPlaylist& playlist) {
    note_master(channel_, playlist, stamp_, arrival_);
    return settled();
  }

  Verdict operator()(Order order) {
    if (!is_new_order()) return {};
    if (order == Order::kEnd && channel_.event() == nullptr) {
      settled();
      return {Kind::kNoSuchEvent, "the channel has no live event"};
    }
    if (order == Order::kEnd) end_event(channel_, "by an operator");
    if (order == Order::kTakeDown) {
      channel_.emit(timeline::TakeDown{});
      clear_event(channel_);
    } else {
      note_.operator_ended = order == Order::kEnd ? channel_.upload_time() : kLongAgo;
      for (auto& [id, run] : channel_.runs) run.barred = order == Order::kEnd;
    }
    note_.taken_down = order == Order::kTakeDown;
    return settled();
  }

  Verdict operator()(const Switch& order) {
    if (!is_new_order()) return {};
    std::set<std::string> alive;
    for (const auto& [id, run] : channel_.runs) {
      if (alive_until(channel_, run) < channel_.now()) continue;
      if (display_name(run.source) == order.source) note_.wanted = run.source;
      alive.insert(display_name(run.source));
    }
    settled();
    if (alive.contains(order.source)) return {};
    return {Kind::kNoSuchEvent,
            fmt::format("source \"{}\" is not sending to this channel. Those that are: {}", order.source,
                        alive.empty() ? "none" : fmt::format("{}", fmt::join(alive, ", ")))};
  }

  Verdict operator()(const timeline::SetCeiling& /*ceiling*/) {
    return {Kind::kFailed, "a ceiling has no channel"};
  }

 private:
  Verdict settled() {
    note_.active = channel_.now();
    settle(channel_);
    return {};
  }

  bool is_new_order() {
    Stamp& last = note_.last_orders.at(stamp_.origin);
    if (!stamp_.follows(last)) return false;
    last = stamp_;
    return true;
  }

  bool has_room_for_run() const {
    const auto is_its = [&](const auto& each) { return each.second.label == arrival_.label; };
    return channel_.runs.size() < kMostRuns || std::ranges::any_of(channel_.runs, is_its);
  }
  static Verdict too_many_runs() {
    return {Kind::kOverLimit, fmt::format("a channel has at most {} runs at a time", kMostRuns)};
  }

  bool has_room_for(const std::string& path) {
    if (channel_.tracks.size() >= timeline::kMaxTracks && !channel_.tracks.contains(path))
      forget_idle_tracks(channel_);
    return channel_.tracks.size() < timeline::kMaxTracks || channel_.tracks.contains(path);
  }

  ChannelDraft& channel_;
  ChannelNote& note_;
  const Stamp& stamp_;
  const Arrival arrival_;
};

Verdict set_ceiling(Draft& draft, const timeline::SetCeiling& change) {
  const timeline::Ceiling* known = find_note(draft.state.ceilings(), change.site);
  const timeline::Ceiling before = known == nullptr ? timeline::Ceiling{} : *known;
  if (change.bandwidth == (change.by_operator ? before.by_operator : before.automatic)) return {};
  const Result<> added = draft.add({"", change});
  return added ? Verdict{} : Verdict{Kind::kFailed, added.error().message};
}

Verdict take_fact(Draft& draft, const Fact& fact) {
  if (const auto* ceiling = std::get_if<timeline::SetCeiling>(&fact.what))
    return set_ceiling(draft, *ceiling);
  if (!timeline::is_channel_name(fact.channel) || fact.stamp.origin >= kOrigins) {
    return {Kind::kFailed, "the fact names no channel, or no origin"};
  }
  ChannelDraft channel(draft, fact.channel);
  if (!std::holds_alternative<Order>(fact.what)) {
    if (channel.note.taken_down) return {Kind::kTakenDown, "an operator has taken this channel down"};
    if (!channel.known() && draft.committed.tables().channels.size() >= kMostChannels) {
      return {Kind::kOverLimit, fmt::format("a cluster has at most {} channels", kMostChannels)};
    }
  }
  const Verdict verdict = std::visit(FactTaker(channel, fact), fact.what);
  const Result<> committed = channel.commit();
  return committed ? verdict : Verdict{Kind::kFailed, committed.error().message};
}

void meet_deadline(Draft& draft, const std::string& name) {
  ChannelDraft channel(draft, name);
  settle(channel);
  const Result<> committed = channel.commit();
  if (committed) return;
  // The deadline must move on, or this channel would keep the proposer busy.
  ChannelDraft later(draft, name);
  later.note.due = next_sweep(draft.clock);
  later.notify(Notice::Kind::kFailed, committed.error().message);
  later.commit();
}

}  // namespace

Decision decide(const Ledger& ledger, std::span<const Fact> facts, StreamClock clock, WallTime wall_time,
                const ClockNote& clocks) {
  Draft draft{ledger.notes(), clock, ledger.state(), clocks};
  draft.edits = ledger.upgraded_notes();
  Decision decision;
  for (const Fact& fact : facts) {
    const auto take = [&] { return take_fact(draft, fact); };
    decision.verdicts.push_back(fact.order ? obey_once(draft, fact, take) : take());
  }
  for (const auto& [due, name] : ledger.notes().channels_due()) {
    if (due > clock) break;
    meet_deadline(draft, name);
  }
  // A sweep reads a channel's whole window, so channels take turns in groups.
  const auto is_swept = [&](std::size_t nth_channel) {
    const Duration offset = static_cast<int>(nth_channel / 32) * 150ms;
    return clock + offset >= next_sweep(ledger.state().clock() + offset);
  };
  for (timeline::Change& change : timeline::due_expiry(draft.state, clock, is_swept))
    draft.add(std::move(change));

  const auto deadline = ledger.next_deadline();
  if (!draft.changes.empty() || !is_empty(draft.edits) || (deadline && *deadline <= clock)) {
    decision.record = {ledger.state().next_entry(clock, wall_time, std::move(draft.changes)),
                       encode_notes(draft.edits), clocks};
  }
  decision.notices = std::move(draft.notices);
  return decision;
}

Record empty_record(const Ledger& ledger, StreamClock clock, WallTime wall_time) {
  return {ledger.state().next_entry(clock, wall_time, {})};
}

}  // namespace tidewave::ingest
