// What overload control remembers of one viewer's connection.
#pragma once

#include "base/http.h"
#include "overload/admission/session_table.h"

namespace tidewave::overload {

struct Connection final : http::ConnectionState {
  static Connection& of(const http::Responder& responder) {
    std::unique_ptr<http::ConnectionState>& state = responder.connection_state();
    if (!state) state = std::make_unique<Connection>();
    return static_cast<Connection&>(*state);
  }

  SessionId session = 0;
  SessionId first_session = 0;
  Instant session_since;
  Subscriber subscriber = 0;  // These two are of its last segment.
  Duration segment{};
  SessionId booked = 0;  // By its last master, until it carries a segment.
  bool is_closed = false;
  bool is_shared = false;       // It has carried more than one session, as a proxy's does.
  bool is_alone = false;        // One player has kept it to itself from one segment to a later one.
  bool awaits_playing = false;  // It has carried a master, and no segment since.

  // Its last few segments: how many, and the socket's counters before them.
  double segments = 0;
  double acknowledged_before = 0;
  Duration sending_before{};
};

}  // namespace tidewave::overload
