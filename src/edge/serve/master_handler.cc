#include "edge/serve/master_handler.h"

#include <fmt/core.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "edge/auth/networks.h"
#include "edge/serve/dash_handler.h"
#include "edge/serve/event_choice.h"
#include "edge/serve/range_wait.h"
#include "edge/serve/replies.h"
#include "edge/serve/route.h"
#include "manifest/clip_master.h"
#include "manifest/low_latency.h"
#include "manifest/mpd.h"
#include "timeline/release.h"

namespace tidewave::edge {
namespace {

constexpr std::uint64_t kLeastRetrySeconds = 2;
// Players leave a silent connection after 2 s.
constexpr Duration kLongestWaitForCdn = 1500ms;

// The others open every variant, or may begin with any of equal bandwidth.
bool follows_backups(Player player) {
  return player == Player::kScript || player == Player::kOther;
}

bool has_init_segments(const timeline::Event& event) {
  return std::ranges::any_of(event.tracks, [](const auto& track) {
    if (track->first == track->next) return false;
    const auto& decoding = track->at(track->next - 1).decoding;
    return decoding && decoding->init;
  });
}

Result<> check_offer(const timeline::Event& event, const PendingRequest& newcomer) {
  if (newcomer.where.is_dash) return check_dash_newcomer(event, newcomer);
  return newcomer.where.is_low_latency ? manifest::check_low_latency(event) : Result<>();
}

// Why a newcomer who asked for low latency gets ordinary playlists. Empty if it does not.
std::string_view why_ordinary(const timeline::Event& event, const PendingRequest& newcomer,
                              const OverloadActions& actions) {
  if (newcomer.is_pull || !newcomer.join->cdn.empty()) return "parts are not offered through another CDN";
  if (const auto& old = newcomer.join->renewed) return old->is_low_latency ? "" : "the session began without";
  if (newcomer.where.range || event.ended) return "this is not live";
  if (keeps_its_init(newcomer.player) || newcomer.player == Player::kChromium)
    return "this player ignores parts";
  if (!manifest::brings_parts(event)) return "the encoder is not uploading chunked CMAF";
  return actions.is_too_full_for_low_latency ? "this edge is too full" : "";
}

}  // namespace

void MasterHandler::serve(PendingRequest& pending, Instant now) {
  if (!pending.waiting_for && !pending.is_pull) context_.sessions.note_arrival(pending.queued, now);
  const timeline::State* state = context_.pass_barrier(pending, now);
  if (state == nullptr) return;
  const timeline::Event* event = open_event(*state, pending.where);
  event == nullptr ? start(pending, nullptr) : admit(pending, *state, *event, now);
}

void MasterHandler::admit(PendingRequest& pending, const timeline::State& state, const timeline::Event& event,
                          Instant now) {
  if (const Result<> offered = check_offer(event, pending); !offered)
    return context_.answer(pending, error_reply(404, offered.error().message));
  if (awaits_range(pending, event, now)) return;
  if (pending.is_pull)
    return pending.where.range ? start_in_range(pending, state, event) : start(pending, &event);
  if (redirector_.is_stranger(*pending.join)) return send_stranger_away(pending, now);
  Join& join = *pending.join;
  redirector_.queue().check_owner(join);
  access_.name_session(pending);
  // Without the origins, old segments are late because they cannot come, and not for want of capacity.
  const bool is_archive_full =
      (pending.where.range && context_.range_load.is_full(pending.client_id(), now)) ||
      (pending.where.rewind && context_.actions.rewinds_are_late &&
       context_.under_lease(pending, now) == nullptr);
  if (!pending.options.head_only) {
    access_.take_over_place(pending, !context_.actions.draining && (join.renews || !is_archive_full), now);
    context_.sessions.reclaim(subscriber_of(pending.client));
  }
  const bool has_place =
      join.keeps_its_place() || (join.place.asks_again && context_.sessions.is_booked(pending.place_id()));
  const bool is_behind = !has_place && !join.has_left_a_place() &&
                         redirector_.queue().standing_of(join, &context_.sessions) != Queue::Standing::kMayGo;
  // Its ticket may have turned out to be spent.
  if (join.place.comes_back) access_.name_session(pending);
  join.suits_cdn = suits_cdn(pending, event, now);
  // Only a player that follows steering can be taken back from a CDN, so no other is sent there by choice.
  if (join.cdn.empty() && join.suits_cdn && context_.actions.takes_cdn_viewers &&
      follows_backups(pending.player))
    join.cdn = steering_.cdn_by_share(pending.session, join.approach);
  // HEAD gets no token, and a CDN's viewer no segments, so neither takes a place.
  if (!join.cdn.empty()) {
    context_.meters.sent_to_cdn();
  } else if (!pending.options.head_only && !has_place) {
    redirector_.note_arrival(*pending.join);
    // Whoever was sent here has passed a queue, and yields only this edge's places to those who wait.
    if (is_behind && join.has_passed_a_queue())
      return turn_away(pending, overload::Limit::kQueue, false, now);
    if (is_behind) return overflow_or_refuse(pending, overload::Limit::kQueue);
    if (is_archive_full) return turn_away(pending, overload::Limit::kArchive, false, now);
    if (!access_.may_start(pending, now)) return turn_away(pending, overload::Limit::kViewers, false, now);
    const bool may_wait = context_.held_for_admission() < overload::kCrowd;
    const overload::Verdict verdict = context_.sessions.admit(
        pending.place_id(), may_wait ? pending.queued + (now - pending.arrived) : Duration::max(),
        may_wait && !pending.join->grant.hops.empty(), now, overload::channel_mark(join.channel));
    if (verdict.answer != overload::Verdict::kAdmit)
      return turn_away(pending, verdict.limit, verdict.answer == overload::Verdict::kWait, now);
    redirector_.queue().serve(join, false);
    context_.control.note_booking(pending.responder, pending.place_id());
    context_.meters.admitted();
    access_.note_admitted(pending, now);
  }
  pending.where.range ? start_in_range(pending, state, event) : gate_.pass(pending, state, event, now);
}

// The URLs of a CDN's segments expire.
bool MasterHandler::suits_cdn(const PendingRequest& pending, const timeline::Event& event,
                              Instant now) const {
  if (context_.configuration->cdns.empty() || pending.where.rewind || pending.where.is_dash ||
      pending.join->stays || event.ended)
    return false;
  if (pending.where.is_low_latency && why_ordinary(event, pending, context_.actions).empty()) return false;
  const timeline::Slot* newest = timeline::newest_released(event, {});
  return newest != nullptr &&
         context_.session_clock.read(now) < newest->added + OverflowUrls::kPassLifetime / 2;
}

// Holds or refuses a newcomer whose range cannot be played just yet.
bool MasterHandler::awaits_range(PendingRequest& pending, const timeline::Event& event, Instant now) {
  if (!pending.where.range) return false;
  const timeline::Progress progress = progress_of(event, *pending.where.range);
  // Players need a hold-back's worth of a playlist that goes on.
  const Duration lacking =
      pending.where.range->start + event.policy.effective_hold_back() - live_end_of(event);
  const bool is_short =
      progress < timeline::Progress::kSettling && lacking > 0s && pending.player != Player::kOther;
  const bool is_unsettled = pending.where.is_dash && progress == timeline::Progress::kSettling;
  if (progress != timeline::Progress::kToCome && !is_short && !is_unsettled) return false;
  if (hold_for_range(context_, pending, now)) return true;
  if (is_unsettled) {
    context_.answer(pending, error_reply(503, "a rendition has not reached `end` yet", "Retry-After: 2\r\n"));
  } else if (progress == timeline::Progress::kToCome) {
    context_.answer(pending, error_reply(404, fmt::format("{} yet", kNothingFromThen), "Retry-After: 2\r\n"));
  }
  return is_unsettled || progress == timeline::Progress::kToCome;
}

// Only the slots tell which renditions have the range, if any does, and they may be in a page.
void MasterHandler::start_in_range(PendingRequest& pending, const timeline::State& state,
                                   const timeline::Event& event) {
  if (const Result<> fits = check_range(event, pending.where); !fits)
    return context_.answer(pending, error_reply(400, fits.error().message));
  const PlaylistId asked = pending.where;
  const bool is_saved = pending.options.all_variants;
  if (const Result<> fitted = fit_range(state, event, pending.where, is_saved); !fitted)
    return context_.answer(pending, error_reply(404, fitted.error().message));
  const timeline::TimeRange range = pending.where.range.value_or(timeline::TimeRange());
  struct Search {
    timeline::State state;  // Keeps the event alive.
    ParkedRequest request;
    std::optional<timeline::Clip> clip;
    Result<> offered;
  };
  const auto search = std::make_shared<Search>(Search{state, ParkedRequest(std::move(pending))});
  const auto attempt = [search, &event, range, is_dash = asked.is_dash](const timeline::PageSource& pages) {
    search->clip = clip_of(event, range, pages);
    if (!search->clip || !is_dash) return;
    const timeline::Event replay = manifest::replay_event(event, *search->clip, pages);
    search->offered = manifest::check_dash(replay, *replay.master);
  };
  pages_.read(asked.channel, event.id, attempt, [=, this, &event](const Result<>& read) {
    const auto waiting = search->request.get();
    if (!waiting) return;
    if (!read) {
      // It has its place already.
      waiting->next_step = std::make_unique<NextStep>(step::FindRange{asked});
      if (hold_for_range(context_, *waiting, context_.loop.now())) return;
      return context_.answer(*waiting,
                             error_reply(503, "no shield has given that time's pages", "Retry-After: 1\r\n"));
    }
    const std::optional<timeline::Clip>& clip = search->clip;
    if (!clip) return start(*waiting, nullptr);
    if (!search->offered) return context_.answer(*waiting, error_reply(404, search->offered.error().message));
    std::string comments = other_events(search->state, event, asked);
    if (is_saved)
      comments += notes_for_saving(search->state, event, asked.range.value_or(range), range, *clip);
    offer(*waiting, event, (is_saved ? manifest::whole_clip_master : manifest::clip_master)(event, *clip),
          std::move(comments));
  });
}

void MasterHandler::resume(PendingRequest& pending, const step::FindRange& next) {
  pending.where = next.asked;
  const timeline::State& newest = context_.barrier.newest();
  const timeline::Event* left = open_event(newest, next.asked);
  left == nullptr ? start(pending, nullptr) : start_in_range(pending, newest, *left);
}

void MasterHandler::start(PendingRequest& pending, const timeline::Event* event) {
  if (event != nullptr)
    return offer(pending, *event, *manifest::offered_master(*event, pending.where.rewind), {});
  context_.answer(
      pending, error_reply(404, pending.where.range ? kNothingFromThen : "this channel is not on the air"));
}

void MasterHandler::offer(PendingRequest& pending, const timeline::Event& event,
                          const timeline::Master& master, std::string comments) {
  if (pending.where.is_low_latency) {
    const std::string_view reason = why_ordinary(event, pending, context_.actions);
    pending.where.is_low_latency = reason.empty();
    if (reason.empty()) {
      pending.join->suits_cdn = false;
    } else {
      comments += fmt::format("# Without low latency, as {}\n", reason);
    }
  }
  if (pending.where.is_dash) return start_dash(pending, event, master);
  if (!pending.is_pull && !pending.join->stays)
    pending.backups_header =
        steering_.backups_header(pending.session, pending.where.channel, pending.join->approach);
  const std::string_view vary = pending.is_pull && pending.where.rewind ? "Vary: User-Agent\r\n" : "";
  context_.answer(pending, private_reply(kPlaylistType, master_playlist(pending, event, master) + comments,
                                         pending.options.gzip, vary));
}

// An MPD is reloaded from where it was found, so the token must be in its own URL.
void MasterHandler::start_dash(PendingRequest& pending, const timeline::Event& event,
                               const timeline::Master& master) {
  if (pending.options.head_only) return context_.answer(pending, private_reply(kMpdType, "", false));
  const Configuration& configuration = *context_.configuration;
  const Duration lifetime = configuration.channel(pending.where.channel).session_lifetime;
  const std::string token = access_.issue(
      pending,
      {.id = pending.session, .site = configuration.site, .expiry = context_.expiry_after(lifetime)});
  const std::string uri =
      mpd_uri({.token = token,
               .event = event.id,
               .track = master.variants.empty() ? timeline::TrackId() : master.variants[0].track,
               .range = pending.where.range,
               .is_replay = pending.where.is_replay,
               .is_dash = true});
  std::string query(event.ended && !pending.where.range ? kStaticMpdQuery : "");
  // Other players pick among several base URLs at random, or have not been tried.
  if (!event.ended && !pending.where.range && pending.options.mpd_for_script)
    query = steering_.mpd_query(pending.session, *pending.join);
  pending.has_token = true;
  context_.answer(
      pending,
      {302, Bytes(fmt::format("Location: {}{}\r\nCache-Control: no-store\r\n{}", uri, query, kCorsHeaders))});
}

void MasterHandler::turn_away(PendingRequest& pending, overload::Limit limit, bool may_wait, Instant now) {
  pending.join->meets_reserve = limit == overload::Limit::kReserve;
  const auto hold = [&] {
    redirector_.queue().hold(*pending.join);
    context_.hold_for_admission(pending);
  };
  // A short wait is better than a second redirect.
  if (may_wait && (!pending.join->grant.hops.empty() || pending.join->has_left_a_place())) return hold();
  // The place that it has left is here. For any other it must queue, so it tries again without.
  if (pending.join->has_left_a_place()) {
    pending.join->left = {};
    return hold();
  }
  if (auto redirect = redirector_.send_elsewhere(*pending.join, now))
    return context_.answer(pending, *std::move(redirect));
  if (may_wait || pending.join->turn_at) return hold();
  overflow_or_refuse(pending, limit);
}

void MasterHandler::overflow_or_refuse(PendingRequest& pending, overload::Limit limit) {
  using enum overload::Limit;
  const bool lacks_bytes = limit == kLink || limit == kViewers || limit == kReserve || limit == kQueue;
  Join& join = *pending.join;
  if (lacks_bytes && join.suits_cdn && context_.actions.takes_cdn_viewers) {
    join.cdn = steering_.any_cdn(pending.session, join.approach);
    if (!join.cdn.empty() || awaits_a_cdn(pending)) return context_.hold_for_admission(pending);
  }
  refuse(pending, limit);
}

// An idle edge begins to check its CDNs only when it needs one.
bool MasterHandler::awaits_a_cdn(const PendingRequest& pending) const {
  return redirector_.cdn_health(pending.join->approach).size() < context_.configuration->cdns.size() &&
         context_.loop.now() < pending.arrived + kLongestWaitForCdn &&
         context_.held_for_admission() < overload::kCrowd;
}

void MasterHandler::send_stranger_away(PendingRequest& pending, Instant now) {
  if (auto redirect = redirector_.send_elsewhere(*pending.join, now))
    return context_.answer(pending, *std::move(redirect));
  if (pending.join->turn_at) return context_.hold_for_admission(pending);
  if (auto redirect = redirector_.send_to_overflow(*pending.join))
    return context_.answer(pending, *std::move(redirect));
  if (pending.join->may_suit_cdn && awaits_a_cdn(pending)) return context_.hold_for_admission(pending);
  context_.answer(pending, error_reply(503, "this site is only for its own networks, and no other has room",
                                       "Retry-After: 5\r\nConnection: close\r\n"));
}

void MasterHandler::refuse(PendingRequest& pending, overload::Limit limit) {
  context_.meters.refused(limit);
  const std::uint64_t spread = context_.sessions.refuse(context_.loop.now()) / 1s - kLeastRetrySeconds + 1;
  const std::uint64_t retry_after = kLeastRetrySeconds + context_.loop.random() % spread;
  context_.answer(pending,
                  error_reply(503, fmt::format("this edge takes no new viewers now ({})", to_string(limit)),
                              redirector_.queue().refuse(*pending.join, std::chrono::seconds(retry_after))));
}

std::string MasterHandler::master_playlist(const PendingRequest& pending, const timeline::Event& event,
                                           const timeline::Master& master) const {
  Route session{.channel = pending.where.channel,
                .event = event.id,
                .rewind = pending.where.rewind,
                .range = pending.where.range,
                .is_replay = pending.where.is_replay,
                .is_pull = pending.is_pull,
                .for_script = pending.where.for_script};
  const auto write = [&](manifest::Offer offer) {
    // With that tag, ffmpeg 9 takes the master for one more rendition, and stops when it reaches live.
    // A CDN gives one text to all players, and a range's media playlists have the tag too.
    offer.omits_start = pending.is_pull ? pending.where.range.has_value() : pending.player == Player::kFfmpeg;
    if (pending.where.rewind) offer.i_frame_variants = manifest::i_frame_variants(event, master);
    const auto completed = manifest::with_all_codecs(event, master);
    return manifest::write_master_playlist(completed ? *completed : master, offer);
  };
  if (pending.is_pull) return write({.pathways = {session_pathway(session)}});
  const Configuration& configuration = *context_.configuration;
  const std::string& channel = pending.where.channel;
  const bool can_be_lowered = !(keeps_its_init(pending.player) && has_init_segments(event));
  const std::string token = access_.issue(
      pending, {.id = pending.session,
                .site = can_be_lowered ? configuration.site : "",
                .expiry = context_.expiry_after(configuration.channel(channel).session_lifetime),
                .is_chromium = pending.player == Player::kChromium,
                .is_gstreamer = pending.player == Player::kGStreamer,
                .is_script = pending.player == Player::kScript && pending.where.rewind,
                .is_low_latency = pending.where.is_low_latency});

  session.token = token;
  // A player has as few as two segments left.
  const bool buffers_little =
      !pending.where.is_replay && 2 * std::chrono::seconds(event.policy.target_duration) < kSteeringPeriod;
  manifest::Offer offer = steering_.offer(session, pending.session, *pending.join,
                                          follows_backups(pending.player), buffers_little);
  // A replay cannot be lowered later, as it is listed whole at once.
  if (pending.where.is_replay && !pending.options.all_variants) {
    offer.max_bandwidth =
        context_.barrier.newest().ceiling_for(configuration.site, configuration.asn_of(pending.client));
  }
  return write(std::move(offer));
}

}  // namespace tidewave::edge
