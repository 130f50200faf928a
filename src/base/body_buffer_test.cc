#include "base/body_buffer.h"

#include <gtest/gtest.h>

#include <random>

#include "base/digest.h"

namespace tidewave {
namespace {

TEST(BodyBuffer, GivesTheDigestOfAllItsBytesHoweverTheyCame) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    BodyBuffer buffer;
    std::string all;
    bool has_hashed = false;
    for (std::size_t pieces = 1 + random() % 6; pieces > 0; --pieces) {
      const std::string piece(1 + random() % 50'000, static_cast<char>(random()));
      if (random() % 3 == 0) buffer.reserve_for_sending(random() % 200'000);
      all += piece;
      buffer.append(piece);
      if (random() % 3 != 0) continue;
      buffer.hash();
      has_hashed = true;
    }
    const Bytes bytes = buffer.take();
    ASSERT_TRUE(bytes.view() == all) << round;
    EXPECT_EQ(bytes.known_digest() != nullptr, has_hashed) << round;
    EXPECT_EQ(Digest::of(bytes), Digest::of(all)) << round;
    EXPECT_EQ(buffer.size(), 0);
  }
}

TEST(BodyBuffer, ItsDigestVouchesForNoOtherBytes) {
  BodyBuffer buffer;
  buffer.append("a segment");
  buffer.hash();
  const Bytes bytes = buffer.take();
  const Digest whole = Digest::of("a segment");
  EXPECT_TRUE(VerifiedBody::check(bytes, whole));
  EXPECT_FALSE(VerifiedBody::check(bytes, Digest::of("another")));
  EXPECT_FALSE(VerifiedBody::check(bytes.slice(1), whole));
  EXPECT_EQ(Digest::of(bytes.for_this_thread()), whole);
  EXPECT_EQ(Digest::of(bytes.keeping(std::make_shared<int>())), whole);
}

TEST(BodyBuffer, ABodyForSendingIsNotCopiedAgain) {
  BodyBuffer buffer;
  buffer.reserve_for_sending(100'000);
  buffer.append(std::string(100'000, 'x'));
  const Bytes bytes = buffer.take();
  EXPECT_TRUE(bytes.can_be_lent());
  EXPECT_EQ(static_cast<const void*>(bytes.for_sending().data()), bytes.data());
}

}  // namespace
}  // namespace tidewave
