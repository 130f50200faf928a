#include "audience/handover.h"

#include <utility>

#include "base/codec.h"

namespace tidewave::audience {
namespace {

Address nth_port(const Address& first, std::size_t nth) {
  return {first.host, static_cast<std::uint16_t>(first.port + nth)};
}

}  // namespace

Result<> Handover::listen(Part part, std::function<void(const Newcomer&)> take) {
  take_ = std::move(take);
  for (std::size_t nth = part.index; nth < plan_.handover_ports; nth += part.count) {
    auto server = net::Server::listen(loop_, *this, {.address = nth_port(*plan_.handover_address, nth)});
    if (!server) return fail("cannot take viewers from other machines: {}", server.error().message);
    servers_.push_back(std::move(*server));
  }
  return {};
}

Handle Handover::send(const Newcomer& newcomer, std::function<void(bool)> done) {
  // If that fails, the player still has half of its timeout to ask the edge from here.
  return transport_.send(
      *plan_.edges[newcomer.edge].audience,
      {.method = http::Method::kPost,
       .target = "/newcomer",
       .body = Bytes(codec::encode(newcomer)),
       .timeout = Session::kTimeout / 2},
      [done = std::move(done)](const Result<http::Response>& reply) { done(reply && reply->status == 200); });
}

void Handover::handle(const http::Request& request, http::Responder responder) {
  const Result<Newcomer> newcomer = codec::decode<Newcomer>(request.body.view());
  if (!newcomer || !fits_plan(*newcomer)) return responder.send({.status = 400});
  take_(*newcomer);
  responder.send({});
}

bool Handover::fits_plan(const Newcomer& newcomer) const {
  const Viewer& viewer = newcomer.viewer;
  return newcomer.edge < plan_.edges.size() && !plan_.edges[newcomer.edge].audience &&
         viewer.edge < plan_.edges.size() && viewer.channel < plan_.channels.size() &&
         viewer.rendition < plan_.ladder.size();
}

}  // namespace tidewave::audience
