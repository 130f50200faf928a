#include "edge/serve/dash_handler.h"

#include "edge/serve/manifest_reply.h"
#include "edge/serve/range_wait.h"
#include "edge/serve/route.h"
#include "manifest/mpd.h"
#include "timeline/live_window.h"

namespace tidewave::edge {
namespace {

constexpr Duration kMpdKeptFor = 10s;
// Shaka Player waits 10 s for a reply.
constexpr Duration kFirstPeriodTimeout = 8s;

const timeline::Event* offered_event(const timeline::State& state, const PlaylistId& id) {
  const timeline::Event* event = state.event(id.channel, id.event);
  return event != nullptr && event->master && id.track < event->tracks.size() ? event : nullptr;
}

std::optional<manifest::PlaylistVersion> mpd_version(const timeline::State& state, const PlaylistId& id) {
  const timeline::Event* event = offered_event(state, id);
  if (event == nullptr) return std::nullopt;
  if (id.range) return id.version(state, *event);
  return manifest::live_presentation(state, *event, id.site, id.asn).version();
}

// Gives the name its checksum. A number means only the track's own segment or silence, and so never changes
// its bytes.
bool complete_name(const timeline::Track& track, timeline::ObjectName& name) {
  const timeline::Number number = name.number.value_or(0);
  if (!track.has(number)) return false;
  const timeline::Slot& slot = track.at(number);
  const bool is_own = slot.kind == timeline::Slot::Kind::kSegment || slot.is_silence();
  if (!is_own || slot.object.format != name.format) return false;
  name.checksum_prefix = slot.object.digest.prefix();
  return true;
}

// A player may fetch a segment for a while after it has left the live window.
bool is_near_live_window(const timeline::Event& event, const timeline::Track& track,
                         timeline::Number number) {
  Duration left = 3 * event.policy.listed_span(false);
  // A backlog does not count, as the window is longer by it.
  const timeline::Number backlog = first_of_backlog(track, track.next, event.policy.target_duration);
  for (timeline::Number later = backlog; later-- > 0 && later > number && left > 0s;) {
    if (!track.has(later)) {
      left -= std::chrono::seconds(event.policy.target_duration);
    } else if (track.at(later).kind != timeline::Slot::Kind::kGap) {
      left -= track.at(later).duration;
    }
  }
  return left > 0s;
}

}  // namespace

Result<> check_dash_newcomer(const timeline::Event& event, const PendingRequest& newcomer) {
  // Without a token, a number's URL would be used again when the origins begin afresh.
  if (newcomer.is_pull) return fail("DASH is not offered to another CDN: pull master.m3u8");
  if (!newcomer.where.range) return manifest::check_dash(event, *event.master);
  if (progress_of(event, *newcomer.where.range) >= timeline::Progress::kSettling) return {};
  return fail("DASH plays only a time that is over: give an `end` in the past, or use master.m3u8");
}

void DashHandler::serve_mpd(PendingRequest& pending, Instant now) {
  const PlaylistId& id = pending.where;
  const timeline::State* state = context_.pass_barrier(pending, now);
  if (state == nullptr) return;

  const timeline::Event* event = offered_event(*state, id);
  if (event == nullptr) return context_.answer(pending, error_reply(404, "there is no such MPD"));
  context_.note_activity(pending, *event);
  pending.options.delta_update = false;
  pending.where.for_script = pending.options.mpd_for_script;
  id.range ? replays_.serve(*state, pending, "", now) : serve_live(*state, *event, pending, now);
}

void DashHandler::serve_live(const timeline::State& state, const timeline::Event& event,
                             PendingRequest& pending, Instant now) {
  Mpd& mpd = mpds_[pending.where];
  mpd.asked_at = now;
  if (std::exchange(mpd.position, state.position()) != state.position()) {
    manifest::Presentation presentation =
        manifest::live_presentation(state, event, pending.where.site, pending.where.asn);
    presentation.shares_codecs = pending.where.for_script;
    if (std::exchange(mpd.version, presentation.version()) != presentation.version()) {
      mpd.replies.reset();
      mpd.static_replies.reset();
      context_.held.wake(&mpd);
    }
    if (!mpd.replies && !presentation.periods.empty()) {
      if (presentation.is_finished) {
        mpd.static_replies.emplace(kMpdType, Bytes(manifest::write_mpd(event, presentation)), "");
        presentation.static_location = fmt::format("{}{}", kMpdFile, kStaticMpdQuery);
      }
      mpd.replies.emplace(kMpdType, Bytes(manifest::write_mpd(event, presentation)), "");
      mpd.reload_events = manifest::reload_events(presentation);
    }
  }
  if (pending.mpd_pathways && mpd.replies && !mpd.static_replies) {
    std::string text =
        manifest::with_pathways(mpd.replies->reply({}).body.view(), *pending.mpd_pathways, mpd.reload_events);
    return context_.answer(pending, private_reply(kMpdType, std::move(text), false));
  }
  if (auto& replies = mpd.static_replies && pending.options.static_mpd ? mpd.static_replies : mpd.replies)
    return context_.answer(pending, manifest_reply(*replies, pending.options));
  const Instant deadline = pending.arrived + kFirstPeriodTimeout;
  if (!event.ended && now < deadline)
    return context_.hold(pending, Wait::kNextSegment, {.key = &mpd, .deadline = deadline});
  context_.answer(pending,
                  error_reply(503, "this channel has no audio and video with the same timestamps to list",
                              "Retry-After: 2\r\n"));
}

void DashHandler::serve_segment(PendingRequest& pending, Instant now) {
  PlaylistId& where = pending.where;
  where.track = pending.object.track;
  if (const timeline::Event* event = offered_event(context_.barrier.newest(), where)) {
    const timeline::Track& track = *event->tracks[where.track];
    const timeline::Number number = pending.object.number.value_or(0);
    // Numbers can be guessed.
    if (event->policy.rewind_window == 0s && !is_near_live_window(*event, track, number))
      return context_.answer(pending,
                             error_reply(404, "that segment is past, and this channel has no rewind_window"));
    if (may_be_archived(*event, pending.object)) return serve_archived(pending);
    // From here on it is a request like any other.
    where.is_dash = !complete_name(track, pending.object);
    // An MPD does not tell which tracks are played, but a segment comes as often as a playlist's reload.
    if (!where.is_dash && track.next - number <= cache::ObjectRef::kLiveSegments) ++played_[where];
  }
  objects_.serve(pending, now);
}

void DashHandler::serve_archived(PendingRequest& pending) {
  const PlaylistId where = pending.where;
  const auto name = std::make_shared<timeline::ObjectName>(pending.object);
  const auto attempt = [name, where, state = context_.barrier.newest()](const timeline::PageSource& pages) {
    const timeline::Archived found = find_archived(*state.event(where.channel, where.event), *name, pages);
    complete_name(*found.excerpt.tracks[where.track], *name);
  };
  pages_.read(where.channel, where.event, attempt,
              [this, name, parked = ParkedRequest(std::move(pending))](const Result<>& read) {
                const auto waiting = parked.get();
                if (!waiting) return;
                if (!read) {
                  if (hold_for_range(context_, *waiting, context_.loop.now())) return;
                  return context_.answer(*waiting, error_reply(503, "no shield has given this segment's page",
                                                               "Retry-After: 1\r\n"));
                }
                waiting->object = *name;
                waiting->where.is_dash = false;
                objects_.serve(*waiting, context_.loop.now());
              });
}

void DashHandler::on_new_state() {
  for (const auto& [id, mpd] : mpds_) {
    if (context_.held.has(&mpd) && mpd_version(context_.barrier.newest(), id) != mpd.version)
      context_.held.wake(&mpd);
  }
}

void DashHandler::tick(Instant now, Observation& observation) {
  replays_.tick(now, observation);
  for (const auto& [id, requests] : std::exchange(played_, {})) observation.demand.push_back({id, requests});
  std::erase_if(mpds_, [&](const auto& mpd) { return now - mpd.second.asked_at > kMpdKeptFor; });
}

}  // namespace tidewave::edge
