#include "ingest/gateway/request_times.h"

#include <algorithm>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

struct Connection : http::ConnectionState {
  Instant answered = Instant::min();
};

}  // namespace

LocalTimes times_of(const http::Responder& responder, Instant now) {
  const http::SocketCounters socket = responder.socket_counters();
  // A tick must not reorder requests that were read at once.
  const auto ago = [&](Duration age) {
    return now - (age > kTick ? age - kTick : std::min(age, Duration()));
  };
  const Instant done = ago(socket.input_age);
  auto& state = responder.connection_state();
  if (state) return {done, done};
  // Nothing has been sent on it since it opened, or since a handshake that the client then went on from.
  state = std::make_unique<Connection>();
  return {std::min(ago(socket.output_age), done), done};
}

void note_answer(const http::Responder& responder, Instant now) {
  if (const auto& state = responder.connection_state()) static_cast<Connection&>(*state).answered = now;
}

Instant readable_since(const LocalTimes& times, const http::Responder& responder) {
  const auto& state = responder.connection_state();
  return state ? std::max(times.done, static_cast<Connection&>(*state).answered) : times.done;
}

}  // namespace tidewave::ingest
