#include "edge/serve/playlist_handler.h"

#include <fmt/core.h>

#include <utility>

#include "manifest/live_end.h"

namespace tidewave::edge {
namespace {

constexpr Duration kUnwantedAfter = 10s;
constexpr int kLongestBlockInTargetDurations = 3;
// The server closes a connection whose request has had no answer for two minutes.
constexpr Duration kLongestBlock = 100s;

// Until an event has its master, a ceiling may still change what its playlists list.
const timeline::Event* settled_event(const timeline::State& state, const PlaylistId& id) {
  const timeline::Event* event = state.event(id.channel, id.event);
  return event != nullptr && event->master ? event : nullptr;
}

std::optional<manifest::PlaylistVersion> version_in(const timeline::State& state, const PlaylistId& id) {
  const timeline::Event* event = settled_event(state, id);
  return event == nullptr ? std::nullopt : manifest::playlist_version(*event, id.view(state));
}

}  // namespace

void PlaylistHandler::serve(PendingRequest& pending, Instant now) {
  const PlaylistId& id = pending.where;
  const auto version_of = [&](const timeline::State& state) { return version_in(state, id); };
  const timeline::State* state =
      context_.barrier.pass(context_.delta(id.channel), pending.arrived, now, version_of);
  if (state == nullptr) state = context_.under_lease(pending, now);
  if (state == nullptr) return context_.hold_at_barrier(pending, context_.delta(id.channel));

  const timeline::Event* event = settled_event(*state, id);
  if (event != nullptr && id.track < event->tracks.size()) return serve_from(*state, *event, pending, now);
  if (version_of(context_.barrier.newest()))
    return context_.hold_at_barrier(pending, context_.delta(id.channel));
  context_.answer(pending, error_reply(404, "there is no such playlist"));
}

void PlaylistHandler::serve_from(const timeline::State& state, const timeline::Event& event,
                                 PendingRequest& pending, Instant now) {
  const manifest::View view = pending.where.view(state);
  const manifest::PlaylistVersion version = *manifest::playlist_version(event, view);
  Playlist& playlist = playlists_[pending.where];
  playlist.asked_at = now;
  set_version(playlist, version);

  // Chromium gives up if it switches at its start to a playlist that ends sooner than the one it began with.
  const bool is_new_to_chromium = pending.where.for_chromium && pending.options.if_none_match.empty();
  if (is_new_to_chromium && !pending.options.block_until && manifest::is_behind(event, view))
    pending.options.block_until = version.next;

  if (const auto wanted = pending.options.block_until; wanted && *wanted >= version.next && !version.ended) {
    if (*wanted > version.next + 1) {
      return context_.answer(pending, error_reply(400, "_HLS_msn is more than two beyond the last segment"));
    }
    const Duration usual =
        kLongestBlockInTargetDurations * std::chrono::seconds(event.policy.target_duration);
    const Instant deadline = pending.arrived + std::min(usual, kLongestBlock);
    if (now < deadline)
      return context_.hold(pending, Wait::kNextSegment, {.key = &playlist, .deadline = deadline});
    if (!is_new_to_chromium) {
      context_.note_activity(pending, event);
      return context_.answer(pending, error_reply(503, "the stream has paused before that segment"));
    }
  }

  ++playlist.requests;
  context_.note_activity(pending, event);
  if (ArchivePlaylists::serves(event, pending.where))
    return archive_.serve(state, pending, server_data_header(pending.where.site), now);
  context_.answer(pending, replies(playlist, event, view, pending).reply(pending.options));
}

void PlaylistHandler::set_version(Playlist& playlist, const manifest::PlaylistVersion& version) {
  if (std::exchange(playlist.version, version) == version) return;
  playlist.replies = {};
  context_.held.wake(&playlist);
}

TextReplies& PlaylistHandler::replies(Playlist& playlist, const timeline::Event& event,
                                      const manifest::View& view, const PendingRequest& pending) const {
  const bool delta_update = pending.options.delta_update && !playlist.version.ended;
  std::optional<TextReplies>& made = playlist.replies[delta_update ? 1 : 0];
  if (!made) {
    const PlaylistId& id = pending.where;
    const auto segment_uri = context_.overflow_urls.segment_uris(id.channel, id.event, id.cdn_ticket);
    made.emplace(kPlaylistType, Bytes(manifest::write_media_playlist(event, view, delta_update, segment_uri)),
                 server_data_header(pending.where.site));
  }
  return *made;
}

// Common Media Server Data (CTA-5006): the site's ceiling, and whether a player had better go elsewhere.
// The ceiling has a key of its own: Shaka Player obeys `mb`, and stops if no variant that it can play fits.
std::string PlaylistHandler::server_data_header(std::string_view site) const {
  const auto& ceilings = context_.barrier.newest().ceilings();
  const auto ceiling = ceilings.find(site.empty() ? context_.configuration->site : site);
  const std::uint64_t bandwidth = ceiling == ceilings.end() ? 0 : ceiling->second.in_force();
  const bool under_duress = context_.actions.draining || context_.actions.overloaded;
  return fmt::format("CMSD-Dynamic: \"tidewave\"{}{}\r\n",
                     bandwidth == 0 ? "" : fmt::format(";tidewave-ceiling={}", (bandwidth + 999) / 1000),
                     under_duress ? ";du" : "");
}

void PlaylistHandler::on_settled(Instant now) {
  for (auto& [id, playlist] : playlists_) {
    if (!context_.held.has(&playlist)) continue;
    const timeline::State* servable = context_.barrier.settled(context_.delta(id.channel), now);
    if (servable != nullptr && version_in(*servable, id) != playlist.version) context_.held.wake(&playlist);
  }
}

void PlaylistHandler::tick(Instant now, Observation& observation) {
  archive_.tick(now, observation);
  for (auto entry = playlists_.begin(); entry != playlists_.end();) {
    auto& [id, playlist] = *entry;
    if (playlist.requests != 0 && !id.is_replay) {
      observation.demand.push_back({id, std::exchange(playlist.requests, 0)});
      observation.demand.back().playlist.range.reset();  // All ranges have the same live end.
    }
    const bool unwanted = now - playlist.asked_at > kUnwantedAfter && !context_.held.has(&playlist);
    entry = unwanted ? playlists_.erase(entry) : std::next(entry);
  }
}

void PlaylistHandler::forget_replies() {
  for (auto& [id, playlist] : playlists_) playlist.replies = {};
}

}  // namespace tidewave::edge
