#include "audience/client_driver.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/http.h"

namespace tidewave::audience {
namespace {

// How soon an idler whom the edge has dropped comes back.
constexpr Duration kIdlerCheck = 4s;

}  // namespace

void ClientDriver::become(const Viewer& viewer) {
  viewer_ = viewer;
  edge_ = viewer.edge;
  isp_ = context_.shared.plan.edges[viewer.edge].isp;
}

void ClientDriver::start_viewer(const Viewer& viewer) {
  const Duration now = context_.now();
  become(viewer);
  if (viewer.habit == Habit::kIdler || now >= context_.shared.plan.channels[viewer.channel].until)
    return step(now);
  start_player(std::make_unique<Player>(context_.shared, *this, viewer, now));
}

void ClientDriver::start_newcomer(const Newcomer& newcomer) {
  become(newcomer.viewer);
  start_player(std::make_unique<Player>(context_.shared, *this, newcomer));
}

void ClientDriver::start_player(std::unique_ptr<Player> player) {
  player_ = player.get();
  start_client(std::move(player));
}

void ClientDriver::start_client(std::unique_ptr<Client> client) {
  client_ = std::move(client);
  step(context_.now());
}

void ClientDriver::step(Duration now) {
  if (viewer_.habit == Habit::kIdler) return idle(now);
  if (!client_) return;
  const Duration until =
      std::min(viewer_.leaves_at, context_.shared.plan.channels[client_->session().channel()].until);
  if (now >= until) return leave(now);
  if (browser_) take_from_library(now);
  Duration next = std::min(client_->step(now), until);
  if (browser_) next = std::min(next, browser_->next_step());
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
  hang_up();
}

void ClientDriver::hang_up() {
  handing_over_.reset();
  connection_.reset();
  browser_.reset();
}

void ClientDriver::connect(std::size_t edge) {
  const bool comes_back = viewer_.habit == Habit::kHopper || (client_ && client_->session().uses_two_edges());
  if (comes_back && connection_) spares_.emplace_back(edge_, std::move(connection_));
  edge_ = edge;
  connection_.reset();
  const auto spare = std::ranges::find_if(spares_, [edge](const auto& one) { return one.first == edge; });
  if (spare != spares_.end()) {
    connection_ = std::move(spare->second);
    spares_.erase(spare);
  }
  if (spares_.size() > kHopperSpares) spares_.erase(spares_.begin());
  if (!connection_ || !connection_->usable()) connection_ = dial(edge);
}

std::unique_ptr<ViewerConnection> ClientDriver::dial(std::size_t edge) {
  const Plan& plan = context_.shared.plan;
  const bool resumes = player_ != nullptr && player_->lot() < plan.resumers && player_->session().admitted();
  const Edge& to = plan.edges[edge];
  const int isp = isp_.value_or(to.isp);
  Tally& tally = context_.shared.tally;
  if (to.isp != 0 && isp != to.isp) {
    tally.report(&Figures::strangers, context_.now(), to.name,
                 fmt::format("a viewer of {}.0.0/16 was sent to an exclusive site", address_prefix(isp)));
  }
  if (isp_.value_or(0) != 0 && to.site != kRouters) {
    Figures& figures = tally.at(context_.now());
    ++(isp == to.isp ? figures.isp_connections_at_home : figures.isp_connections_away);
  }
  return context_.dialer.dial_viewer(to.address, viewer_.habit == Habit::kSlowReader, resumes, isp);
}

void ClientDriver::load_with_library(std::string_view target) {
  if (!browser_) {
    library::Browser::Ports ports{.now = [this] { return context_.now(); },
                                  .dial = [this](std::size_t edge) { return dial(edge); },
                                  .wake = [this] { step(context_.now()); }};
    browser_ = std::make_unique<library::Browser>(context_.shared, std::move(ports), edge_,
                                                  std::exchange(backups_, {}), std::move(connection_));
  }
  browser_->rules().load(context_.now(), target);
}

void ClientDriver::take_from_library(Duration now) {
  browser_->step(now);
  const std::optional<library::Answer> answer = browser_->rules().take_answer();
  if (!answer) return;
  Session& session = player_->session();
  if (answer->head.status == 0) {
    session.give_up("no site answered. " + browser_->last_failure());
    return player_->settle(now, Outcome::kBroken);
  }
  player_->note_source(now, answer->head.edge);
  session.on_head(now, answer->head.status, {});
  session.on_body(now, answer->body);
  const Outcome outcome = session.on_complete(now);
  if (outcome == Outcome::kListed) {
    const auto& entries = session.playlist()->entries;
    browser_->rules().note_playlist(now, entries.empty() ? 0s : entries.back()->duration,
                                    session.has_low_latency() ? kPartLength : 0s);
  }
  player_->settle(now, outcome);
}

void ClientDriver::get(std::size_t edge, std::string_view target, std::size_t bytes_per_second) {
  if (viewer_.has_library && player_->is_served_by_library()) return load_with_library(target);
  const bool is_newcomer =
      player_ != nullptr && !player_->session().admitted() && player_->session().join_redirects() > 0;
  if (is_newcomer && context_.shared.plan.edges[edge].audience) return hand_over(edge, target);
  send(edge, target, bytes_per_second);
}

void ClientDriver::hand_over(std::size_t edge, std::string_view target) {
  const Newcomer newcomer{.viewer = viewer_,
                          .edge = edge,
                          .target = std::string(target),
                          .joined_at = player_->joined_at(),
                          .redirects = player_->session().join_redirects()};
  handing_over_ = context_.handover->send(newcomer, [this, newcomer](bool is_taken) {
    if (is_taken) return leave(context_.now());
    send(newcomer.edge, newcomer.target, 0);
  });
}

void ClientDriver::send(std::size_t edge, std::string_view target, std::size_t bytes_per_second) {
  if (!connection_ || edge != edge_) connect(edge);
  connection_->send({.target = target, .read_bytes_per_second = bytes_per_second}, *this);
}

void ClientDriver::send_copy(std::size_t edge, std::string_view target) {
  context_.copies.send(context_.shared.plan.edges[edge].address, target);
}

void ClientDriver::on_head(const net::ReplyHead& head) {
  if (viewer_.has_library)
    backups_ = http::Response{.headers = Bytes(nullptr, head.headers)}.header("Tidewave-Backups");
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
