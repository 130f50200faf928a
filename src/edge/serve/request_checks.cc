#include "edge/serve/request_checks.h"

#include <algorithm>
#include <utility>

namespace tidewave::edge {

Result<> RequestChecks::check_viewer(const http::Request& request, const Route& route,
                                     PendingRequest& pending) {
  if (route.resource == Resource::kMaster) return check_newcomer(request, pending);
  return check_session(route, pending).and_then([&] { return check_ticket(request, pending); });
}

Result<> RequestChecks::check_newcomer(const http::Request& request, PendingRequest& pending) {
  // What sets players apart concerns only HLS.
  if (!pending.where.is_dash) pending.player = player_of(request);
  return redirector_.read_join(request, pending.where.channel).and_then([&](Join join) {
    pending.join = std::make_shared<Join>(std::move(join));
    return access_.check_newcomer(*pending.join, pending);
  });
}

Result<> RequestChecks::check_session(const Route& route, PendingRequest& pending) {
  Result<Session> session = access_.check_session(route.token, pending);
  if (!session) return fail(session.error());
  pending.credential.borrow(route.token);
  pending.where.site = std::move(session->site);
  pending.asn = session->asn;
  pending.where.for_chromium = session->is_chromium;
  pending.where.for_gstreamer = session->is_gstreamer;
  pending.where.for_script = session->is_script && route.rewind;
  pending.where.is_low_latency = session->is_low_latency && !route.rewind && !route.is_dash;
  return {};
}

Result<> RequestChecks::check_again(PendingRequest& pending) {
  if (pending.is_pull) {
    const auto has_its_key = [&](const auto& cdn) {
      return cdn.second.key.accepts(pending.credential.view());
    };
    if (std::ranges::none_of(context_.configuration->cdns, has_its_key))
      return fail("this key has been withdrawn");
    return check_overflow_key(pending);
  }
  const std::uint64_t version = context_.configuration->rules_version();
  if (std::exchange(pending.rules_version, version) != version) {
    if (pending.join) {
      return redirector_.check_entry(*pending.join).and_then([&] {
        return access_.check_newcomer(*pending.join, pending);
      });
    }
    return access_.check_session(pending.credential.view(), pending).map([](const Session&) {});
  }
  return access_.check_timeline(pending);
}

Result<> RequestChecks::check_ticket(const http::Request& request, PendingRequest& pending) const {
  const auto ticket =
      pending.resource == Resource::kPlaylist ? request.query(OverflowUrls::kTicket) : std::nullopt;
  if (!ticket) return {};
  if (!context_.overflow_urls.is_ticket(pending.where.channel, *ticket))
    return fail("no master playlist has listed this URL");
  pending.where.cdn_ticket = *ticket;
  return {};
}

Result<> RequestChecks::check_pull(const http::Request& request, const Route& route,
                                   PendingRequest& pending) const {
  const auto has_its_key = [&](const auto& cdn) { return cdn.second.key.accepts(request); };
  if (std::ranges::none_of(context_.configuration->cdns, has_its_key))
    return fail("this needs the key of a [cdns.NAME] table, as `Authorization: Bearer KEY`");
  pending.credential.borrow(bearer_token(request));
  if (!route.pass.empty())
    return context_.overflow_urls.check_pass(route, context_.session_clock.read(context_.loop.now()));
  const auto stands_in_front = [&](const auto& cdn) { return cdn.second.url.empty() && has_its_key(cdn); };
  pending.has_only_overflow_key = std::ranges::none_of(context_.configuration->cdns, stands_in_front);
  return check_overflow_key(pending);
}

Result<> RequestChecks::check_overflow_key(const PendingRequest& pull) const {
  if (!pull.has_only_overflow_key || pull.where.channel.empty() ||
      !context_.is_restricted(pull.where.channel))
    return {};
  return fail(
      "this channel is restricted, and the key is for overflow: use that of a [cdns.NAME] table with no "
      "`url`");
}

}  // namespace tidewave::edge
