#include "net/tls/key_schedule.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <openssl/provider.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <stdexcept>
#include <utility>

#include "net/tls/openssl.h"

namespace tidewave::net {
namespace {

thread_local const SecretListener::OnSecret* secret_listener = nullptr;

using HashOutput = std::array<char, SHA384_DIGEST_LENGTH>;

// OpenSSL deprecates its plain hash functions. They alone neither allocate nor lock.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
template <class State, auto Begin, auto Add, auto End>
HashOutput hash_both(std::string_view first, std::string_view second) {
  HashOutput output{};
  State state;
  Begin(&state);
  Add(&state, first.data(), first.size());
  Add(&state, second.data(), second.size());
  End(as_octets(output.data()), &state);
  OPENSSL_cleanse(&state, sizeof state);
  return output;
}

struct SuiteHash {
  HashOutput (*of)(std::string_view first, std::string_view second);
  std::size_t size;
  std::size_t block_size;
};
constexpr SuiteHash kSha256{hash_both<SHA256_CTX, SHA256_Init, SHA256_Update, SHA256_Final>,
                            SHA256_DIGEST_LENGTH, SHA256_CBLOCK};
constexpr SuiteHash kSha384{hash_both<SHA512_CTX, SHA384_Init, SHA384_Update, SHA384_Final>,
                            SHA384_DIGEST_LENGTH, SHA512_CBLOCK};
#pragma GCC diagnostic pop

// RFC 2104. TLS has no key longer than a block, and never wants more than one output.
bool hmac(const SuiteHash& hash, std::string_view key, std::string_view message, std::span<char> out) {
  if (key.size() > hash.block_size || out.size() > hash.size) return false;
  std::array<char, SHA512_CBLOCK> pad{};
  key.copy(pad.data(), pad.size());
  for (char& byte : pad) byte ^= 0x36;
  HashOutput output = hash.of({pad.data(), hash.block_size}, message);
  for (char& byte : pad) byte ^= 0x36 ^ 0x5c;
  output = hash.of({pad.data(), hash.block_size}, {output.data(), hash.size});
  std::copy_n(output.begin(), out.size(), out.begin());
  OPENSSL_cleanse(pad.data(), pad.size());
  OPENSSL_cleanse(output.data(), output.size());
  return true;
}

bool hkdf_expand(const SuiteHash& hash, std::string_view secret, std::string_view prefix,
                 std::string_view label, std::string_view context, std::span<char> out) {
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
  return hmac(hash, secret, {info.data(), end}, out);
}

// The next stage's secret, from the last stage's and new input. Zeros stand for either if it is empty.
bool hkdf_extract(const SuiteHash& hash, std::string_view previous, std::string_view prefix,
                  std::string_view label, std::string_view input, std::span<char> out) {
  constexpr HashOutput kZeros{};
  HashOutput salt{};
  const bool has_salt =
      previous.empty() || hkdf_expand(hash, previous, prefix, label, {hash.of("", "").data(), hash.size},
                                      {salt.data(), hash.size});
  if (input.empty()) input = {kZeros.data(), hash.size};
  const bool is_done = has_salt && hmac(hash, {salt.data(), hash.size}, input, out);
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
  const SuiteHash& hash = name == OSSL_DIGEST_NAME_SHA2_384 ? kSha384 : kSha256;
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

template <class Function>
OSSL_DISPATCH provided(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

int start_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*of_core*/,
                   const OSSL_DISPATCH** ours, void** state) {
  // It keeps no state, but OpenSSL takes null for a failure.
  static const OSSL_DISPATCH kSteps[] = {provided(
                                             OSSL_FUNC_KDF_NEWCTX, +[](void* provider) { return provider; }),
                                         provided(
                                             OSSL_FUNC_KDF_FREECTX, +[](void*) {}),
                                         provided(OSSL_FUNC_KDF_DERIVE, derive_for_openssl),
                                         {}};
  static OSSL_ALGORITHM algorithms[] = {{OSSL_KDF_NAME_TLS1_3_KDF, "provider=tidewave", kSteps}, {}};
  static const OSSL_DISPATCH kProvider[] = {
      provided(
          OSSL_FUNC_PROVIDER_QUERY_OPERATION,
          +[](void*, int operation, int* may_not_cache) -> const OSSL_ALGORITHM* {
            *may_not_cache = 0;
            return operation == OSSL_OP_KDF ? algorithms : nullptr;
          }),
      {}};
  *ours = kProvider;
  *state = algorithms;
  return 1;
}

}  // namespace

void expand_label(Cipher cipher, std::string_view secret, std::string_view label, std::span<char> out) {
  if (!hkdf_expand(cipher == Cipher::kAes256Gcm ? kSha384 : kSha256, secret, "tls13 ", label, {}, out))
    throw std::logic_error("cannot derive a TLS key");
}

const char* key_schedule_query() {
  // The last argument keeps OpenSSL's default provider, which loading another would turn off.
  static const Owned<OSSL_PROVIDER, OSSL_PROVIDER_unload> provider(
      EVP_default_properties_is_fips_enabled(nullptr) != 1 &&
              OSSL_PROVIDER_add_builtin(nullptr, "tidewave", start_provider) == 1
          ? OSSL_PROVIDER_try_load(nullptr, "tidewave", 1)
          : nullptr);
  return provider ? "?provider=tidewave" : nullptr;
}

SecretListener::SecretListener(OnSecret on_secret) : on_secret_(std::move(on_secret)) {
  secret_listener = &on_secret_;
}

SecretListener::~SecretListener() {
  secret_listener = nullptr;
}

}  // namespace tidewave::net
