#include "audience/client_driver.h"

#include <algorithm>

namespace tidewave::audience {
namespace {

// How soon an idler whom the edge has dropped comes back.
constexpr Duration kIdlerCheck = 4s;

}  // namespace

void ClientDriver::start_viewer(const Viewer& viewer) {
  const Duration now = context_.now();
  edge_ = viewer.edge;
  slow_ = viewer.habit == Habit::kSlowReader;
  hops_ = viewer.habit == Habit::kHopper;
  idles_ = viewer.habit == Habit::kIdler;
  if (!idles_ && now < context_.shared.plan.channels[viewer.channel].until) {
    auto player = std::make_unique<Player>(context_.shared, *this, viewer, now);
    player_ = player.get();
    client_ = std::move(player);
  }
  step(now);
}

void ClientDriver::start_client(std::unique_ptr<Client> client) {
  client_ = std::move(client);
  step(context_.now());
}

void ClientDriver::step(Duration now) {
  if (idles_) return idle(now);
  if (!client_) return;
  const Duration until = context_.shared.plan.channels[client_->session().channel()].until;
  if (now >= until) return leave(now);
  const Duration next = std::min(client_->step(now), until);
  if (next != Client::kNever) context_.wheel.ring_by(id_, next);
}

void ClientDriver::idle(Duration now) {
  if (!connection_ || !connection_->usable()) connect(edge_);
  context_.wheel.ring_by(id_, now + kIdlerCheck);
}

void ClientDriver::leave(Duration now) {
  if (client_) client_->finish(now);
  client_.reset();
  player_ = nullptr;
  spares_.clear();
  connection_.reset();
}

void ClientDriver::connect(std::size_t edge) {
  const bool comes_back = hops_ || (client_ && client_->session().uses_two_edges());
  if (comes_back && connection_) spares_.emplace_back(edge_, std::move(connection_));
  edge_ = edge;
  connection_.reset();
  const auto spare = std::ranges::find_if(spares_, [edge](const auto& one) { return one.first == edge; });
  if (spare != spares_.end()) {
    connection_ = std::move(spare->second);
    spares_.erase(spare);
  }
  if (spares_.size() > kHopperSpares) spares_.erase(spares_.begin());
  if (!connection_ || !connection_->usable()) {
    const Plan& plan = context_.shared.plan;
    const bool resumes =
        player_ != nullptr && player_->lot() < plan.resumers && player_->session().admitted();
    connection_ = context_.dialer.dial_viewer(plan.edges[edge].address, slow_, resumes);
  }
}

void ClientDriver::get(std::size_t edge, std::string_view target, std::size_t bytes_per_second) {
  if (!connection_ || edge != edge_) connect(edge);
  connection_->send({.target = target, .read_bytes_per_second = bytes_per_second}, *this);
}

void ClientDriver::send_copy(std::size_t edge, std::string_view target) {
  context_.copies.send(context_.shared.plan.edges[edge].address, target);
}

void ClientDriver::on_head(const net::ReplyHead& head) {
  client_->session().on_head(context_.now(), head.status, head.headers);
}

void ClientDriver::on_body(std::string_view piece) {
  client_->session().on_body(context_.now(), piece);
}

void ClientDriver::on_complete() {
  // A close that the reply announced is no failure.
  if (!connection_->usable()) connection_.reset();
  const Duration now = context_.now();
  client_->settle(now, client_->session().on_complete(now));
  step(now);
}

void ClientDriver::on_failure(const net::ClientFailure& failure) {
  using Kind = net::ClientFailure::Kind;
  const Duration now = context_.now();
  if (failure.kind == Kind::kLocal) ++context_.shared.tally.at(now).local_failures;
  client_->session().on_failure(failure.message);
  const bool gone = failure.kind == Kind::kUnreachable || failure.kind == Kind::kStale;
  client_->settle(now, gone ? Outcome::kEdgeGone : Outcome::kBroken);
  step(now);
}

}  // namespace tidewave::audience
