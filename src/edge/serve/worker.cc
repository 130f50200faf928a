#include "edge/serve/worker.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "edge/redirect/site_watch.h"
#include "edge/serve/event_choice.h"
#include "edge/serve/route.h"
#include "timeline/periods.h"

namespace tidewave::edge {
namespace {

constexpr Duration kRulesCurrentFor = 1s;
// They are not rationed, and anybody can make them.
constexpr long kMostPutOff = 32;
// Further ones wait only while the edge is current, and so for a second at most.
constexpr long kMostPutOffBriefly = 1024;

bool same_ceilings(const timeline::State& a, const timeline::State& b) {
  return std::ranges::equal(a.ceilings(), b.ceilings(), [](const auto& one, const auto& other) {
    return one.first == other.first && one.second.in_force() == other.second.in_force();
  });
}

// Whether a ceiling sets those of the session's ISP apart.
bool has_own_playlists(const timeline::State& state, const PendingRequest& pending) {
  if (pending.asn == 0) return false;
  if (!state.ceiling_steps().empty() && state.ceiling_steps().contains(timeline::isp_key(pending.asn)))
    return true;
  const PlaylistId& id = pending.where;
  const bool is_mpd = id.is_dash && pending.resource == Resource::kPlaylist;
  const timeline::Event* event = is_mpd ? state.event(id.channel, id.event) : nullptr;
  return event != nullptr && has_periods_of_its_own(*event, pending.asn);
}

}  // namespace

struct KeptRequest {
  explicit KeptRequest(const http::Request& given) : target(given.target), request(given) {
    for (const auto& [name, value] : given.headers) texts.emplace_back(name, value);
    for (const auto& [name, value] : texts) headers.push_back({name, value});
    request.target = target;
    request.headers = headers;
  }
  KeptRequest(const KeptRequest&) = delete;
  KeptRequest& operator=(const KeptRequest&) = delete;

  std::string target;
  std::vector<std::pair<std::string, std::string>> texts;
  std::vector<http::Header> headers;
  http::Request request;  // Its views refer to the above.
  std::shared_ptr<const int> tally;
};

Worker::Worker(Scheduler& loop, metrics::Registry& registry,
               std::shared_ptr<const Configuration> configuration, Links links)
    : context_(
          loop, links.sessions, links.shares, registry, std::move(configuration),
          std::bind_front(&Worker::retry, this), [this] { return read_totals_().ready; },
          std::move(links.hurry_proof)),
      access_(context_, links.clients, registry),
      experience_(links.experience),
      redirector_(loop, links.balancer, registry, context_.configuration),
      steering_(loop, links.balancer, redirector_, context_.overflow_urls),
      pages_(links.pages,
             [fetch = links.fetch](const cache::ObjectRef& ref, auto done) {
               fetch(ref, 0, [done = std::move(done)](const Result<VerifiedBody>& body, cache::Lookup) {
                 done(body);
               });
             }),
      masters_(context_, access_, redirector_, steering_, pages_),
      playlists_(context_, pages_),
      objects_(context_, std::move(links.fetch), pages_),
      observe_(std::move(links.observe)),
      read_totals_(std::move(links.read_totals)),
      tick_timer_(loop.after(kTick, [this] { tick(); })) {
  context_.session_log = links.session_log;
}

void Worker::handle(const http::Request& request, http::Responder responder) {
  take(request, std::move(responder), false);
}

void Worker::take(const http::Request& request, http::Responder responder, bool has_awaited_rules) {
  const Route route = parse_route(request.path());
  context_.meters.request(route.resource);
  PendingRequest pending{.responder = std::move(responder),
                         .arrived = context_.loop.now(),
                         .resource = route.resource,
                         .where = {route.event, route.track, route.rewind, std::string(route.channel)},
                         .object = route.object,
                         .part = route.part,
                         .client = request.client};
  pending.where.range = route.range;
  pending.where.is_replay = route.is_replay;
  pending.where.i_frames_only = route.i_frames_only;
  pending.where.is_dash = route.is_dash;
  pending.where.is_low_latency = route.is_low_latency;
  pending.rules_version = context_.configuration->rules_version();
  pending.cors_headers = redirector_.cors_headers_for(request, route);

  if (auto reply = reply_unless_reading(request)) return context_.answer(pending, *std::move(reply));
  pending.options.is_logged = context_.logs_sessions();
  if (const Result<> read = read_options(request, pending.options); !read) {
    return context_.answer(pending, error_reply(400, read.error().message));
  }
  if (route.resource == Resource::kMaster) {
    const auto range = read_time_range(request);
    if (!range) return context_.answer(pending, error_reply(400, range.error().message));
    pending.options.all_variants = request.query("all_variants").has_value();
    pending.where.range = *range;
    pending.where.rewind |= range->has_value();
  }
  if (route.is_pull) return serve_pull(request, route, pending);
  context_.meters.client_data(pending.options.client);

  switch (route.resource) {
    case Resource::kMaster:
    case Resource::kPlaylist:
    case Resource::kObject:
    case Resource::kSteering: {
      const Result<> allowed = checks_.check_viewer(request, route, pending);
      if (!allowed && !has_awaited_rules && may_pass_with_newer_rules(route, pending))
        return put_off(request, route, pending);
      if (!allowed) return context_.answer(pending, error_reply(403, allowed.error().message));
      if (route.resource == Resource::kPlaylist) {
        const PlayingViewer viewer{
            pending.place_id(), route.channel, pending.where.site,
            context_.actions.overloaded ? pending.responder.socket_counters().round_trip : 0s};
        if (auto moved = redirector_.move(request, viewer, context_.sessions, pending.arrived))
          return context_.answer(pending, *std::move(moved));
      }
      if (route.resource == Resource::kSteering) return steer(request, pending);
      if (route.resource == Resource::kPlaylist) pending.visit = redirector_.read_visit(request);
      if (route.resource == Resource::kPlaylist && route.is_dash) {
        pending.backups_header =
            steering_.backups_header(pending.session, route.channel, redirector_.approach_of(request));
        if (auto pathways = steering_.mpd_pathways(request, route))
          pending.mpd_pathways = std::make_shared<const manifest::MpdPathways>(*std::move(pathways));
      }
      // A segment that has not reached a site that is cut off never will.
      if (route.resource == Resource::kObject && context_.actions.has_fresh_backup_site &&
          !pending.where.for_chromium)
        pending.visit = redirector_.read_visit(request);
      if (context_.actions.has_fresh_backup_site && evacuate(pending)) return;
      return charge_and_dispatch(pending);
    }
    default:
      return send_fixed(pending, fixed_reply(request, route, pending.options));
  }
}

bool Worker::is_current() const {
  return loop().now() <= context_.refreshed_at + kRulesCurrentFor;
}

// Whether rules that have yet to come might admit a request that was refused.
bool Worker::may_pass_with_newer_rules(const Route& route, const PendingRequest& pending) const {
  const Configuration& configuration = *context_.configuration;
  if (configuration.expects_applied && !is_current()) return true;
  const timeline::State& state = context_.barrier.newest();
  const bool may_have_missed_a_lift =
      !is_current() && (state.restrictions().last_expiry > state.clock() ||
                        state.restrictions().blackouts.contains(pending.where.channel));
  const bool may_have_missed_a_renaming = pending.expiry && context_.is_of_another_history(*pending.expiry);
  if (!configuration.follows_stored() && !may_have_missed_a_lift && !may_have_missed_a_renaming) return false;
  return pending.resource == Resource::kMaster ||
         SessionTokens(configuration.keys.session).read(route.channel, route.token).has_value();
}

// A player gives up after a 403.
void Worker::put_off(const http::Request& request, const Route& route, PendingRequest& pending) {
  if (pending.resource == Resource::kMaster) {
    pending.join = std::make_shared<Join>(redirector_.read_unchecked_join(request, route.channel));
  } else if (const auto session =
                 SessionTokens(context_.configuration->keys.session).read(route.channel, route.token)) {
    pending.session = session->id;
    if (pending.resource == Resource::kPlaylist ||
        (pending.resource == Resource::kObject && !session->is_chromium))
      pending.visit = redirector_.read_visit(request);
  }
  // An edge that is starting serves nobody whom they could crowd out.
  const bool may_wait_long = put_off_.use_count() <= kMostPutOff || is_starting();
  if (!may_wait_long && (!is_current() || put_off_briefly_.use_count() > kMostPutOffBriefly))
    return reject_until_fresh(pending);
  const auto kept = std::make_shared<KeptRequest>(request);
  kept->tally = may_wait_long ? put_off_ : put_off_briefly_;
  await_rules(kept, pending);
}

void Worker::reject_until_fresh(PendingRequest& pending) {
  if (context_.actions.has_fresh_backup_site && evacuate(pending)) return;
  context_.answer(pending,
                  error_reply(503, "this edge may lack the channel's newest settings", "Retry-After: 1\r\n"));
}

void Worker::await_rules(std::shared_ptr<const KeptRequest> kept, PendingRequest& pending) {
  if (context_.actions.has_fresh_backup_site && evacuate(pending)) return;
  Wake wake{.mark = context_.refreshed_at + 1us};
  if (pending.resource == Resource::kSteering && !pending.is_pull) {
    // It tells only where else to ask.
    if (!is_current()) return steer(kept->request, pending);
    wake.deadline = loop().now() + kRulesCurrentFor;
  } else if (kept->tally == put_off_briefly_) {
    if (!is_current()) return reject_until_fresh(pending);
    wake.deadline = context_.refreshed_at + kRulesCurrentFor + 1us;
  }
  pending.next_step = std::make_unique<NextStep>(step::CheckAgain{std::move(kept)});
  context_.hold(pending, Wait::kBarrier, wake);
}

void Worker::check_again(const std::shared_ptr<const KeptRequest>& kept, PendingRequest& pending) {
  if (pending.is_pull ? is_starting() : !context_.barrier.has_proof(pending.arrived))
    return await_rules(kept, pending);
  context_.note_wait(pending, std::nullopt);
  take(kept->request, std::move(pending.responder), true);
}

// A pull stands for many viewers, so it takes no place and is not rationed.
void Worker::serve_pull(const http::Request& request, const Route& route, PendingRequest& pending) {
  pending.is_pull = true;
  if (const Result<> allowed = checks_.check_pull(request, route, pending); !allowed)
    return context_.answer(pending, error_reply(403, allowed.error().message));
  if (route.resource == Resource::kUnknown || route.resource == Resource::kSiteHealth)
    return context_.answer(pending, fixed_reply(request, route, pending.options));
  // Until then neither the channel's settings nor the stream clock is known.
  if (is_starting()) return await_rules(std::make_shared<KeptRequest>(request), pending);
  // Only long playlists differ by player, so a CDN can share the live master among all.
  pending.where.for_script = route.resource == Resource::kMaster
                                 ? pending.where.rewind && player_of(request) == Player::kScript
                                 : route.for_script;
  context_.meters.pulled();
  pending.responder.favour_connection();
  pending.grant.emplace();
  dispatch(pending, pending.arrived);
}

http::Response Worker::fixed_reply(const http::Request& request, const Route& route,
                                   const RequestOptions& options) {
  switch (route.resource) {
    case Resource::kWatchPage:
      return watch_page_.page(options);
    case Resource::kAsset:
      return watch_page_.script(route.asset, options);
    case Resource::kSiteHealth:
      return site_health_reply(request, context_.configuration->keys.session, context_.actions.steady);
    case Resource::kPing:
      return ping_reply(is_current(), !context_.actions.draining && !context_.actions.overloaded &&
                                          context_.sessions.vacant_places() >= 1);
    default:
      return error_reply(404, fmt::format("there is nothing here: {}", kWhereToBegin));
  }
}

// The watch page's script is large, and belongs to no session's share.
void Worker::send_fixed(PendingRequest& pending, http::Response response) {
  const auto bytes = static_cast<double>(response.body.size());
  if (pending.resource != Resource::kAsset || context_.control.take_spare(bytes, pending.arrived))
    return context_.answer(pending, std::move(response));
  context_.await_spare(pending, bytes,
                       [this, response](PendingRequest& later) { context_.answer(later, response); });
}

void Worker::steer(const http::Request& request, PendingRequest& pending) {
  const Instant now = pending.arrived;
  const OverloadActions& actions = context_.actions;
  http::Response response = steering_.manifest(
      request, pending.where.channel, pending.session,
      {.is_draining = actions.draining,
       .knows_the_fleet = actions.steady && now <= context_.refreshed_at + kCurrentWithin});
  if (context_.control.charge_request(pending.responder, pending.place_id(), now) ||
      context_.control.take_spare(0, now))
    return context_.answer(pending, std::move(response));
  context_.await_spare(pending, 0,
                       [this, response](PendingRequest& later) { context_.answer(later, response); });
}

bool Worker::evacuate(PendingRequest& pending) {
  if (!context_.actions.evacuating) return false;
  // Sites that do not answer may be dead, so only those who would wait here are staked on them.
  if (!context_.actions.has_fresh_backup_site && context_.under_lease(pending, loop().now()) != nullptr)
    return false;
  std::optional<http::Response> redirect;
  if (pending.join) redirect = redirector_.evacuate(*pending.join);
  if (pending.visit) redirect = redirector_.evacuate(*pending.visit, pending.session);
  if (!redirect) return false;
  context_.answer(pending, *std::move(redirect));
  return true;
}

// An object is charged once its size is known.
void Worker::charge_and_dispatch(PendingRequest& pending) {
  overload::LoopControl& control = context_.control;
  const Instant now = pending.arrived;
  const bool names_what_it_leaves = pending.join && !pending.join->leaves.empty();
  const bool is_within_share = pending.resource == Resource::kObject ||
                               (pending.resource == Resource::kMaster
                                    ? control.charge_master(pending.responder, now, names_what_it_leaves)
                                    : control.charge_request(pending.responder, pending.place_id(), now));
  if (pending.resource == Resource::kMaster) pending.queued = pending.responder.socket_counters().input_age;
  if (is_within_share || control.take_spare(0, now)) return dispatch(pending, now);
  context_.await_spare(pending, 0, [this](PendingRequest& later) { dispatch(later, loop().now()); });
}

void Worker::dispatch(PendingRequest& pending, Instant now) {
  const std::string& channel = pending.where.channel;
  // A name that nothing knows gets its 404. If it is a channel's after all, the request comes here again.
  const auto is_unknown = [&] {
    return pending.join && !context_.configuration->channels.contains(channel) &&
           context_.barrier.newest().channel(channel) == nullptr;
  };
  if (!context_.configuration->channel(channel).why_closed.empty() && !is_unknown())
    return context_.answer(pending, error_reply(503,
                                                "this edge cannot use the channel's newest settings, or has "
                                                "none for its name",
                                                "Retry-After: 1\r\n"));
  // It may have come before this edge knew the timeline.
  if (pending.waiting_for) {
    if (const Result<> lasts = checks_.check_again(pending); !lasts)
      return context_.answer(pending, error_reply(403, lasts.error().message));
  }
  // This is the state that answers it. A request that must wait for another comes here again.
  pending.where.asn = has_own_playlists(context_.barrier.newest(), pending) ? pending.asn : 0;
  switch (pending.resource) {
    case Resource::kPlaylist:
      return pending.where.is_dash ? dash_.serve_mpd(pending, now) : playlists_.serve(pending, now);
    case Resource::kObject:
      // A playlist waits for a refresh anyway.
      if (context_.is_beyond_lease(pending.where.channel, now) ||
          (pending.expiry && context_.may_have_passed(*pending.expiry, pending.arrived)))
        return context_.hold(pending, Wait::kBarrier, {.mark = context_.refreshed_at + 1us});
      if (pending.part && !playlists_.find_part(pending, now)) return;
      return pending.where.is_dash ? dash_.serve_segment(pending, now) : objects_.serve(pending, now);
    default:
      return masters_.serve(pending, now);
  }
}

void Worker::refresh(const cache::Refresh& refresh) {
  const bool is_new = refresh.state.position() > context_.barrier.newest().position();
  if (is_new && !same_ceilings(refresh.state, context_.barrier.newest())) playlists_.forget_replies();
  context_.barrier.add(refresh.state, refresh.proven);
  context_.held.wake_for_proof(refresh.proven);
  context_.refreshed_at = std::max(context_.refreshed_at, refresh.began);
  context_.lease_clock.hear(refresh);
  context_.session_clock.hear(context_.barrier.newest(), refresh.began, refresh.received);
  context_.held.wake_for_mark(context_.refreshed_at);
  if (is_new) {
    playlists_.on_new_state();
    dash_.on_new_state();
    masters_.on_new_state();
    objects_.on_new_state();
  }
  context_.held.retry_woken();
}

void Worker::retry(PendingRequest& pending) {
  const std::unique_ptr<NextStep> next = std::move(pending.next_step);
  if (const auto* check = std::get_if<step::CheckAgain>(next.get())) return check_again(check->kept, pending);
  if (const auto* find = std::get_if<step::FindRange>(next.get())) return masters_.resume(pending, *find);
  if (const auto* pass = std::get_if<step::PassStartGate>(next.get())) return masters_.resume(pending, *pass);
  if (!evacuate(pending)) dispatch(pending, loop().now());
}

void Worker::apply_actions(const OverloadActions& actions) {
  context_.actions = actions;
  playlists_.forget_replies();
}

void Worker::reconfigure(std::shared_ptr<const Configuration> configuration) {
  redirector_.reconfigure(configuration);
  context_.overflow_urls = OverflowUrls(configuration->keys.session);
  context_.configuration = std::move(configuration);
  access_.reconfigure();
  context_.wake_for_admission();
  context_.held.wake_all();
}

void Worker::tick() {
  const Instant now = context_.loop.now();
  tick_timer_ = context_.loop.after(kTick, [this] { tick(); });

  context_.lease_clock.tick();
  context_.wake_for_admission();
  // Which sites can take a viewer changes from tick to tick.
  if (context_.actions.evacuating) context_.held.wake_all();
  context_.held.retry_woken();
  context_.held.tick(now);
  Observation observation{.waiting = context_.held.size() + context_.control.waiting()};
  access_.tick(now);
  experience_.note(context_.deliveries, context_.configuration->isp_of, now,
                   context_.configuration->addresses.asn_of);
  context_.deliveries.clear();
  playlists_.tick(now, observation);
  dash_.tick(now, observation);
  objects_.tick(now, observation);
  observation.usage = context_.control.tick(read_totals_(), now);
  context_.meters.flush();
  observe_(std::move(observation));
}

}  // namespace tidewave::edge
