#include "net/tls/aead.h"

#include <openssl/evp.h>

#include <stdexcept>

#ifdef __x86_64__
#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#endif

#include "net/tls/openssl.h"
#include "net/xv.h"
#include "net/io/prefetch.h"

namespace tidewave::net {
namespace {

class PortableAead final : public Aead {
 public:
  PortableAead(const EVP_CIPHER* cipher, std::string_view key) : context_(EVP_CIPHER_CTX_new()) {
    if (!context_) throw std::bad_alloc();
    check(EVP_CipherInit_ex2(context_.get(), cipher, as_octets(key.data()), nullptr, 1, nullptr));
  }

  void seal(const Nonce& nonce, std::string_view header, std::span<const std::string_view> pieces,
            char* out) override {
    begin(nonce, header, true);
    for (const std::string_view piece : pieces) out += update(piece, out);
    int size = 0;
    check(EVP_CipherFinal_ex(context_.get(), as_octets(out), &size));
    check(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, out));
  }

  bool open(const Nonce& nonce, std::string_view header, std::string_view sealed, char* out) override {
    const std::string_view content = sealed.substr(0, sealed.size() - kTagSize);
    begin(nonce, header, false);
    out += update(content, out);
    check(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                              const_cast<char*>(sealed.data() + content.size())));
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), as_octets(out), &size) == 1;
  }

 private:
  static void check(int status) {
    if (status != 1) throw std::logic_error("a cipher failed: " + take_openssl_error());
  }

  void begin(const Nonce& nonce, std::string_view header, bool sealing) {
    check(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, as_octets(nonce.data()), sealing, nullptr));
    update(header, nullptr);
  }

  int update(std::string_view input, char* out) {
    int size = 0;
    check(EVP_CipherUpdate(context_.get(), as_octets(out), &size, as_octets(input.data()),
                           static_cast<int>(input.size())));
    return size;
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
};

#ifdef __x86_64__

// Intel's routines for one size of key.
struct GcmRoutines {
  aes_gcm_pre_t expand;
  aes_gcm_init_t begin;
  aes_gcm_enc_dec_update_t encrypt;
  aes_gcm_enc_dec_finalize_t finish;
  aes_gcm_enc_dec_t decrypt_whole;
};

// They use the wide AES instructions (VAES), which OpenSSL 3.0 does not.
const GcmRoutines& gcm_routines(Cipher cipher) {
  static const std::array<GcmRoutines, 2> routines = [] {
    const Owned<IMB_MGR, free_mb_mgr> library(alloc_mb_mgr(0));
    if (!library) throw std::bad_alloc();
    init_mb_mgr_auto(library.get(), nullptr);
    return std::array<GcmRoutines, 2>{{
        {library->gcm128_pre, library->gcm128_init, library->gcm128_enc_update, library->gcm128_enc_finalize,
         library->gcm128_dec},
        {library->gcm256_pre, library->gcm256_init, library->gcm256_enc_update, library->gcm256_enc_finalize,
         library->gcm256_dec},
    }};
  }();
  return routines[cipher == Cipher::kAes128Gcm ? 0 : 1];
}

class Avx512Gcm final : public Aead {
 public:
  Avx512Gcm(Cipher cipher, std::string_view key) : routines_(gcm_routines(cipher)) {
    routines_.expand(key.data(), &key_);
  }
  ~Avx512Gcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void seal(const Nonce& nonce, std::string_view header, std::span<const std::string_view> pieces,
            char* out) override {
    if (xv() & 32) { prefetch(&key_, sizeof key_); }
    gcm_context_data state;
    routines_.begin(&key_, &state, as_octets(nonce.data()), as_octets(header.data()), header.size());
    for (const std::string_view piece : pieces) {
      encrypt(state, piece, out);
      out += piece.size();
    }
    routines_.finish(&key_, &state, as_octets(out), kTagSize);
  }

  bool open(const Nonce& nonce, std::string_view header, std::string_view sealed, char* out) override {
    const std::size_t size = sealed.size() - kTagSize;
    gcm_context_data state;
    std::array<unsigned char, kTagSize> tag{};
    routines_.decrypt_whole(&key_, &state, as_octets(out), as_octets(sealed.data()), size,
                            as_octets(nonce.data()), as_octets(header.data()), header.size(), tag.data(),
                            tag.size());
    return CRYPTO_memcmp(tag.data(), sealed.data() + size, kTagSize) == 0;
  }

 private:
  // A segment is seldom in the processor's cache, and the cipher alone would wait for each few lines of it.
  // Asking for a little at a time lets memory and the cipher work at once. What lies past the piece's end is
  // usually the next record.
  void encrypt(gcm_context_data& state, std::string_view piece, char* out) {
    constexpr std::size_t kStride = 3072;  // Four turns of the library's widest loop.
    constexpr std::size_t kAhead = 2 * kStride;
    constexpr std::size_t kCacheLine = 64;
    if (const int x = piece.size() > kStride ? xv() & 7 : 0) {
      const bool pw = xv() & 512;
      const std::size_t stride = x == 1 || x == 5 ? 3072 : x == 6 ? 768 : 1536, ahead = x == 3 || x == 6 ? 3072 : x == 5 ? 12288 : 6144;
      for (std::size_t at = 0; at < piece.size(); at += stride) {
        const std::string_view part = piece.substr(at, stride);
        if (x == 3 || x == 6) for (std::size_t line = 0; line < part.size(); line += 64) __builtin_prefetch(part.data() + ahead + line);
        else if (x == 4) for (std::size_t line = 0; line < part.size(); line += 64) __builtin_prefetch(part.data() + ahead + line, 0, 2), __builtin_prefetch(part.data() + stride + line);
        else if (x == 7) for (std::size_t line = 0; line < part.size(); line += 64) __builtin_prefetch(part.data() + ahead + line, 0, 2), __builtin_prefetch(part.data() + 2 * stride + line);
        else for (std::size_t line = 0; line < part.size(); line += 64) __builtin_prefetch(part.data() + ahead + line, 0, 2);
        if (pw) for (std::size_t line = 0; line < part.size(); line += 64) __builtin_prefetch(out + at + ahead + line, 0, 2);
        routines_.encrypt(&key_, &state, as_octets(out + at), as_octets(part.data()), part.size());
      }
      return;
    }
    for (std::size_t at = 0; at < piece.size(); at += kStride) {
      const std::string_view part = piece.substr(at, kStride);
      for (std::size_t line = 0; piece.size() > kStride && line < part.size(); line += kCacheLine)
        __builtin_prefetch(part.data() + kAhead + line);
      routines_.encrypt(&key_, &state, as_octets(out + at), as_octets(part.data()), part.size());
    }
  }

  const GcmRoutines& routines_;
  alignas(64) gcm_key_data key_;
};

// libgcrypt uses VAES without AVX-512, which ipsec-mb 1.3 does not.
class Avx2Gcm final : public Aead {
 public:
  Avx2Gcm(Cipher cipher, std::string_view key) {
    const int algorithm = cipher == Cipher::kAes128Gcm ? GCRY_CIPHER_AES128 : GCRY_CIPHER_AES256;
    gcry_cipher_hd_t handle = nullptr;
    check(gcry_cipher_open(&handle, algorithm, GCRY_CIPHER_MODE_GCM, 0));
    handle_.reset(handle);
    check(gcry_cipher_setkey(handle, key.data(), key.size()));
  }

  void seal(const Nonce& nonce, std::string_view header, std::span<const std::string_view> pieces,
            char* out) override {
    begin(nonce, header);
    for (const std::string_view piece : pieces) {
      check(gcry_cipher_encrypt(handle_.get(), out, piece.size(), piece.data(), piece.size()));
      out += piece.size();
    }
    check(gcry_cipher_gettag(handle_.get(), out, kTagSize));
  }

  bool open(const Nonce& nonce, std::string_view header, std::string_view sealed, char* out) override {
    const std::size_t size = sealed.size() - kTagSize;
    begin(nonce, header);
    check(gcry_cipher_decrypt(handle_.get(), out, size, sealed.data(), size));
    return gcry_cipher_checktag(handle_.get(), sealed.data() + size, kTagSize) == 0;
  }

 private:
  static void check(gcry_error_t error) {
    if (error != 0) throw std::logic_error(std::string("a cipher failed: ") + gcry_strerror(error));
  }

  void begin(const Nonce& nonce, std::string_view header) {
    check(gcry_cipher_setiv(handle_.get(), nonce.data(), nonce.size()));
    check(gcry_cipher_authenticate(handle_.get(), header.data(), header.size()));
  }

  Owned<gcry_cipher_handle, gcry_cipher_close> handle_;
};

#endif

}  // namespace

std::unique_ptr<Aead> Aead::make(Cipher cipher, std::string_view key) {
#ifdef __x86_64__
  // A machine that asks for validated code gets it from OpenSSL.
  if (EVP_default_properties_is_fips_enabled(nullptr) == 1) return make_portable(cipher, key);
  // Every processor that has this also has VAES, which not every compiler can ask for.
  if (__builtin_cpu_supports("vpclmulqdq") && cipher != Cipher::kChaCha20Poly1305) {
    if (__builtin_cpu_supports("avx512vl")) return std::make_unique<Avx512Gcm>(cipher, key);
    return make_avx2(cipher, key);
  }
#endif
  return make_portable(cipher, key);
}

#ifdef __x86_64__
std::unique_ptr<Aead> Aead::make_avx2(Cipher cipher, std::string_view key) {
  // In FIPS mode libgcrypt encrypts under no nonce but its own.
  static const bool usable = gcry_check_version(nullptr) != nullptr && !gcry_fips_mode_active();
  if (!usable) return make_portable(cipher, key);
  return std::make_unique<Avx2Gcm>(cipher, key);
}
#endif

std::unique_ptr<Aead> Aead::make_portable(Cipher cipher, std::string_view key) {
  static const std::array<const EVP_CIPHER*, 3> ciphers{
      EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr), EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr),
      EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr)};
  return std::make_unique<PortableAead>(ciphers.at(static_cast<std::size_t>(cipher)), key);
}

}  // namespace tidewave::net
