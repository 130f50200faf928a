// The OpenSSL provider through which handshakes use key_schedule.h and key_shares.h.
#pragma once

#include <openssl/core.h>

namespace tidewave::net {

// The property query that makes a TLS context use it. Null on a machine that asks for validated code.
const char* provider_query();

// The rest is for its parts.
constexpr const char* kProviderProperty = "provider=tidewave";

template <class Function>
OSSL_DISPATCH provided(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_DISPATCH* key_schedule_functions();

// OpenSSL's own X25519, except that new keys come from the stock.
struct StockedX25519 {
  // Null if the machine's configuration has none. The first call must come before the provider is loaded.
  static const StockedX25519* get();

  const OSSL_PROVIDER* lender;  // The functions expect its context.
  const OSSL_DISPATCH* keys;
  const OSSL_DISPATCH* exchange;
};

}  // namespace tidewave::net
