#include "ingest/decide.h"

#include <algorithm>

#include "base/codec.h"
#include "ingest/copies.h"
#include "ingest/draft.h"
#include "ingest/ending.h"
#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/master.h"
#include "ingest/numbering.h"
#include "ingest/verdict.h"
#include "timeline/expiry.h"
#include "timeline/names.h"

namespace tidewave::ingest {
namespace {

using Kind = Verdict::Kind;

// Does all that the channel's notes and the time allow, and notes when to come back.
void settle(ChannelDraft& channel) {
  ChannelNote& note = channel.note;
  note.due.reset();
  const auto come_back = [&](std::optional<StreamClock> at) {
    if (at && (!note.due || *at < *note.due)) note.due = at;
  };
  classify_tracks(channel);
  std::uint64_t run = 0;
  do {
    run = note.run;  // One track's restart may explain what another is holding.
    for (TrackNote& track : channel.tracks) come_back(reconsider_held(channel, track));
  } while (run != note.run);
  classify_tracks(channel);  // A held listing may have been a track's first.
  come_back(publish(channel, end_due(channel).has_value()));
  come_back(publish_master(channel, true));

  if (channel.event() != nullptr) {
    const std::optional<StreamClock> end = end_due(channel);
    const StreamClock at = end.value_or(note.active + kLongestPause);
    // A proposer that restarts knows the clock only from the last record, so a hold is recorded in steps.
    constexpr Duration kHoldStep = 250ms;
    if (at > channel.now()) return come_back(end ? std::min(at, channel.now() + kHoldStep) : at);
    end_event(channel, end ? "by the packager" : "after a day without uploads");
  }
  if (note.taken_down) return;
  if (note.active + kChannelMemory <= channel.now()) return channel.forget();
  come_back(note.active + kChannelMemory);
}

// Applies one fact to its channel, and settles the channel.
class FactTaker {
 public:
  FactTaker(ChannelDraft& channel, const Stamp& stamp)
      : channel_(channel), note_(channel.note), stamp_(stamp) {}

  Verdict operator()(const Uploaded& uploaded) {
    if (channel_.now() >= note_.counting_since + kFileMemory) {
      note_.counting_since = channel_.now();
      note_.uploads_counted = 0;
    }
    if (note_.uploads_counted >= kMostUploads) {
      return {Kind::kOverLimit, fmt::format("a channel takes {} uploads in 10 minutes", kMostUploads)};
    }
    make_way_for(channel_, uploaded);
    if (note_upload(channel_, uploaded, stamp_)) {
      ++note_.uploads_counted;
      postpone_end(channel_, uploaded, stamp_.origin);
    }
    return settled();
  }

  Verdict operator()(const Listing& listing) {
    if (listing.segments.empty()) return settled();
    TrackNote* track = find_or_add_track(listing.path);
    if (track == nullptr) {
      return {Kind::kOverLimit,
              fmt::format("a channel has at most {} media playlists", timeline::kMaxTracks)};
    }
    note_.operator_ends = listing.operator_ends;
    hear(channel_, *track, listing, stamp_);
    settled();
    return verdict_on(channel_, *track, listing, stamp_.origin);
  }

  Verdict operator()(const Offering& offering) {
    note_offering(channel_, offering, stamp_);
    return settled();
  }

  Verdict operator()(Order order) {
    Stamp& last = note_.last_orders[stamp_.origin];
    if (!stamp_.follows(last)) return {};
    last = stamp_;
    if (order == Order::kEnd) {
      if (channel_.event() == nullptr) {
        settled();
        return {Kind::kNoSuchEvent, "the channel has no live event"};
      }
      end_event(channel_, "by an operator");
    } else {
      note_.taken_down = order == Order::kTakeDown;
    }
    if (note_.taken_down) {
      channel_.emit(timeline::TakeDown{});
      unplace(channel_);
      for (TrackNote& track : channel_.tracks) track.copies = {};
    }
    return settled();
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

  TrackNote* find_or_add_track(const std::string& path) {
    if (TrackNote* track = channel_.track(path)) return track;
    auto& tracks = channel_.tracks;
    if (tracks.size() == timeline::kMaxTracks) {
      std::erase_if(
          tracks, [&](const TrackNote& old) { return !old.id && old.advanced + kMostLag < channel_.now(); });
    }
    return tracks.size() == timeline::kMaxTracks ? nullptr : &tracks.emplace_back(TrackNote{.path = path});
  }

  ChannelDraft& channel_;
  ChannelNote& note_;
  const Stamp& stamp_;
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
    if (!channel.known() && draft.committed.channels.size() >= kMostChannels) {
      return {Kind::kOverLimit, fmt::format("a cluster has at most {} channels", kMostChannels)};
    }
  }
  const Verdict verdict = std::visit(FactTaker(channel, fact.stamp), fact.what);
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

Decision decide(const Ledger& ledger, std::span<const Fact> facts, StreamClock clock, WallTime wall_time) {
  Draft draft{ledger.notes(), clock, ledger.state()};
  Decision decision;
  for (const Fact& fact : facts) decision.verdicts.push_back(take_fact(draft, fact));
  for (const auto& [due, name] : ledger.notes().channels_due) {
    if (due > clock) break;
    meet_deadline(draft, name);
  }
  if (clock >= next_sweep(ledger.state().clock())) {
    for (timeline::Change& change : timeline::due_expiry(draft.state, clock)) draft.add(std::move(change));
  }

  const auto deadline = ledger.next_deadline();
  if (!draft.changes.empty() || !draft.edits.empty() || (deadline && *deadline <= clock)) {
    decision.record = {ledger.state().next_entry(clock, wall_time, std::move(draft.changes)),
                       codec::encode(draft.edits)};
  }
  decision.notices = std::move(draft.notices);
  return decision;
}

Record empty_record(const Ledger& ledger, StreamClock clock, WallTime wall_time) {
  return {ledger.state().next_entry(clock, wall_time, {})};
}

}  // namespace tidewave::ingest
