#include "edge/auth/sealer.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <stdexcept>

#include "base/text.h"

namespace tidewave::edge {
namespace {

constexpr int kTagSize = 16;

// `box` is a tag and then a text, which is changed in place. Sealing writes the tag, and opening checks it.
bool run_cipher(const EVP_CIPHER* cipher, const Digest& key, bool seals, std::string_view context,
                std::string& box) {
  const std::shared_ptr<EVP_CIPHER_CTX> state(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  auto* tag = reinterpret_cast<unsigned char*>(box.data());
  unsigned char* text = tag + kTagSize;
  int written = 0;
  return EVP_CipherInit_ex2(state.get(), cipher, key.bytes.data(), nullptr, seals ? 1 : 0, nullptr) == 1 &&
         (seals || EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1) &&
         EVP_CipherUpdate(state.get(), nullptr, &written,
                          reinterpret_cast<const unsigned char*>(context.data()),
                          static_cast<int>(context.size())) == 1 &&
         EVP_CipherUpdate(state.get(), text, &written, text, static_cast<int>(box.size()) - kTagSize) == 1 &&
         EVP_CipherFinal_ex(state.get(), text, &written) == 1 &&
         (!seals || EVP_CIPHER_CTX_ctrl(state.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
}

}  // namespace

Sealer::Sealer(std::span<const std::string> secrets)
    : cipher_(EVP_CIPHER_fetch(nullptr, "AES-128-SIV", nullptr), EVP_CIPHER_free) {
  if (!cipher_) throw std::runtime_error("this OpenSSL has no AES-SIV");
  for (const std::string& secret : secrets) keys_.push_back(Digest::of("tidewave sealing " + secret));
}

std::string Sealer::seal(std::string_view context, std::string_view text) const {
  if (text.empty()) return {};
  std::string box = std::string(kTagSize, '\0').append(text);
  if (!run_cipher(cipher_.get(), keys_.front(), true, context, box))
    throw std::runtime_error("OpenSSL cannot encrypt with AES-SIV");
  return to_base64url(box);
}

std::optional<std::string> Sealer::open(std::string_view context, std::string_view sealed) const {
  if (sealed.empty()) return "";
  const std::string given = from_base64url(sealed).value_or("");
  if (given.size() <= kTagSize) return std::nullopt;
  for (const Digest& key : keys_) {
    std::string box = given;
    if (run_cipher(cipher_.get(), key, false, context, box)) return box.substr(kTagSize);
    ERR_clear_error();
  }
  return std::nullopt;
}

}  // namespace tidewave::edge
