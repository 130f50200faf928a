#include "edge/front.h"

#include <algorithm>
#include <utility>

#include "base/fleet.h"
#include "edge/entry.h"
#include "edge/route.h"
#include "edge/site_watch.h"

namespace tidewave::edge {
namespace {

constexpr Duration kLongestDelayForVerdicts = 40ms;

std::string_view entry_of(const http::Request& request) {
  return request.query("entry").value_or(bearer_token(request));
}

bool same_ceilings(const timeline::State& a, const timeline::State& b) {
  return std::ranges::equal(a.ceilings(), b.ceilings(), [](const auto& one, const auto& other) {
    return one.first == other.first && one.second.in_force() == other.second.in_force();
  });
}

}  // namespace

Front::Front(Scheduler& loop, metrics::Registry& registry, std::shared_ptr<const Configuration> configuration,
             Links links)
    : hall_(loop, links.census, registry, std::move(configuration)),
      tokens_(hall_.configuration->keys.session),
      masters_(hall_, tokens_),
      playlists_(hall_),
      objects_(hall_, std::move(links.fetch)),
      observe_(std::move(links.observe)),
      tick_due_(loop.now() + kTick),
      tick_timer_(loop.after(kTick, [this] { tick(); })) {}

void Front::handle(const http::Request& request, http::Responder responder) {
  const Route route = parse_route(request.path());
  // Newcomers are kept waiting on purpose.
  if (!request_wait_ && route.resource != Resource::kMaster) request_wait_ = responder.input_age();
  hall_.meters.request(route.resource);
  Visit visit{.responder = std::move(responder),
              .arrived = hall_.loop.now(),
              .resource = route.resource,
              .where = {route.event, route.track, route.rewind, std::string(route.channel)},
              .object = route.object};

  if (request.method == http::Method::kOptions) return hall_.answer(visit, preflight_reply());
  if (request.method != http::Method::kGet && request.method != http::Method::kHead) {
    return hall_.answer(
        visit, error_reply(405, "an edge takes GET, HEAD and OPTIONS", "Allow: GET, HEAD, OPTIONS\r\n"));
  }
  if (const Result<> read = read_wishes(request, visit.wishes); !read) {
    return hall_.answer(visit, error_reply(400, read.error().message));
  }
  hall_.meters.client_data(visit.wishes.client);

  switch (route.resource) {
    case Resource::kMaster:
    case Resource::kPlaylist:
    case Resource::kObject:
    case Resource::kSteering: {
      const Result<> allowed =
          route.resource == Resource::kMaster ? check_entry(request, visit) : check_session(route, visit);
      return allowed ? dispatch(visit, visit.arrived)
                     : hall_.answer(visit, error_reply(403, allowed.error().message));
    }
    default:
      return hall_.answer(visit, fixed_reply(request, route, visit.wishes));
  }
}

Result<> Front::check_entry(const http::Request& request, Visit& visit) const {
  const Configuration& configuration = *hall_.configuration;
  visit.keeps_its_init = keeps_its_init(request.header("User-Agent"));
  if (!configuration.channel(visit.where.channel).require_entry) return {};
  const Result<> valid = edge::check_entry(configuration.keys.entry, entry_of(request), visit.where.channel,
                                           hall_.loop.wall_time());
  if (!valid) return fail("this channel needs a signed entry, and {}", valid.error().message);
  visit.entered = true;
  return {};
}

Result<> Front::check_session(const Route& route, Visit& visit) const {
  std::optional<Session> session = tokens_.read(route.channel, route.token);
  if (!session) return fail("this is not a session of this channel: start from master.m3u8");
  if (session->expires <= hall_.loop.wall_time())
    return fail("the session has expired: start from master.m3u8");
  if (!session->entered && hall_.configuration->channel(route.channel).require_entry) {
    return fail("this channel needs a signed entry, and the session began without one");
  }
  visit.session = session->id;
  note_tenant(visit);
  visit.where.site = std::move(session->site);
  return {};
}

http::Response Front::fixed_reply(const http::Request& request, const Route& route, const Wishes& wishes) {
  switch (route.resource) {
    case Resource::kWatchPage:
      return watch_page_.page(wishes);
    case Resource::kAsset:
      return watch_page_.script(route.asset, wishes);
    case Resource::kStanding:
      return standing_reply(request, hall_.configuration->keys.session, hall_.stance.steady);
    default:
      return error_reply(404, "there is nothing here: a stream starts at /live/<channel>/master.m3u8");
  }
}

void Front::dispatch(Visit& visit, Instant now) {
  switch (visit.resource) {
    case Resource::kPlaylist:
      return playlists_.serve(visit, now);
    case Resource::kObject:
      return objects_.serve(visit, now);
    case Resource::kMaster:
      return masters_.serve(visit, now);
    default:
      return hall_.answer(visit, masters_.steering_manifest());
  }
}

void Front::refresh(const cache::Refresh& refresh) {
  const bool is_new = refresh.state.position() > hall_.gate.newest().position();
  if (is_new && !same_ceilings(refresh.state, hall_.gate.newest())) playlists_.forget_replies();
  hall_.gate.add(refresh.state, refresh.began, refresh.received);
  if (is_new) {
    watch_for_settling();
  } else if (hall_.held() != 0) {
    retry_waiting();
  }
}

void Front::watch_for_settling() {
  const Instant now = hall_.loop.now();
  if (const auto due = hall_.gate.next_settling(now)) {
    settling_timer_ = hall_.loop.after(*due - now, [this] { watch_for_settling(); });
  }
  retry_waiting();
}

void Front::retry_waiting() {
  const Instant now = hall_.loop.now();
  playlists_.release(now);
  std::vector<Visit> waiting = hall_.take_held();
  for (const bool newcomers : {false, true}) {
    for (Visit& visit : waiting) {
      if ((visit.resource == Resource::kMaster) == newcomers && !is_abandoned(visit)) dispatch(visit, now);
    }
  }
}

void Front::take_stance(const Stance& stance) {
  hall_.stance = stance;
  playlists_.forget_replies();
}

void Front::reconfigure(std::shared_ptr<const Configuration> configuration) {
  tokens_ = SessionTokens(configuration->keys.session);
  hall_.configuration = std::move(configuration);
}

void Front::tick() {
  const Instant now = hall_.loop.now();
  Observation observation{.timer_delay = now - tick_due_,
                          .request_wait = std::exchange(request_wait_, {}).value_or(0s)};
  tick_due_ = now + kTick;
  tick_timer_ = hall_.loop.after(kTick, [this] { tick(); });

  retry_waiting();
  observation.waiting = hall_.held();
  playlists_.tick(now, observation);
  objects_.tick(now, observation);
  if (std::max(observation.timer_delay, observation.request_wait) > kLongestDelayForVerdicts) {
    Deliveries& deliveries = observation.deliveries;
    deliveries.doubtful_late = std::exchange(deliveries.late, 0);
    deliveries.doubtful_prompt = std::exchange(deliveries.prompt, 0);
    deliveries.unhindered = 0;
  }
  hall_.flush_sightings(now);
  hall_.meters.flush();
  observe_(std::move(observation));
}

}  // namespace tidewave::edge
