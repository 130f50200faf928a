// TLS 1.2 and 1.3 configuration, from ordinary PEM files.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/result.h"
#include "net/tls/ticket_keys.h"

struct ssl_ctx_st;
struct ssl_session_st;
struct ssl_st;

namespace tidewave::net {

// Paths. The certificate and the key may be in one file.
struct TlsFiles {
  std::string certificate;  // Followed by its chain. A client needs one only for mutual TLS.
  std::string key;
  // Who must have signed the other side's certificate. If empty, a server asks for no certificate, and a
  // client trusts the system's authorities.
  std::string authority;
  // Optional. Asked in each handshake, with the serial number of the other side's certificate.
  std::function<bool(const std::string& serial)> is_revoked;
  std::string refused_name;  // With that, certificates with this common name are refused too.
};

struct SslDeleter {
  void operator()(ssl_st* ssl) const;
};
using Ssl = std::unique_ptr<ssl_st, SslDeleter>;
using TlsTicket = std::shared_ptr<ssl_session_st>;

struct TlsServerOptions {
  TlsFiles files;
  bool http2 = true;                        // Offered by ALPN.
  bool tickets = true;                      // For resuming a session.
  std::uint64_t records_per_key = 1 << 24;  // AES-GCM is safe for 2^24.5 full records under one key.
};

// Safe on any thread, so the servers of all loops share one.
class TlsServer {
 public:
  static Result<std::shared_ptr<TlsServer>> load(const TlsServerOptions& options);

  // Reads the files again, for new connections. A failure leaves the old ones in force.
  Result<> reload(const TlsServerOptions& options);
  Ssl new_connection() const;
  std::uint64_t records_per_key() const { return records_per_key_; }
  TicketKeys& ticket_keys() { return ticket_keys_; }

 private:
  TicketKeys ticket_keys_;
  std::atomic<std::uint64_t> records_per_key_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<ssl_ctx_st> context_;
};

// Safe on any thread.
class TlsClient {
 public:
  static Result<std::shared_ptr<TlsClient>> load(const TlsFiles& files);
  // Trusts the system's authorities, and the one in this file unless the path is empty.
  static Result<std::shared_ptr<TlsClient>> load_public(const std::string& authority);

  // Offers the key exchanges that browsers do, whatever the machine's configuration prefers. Call before use.
  void offer_browser_groups();
  // The key exchange that its handshakes begin with, such as "secp384r1", if that costs several times what
  // X25519 does. The machine's OpenSSL configuration chooses it.
  std::optional<std::string> costly_key_exchange() const;
  // Offers HTTP/2 alone. Call before use.
  void offer_http2();

  // Lets ClientRecords take its connections over. Only for servers that send no ticket after their first
  // reply, as Tidewave's do not. Call before use.
  void use_own_records();
  // See verified_chains.h. Call before use.
  void verify_each_chain_once();

  // In the connecting state, with no BIO. Its handshake fails unless the server's certificate is valid for
  // `host`, a name or an IP address. asio::ssl::stream takes it over as `stream(socket, ssl.release())`.
  Ssl new_connection(const std::string& host) const;

 private:
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace tidewave::net
