// Encrypts a short text, such as a viewer's name, that must travel from edge to edge in a URL.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/digest.h"

struct evp_cipher_st;

namespace tidewave::edge {

// AES-SIV (RFC 5297), in base64url. An empty text stays empty, and costs nothing.
class Sealer {
 public:
  // The first secret seals, and all open.
  explicit Sealer(std::span<const std::string> secrets);

  // Under another `context`, which must not be empty, the same text looks unrelated.
  std::string seal(std::string_view context, std::string_view text) const;
  std::optional<std::string> open(std::string_view context, std::string_view sealed) const;

 private:
  std::shared_ptr<evp_cipher_st> cipher_;
  std::vector<Digest> keys_;
};

}  // namespace tidewave::edge
