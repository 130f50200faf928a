// Calls one of OpenSSL's functions that turn a TLS secret into keys.
#pragma once

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <span>
#include <stdexcept>
#include <vector>

#include "net/tls/aead.h"
#include "net/tls/openssl.h"

namespace tidewave::net {

inline OSSL_PARAM octets(const char* name, std::string_view value) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<char*>(value.data()), value.size());
}

// With the hash that goes with `cipher` in every suite that we offer.
inline void derive(EVP_KDF* kdf, Cipher cipher, std::vector<OSSL_PARAM> parameters, std::span<char> out) {
  const char* digest = cipher == Cipher::kAes256Gcm ? "SHA384" : "SHA256";
  parameters.push_back(OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(digest), 0));
  parameters.push_back(OSSL_PARAM_construct_end());
  const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kdf));
  if (EVP_KDF_derive(context.get(), as_octets(out.data()), out.size(), parameters.data()) != 1) {
    throw std::logic_error("cannot derive a TLS key: " + take_openssl_error());
  }
}

}  // namespace tidewave::net
