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

// How long this audience's quicker and slower deliveries take when the link is not full.
struct UsualDelivery {
  Duration quick{};
  Duration slow{};
};

class Delivery {
 public:
  enum class Stage : std::uint8_t { kStarting, kPlaying, kFailingOver };

  // Call just before sending any reply.
  static void count(const http::Responder& responder, const http::Response& response) {
    responder.connection_note() += size_of(response);
  }
  // Call when a session begins on the connection.
  static void note_join(const http::Responder& responder) { responder.connection_note() |= kJoined; }
  // Says what the viewer is doing, going by what its connection has carried before this segment.
  static Stage note_segment(const http::Responder& responder) {
    const std::uint64_t before = responder.connection_note();
    responder.connection_note() |= kHadSegment;
    if ((before & kHadSegment) != 0) return Stage::kPlaying;
    return (before & kJoined) != 0 ? Stage::kStarting : Stage::kFailingOver;
  }

  // Make it before count().
  Delivery(const http::Responder& responder, const http::Response& response)
      : responder_(responder), size_(size_of(response)), left_(size_), end_(bytes_given(responder) + left_) {}

  const http::Responder& connection() const { return responder_; }
  std::size_t size() const { return size_; }
  // Bytes not yet acknowledged, as of the last advance(). Zero also if the viewer has gone.
  std::size_t left() const { return left_; }

  // Gives the bytes acknowledged since the last call. Costs a system call.
  std::size_t advance() {
    const std::size_t all = responder_.undelivered();
    const std::size_t later = bytes_given(responder_) - end_;
    const std::size_t left = std::min(left_, all - std::min(all, later));
    return std::exchange(left_, left) - left;
  }

 private:
  static constexpr std::uint64_t kHadSegment = std::uint64_t{1} << 63;
  static constexpr std::uint64_t kJoined = std::uint64_t{1} << 62;
  static constexpr std::size_t kFraming = 128;  // At least what a server adds.

  static std::uint64_t bytes_given(const http::Responder& responder) {
    return responder.connection_note() & (kJoined - 1);
  }
  static std::size_t size_of(const http::Response& response) {
    return kFraming + response.headers.size() + response.body.size();
  }

  http::Responder responder_;
  std::size_t size_;
  std::size_t left_;
  std::uint64_t end_;
};

}  // namespace tidewave::edge
