// A segment as METHOD=AES-128 makes it.
#pragma once

#include <openssl/evp.h>

#include <string>
#include <string_view>

namespace tidewave {

// It is cut or padded to `size` bytes first.
inline std::string encrypted(std::string plain, std::string_view key, int size = 256) {
  plain.resize(size);
  const std::string iv(16, 'v');
  const auto data = [](std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); };
  std::string sealed(plain.size(), '\0');
  int written = 0;
  EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(cipher, EVP_aes_128_cbc(), nullptr, data(key), data(iv));
  EVP_EncryptUpdate(cipher, reinterpret_cast<unsigned char*>(sealed.data()), &written, data(plain), size);
  EVP_CIPHER_CTX_free(cipher);
  return sealed;
}

}  // namespace tidewave
