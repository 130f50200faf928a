#include "edge/auth/signer.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cassert>
#include <stdexcept>

#include "base/digest.h"
#include "base/text.h"

namespace tidewave::edge {
namespace {

constexpr std::size_t kKeySize = 16;
constexpr std::size_t kMacSize = 12;
constexpr char kSeparator = '\0';

void absorb(EVP_MAC_CTX* mac, std::string_view text) {
  EVP_MAC_update(mac, reinterpret_cast<const unsigned char*>(text.data()), text.size());
}

}  // namespace

Signer::Signer(std::span<const std::string> secrets, std::string_view purpose) {
  assert(!secrets.empty());
  const std::shared_ptr<EVP_MAC> siphash(EVP_MAC_fetch(nullptr, "SIPHASH", nullptr), EVP_MAC_free);
  if (!siphash) throw std::runtime_error("this OpenSSL has no SipHash");
  for (const std::string& secret : secrets) {
    const Digest derived = Digest::of(fmt::format("tidewave {} {}", purpose, secret));
    Key key{to_hex(derived.view().substr(kKeySize, 1)), {EVP_MAC_CTX_new(siphash.get()), EVP_MAC_CTX_free}};
    if (EVP_MAC_init(key.mac.get(), derived.bytes.data(), kKeySize, nullptr) != 1) {
      throw std::runtime_error("OpenSSL refused a SipHash key");
    }
    keys_.push_back(std::move(key));
  }
}

Signer::Signature Signer::sign_with(const Key& key, std::string_view subject, std::string_view text) {
  EVP_MAC_CTX* mac = key.mac.get();
  EVP_MAC_init(mac, nullptr, 0, nullptr);  // Starts afresh under the same key.
  absorb(mac, subject);
  absorb(mac, {&kSeparator, 1});
  absorb(mac, text);
  std::array<unsigned char, 16> tag{};
  std::size_t tag_size = 0;
  EVP_MAC_final(mac, tag.data(), &tag_size, tag.size());
  assert(tag_size == tag.size());

  Signature signature{};
  auto* after_hint = std::ranges::copy(key.hint, signature.begin()).out;
  boost::algorithm::hex_lower(tag.begin(), tag.begin() + kMacSize, after_hint);
  return signature;
}

std::string Signer::sign(std::string_view subject, std::string_view text) const {
  const Signature signature = sign_with(keys_.front(), subject, text);
  return {signature.begin(), signature.end()};
}

bool Signer::verifies(std::string_view subject, std::string_view text, std::string_view signature) const {
  return signature.size() == kSignatureSize && std::ranges::any_of(keys_, [&](const Key& key) {
           return signature.starts_with(key.hint) &&
                  CRYPTO_memcmp(sign_with(key, subject, text).data(), signature.data(), kSignatureSize) == 0;
         });
}

}  // namespace tidewave::edge
