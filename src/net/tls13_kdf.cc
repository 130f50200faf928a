#include "net/tls13_kdf.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "net/openssl.h"

namespace tidewave::net {
namespace {

constexpr std::size_t kSha256Size = 32;
constexpr std::size_t kSha384Size = 48;
constexpr std::size_t kLongestLabel = 249;
constexpr std::size_t kLongestContext = 255;

using Hmac = Owned<EVP_MAC_CTX, EVP_MAC_CTX_free>;

thread_local SecretWatch::Derived watcher;

struct Secret {
  ~Secret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }
  std::array<char, kSha384Size> bytes{};
};

Hmac make_hmac(const char* hash) {
  const Owned<EVP_MAC, EVP_MAC_free> algorithm(EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr));
  Hmac hmac(algorithm ? EVP_MAC_CTX_new(algorithm.get()) : nullptr);
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, const_cast<char*>(hash), 0),
      OSSL_PARAM_construct_end()};
  if (hmac && EVP_MAC_CTX_set_params(hmac.get(), parameters.data()) != 1) hmac.reset();
  return hmac;
}

// The hash is as long as the key.
bool hmac(std::string_view key, std::string_view text, std::span<char> out) {
  thread_local const Hmac sha256 = make_hmac("SHA256");
  thread_local const Hmac sha384 = make_hmac("SHA384");
  EVP_MAC_CTX* mac = key.size() == kSha256Size   ? sha256.get()
                     : key.size() == kSha384Size ? sha384.get()
                                                 : nullptr;
  Secret whole;
  std::size_t size = 0;
  const bool done = mac != nullptr && out.size() <= key.size() &&
                    EVP_MAC_init(mac, as_octets(key.data()), key.size(), nullptr) == 1 &&
                    EVP_MAC_update(mac, as_octets(text.data()), text.size()) == 1 &&
                    EVP_MAC_final(mac, as_octets(whole.bytes.data()), &size, whole.bytes.size()) == 1;
  if (done) std::copy_n(whole.bytes.begin(), out.size(), out.begin());
  return done;
}

bool expand(std::string_view secret, std::string_view label, std::string_view context, std::span<char> out) {
  constexpr std::string_view kPrefix = "tls13 ";
  constexpr char kFirstBlock = 1;
  if (label.size() > kLongestLabel || context.size() > kLongestContext) return false;
  thread_local std::string info;
  info = {0, static_cast<char>(out.size()), static_cast<char>(kPrefix.size() + label.size())};
  info.append(kPrefix).append(label).append(1, static_cast<char>(context.size())).append(context) +=
      kFirstBlock;
  return hmac(secret, info, out);
}

// The key schedule's next stage, from the one before, if any, and new key material, if any.
bool extract(std::string_view previous, std::string_view material, std::span<char> out) {
  const std::size_t size = out.size();
  const Secret zeros;
  Secret salt;
  if (size > salt.bytes.size()) return false;
  if (!previous.empty()) {
    static const std::array<Owned<EVP_MD, EVP_MD_free>, 2> hashes{
        Owned<EVP_MD, EVP_MD_free>(EVP_MD_fetch(nullptr, "SHA256", nullptr)),
        Owned<EVP_MD, EVP_MD_free>(EVP_MD_fetch(nullptr, "SHA384", nullptr))};
    std::array<char, kSha384Size> of_nothing{};
    const EVP_MD* hash = hashes[size == kSha256Size ? 0 : 1].get();
    if (EVP_Digest("", 0, as_octets(of_nothing.data()), nullptr, hash, nullptr) != 1 ||
        !expand(previous, "derived", {of_nothing.data(), size}, std::span(salt.bytes).first(size)))
      return false;
  }
  return hmac({salt.bytes.data(), size},
              material.empty() ? std::string_view(zeros.bytes.data(), size) : material, out);
}

// OpenSSL's handshake passes all parameters with the call, so a context holds nothing.
int derive(void* /*context*/, unsigned char* key, std::size_t size, const OSSL_PARAM* parameters) {
  const auto text = [&](const char* name) {
    const OSSL_PARAM* found = OSSL_PARAM_locate_const(parameters, name);
    return found == nullptr ? "" : std::string_view(static_cast<const char*>(found->data), found->data_size);
  };
  const std::span out(reinterpret_cast<char*>(key), size);
  int mode = 0;
  if (OSSL_PARAM_get_int(OSSL_PARAM_locate_const(parameters, OSSL_KDF_PARAM_MODE), &mode) != 1) return 0;
  if (mode == EVP_KDF_HKDF_MODE_EXTRACT_ONLY)
    return extract(text(OSSL_KDF_PARAM_SALT), text(OSSL_KDF_PARAM_KEY), out);
  const std::string_view label = text(OSSL_KDF_PARAM_LABEL);
  if (mode != EVP_KDF_HKDF_MODE_EXPAND_ONLY ||
      !expand(text(OSSL_KDF_PARAM_KEY), label, text(OSSL_KDF_PARAM_DATA), out))
    return 0;
  if (watcher && label.ends_with(" ap traffic")) watcher(label.starts_with('s'), {out.data(), size});
  return 1;
}

template <class Function>
OSSL_DISPATCH entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* algorithms(void* /*provider*/, int operation, int* no_cache) {
  static char context = 0;
  static const std::array<OSSL_DISPATCH, 4> functions{
      entry(
          OSSL_FUNC_KDF_NEWCTX, +[](void*) -> void* { return &context; }),
      entry(
          OSSL_FUNC_KDF_FREECTX, +[](void*) {}),
      entry(OSSL_FUNC_KDF_DERIVE, derive)};
  static const std::array<OSSL_ALGORITHM, 2> kdfs{
      {{OSSL_KDF_NAME_TLS1_3_KDF, "provider=tidewave", functions.data()}}};
  *no_cache = 0;
  return operation == OSSL_OP_KDF ? kdfs.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** offered, void**) {
  static const std::array<OSSL_DISPATCH, 2> functions{entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, algorithms)};
  *offered = functions.data();
  return 1;
}

}  // namespace

void expand_label(std::string_view secret, std::string_view label, std::string_view context,
                  std::span<char> out) {
  if (!expand(secret, label, context, out))
    throw std::logic_error("cannot derive a TLS key: " + take_openssl_error());
}

SecretWatch::SecretWatch(Derived derived) {
  watcher = std::move(derived);
}

SecretWatch::~SecretWatch() {
  watcher = nullptr;
}

const char* tls13_kdf_properties() {
  static const bool loaded = EVP_default_properties_is_fips_enabled(nullptr) != 1 &&
                             OSSL_PROVIDER_add_builtin(nullptr, "tidewave", start_provider) == 1 &&
                             OSSL_PROVIDER_try_load(nullptr, "tidewave", 1) != nullptr;
  return loaded ? "?provider=tidewave" : nullptr;
}

}  // namespace tidewave::net
