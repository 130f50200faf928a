// Follows one reply on its way to a viewer.
//
// A connection can only say how much of all its replies is unacknowledged. So its note counts the bytes that
// it has been given, and those that came after this reply are taken off.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/http.h"

namespace tidewave::edge {

class Delivery {
 public:
  // Call just before sending any reply.
  static void count(const http::Responder& responder, const http::Response& response) {
    responder.connection_note() += size_of(response);
  }
  // Says whether this is not the connection's first segment.
  static bool note_segment(const http::Responder& responder) {
    std::uint64_t& note = responder.connection_note();
    return (std::exchange(note, note | kHadSegment) & kHadSegment) != 0;
  }

  // Make it after note_segment() and before count().
  Delivery(const http::Responder& responder, const http::Response& response)
      : responder_(responder), left_(size_of(response)), end_(responder.connection_note() + left_) {}

  const http::Responder& connection() const { return responder_; }
  // Bytes not yet acknowledged, as of the last advance(). Zero also if the viewer has gone.
  std::size_t left() const { return left_; }

  // Gives the bytes acknowledged since the last call. Costs a system call.
  std::size_t advance() {
    const std::size_t all = responder_.undelivered();
    const std::size_t later = responder_.connection_note() - end_;
    const std::size_t left = std::min(left_, all - std::min(all, later));
    return std::exchange(left_, left) - left;
  }

 private:
  static constexpr std::uint64_t kHadSegment = std::uint64_t{1} << 63;
  static constexpr std::size_t kFraming = 128;  // At least what a server adds.

  static std::size_t size_of(const http::Response& response) {
    return kFraming + response.headers.size() + response.body.size();
  }

  http::Responder responder_;
  std::size_t left_;
  std::uint64_t end_;
};

}  // namespace tidewave::edge
