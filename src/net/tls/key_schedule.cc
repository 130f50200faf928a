#include "net/tls/key_schedule.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <stdexcept>
#include <utility>

#include "net/tls/openssl.h"
#include "net/tls/provider.h"

namespace tidewave::net {
namespace {

thread_local const SecretListener::OnSecret* secret_listener = nullptr;

using HashOutput = std::array<char, SHA384_DIGEST_LENGTH>;

// A cipher suite's hash. One for each thread, since looking an algorithm up by name costs more than using it.
class SuiteHash {
 public:
  explicit SuiteHash(const char* name) {
    const Owned<EVP_MAC, EVP_MAC_free> mac(EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr));
    if (mac) context_.reset(EVP_MAC_CTX_new(mac.get()));
    const std::array parameters{
        OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, const_cast<char*>(name), 0),
        OSSL_PARAM_construct_end()};
    if (!context_ || EVP_MAC_CTX_set_params(context_.get(), parameters.data()) != 1 ||
        EVP_Q_digest(nullptr, name, nullptr, "", 0, as_octets(of_nothing_.data()), &size_) != 1)
      size_ = 0;
  }

  std::size_t size() const { return size_; }
  std::string_view of_nothing() const { return {of_nothing_.data(), size_}; }

  // TLS never wants more than one output.
  bool hmac(std::string_view key, std::string_view message, std::span<char> out) {
    if (size_ == 0 || out.size() > size_) return false;
    HashOutput output{};
    const bool is_done = set_key(key) &&
                         EVP_MAC_update(context_.get(), as_octets(message.data()), message.size()) == 1 &&
                         EVP_MAC_final(context_.get(), as_octets(output.data()), nullptr, output.size()) == 1;
    std::copy_n(output.begin(), out.size(), out.begin());
    OPENSSL_cleanse(output.data(), output.size());
    if (secret_listener == nullptr) forget_key();
    return is_done;
  }

  // The context would keep the secret until its next use.
  void forget_key() {
    if (std::exchange(key_size_, 0) == 0) return;
    OPENSSL_cleanse(key_.data(), key_.size());
    EVP_MAC_init(context_.get(), as_octets(of_nothing_.data()), size_, nullptr);
  }

 private:
  // Several steps in a row have one key, and setting it is half of a step's work.
  bool set_key(std::string_view key) {
    if (key.empty() || key.size() > key_.size()) return false;
    if (key.size() == key_size_ && CRYPTO_memcmp(key.data(), key_.data(), key_size_) == 0)
      return EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1;
    key_size_ = key.copy(key_.data(), key_.size());
    if (EVP_MAC_init(context_.get(), as_octets(key.data()), key.size(), nullptr) == 1) return true;
    forget_key();
    return false;
  }

  Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> context_;
  HashOutput key_{};
  std::size_t key_size_ = 0;
  HashOutput of_nothing_{};
  std::size_t size_ = 0;  // Zero if OpenSSL lacks the hash.
};

SuiteHash& suite_hash(bool is_sha384) {
  thread_local SuiteHash sha256(OSSL_DIGEST_NAME_SHA2_256);
  thread_local SuiteHash sha384(OSSL_DIGEST_NAME_SHA2_384);
  return is_sha384 ? sha384 : sha256;
}

bool hkdf_expand(SuiteHash& hash, std::string_view secret, std::string_view prefix, std::string_view label,
                 std::string_view context, std::span<char> out) {
  if (secret.empty() || prefix.size() + label.size() > UINT8_MAX || context.size() > UINT8_MAX) return false;
  std::array<char, 2 * UINT8_MAX + 5> info;
  char* end = info.data();
  *end++ = 0;
  *end++ = static_cast<char>(out.size());
  *end++ = static_cast<char>(prefix.size() + label.size());
  end = std::ranges::copy(label, std::ranges::copy(prefix, end).out).out;
  *end++ = static_cast<char>(context.size());
  end = std::ranges::copy(context, end).out;
  *end++ = 1;  // The block's number.
  return hash.hmac(secret, {info.data(), end}, out);
}

// The next stage's secret, from the last stage's and new input. Zeros stand for either if it is empty.
bool hkdf_extract(SuiteHash& hash, std::string_view previous, std::string_view prefix, std::string_view label,
                  std::string_view input, std::span<char> out) {
  constexpr HashOutput kZeros{};
  HashOutput salt{};
  const bool has_salt = previous.empty() || hkdf_expand(hash, previous, prefix, label, hash.of_nothing(),
                                                        {salt.data(), hash.size()});
  if (input.empty()) input = {kZeros.data(), hash.size()};
  const bool is_done = has_salt && hash.hmac({salt.data(), hash.size()}, input, out);
  OPENSSL_cleanse(salt.data(), salt.size());
  return is_done;
}

// As EVP_KDF-TLS13_KDF(7) describes. libssl gives all of a step's parameters in this one call.
int derive_for_openssl(void* /*state*/, unsigned char* key, std::size_t size, const OSSL_PARAM* parameters) {
  const auto bytes = [parameters](const char* name) {
    const OSSL_PARAM* const found = OSSL_PARAM_locate_const(parameters, name);
    return found == nullptr ? std::string_view()
                            : std::string_view(static_cast<const char*>(found->data), found->data_size);
  };
  int mode = 0;
  const std::string_view name = bytes(OSSL_KDF_PARAM_DIGEST);
  SuiteHash& hash = suite_hash(name == OSSL_DIGEST_NAME_SHA2_384);
  if ((name != OSSL_DIGEST_NAME_SHA2_256 && name != OSSL_DIGEST_NAME_SHA2_384) ||
      OSSL_PARAM_get_int(OSSL_PARAM_locate_const(parameters, OSSL_KDF_PARAM_MODE), &mode) != 1)
    return 0;
  const std::span out(reinterpret_cast<char*>(key), size);
  const std::string_view input = bytes(OSSL_KDF_PARAM_KEY);
  const std::string_view prefix = bytes(OSSL_KDF_PARAM_PREFIX);
  const std::string_view label = bytes(OSSL_KDF_PARAM_LABEL);
  if (mode == EVP_KDF_HKDF_MODE_EXTRACT_ONLY)
    return hkdf_extract(hash, bytes(OSSL_KDF_PARAM_SALT), prefix, label, input, out) ? 1 : 0;
  if (mode != EVP_KDF_HKDF_MODE_EXPAND_ONLY ||
      !hkdf_expand(hash, input, prefix, label, bytes(OSSL_KDF_PARAM_DATA), out))
    return 0;
  if (secret_listener != nullptr) (*secret_listener)(label, {out.data(), size});
  return 1;
}

}  // namespace

void expand_label(Cipher cipher, std::string_view secret, std::string_view label, std::span<char> out) {
  if (!hkdf_expand(suite_hash(cipher == Cipher::kAes256Gcm), secret, "tls13 ", label, {}, out))
    throw std::logic_error("cannot derive a TLS key");
}

const OSSL_DISPATCH* key_schedule_functions() {
  static char state;  // There is none, but OpenSSL takes null for a failure.
  static const OSSL_DISPATCH kSteps[] = {provided(
                                             OSSL_FUNC_KDF_NEWCTX, +[](void*) -> void* { return &state; }),
                                         provided(
                                             OSSL_FUNC_KDF_FREECTX, +[](void*) {}),
                                         provided(OSSL_FUNC_KDF_DERIVE, derive_for_openssl),
                                         {}};
  return kSteps;
}

SecretListener::SecretListener(OnSecret on_secret) : on_secret_(std::move(on_secret)) {
  secret_listener = &on_secret_;
}

SecretListener::~SecretListener() {
  secret_listener = nullptr;
  for (const bool is_sha384 : {false, true}) suite_hash(is_sha384).forget_key();
}

}  // namespace tidewave::net
