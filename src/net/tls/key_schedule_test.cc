#include "net/tls/key_schedule.h"

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <algorithm>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/text.h"
#include "net/tls/key_derivation.h"
#include "net/tls/provider.h"

namespace tidewave::net {
namespace {

std::optional<std::string> derive_by(const char* provider, Cipher cipher,
                                     const std::vector<OSSL_PARAM>& parameters, std::size_t size) {
  const Owned<EVP_KDF, EVP_KDF_free> kdf(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, provider));
  const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kdf.get()));
  std::vector<OSSL_PARAM> all = parameters;
  const char* hash = cipher == Cipher::kAes256Gcm ? OSSL_DIGEST_NAME_SHA2_384 : OSSL_DIGEST_NAME_SHA2_256;
  all.push_back(OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(hash), 0));
  all.push_back(OSSL_PARAM_construct_end());
  std::string out(size, '\0');
  if (EVP_KDF_derive(context.get(), as_octets(out.data()), size, all.data()) != 1) return std::nullopt;
  return to_hex(out);
}

TEST(KeySchedule, AgreesWithOpenSslsOwnInEveryKindOfStep) {
  ASSERT_NE(provider_query(), nullptr);
  std::minstd_rand random(1);
  const auto any = [&](std::size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::ref(random));
    return bytes;
  };
  for (int round = 0; round < 2000; ++round) {
    const Cipher cipher = random() % 2 == 0 ? Cipher::kAes128Gcm : Cipher::kAes256Gcm;
    const std::size_t hash_size = cipher == Cipher::kAes256Gcm ? 48 : 32;
    const bool extracts = random() % 2 == 0;
    int mode = extracts ? EVP_KDF_HKDF_MODE_EXTRACT_ONLY : EVP_KDF_HKDF_MODE_EXPAND_ONLY;
    // What a key exchange gives may be longer than a block.
    const std::string key = any(extracts ? 1 + random() % 300 : hash_size);
    const std::string label = any(1 + random() % 249);
    const std::string other = any(hash_size);
    std::vector parameters{OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
                           octets(OSSL_KDF_PARAM_PREFIX, "tls13 "), octets(OSSL_KDF_PARAM_LABEL, label)};
    if (!extracts || random() % 2 == 0) parameters.push_back(octets(OSSL_KDF_PARAM_KEY, key));
    if (random() % 2 == 0)
      parameters.push_back(octets(extracts ? OSSL_KDF_PARAM_SALT : OSSL_KDF_PARAM_DATA, other));
    const std::size_t size = extracts ? hash_size : 1 + random() % hash_size;
    const auto theirs = derive_by("provider=default", cipher, parameters, size);
    ASSERT_TRUE(theirs) << round;
    ASSERT_EQ(derive_by("provider=tidewave", cipher, parameters, size), theirs) << round;
  }
}

// The server's handshake keys of RFC 8448, section 3.
TEST(KeySchedule, ExpandsAsTheRfcsExampleDoes) {
  const std::string secret =
      from_hex("b67b7d690cc16c4e75e54213cb2d37b4e9c912bcded9105d42befd59d391ad38").value();
  std::string key(16, '\0');
  std::string iv(12, '\0');
  expand_label(Cipher::kAes128Gcm, secret, "key", key);
  expand_label(Cipher::kAes128Gcm, secret, "iv", iv);
  EXPECT_EQ(to_hex(key), "3fce516009c21727d0f2e4e86ee403bc");
  EXPECT_EQ(to_hex(iv), "5d313eb2671276ee13000b30");
}

TEST(KeySchedule, RefusesWhatItCannotDerive) {
  ASSERT_NE(provider_query(), nullptr);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::string secret(32, 's');
  const auto expands = [&](std::string_view key, const std::string& label, std::size_t size) {
    return derive_by("provider=tidewave", Cipher::kAes128Gcm,
                     {OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode), octets(OSSL_KDF_PARAM_KEY, key),
                      octets(OSSL_KDF_PARAM_LABEL, label)},
                     size)
        .has_value();
  };
  EXPECT_TRUE(expands(secret, "key", 32));
  EXPECT_FALSE(expands(secret, "key", 33));
  EXPECT_FALSE(expands(secret, std::string(256, 'l'), 32));
  EXPECT_FALSE(expands("", "key", 32));
}

}  // namespace
}  // namespace tidewave::net
