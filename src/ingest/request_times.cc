#include "ingest/request_times.h"

#include <algorithm>

namespace tidewave::ingest {
namespace {

// The kernel counts in ticks of up to this, which must not reorder requests that were read at once.
constexpr Duration kTick = 10ms;

struct Connection : http::ConnectionState {
  Instant opened;
  Instant alive;  // The client was, at least until then.
};

}  // namespace

LocalTimes times_of(const http::Request& request, const http::Responder& responder, Instant now) {
  const http::SocketCounters socket = responder.socket_counters();
  const auto ago = [&](Duration age) {
    return now - (age > kTick ? age - kTick : std::min(age, Duration()));
  };
  const Instant done = ago(socket.input_age);
  if (request.via_proxy) return {done, done, done, done};
  auto& state = responder.connection_state();
  if (!state) {
    // Nothing has been sent on it since it opened, or since a handshake that the client then went on from.
    auto connection = std::make_unique<Connection>();
    const Instant opened = connection->opened = connection->alive = std::min(ago(socket.output_age), done);
    state = std::move(connection);
    return {opened, opened, opened, done};
  }
  // The kernel of a client that has died still delivers what it had written.
  auto& connection = static_cast<Connection&>(*state);
  if (!socket.peer_closed && !socket.is_closed) connection.alive = done;
  return {connection.opened, connection.alive, done, done};
}

}  // namespace tidewave::ingest
