// TLS 1.3's key derivation (RFC 8446, section 7.1), for the record layer and for OpenSSL's handshake.
//
// A handshake derives about twenty secrets. For each, OpenSSL's own provider looks up the hash and HMAC by
// name and builds them anew, which costs several times what the hashing does. This keeps one HMAC ready.
#pragma once

#include <functional>
#include <span>
#include <string_view>

namespace tidewave::net {

// HKDF-Expand-Label. The hash is SHA-256 or SHA-384, whichever is as long as `secret`. `out` is no longer.
void expand_label(std::string_view secret, std::string_view label, std::string_view context,
                  std::span<char> out);

// While one exists, it is told of the first application traffic secrets that OpenSSL derives on this thread.
// OpenSSL's own way to give them out, the key log, costs a twentieth of a handshake in formatting.
class SecretWatch {
 public:
  using Derived = std::function<void(bool is_servers, std::string_view secret)>;

  explicit SecretWatch(Derived derived);
  SecretWatch(const SecretWatch&) = delete;
  ~SecretWatch();
};

// The property query under which OpenSSL takes its "TLS13-KDF" from here. Null in FIPS mode, where only
// validated code may derive keys.
const char* tls13_kdf_properties();

}  // namespace tidewave::net
