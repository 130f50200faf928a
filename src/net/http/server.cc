#include "net/http/server.h"

#include <sys/epoll.h>

#include <algorithm>

#include "net/http/epoll_server.h"
#include "net/io/kept_listeners.h"
#include "net/io/shared_port.h"
#include "net/tls/key_shares.h"

namespace tidewave::net {

EpollServer::EpollServer(Loop& loop, http::Handler& handler, ServerOptions options, int epoll)
    : loop_(loop),
      service_{.clock = loop, .handler = handler, .options = std::move(options), .workers = &loop.workers()},
      epoll_(loop.context(), epoll) {
  if (service_.options.is_public) ++public_servers;
  await_events();
  sweep();
}

EpollServer::~EpollServer() {
  service_.options.on_refusal = nullptr;
  give_up_listener();
  while (!connections_.empty()) remove(*connections_.back());
  note_who_waits();
  if (service_.options.is_public) --public_servers;
}

void EpollServer::stop_listening() {
  give_up_listener();
  port_membership_.reset();
  may_accept_ = false;
}

void EpollServer::close_port(Unanswered unanswered) {
  stop_listening();
  for (const auto& connection : connections_) connection->wind_down(unanswered);
}

std::optional<Instant> EpollServer::oldest_upload() const {
  std::optional<Instant> oldest;
  for (const auto& connection : connections_) {
    if (const auto began = connection->upload_began()) oldest = std::min(*began, oldest.value_or(*began));
  }
  return oldest;
}

bool EpollServer::is_worth_awaiting() const {
  return !std::ranges::all_of(connections_, &Connection::has_stopped_reading);
}

Result<> EpollServer::reopen_port() {
  if (listener_.is_open()) return {};
  const Address& address = service_.options.address;
  auto surplus = surplus_listeners(address, service_.options.loops);
  Result<Socket> socket = service_.options.share_port ? listen_on_shared_port(address, port_membership_)
                                                      : open_listener(address, false);
  if (!socket) return fail(socket.error());
  listener_ = std::move(*socket);
  surplus_ = std::move(surplus);
  listeners_ = {&listener_};
  for (const Socket& one : *surplus_) listeners_.push_back(&one);
  for (const Socket* one : listeners_) {
    if (!watch(EPOLL_CTL_ADD, *one, nullptr)) {
      stop_listening();
      return fail("the kernel has no room to watch another socket");
    }
    if (service_.options.filter) one->attach_filter(*service_.options.filter);
    one->limit_unsent(service_.options.limits.unsent_in_kernel);
  }
  short_queue_.reset();
  service_.options.address.port = listener_.local_port();
  return {};
}

// Other nodes have somewhere else to go, and a refusal sends them there soonest.
void EpollServer::give_up_listener() {
  if (!listener_.is_open()) return;
  for (const Socket* one : std::exchange(listeners_, {})) watch(EPOLL_CTL_DEL, *one, nullptr);
  surplus_.reset();
  Socket listener = std::move(listener_);
  if (service_.options.is_public) release_listener(service_.options.address, std::move(listener));
}

// The listener has no `connection`.
bool EpollServer::watch(int operation, const Socket& socket, Connection* connection) {
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, {.ptr = connection}};
  return epoll_ctl(epoll_.native_handle(), operation, socket.descriptor(), &event) == 0;
}

void EpollServer::add(Socket socket, const IpAddress& peer) {
  Owner& owner = *this;
  Connection& connection =
      *connections_.emplace_back(std::make_unique<Connection>(owner, service_, std::move(socket), peer));
  connection.index = connections_.size() - 1;
  await_request(connection);
  ++connections_in_process;
  ++service_.stats.connections;
  ++service_.stats.accepted;
  if (service_.options.is_newcomer || (service_.options.is_urgent && !service_.options.tls)) {
    connection.turn = Turn::kUnknown;
    if (!connection.awaits_proxy_header()) on_events(connection, EPOLLIN);
  }
  if (connection.turn != Turn::kAfterOthers || connection.handshaking()) begin_watching(connection);
}

void EpollServer::begin_watching(Connection& connection) {
  connection.watched = watch(EPOLL_CTL_ADD, connection.socket(), &connection);
  if (!connection.watched) remove(connection);
}

void EpollServer::remove(Connection& connection) {
  // Closing alone would leave it in the set while a child process, between fork and exec, holds a copy.
  if (connection.watched) watch(EPOLL_CTL_DEL, connection.socket(), nullptr);
  memory_.change(connection.charged, 0);
  stop_awaiting(connection);
  connections_.back()->index = connection.index;
  std::swap(connections_[connection.index], connections_.back());
  connections_.pop_back();
  --connections_in_process;
  --service_.stats.connections;
}

// Time is counted in sweeps, so a pause of this process makes no client look slow.
void EpollServer::sweep() {
  const ServerLimits& limits = service_.options.limits;
  const Duration shortest = std::min(
      {limits.head_time, limits.body_silence, limits.answer_time, limits.send_silence, limits.idle_time});
  const Duration period = std::min<Duration>(shortest / 4, 1s);
  service_.crowded = !service_.options.use_reserve && descriptor_use() >= kCrowded;
  service_.has_many = connections_.size() > limits.many_connections;
  for (std::size_t i = connections_.size(); i-- > 0;) {
    Connection& connection = *connections_[i];
    const bool was_at_rest = connection.is_at_rest();
    const bool stays =
        connection.age(period) && ((was_at_rest && connection.is_at_rest()) || charge(connection));
    if (!stays) {
      remove(connection);
    } else if (service_.crowded && !connection.unproven_hook.is_linked() && connection.is_unproven()) {
      await_request(connection);
    }
  }
  memory_.publish();
  if (memory_.excess() > 0) shed();
  size_listen_queue();
  if (service_.options.tls && service_.options.is_public && !service_.offloads(Workers::Lane::kHandshakes))
    restock_key_shares(loop_.now(), !has_ready() && !is_connecting() && !may_accept_);
  if (may_accept_) serve_soon();
  sweep_timer_ = loop_.after(period, [this] { sweep(); });
}

Result<std::unique_ptr<Server>> Server::listen(Loop& loop, http::Handler& handler, ServerOptions options) {
  const int epoll = epoll_create1(EPOLL_CLOEXEC);
  if (epoll < 0) return fail("cannot start a server: {}", std::generic_category().message(errno));
  std::unique_ptr<Server> server = std::make_unique<EpollServer>(loop, handler, std::move(options), epoll);
  if (const Result<> opened = server->reopen_port(); !opened) return fail(opened.error());
  return server;
}

}  // namespace tidewave::net
