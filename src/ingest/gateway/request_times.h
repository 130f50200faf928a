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
  // A request on a connection that was kept open may be a dead client's, which its kernel has sent again. The
  // close then follows a round trip later. If it has not come by this time, `sent` is `done`.
  std::optional<Instant> in_doubt_until;
  bool is_overdue = false;  // So that time is far longer than a round trip.
};

// Whether the connection is an HTTP proxy's, whose times say nothing of the sender. Anybody may say so, as
// that only makes ingest more careful.
bool came_via_proxy(const http::Request& request);

// Call for every request of a connection, before it is answered.
LocalTimes times_of(const http::Request& request, const http::Responder& responder, Instant now);
// Call as a request is answered.
void note_answer(const http::Responder& responder, Instant now);
// Since when the origin could have read the request: it had come, and the one before it had been answered.
Instant readable_since(const LocalTimes& times, const http::Responder& responder);
// Call at `in_doubt_until`.
void end_doubt(LocalTimes& times, const http::Responder& responder);

}  // namespace tidewave::ingest
