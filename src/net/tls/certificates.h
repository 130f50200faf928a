// Makes the certificates of a new cluster: ECDSA P-256, valid for ten years.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

struct x509_st;

namespace tidewave::net {

// PEM text.
struct Credential {
  std::string certificate;
  std::string key;
};

Result<Credential> make_authority(const std::string& name);

// Its holder can be a client, and a server for `hosts` (names or IP addresses). With no hosts it can only be
// a client, so that it cannot pose as another node.
Result<Credential> make_certificate(const Credential& authority, const std::string& name,
                                    const std::vector<std::string>& hosts);

// In hex, as `openssl x509 -serial` prints it. Unlike a checksum of the whole certificate, its holder cannot
// change it.
std::string serial_of(const x509_st* certificate);
// The same from PEM text. None unless `authority` signed the certificate.
std::optional<std::string> serial_of(const std::string& certificate, const std::string& authority);

struct Validity {
  WallTime from;
  WallTime until;

  bool operator==(const Validity&) const = default;
};
// `chains` is PEM text with one chain, or with one for each type of key.
// Whether each is for this name or address. As in browsers, a common name does not count.
bool names_host(const std::string& chains, const std::string& host);
// The names, wildcards and addresses that the first is for.
std::vector<std::string> hosts_named_by(const std::string& chain);
// When each chain's first certificate is valid, and so is its issuer's if the chain has that too.
std::optional<Validity> validity_of(const std::string& chains);

}  // namespace tidewave::net
