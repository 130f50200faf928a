// Each fast cipher that this processor can run must give exactly what OpenSSL gives.
#include "net/tls/aead.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace tidewave::net {
namespace {

class AeadTest : public testing::TestWithParam<Cipher> {
 protected:
  std::string bytes(std::size_t size) {
    std::string text(size, '\0');
    for (char& byte : text) byte = static_cast<char>(random_());
    return text;
  }

  std::vector<std::string_view> cut(std::string_view rest) {
    std::vector<std::string_view> pieces;
    for (; !rest.empty(); rest.remove_prefix(pieces.back().size())) {
      pieces.push_back(rest.substr(0, 1 + random_() % (random_() % 2 == 0 ? 20 : rest.size())));
    }
    return pieces;
  }

  static std::vector<std::unique_ptr<Aead>> fast_ciphers(std::string_view key) {
    std::vector<std::unique_ptr<Aead>> all;
    all.push_back(Aead::make(GetParam(), key));
#ifdef __x86_64__
    all.push_back(Aead::make_avx2(GetParam(), key));
    if (auto installed = Aead::make_avx2_in_one_pass(GetParam(), key)) all.push_back(std::move(installed));
#endif
    return all;
  }

  // Under a new key and nonce.
  void compare(std::size_t size, std::size_t forgeries) {
    const std::string key = bytes(Aead::key_size(GetParam()));
    const std::string header = bytes(5);
    const std::string content = bytes(size);
    Aead::Nonce nonce{};
    bytes(nonce.size()).copy(nonce.data(), nonce.size());
    std::string expected(size + Aead::kTagSize, '\0');
    Aead::make_portable(GetParam(), key)
        ->seal(nonce, header, std::array{std::string_view(content)}, expected.data());

    for (const auto& aead : fast_ciphers(key)) {
      std::string sealed(expected.size(), '\0');
      aead->seal(nonce, header, cut(content), sealed.data());
      ASSERT_TRUE(sealed == expected) << size;
      std::string opened(size, '\0');
      ASSERT_TRUE(aead->open(nonce, header, sealed, opened.data()) && opened == content) << size;
      ASSERT_FALSE(aead->open(nonce, bytes(5), sealed, opened.data()));
      for (std::size_t i = 0; i < forgeries; ++i) {
        sealed = expected;
        sealed[sealed.size() - 1 - i] ^= static_cast<char>(1 << random_() % 8);
        ASSERT_FALSE(aead->open(nonce, header, sealed, opened.data())) << size << " " << i;
      }
    }
  }

 private:
  std::mt19937 random_{1};
};

TEST_P(AeadTest, AgreesWithOpenSslAtEverySizeOfRecord) {
  for (std::size_t size = 1; size <= 16'640 && !HasFailure(); ++size) compare(size, 0);
}

TEST_P(AeadTest, NoticesAChangeInAnyByte) {
  for (const std::size_t size : {1, 16, 255, 256, 257, 1000, 16'385}) compare(size, size + Aead::kTagSize);
}

// libgcrypt reads its mode when it is loaded, so this needs a fresh process.
TEST_P(AeadTest, WorksOnAMachineInFipsMode) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  setenv("LIBGCRYPT_FORCE_FIPS_MODE", "1", 1);
  EXPECT_EXIT((compare(1000, 1), std::_Exit(HasFailure() ? 1 : 0)), testing::ExitedWithCode(0), "");
  unsetenv("LIBGCRYPT_FORCE_FIPS_MODE");
}

INSTANTIATE_TEST_SUITE_P(Gcm, AeadTest, testing::Values(Cipher::kAes128Gcm, Cipher::kAes256Gcm));

}  // namespace
}  // namespace tidewave::net
