// The steps of TLS 1.3's key schedule (RFC 8446, 7.1), on OpenSSL's HMAC. OpenSSL 3.0's own version looks
// its algorithms up by name in each of a handshake's two dozen steps, so it is given this one as a provider.
// See journal/tls-handshakes.md.
#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "net/tls/aead.h"

namespace tidewave::net {

// HKDF-Expand-Label with no context, and the hash that goes with `cipher`.
void expand_label(Cipher cipher, std::string_view secret, std::string_view label, std::span<char> out);

// While it lives, it is told what the provider derives on this thread, by label, such as "c ap traffic".
// The last secret that was used stays in memory until it ends.
class SecretListener {
 public:
  using OnSecret = std::function<void(std::string_view label, std::string_view secret)>;

  explicit SecretListener(OnSecret on_secret);
  SecretListener(const SecretListener&) = delete;
  ~SecretListener();

 private:
  OnSecret on_secret_;
};

}  // namespace tidewave::net
