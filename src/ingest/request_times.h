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
};

// Call for every request of a connection, before it is answered.
LocalTimes times_of(const http::Request& request, const http::Responder& responder, Instant now);

}  // namespace tidewave::ingest
