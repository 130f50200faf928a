#include "edge/home_positions.h"

#include "base/text.h"

namespace tidewave::edge {
namespace {

constexpr std::string_view kPath = "/home";
// For an answer, and after a failure. The viewers of a dead home must not keep its neighbours dialling.
constexpr Duration kPatience = 1s;

}  // namespace

void HomePositions::reconfigure(const Fleet& fleet, std::string_view name, std::string_view site) {
  own_id_ = home_id(name);
  homes_.clear();
  for (const Member& edge : fleet.edges) {
    if (edge.site == site && edge.name != name && edge.peer) homes_[home_id(edge.name)].peer = *edge.peer;
  }
}

void HomePositions::ask(HomeId id) {
  const auto found = homes_.find(id);
  if (found == homes_.end() || loop_.now() < found->second.next_question) return;
  Home& home = found->second;
  home.next_question = loop_.now() + kPatience;
  Call call{.target = fmt::format("{}?id={}", kPath, id), .timeout = kPatience, .max_reply_size = 1024};
  home.call = peers_.send(home.peer, std::move(call), [this, id, &home](const Result<http::Response>& reply) {
    if (!reply || reply->status != 200) return;
    home.next_question = Instant::min();
    const timeline::Position position = parse_number<timeline::Position>(reply->body.view()).value_or(0);
    if (position <= home.position) return;
    home.position = position;
    reached_(id, position);
  });
}

void HomePositions::handle(const http::Request& request, http::Responder responder) {
  if (request.path() != kPath) return peer_port_.handle(request, std::move(responder));
  if (auto refusal = screen(request)) return responder.send(*std::move(refusal));
  // An address may have passed to another node.
  if (parse_number<HomeId>(request.query("id").value_or("")) != own_id_)
    return responder.send(http::text_response(404, "this is another edge"));
  responder.send({.status = 200, .body = Bytes(std::to_string(own_.position()))});
}

}  // namespace tidewave::edge
