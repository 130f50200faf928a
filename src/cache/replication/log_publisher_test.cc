#include <gtest/gtest.h>

#include "cache/broadcast.h"

namespace tidewave::cache {
namespace {

// Or a cache that holds a timeline with ease may refuse its snapshot, as over half of its memory.
TEST(LogPublisher, ASnapshotIsNoLargerThanTheTimelineIsInMemory) {
  constexpr timeline::Number kSegments = 200;
  Broadcast broadcast;
  for (timeline::Number number = 0; number < kSegments; ++number) {
    timeline::AddSegment segment{0, number, {Digest::of(std::to_string(number)), 2'000'000}, 2s};
    segment.decoding.keys = {{.uri = fmt::format("URI={:A>1000}", number / 100)}};
    broadcast.commit({{std::string(Broadcast::kChannel), segment}}, 2s);
  }
  EXPECT_LE(broadcast.state().snapshot().size(), kSegments * sizeof(timeline::Slot));
}

TEST(LogPublisher, ACacheThatStartsIsSentFewEntriesBesideItsSnapshot) {
  Broadcast broadcast;
  broadcast.publish();
  const timeline::Master master{.variants = {{.bandwidth = 1, .other_attributes = std::string(3000, 'x')}}};
  for (std::size_t count = 0; count < 2 * LogPublisher::kFewEntries; ++count)
    broadcast.commit({{std::string(Broadcast::kChannel), timeline::SetMaster{master}}});
  const Update first = broadcast.feed.since({});
  ASSERT_GT(first.oldest_snapshot, 0);
  EXPECT_LE(3000 * (first.position - first.oldest_snapshot), 64 << 10);
}

}  // namespace
}  // namespace tidewave::cache
