// One outgoing HTTP/1.1 connection, plain or TLS, with one exchange at a time.
//
// It has no timers for deadlines: whoever gives up destroys it. It holds no buffer while idle, so a process
// can keep as many as it has descriptors. Belongs to one loop, which must outlive it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/fleet.h"
#include "base/http.h"
#include "base/ports.h"
#include "base/result.h"
#include "net/tls/tls.h"

namespace tidewave::net {

class Loop;
struct ClientOptions {
  const TlsClient* tls = nullptr;  // Must outlive the connection. None for plain HTTP.
  std::string tls_name;            // The name that the server's certificate must hold; the host if empty.
  std::string ip;                  // Where to connect; the host is looked up if empty.
  std::string source_ip;           // The local address; any if empty.
  int receive_buffer = 0;          // In bytes; the kernel's choice if 0.
  bool reset_on_close = false;     // Leaves no TIME_WAIT behind, and drops whatever is unsent.
  TlsTicket* ticket = nullptr;     // If it is empty, it gets the server's. Must outlive the connection.
  bool resume = false;             // With that ticket, which stands in for the check of the certificate.
};

// The views need to live only during send(). Host and Content-Length are added.
struct ClientRequest {
  http::Method method = http::Method::kGet;
  std::string_view target;
  std::string_view headers;  // Whole lines.
  Bytes body;
  std::size_t read_bytes_per_second = 0;  // Reads the reply no faster than this; no limit if 0.
};

struct ReplyHead {
  int status = 0;
  std::optional<std::uint64_t> content_length;
  std::string_view headers;  // Whole lines, "Name: value\r\n" each.
};

struct ClientFailure {
  enum class Kind : std::uint8_t {
    kLocal,        // This machine ran out of descriptors, ports or memory.
    kUnreachable,  // No connection was made, so nothing was delivered.
    kStale,        // A connection that had carried an exchange closed before any byte of this reply.
    kBroken,       // Anything else: a failed handshake, a cut or malformed reply.
  };
  Kind kind = Kind::kBroken;
  std::string message;
};

// Takes a reply as it streams in. Views are valid only during the call. No call comes from inside send(), and
// any call may destroy the connection. The last is on_complete or on_failure, which may send the next
// request.
class ReplyReader {
 public:
  virtual ~ReplyReader() = default;
  virtual void on_head(const ReplyHead& head) = 0;
  virtual void on_body(std::string_view piece) = 0;
  virtual void on_complete() = 0;
  virtual void on_failure(const ClientFailure& failure) = 0;
};

class ClientConnection {
 public:
  // Begins to connect. A failure is reported to the first request.
  ClientConnection(Loop& loop, const Address& to, const ClientOptions& options = {});
  // Closes the connection. No callback follows.
  ~ClientConnection();
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;

  // Streams the reply to `reader`, which must outlive the exchange. Requires that none is in progress.
  void send(const ClientRequest& request, ReplyReader& reader);

  // Keeps the whole reply. Honours all of `call` but its timeout. `done` may destroy the connection, or send
  // again.
  using Done = std::function<void(tl::expected<http::Response, ClientFailure>)>;
  void send(Call call, Done done);

  // Tells when the connection has been made, TLS included, or has failed. Call it straight after the
  // constructor, and send nothing until then. `connected` may destroy the connection.
  using Connected = std::function<void(tl::expected<void, ClientFailure>)>;
  void when_connected(Connected connected);
  // Whether the server's machine has accepted the connection, and TLS has not been set up yet.
  bool shaking_hands() const;
  // See ClientSocket for both.
  void keep_probing(Duration limit);
  bool is_unheard() const;

  // False once the connection has failed, or the server has closed it or said that it will.
  bool usable() const;

 private:
  class Exchanger;
  std::shared_ptr<Exchanger> exchanger_;
};

}  // namespace tidewave::net
