// An unnamed packager that restarts again and again.
#include <gtest/gtest.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

// The proxy holds a playlist of the first process up until the second has begun, whose first playlist is of a
// rendition that the first never listed. The third process lasts.
TEST(CrashLoops, ARenditionThatTheNextProcesssNumbersPartedFromTheOthersIsInStepAfterARestart) {
  constexpr int kClock = 1'800'000'000;
  Rig rig;
  const auto pass = [&](std::string_view path, std::string body) {
    rig.send(http::Method::kPut, fmt::format("/ingest/match/{}", path), std::move(body), 0,
             {{"Via", "proxy"}});
  };
  const auto push = [&](const Encoder& encoder, int number) {
    pass(encoder.segment_path(encoder.first + number), std::to_string(number));
    pass(encoder.path(), encoder.playlist(encoder.first + number));
  };
  pass("master.m3u8",
       "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nb.m3u8\n");
  Encoder a{.name = "a", .first = kClock};
  Encoder b{.name = "b", .first = kClock + 17};
  push(a, 0);
  for (int number = 1; number < 4; ++number) {
    rig.wait(number < 3 ? 2s : 12s);
    pass(a.path(), a.playlist(kClock + number));
  }
  rig.wait(1s);
  pass(b.path(), b.playlist(b.first));
  rig.wait(14s);
  a.first = b.first = kClock + 33;
  for (int number = 0; number < 25; ++number) {
    rig.wait(2s);
    for (const Encoder& encoder : {a, b}) push(encoder, number);
  }
  rig.wait(1s);
  const timeline::Event& event = rig.event();
  ASSERT_EQ(event.tracks.size(), 2U);
  EXPECT_EQ(event.tracks[0]->next, event.tracks[1]->next);
  for (const auto& track : event.tracks) {
    EXPECT_EQ(track->newest().object.digest, Digest::of("24"));
    EXPECT_EQ(track->newest().placement.family, event.tracks[0]->newest().placement.family);
  }
}

}  // namespace
}  // namespace tidewave::ingest
