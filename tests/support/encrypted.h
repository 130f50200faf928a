// A segment as METHOD=AES-128 makes it.
#pragma once

#include <openssl/evp.h>

#include <string>
#include <string_view>

namespace tidewave {

// With PKCS7 padding.
inline std::string sealed(const std::string& plain, std::string_view key,
                          std::string_view iv = "vvvvvvvvvvvvvvvv") {
  const auto data = [](std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); };
  std::string whole(plain.size() / 16 * 16 + 16, '\0');
  auto* const out = reinterpret_cast<unsigned char*>(whole.data());
  int written = 0;
  EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(cipher, EVP_aes_128_cbc(), nullptr, data(key), data(iv));
  EVP_EncryptUpdate(cipher, out, &written, data(plain), static_cast<int>(plain.size()));
  EVP_EncryptFinal_ex(cipher, out + written, &written);
  EVP_CIPHER_CTX_free(cipher);
  return whole;
}

}  // namespace tidewave
