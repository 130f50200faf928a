// The steps of a server's connection that run on its loop's workers, and what they hand back.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <variant>

#include "net/http/protocol.h"
#include "net/io/stream.h"
#include "net/io/workers.h"

namespace tidewave::net {

struct OffloadedInput {
  Buffer data;        // What no protocol has taken.
  bool more = false;  // As in Stream::Received.
  bool ended = false;
};

struct OffloadedOutput {
  SendQueue left;
  std::size_t offered = 0;
  Stream::Sent sent = Stream::Sent::kAll;
  bool has_moved = false;  // The socket took something.
};

// From the start of a step until its outcome is taken, the stream is the step's. The socket may still be
// asked for its counters. Destroy this before either, and before the protocol.
class Offload {
 public:
  using Input = OffloadedInput;
  using Output = OffloadedOutput;
  using Outcome = std::variant<Input, Output>;

  // `on_ready` is called on the loop when a step has ended.
  Offload(Service& service, const Socket& socket, std::function<void()> on_ready)
      : service_(service), socket_(socket), on_ready_(std::move(on_ready)) {}

  // Where the stream must count its handshake. That reaches the server's counts with the outcome.
  ServerStats& stats() { return stats_; }
  bool is_busy() const { return job_ != nullptr; }
  // The stream's, from before the step.
  std::size_t unsent() const { return unsent_; }
  Footprint footprint() const { return footprint_; }
  // The protocol's from before the step, if that is receiving its body.
  const std::optional<Footprint>& protocols_footprint() const { return protocols_footprint_; }
  // `socket` is the kernel's view during a step, and `unsent` the connection's. Counts no byte in both.
  std::uint64_t backlog(const http::SocketCounters& socket, std::size_t unsent) const;

  // Reads what the client has sent of its handshake, and answers it.
  void shake_hands(Stream& stream, bool has_begun);
  // Gives the protocol `held`, and then what the socket has.
  void receive_body(Stream& stream, Protocol& protocol, Buffer held, bool is_urgent);
  void send(Stream& stream, SendQueue part, bool is_urgent);
  // No value until the step has ended.
  std::optional<Outcome> take_outcome();

 private:
  void start(const Stream& stream, Workers::Lane lane, bool at_front, std::function<void()> work);

  Service& service_;
  const Socket& socket_;
  std::function<void()> on_ready_;
  ServerStats stats_;
  std::size_t unsent_ = 0;
  Footprint footprint_;
  std::optional<Footprint> protocols_footprint_;
  std::size_t sending_ = 0;                    // Bytes, with the stream's own.
  std::atomic<std::uint64_t> sending_to_ = 0;  // Where those end in the socket's count, once it has begun.
  Outcome outcome_;
  bool is_ready_ = false;
  Handle job_;
};

}  // namespace tidewave::net
