// How a server connection's bytes cross its socket: as they are, or through TLS.
#pragma once

#include <memory>
#include <string_view>

#include "net/http/server.h"
#include "net/io/buffers.h"
#include "net/io/memory_budget.h"
#include "net/io/socket.h"

namespace tidewave::net {

// The most that one receive() takes from the socket.
constexpr std::size_t kReadSize = 64 << 10;

class RecordLayer;

class Stream {
 public:
  struct Received {
    std::string_view data;  // In a buffer of the thread's, valid until any stream's next receive().
    bool more = false;      // The socket may have more at once.
    bool ended = false;
  };
  enum class Sent : std::uint8_t { kAll, kBlocked, kBroken };

  virtual ~Stream() = default;

  virtual Received receive(const Socket& socket) = 0;
  // Sends until `queue` is empty or the socket is full.
  virtual Sent send(const Socket& socket, SendQueue& queue) = 0;
  // Tells the client that nothing follows: close_notify under TLS, and otherwise nothing.
  virtual void say_goodbye(const Socket& /*socket*/) {}
  virtual void close_output(const Socket& socket) { socket.close_output(); }
  // The connection is to end with a reset.
  virtual void discard_on_close(const Socket& socket) { socket.discard_on_close(); }
  // Whether closing now would lose replies that it has taken. If so, it becomes writable when that ends.
  virtual bool must_stay_open() { return false; }
  virtual std::size_t undelivered(const Socket& socket) const { return socket.undelivered(); }
  // Once the connection has ended, as by a reset: how much of what it took did not arrive.
  virtual std::optional<std::size_t> lost(const Socket& socket) const {
    return socket.has_ended() ? std::optional(socket.lost()) : std::nullopt;
  }
  virtual http::SocketCounters counters(const Socket& socket) const { return socket.counters(); }

  // Bytes taken from the queue, or the stream's own, that the socket has not taken yet.
  virtual std::size_t unsent() const { return 0; }
  virtual Footprint footprint() const { return {}; }
  virtual bool handshaking() const { return false; }
  virtual bool chose_http2() const { return false; }

  // For the direct transport, which takes the socket's place.
  struct Decoded {
    std::string_view data;    // As that of Received.
    std::string_view answer;  // Records of TLS's own, to be sent. Valid as long.
    bool ended = false;
    bool failed = false;  // Nothing may be sent after `answer`.
  };
  // What seals its output: null if that is plain, and no value if it cannot be taken over.
  virtual std::optional<RecordLayer*> record_layer() { return std::nullopt; }
  virtual Decoded decode(std::string_view /*input*/) { return {.ended = true, .failed = true}; }
};

std::unique_ptr<Stream> make_plain_stream();
// Counts its handshake in `stats`.
std::unique_ptr<Stream> make_tls_stream(const TlsServer& tls, ServerStats& stats);

}  // namespace tidewave::net
