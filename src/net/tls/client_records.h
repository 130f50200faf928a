// A client's side of a TLS 1.3 connection to another node, once OpenSSL has let go of it. The record layer
// is the servers', whose cipher is several times as fast as OpenSSL 3.0's, and which needs no buffer of its
// own.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "net/tls/tls_engine.h"

namespace tidewave::net {

// What one read or write of a client did.
struct ClientTransfer {
  std::size_t bytes = 0;  // 0 if it would block, or has failed.
  bool closed = false;    // By the other side, in good order.
  std::string error;      // Also set if `closed`.

  // Of a system call that returned `result`.
  static ClientTransfer of_call(long result);
  static ClientTransfer closed_by_server() {
    return {.closed = true, .error = "the server closed the connection"};
  }
};

class ClientRecords {
 public:
  // Has the context's connections note their keys.
  static void prepare(ssl_ctx_st* context);
  static bool is_prepared(const ssl_st* ssl);
  // Call after OpenSSL has read data, and while it has no record half written. By then it has dealt with the
  // server's tickets, or its refusal of our certificate. Null if OpenSSL must carry on, for now or for good.
  static std::unique_ptr<ClientRecords> take_over(ssl_st* ssl);

  ClientRecords(int socket, std::unique_ptr<TlsEngine> records)
      : socket_(socket), records_(std::move(records)) {}

  // All three as in ClientSocket.
  ClientTransfer read(std::span<char> into);
  ClientTransfer write(std::string_view first, std::string_view second);
  bool holds_input() const { return !unread_.empty() || state_ != TlsEngine::State::kOpen; }

 private:
  int socket_;
  std::unique_ptr<TlsEngine> records_;
  TlsEngine::State state_ = TlsEngine::State::kOpen;
  Buffer partial_;          // The start of a record from the server.
  Buffer unread_;           // Opened, but beyond what read() had room for.
  Buffer unsent_;           // Sealed, but not taken by the socket.
  std::size_t sealed_ = 0;  // The content of the batch that it belongs to.
};

}  // namespace tidewave::net
