#include "edge/serve/playlist_handler.h"

#include <fmt/core.h>

#include <utility>

#include "manifest/live_end.h"
#include "manifest/low_latency.h"

namespace tidewave::edge {
namespace {

constexpr Duration kUnwantedAfter = 10s;
constexpr int kLongestBlockInTargetDurations = 3;
// The server closes a connection whose request has had no answer for two minutes.
constexpr Duration kLongestBlock = 100s;

// Until an event has its master, a ceiling may still change what its playlists list.
const timeline::Event* event_with_master(const timeline::State& state, const PlaylistId& id) {
  const timeline::Event* event = state.event(id.channel, id.event);
  return event != nullptr && event->master ? event : nullptr;
}

std::optional<manifest::PlaylistVersion> version_in(const timeline::State& state, const PlaylistId& id) {
  const timeline::Event* event = event_with_master(state, id);
  return event == nullptr ? std::nullopt : id.version(state, *event);
}

Instant end_of_blocking(const PendingRequest& pending, const timeline::Event& event) {
  const Duration usual = kLongestBlockInTargetDurations * std::chrono::seconds(event.policy.target_duration);
  return pending.arrived + std::min(usual, kLongestBlock);
}

// Whether a reload's directives ask for more than the playlist has. Fails if they ask for too much more.
Result<bool> must_block(const timeline::Event& event, const manifest::View& view,
                        const manifest::PlaylistVersion& version, const RequestOptions& options) {
  if (!options.block_until || version.ended) return false;
  const timeline::Number number = *options.block_until;
  if (number > version.next + (version.parts == 0 ? 1 : 2))
    return fail("_HLS_msn is more than two beyond the last segment");
  if (!view.low_latency || !options.block_until_part) return number >= version.next;

  const std::uint64_t index = *options.block_until_part;
  const std::uint64_t advance_part_limit = 3s / std::clamp<Duration>(event.policy.part_target, 1ms, 1s);
  if (number >= version.next && index >= (number == version.next ? version.parts : 0) + advance_part_limit)
    return fail("_HLS_part is more than {} beyond the last part", advance_part_limit);
  return !manifest::reaches_part(event, view, number, index);
}

}  // namespace

void PlaylistHandler::serve(PendingRequest& pending, Instant now) {
  const PlaylistId& id = pending.where;
  // A blocking reload gets its proof first, while its segment or part is still to come.
  const timeline::State* state = context_.pass_barrier(pending, now);
  if (state == nullptr) return;

  const timeline::Event* event = event_with_master(*state, id);
  if (event != nullptr && id.track < event->tracks.size()) return serve_from(*state, *event, pending, now);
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

  const Result<bool> blocks = must_block(event, view, version, pending.options);
  if (!blocks) return context_.answer(pending, error_reply(400, blocks.error().message));
  if (*blocks) {
    const Instant deadline = end_of_blocking(pending, event);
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
    return archive_.serve(state, pending, server_data_header(pending.where), now);
  if (view.low_latency && std::exchange(playlist.position, state.position()) != state.position()) {
    const std::string reports = manifest::rendition_reports(event, view);
    if (std::exchange(playlist.reports, reports) != reports) playlist.replies = {};
  }
  context_.answer(pending, replies(playlist, event, view, pending).reply(pending.options));
}

bool PlaylistHandler::find_part(PendingRequest& pending, Instant now) {
  const timeline::State& state = context_.barrier.newest();
  const PlaylistId& id = pending.where;
  const timeline::Number number = pending.object.number.value_or(0);
  const timeline::Event* event = event_with_master(state, id);
  const auto version = id.is_low_latency ? version_in(state, id) : std::nullopt;
  const manifest::FoundPart found =
      version ? manifest::find_part(*event, id.view(state), number, pending.part.value_or(0))
              : manifest::FoundPart();
  if (found.object) {
    pending.object = *found.object;
    pending.part.reset();
    return true;
  }

  if (found.follows_last) {
    // Shaka Player takes a 404 for a fatal error, and never reaches the end.
    context_.answer(pending, empty_part_reply());
    return false;
  }
  const bool is_next = found.may_come && version && number <= version->next + 1;
  if (is_next && now < end_of_blocking(pending, *event)) {
    Playlist& playlist = playlists_[id];
    set_version(playlist, *version);
    context_.hold(pending, Wait::kNextSegment,
                  {.key = &playlist, .deadline = end_of_blocking(pending, *event)});
  } else if (!context_.barrier.has_proof(pending.arrived)) {
    context_.hold_at_barrier(pending);  // Another edge may have listed it.
  } else {
    context_.answer(pending, is_next ? error_reply(503, "the stream has paused before that part")
                                     : error_reply(404, "there is no such part"));
  }
  return false;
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
                 server_data_header(id));
  }
  return *made;
}

// Common Media Server Data (CTA-5006): the site's ceiling, and whether a player had better go elsewhere.
// The ceiling has a key of its own: Shaka Player obeys `mb`, and stops if no variant that it can play fits.
std::string PlaylistHandler::server_data_header(const PlaylistId& id) const {
  const std::uint64_t bandwidth =
      context_.barrier.newest().ceiling_for(id.site.empty() ? context_.configuration->site : id.site, id.asn);
  const bool under_duress = context_.actions.draining || context_.actions.overloaded;
  return fmt::format("CMSD-Dynamic: \"tidewave\"{}{}\r\n",
                     bandwidth == 0 ? "" : fmt::format(";tidewave-ceiling={}", (bandwidth + 999) / 1000),
                     under_duress ? ";du" : "");
}

void PlaylistHandler::on_new_state() {
  for (auto& [id, playlist] : playlists_) {
    if (context_.held.has(&playlist) && version_in(context_.barrier.newest(), id) != playlist.version)
      context_.held.wake(&playlist);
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
