// A run is listed whole, and with its own files, whatever times the origins give its uploads.
#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/origin_trio.h"
#include "timeline/clip.h"

namespace tidewave::origin {
namespace {

constexpr std::size_t kRestarted = 1;

std::string own(int number) {
  return fmt::format("own {}", number);
}

// A process dies as it uploads its segment `last`. The next begins 100 ms later, and sends its first playlist
// to the origin that has restarted. Gives what is listed of the two.
std::vector<std::string> restart_packager(Trio& trio, int last) {
  const auto path = [](int number) { return fmt::format("b{}.ts", number); };
  const Duration birth = trio.world.elapsed() + 100ms;
  EXPECT_EQ(trio.call(0, Trio::kIngestPort, "ingest",
                      {http::Method::kPut, "/ingest/match@main.0/" + path(last), "", Bytes("dead")})
                .status,
            200);
  for (int number = 0; number <= 2; ++number) {
    trio.world.run_for(std::max<Duration>(birth + (number + 1) * 2s - trio.world.elapsed(), 0s));
    trio.upload(0, path(number), own(number));
    const http::Response reply = trio.upload(number == 0 ? kRestarted : 0, "video.m3u8",
                                             PackagerPlaylist{.next = number + 1, .file = path}.text());
    EXPECT_EQ(reply.status / 100, 2) << reply.body.view();
  }
  trio.world.run_for(3s);
  const timeline::Track& track = *trio.origin(0).state().channel("match")->newest().tracks.at(0);
  std::vector<std::string> listed;
  for (timeline::Number number = track.first; number < track.next; ++number) {
    for (const std::string& bytes : {own(0), own(1), own(2), std::string("dead")}) {
      if (track.at(number).object.digest == Digest::of(bytes)) listed.push_back(bytes);
    }
  }
  return listed;
}

// The origin starts again, and what its peers tell it is 500 ms old.
void restart_origin(Trio& trio, const std::function<void(sim::Host&)>& meanwhile) {
  ASSERT_TRUE(trio.form());
  trio.world.run_for(10s);
  ASSERT_EQ(trio.upload(0, "poster.jpg", "any record notes the wall clocks").status, 200);
  sim::Host& host = trio.host(kRestarted);
  host.kill();
  meanwhile(host);
  trio.world.run_for(1s);
  for (const std::size_t peer : {0, 2}) trio.world.link(trio.host(peer), host).delay = 500ms;
  trio.start(kRestarted);
  trio.world.run_for(5s);
}

TEST(Dating, AnOriginThatRestartsBehindASlowLinkDoesNotLetADeadProcessesFileIn) {
  for (const bool is_emptied : {false, true}) {
    for (const int last : {0, 2}) {
      Trio trio;
      restart_origin(trio, [&](sim::Host& host) {
        if (is_emptied) host.disk().restore({});
      });
      EXPECT_EQ(restart_packager(trio, last), (std::vector{own(0), own(1), own(2)})) << is_emptied << last;
    }
  }
}

// It has only its peers' stale word for the time.
TEST(Dating, WithAWrongWallClockTooALaterSegmentIsStillTheRunsOwn) {
  Trio trio;
  restart_origin(trio, [](sim::Host& host) { host.wall_offset += 10min; });
  EXPECT_EQ(restart_packager(trio, 2), (std::vector{own(0), own(1), own(2)}));
}

TEST(Dating, ALeaderWhoseClockIsWrongForLongCutsNoClipShortAlsoBesideADeadPeer) {
  for (const Duration error : {Duration(48h), Duration(-2min)}) {
    Trio trio;
    ASSERT_TRUE(trio.form());
    ASSERT_LT(trio.keep_publishing(0, 30s, 2s), 1h);
    const std::size_t leader = trio.leader();
    if (error > 0s) trio.host((leader + 1) % kOrigins).kill();
    trio.host(leader).wall_offset += error;
    ASSERT_LT(trio.keep_publishing(leader, 80s, 2s), 1h);
    ASSERT_EQ(trio.leader(), leader);
    const WallTime end = live_end_of(trio.origin(leader).state().channel("match")->newest());
    EXPECT_LT(std::chrono::abs(end - trio.host((leader + 2) % kOrigins).wall_time()) / 1s, 3);
  }
}

TEST(Dating, TwoClocksThatAreWrongAlikeForAWhileCutNoClipShort) {
  Trio trio;
  ASSERT_TRUE(trio.form());
  const WallTime start = trio.client.wall_time();
  ASSERT_LT(trio.keep_publishing(0, 30s, 2s), 1h);
  for (const Duration jump : {48h, -48h}) {
    for (const std::size_t at : {0, 1}) trio.host(at).wall_offset += jump;
    ASSERT_LT(trio.keep_publishing(0, 90s, 2s), 1h);
  }
  const timeline::Event& event = trio.origin(0).state().channel("match")->newest();
  EXPECT_KNOWN_ISSUE("two-wrong-clocks",
                     progress_of(event, {start, start + 1h}) == timeline::Progress::kOnAir,
                     /*wanted=*/true, /*today=*/false);
}

}  // namespace
}  // namespace tidewave::origin
