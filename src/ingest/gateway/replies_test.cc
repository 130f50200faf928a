// A playlist's reply is about every segment that it lists.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;

class Replies : public InBothForms {
 protected:
  void SetUp() override { publisher.decides_twice = false; }

  // The statuses of those playlists.
  std::set<int> statuses(int from, int to) {
    std::set<int> all;
    for (int number = from; number < to; ++number) {
      wait(2s);
      all.insert(growing.push(number));
    }
    return all;
  }

  Encoder growing{.rig = this, .window = 5000};
};

TEST_P(Replies, AGrowingPlaylistWhoseSegmentsAreAllPublishedAlwaysGets200) {
  growing.tags[5] = "#EXT-X-GAP";
  EXPECT_EQ(statuses(0, 400), std::set{200});
}

TEST_P(Replies, NoPlaylistThatListsASegmentThatNeverCameGets200) {
  broadcast({growing}, 0, 3);
  wait(2s);
  EXPECT_EQ(statuses(4, 400), std::set{202});
}

TEST_P(Replies, ASegmentThatCameTooLateIsRefusedHoweverFarBackItIsListed) {
  broadcast({growing}, 0, 3);
  wait(2s);
  broadcast({growing}, 4, 8);
  growing.upload(3);
  EXPECT_EQ(statuses(8, 100), std::set{409});
}

TEST_P(Replies, APlaylistWithTooManyNewSegmentsIsRefusedAndTheStreamGoesOn) {
  for (int number = 0; number < 4200; ++number) growing.upload(number);
  const http::Response reply = await(start_put("v.m3u8", growing.playlist(4199)));
  EXPECT_EQ(reply.status, 403);
  EXPECT_THAT(reply.body.view(), testing::ContainsRegex("before ([0-9]+_)?v104.ts"));
  EXPECT_EQ(statuses(4200, 4202), std::set{202});
  EXPECT_THAT(listed(0), testing::EndsWith("v4199 v4200 v4201"));
}

TEST_P(Replies, AnEndMarkerCountsInAnEmptyPlaylist) {
  broadcast({growing}, 0, 3);
  const auto text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:3\n#EXT-X-ENDLIST\n";
  EXPECT_EQ(put("v.m3u8", text), 200);
  wait(3100ms);
  EXPECT_TRUE(event().ended);
}

TEST_P(Replies, ACopyThatLostASegmentGetsNo200ForOneOtherCopysBytes) {
  broadcast({growing, growing.at(1)}, 0, 3);
  broadcast({growing.holding("diverged").at(1)}, 3, 4);
  EXPECT_EQ(growing.list(3), 202);
}

TEST_P(Replies, ABackupHearsThatItsInitSegmentIsMissing) {
  Encoder backup = growing.holding("b").as("@backup.1");
  backup.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
  broadcast({growing, backup}, 0, 4);
  EXPECT_EQ(backup.list(3), 412);
}

TEST(RepliesAfterARetry, AtAnotherOriginAre200) {
  Rig rig;
  const Encoder v{.rig = &rig, .window = 5, .label = "@main.1"};
  Encoder w = v;
  w.name = w.content = "w";
  broadcast({v, w}, 0, 5);
  rig.wait(2s);
  v.upload(5);
  EXPECT_EQ(v.at(1).push(5), 200);
  w.at(1).push(5);
  EXPECT_TRUE(broadcast({v.at(1), w.at(1)}, 6, 12));
}

// A copy that has lost its uploads sends the same, and may have had other bytes.
TEST(RepliesAfterARetry, OfAPlaylistAloneDoNotSayThatAListedSegmentIsAwaited) {
  Rig rig;
  const Encoder v{.rig = &rig, .label = "@main.1"};
  broadcast({v}, 0, 5);
  const http::Response reply = rig.await(rig.start_put(v.path(), v.playlist(4), 1, v.label));
  EXPECT_EQ(reply.status, 202);
  EXPECT_THAT(reply.body.view(), HasSubstr("v4.ts is published"));
}

INSTANTIATE_TEST_SUITE_P(, Replies, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
