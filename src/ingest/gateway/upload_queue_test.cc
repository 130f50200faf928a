#include "ingest/gateway/upload_queue.h"

#include <gtest/gtest.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

// The window's size after many rounds, each of which takes `per_upload` for every upload in the window.
std::size_t settled_window(Duration least_commit_time, Duration per_upload, Duration storing = {}) {
  UploadWindow window;
  Instant now;
  Duration work{};
  for (int round = 0; round < 100; ++round) {
    const Instant admitted = now;
    now += storing + least_commit_time + per_upload * window.size();
    work += per_upload * window.size();
    window.measure({admitted, admitted + storing, now, least_commit_time, work});
  }
  return window.size();
}

TEST(UploadWindow, IsWideBetweenDistantOriginsAndNarrowOnBusyOnes) {
  EXPECT_GT(settled_window(70ms, 60us), 1000);
  EXPECT_GT(settled_window(70ms, 60us, /*storing=*/800ms), 1000);
  EXPECT_LT(settled_window(70ms, 2ms), 130);
  EXPECT_LT(settled_window(2ms, 2ms), 40);
  EXPECT_EQ(settled_window(70ms, 60us, /*storing=*/2s), UploadWindow::kSmallest);
}

// As measured with 512 channels: an upload is stored in 90 ms, and committed in 280.
TEST(UploadWindow, StaysWideBetweenDistantOriginsWhileTheLoopHasTimeToSpare) {
  const auto size_at = [](int percent_busy) {
    UploadWindow window;
    Instant now;
    for (int round = 1; round <= 20; ++round) {
      const Instant admitted = std::exchange(now, now + 370ms);
      window.measure({admitted, admitted + 90ms, now, 70ms, 3700us * percent_busy * round});
    }
    return window.size();
  };
  EXPECT_GT(size_at(65), 1000);
  EXPECT_EQ(size_at(90), UploadWindow::kSmallest);
}

TEST(UploadQueue, AFollowUpGoesFirstUntilItsChannelsTurnIsOver) {
  constexpr UploadQueue::Id kOther = 1;
  constexpr UploadQueue::Id kFollowing = 2;
  UploadQueue queue;
  const Instant now;
  queue.add("first", 0, kFollowing, now);
  queue.add("other", 0, kOther, now);
  int in_a_row = 0;
  for (; queue.admit(now) == kFollowing && in_a_row < 1000; ++in_a_row) {
    queue.leave("first", now);
    queue.add("first", 0, kFollowing, now);
  }
  EXPECT_EQ(in_a_row, 64);
}

class FullQueue : public testing::Test, public Rig {
 protected:
  std::shared_ptr<Reply> start(std::string_view path, std::string body) {
    return send(http::Method::kPut, fmt::format("/ingest/{}", path), std::move(body));
  }
};

TEST_F(FullQueue, ARetryJoinsTheUploadThatItRepeatsAndOtherBytesDoNot) {
  for (std::size_t nth = 0; nth < UploadWindow::kLargest; ++nth)
    start(fmt::format("side{}@main.1/{}.ts", nth / 16, nth), "side");
  std::vector<std::shared_ptr<Reply>> replies;
  for (const char* body : {"first", "first", "first", "second", "first"})
    replies.push_back(start("match@main.1/0.ts", body));
  for (const auto& reply : replies) EXPECT_EQ(await(reply).status, 200);
  EXPECT_EQ(std::ranges::count(publisher.facts, "match", &IngestRequest::channel), 3);
}

TEST_F(FullQueue, AChannelThatIsPassedOverGetsNoPartsAndOnlyHalfOfTheBuffer) {
  settings.max_buffered = {4'000'000};
  settings.defaults.low_latency = true;
  reconfigure();
  publisher.store_time = 2s;
  for (std::size_t nth = 0; nth < UploadWindow::kLargest; ++nth)
    start(fmt::format("side{}@main.1/{}.ts", nth / 16, nth), "side");
  start("late@main.1/0.ts", "first");
  const auto gets_parts = [&](std::string_view target) {
    return gateways[0]->watch_body({http::Method::kPut, target}) != nullptr;
  };
  EXPECT_TRUE(gets_parts("/ingest/late@main.1/1.m4s"));
  wait(1500ms);
  EXPECT_FALSE(gets_parts("/ingest/late@main.1/1.m4s"));
  EXPECT_TRUE(gets_parts("/ingest/side0@main.1/16.m4s"));
  EXPECT_EQ(start("late@main.1/1.ts", "second")->response.status, 503);
  EXPECT_EQ(await(start("side0@main.1/16.ts", "side")).status, 200);
}

using EmptyQueue = FullQueue;

TEST_F(EmptyQueue, EqualMastersShareACommitAndKeepTheirOrderWithOthers) {
  std::vector<std::shared_ptr<Reply>> replies;
  for (const int rate : {1000, 1000, 1000, 2000, 1000, 1000}) {
    replies.push_back(start("match@main.1/master.m3u8",
                            fmt::format("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH={}\nv.m3u8\n", rate)));
  }
  for (const auto& reply : replies) EXPECT_EQ(await(reply).status, 200);
  EXPECT_EQ(std::ranges::count(publisher.facts, "match", &IngestRequest::channel), 3);
}

TEST_F(FullQueue, ChannelsWithoutPriorityAreRefusedFirst) {
  settings.max_buffered = {100'000};
  settings.channels["match"].priority = true;
  reconfigure();
  const std::string body(20'000, 'x');
  for (const char* path : {"a@main.1/0.ts", "b@main.1/0.ts", "c@main.1/0.ts"})
    EXPECT_EQ(start(path, body)->response.status, 0);
  EXPECT_EQ(start("d@main.1/0.ts", body)->response.status, 503);
  EXPECT_EQ(await(start("match@main.1/0.ts", body)).status, 200);
}

// Its window is full, and "new" has waited longer than "old".
class FullWindow : public testing::Test {
 protected:
  static constexpr UploadQueue::Id kOld = 1;
  static constexpr UploadQueue::Id kNew = 2;

  FullWindow() {
    for (std::size_t nth = 0; nth < queue.window().size(); ++nth) {
      queue.add("filler", 0, 0, now);
      queue.admit(now);
    }
    queue.add("new", 9, kNew, now);
    queue.add("old", 5, kOld, now);
  }
  std::optional<UploadQueue::Id> next() {
    queue.leave("filler", now);
    return queue.admit(now);
  }

  UploadQueue queue;
  Instant now;
};

TEST_F(FullWindow, ServesABurstInOrder) {
  now += UploadQueue::kLongestBurst;
  EXPECT_FALSE(queue.is_passed_over("new", now));
  EXPECT_EQ(next(), kNew);
}

TEST_F(FullWindow, ServesAnOverloadByRank) {
  now += 2s;
  EXPECT_EQ(next(), kOld);
  EXPECT_TRUE(queue.is_passed_over("new", now));
  now += 6s;
  EXPECT_FALSE(queue.is_passed_over("old", now));
}

TEST_F(FullWindow, EndsATurnForAChannelOfHigherRank) {
  now += 2s;
  for (int more = 0; more < 10; ++more) queue.add("new", 9, kNew, now);
  ASSERT_EQ(next(), kOld);
  ASSERT_EQ(next(), kNew);
  queue.add("oldest", 1, 3, now);
  EXPECT_EQ(next(), 3);
}

TEST_F(FullWindow, GivesAChannelThatSendsMoreOneTurnAtItsRank) {
  for (int more = 0; more < 1000; ++more) queue.add("old", 5, kOld, now);
  now += 2s;
  int in_a_row = 0;
  while (next() == kOld) ++in_a_row;
  EXPECT_EQ(in_a_row, 64);
}

}  // namespace
}  // namespace tidewave::ingest
