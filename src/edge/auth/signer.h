// Signs short texts with keys that all edges share, cheaply enough to check one on every request.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

struct evp_mac_ctx_st;

namespace tidewave::edge {

// A signature is two hex digits that hint at the key, then 96 bits of SipHash-2-4 in hex.
// Belongs to one thread.
class Signer {
 public:
  static constexpr std::size_t kSignatureSize = 26;

  // The first secret signs, and all verify. Signatures made for one purpose are no good for another.
  Signer(std::span<const std::string> secrets, std::string_view purpose);

  // Signs the pair: `subject` must not contain a NUL.
  std::string sign(std::string_view subject, std::string_view text) const;
  bool verifies(std::string_view subject, std::string_view text, std::string_view signature) const;

 private:
  using Signature = std::array<char, kSignatureSize>;
  struct Key {
    std::string hint;
    std::shared_ptr<evp_mac_ctx_st> mac;
  };

  static Signature sign_with(const Key& key, std::string_view subject, std::string_view text);

  std::vector<Key> keys_;
};

}  // namespace tidewave::edge
