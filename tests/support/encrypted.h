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

// With PKCS7 padding. The IV is 16 times 0x76.
inline std::string sealed(std::string plain, std::string_view key) {
  const std::size_t padding = 16 - plain.size() % 16;
  plain.append(padding, static_cast<char>(padding));
  return encrypted(plain, key, static_cast<int>(plain.size()));
}

}  // namespace tidewave
