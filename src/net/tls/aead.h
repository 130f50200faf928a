// The ciphers of TLS records, each by the fastest code that this processor can run.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace tidewave::net {

enum class Cipher : std::uint8_t { kAes128Gcm, kAes256Gcm, kChaCha20Poly1305 };

// One key.
class Aead {
 public:
  static constexpr std::size_t kTagSize = 16;
  using Nonce = std::array<char, 12>;

  static std::size_t key_size(Cipher cipher) { return cipher == Cipher::kAes128Gcm ? 16 : 32; }
  static std::unique_ptr<Aead> make(Cipher cipher, std::string_view key);
  // OpenSSL's code, which runs anywhere.
  static std::unique_ptr<Aead> make_portable(Cipher cipher, std::string_view key);
#ifdef __x86_64__
  // libgcrypt's code, for AES-GCM only. It runs on any processor, and beats OpenSSL's on those with VAES
  // alone.
  static std::unique_ptr<Aead> make_avx2(Cipher cipher, std::string_view key);
  // ipsec-mb 2's code for those, which is faster still. Null without VAES, or if it is not installed.
  static std::unique_ptr<Aead> make_avx2_in_one_pass(Cipher cipher, std::string_view key);
#endif
  virtual ~Aead() = default;

  // Writes the encryption of all of `pieces` to `out`, and then the tag.
  virtual void seal(const Nonce& nonce, std::string_view header, std::span<const std::string_view> pieces,
                    char* out) = 0;
  // `sealed` ends with the tag. If that is wrong, what was written to `out` must not be used.
  [[nodiscard]] virtual bool open(const Nonce& nonce, std::string_view header, std::string_view sealed,
                                  char* out) = 0;
};

}  // namespace tidewave::net
