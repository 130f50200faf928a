#include "origin/channel_status.h"

#include <gtest/gtest.h>

#include "support/ingest_rig.h"

namespace tidewave::origin {
namespace {

using ingest::broadcast;

TEST(ChannelStatus, IsStalledWhileOnlyItsSoundGoesOn) {
  ingest::Rig rig;
  const ingest::Encoder video{.rig = &rig, .label = "@main.1"};
  const ingest::Encoder sound{.rig = &rig, .name = "a", .label = "@main.1"};
  const auto stalled = [&] {
    NodeStatus status;
    add_channels(rig.publisher.ledger(), {}, status);
    return status.channels.at("match").at("stalled");
  };
  rig.put("master.m3u8",
          "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
          "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n",
          0, "@main.1");
  broadcast({video, sound}, 0, 3);
  broadcast({video}, 3, 10);
  EXPECT_EQ(stalled(), 0);
  broadcast({video, sound}, 10, 12);
  broadcast({sound}, 12, 17);
  EXPECT_EQ(stalled(), 1);
  // By now the video gets gaps.
  broadcast({sound}, 17, 40);
  EXPECT_EQ(stalled(), 1);
  broadcast({video, sound}, 40, 42);
  EXPECT_EQ(stalled(), 0);
}

}  // namespace
}  // namespace tidewave::origin
