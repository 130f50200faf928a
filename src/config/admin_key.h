// The operator's credential as an Ed25519 key pair. A node's token is the signature of its name, so a node
// that is given an order learns nothing with which to command any other.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace tidewave::config {

// The public half, which cluster.toml holds.
class AdminKey {
 public:
  static AdminKey of(std::string_view admin_token);
  static std::optional<AdminKey> from_hex(std::string_view hex);

  std::string hex() const;
  bool accepts(std::string_view node, std::string_view token) const;

 private:
  std::array<unsigned char, 32> bytes_{};
};

// What an operator presents to one node.
std::string admin_token_for(std::string_view node, std::string_view admin_token);

}  // namespace tidewave::config
