// Playlists and segments, as an admitted viewer gets them.
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class Serving : public EdgeFixture {
 protected:
  // As on one connection.
  http::Response get_on_first_loop(std::string_view target) {
    const auto answer = std::make_shared<Answer>();
    here().edge->worker(0).handle({.target = target, .client = client}, http::Responder(answer, 0));
    world.run_until([&] { return answer->response.has_value(); }, 20s);
    return answer->response.value();
  }

  std::string playlist = join();
};

TEST_F(Serving, ASessionWorksOnEveryEdgeWithTheSameText) {
  const http::Response first = get(playlist);
  const std::string segment = newest_segment(playlist);
  current = 1;
  EXPECT_EQ(get(playlist).body.view(), first.body.view());
  EXPECT_EQ(get(playlist).header("ETag"), first.header("ETag"));
  EXPECT_EQ(get(segment).body.view(), StandInShield::content(2, 0));
}

TEST_F(Serving, AllLoopsShareOneFetchWhateverTheRequestsSay) {
  const std::string segment = beside(playlist, uris(get(playlist)).back());
  current = 1;
  world.run_for(1s);
  shield.fills = 0;
  std::vector<std::shared_ptr<Answer>> answers;
  answers.reserve(50);
  for (int i = 0; i < 50; ++i)
    answers.push_back(ask(fmt::format("{}?x={}", segment, i), {{"Cache-Control", "no-cache"}}));
  world.run_for(1s);
  std::map<std::string, int> statuses;
  for (const auto& answer : answers) ++statuses[std::string(answer->response.value().header("Cache-Status"))];
  EXPECT_EQ(shield.fills, 1);
  EXPECT_EQ(statuses["tidewave; fwd=uri-miss"], 1);
  EXPECT_EQ(statuses["tidewave; fwd=uri-miss; collapsed"], 49);
  EXPECT_EQ(get(segment).header("Cache-Status"), "tidewave; hit");
}

TEST_F(Serving, OnlyWatchedRenditionsAreFetchedAheadAndOnlyWhileWatched) {
  get(playlist);
  world.run_for(1s);
  shield.fills = 0;
  publish();
  EXPECT_EQ(shield.fills, 1);
  EXPECT_EQ(get(newest_segment(playlist)).header("Cache-Status"), "tidewave; hit");
  world.run_for(11s);
  publish();
  EXPECT_EQ(shield.fills, 1);
}

TEST_F(Serving, ANameThatNeverExistedCostsNoFetch) {
  EXPECT_EQ(get(beside(playlist, "2-0-0123456789abcdef.ts")).status, 404);
  EXPECT_EQ(get(beside(playlist, "9.m3u8")).status, 404);
  EXPECT_EQ(get("/live/other/master.m3u8").status, 404);
  EXPECT_EQ(shield.fills, 0);
}

TEST_F(Serving, AnEdgeThatIsBehindHoldsRequestsUntilItHasCaughtUp) {
  world.cut_both_ways(edges[1]->host, shield_host);
  publish();
  const std::string segment = newest_segment(playlist);
  current = 1;
  const auto held_playlist = ask(playlist);
  const auto held_segment = ask(segment);
  world.run_for(1s);
  EXPECT_FALSE(held_playlist->response || held_segment->response);
  world.heal();
  world.run_for(3s);
  EXPECT_EQ(uris(held_playlist->response.value()).size(), 2);
  EXPECT_EQ(held_segment->response.value().body.view(), StandInShield::content(2, 1));
}

TEST_F(Serving, AViewerWaitsThroughFailedFillsAndIsRefusedOnlyMuchLater) {
  shield.gives_segments = false;
  const std::string segment = newest_segment(playlist);
  const auto abandoned = ask(segment);
  world.run_for(10s);
  EXPECT_FALSE(abandoned->response);
  world.run_for(30s);
  EXPECT_EQ(abandoned->response.value().status, 503);

  const auto rescued = ask(segment);
  world.run_for(5s);
  shield.gives_segments = true;
  world.run_for(5s);
  EXPECT_EQ(rescued->response.value().status, 200);
}

TEST_F(Serving, ABlockingReloadIsAnsweredWhenItsSegmentIsListed) {
  const auto next = ask(playlist + "?_HLS_msn=1");
  const auto after_next = ask(playlist + "?_HLS_msn=2");
  EXPECT_EQ(get(playlist + "?_HLS_msn=0").status, 200);
  EXPECT_EQ(get(playlist + "?_HLS_msn=3").status, 400);
  EXPECT_EQ(get(playlist + "?_HLS_part=1").status, 400);
  world.run_for(1s);
  EXPECT_FALSE(next->response);
  publish();
  EXPECT_EQ(uris(next->response.value()).size(), 2);
  EXPECT_FALSE(after_next->response);
  shield.commit({timeline::EndEvent{}});
  world.run_for(1s);
  EXPECT_THAT(after_next->response.value().body.view(), HasSubstr("#EXT-X-ENDLIST"));
}

TEST_F(Serving, APausedStreamFailsABlockingReloadAndStillGivesItsLastPlaylist) {
  const std::string last(get(playlist).body.view());
  const Duration asked = world.elapsed();
  EXPECT_EQ(get(playlist + "?_HLS_msn=1").status, 503);
  EXPECT_THAT(world.elapsed() - asked, testing::AllOf(testing::Ge(6s), testing::Le(6100ms)));
  world.run_for(60s);
  EXPECT_EQ(get(playlist).body.view(), last);
}

TEST_F(Serving, DeltaUpdatesAndRewindListsAreKeptApartFromTheLiveList) {
  publish(39);
  EXPECT_THAT(get(playlist + "?_HLS_skip=YES").body.view(), HasSubstr("#EXT-X-SKIP"));
  EXPECT_EQ(uris(get(playlist)).size(), 15);
  EXPECT_EQ(uris(get(join("/live/match/rewind.m3u8"))).size(), 40);
}

TEST_F(Serving, ACeilingLowersSessionsByWhereTheyBeganNotWhereTheyPlay) {
  current = 1;
  reconfigure([](Configuration& configuration) { configuration.site = "south"; });
  const std::string southern = join();
  shield.commit({timeline::SetCeiling{"north", 1'000'000}});
  publish();
  EXPECT_THAT(uris(get(playlist)), testing::ElementsAre(StartsWith("2-0-"), StartsWith("0-1-")));
  EXPECT_THAT(get(playlist).header("CMSD-Dynamic"), HasSubstr(";tidewave-ceiling=1000"));
  // Shaka Player stops if no variant that it can play is under an `mb`.
  EXPECT_THAT(get(playlist).header("CMSD-Dynamic"), Not(HasSubstr("mb=")));
  EXPECT_THAT(uris(get(southern)).back(), StartsWith("2-1-"));
  EXPECT_THAT(get(southern).header("CMSD-Dynamic"), Not(HasSubstr("ceiling=")));
}

TEST_F(Serving, AnIspsCeilingLowersTheSessionsThatBeganInItOnEveryEdgeAlsoWhileTheyWait) {
  reconfigure([](Configuration& configuration) {
    configuration.addresses.asn_of = [](const IpAddress& address) { return address.bytes.back(); };
  });
  client.bytes.back() = 7;
  const std::string in_isp = join();
  client.bytes.back() = 8;
  const std::string in_other = join();
  current = 1;  // It has no database, and both viewers now call from the other ISP.
  const auto waiting = ask(in_isp + "?_HLS_msn=1");
  world.run_for(500ms);
  shield.commit({timeline::SetCeiling{timeline::isp_key(7), 1'000'000, true}});
  publish();
  const auto lowered = testing::ElementsAre(StartsWith("2-0-"), StartsWith("0-1-"));
  EXPECT_THAT(uris(waiting->response.value_or(http::Response())), lowered);
  for (current = 0; current < 2; ++current) {
    EXPECT_THAT(uris(get(in_isp)), lowered);
    EXPECT_THAT(get(in_isp).header("CMSD-Dynamic"), HasSubstr(";tidewave-ceiling=1000"));
    EXPECT_THAT(uris(get(in_other)).back(), StartsWith("2-1-"));
  }
  current = 0;
  shield.commit({timeline::SetCeiling{"north", 2'000'000}});
  publish();
  EXPECT_THAT(uris(get(in_isp)).back(), StartsWith("0-2-"));
  EXPECT_THAT(uris(get(in_other)).back(), StartsWith("1-2-"));
  shield.commit({timeline::SetCeiling{timeline::isp_key(7), 0, true}});
  publish();
  EXPECT_THAT(uris(get(in_isp)), testing::ElementsAre(StartsWith("2-0-"), StartsWith("0-1-"),
                                                      StartsWith("0-2-"), StartsWith("1-3-")));
}

TEST_F(Serving, ASessionIsListedTheSameAtABackupInAnotherSite) {
  const std::string backup_url = "https://south.example";
  reconfigure([&](Configuration& configuration) {
    configuration.settings.backup_url = backup_url;
    configuration.directory = std::make_shared<const overload::Directory>(
        overload::Directory{{"north", {}}, {"south", {.settings = {.url = backup_url}}}});
  });
  const std::vector<std::string> variants = uris(get(kMaster));
  shield.commit({timeline::SetCeiling{"south", 1'000'000}});
  publish();
  const std::vector<std::string> listed = uris(get(beside(kMaster, variants[2])));
  ASSERT_EQ(listed.size(), 2);
  EXPECT_EQ(uris(get(variants.back().substr(backup_url.size()))), listed);
}

TEST_F(Serving, APlayerThatWouldMissANewInitSegmentIsNotLowered) {
  const Headers ffmpeg{{"User-Agent", "Lavf/59.27.100"}};
  const std::string on_ts = join(kMaster, ffmpeg);
  const timeline::Decoding with_init{timeline::Object{Digest::of("init"), 4, timeline::Format::kInit}};
  publish(1, with_init);
  const std::string on_fmp4 = join(kMaster, ffmpeg);
  shield.commit({timeline::SetCeiling{"north", 1'000'000}});
  publish(1, with_init);
  EXPECT_THAT(uris(get(on_ts)).back(), StartsWith("0-"));
  EXPECT_THAT(uris(get(on_fmp4)).back(), StartsWith("2-"));
  world.run_for(200ms);
  here().edge->collect_metrics();
  EXPECT_EQ(here().metrics.total("tidewave_edge_viewers_above_ceiling"), 1);
}

TEST_F(Serving, FfmpegUnderAnotherNameGetsNoOtherVariantsInitSegment) {
  const auto with_init = [](std::string_view init) {
    return timeline::Decoding{timeline::Object{Digest::of(init), 4, timeline::Format::kInit}};
  };
  publish(1, with_init("init"));
  const std::string mpv = join(kMaster, {{"User-Agent", "libmpv"}, {"Icy-MetaData", "1"}});
  shield.commit({timeline::SetCeiling{"north", 1'000'000}});
  publish(1, with_init("init"));
  EXPECT_THAT(uris(get(mpv)).back(), StartsWith("2-"));

  shield.commit({timeline::AddSegment{1, 3, {Digest::of("lower"), 5}, 2s, {}, with_init("else")}});
  shield.commit({timeline::AddStandIn{2, 3, 1}});
  world.run_for(1s);
  const std::string gap = newest_segment(mpv);
  EXPECT_THAT(gap, HasSubstr("/2-3-"));
  EXPECT_EQ(get(gap).status, 200);
}

TEST_F(Serving, ATakenDownChannelIsGoneEvenFromReadyReplies) {
  const std::string segment = newest_segment(playlist);
  for (int loop = 0; loop < 2; ++loop) EXPECT_EQ(get(segment).status, 200);
  shield.commit({timeline::TakeDown{}});
  world.run_for(200ms);
  for (const std::string& target : {segment, playlist, std::string(kMaster)})
    EXPECT_EQ(get(target).status, 404);
}

TEST_F(Serving, WhatASessionTakesBeyondItsShareWaitsBehindItsLiveRequestsAndEverybodyElse) {
  publish(14);
  const std::string rewind = beside(playlist, uris(get(playlist)).front());
  const std::string other = newest_segment(join());
  get(other);
  here().vitals.socket_memory = 1;
  world.run_for(1s);
  std::vector<std::shared_ptr<Answer>> downloads(100);
  for (auto& download : downloads) download = ask(rewind);
  const std::vector needed{ask(newest_segment(playlist)), ask(playlist), ask(other)};
  world.run_for(100ms);
  for (const auto& answer : needed) EXPECT_TRUE(answer->response);
  EXPECT_LT(std::ranges::count_if(downloads, [](const auto& one) { return one->response.has_value(); }), 30);

  here().vitals.socket_memory = 0;
  world.run_for(1s);
  for (const auto& download : downloads) EXPECT_EQ(download->response.value().status, 200);
}

TEST_F(Serving, AnEventHasNoMediaPlaylistUntilItsMasterHasSettledTheCeiling) {
  const std::string old = join();
  shield.commit({timeline::EndEvent{}});
  shield.commit({timeline::OpenEvent{}, timeline::AddTrack{0}, timeline::AddSegment{0, 0, {{}, 1}, 2s}});
  world.run_for(2s);
  const std::string playlist =
      beside(old.substr(0, old.rfind('/')), fmt::format("{}/0.m3u8", shield.newest_event()));
  EXPECT_EQ(get(playlist).status, 404);
  shield.commit({timeline::SetMaster{{.variants = {{0, 1}}}}});
  world.run_for(2s);
  EXPECT_EQ(get(playlist).status, 200);
}

TEST_F(Serving, ADownloadCountsEachSegmentsMediaOnce) {
  publish(29);
  const std::string rewind = join("/live/match/rewind.m3u8");
  for (const std::string& segment : uris(get(rewind))) {
    for (int copy = 0; copy < 2; ++copy) ASSERT_EQ(get_on_first_loop(beside(rewind, segment)).status, 200);
  }
  world.run_for(20s);
  EXPECT_THAT(
      here().metrics.text(),
      testing::ContainsRegex("tidewave_edge_viewer_media_seconds_total.channel=\"match\"[^\n]* 60\n"));
}

TEST_F(Serving, AnIspsCeilingSlowsItsViewersWhoAreBehindLive) {
  reconfigure([](Configuration& configuration) {
    configuration.addresses.asn_of = [](const IpAddress& address) { return address.bytes.back(); };
  });
  publish(39);
  shield.commit({timeline::SetCeiling{timeline::isp_key(7), 200, true}});  // Its segments have 35 bytes.
  world.run_for(1s);
  const auto is_slowed = [&](std::uint8_t asn) {
    client.bytes.back() = asn;
    const std::string rewind = join("/live/match/rewind.m3u8");
    const std::vector<std::string> old = uris(get(rewind));
    http::Response reply;
    for (int at = 0; at < 3; ++at) reply = get_on_first_loop(beside(rewind, old.at(at)));
    return !reply.header("CMSD-Dynamic").empty();
  };
  EXPECT_TRUE(is_slowed(7));
  EXPECT_FALSE(is_slowed(8));
}

}  // namespace
}  // namespace tidewave::edge
