#include "base/fingerprint.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace tidewave {
namespace {

TEST(Fingerprint, PassesOnlyTheSameBytesUnderTheSameDigest) {
  for (const std::size_t size : {1, 15, 16, 17, 4096, 100'003}) {
    const std::string content(size, 'x');
    const VerifiedBody body = VerifiedBody::at_ingest(Bytes(content));
    const Fingerprint fingerprint(body);
    const auto same = fingerprint.check(Bytes(content), body.digest());
    ASSERT_TRUE(same) << size;
    EXPECT_EQ(same->digest(), body.digest());
    EXPECT_TRUE(same->bytes().view() == content);

    EXPECT_FALSE(fingerprint.check(Bytes(content), Digest::of("another"))) << size;
    for (const std::size_t at : {std::size_t{0}, size / 2, size - 1}) {
      std::string damaged = content;
      damaged[at] ^= 1;
      EXPECT_FALSE(fingerprint.check(Bytes(damaged), body.digest())) << size << ", " << at;
    }
    for (const std::string& other : {content + '\0', content.substr(1), std::string()})
      EXPECT_FALSE(fingerprint.check(Bytes(other), body.digest())) << size;
  }
}

TEST(Fingerprint, RefusesAFileThatHasGrownByTwoOrFourGibibytes) {
  constexpr std::size_t kSize = 100;
  constexpr std::size_t kMapped = (std::size_t{4} << 30) + kSize;
  void* const zeros = mmap(nullptr, kMapped, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(zeros, MAP_FAILED);
  const Bytes grown(nullptr, {static_cast<const char*>(zeros), kMapped});
  const VerifiedBody body = VerifiedBody::at_ingest(grown.slice(0, kSize));
  const Fingerprint fingerprint(body);
  EXPECT_TRUE(fingerprint.check(grown.slice(0, kSize), body.digest()));
  EXPECT_FALSE(fingerprint.check(grown.slice(0, (std::size_t{2} << 30) + kSize), body.digest()));
  EXPECT_FALSE(fingerprint.check(grown, body.digest()));
  munmap(zeros, kMapped);
}

}  // namespace
}  // namespace tidewave
