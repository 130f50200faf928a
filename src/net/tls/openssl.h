// Ownership and errors for OpenSSL's objects.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace tidewave::net {

template <auto Free>
struct FreedBy {
  template <class T>
  void operator()(T* object) const {
    Free(object);
  }
};

template <class T, auto Free>
using Owned = std::unique_ptr<T, FreedBy<Free>>;

inline const unsigned char* as_octets(const char* text) {
  return reinterpret_cast<const unsigned char*>(text);
}

inline unsigned char* as_octets(char* text) {
  return reinterpret_cast<unsigned char*>(text);
}

// The first cause in this thread's queue of errors, which it empties.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace tidewave::net
