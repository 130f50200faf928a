// All three origins go back to a backup, and a packager has replaced its init segment since, at a
// discontinuity.
#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class Restored : public testing::Test, public Trio {
 protected:
  int put(int run, std::string_view file, std::string body) {
    const std::string path = fmt::format("/ingest/match@main.{}/{}", run, file);
    return call(0, kIngestPort, "ingest", {http::Method::kPut, path, "", Bytes(std::move(body))}).status;
  }

  void send(int run, int first, int next) {
    for (int number = first; number < next; ++number, world.run_for(2s)) {
      put(run, fmt::format("{}.m4s", number), fmt::format("run {}, segment {}", run, number));
      const PackagerPlaylist playlist{
          .first = std::max(number - 2, 0),
          .next = number + 1,
          .head = "#EXT-X-MAP:URI=\"init.mp4\"\n",
          .file = [](int listed) { return fmt::format("{}.m4s", listed); },
          .tags = [](int listed) { return listed == 3 ? "#EXT-X-DISCONTINUITY\n" : ""; }};
      put(run, "video.m3u8", playlist.text());
    }
  }

  void SetUp() override {
    ASSERT_TRUE(form());
    ASSERT_EQ(put(1, "init.mp4", "first") / 100, 2);
    send(1, 0, 3);
    const sim::MemoryDisk::Image backup = host(0).disk().image();
    ASSERT_EQ(put(1, "init.mp4", "second"), 409);
    send(1, 3, 6);
    ASSERT_EQ(newest_slot().object.digest, Digest::of("run 1, segment 2"));
    for (std::size_t at = 0; at < kOrigins; ++at) {
      host(at).kill();
      host(at).disk().restore(backup);
    }
    ASSERT_TRUE(form());
  }

  const timeline::Slot& newest_slot() {
    const timeline::Track& track = *origin(0).state().channel("match")->newest().tracks.at(0);
    return track.at(track.next - 1);
  }

  const timeline::Object second{.digest = Digest::of("second"), .format = timeline::Format::kInit};
};

TEST_F(Restored, ARunThatGoesOnIsNotListedWithTheBackupsInitSegment) {
  send(1, 6, 12);
  const timeline::Slot& slot = newest_slot();
  const bool is_listed = slot.object.digest == Digest::of("run 1, segment 11");
  const timeline::Object first{.digest = Digest::of("first"), .format = timeline::Format::kInit};
  EXPECT_KNOWN_ISSUE("replacement-never-came", is_listed ? slot.decoding->init : second,
                     /*wanted=*/testing::Eq(second), /*today=*/testing::Eq(first));
}

TEST_F(Restored, ANewRunIsListedWithItsOwn) {
  ASSERT_EQ(put(2, "init.mp4", "second") / 100, 2);
  send(2, 0, 6);
  EXPECT_EQ(newest_slot().object.digest, Digest::of("run 2, segment 5"));
  EXPECT_EQ(newest_slot().decoding->init, second);
}

}  // namespace
}  // namespace tidewave::origin
