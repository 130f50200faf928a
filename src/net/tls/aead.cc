#include "net/tls/aead.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <optional>
#include <stdexcept>

#ifdef __x86_64__
#include <dlfcn.h>
#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#endif

#include "net/io/prefetch.h"
#include "net/tls/openssl.h"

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
const GcmRoutines& avx512_routines(Cipher cipher) {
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

// Only ipsec-mb 2 has these, and Debian 12 has version 1. So they are looked for when the program runs. Their
// arguments are the same in both versions, and their keys take less room than those for AVX-512.
std::optional<GcmRoutines> find_avx2_routines(int bits) {
  void* const library = dlopen("libIPSec_MB.so.2", RTLD_NOW);
  bool has_all = library != nullptr;
  const auto find = [&]<class Routine>(Routine& routine, std::string_view step, std::string_view part = "") {
    const std::string name = fmt::format("aes_gcm_{}_{}{}_vaes_avx2", step, bits, part);
    routine = has_all ? reinterpret_cast<Routine>(dlsym(library, name.c_str())) : nullptr;
    has_all = routine != nullptr;
  };
  GcmRoutines routines{};
  find(routines.expand, "pre");
  find(routines.begin, "init");
  find(routines.encrypt, "enc", "_update");
  find(routines.finish, "enc", "_finalize");
  find(routines.decrypt_whole, "dec");
  return has_all ? std::optional(routines) : std::nullopt;
}

// Every processor that has this also has VAES, which not every compiler can ask for.
bool has_vaes() {
  return __builtin_cpu_supports("vpclmulqdq") && __builtin_cpu_supports("avx2");
}

class IpsecMbGcm final : public Aead {
 public:
  IpsecMbGcm(const GcmRoutines& routines, std::string_view key) : routines_(routines) {
    routines_.expand(key.data(), &key_);
  }
  ~IpsecMbGcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void seal(const Nonce& nonce, std::string_view header, std::span<const std::string_view> pieces,
            char* out) override {
    prefetch(&key_, sizeof key_);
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
  // usually the next record. Zen 4 gains only from a prefetch into its second cache, and Zen 5 only from one
  // into its first. See journal/edge-core.md.
  void encrypt(gcm_context_data& state, std::string_view piece, char* out) {
    constexpr std::size_t kStride = 1536;  // Two turns of the library's widest loop.
    constexpr int kSecondCache = 2;
    for (std::size_t at = 0; at < piece.size(); at += kStride) {
      const std::string_view part = piece.substr(at, kStride);
      for (std::size_t line = 0; piece.size() > kStride && line < part.size(); line += kCacheLine) {
        __builtin_prefetch(part.data() + 4 * kStride + line, 0, kSecondCache);
        __builtin_prefetch(part.data() + 2 * kStride + line);
      }
      routines_.encrypt(&key_, &state, as_octets(out + at), as_octets(part.data()), part.size());
    }
  }

  const GcmRoutines& routines_;
  alignas(64) gcm_key_data key_;
};

// libgcrypt uses VAES without AVX-512, which ipsec-mb 1.3 does not. It goes over the bytes twice.
class GcryptGcm final : public Aead {
 public:
  GcryptGcm(Cipher cipher, std::string_view key) {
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
  if (has_vaes() && cipher != Cipher::kChaCha20Poly1305) {
    if (__builtin_cpu_supports("avx512vl")) return std::make_unique<IpsecMbGcm>(avx512_routines(cipher), key);
    if (auto in_one_pass = make_avx2_in_one_pass(cipher, key)) return in_one_pass;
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
  return std::make_unique<GcryptGcm>(cipher, key);
}

std::unique_ptr<Aead> Aead::make_avx2_in_one_pass(Cipher cipher, std::string_view key) {
  static const std::array all{find_avx2_routines(128), find_avx2_routines(256)};
  const std::optional<GcmRoutines>& routines = all[cipher == Cipher::kAes128Gcm ? 0 : 1];
  return routines && has_vaes() ? std::make_unique<IpsecMbGcm>(*routines, key) : nullptr;
}
#endif

std::unique_ptr<Aead> Aead::make_portable(Cipher cipher, std::string_view key) {
  static const std::array<const EVP_CIPHER*, 3> ciphers{
      EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr), EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr),
      EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr)};
  return std::make_unique<PortableAead>(ciphers.at(static_cast<std::size_t>(cipher)), key);
}

}  // namespace tidewave::net
