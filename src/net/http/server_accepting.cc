// Accepts connections while the process has descriptors for them, and makes room for those that wait.
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>

#include "net/http/epoll_server.h"

namespace tidewave::net {
namespace {

// Enough for a handshake and a first request on a bad link.
constexpr Duration kTimeToAsk = 2s;

rlim_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

rlim_t reserve_of(rlim_t limit) {
  return std::min<rlim_t>(limit / 4, 1000);
}

// For one server that may use the reserve.
std::size_t most_connections_with_reserve() {
  const rlim_t limit = descriptor_limit();
  return std::clamp<rlim_t>(descriptor_use() < 1 ? (limit - reserve_of(limit)) / 16 : reserve_of(limit) / 8,
                            4, 1024);
}

}  // namespace

void EpollServer::await_request(Connection& connection) {
  stop_awaiting(connection);
  connection.awaited_since = loop_.now();
  unproven_.push_back(connection);
  if (service_.options.use_reserve) crowding_.add(connection);
}

void EpollServer::stop_awaiting(Connection& connection) {
  if (!connection.unproven_hook.is_linked()) return;
  unproven_.erase(unproven_.iterator_to(connection));
  if (service_.options.use_reserve) crowding_.remove(connection);
}

// As Socket::accept().
Socket EpollServer::accept_next(IpAddress& peer) {
  errno = EAGAIN;
  for (std::size_t tried = 0; tried < listeners_.size() && errno == EAGAIN; ++tried) {
    std::ranges::rotate(listeners_, listeners_.begin() + 1);
    if (Socket socket = listeners_.front()->accept(peer); socket.is_open()) return socket;
  }
  return Socket();
}

std::size_t EpollServer::count_queued() const {
  std::size_t queued = 0;
  for (const Socket* one : listeners_) queued += one->queued();
  return queued;
}

// Says whether to go on at once. With no descriptor to spare, a later round or sweep tries again.
bool EpollServer::accept_some(Instant end) {
  const double allowed = connections_allowed();
  // Accepting those who will never be greeted would take the time for those who could be. The excess then
  // stays in the listen queue, which shortens.
  handshakes_are_overdue_ &= !handshakes_.empty();
  // With nobody to put first, it then accepts one for each that it greets, until that queue is empty.
  is_flooded_ |= handshakes_are_overdue_ && !service_.options.is_newcomer;
  if (is_flooded_ && !handshakes_.empty() && handshakes_.front().handshake_begun()) return true;
  const int most = handshakes_are_overdue_ || is_flooded_ ? 1 : kAcceptsPerRound;
  int accepted = 0;
  do {
    const double use = service_.options.use_reserve ? 0 : connections_in_process / allowed;
    service_.crowded = use >= kCrowded;
    if (service_.options.use_reserve && connections_.size() >= most_connections_with_reserve()) {
      if (accepted > 0) return true;  // Those are read first.
      if (!make_room_in_reserve()) return false;
    }
    if (!service_.options.use_reserve && !limit_unauthenticated(allowed)) return false;
    if (use >= 1) return false;
    IpAddress peer;
    Socket socket = accept_next(peer);
    if (socket.is_open()) {
      const auto& admits = service_.options.admits;
      if (!admits || admits(socket.descriptor())) add(std::move(socket), peer);
    } else if (errno != ECONNABORTED) {
      may_accept_ = errno != EAGAIN;
      is_flooded_ &= may_accept_;
      if (!may_accept_) listen_queue_.note(accepted, 0, loop_.now());
      return false;
    }
  } while (++accepted < most && loop_.now() < end);
  listen_queue_.note(accepted, count_queued(), loop_.now());
  size_listen_queue();
  return true;
}

// Closes the connection that has been awaited longest, if that is at least `time` and the fault is its own.
template <class Connections>
bool EpollServer::close_oldest(Connections&& unproven, Duration time) {
  constexpr int kMostLooks = 16;
  int looks = 0;
  for (Connection& connection : std::forward<Connections>(unproven)) {
    if (++looks > kMostLooks || loop_.now() - connection.awaited_since < time) break;
    if (connection.queue_hook.is_linked() || connection.is_offloaded()) continue;
    ++service_.stats.timeouts;
    remove(connection);
    return true;
  }
  return false;
}

// Says whether there is now room for a client that waits.
bool EpollServer::make_room_in_reserve() {
  may_accept_ = count_queued() > 0;
  if (!may_accept_) return false;
  if (close_oldest(crowding_.of_largest(), 0s)) return true;
  const auto idle = std::ranges::find_if(connections_, [](const auto& connection) {
    return connection->is_idle() && !connection->queue_hook.is_linked();
  });
  if (idle == connections_.end()) return false;
  remove(**idle);
  return true;
}

// Unproven connections get half of the descriptors. More is lent to them, for a crowd, but never
// the last tenth. Says whether another may come.
bool EpollServer::limit_unauthenticated(double allowed) {
  const double share = allowed / 2 / std::max(1.0, static_cast<double>(public_servers));
  return static_cast<double>(unproven_.size()) < share || close_oldest(unproven_, kTimeToAsk) ||
         !service_.crowded;
}

// Only on a viewers' port, where an answer makes the crowd leave.
void EpollServer::size_listen_queue() {
  const ServerOptions& options = service_.options;
  if (!options.is_public || options.screens_uploads || !listener_.is_open()) return;
  const std::optional<std::size_t> length = listen_queue_.short_length(loop_.now());
  if (std::exchange(short_queue_, length) == length) return;
  for (const Socket* one : listeners_)
    one->limit_queue(length ? std::optional((*length + listeners_.size() - 1) / listeners_.size()) : length);
}

double connections_allowed() {
  const rlim_t limit = descriptor_limit();
  return static_cast<double>(limit - reserve_of(limit));
}

double descriptor_use() {
  return EpollServer::connections_in_process / connections_allowed();
}

}  // namespace tidewave::net
