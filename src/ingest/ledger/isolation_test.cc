// Long playlists are read off the loop. That must delay no other channel, and reorder nothing in their own.
#include <gmock/gmock.h>

#include "ingest/limits.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

class IsolationTest : public testing::Test, public Rig {
 protected:
  using Replies = std::vector<std::shared_ptr<Reply>>;

  // Four other channels send six long playlists each. The simulator takes 1 ms to read one.
  Replies start_side_channels() {
    const std::string text =
        Encoder{.window = 5000}.playlist(4999) + "#EXT-X-BYTERANGE:1\n#EXTINF:2,\nv.ts\n";
    Replies replies;
    for (int at = 0; at < 24; ++at)
      replies.push_back(
          send(http::Method::kPut, fmt::format("/ingest/side{}@main.1/{}.m3u8", at / 6, at), text));
    return replies;
  }

  static auto answered(const Replies& replies) {
    return std::ranges::count_if(replies, [](const auto& reply) { return reply->response.status != 0; });
  }

  Encoder v{.rig = this, .label = "@main.1"};
};

TEST_F(IsolationTest, AShortPlaylistIsPublishedWhileOthersWaitToBeRead) {
  const Replies side = start_side_channels();
  EXPECT_EQ(answered(side), 0);
  EXPECT_GT(metrics.total("tidewave_origin_upload_buffer_bytes"), 0);
  EXPECT_EQ(v.push(0), 200);
  EXPECT_LT(answered(side), 6);
  for (const auto& reply : side) EXPECT_EQ(await(reply).status, 400);
  EXPECT_EQ(metrics.total("tidewave_origin_upload_buffer_bytes"), 0);
}

TEST_F(IsolationTest, ALongPlaylistGoesAheadOfOtherChannelsBacklogs) {
  const Replies side = start_side_channels();
  v.head = fmt::format("#{}\n", std::string(20'000, '-'));
  EXPECT_EQ(v.push(0), 200);
  EXPECT_LT(answered(side), 8);
}

TEST_F(IsolationTest, PlaylistsKeepTheirOrderAndTheirTimesOfArrival) {
  ASSERT_EQ(v.upload(0), 200);
  ASSERT_EQ(v.upload(1), 200);
  publisher.facts.clear();
  start_side_channels();
  const StreamClock sent = world.elapsed();
  start_put(v.path(), v.playlist(0, fmt::format("#{}\n", std::string(1'000'000, '-'))), 0, v.label);
  EXPECT_EQ(v.list(1), 200);
  ASSERT_EQ(publisher.facts.size(), 2);
  for (const int at : {0, 1}) {
    EXPECT_EQ(std::get<MediaPlaylist>(publisher.facts[at].what).next(), at + 1);
    EXPECT_EQ(publisher.facts[at].sender.times.value_or(Times{}).done, sent);
  }
  EXPECT_EQ(listed(0), "v0 v1");
}

TEST_F(IsolationTest, ADayLongPlaylistKeepsItsLength) {
  constexpr int kDay = 43'200;
  v.window = kDay;
  v.push(kDay - 1);
  const auto& playlist = std::get<MediaPlaylist>(publisher.facts.back().what);
  EXPECT_LE(playlist.segments.size(), kMostMissing);
  EXPECT_EQ((playlist.dropped + std::ssize(playlist.segments)) * 2s, 24h);
}

}  // namespace
}  // namespace tidewave::ingest
