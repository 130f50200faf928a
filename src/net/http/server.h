// The HTTP server of every role: one listening address on one loop.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/fleet.h"
#include "base/http.h"
#include "base/result.h"
#include "net/io/loop.h"

namespace tidewave::net {

class TlsServer;
namespace direct {
class Transport;
}  // namespace direct

struct ServerLimits {
  std::size_t head_size = 16 << 10;  // The request line and all headers.
  std::size_t header_count = 100;
  std::size_t body_size = 64 << 10;  // Raise it on a port that takes uploads.
  std::size_t streams = 100;         // Open requests on one HTTP/2 connection.
  // For all the requests of one connection, beside the room that `body_size` needs.
  std::size_t request_memory = 512 << 10;
  // What the kernel may hold unsent for a client that has not shown itself a quick reader. Zero: no limit.
  std::size_t unsent_in_kernel = 0;

  Duration head_time = 10s;     // For a TLS handshake, and for a whole head.
  Duration body_silence = 60s;  // Between two pieces of a body.
  Duration answer_time = 120s;  // For the handler.
  Duration send_silence = 30s;  // For the client to take any of its reply.
  Duration idle_time = 75s;     // Between requests.
  Duration proxy_idle_time{};   // Likewise for a trusted proxy, unless zero.
  // While a loop has more connections than this, idle ones are kept for only a few seconds.
  std::size_t many_connections = SIZE_MAX;
  Duration newcomer_wait = 1s;  // For spare time. Then a plain request takes its turn like any other.
  // While the oldest handshake has waited for longer than this, the newest goes first.
  Duration handshake_wait = 1s;
  // While most new connections are playing viewers', the oldest goes first that can be playing within this.
  // It leaves 0.7 s of their patience for delays that the server cannot see.
  Duration guest_wait = 1300ms;
  // Once requests have queued for so long without a break, new connections get a small share of the time.
  Duration backlog_time = 300ms;
};

// One answered request. The target may hold a session token or a key.
struct Access {
  IpAddress client;
  http::Method method = http::Method::kGet;
  std::string_view target;
  int status = 0;
  std::size_t body_size = 0;
  Duration wait{};        // From the whole request to the handler's answer.
  std::string_view note;  // The handler's.
};

// The reason that `on_refusal` gets for a request whose sender left.
inline constexpr const char* kCutShort = "the request ended before its body did";

struct ServerOptions {
  Address address;  // Port 0 takes a free one.
  // Lets the servers of several loops listen on the same port. The kernel spreads connections over them.
  bool share_port = false;
  std::size_t loops = 1;  // How many listen on it.
  // Accepts connections even when the other servers have used up their descriptors. For an admin port.
  // It holds only a few, and closes the oldest that has asked nothing to make room.
  bool use_reserve = false;
  // Anybody can reach it. A client is a stranger until the handler favours its connection.
  // Strangers get little beyond spare time. Its port stays open through a restart: see kept_listeners.h.
  bool is_public = false;
  bool screens_uploads = false;  // For a credential, so that one whose upload is taken is no stranger either.
  // While requests wait, it gets as much of the loop as all else does. For one whose requests make that work.
  bool takes_half_the_loop = false;
  std::shared_ptr<const TlsServer> tls;  // Plain HTTP without it.
  // The loop's own. It takes a viewer's connection over from the kernel at its first large reply.
  std::shared_ptr<direct::Transport> direct;
  std::optional<int> filter;  // Of its connections: see socket_filter.h.
  ServerLimits limits;
  NetworkSet trusted_proxies;      // Whose X-Forwarded-For is believed.
  NetworkSet proxy_protocol_from;  // Whose connections must begin with a PROXY header.
  std::string error_headers;       // Whole lines, added to the refusals that the server makes by itself.
  // Whether a connection that begins by asking for this path is a newcomer's. Newcomers get the time that the
  // others leave over. With TLS the path is hidden, and whoever has no session ticket counts as one.
  std::function<bool(std::string_view path)> is_newcomer;
  // Whether a connection is served before the others, by the path of its last request or, without TLS, its
  // first.
  std::function<bool(std::string_view path)> is_urgent;
  std::function<void(const Access&)> on_access;
  // Told of each request that the server refuses by itself, or that ends before its body does (status 400).
  std::function<void(int status, std::string_view reason)> on_refusal;
  // Told of each HTTP/1.1 upload that passed the handler's screen, and will not reach the handler.
  std::function<void(std::string_view target)> on_cut;
  // Asked about each new connection, by its descriptor. One that it turns down is closed unread.
  std::function<bool(int descriptor)> admits;
};

// All but the first two only grow.
struct ServerStats {
  std::uint64_t connections = 0;
  std::uint64_t direct_connections = 0;
  std::uint64_t accepted = 0;
  std::uint64_t requests = 0;
  std::uint64_t bytes_sent = 0;  // Given to the kernel, before encryption.
  std::uint64_t refused = 0;     // Malformed, oversized or cut requests.
  std::uint64_t timeouts = 0;
  std::uint64_t handshakes = 0;
  std::uint64_t handshakes_resumed = 0;
  std::uint64_t handshakes_failed = 0;
  Duration connecting{};  // Spent on accepting, on handshakes, and on newcomers' first requests.
};

// What becomes of requests that the handler still holds.
enum class Unanswered : std::uint8_t { kFinish, kDrop };

// Belongs to its loop's thread, but may be made before the loop runs and destroyed after it has stopped.
// Destroying it closes its connections. Do not do that from inside its handler.
// An error reply with "Connection: close" ends its connection.
class Server {
 public:
  static Result<std::unique_ptr<Server>> listen(Loop& loop, http::Handler& handler, ServerOptions options);
  virtual ~Server() = default;

  virtual std::uint16_t port() const = 0;
  virtual const ServerStats& stats() const = 0;
  // Counts the connections that wait for their turn.
  virtual std::size_t count_ready() const = 0;
  // And those that wait for a step of their handshake, or as newcomers.
  virtual std::size_t count_connecting() const = 0;
  // When the oldest HTTP/1.1 request began whose body the handler has let in, and is still arriving.
  virtual std::optional<Instant> oldest_upload() const = 0;
  // Whether a stopping process should wait for any connection: not for one whose client has stopped reading.
  virtual bool is_worth_awaiting() const = 0;

  // Leaves its connections as they are.
  virtual void stop_listening() = 0;
  // Stops listening and closes idle connections. A reply that is being sent is always finished. On a public
  // port, a new connection gets a moment for its first request.
  virtual void close_port(Unanswered unanswered) = 0;
  // Does nothing if the port is open.
  virtual Result<> reopen_port() = 0;
};

// How many connections this process's servers hold, as a share of what its descriptor limit allows them. A
// quarter of the limit, 1,000 at most, is kept for files and outgoing calls. From 0.9 quiet connections are
// closed early, and at 1 new ones wait in the kernel. Safe on any thread.
double descriptor_use();
double connections_allowed();

}  // namespace tidewave::net
