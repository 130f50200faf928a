#include "node/admin_routes.h"

#include "base/codec.h"
#include "base/fleet.h"
#include "base/log.h"

namespace tidewave::node {
namespace {

http::Response document(std::string_view type, std::string body) {
  return {.headers = Bytes(fmt::format("Content-Type: {}\r\nCache-Control: no-store\r\n", type)),
          .body = Bytes(std::move(body))};
}

// Without mutual TLS the holder of a token may read this port. It gets the files only by joining.
std::string shown_membership(const timeline::State& state) {
  timeline::Membership membership = *state.membership();
  membership.editions = {};
  auto former = std::make_shared<std::vector<timeline::FormerEdge>>(*membership.former);
  for (timeline::FormerEdge& one : *former) one.left_at -= state.clock();
  membership.former = std::move(former);
  for (auto& [id, invitation] : membership.invitations) {
    auto shown = std::make_shared<timeline::Invitation>(*invitation);
    shown->files = Bytes(Digest::of(invitation->files.view()).hex());
    invitation = std::move(shown);
  }
  return codec::encode(membership);
}

}  // namespace

void AdminRoutes::handle(const http::Request& request, http::Responder responder) {
  const bool is_command = request.path() == kCommandPath;
  if (is_command && request.method == http::Method::kPost) return command(request, responder);
  if (!is_command && (request.method == http::Method::kGet || request.method == http::Method::kHead)) {
    return read(request.path(), responder);
  }
  responder.send(http::text_response(405, "method not allowed",
                                     is_command ? "Allow: POST\r\n" : "Allow: GET, HEAD\r\n"));
}

void AdminRoutes::read(std::string_view path, const http::Responder& responder) {
  if (const timeline::State* state = node_.origins_state();
      state != nullptr && (path == kMembershipPath || path == kStoredSettingsPath)) {
    return loop_.offload(Scheduler::Lane::kLong, [state = *state, is_membership = path == kMembershipPath,
                                                  responder = responder]() mutable {
      const http::Response reply =
          document("application/octet-stream",
                   is_membership ? shown_membership(state) : codec::encode(state.stored_settings()));
      return [reply, responder = std::move(responder)] { responder.send(reply); };
    });
  }
  if (path != kMachineStatusPath) return responder.send(read_own(path));
  node_.survey_machine(
      [responder](const std::string& json) { responder.send(document("application/json", json)); });
}

http::Response AdminRoutes::read_own(std::string_view path) {
  if (path == "/metrics") return document("text/plain; version=0.0.4; charset=utf-8", node_.metrics_text());
  if (path == kStatusPath) return document("application/json", encode_report(node_.report()));
  if (path == "/livez")
    return node_.is_listening() ? http::text_response(200, "live")
                                : http::text_response(503, "its port is closed");
  if (path != "/readyz")
    return http::text_response(404, "this port serves /livez, /readyz, /metrics and /status");
  const auto ready = node_.ready();
  return ready ? http::text_response(200, "ready") : http::text_response(503, ready.error().message);
}

void AdminRoutes::command(const http::Request& request, const http::Responder& responder) {
  if (!node_.is_signed(request.body.view(), bearer_token(request))) {
    log::warn("command refused", {{"reason", "wrong admin token"}});
    return responder.send(http::text_response(401,
                                              "the admin token is missing or is not this cluster's, or the "
                                              "command is of an older release than this node",
                                              "WWW-Authenticate: Bearer\r\n"));
  }
  auto order = decode_order(request.body.view());
  if (!order) return responder.send(http::text_response(400, order.error().message));
  const Result<Duration> time_left = node_.admit(*order);
  if (!time_left) {
    log::warn("command refused", {{"name", order->command.name}, {"reason", time_left.error().message}});
    return responder.send(http::text_response(kOrderLapsed, time_left.error().message));
  }
  order->command.time_left = *time_left;

  log::info("command", {{"name", order->command.name}});
  node_.obey(order->command, [responder](const Result<std::string>& outcome) {
    responder.send(outcome ? document("text/plain; charset=utf-8", *outcome)
                           : http::text_response(409, outcome.error().message));
  });
}

}  // namespace tidewave::node
