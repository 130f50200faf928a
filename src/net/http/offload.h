// The steps of a server's connection that run on its loop's workers, and what they hand back.
#pragma once

#include <functional>
#include <optional>

#include "net/http/protocol.h"
#include "net/io/stream.h"
#include "net/io/workers.h"

namespace tidewave::net {

// From the start of a step until its outcome is taken, the stream is the step's. The socket may still be
// asked for its counters. Destroy this before either.
class Offload {
 public:
  struct Input {
    Buffer data;
    bool more = false;  // As in Stream::Received.
    bool ended = false;
  };

  // `on_ready` is called on the loop when a step has ended.
  Offload(Service& service, const Socket& socket, std::function<void()> on_ready)
      : service_(service), socket_(socket), on_ready_(std::move(on_ready)) {}

  // Where the stream must count its handshake. That reaches the server's counts with the outcome.
  ServerStats& stats() { return stats_; }
  bool is_busy() const { return job_ != nullptr; }
  // The stream's, from before the step.
  std::size_t unsent() const { return unsent_; }
  Footprint footprint() const { return footprint_; }

  // Reads what the client has sent of its handshake, and answers it.
  void shake_hands(Stream& stream, bool has_begun);
  // No value unless a step that reads has ended.
  std::optional<Input> take_input();

 private:
  void start(Stream& stream, Workers::Lane lane, bool at_front, std::function<void()> work);

  Service& service_;
  const Socket& socket_;
  std::function<void()> on_ready_;
  ServerStats stats_;
  std::size_t unsent_ = 0;
  Footprint footprint_;
  std::optional<Input> input_;
  bool is_ready_ = false;
  Handle job_;
};

}  // namespace tidewave::net
