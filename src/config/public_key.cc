#include "config/public_key.h"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>
#include <stdexcept>

#include "base/digest.h"
#include "base/text.h"

namespace tidewave::config {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Context = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

const unsigned char* octets(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

template <std::size_t Size>
std::string hex_of(const std::array<unsigned char, Size>& bytes) {
  return to_hex({reinterpret_cast<const char*>(bytes.data()), Size});
}

void require(bool succeeded) {
  if (!succeeded) throw std::runtime_error("this OpenSSL cannot do Ed25519");
}

Key private_key(std::string_view secret) {
  const auto seed = Digest::of(secret).bytes;
  Key key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free);
  require(key != nullptr);
  return key;
}

}  // namespace

PublicKey PublicKey::of(std::string_view secret) {
  PublicKey key;
  std::size_t size = key.bytes_.size();
  require(EVP_PKEY_get_raw_public_key(private_key(secret).get(), key.bytes_.data(), &size) == 1);
  return key;
}

std::optional<PublicKey> PublicKey::from_hex(std::string_view hex) {
  PublicKey key;
  const std::string bytes = tidewave::from_hex(hex).value_or("");
  if (bytes.size() != key.bytes_.size()) return std::nullopt;
  std::ranges::copy(bytes, key.bytes_.begin());
  return key;
}

std::string PublicKey::hex() const {
  return hex_of(bytes_);
}

bool PublicKey::verifies(std::string_view message, std::string_view signature) const {
  const std::string raw = tidewave::from_hex(signature).value_or("");
  const Key key(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, bytes_.data(), bytes_.size()),
                EVP_PKEY_free);
  const Context context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  require(key && context && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  return EVP_DigestVerify(context.get(), octets(raw), raw.size(), octets(message), message.size()) == 1;
}

std::string sign(std::string_view message, std::string_view secret) {
  const Key key = private_key(secret);
  const Context context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::array<unsigned char, 64> signature{};
  std::size_t size = signature.size();
  require(context && EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
          EVP_DigestSign(context.get(), signature.data(), &size, octets(message), message.size()) == 1);
  return hex_of(signature);
}

}  // namespace tidewave::config
