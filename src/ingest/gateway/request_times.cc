#include "ingest/gateway/request_times.h"

#include <algorithm>
#include <array>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// A request that is later than this has met trouble, which may delay the close too.
constexpr Duration kOverdue = 1s;
// A delayed acknowledgement and a round trip.
constexpr Duration kCloseTime = 250ms;

struct Connection : http::ConnectionState {
  Instant opened;
  Instant alive;  // The client was, at least until then.
  Instant last;   // When its last request came.
  Instant answered = Instant::min();
  Duration usual_pause = 2s;
  Instant troubled_until;
};

bool has_closed(const http::SocketCounters& socket) {
  return socket.peer_closed || socket.is_closed;
}

}  // namespace

bool came_via_proxy(const http::Request& request) {
  constexpr std::array kMarks{
      "Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"};
  // Unless it is told otherwise, nginx adds no header, but speaks HTTP/1.0.
  return request.via_proxy || request.is_http10 ||
         std::ranges::any_of(kMarks, [&](const char* name) { return !request.header(name).empty(); });
}

LocalTimes times_of(const http::Request& request, const http::Responder& responder, Instant now) {
  const http::SocketCounters socket = responder.socket_counters();
  // A tick must not reorder requests that were read at once.
  const auto ago = [&](Duration age) {
    return now - (age > kTick ? age - kTick : std::min(age, Duration()));
  };
  const Instant done = ago(socket.input_age);
  if (came_via_proxy(request)) return {done, done, done, done};
  auto& state = responder.connection_state();
  if (!state) {
    // Nothing has been sent on it since it opened, or since a handshake that the client then went on from.
    auto connection = std::make_unique<Connection>();
    const Instant opened = connection->opened = connection->alive = std::min(ago(socket.output_age), done);
    connection->last = done;
    state = std::move(connection);
    return {opened, opened, opened, done};
  }
  auto& connection = static_cast<Connection&>(*state);
  const Duration pause = done - std::exchange(connection.last, done);
  if (pause > connection.usual_pause + kOverdue) connection.troubled_until = done + kCloseTime;
  if (pause > kOverdue) connection.usual_pause = pause;
  // The kernel of a client that has died still delivers what it had written.
  if (has_closed(socket)) return {connection.opened, connection.alive, done, done};
  const Instant until = std::max(connection.troubled_until,
                                 std::min(now, done + kTick) + std::min(2 * socket.round_trip, kCloseTime));
  if (now < until)
    return {connection.opened, connection.alive, done, done, until, until == connection.troubled_until};
  connection.alive = done;
  return {connection.opened, done, done, done};
}

void note_answer(const http::Responder& responder, Instant now) {
  if (const auto& state = responder.connection_state()) static_cast<Connection&>(*state).answered = now;
}

Instant readable_since(const LocalTimes& times, const http::Responder& responder) {
  const auto& state = responder.connection_state();
  return state ? std::max(times.done, static_cast<Connection&>(*state).answered) : times.done;
}

void end_doubt(LocalTimes& times, const http::Responder& responder) {
  if (!std::exchange(times.in_doubt_until, {}) || has_closed(responder.socket_counters())) return;
  times.sent = times.done;
  if (const auto& state = responder.connection_state()) {
    Instant& alive = static_cast<Connection&>(*state).alive;
    alive = std::max(alive, times.done);
  }
}

}  // namespace tidewave::ingest
