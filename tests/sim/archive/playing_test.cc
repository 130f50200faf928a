// Sealed events, as viewers and the origins' disks show them.
#include "sim/archive/rig.h"

namespace tidewave::sim {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

class Sealed : public ArchiveRig {
 protected:
  static std::string from(int second) { return fmt::format("master.m3u8?start={}", kKickOff + second); }
  static std::string between(int start, int end) {
    return fmt::format("{}&end={}", from(start), kKickOff + end);
  }
  std::string first_segment(const std::string& master) { return text(paths(join(master)).at(0)); }
  http::Response master(const std::string& name) { return get("edge-0", "/live/match/" + name); }
  std::size_t files_of(const std::string& origin) { return tree.host(origin).disk().image().size(); }
};

TEST_F(Sealed, SegmentsAndKeysOutliveTheLossOfEachOriginsDiskInTurn) {
  tree.edit_origin = [](origin::Settings& settings) { settings.ingest.defaults.retention = 2h; };
  rotates_keys = true;
  start();
  publish(290);
  const std::string playlist = join("rewind.m3u8");
  const std::string before = text(playlist);
  // By then ingest has let go of its uploads, and only the pages name them.
  for (const auto* tier : {&tree.shields(), &tree.edges()}) {
    for (const std::string& cache : *tier) tree.kill(cache);
  }
  world.run_for(12min);
  for (const std::string& origin : tree.origins()) {
    tree.cut_power(origin);
    tree.host(origin).disk().restore({});
    tree.start(origin);
    world.run_for(30s);
  }
  start();
  ASSERT_FALSE(tree.listed_objects().empty());
  EXPECT_GE(tree.pages_seen(), 3);
  EXPECT_EQ(text(playlist), before);
  const std::vector<std::string> segments = paths(playlist);
  ASSERT_EQ(segments.size(), 290);
  for (int number = 0; number < 290; ++number)
    ASSERT_EQ(get("edge-1", segments[number]).body.view(), content(1, number));
  const std::size_t key = before.find("URI=\"") + 5;
  const std::string folder = playlist.substr(0, playlist.rfind('/') + 1);
  EXPECT_EQ(text(folder + before.substr(key, before.find('"', key) - key)), fmt::format("{:16}", 0));
  EXPECT_EQ(get("edge-1", folder + "1-7-0123456789abcdef.ts").status, 404);
}

TEST_F(Sealed, PagesAndTheirSegmentsLeaveTheDisksWhenTheyExpire) {
  start();
  publish(200, true);
  EXPECT_GT(files_of("origin-1"), 400);
  for (const auto* tier : {&tree.shields(), &tree.edges()}) {
    for (const std::string& cache : *tier) tree.kill(cache);
  }
  world.run_for(13min);
  EXPECT_LT(files_of("origin-1"), 5);
}

TEST_F(Sealed, PagesAreNotServedToViewers) {
  start();
  publish(200);
  const std::string playlist = join("master.m3u8");
  const std::string folder = playlist.substr(0, playlist.rfind('/') + 1);
  // One of these is the first page's name.
  for (const Digest& digest : tree.listed_objects())
    ASSERT_EQ(get("edge-0", fmt::format("{}0-0-{:016x}.page", folder, digest.prefix())).status, 404);
  EXPECT_GT(tree.pages_seen(), 0);
}

TEST_F(Sealed, ShieldsServeOldSegmentsWithoutTheOrigins) {
  start();
  publish(5);
  const std::string first = paths(join("master.m3u8")).at(0);
  publish(100);
  EXPECT_EQ(total(tree.origins(), "tidewave_origin_segment_fetches_total"), 2 * 105);
  for (const std::string& origin : tree.origins()) tree.kill(origin);
  EXPECT_EQ(get("edge-1", first).body.view(), content(1, 0));
}

TEST_F(Sealed, AStartOverBeginsAtItsTimeAndEndsWhenASegmentReachesItsEnd) {
  start();
  publish(200);
  const std::string playlist = join(between(21, 405));
  EXPECT_THAT(text(playlist),
              AllOf(HasSubstr("#EXT-X-START:TIME-OFFSET=0.001\n"), Not(HasSubstr("ENDLIST"))));
  EXPECT_EQ(text(paths(playlist).at(0)), content(1, 10));
  publish(5);
  EXPECT_THAT(text(playlist), EndsWith("#EXT-X-ENDLIST\n"));
  EXPECT_EQ(text(paths(playlist).back()), content(1, 202));

  EXPECT_EQ(first_segment("master.m3u8?start=2027-01-15T09%3A01:00%2B01:00"), content(1, 30));
  EXPECT_EQ(first_segment("master.m3u8?start=0"), content(1, 0));
  EXPECT_EQ(paths(join(fmt::format("master.m3u8?start=0&end={}", kKickOff + 20))).size(), 10);
  EXPECT_THAT(master(from(0)).body.view(), EndsWith("#EXT-X-START:TIME-OFFSET=0.001\n"));
}

TEST_F(Sealed, ARangeThatIsStillToComeNeverBeginsEarly) {
  start();
  publish(10);
  EXPECT_EQ(first_segment(from(19)), content(1, 9));
  const http::Response early = master(between(40, 46));
  EXPECT_EQ(early.status, 404);
  EXPECT_THAT(early.body.view(), HasSubstr("from that time yet"));
  publish(11);
  EXPECT_EQ(first_segment(between(40, 46)), content(1, 20));
}

TEST_F(Sealed, AStartOverTellsScriptsThatItKeepsItsBeginning) {
  start();
  publish(10);
  EXPECT_THAT(text(join(from(0), "User-Agent: Mozilla/5.0\r\n")), HasSubstr("#EXT-X-PLAYLIST-TYPE:EVENT\n"));
}

TEST_F(Sealed, AStartOverStaysAheadOfExpiryAndASaverLearnsWhatHasExpired) {
  tree.edit_origin = [](origin::Settings& settings) {
    settings.ingest.defaults.rewind_window = 40s;
    settings.ingest.defaults.retention = 200s;
  };
  start();
  for (int round = 0; round < 178; ++round) publish(1);
  const std::vector<std::string> segments = paths(join("master.m3u8?start=0"));
  EXPECT_GE(segments.size(), 95);
  for (std::size_t nth = 0; nth < 40; ++nth) {
    ASSERT_EQ(get("edge-0", segments.at(nth)).status, 200) << nth;
    publish(1);
  }
  EXPECT_THAT(master(between(0, 400) + "&all_variants=1").body.view(), HasSubstr("has expired until"));
  EXPECT_THAT(master(between(300, 400) + "&all_variants=1").body.view(), Not(HasSubstr("expired")));
}

// ffmpeg 9 would play such a master as a rendition too, and stop at its first reload.
TEST_F(Sealed, FfmpegGetsItsStartOnlyInMediaPlaylists) {
  start();
  publish(10);
  const std::string ffmpeg = "User-Agent: Lavf/63.1.100\r\n";
  EXPECT_THAT(get("edge-0", "/live/match/" + from(0), ffmpeg).body.view(),
              AllOf(HasSubstr("STREAM-INF"), Not(HasSubstr("EXT-X-START"))));
  EXPECT_THAT(text(join(from(0), ffmpeg)), HasSubstr("#EXT-X-START:"));
}

TEST_F(Sealed, WithoutDatesTheTimeIsThatOfPublication) {
  has_dates = false;
  start();
  for (int round = 0; round < 10; ++round) publish(1);
  const double then = to_seconds(client.wall_time().time_since_epoch());
  for (int round = 0; round < 100; ++round) publish(1);
  EXPECT_EQ(first_segment(fmt::format("master.m3u8?start={:.3f}", then - 1)), content(1, 10));
}

TEST_F(Sealed, ClipsOutliveAFirstEncoderWhoseClockWasAhead) {
  tree.edit_origin = [](origin::Settings& settings) {
    settings.ingest.defaults.rewind_window = 300s;
    settings.ingest.defaults.retention = 600s;
  };
  start();
  const auto broadcast = [&](int count) {
    for (int round = 0; round < count; ++round) publish(1);
  };
  clock_error = 3600;
  broadcast(200);
  clock_error = 0;
  restart_packager(0);
  broadcast(60);
  EXPECT_EQ(first_segment(from(-50)), content(1, 0));
  EXPECT_EQ(first_segment(between(3620, 3630)), content(1, 10));
  EXPECT_EQ(first_segment(from(400)), content(1, 200));
  EXPECT_EQ(first_segment(from(420)), content(1, 210));
  EXPECT_EQ(first_segment(between(420, 430)), content(1, 210));

  // Some of the early dates have expired, and others have not.
  const auto saved = [&](int start, int end) { return master(between(start, end) + "&all_variants=1"); };
  for (int round = 0; round < 200 && saved(3600, 3602).status == 200; ++round) broadcast(1);
  ASSERT_EQ(saved(3600, 3602).status, 404);
  EXPECT_THAT(saved(3600, 4000).body.view(), HasSubstr("has expired until"));
  EXPECT_THAT(saved(420, 430).body.view(), AllOf(HasSubstr("STREAM-INF"), Not(HasSubstr("expired"))));
  EXPECT_EQ(first_segment(between(420, 430)), content(1, 210));
}

TEST_F(Sealed, ATimeThatMakesNoSenseIsExplained) {
  start();
  publish(5);
  const std::tuple<std::string, int, std::string> cases[] = {
      {"master.m3u8?start=noon", 400, "`start` must be a time like"},
      {"master.m3u8?start=1800000000000", 400, "seconds since 1970"},
      {"master.m3u8?end=1800000000", 400, "needs a `start`"},
      {between(5, 5), 400, "later than `start`"},
      {between(0, 90'000), 400, "at most 24 hours"},
      {between(-50, -10), 404, "nothing to play from that time"},
      {from(600), 404, "nothing to play from that time"}};
  for (const auto& [name, status, cause] : cases) {
    const http::Response reply = master(name);
    EXPECT_EQ(reply.status, status) << name;
    EXPECT_THAT(reply.body.view(), HasSubstr(cause));
  }
}

TEST_F(Sealed, ARangeInAnEncodersDowntimeGetsNoMaster) {
  start();
  publish(10);
  restart_packager(10);
  // First from the live window, and then from a page.
  for (const int more : {5, 200}) {
    publish(more);
    EXPECT_THAT(master(between(24, 36)).body.view(), HasSubstr("nothing to play from that time"));
    EXPECT_EQ(first_segment(between(24, 42)), content(1, 20));
  }
}

TEST_F(Sealed, AShortTestDoesNotDisplaceTheMatch) {
  start();
  publish(4, true);
  restart_packager(6);
  publish(100, true);
  restart_packager(10);
  publish(4, true);
  EXPECT_EQ(first_segment("previous.m3u8"), content(1, 10));
  EXPECT_EQ(first_segment(between(-60, 600)), content(1, 10));
  EXPECT_EQ(first_segment(from(-60)), content(1, 10));
  EXPECT_EQ(first_segment(from(241)), content(1, 120));
}

TEST_F(Sealed, TheWindowGrowsDuringAnEventAndItsPlaylistsDoNotGoBack) {
  tree.edit_origin = [](origin::Settings& settings) { settings.ingest.defaults.rewind_window = 0s; };
  start();
  publish(100);
  EXPECT_EQ(master(from(0)).status, 404);
  const std::string playlist = join("rewind.m3u8");
  const std::string first = paths(playlist).at(0);
  const std::string range = fmt::format("-replay-{}000-{}000.m3u8", kKickOff, kKickOff + 60);
  EXPECT_EQ(get("edge-0", playlist.substr(0, playlist.rfind('-')) + range).status, 404);
  tree.edit_origin = [](origin::Settings& settings) { settings.ingest.defaults.rewind_window = 400s; };
  for (const std::string& origin : tree.origins()) restart(origin);
  publish(100);
  EXPECT_EQ(paths(playlist).at(0), first);
  EXPECT_EQ(first_segment(from(0)), content(1, 0));
  publish(100);
  EXPECT_EQ(paths(playlist).size(), 200);
}

TEST_F(Sealed, ADeltaSkipsAnAdBreakInTheFormThatItsPlayerReads) {
  discontinuity_at = 3;
  start();
  publish(120);
  const std::string skip = "#EXT-X-SKIP:SKIPPED-SEGMENTS=114\n";
  EXPECT_THAT(text(join(from(0)) + "?_HLS_skip=YES"), HasSubstr("DISCONTINUITY-SEQUENCE:0\n" + skip));
  EXPECT_THAT(text(join(from(0), "User-Agent: Mozilla/5.0\r\n") + "?_HLS_skip=YES"),
              HasSubstr("DISCONTINUITY-SEQUENCE:1\n" + skip));
}

TEST_F(Sealed, OneClientsManySessionsNeitherRefuseNorHoldUpAnothersRange) {
  start();
  publish(100);
  std::vector<std::string> playlists(300);
  for (std::string& playlist : playlists) playlist = join(between(20, 30));
  const std::string another_viewers = join(between(40, 50));
  Host& greedy = world.add_host("greedy");
  greedy.address = IpAddress::parse("198.51.100.1").value();
  int written = 0;
  std::vector<Handle> calls;
  for (std::size_t nth = 0; nth < 8 * playlists.size(); ++nth) {
    std::string target = playlists[nth / 8];
    target.replace(target.rfind("000") - 1, 4, fmt::format("{:04}", nth));
    calls.push_back(greedy.send(
        {"edge-0", 80}, {.target = target, .timeout = 30s},
        [&](const Result<http::Response>& reply) { written += reply.value().status == 200 ? 1 : 0; }));
  }
  world.run_for(world.usual_link.jitter);
  EXPECT_EQ(get("edge-0", another_viewers).status, 200);
  EXPECT_LT(written, 100);
  world.run_for(20s);
  EXPECT_GE(written, 1024);
}

TEST_F(Sealed, MadeUpRangesDoNotQueueWithoutLimit) {
  start();
  publish(100);
  const std::string playlist = join(between(20, 30));
  const std::string another_viewers = join(between(40, 50));
  const std::size_t milliseconds = playlist.rfind("000");
  std::map<int, int> statuses;
  std::vector<Handle> calls;
  for (int nth = 0; nth < 2000; ++nth) {
    const std::string target = std::string(playlist).replace(milliseconds - 1, 4, fmt::format("{:04}", nth));
    calls.push_back(
        client.send({"edge-0", 80}, {.target = target, .timeout = 30s},
                    [&](const Result<http::Response>& reply) { ++statuses[reply.value().status]; }));
  }
  world.run_for(world.usual_link.jitter);  // So that it overtakes none of them, and finds the places taken.
  calls.push_back(
      client.send({"edge-0", 80}, {.target = another_viewers, .timeout = 30s},
                  [](const Result<http::Response>& reply) { EXPECT_EQ(reply.value().status, 200); }));
  world.run_for(20s);
  EXPECT_GE(statuses[200], 1024);
  EXPECT_GT(statuses[503], 0);
  EXPECT_EQ(statuses[200] + statuses[503], 2000);
  EXPECT_EQ(get("edge-0", playlist).status, 200);
}

}  // namespace
}  // namespace tidewave::sim
