// Checks a certificate as viewers' clients will, before it is served to them.
#pragma once

#include <string>

#include "base/result.h"
#include "net/tls/certificates.h"

namespace tidewave::net {

struct PublicChain {
  Credential credential;  // With nothing but the chain in the one, and its key in the other.
  std::string key_type;   // "ECDSA" or "RSA".
};

// The chain must lead to one of this machine's authorities, or to one in the PEM text `authorities`.
Result<PublicChain> verify_public_chain(const Credential& given, const std::string& authorities);

// Fails if one of the chains has a certificate outside its dates, and reaches no trusted root without it.
Result<> check_dates_of_path(const std::string& chains);

}  // namespace tidewave::net
