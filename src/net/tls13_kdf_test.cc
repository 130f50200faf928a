#include "net/tls13_kdf.h"

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <random>
#include <vector>

#include "net/openssl.h"

namespace tidewave::net {
namespace {

struct Derivation {
  int mode;
  const char* hash;
  std::string key;
  std::string salt;
  std::string label;
  std::string context;
  std::size_t size;
};

// As OpenSSL's handshake asks: what is empty is left out.
std::string derive(const char* properties, const char* provider, Derivation given) {
  const Owned<EVP_KDF, EVP_KDF_free> kdf(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, properties));
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_KDF_get0_provider(kdf.get())), provider);
  std::string prefix = "tls13 ";
  std::vector parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &given.mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(given.hash), 0)};
  for (const auto& [name, value] : {std::pair{OSSL_KDF_PARAM_KEY, &given.key},
                                    {OSSL_KDF_PARAM_SALT, &given.salt},
                                    {OSSL_KDF_PARAM_PREFIX, &prefix},
                                    {OSSL_KDF_PARAM_LABEL, &given.label},
                                    {OSSL_KDF_PARAM_DATA, &given.context}}) {
    if (!value->empty())
      parameters.push_back(OSSL_PARAM_construct_octet_string(name, value->data(), value->size()));
  }
  parameters.push_back(OSSL_PARAM_construct_end());
  const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kdf.get()));
  std::string out(given.size, 0);
  EXPECT_EQ(EVP_KDF_derive(context.get(), as_octets(out.data()), out.size(), parameters.data()), 1);
  return out;
}

TEST(Tls13Kdf, DerivesWhatOpenSslsOwnDoes) {
  const char* ours = tls13_kdf_properties();
  if (ours == nullptr) GTEST_SKIP() << "this machine is in FIPS mode";
  std::minstd_rand random(1);
  const auto bytes = [&](std::size_t size) {
    std::string made(size, 0);
    std::ranges::generate(made, std::ref(random));
    return made;
  };
  for (int round = 0; round < 500; ++round) {
    const std::size_t size = random() % 2 == 0 ? 32 : 48;
    const char* hash = size == 32 ? "SHA256" : "SHA384";
    const Derivation expansion{EVP_KDF_HKDF_MODE_EXPAND_ONLY,
                               hash,
                               bytes(size),
                               "",
                               bytes(1 + random() % 20),
                               bytes(random() % 256),
                               1 + random() % size};
    const Derivation extraction{EVP_KDF_HKDF_MODE_EXTRACT_ONLY,
                                hash,
                                bytes(random() % 3 * 33),
                                bytes(random() % 2 * size),
                                "derived",
                                "",
                                size};
    for (const Derivation& given : {expansion, extraction})
      ASSERT_EQ(derive(ours, "tidewave", given), derive("provider=default", "default", given)) << round;
  }
}

}  // namespace
}  // namespace tidewave::net
