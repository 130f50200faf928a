#include "edge/serve/access_control.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/digest.h"
#include "base/text.h"
#include "edge/auth/networks.h"

namespace tidewave::edge {
namespace {

const metrics::CounterDef kDenied{
    "tidewave_edge_denied_total",
    "Requests that were turned away for who made them, by `reason`: revoked, network (not the one that the "
    "session is bound to), country, blackout or starts (one client's many new sessions)."};

tl::unexpected<Error> deny(metrics::Counter& counter, std::string reason) {
  counter.Increment();
  return fail(Error{std::move(reason)});
}

}  // namespace

AccessControl::AccessControl(WorkerContext& context, ClientTable& clients, metrics::Registry& registry)
    : context_(context),
      clients_(clients),
      checker_(context.configuration),
      revoked_(registry.counter(kDenied, {{"reason", "revoked"}})),
      other_network_(registry.counter(kDenied, {{"reason", "network"}})),
      other_country_(registry.counter(kDenied, {{"reason", "country"}})),
      blacked_out_(registry.counter(kDenied, {{"reason", "blackout"}})),
      too_many_starts_(registry.counter(kDenied, {{"reason", "starts"}})) {}

Result<> AccessControl::check_newcomer(const Join& join, PendingRequest& pending) {
  if (const auto& claims = join.claims) {
    pending.subject = claims->subject;
    pending.account = account_of(join.channel, claims->subject);
    if (!claims->sid.empty()) pending.session = timeline::session_id_of_sid(claims->sid);
    if (claims->ip && network_of(*claims->ip, 0) != network_of(pending.client, 0))
      return deny(other_network_, "this access token is for a viewer in another network");
  }
  return check_timeline(pending);
}

Result<Session> AccessControl::check_session(std::string_view token, PendingRequest& pending) {
  const std::string& channel = pending.where.channel;
  Result<CheckedSession> checked = checker_.check(channel, token);
  if (!checked) return fail(checked.error());
  Session& session = checked->session;
  pending.session = session.id;
  pending.place = session.place;
  pending.handovers = session.handovers;
  pending.expiry = session.expiry;
  pending.subject = std::move(session.subject);
  pending.account = checked->account;
  pending.latest_end = checked->latest_end;
  if (context_.configuration->channel(channel).binds_sessions() &&
      session.network != network_of(pending.client, session.id))
    return deny(other_network_, "the session began in another network: start from master.m3u8");
  return check_timeline(pending).map([&] { return std::move(session); });
}

Result<> AccessControl::check_timeline(const PendingRequest& pending) {
  if (pending.expiry) {
    if (auto lasts = context_.check(*pending.expiry, pending.arrived); !lasts) return lasts;
  }
  const timeline::State& state = context_.barrier.newest();
  const std::string& name = pending.where.channel;
  // One wrong wall clock must not end sessions, so the origins' has to agree.
  if (pending.latest_end != WallTime::max() && pending.latest_end < context_.loop.wall_time()) {
    const timeline::Channel* channel = state.channel(name);
    if (channel != nullptr && pending.latest_end < channel->newest().last_published)
      return fail("the session has expired: start from master.m3u8");
  }
  const auto is_revoked = [&](timeline::RevocationKey key) {
    return state.restrictions().is_revoked(key, context_.session_clock.read(pending.arrived));
  };
  if (pending.account && is_revoked(*pending.account))
    return deny(revoked_, "this account's access has been revoked");
  const auto is_revoked_by_id = [&] {
    return state.restrictions().last_expiry > 0s &&
           is_revoked(timeline::session_keys(name, fmt::format("{:016x}", pending.session)).front());
  };
  if (pending.session != 0 &&
      (is_revoked(timeline::session_key(name, pending.session)) || is_revoked_by_id()))
    return deny(revoked_, "this session has been revoked");
  return check_country(pending);
}

Result<> AccessControl::check_country(const PendingRequest& pending) {
  const Configuration& configuration = *context_.configuration;
  const std::vector<std::string>& allowed = configuration.channel(pending.where.channel).countries;
  const auto& blackouts = context_.barrier.newest().restrictions().blackouts;
  const auto blackout = blackouts.find(pending.where.channel);
  if (allowed.empty() && blackout == blackouts.end()) return {};

  std::string_view country = configuration.country_of(pending.client);
  const bool is_blind = country.empty() && configuration.settings.country_database.empty();
  if (country.empty()) country = "ZZ";
  if (!allowed.empty() && std::ranges::count(allowed, country) == 0)
    return deny(other_country_, fmt::format("this channel is not available in your country ({})", country));
  if (is_blind)
    return deny(other_country_,
                "this channel is closed in some countries, and this edge has no country_database");
  if (blackout != blackouts.end() && std::ranges::count(blackout->second, country) != 0)
    return deny(blacked_out_,
                fmt::format("this channel is blacked out in your country ({}) for now", country));
  return {};
}

bool AccessControl::may_start(const PendingRequest& newcomer, Instant now) {
  const double vacant = context_.sessions.vacant_places();
  // A full edge is admission's to answer for.
  const bool may = clients_.may_start(newcomer.client_id(), vacant, now) || vacant == 0;
  if (!may && !newcomer.waiting_for) too_many_starts_.Increment();
  return may;
}

void AccessControl::note_admitted(const PendingRequest& newcomer, Instant now) {
  clients_.note_admitted(newcomer.sighting(overload::kFirstRequest), now);
}

void AccessControl::take_over_place(PendingRequest& newcomer, bool may_keep, Instant now) {
  Join& join = *newcomer.join;
  const std::string leaves = std::exchange(join.leaves, {});
  if (leaves.empty()) return;
  std::string_view token = leaves;
  const std::string_view channel = take_until(token, '/');
  const auto session = checker_.tokens().read(channel, token);
  if (!session) return;
  if (join.renews && channel == join.channel) join.renewed = session;
  // Sessions of one `sid` have one id, and differ in these.
  const std::string mark =
      fmt::format("{} {} {} {}", session->id, channel, session->handovers, session->expiry.time.count());
  join.left = context_.sessions.hand_on({.place = session->place_id(),
                                         .token = Digest::of(mark).prefix(),
                                         .channel = overload::channel_mark(join.channel),
                                         .may_keep = may_keep,
                                         .is_renewal = join.renewed.has_value()},
                                        now);
  if (!join.has_left_a_place()) return;
  newcomer.place = session->place_id();
  newcomer.handovers = session->handovers + 1;
}

void AccessControl::name_session(PendingRequest& newcomer) const {
  const Join& join = *newcomer.join;
  const SessionId ticket = join.place.was_brought ? join.place.ticket.id : 0;
  const bool has_sid = join.claims && !join.claims->sid.empty();
  if (!has_sid) newcomer.session = ticket != 0 ? ticket : context_.loop.random();
  if (join.has_left_a_place()) return;
  // A ticket is good for one place, whatever the sessions that it starts are called.
  newcomer.place = has_sid ? ticket : 0;
  newcomer.handovers = 0;
}

std::string AccessControl::issue(const PendingRequest& newcomer, Session session) const {
  const Join& join = *newcomer.join;
  session.lifetime =
      std::chrono::ceil<std::chrono::seconds>(context_.configuration->channel(join.channel).session_lifetime);
  session.place = newcomer.place;
  session.handovers = newcomer.handovers;
  session.has_access = join.claims.has_value();
  if (!session.site.empty()) session.asn = context_.configuration->asn_of(newcomer.client);
  // Its player's playlists must go on as they were, and so under the same ceilings.
  if (join.renewed) std::tie(session.site, session.asn) = std::tie(join.renewed->site, join.renewed->asn);
  if (join.claims && join.claims->is_proof) {
    session.access_token = join.access_token;
  } else {
    session.subject = newcomer.subject;
    if (session.has_access)
      session.audience = audience_mark(context_.configuration->channel(join.channel).entry_audience);
  }
  // A paying viewer plays on if `bind_session` is turned on later.
  if (session.has_access || context_.configuration->channel(join.channel).binds_sessions())
    session.network = network_of(newcomer.client, session.id);
  return checker_.tokens().write(join.channel, session);
}

void AccessControl::tick(Instant now) {
  checker_.tick(now);
  clients_.note(context_.sightings, now);
  context_.sightings.clear();
}

}  // namespace tidewave::edge
