// Finds out when a request was sent. The kernel knows that even if this process was frozen meanwhile.
#pragma once

#include "base/http.h"

namespace tidewave::ingest {

// As Times, by this origin's own clock.
struct LocalTimes {
  Instant opened;
  Instant sent;
  Instant latest;
  Instant done;
  // An overdue request may be a dead client's, which its kernel has sent again. The close then follows a
  // round trip later.
  struct Doubt {
    Instant until;
    Instant sent;  // If the connection has closed by then.
  };
  std::optional<Doubt> doubt;
};

// Call for every request of a connection, before it is answered.
LocalTimes times_of(const http::Request& request, const http::Responder& responder, Instant now);
// Call at Doubt::until.
void end_doubt(LocalTimes& times, const http::Responder& responder);

}  // namespace tidewave::ingest
