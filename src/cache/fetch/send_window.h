// Bounds the bytes that a shield has sent to all caches together, and that they have yet to acknowledge.
//
// Each cache has a window of its own (fill_window.h), but a new segment brings them all at once, and on a
// link that has just become narrow their first pieces alone are seconds of queue. So together they get no
// more than one has asked for, plus what the link has just delivered. No request waits: its piece is
// shortened, and the cache asks for the rest in its own order of priority. Reads no clock.
#pragma once

#include <deque>

#include "base/http.h"

namespace tidewave::cache {

class SendWindow {
 public:
  static constexpr std::size_t kLeastPiece = 1 << 10;

  // How many of the `wanted` bytes to send to `responder`, which the caller must then do.
  std::size_t admit(const http::Responder& responder, std::size_t wanted, Instant now);

 private:
  struct Piece {
    http::Responder responder;
    std::size_t size = 0;
    std::uint64_t end = 0;  // In its connection's bytes.
    Instant sent;
  };

  void look_for_deliveries(Instant now);

  std::deque<Piece> in_flight_;
  std::deque<std::pair<Instant, std::size_t>> delivered_;  // By when they were sent.
  std::size_t delivered_bytes_ = 0;
};

}  // namespace tidewave::cache
