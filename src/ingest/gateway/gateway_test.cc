// What the gateway takes, what it passes on to viewers, and what it refuses.
#include <gmock/gmock.h>

#include "base/text.h"
#include "support/ingest_rig.h"
#include "support/segments.h"

namespace tidewave::ingest {
namespace {

using http::Method;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class GatewayTest : public testing::Test, public Rig {
 protected:
  int screen(std::vector<http::Header> headers, std::string_view target = "/ingest/match@main.1/v0.ts") {
    return gateways[0]->screen({Method::kPut, target, headers}).value_or(http::Response{100}).status;
  }

  // The reply to a playlist with these lines.
  std::string refusal_of(std::string_view lines) {
    const http::Response reply = await(start_put("v.m3u8", fmt::format("#EXTM3U\n{}\n", lines)));
    return fmt::format("{} {}", reply.status, reply.body.view());
  }

  // The bytes behind each EXT-X-MAP or EXT-X-KEY URI that track 0 has, in order.
  std::vector<std::string> shared_files() const {
    std::vector<std::string> all;
    for (Number number = 0; number < event().tracks[0]->next; ++number) {
      event().tracks[0]->at(number).decoding->for_each_object(
          [&](const timeline::Object& object) { all.push_back(publisher.contents.at(object.digest)); });
    }
    return all;
  }

  double refused() const { return metrics.total("tidewave_origin_uploads_refused_total"); }

  Encoder v{this};
};

TEST_F(GatewayTest, APlaylistWaitsForALargeSegmentThatIsBeingReadOffTheLoop) {
  const std::string large(1 << 20, 'v');
  const auto segment = start_put("0.ts", large);
  EXPECT_EQ(put("index.m3u8", PackagerPlaylist{.next = 1}.text()), 200);
  EXPECT_EQ(await(segment).status, 200);
  EXPECT_EQ(event().tracks[0]->newest().object.digest, Digest::of(large));
}

TEST_F(GatewayTest, RefusesANewNameThatDiffersFromAKnownOneOnlyInCase) {
  settings.channels["final"];
  reconfigure();
  ASSERT_EQ(v.push(0), 200);
  ASSERT_TRUE(command({"take-down", {{"channel", "derby"}}}));
  ASSERT_TRUE(command({"blackout", {{"channel", "cup"}, {"countries", "DE"}}}));
  for (const char* name : {"Final", "MATCH", "Derby", "cuP"}) {
    channel = name;
    const http::Response reply = await(start_put("v0.ts", "v0"));
    EXPECT_EQ(reply.status, 400) << name;
    EXPECT_THAT(reply.body.view(), HasSubstr("differs only in upper and lower case"));
    for (const char* order : {"end", "take-down", "allow", "switch", "blackout", "revoke"}) {
      const auto done = command({order, {{"channel", name}, {"subject", "anna"}, {"seconds", "60"}}});
      ASSERT_FALSE(done) << order << ' ' << name;
      EXPECT_THAT(done.error().message, HasSubstr("differs only in upper and lower case"));
    }
  }
}

TEST_F(GatewayTest, TakesANameThatIsKnownAsItIsWritten) {
  // An order that had nothing to act on makes no name known.
  EXPECT_FALSE(command({"end", {{"channel", "Match"}}}));
  ASSERT_EQ(v.push(0), 200);
  settings.channels["MATCH"];
  reconfigure();
  EXPECT_EQ(v.push(1), 200);
  channel = "MATCH";
  EXPECT_EQ(v.push(0), 200);
  EXPECT_TRUE(command({"take-down", {{"channel", "match"}}}));
  EXPECT_TRUE(command({"allow", {{"channel", "match"}}}));
}

TEST_F(GatewayTest, JudgesCredentialsFromTheHead) {
  const std::string basic = "Basic " + to_base64(fmt::format("anyone:{}", kToken));
  EXPECT_EQ(screen({{"Authorization", basic}}), 100);
  const auto challenge =
      gateways[0]->screen({Method::kPut, "/ingest/match@main.1/v0.ts", {{{"Expect", "100-continue"}}}});
  EXPECT_THAT(challenge.value_or(http::Response{}).header("WWW-Authenticate"), testing::StartsWith("Basic"));
  EXPECT_EQ(refused(), 0);
  EXPECT_EQ(screen({}), 401);
  EXPECT_EQ(screen({{"Authorization", "Bearer wrong"}}), 401);
  EXPECT_EQ(screen({{"Authorization", "Basic !!"}}), 401);
  EXPECT_EQ(screen({{"Authorization", basic}, {"Content-Length", "99999999999"}}), 413);
  EXPECT_EQ(refused(), 4);
}

TEST_F(GatewayTest, AChannelsOwnKeyOpensThatChannelOnly) {
  settings.channels["final"].ingest_key_sha256 = Digest::of("own key").hex();
  reconfigure();
  const std::string usual = fmt::format("Bearer {}", kToken);
  EXPECT_EQ(screen({{"Authorization", "Bearer own key"}}, "/ingest/final@main.1/v0.ts"), 100);
  EXPECT_EQ(screen({{"Authorization", "Bearer own key"}}, "/ingest/final/../match/v0.ts"), 401);
  EXPECT_EQ(screen({{"Authorization", usual}}, "/ingest/final@main.1/v0.ts"), 401);
}

TEST_F(GatewayTest, RefusesTargetsThatNameNoFileInAChannel) {
  for (const char* target : {"/", "/ingest/match", "/ingest/match/", "/ingest/.x/a.ts", "/ingest/../a/b.ts",
                             "/ingest/a%20b/c.ts", "/ingest/match/a%0Ab.ts"}) {
    EXPECT_EQ(await(send(Method::kPut, target, "bytes")).status, 400) << target;
  }
  EXPECT_EQ(put(std::string(600, 'a'), "bytes"), 400);
  EXPECT_EQ(put("v0.ts", ""), 400);
}

TEST_F(GatewayTest, ChecksThePackagersDigest) {
  const auto with = [&](std::string_view name, const std::string& value) {
    return await(send(Method::kPost, "/ingest/match@main.1/v0.ts", "abc", 0, {{name, value}})).status;
  };
  EXPECT_EQ(with("Content-Digest", "sha-256=:ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=:"), 200);
  EXPECT_EQ(with("Repr-Digest",
                 "md5=:AA==:, sha-512=:3a81oZNherrMQXNJriBBMRLm+k6JqX6iCp7u5ktV05ohkpkqJ0/BqDa6PCOj/"
                 "uu9RU1EI2Q86A4qmslPpUyknw==:"),
            200);
  EXPECT_EQ(with("Repr-Digest", "sha-256=:" + to_base64(Digest::of("abd").view()) + ":"), 400);
  EXPECT_EQ(with("Content-Digest", "md5=:AA==:"), 400);
}

TEST_F(GatewayTest, AcknowledgesDeleteAndManifestsAndGivesPlaylistsBack) {
  EXPECT_EQ(await(send(Method::kGet, "/ingest/match/v.m3u8", "")).status, 404);
  EXPECT_EQ(v.list(-1), 200);
  v.as("@main.1").push(0);
  EXPECT_EQ(await(send(Method::kDelete, "/ingest/match@main.1/v0.ts", "")).status, 200);
  EXPECT_EQ(put("match.mpd", "<MPD/>"), 200);
  EXPECT_EQ(await(send(Method::kGet, "/ingest/match@main.1/v.m3u8", "")).body.view(), v.playlist(0));
  EXPECT_EQ(listed(0), "v0");
}

TEST_F(GatewayTest, RefusesByNameWhatChangesTheMeaningOfSegments) {
  const auto media = [&](std::string_view line) {
    return refusal_of(fmt::format("#EXT-X-TARGETDURATION:2\n{}\n#EXTINF:2,\nv0.ts", line));
  };
  EXPECT_THAT(media("#EXT-X-BYTERANGE:1"), ContainsRegex("^400 .*EXT-X-BYTERANGE.* not supported"));
  EXPECT_THAT(media("#EXT-X-SKIP:SKIPPED-SEGMENTS=1"), ContainsRegex("^400 .*EXT-X-SKIP.* not supported"));
  EXPECT_THAT(media("#EXT-X-KEY:METHOD=AES-nan,URI=\"k\""), HasSubstr("400 EXT-X-KEY: METHOD cannot be"));
  EXPECT_THAT(media("#EXT-X-KEY:METHOD=AES-128,URI=\"k\",IV=0x-inf"),
              HasSubstr("400 EXT-X-KEY: IV cannot be"));
  EXPECT_EQ(refused(), 4);
  EXPECT_TRUE(publisher.facts.empty());
  NodeStatus status;
  gateways[0]->add_problems(status);
  ASSERT_EQ(status.problems.size(), 1);
  EXPECT_THAT(status.problems[0].text, HasSubstr("match/v.m3u8 was refused"));
}

TEST_F(GatewayTest, KeepsTheIngestAddressAndPasswordFromViewers) {
  const std::string root = fmt::format("http://pub:{}@origin.test:8000/ingest/match/", kToken);
  put("k.key", "sixteen byte key");
  put("v0.ts?key=abc", "v0");
  put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n" + root + "v.m3u8?key=abc\n");
  put("v.m3u8", fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-KEY:METHOD=AES-128,URI=\"{0}k.key\"\n"
                            "#EXTINF:2,\n{0}v0.ts?key=abc\n",
                            root));
  EXPECT_EQ(listed(0), "v0");
  EXPECT_THAT(master_playlist() + media_playlist(0), Not(ContainsRegex("http|token|abc|ingest")));

  for (const std::string& uri :
       {std::string("https://pub:secret@keys.test/k"), fmt::format("https://keys.test/?t={}", kToken),
        std::string("http://origin.test:8000/k")}) {
    v.head = "#EXT-X-KEY:METHOD=AES-128,URI=\"" + uri + "\"\n";
    EXPECT_EQ(v.list(1), 400) << uri;
  }
}

TEST_F(GatewayTest, FindsSegmentsBehindABaseUrlButGuessesNoSubfolder) {
  put("media/a.ts", "a");
  put("b%20c.ts", "b");
  put("other/d.ts", "wrong");
  put("other/index.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\nnone.ts\n");
  EXPECT_EQ(put("v.m3u8",
                "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\na.ts\n#EXTINF:2,\n"
                "https://cdn.test/live/b%20c.ts\n#EXTINF:2,\nd.ts\n"),
            202);
  EXPECT_EQ(listed(0), "b");
}

TEST_F(GatewayTest, ListsASegmentOnlyWithItsInitAndFollowsANewOne) {
  v.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
  v.label = "@main.1";
  const auto reply = v.start_push(0);
  wait(1s);
  EXPECT_FALSE(has_event());
  put("init.mp4", "first", 1, v.label);
  EXPECT_EQ(await(reply).status, 200);
  broadcast({v}, 1, 2);
  wait(20min);
  v.push(2);
  v.label = "@main.2";
  put("init.mp4", "second", 1, v.label);
  v.holding("w").push(0);
  EXPECT_THAT(shared_files(), testing::ElementsAre("first", "first", "first", "second"));
}

TEST_F(GatewayTest, SaysSoWhenAKeyIsNeverUploaded) {
  v.head = "#EXT-X-KEY:METHOD=AES-128,URI=\"key.bin\"\n";
  broadcast({v}, 0, 2);
  wait(2s);
  const http::Response reply = await(v.start_push(2));
  EXPECT_EQ(reply.status, 412);
  EXPECT_THAT(reply.body.view(), HasSubstr("key.bin"));
}

TEST_F(GatewayTest, RotatesKeysAndWritesOutTheIvThatWasTheNumber) {
  v.first = 41;
  v.tags = {
      {41, "#EXT-X-KEY:METHOD=AES-128,URI=\"1.key\""},
      {42, "#EXT-X-KEY:METHOD=AES-128,URI=\"2.key\",IV=0x07"},
      {43,
       "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://asset 1\",KEYFORMAT=\"com.apple.streamingkeydelivery\""}};
  put("1.key", "one");
  put("2.key", "two");
  broadcast({v}, 41, 44);
  EXPECT_THAT(shared_files(), testing::ElementsAre("one", "two", "two"));
  EXPECT_THAT(media_playlist(0),
              HasSubstr("METHOD=AES-128,IV=0x00000000000000000000000000000029,URI=\"0-x-"));
  EXPECT_THAT(media_playlist(0), HasSubstr("METHOD=AES-128,IV=0x07,URI=\"0-x-"));
  EXPECT_THAT(media_playlist(0), HasSubstr(v.tags[43] + "\n"));
}

TEST_F(GatewayTest, WritesOutTheIvForEveryMethodThatTakesItFromTheNumber) {
  v.first = 100;
  for (const char* method : {"AES-256", "AES-256-CTR"}) {
    channel = method;
    v.head = fmt::format("#EXT-X-KEY:METHOD={},URI=\"https://keys.test/k\"\n", method);
    broadcast({v}, 100, 101);
    EXPECT_THAT(media_playlist(0), HasSubstr("IV=0x00000000000000000000000000000064")) << method;
  }
}

TEST_F(GatewayTest, DatesEverySegmentAndPassesEachMarkerOnOnce) {
  const std::string range = R"(#EXT-X-DATERANGE:ID="ad",START-DATE="2027-01-04T20:30:02Z",DURATION=4)";
  v.window = 10;
  v.tags = {{0, "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:00.5+0100"},
            {1, "#EXT-X-CUE-OUT:4"},
            {3, "#EXT-X-CUE-IN"}};
  broadcast({v}, 0, 1);
  v.head = range + "\n";
  v.list(1);
  broadcast({v}, 2, 5);
  const std::string text = media_playlist(0);
  EXPECT_EQ(listed(0), "v0 | v2 v3 v4");
  EXPECT_THAT(text, HasSubstr("TIME:2027-01-04T20:30:04.500Z\n" + range + "\n#EXT-X-CUE-OUT:4\n#EXTINF"));
  EXPECT_THAT(text, HasSubstr("TIME:2027-01-04T20:30:06.500Z\n#EXT-X-CUE-IN\n#EXTINF"));
  EXPECT_EQ(text.find(range), text.rfind(range));
}

TEST_F(GatewayTest, MakesAMasterForASingleRendition) {
  broadcast({v}, 0, 5);
  EXPECT_THAT(master_playlist(), HasSubstr("#EXT-X-STREAM-INF:BANDWIDTH=8\n0.m3u8"));
}

TEST_F(GatewayTest, AnswersClearlyWhileOriginsAreDownAndCatchesUpByItself) {
  v.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
  publisher.down = true;
  start_put("init.mp4", "sizeftyp");
  start_put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=7\nv.m3u8\n");
  const http::Response reply = await(v.start_push(0));
  EXPECT_EQ(reply.status, 503);
  EXPECT_THAT(reply.body.view(), HasSubstr("only one origin answers"));
  wait(2min);
  v.start_push(60);
  wait(2s);
  publisher.down = false;
  wait(4s);
  EXPECT_EQ(listed(0), "v60");
  EXPECT_THAT(master_playlist(), HasSubstr("BANDWIDTH=7"));
  EXPECT_EQ(metrics.total("tidewave_origin_uploads_abandoned_total"), 2);
  EXPECT_EQ(metrics.total("tidewave_origin_upload_buffer_bytes"), 0);
}

TEST_F(GatewayTest, KeepsAnInitSegmentOfAnyFormatThroughALongOutage) {
  v.label = "@main.1";
  v.head = "#EXT-X-MAP:URI=\"init.vtt\"\n";
  publisher.down = true;
  start_put("init.vtt", "WEBVTT\n", 0, v.label);
  v.start_push(0);
  wait(2min);
  publisher.down = false;
  wait(4s);
  broadcast({v}, 60, 63);
  EXPECT_THAT(listed(0), testing::EndsWith("v60 v61 v62"));
}

TEST_F(GatewayTest, KeepsAnEndMarkerThroughALongOutage) {
  v.label = "@main.1";
  broadcast({v}, 0, 5);
  publisher.down = true;
  start_put(v.segment_path(5), "v5", 0, v.label);
  start_put(v.path(), v.playlist(5, "#EXT-X-ENDLIST\n"), 0, v.label);
  wait(2min);
  publisher.down = false;
  wait(10s);
  EXPECT_THAT(media_playlist(0), HasSubstr("#EXT-X-ENDLIST"));
}

TEST_F(GatewayTest, AnEndMarkerThatWasKeptDoesNotEndTheNextRun) {
  for (const bool is_named : {true, false}) {
    SCOPED_TRACE(is_named);
    Rig rig;
    const Encoder old{.rig = &rig, .content = "old", .label = is_named ? "@main.1" : "@main"};
    broadcast({old}, 0, 5);
    rig.publisher.down = true;
    rig.start_put(old.path(), old.playlist(4, "#EXT-X-ENDLIST\n"), 0, old.label);
    rig.wait(2min);
    const Encoder next = old.restarted("new").at(1);
    next.start_push(0);
    rig.wait(100ms);
    rig.publisher.down = false;
    broadcast({next}, 1, 8);
    EXPECT_THAT(rig.listed(0), testing::EndsWith("new0 new1 new2 new3 new4 new5 new6 new7"));
    EXPECT_THAT(rig.media_playlist(0), testing::Not(HasSubstr("#EXT-X-ENDLIST")));
  }
}

TEST_F(GatewayTest, RefusesASmallPlaylistThatWouldTakeMuchMemoryOrTime) {
  const auto refusal = [&](const std::string& playlist) {
    const http::Response reply = await(start_put("v.m3u8", playlist));
    return reply.status == 400 ? std::string(reply.body.view()) : "";
  };
  v.window = 20'000;
  EXPECT_EQ(refusal(v.playlist(v.window)), "");
  v.head = fmt::format("#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.example/{}\"\n", std::string(4000, 'k'));
  EXPECT_THAT(refusal(v.playlist(v.window)), HasSubstr("over 32 MiB"));
  for (int copy = 0; copy < v.window; ++copy) v.head += "#EXT-X-MAP:URI=\"init.mp4\"\n";
  EXPECT_THAT(refusal(v.playlist(0)), HasSubstr("over 32 MiB"));
}

TEST_F(GatewayTest, NothingIsKeptOfEventsAndChannelsThatAreLongOver) {
  const std::size_t empty = publisher.ledger().snapshot().size();
  for (int event = 0; event < 20; ++event) {
    channel = fmt::format("match-{}", event % 5);
    ++start_number;
    const Encoder encoder = v.holding(fmt::format("{}:", event));
    put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=7\nv.m3u8\n");
    put("never-listed.ts", encoder.content);
    ASSERT_TRUE(broadcast({encoder}, 0, 5));
    encoder.end(4);
  }
  wait(2h);
  EXPECT_LT(publisher.ledger().snapshot().size(), empty + 64);  // The position, chain and clock.
  EXPECT_FALSE(publisher.ledger().next_deadline());
}

TEST_F(GatewayTest, OneChannelCannotFillTheBuffer) {
  settings.max_buffered = {100'000};
  reconfigure();
  start_put("a.ts", std::string(40'000, 'a'));
  EXPECT_EQ(start_put("b.ts", std::string(40'000, 'b'))->response.status, 503);
  channel = "other";
  EXPECT_EQ(put("b.ts", std::string(40'000, 'b')), 200);
}

TEST_F(GatewayTest, TheCopiesThatPartsAreCountTowardsTheBuffer) {
  settings.max_buffered = {100'000};
  settings.defaults.low_latency = true;
  reconfigure();
  const auto taken_at_once = [&](std::string_view name) {
    const std::string chunk =
        segments::fmp4_segment({.length = 500ms, .payload = std::string(5000, name[0])});
    int taken = 0;
    for (int nth = 0; nth < 12; ++nth) {
      channel = fmt::format("match{}", nth);
      taken += start_put(name, chunk + chunk)->response.status == 503 ? 0 : 1;
    }
    return taken;
  };
  EXPECT_EQ(taken_at_once("a.m4s"), 5);
  wait(1min);
  EXPECT_EQ(taken_at_once("b.m4s"), 5);
}

// Such parts may be waiting for the very segments that they would keep out.
TEST_F(GatewayTest, PartsOfOpenUploadsLeaveRoomForWholeSegmentsAndForPriority) {
  settings.max_buffered = {100'000};
  settings.defaults.low_latency = true;
  settings.channels["final"] = {.priority = true};
  reconfigure();
  const std::string chunk = segments::fmp4_segment({.length = 500ms, .payload = std::string(2000, 'a')});
  std::vector<std::unique_ptr<http::BodyWatcher>> open_uploads;
  for (int nth = 0; nth < 60; ++nth) {
    const std::string target = fmt::format("/ingest/open{}@main.1/a.m4s", nth);
    open_uploads.emplace_back(gateways[0]->watch_body({Method::kPut, target}))->on_body(chunk);
  }
  const auto is_taken = [&](std::string name, std::size_t size) {
    channel = std::move(name);
    return start_put("a.ts", std::string(size, 'a'))->response.status != 503;
  };
  EXPECT_TRUE(is_taken("match", 35'000));
  for (int nth = 0; nth < 100; ++nth) is_taken(fmt::format("other{}", nth), 1000);
  EXPECT_FALSE(is_taken("match", 1000));
  EXPECT_TRUE(is_taken("final", 24'000));
}

TEST_F(GatewayTest, HoweverManyPartsWaitAWholeSegmentGetsIn) {
  settings.max_buffered = {100'000};
  settings.defaults.low_latency = true;
  reconfigure();
  const auto upload = gateways[0]->watch_body({Method::kPut, "/ingest/other@main.1/a.m4s"});
  upload->on_body(segments::fmp4_segment({.length = 500ms, .payload = std::string(95'000, 'a')}));
  EXPECT_EQ(put("a.ts", std::string(20'000, 'a')), 200);
}

TEST_F(GatewayTest, ABackupsPartsLeaveRoomForThoseOnAir) {
  settings.max_buffered = {100'000};
  settings.defaults.low_latency = true;
  reconfigure();
  const std::string chunk = segments::fmp4_segment({.length = 50ms, .payload = std::string(2000, 'a')});
  const std::vector<http::Header> key{{"Authorization", "Bearer the-ingest-token"}};
  const auto backup = gateways[0]->watch_body({Method::kPut, "/ingest/match@backup.1/a.m4s", key});
  for (std::string so_far = chunk; so_far.size() < 40'000; so_far += chunk, wait(50ms))
    backup->on_body(so_far);

  const std::string on_air = segments::fmp4_segment({.length = 50ms, .payload = "on air"});
  gateways[0]->watch_body({Method::kPut, "/ingest/match@main.1/a.m4s", key})->on_body(on_air);
  wait(50ms);
  EXPECT_TRUE(publisher.holds(on_air));
}

TEST_F(GatewayTest, AChannelMayReserveItsEndForTheOperator) {
  settings.channels["match"] = {.live_window = 8s, .operator_ends = true};
  reconfigure();
  v.push(0);
  v.end(0);
  wait(1min);
  EXPECT_FALSE(event().ended);
  EXPECT_EQ(event().policy.live_window, 8s);
  EXPECT_TRUE(command({"end", {{"channel", "match"}}}));
  EXPECT_TRUE(event().ended);
  EXPECT_FALSE(command({"end", {{"channel", "match"}}}));
}

TEST_F(GatewayTest, AChannelThatIsTakenDownStaysDownUntilItIsAllowed) {
  broadcast({v}, 0, 2);
  EXPECT_TRUE(command({"take-down", {{"channel", "match"}}}));
  const IngestRequest take_down = publisher.facts.back();
  wait(2h);
  EXPECT_EQ(v.push(2), 403);
  EXPECT_FALSE(has_event());
  EXPECT_TRUE(command({"allow", {{"channel", "match"}}}));
  v.window = 1;
  broadcast({v}, 3, 5);
  publisher.commit({&take_down, 1});
  EXPECT_EQ(listed(0), "v3 v4");
}

TEST_F(GatewayTest, TheWarningAboutATakeDownEndsWithIt) {
  const auto warns = [&] {
    NodeStatus status;
    gateways[0]->add_problems(status);
    return std::ranges::any_of(status.problems,
                               [](const Problem& one) { return one.text.ends_with(" down"); });
  };
  broadcast({v}, 0, 2);
  EXPECT_TRUE(command({"take-down", {{"channel", "match"}}}));
  EXPECT_EQ(v.push(2), 403);
  EXPECT_TRUE(warns());
  EXPECT_TRUE(command({"allow", {{"channel", "match"}}}));
  EXPECT_FALSE(warns());
}

TEST_F(GatewayTest, AnOperatorSetsAndLiftsACeiling) {
  EXPECT_TRUE(command({"ceiling", {{"site", "north"}, {"bandwidth", "800000"}}}));
  EXPECT_EQ(state().ceilings().at("north").by_operator, 800'000);
  EXPECT_FALSE(command({"ceiling", {{"site", "north"}, {"bandwidth", "fast"}}}));
  EXPECT_TRUE(command({"ceiling", {{"site", "north"}, {"bandwidth", "0"}}}));
  EXPECT_TRUE(state().ceilings().empty());
}

}  // namespace
}  // namespace tidewave::ingest
