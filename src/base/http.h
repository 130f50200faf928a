// What an HTTP exchange means, apart from its framing. HTTP/1.1, HTTP/2 and the simulator all deliver these.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/caller.h"
#include "base/ip.h"
#include "base/result.h"
#include "base/time.h"

namespace tidewave::http {

enum class Method : std::uint8_t {
  kGet,
  kHead,
  kPut,
  kPost,
  kDelete,
  kOptions,
  kMkcol,
  kPropfind,
  kPatch,
  kOther
};

std::string_view to_string(Method method);

struct Header {
  std::string_view name;
  std::string_view value;
};

// Sees a request's body while it arrives. It is destroyed once the request has been handled, or was cut
// short.
class BodyWatcher {
 public:
  virtual ~BodyWatcher() = default;
  // Its last bytes may come only with the request.
  virtual void on_body(std::string_view so_far) = 0;
};

// The views are valid only during the call that receives the request.
struct Request {
  Method method = Method::kGet;
  std::string_view target;  // Path and query, as sent.
  std::span<const Header> headers;
  Bytes body;
  const Caller* caller = nullptr;  // The listed node that sent it. Null for anybody else.
  IpAddress client;                // Behind a trusted balancer or proxy, the address that it reports.
  bool secure = false;             // It came over TLS.
  // A balancer or proxy says that it ended TLS. Any client can say so too, and is then sent to HTTPS URLs.
  bool secure_at_proxy = false;
  bool via_proxy = false;  // The connection is a trusted HTTP proxy's, and may carry many clients' requests.
  bool is_http10 = false;
  BodyWatcher* watcher = nullptr;  // What Handler::watch_body() gave for it.

  bool is_from(Role role) const { return caller != nullptr && caller->role == role; }
  std::string_view path() const { return target.substr(0, target.find('?')); }
  // The value of a header, or empty. Names are compared ignoring case.
  std::string_view header(std::string_view name) const;
  // The value of a query parameter, not percent-decoded.
  std::optional<std::string_view> query(std::string_view name) const;
  // The same, percent-decoded, or empty if it is malformed. A "+" stays one.
  std::optional<std::string> decoded_query(std::string_view name) const;
};

// The server adds the status line, Date and Content-Length, and leaves the body out for HEAD.
struct Response {
  int status = 200;
  Bytes headers;  // Whole lines, "Name: value\r\n" each, so that they can be written once and shared.
  Bytes body;
  Bytes log_note;             // Not sent: given to the server's access log.
  std::uint64_t receipt = 0;  // Not sent. Unless it is zero, Handler::on_cut_short() may be given it.

  // The value of a header, or empty. Names are compared ignoring case.
  std::string_view header(std::string_view name) const;
};

// A plain-text reply of one line. `headers` are further whole lines.
Response text_response(int status, std::string_view message, std::string_view headers = {});

// The body of a 200, or else an error that gives the status and the peer's reason.
Result<Bytes> body_of(const Result<Response>& response);

// Whatever a handler remembers of one connection.
class ConnectionState {
 public:
  virtual ~ConnectionState() = default;
};

// The kernel's view of a connection. The totals are since it opened.
struct SocketCounters {
  bool is_closed = false;
  std::uint64_t acknowledged = 0;   // Bytes.
  std::uint64_t backlog = 0;        // Unacknowledged bytes, in the process or the kernel.
  Duration sending{};               // Time with unacknowledged bytes in the kernel.
  Duration held_by_receiver{};      // The part of that in which the client's window was full.
  Duration input_age{};             // Since the client's last bytes reached this machine.
  Duration output_age{};            // Since bytes were last sent to it, or else since it connected.
  std::uint32_t retransmitted = 0;  // Bytes. Wraps around.
  bool peer_closed = false;
  Duration round_trip{};  // The shortest so far.
};

// Where replies go: a connection, or the simulator's stand-in for one.
class ReplySink {
 public:
  virtual ~ReplySink() = default;
  virtual void reply(std::uint64_t ticket, Response response) = 0;
  virtual bool wants(std::uint64_t ticket) const = 0;
  virtual bool is_stream(std::uint64_t /*ticket*/) const { return false; }
  virtual void push(std::uint64_t ticket, Bytes message) { reply(ticket, {.body = std::move(message)}); }
  // Owns `state` until the request is answered or abandoned, or gives false. See parked.h.
  virtual bool keep(std::uint64_t /*ticket*/, const std::shared_ptr<void>& /*state*/) { return false; }
  // Costs a system call.
  virtual SocketCounters socket_counters() const { return {}; }
  // Lets one reply send only this many more bytes, until the next call. No value lifts the limit.
  virtual void limit_output(std::uint64_t /*ticket*/, std::optional<std::size_t> /*bytes*/) {}
  // Sends again what this machine's own queue had no room for. TCP tries only twice a second.
  virtual void retry_output() {}

  std::unique_ptr<ConnectionState> state;
  bool favoured = false;  // Closed last under memory pressure, as long as it reads its replies.
  bool surplus = false;   // Its client has many others, so it is closed when descriptors run short.
};

// The right to answer one request, at once or later, on the loop that received it.
class Responder {
 public:
  Responder(std::shared_ptr<ReplySink> sink, std::uint64_t ticket)
      : sink_(std::move(sink)), ticket_(ticket) {}

  // Call once. Does nothing if the client has gone.
  void send(Response response) const { sink_->reply(ticket_, std::move(response)); }
  // Whether the request offers a stream (see Call). Each further message from the caller then comes as the
  // same request with a new body, and has the same connection_state().
  bool is_stream() const { return sink_->is_stream(ticket_); }
  // Sends a message on the stream, which send() ends. Without a stream, the message is the whole reply. It
  // never blocks, so the handler must bound what the caller has not acknowledged.
  void push(Bytes message) const { sink_->push(ticket_, std::move(message)); }
  bool client_gone() const { return !sink_->wants(ticket_); }
  bool keep(const std::shared_ptr<void>& state) const { return sink_->keep(ticket_, state); }
  void limit_output(std::optional<std::size_t> bytes) const { sink_->limit_output(ticket_, bytes); }
  void retry_output() const { sink_->retry_output(); }
  SocketCounters socket_counters() const { return sink_->socket_counters(); }
  std::unique_ptr<ConnectionState>& connection_state() const { return sink_->state; }
  void favour_connection() const { sink_->favoured = true; }
  void mark_connection_surplus() const { sink_->surplus = true; }

 private:
  std::shared_ptr<ReplySink> sink_;
  std::uint64_t ticket_;
};

// Requests of one HTTP/1.1 connection arrive in order, each after the last was answered. One that was sent
// whole is delivered even if the client has since closed or reset the connection.
class Handler {
 public:
  virtual ~Handler() = default;

  // Sees the head of a request that has a body, before the body is read. A reply refuses the request.
  virtual std::optional<Response> screen(const Request& /*head*/) { return std::nullopt; }
  // May lower the port's limit for a request that has passed.
  virtual std::size_t largest_body(const Request& /*head*/) const { return SIZE_MAX; }
  // May watch the body of an HTTP/1.1 request that has passed, and is chunked.
  virtual std::unique_ptr<BodyWatcher> watch_body(const Request& /*head*/) { return nullptr; }
  virtual void handle(const Request& request, Responder responder) = 0;
  // A connection that was given a state has closed.
  virtual void on_closed(ConnectionState& /*state*/) {}
  // So many bytes of the body of a reply with that receipt will never be handed to the network.
  virtual void on_cut_short(std::uint64_t /*receipt*/, std::size_t /*unsent*/) {}
};

}  // namespace tidewave::http
