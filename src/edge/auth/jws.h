// JSON Web Signatures in compact form (RFC 7515), with HS256, ES256 or EdDSA.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

struct evp_pkey_st;

namespace tidewave::edge {

// A key has one algorithm, so a token cannot choose how it is checked.
class JwsKey {
 public:
  static JwsKey shared(std::string secret);
  // P-256 or Ed25519, in PEM.
  static Result<std::vector<JwsKey>> read_public(std::string_view pem);
  static Result<JwsKey> read_private(std::string_view pem);

  // A line of entry.keys is a shared secret, or else "public:" and a public key's DER in base64.
  static Result<JwsKey> read_line(std::string_view line);
  static bool is_public_line(std::string_view line);
  struct Pair {
    std::string private_pem;
    std::string public_line;
  };
  // Of P-256, which more JWT libraries have than Ed25519.
  static Pair make_pair();

  std::string_view algorithm() const { return algorithm_; }
  bool is_shared() const { return !key_; }
  // Not with a public key.
  std::string sign(std::string_view text) const;
  bool verifies(std::string_view text, std::string_view signature) const;

 private:
  static Result<JwsKey> adopt(evp_pkey_st* key);
  static Result<JwsKey> read_base64(std::string_view text);

  std::string_view algorithm_;
  std::string secret_;
  std::shared_ptr<evp_pkey_st> key_;
};

std::string write_jwt(const JwsKey& key, const nlohmann::json& claims);
// Of a token that read_jwt() has accepted.
bool is_signed_with_private_key(std::string_view token);
// The claims, if one of the keys has signed them and the header is that of a JWT.
Result<nlohmann::json> read_jwt(std::span<const JwsKey> keys, std::string_view token);

}  // namespace tidewave::edge
