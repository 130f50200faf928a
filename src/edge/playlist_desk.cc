#include "edge/playlist_desk.h"

#include <fmt/core.h>

#include <utility>

namespace tidewave::edge {
namespace {

constexpr Duration kUnwantedAfter = 10s;
constexpr int kLongestBlockInTargetDurations = 3;
constexpr Duration kRepeatWithin = 400ms;  // Sooner than any player that follows the standard reloads.
constexpr Duration kLongestHoldOfRepeat = 400ms;

// Until an event has its master, a ceiling may still change what its playlists list.
const timeline::Event* settled_event(const timeline::State& state, const PlaylistId& id) {
  const timeline::Event* event = state.event(id.channel, id.event);
  return event != nullptr && event->master ? event : nullptr;
}

std::optional<timeline::PlaylistVersion> version_in(const timeline::State& state, const PlaylistId& id) {
  const timeline::Event* event = settled_event(state, id);
  return event == nullptr ? std::nullopt : timeline::playlist_version(*event, id.view());
}

}  // namespace

void PlaylistDesk::serve(Visit& visit, Instant now) {
  const PlaylistId& id = visit.where;
  const auto version_of = [&](const timeline::State& state) { return version_in(state, id); };
  const timeline::State* state = hall_.gate.pass(hall_.delta(id.channel), visit.arrived, now, version_of);
  if (state == nullptr) return hall_.hold(visit, Wait::kGate);

  const timeline::Event* event = settled_event(*state, id);
  if (event != nullptr && id.track < event->tracks.size()) return serve_from(*event, visit, now);
  if (version_of(hall_.gate.newest())) return hall_.hold(visit, Wait::kGate);
  hall_.answer(visit, error_reply(404, "there is no such playlist"));
}

void PlaylistDesk::serve_from(const timeline::Event& event, Visit& visit, Instant now) {
  const timeline::PlaylistVersion version = *timeline::playlist_version(event, visit.where.view());
  Playlist& playlist = playlists_[visit.where];
  playlist.asked_at = now;
  if (playlist.version != version) {
    playlist.version = version;
    playlist.replies = {};
    playlist.unblock_at = now;
    playlist.lately_served.clear();
  }

  if (const auto wanted = visit.wishes.block_until; wanted && *wanted >= version.next && !version.ended) {
    if (*wanted > version.next + 1) {
      return hall_.answer(visit, error_reply(400, "_HLS_msn is more than two beyond the last segment"));
    }
    // When the stream pauses, the last playlist is the answer: a 503 would end some players.
    const Instant deadline =
        visit.arrived + kLongestBlockInTargetDurations * std::chrono::seconds(event.policy.target_duration);
    if (now < deadline) return block(playlist, visit, Wait::kNextSegment, deadline);
  }
  // On a tight link, a player that polls is not sent the same text over and over. News still comes at once.
  if (hall_.stance.pacing && !playlist.lately_served.insert(visit.session).second &&
      now < visit.arrived + kLongestHoldOfRepeat) {
    return block(playlist, visit, Wait::kRationing, visit.arrived + kLongestHoldOfRepeat);
  }

  ++playlist.requests;
  hall_.sight(visit, event);
  hall_.answer(visit, replies(playlist, event, visit).reply(visit.wishes));
}

// Until the playlist changes, or at the latest until `deadline`.
void PlaylistDesk::block(Playlist& playlist, Visit& visit, Wait reason, Instant deadline) {
  playlist.unblock_at = playlist.blocked.empty() ? deadline : std::min(playlist.unblock_at, deadline);
  hall_.note_wait(visit, reason);
  if (playlist.blocked.size() == playlist.blocked.capacity()) {
    std::erase_if(playlist.blocked, is_abandoned);
    playlist.blocked.reserve(2 * playlist.blocked.size());
  }
  playlist.blocked.push_back(std::move(visit));
}

TextReplies& PlaylistDesk::replies(Playlist& playlist, const timeline::Event& event,
                                   const Visit& visit) const {
  const bool delta_update = visit.wishes.delta_update && !playlist.version.ended;
  std::optional<TextReplies>& made = playlist.replies[delta_update ? 1 : 0];
  if (!made) {
    made.emplace(kPlaylistType,
                 Bytes(timeline::write_media_playlist(event, visit.where.view(), delta_update)),
                 server_data_header(visit.where.site));
  }
  return *made;
}

// Common Media Server Data (CTA-5006): the site's ceiling, and whether a player had better go elsewhere.
std::string PlaylistDesk::server_data_header(std::string_view site) const {
  const auto& ceilings = hall_.gate.newest().ceilings();
  const auto ceiling = ceilings.find(site.empty() ? hall_.configuration->site : site);
  const std::uint64_t bandwidth = ceiling == ceilings.end() ? 0 : ceiling->second.in_force();
  const bool under_duress = hall_.stance.draining || hall_.stance.rationing;
  return fmt::format("CMSD-Dynamic: \"tidewave\"{}{}\r\n",
                     bandwidth == 0 ? "" : fmt::format(";mb={}", (bandwidth + 999) / 1000),
                     under_duress ? ";du" : "");
}

void PlaylistDesk::release(Instant now) {
  for (auto& [id, playlist] : playlists_) {
    if (playlist.blocked.empty()) continue;
    const timeline::State* settled = hall_.gate.settled(hall_.delta(id.channel), now);
    const bool changed = settled != nullptr && version_in(*settled, id) != playlist.version;
    if (!changed && now < playlist.unblock_at) continue;
    for (Visit& visit : std::exchange(playlist.blocked, {}))
      hall_.hold(visit, visit.waiting_for.value_or(Wait::kNextSegment));
  }
}

void PlaylistDesk::tick(Instant now, Observation& observation) {
  const bool forget = now - forgot_at_ >= kRepeatWithin;
  if (forget) forgot_at_ = now;
  for (auto& [id, playlist] : playlists_) {
    if (forget) playlist.lately_served.clear();
    observation.waiting += playlist.blocked.size();
    if (playlist.requests != 0) observation.demand.push_back({id, std::exchange(playlist.requests, 0)});
  }
  std::erase_if(playlists_, [&](const auto& entry) {
    return entry.second.blocked.empty() && now - entry.second.asked_at > kUnwantedAfter;
  });
}

void PlaylistDesk::forget_replies() {
  for (auto& [id, playlist] : playlists_) playlist.replies = {};
}

}  // namespace tidewave::edge
