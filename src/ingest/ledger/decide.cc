#include "ingest/ledger/decide.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/ledger/draft.h"
#include "ingest/ledger/keeping.h"
#include "ingest/ledger/orders.h"
#include "ingest/ledger/room.h"
#include "ingest/ledger/rule_dates.h"
#include "ingest/ledger/settle.h"
#include "ingest/ledger/turn.h"
#include "ingest/limits.h"
#include "ingest/parts/take_parts.h"
#include "ingest/resolve/resolve.h"
#include "ingest/resolve/taken_down.h"
#include "timeline/expiry.h"
#include "timeline/names.h"

namespace tidewave::ingest {
namespace {

using resolve::Arrival;
using Kind = IngestResult::Kind;

// An origin's count of the upload clock may be a little ahead of the leader's.
Arrival arrival_of(const ChannelDraft& channel, const IngestRequest& fact) {
  const UploadTime now = channel.upload_time();
  Times times = fact.sender.times.value_or(Times{now, now});
  for (UploadTime* time : {&times.sent, &times.done}) *time = std::clamp(*time, kLongAgo, now + kSlack);
  return {fact.sender.label, times, fact.stamp, fact.sender.is_unique, fact.sender.age};
}

// Applies one fact to its channel, and settles the channel.
class FactTaker {
 public:
  FactTaker(ChannelDraft& channel, const IngestRequest& fact)
      : channel_(channel), note_(channel.note), stamp_(fact.stamp), arrival_(arrival_of(channel, fact)) {}

  IngestResult operator()(const Uploaded& uploaded) {
    if (note_.uploads_counted >= kMostUploads) {
      return {Kind::kOverLimit, fmt::format("a channel takes {} uploads in 10 minutes", kMostUploads)};
    }
    return settled(resolve::take_file(channel_, arrival_, uploaded));
  }

  IngestResult operator()(const UploadedParts& upload) {
    const Kind verdict = take_parts(channel_, arrival_.label, stamp_.origin, upload);
    settled();
    return {verdict};
  }

  IngestResult operator()(const MediaPlaylist& playlist) {
    if (channel_.event() == nullptr) note_.retention = playlist.policy.retention;
    raise_live_windows(channel_, {playlist.policy.retention, playlist.policy.rewind_window});
    return settled(resolve::take_playlist(channel_, arrival_, playlist));
  }

  IngestResult operator()(const MasterPlaylist& playlist) {
    return settled(resolve::take_master(channel_, arrival_, playlist));
  }

  IngestResult operator()(Order order) {
    if (!is_new_order()) return {};
    if (order == Order::kEnd && channel_.event() == nullptr) {
      settled();
      return {Kind::kNoSuchEvent, "the channel has no live event"};
    }
    if (order == Order::kEnd) {
      channel_.allow_work(kMostEnding);
      channel_.sequencer().end_event();
      resolve::note_end(channel_);
      note_.operator_ended = channel_.upload_time();
    } else if (order == Order::kAllow) {
      channel_.sequencer().allow();
      note_.operator_ended = kLongAgo;
      if (note_.taken_down) note_.allowed = channel_.upload_time();
    } else {
      channel_.sequencer().take_down();
      resolve::drop_waiting(channel_);
      note_.cleared = channel_.upload_time() + 1us;
    }
    note_.taken_down = order == Order::kTakeDown;
    return settled();
  }

  IngestResult operator()(const Switch& order) {
    if (!is_new_order()) return {};
    const Result<> switched = channel_.sequencer().switch_to(order.source);
    settled();
    return switched ? IngestResult{} : IngestResult{Kind::kNoSuchEvent, switched.error().message};
  }

  IngestResult operator()(const timeline::SetCeiling& /*ceiling*/) {
    return {Kind::kFailed, "a ceiling has no channel"};
  }

  IngestResult operator()(const timeline::Release& /*release*/) {
    return {Kind::kFailed, "a release has no channel"};
  }

  IngestResult operator()(const timeline::Seal& /*seal*/) {
    return {Kind::kFailed, "a page is not an upload"};
  }

  IngestResult operator()(const timeline::Restrict& /*restriction*/) {
    return {Kind::kFailed, "a restriction is no upload"};
  }

  IngestResult operator()(const timeline::StoreSettings& /*settings*/) {
    return {Kind::kFailed, "settings are no upload"};
  }

  IngestResult operator()(const timeline::ChangeMembership& /*change*/) {
    return {Kind::kFailed, "a change of membership has no channel"};
  }

  IngestResult operator()(const RaiseLevel& /*raise*/) { return {Kind::kFailed, "a level has no channel"}; }

 private:
  IngestResult settled(IngestResult verdict = {}) {
    note_.active = channel_.now();
    settle(channel_);
    return verdict;
  }

  bool is_new_order() {
    Stamp& last = note_.last_orders.at(stamp_.origin);
    if (!stamp_.follows(last)) return false;
    last = stamp_;
    return true;
  }

  ChannelDraft& channel_;
  ChannelNote& note_;
  const Stamp& stamp_;
  const Arrival arrival_;
};

IngestResult add_change(Draft& draft, timeline::Change change) {
  const Result<> added = draft.add(std::move(change));
  return added ? IngestResult{} : IngestResult{Kind::kFailed, added.error().message};
}

IngestResult set_ceiling(Draft& draft, const timeline::SetCeiling& change) {
  const timeline::Ceiling* known = find_note(draft.state.ceilings(), change.site);
  const timeline::Ceiling before = known == nullptr ? timeline::Ceiling{} : *known;
  if (change.bandwidth == (change.by_operator ? before.by_operator : before.automatic)) return {};
  // Each multiplies the playlists that an edge writes, and the DASH periods that every node follows.
  constexpr long kMostIspCeilings = 32;
  const auto is_isp = [](const auto& one) { return timeline::asn_of_key(one.first) != 0; };
  if (known == nullptr && timeline::asn_of_key(change.site) != 0 &&
      std::ranges::count_if(draft.state.ceilings(), is_isp) >= kMostIspCeilings)
    return {Kind::kFailed,
            fmt::format("at most {} ISPs can have a ceiling; lift one first", kMostIspCeilings)};
  return add_change(draft, {"", change});
}

// A repeat keeps the version, which is the channel's ETag, and on which uploads under way rest.
IngestResult store_settings(Draft& draft, const std::string& channel, const timeline::StoreSettings& change) {
  const auto* known = find_note(draft.state.stored_settings().channels, channel);
  const auto before = known == nullptr ? timeline::StoredSettings::Channel{} : *known;
  if (change.replaces == before.version && change.json.view() == before.json.view()) return {};
  return add_change(draft, {channel, change});
}

IngestResult take_upload(Draft& draft, const IngestRequest& fact) {
  const std::size_t most = fact.sender.max_channels.value_or(kMostChannels);
  if (!has_room_for_channel(draft, fact.channel, most))
    return {Kind::kOverLimit, fmt::format("this cluster has at most {} channels (`max_channels`)", most)};
  const std::size_t limit =
      std::holds_alternative<Uploaded>(fact.what) ? kHeaviestNotesForFiles : kHeaviestNotes;
  return take_turn(draft, fact.channel, limit, [&](ChannelDraft& channel) -> IngestResult {
    if (channel.note.weight_counted >= kMostAdded) {
      return {
          Kind::kOverLimit,
          fmt::format("a channel may add {} MiB of tags, entries and names in 10 minutes", kMostAdded >> 20)};
    }
    channel.note.needs_place = false;
    return std::visit(FactTaker(channel, fact), fact.what);
  });
}

// A refused file may have replaced a content that playlists go on to name. And a run whose master is refused
// would be given another run's, once the channel takes uploads again.
IngestResult refuse(Draft& draft, const IngestRequest& fact, const IngestResult& refusal) {
  const auto* uploaded = std::get_if<Uploaded>(&fact.what);
  const auto* master = gave_place_away(*draft.note_of(fact.channel), draft.clock)
                           ? std::get_if<MasterPlaylist>(&fact.what)
                           : nullptr;
  const auto* playlist = refusal.kind == Kind::kTakenDown ? std::get_if<MediaPlaylist>(&fact.what) : nullptr;
  if (uploaded == nullptr && master == nullptr && playlist == nullptr) return refusal;
  const IngestResult noted = take_turn(draft, fact.channel, SIZE_MAX, [&](ChannelDraft& channel) {
    const Arrival arrival = arrival_of(channel, fact);
    if (uploaded != nullptr) resolve::note_refused(channel, arrival, *uploaded);
    if (master != nullptr) resolve::note_refused(channel, arrival, *master);
    if (playlist != nullptr) resolve::note_taken_down(channel, arrival.label, *playlist);
    return IngestResult{};
  });
  return noted.kind == Kind::kUndecided ? noted : refusal;
}

IngestResult take_order(Draft& draft, const IngestRequest& fact) {
  const auto obey = [&](ChannelDraft& channel) {
    // An order counts as activity, but must not bring a place back.
    channel.note.needs_place = gave_place_away(channel.note, channel.now());
    return std::visit(FactTaker(channel, fact), fact.what);
  };
  IngestResult verdict = take_turn(draft, fact.channel, std::nullopt, obey);
  const auto* order = std::get_if<Order>(&fact.what);
  if (verdict.kind != Kind::kFailed || order == nullptr || *order != Order::kTakeDown) return verdict;
  // It is the operator's way out of whatever is wrong with a channel.
  start_afresh(draft, fact.channel);
  return take_turn(draft, fact.channel, std::nullopt, obey);
}

// A playlist also carries its channel's settings, some of which an event keeps for good.
bool rests_on_current_settings(const IngestRequest& fact, const timeline::StoredSettings& stored) {
  const auto* playlist = std::get_if<MediaPlaylist>(&fact.what);
  return are_current(fact.settings_versions, stored) &&
         (playlist == nullptr || playlist->settings_version == stored.version_of(fact.channel));
}

// An origin that lags gets its copies of what the others refused only after `allow`. A master is no media,
// and may come only once.
bool falls_under_take_down(const IngestRequest& fact, const ChannelNote& note) {
  const Sender& sender = fact.sender;
  return note.taken_down || (sender.times && !std::holds_alternative<MasterPlaylist>(fact.what) &&
                             sender.times->done - sender.age + kSlack < note.allowed);
}

// An entry raises the level ahead of its changes, so all of them are decided at the new one.
timeline::State at_wanted_level(const timeline::State& state, std::span<const IngestRequest> facts) {
  for (const IngestRequest& fact : facts) {
    const auto* raise = std::get_if<RaiseLevel>(&fact.what);
    if (raise == nullptr) continue;
    if (auto raised = state.preview(raise->level)) return *std::move(raised);
  }
  return state;
}

// A new cluster's first entry begins this program's level.
timeline::State at_first_level(const timeline::State& state) {
  return state.position() == 0 && state.level() == 0 ? *state.preview(kLevel) : state;
}

IngestResult verdict_on(const RaiseLevel& raise, Level reached) {
  if (raise.level <= reached) return {};
  return {Kind::kFailed,
          fmt::format("the leading origin cannot go from level {} to {}: its program speaks level {}",
                      reached, raise.level, kLevel)};
}

IngestResult take_fact(Draft& draft, const IngestRequest& fact) {
  if (const auto* raise = std::get_if<RaiseLevel>(&fact.what)) return verdict_on(*raise, draft.state.level());
  if (!rests_on_current_settings(fact, draft.state.stored_settings()) ||
      (fact.edition && *fact.edition != draft.state.membership()->editions.last_number()))
    return {Kind::kFailed, "this origin has yet to hear of the channel's new settings"};
  if (const auto* ceiling = std::get_if<timeline::SetCeiling>(&fact.what))
    return set_ceiling(draft, *ceiling);
  if (const auto* release = std::get_if<timeline::Release>(&fact.what))
    return add_change(draft, {"", *release});
  if (const auto* restriction = std::get_if<timeline::Restrict>(&fact.what))
    return add_change(draft, {fact.channel, *restriction});
  if (const auto* settings = std::get_if<timeline::StoreSettings>(&fact.what))
    return store_settings(draft, fact.channel, *settings);
  if (const auto* change = std::get_if<timeline::ChangeMembership>(&fact.what))
    return add_change(draft, {"", *change});
  if (const auto* seal = std::get_if<timeline::Seal>(&fact.what))
    return add_change(draft, {fact.channel, *seal});
  if (!timeline::is_channel_name(fact.channel) || fact.stamp.origin >= kOrigins) {
    return {Kind::kFailed, "the fact names no channel, or no origin"};
  }
  if (std::holds_alternative<Order>(fact.what)) return take_order(draft, fact);
  if (const ChannelNote* note = draft.note_of(fact.channel);
      note != nullptr && falls_under_take_down(fact, *note))
    return refuse(draft, fact, {Kind::kTakenDown, "an operator has taken this channel down"});
  if (std::holds_alternative<Switch>(fact.what)) return take_order(draft, fact);
  const IngestResult verdict = take_upload(draft, fact);
  const bool is_refused = verdict.kind == Kind::kOverLimit && draft.note_of(fact.channel) != nullptr;
  return is_refused ? refuse(draft, fact, verdict) : verdict;
}

void meet_deadline(Draft& draft, const std::string& name) {
  const ChannelNote* note = draft.note_of(name);
  if (note == nullptr || note->due.value_or(kNever) > draft.clock) return;
  const IngestResult verdict = take_turn(draft, name, SIZE_MAX, [](ChannelDraft& channel) {
    settle(channel);
    return IngestResult{};
  });
  if (verdict.kind == Kind::kDone) return;
  if (verdict.kind == Kind::kOverLimit) return start_afresh(draft, name);
  // The deadline must move on, or this channel would keep the proposer busy.
  ChannelNote later = *draft.note_of(name);
  later.due = verdict.kind == Kind::kUndecided ? draft.clock + 1ms : next_sweep(draft.clock);
  draft.edits.channels[name] = std::move(later);
  if (verdict.kind == Kind::kFailed) draft.notices.push_back({Notice::Kind::kFailed, name, verdict.message});
}

}  // namespace

Decision decide(const Ledger& ledger, std::span<const IngestRequest> facts, StreamClock clock,
                WallTime wall_time, const ClockNote& clocks, const Delays& delays,
                const WantedWindows& wanted, const Uncommitted* uncommitted,
                const ReleaseWith& release_with) {
  const timeline::State& before = uncommitted ? uncommitted->state : ledger.state();
  const timeline::State leveled = at_wanted_level(before, facts);
  Draft draft{ledger.notes(), clock, at_first_level(leveled), clocks, delays, wall_time};
  if (uncommitted) draft.edits = uncommitted->edits;
  Decision decision;
  for (const IngestRequest& fact : facts) {
    // An event's rewind window cannot grow once it has ended.
    if (wanted && std::holds_alternative<Order>(fact.what))
      raise_windows(draft, fact.channel, wanted(fact.channel));
    const auto take = [&] {
      IngestResult verdict = take_fact(draft, fact);
      if (verdict.kind == Kind::kDone)
        date_rule(draft.committed.tables().rule_dates, draft.edits, fact, wall_time, draft.state.level());
      return verdict;
    };
    decision.verdicts.push_back(obey_once(draft, fact, std::cref(take)));
  }
  for (const auto& [due, name] : ledger.notes().channels_due()) {
    if (due > clock) break;
    meet_deadline(draft, name);
  }
  renew_names(draft);
  // A sweep reads a channel's whole window, so channels take turns in groups.
  const auto is_swept = [&](std::size_t nth_channel) {
    const Duration offset = static_cast<int>(nth_channel / 32) * 150ms;
    return clock + offset >= next_sweep(before.clock() + offset);
  };
  // A copy, as raising a window replaces the state.
  const timeline::State unswept = draft.state;
  for (std::size_t nth = 0; const auto& [name, channel] : unswept.channels()) {
    if (wanted && is_swept(nth++)) raise_windows(draft, name, wanted(name));
  }
  const auto raised = [&](std::string_view name, timeline::EventId event) {
    return raised_retention(draft.note_of(name), event);
  };
  for (timeline::Change& change : timeline::due_expiry(draft.state, clock, is_swept, raised))
    draft.add(std::move(change));
  if (auto release = release_with ? release_with(facts, leveled, draft.state) : std::nullopt)
    draft.add({"", *std::move(release)});

  if (uncommitted) drop_repeats(draft.edits, uncommitted->edits);
  const auto deadline = ledger.next_deadline();
  const auto new_level = leveled.level() > before.level() ? std::optional(leveled.level()) : std::nullopt;
  if (uncommitted || new_level || !draft.changes.empty() || !is_empty(draft.edits) ||
      (deadline && *deadline <= clock)) {
    decision.record = {before.next_entry(clock, wall_time, std::move(draft.changes), new_level),
                       encode_notes(draft.edits), clocks};
  }
  decision.notices = std::move(draft.notices);
  decision.edits = std::move(draft.edits);
  return decision;
}

Record empty_record(const Ledger& ledger, StreamClock clock, WallTime wall_time) {
  return {ledger.state().next_entry(clock, wall_time, {})};
}

}  // namespace tidewave::ingest
