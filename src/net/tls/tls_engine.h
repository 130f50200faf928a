// The server's side of one TLS connection, without I/O. OpenSSL does every handshake. It then hands the keys
// to a RecordLayer and its own state is freed, unless the client has asked for small records, or the machine
// for validated code.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/io/buffers.h"
#include "net/tls/aead.h"
#include "net/tls/tls.h"

struct bio_method_st;

namespace tidewave::net {

constexpr std::size_t kRecordContentSize = 16 << 10;

// None if no record layer has the connection's cipher.
std::optional<Cipher> cipher_of(const ssl_st* ssl);

class TlsEngine {
 public:
  enum class State : std::uint8_t {
    kOpen,
    kInputClosed,  // The client has said that nothing follows.
    kFailed,       // An alert has been sent or received. Nothing more may be opened or sealed.
  };

  virtual ~TlsEngine() = default;

  // Takes from the front of `input`, adds its content to `plain`, and any answer of TLS's own to `wire`.
  virtual State open(std::string_view& input, Buffer& plain, Buffer& wire) = 0;
  // Moves one record's worth from `plain`, which is not empty, to `wire`. False if none can ever follow.
  [[nodiscard]] virtual bool seal(SendQueue& plain, Buffer& wire) = 0;
  virtual void close(Buffer& wire) = 0;
  // An estimate, in bytes.
  virtual std::size_t memory() const = 0;
};

class OpenSslEngine final : public TlsEngine {
 public:
  // Call on a context before it makes connections.
  static void prepare(ssl_ctx_st* context);

  explicit OpenSslEngine(Ssl ssl);
  OpenSslEngine(const OpenSslEngine&) = delete;
  ~OpenSslEngine() override;

  // Takes nothing beyond the end of the handshake in the call that completes it.
  State open(std::string_view& input, Buffer& plain, Buffer& wire) override;
  bool seal(SendQueue& plain, Buffer& wire) override;
  void close(Buffer& wire) override;
  std::size_t memory() const override;

  bool established() const { return established_; }
  bool resumed() const;
  bool chose_http2() const;
  // Call as soon as established(). Gives the engine that carries on, or null if this one must.
  std::unique_ptr<TlsEngine> hand_over(std::uint64_t records_per_key);

 private:
  static const bio_method_st* buffer_method();
  void on_secret(std::string_view label, std::string_view secret);
  State state_after(int status);

  Ssl ssl_;
  // Where OpenSSL reads and writes during a call.
  std::string_view input_;
  Buffer* wire_ = nullptr;

  std::string client_secret_;
  std::string server_secret_;
  std::uint64_t records_under_server_secret_ = 0;
  std::size_t handshake_input_ = 0;
  bool established_ = false;
};

}  // namespace tidewave::net
