// Finds out when a request was sent. The kernel knows that even if this process was frozen meanwhile.
#pragma once

#include "base/http.h"

namespace tidewave::ingest {

// As Times, by this origin's own clock.
struct LocalTimes {
  Instant sent;
  Instant done;
};

// Call for every request of a connection, before it is answered.
LocalTimes times_of(const http::Responder& responder, Instant now);
// Call as a request is answered.
void note_answer(const http::Responder& responder, Instant now);
// Since when the origin could have read the request: it had come, and the one before it had been answered.
Instant readable_since(const LocalTimes& times, const http::Responder& responder);

}  // namespace tidewave::ingest
