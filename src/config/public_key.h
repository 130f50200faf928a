// Ed25519 key pairs, for the operator and for each node. cluster.toml lists the public halves. A token is a
// signature of what names its receiver, so the receiver learns nothing that is of use anywhere else.
#pragma once

#include <array>
#include <compare>
#include <optional>
#include <string>
#include <string_view>

namespace tidewave::config {

class PublicKey {
 public:
  static PublicKey of(std::string_view secret);
  static std::optional<PublicKey> from_hex(std::string_view hex);

  std::string hex() const;
  bool verifies(std::string_view message, std::string_view signature) const;

  auto operator<=>(const PublicKey&) const = default;

 private:
  std::array<unsigned char, 32> bytes_{};
};

// In hex. The same message always gives the same signature.
std::string sign(std::string_view message, std::string_view secret);

}  // namespace tidewave::config
