#include "cache/store/store.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <rapidcheck/gtest.h>

#include "base/memory_tally.h"
#include "base/pages.h"
#include "cache/broadcast.h"

namespace tidewave::cache {
namespace {

constexpr std::uint64_t kOneBody = 1000 + Store::kOverheadPerBody;
// The live end may take two bodies, and there is no room for a third of any kind.
constexpr std::uint64_t kLimit = 2 * kOneBody * 8 / 7 + 1;
constexpr Store::Use kLive{true, Instant(0s)};
constexpr Store::Use kRewind{false, Instant(0s)};

class StoreTest : public testing::Test {
 protected:
  Digest put(Store::Use use, bool spare = false) {
    const ObjectRef ref = broadcast.publish();
    const VerifiedBody body = broadcast.body(ref);
    use.listing = Listing::of(ref);
    store.put(body, use, spare);
    return body.digest();
  }
  bool has(const Digest& digest) { return store.find(digest, kRewind).has_value(); }

  Broadcast broadcast;
  metrics::Registry metrics;
  Store store{metrics, kLimit};
};

TEST_F(StoreTest, RewindsEvictEachOtherButNeverTheLiveEnd) {
  const Digest live = put(kLive);
  const Digest first = put(kRewind);
  const Digest second = put(kRewind);
  EXPECT_FALSE(has(first));
  EXPECT_TRUE(has(second));

  const Digest newer = put(kLive);
  EXPECT_FALSE(has(put(kRewind)));
  EXPECT_TRUE(has(live));
  EXPECT_TRUE(has(newer));
}

TEST_F(StoreTest, GuestsEvictEachOtherAndNotWhatThisEdgeKeepsForItsSite) {
  const Digest own = put(kRewind);
  const Digest first = put({.is_guest = true});
  EXPECT_TRUE(has(put({.is_guest = true})));
  EXPECT_FALSE(has(first));
  EXPECT_TRUE(has(own));
}

TEST_F(StoreTest, TheLiveEndMovesOn) {
  const Digest oldest = put(kLive);
  put(kLive);
  EXPECT_TRUE(has(put(kLive)));
  EXPECT_FALSE(has(oldest));
  EXPECT_TRUE(has(put({false, Instant(Store::kLiveFor)})));
}

TEST_F(StoreTest, SweepsSpareCopiesAndWhatTheTimelineForgot) {
  const Digest spare = put(kLive, true);
  const Digest kept = put(kLive);
  store.sweep(broadcast.state(), Instant(Store::kLiveFor));
  EXPECT_FALSE(has(spare));
  EXPECT_TRUE(has(kept));

  broadcast.commit({{std::string(Broadcast::kChannel), timeline::TakeDown{}}});
  store.sweep(broadcast.state(), Instant(Store::kLiveFor));
  EXPECT_EQ(store.bytes(), 0);
}

TEST(StoreMemory, ItsCountCoversTheWholePagesOfEachBodyAndWhatItsEntryTakes) {
  metrics::Registry metrics;
  Store store(metrics, 1 << 30);
  MemoryTally tally;
  constexpr std::size_t kBodies = 500;
  std::ignore = Digest::of("OpenSSL allocates at its first use");
  const std::size_t heap_before = mallinfo2().uordblks;
  for (std::size_t nth = 0; nth < kBodies; ++nth) {
    const auto body = VerifiedBody::at_ingest(Bytes(fmt::format("{:<{}}", nth, kSmallestLent + 1)));
    store.put(body.for_sending().keeping(tally.charge(1)), kRewind);
  }
  EXPECT_GE(store.bytes(), kBodies * (kSmallestLent + page_size()) + (mallinfo2().uordblks - heap_before));
}

RC_GTEST_FIXTURE_PROP(StoreTest, NeverExceedsItsLimit, (const std::vector<bool>& uses)) {
  Instant now;
  std::uint64_t limit = kLimit;
  for (const bool live : uses) {
    now += std::chrono::seconds(*rc::gen::inRange(0, 15));
    if (*rc::gen::inRange(0, 10) == 0) store.set_limit(limit = *rc::gen::inRange(0, 9000));
    store.put(broadcast.body(broadcast.publish(0, *rc::gen::inRange(10, 3000))), {live, now});
    RC_ASSERT(store.bytes() <= limit);
  }
}

}  // namespace
}  // namespace tidewave::cache
