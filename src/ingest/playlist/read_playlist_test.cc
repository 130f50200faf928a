// What viewers get of a packager's playlists.
#include "ingest/playlist/read_playlist.h"

#include <gmock/gmock.h>

#include "base/text.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class Playlists : public testing::Test, public Rig {
 protected:
  std::string problems() const {
    NodeStatus status;
    gateways[0]->add_problems(status);
    std::string all;
    for (const Problem& problem : status.problems) all += problem.text + "\n";
    return all;
  }

  // What viewers get for a master with these lines, which names v.m3u8.
  std::string master_for(std::string_view lines) {
    EXPECT_EQ(put("master.m3u8", fmt::format("#EXTM3U\n{}\n", lines)), 200);
    EXPECT_EQ(v.push(0), 200);
    wait(8s);
    return master_playlist();
  }

  std::vector<std::string> ladders_of(std::string_view lines) {
    LeftOut left_out;
    const auto playlist =
        read_master_playlist(fmt::format("#EXTM3U\n{}", lines), {{"match", "master.m3u8"}}, left_out);
    std::vector<std::string> all;
    for (const ListedRendition& variant : playlist.value().variants) all.push_back(variant.ladder);
    return all;
  }

  // Publishes segments [from, to), dated from 21:00:00, in playlists that end with `tail`. Gives those after
  // which viewers' playlist had `text`.
  int push_dated(int from, int to, const std::string& tail, std::string_view text) {
    int count = 0;
    for (int number = from; number < to; ++number) {
      v.tags[number] = fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-04T{}:{:02}:{:02}Z", 21 + number / 1800,
                                   number / 30 % 60, number % 30 * 2);
      wait(2s);
      v.upload(number);
      EXPECT_EQ(put(v.path(), v.playlist(number, tail)), 200);
      const std::string playlist = media_playlist(0);
      EXPECT_EQ(playlist.find(text), playlist.rfind(text));
      count += playlist.find(text) == std::string::npos ? 0 : 1;
    }
    return count;
  }

  Encoder v{this};
};

TEST_F(Playlists, PassOnASegmentsTagsAndLeaveOutWhatHasAUriOrIsThePlaylistsOwn) {
  put("v0.ts", "v0");
  EXPECT_EQ(put("v.m3u8", R"(#EXTM3U
#EXT-X-VENDOR-UPTIME:81
#EXT-X-TARGETDURATION:2
#EXT-X-PART-INF:PART-TARGET=1
#EXT-X-CUE-CONT:2/30
#EXT-X-VENDOR-SCORE:2-1
#EXT-X-VENDOR-STILL:URI="0.jpg"
#EXT-X-KEYFRAMES:0
#EXT-X-PROGRAM-DATE-TIME:noon
#EXT-X-PART:DURATION=1,URI="v0.ts",BYTERANGE="1@0"
#EXTINF:2,
v0.ts
#EXT-X-PREFETCH:v1.ts
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="v1.0.ts"
)"),
            200);
  EXPECT_THAT(media_playlist(0),
              HasSubstr("SEQUENCE:0\n#EXT-X-CUE-CONT:2/30\n#EXT-X-VENDOR-SCORE:2-1\n#EXTINF:2.000,\n0-0-"));
  EXPECT_EQ(metrics.total("tidewave_origin_tags_left_out_total"), 8);
  EXPECT_THAT(problems(),
              HasSubstr("match: viewers do not get EXT-X-KEYFRAMES, EXT-X-PART, EXT-X-PART-INF, "));
  EXPECT_THAT(problems(), HasSubstr("EXT-X-PROGRAM-DATE-TIME (\"noon\" is not an ISO 8601 date)"));
  wait(11min);
  EXPECT_THAT(problems(), Not(HasSubstr("do not get")));
}

TEST_F(Playlists, AMasterGoesOnAirWithoutItsTrickPlayAndSteering) {
  EXPECT_EQ(put("i.m3u8", "#EXTM3U\n#EXT-X-I-FRAMES-ONLY\n#EXTINF:2,\n#EXT-X-BYTERANGE:9@0\nv0.ts\n"), 200);
  EXPECT_EQ(master_for(R"(#EXT-X-CONTENT-STEERING:SERVER-URI="/steer"
#EXT-X-SESSION-KEY:METHOD=AES-nan,URI="https://keys.test/k"
#EXT-X-STREAM-INF:BANDWIDTH=7,RESOLUTION=nanxinf,CODECS=avc1.42c00a,PATHWAY-ID="a"
https://a.test/v.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=8,PATHWAY-ID="b"
https://b.test/v.m3u8
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="i.m3u8"
#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=1,URI="stills.m3u8")"),
            "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-STREAM-INF:BANDWIDTH=7,CODECS=\"avc1.42c00a\"\n0.m3u8\n");
  EXPECT_THAT(problems(),
              ContainsRegex("I-FRAME-STREAM-INF, EXT-X-I-FRAMES-ONLY, .*RESOLUTION of EXT-X-STREAM-INF"));
}

TEST_F(Playlists, AMasterStatesTheVersionThatItNeeds) {
  EXPECT_THAT(
      master_for(R"(#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="cc",NAME="English",INSTREAM-ID="SERVICE1"
#EXT-X-STREAM-INF:BANDWIDTH=7,CLOSED-CAPTIONS="cc"
v.m3u8)"),
      testing::StartsWith("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-MEDIA:"));
}

TEST_F(Playlists, AnEventDoesNotOpenWithAPartOfShakaPackagersLadder) {
  Encoder w{this, "w"};
  const std::string first = R"(#EXTM3U
## Generated with https://github.com/shaka-project/shaka-packager version v3.4.2-c819dea-release
#EXT-X-STREAM-INF:BANDWIDTH=1
v.m3u8
)";
  v.push(0);
  put("master.m3u8", first);
  wait(1s);
  EXPECT_EQ(master_playlist(), "");
  w.push(0);
  put("master.m3u8", first + "#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  wait(1s);
  v.push(1);
  EXPECT_THAT(master_playlist(), HasSubstr("BANDWIDTH=2"));
}

TEST_F(Playlists, DateRangesThatComeWithTheEndMarkerAreListedOnce) {
  const std::string opening = "#EXT-X-DATERANGE:ID=\"show\",START-DATE=\"2027-01-04T21:00:00Z\"";
  EXPECT_EQ(push_dated(0, 3, opening + "\n", opening), 3);
  std::string closing = opening + ",DURATION=6\n";
  for (int id = 0; id < 100; ++id)
    closing += fmt::format("#EXT-X-DATERANGE:ID=\"{}\",START-DATE=\"2027-01-04T21:00:06Z\"\n", id);
  EXPECT_EQ(put(v.path(), v.playlist(2, opening + "\n" + closing + "#EXT-X-ENDLIST\n")), 200);
  wait(8s);
  EXPECT_THAT(media_playlist(0), testing::EndsWith(".ts\n" + closing + "#EXT-X-ENDLIST\n"));
}

TEST_F(Playlists, ManyDateRangesThatComeWithNoNewSegmentAreAllListed) {
  std::string schedule;
  for (int id = 0; id < 200; ++id)
    schedule += fmt::format("#EXT-X-DATERANGE:ID=\"{}\",START-DATE=\"2027-01-04T21:30:00Z\"\n", id);
  EXPECT_EQ(push_dated(0, 2, "", "DATERANGE"), 0);
  EXPECT_EQ(put(v.path(), v.playlist(1, schedule)), 200);
  EXPECT_EQ(push_dated(2, 6, schedule, "ID=\"0\""), 4);
  const std::string playlist = media_playlist(0);
  for (int id = 0; id < 200; ++id) ASSERT_THAT(playlist, HasSubstr(fmt::format("ID=\"{}\"", id)));
}

TEST_F(Playlists, APercentSignThatEscapesNothingIsPartOfAName) {
  EXPECT_EQ(put("100%zz.ts", "v0"), 200);
  EXPECT_EQ(put("v.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n100%zz.ts\n"), 200);
  EXPECT_EQ(listed(0), "v0");
}

TEST_F(Playlists, ARestartsFirstMastersDoNotShortenTheLadder) {
  const auto send_master = [&](std::string_view rest) {
    return put("master.m3u8", fmt::format("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n{}", rest));
  };
  send_master("#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  broadcast({v, Encoder{this, "w"}}, 0, 6);
  wait(3s);
  ++start_number;
  EXPECT_EQ(put("master.m3u8", "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\"\n"), 200);
  send_master("");
  v.holding("again").push(0);
  for (int tick = 0; tick < 50; ++tick, wait(100ms)) ASSERT_EQ(event().master->variants.size(), 2) << tick;
  broadcast({v.holding("again")}, 1, 4);
  EXPECT_EQ(event().master->variants.size(), 1);
}

TEST_F(Playlists, AStandInHasTheSameAudioOrElseThereIsAGap) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n#EXT-X-STREAM-"
      "INF:BANDWIDTH=3\nx.m3u8\n");
  const std::string stereo = "ID3" + from_hex("04000000000000fff14c80").value_or("");
  const std::string mono = "ID3" + from_hex("04000000000000fff15840").value_or("");
  const std::vector<Encoder> all = {
      {this, "v", stereo + "v"}, {this, "w", mono + "w"}, {this, "x", stereo + "x"}};
  broadcast(all, 0, 2);
  broadcast({all[0], all[1]}, 2, 6);
  broadcast({all[0]}, 6, 7);
  broadcast({all[0], all[1]}, 7, 11);
  EXPECT_EQ(event().tracks[2]->at(2).source, 0);
  EXPECT_THAT(listed(1), HasSubstr("w5 gap"));
}

TEST_F(Playlists, ALadderSpansAudioGroupsButNotMuxedAudioProfiles) {
  const auto ladders = ladders_of(R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="low",NAME="a",URI="low.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="high",NAME="a",URI="high.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="avc1.42c00a,mp4a.40.5",AUDIO="low"
0.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2,CODECS="avc1.64001f,ec-3",AUDIO="high"
1.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=3,CODECS="avc1.42c00a,mp4a.40.5"
2.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=4,CODECS="avc1.42c00a,mp4a.40.2"
3.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=5,CODECS="mp4a.40.5",AUDIO="low"
low.m3u8)");
  EXPECT_EQ(ladders.at(0), ladders.at(1));
  EXPECT_EQ(std::set(ladders.begin(), ladders.end()).size(), 4);
}

// As ffmpeg writes it when no stream is the default.
TEST_F(Playlists, ALanguageThatIsAVariantTooDoesNotStandInForAnother) {
  put("master.m3u8", R"(#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="audio_0",LANGUAGE="en",URI="v.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="audio_1",LANGUAGE="fr",URI="w.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS="mp4a.40.2",AUDIO="a"
v.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS="mp4a.40.2",AUDIO="a"
w.m3u8
)");
  const std::vector<Encoder> all = {{this, "v"}, {this, "w"}};
  broadcast(all, 0, 3);
  broadcast({all[0]}, 3, 4);
  broadcast(all, 4, 8);
  EXPECT_EQ(listed(1), "w0 w1 w2 gap w4 w5 w6 w7");
}

TEST_F(Playlists, ALadderKeepsToOneLanguageAndOneCommentary) {
  const auto ladders = ladders_of(R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="low",NAME="Match",URI="0.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="high",NAME="Match",URI="1.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="high",NAME="Crowd",URI="2.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="en-low",NAME="64k",LANGUAGE="en"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="en-high",NAME="128k",LANGUAGE="en"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="fr",NAME="128k",LANGUAGE="fr"
#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="mp4a.40.2",AUDIO="low"
0.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2,CODECS="mp4a.40.2",AUDIO="high"
1.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2,CODECS="mp4a.40.2",AUDIO="high"
2.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=3,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="en-low"
3.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=4,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="en-high"
4.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=4,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="fr"
5.m3u8)");
  EXPECT_EQ(ladders.at(0), ladders.at(1));
  EXPECT_EQ(ladders.at(3), ladders.at(4));
  EXPECT_EQ(std::set(ladders.begin(), ladders.end()).size(), 4);
}

TEST_F(Playlists, SoundInOneLanguageSplitsNoLadderOfVideo) {
  for (const std::string_view rest : {R"(LANGUAGE="en")", R"(LANGUAGE="en",URI="0.m3u8")"}) {
    const auto ladders = ladders_of(fmt::format(R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",{}
#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="avc1.42c00a,mp4a.40.2"{}
0.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=2,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="a"
1.m3u8)",
                                                rest, rest.ends_with("m3u8\"") ? R"(,AUDIO="a")" : ""));
    EXPECT_EQ(ladders.at(0), ladders.at(1)) << rest;
  }
}

TEST_F(Playlists, NamesMayBeAsEncodersWriteThem) {
  for (const char* target : {"cup%20final.ts", "Espa%C3%B1ol.ts", "21:30:04.ts", "100%.ts", "media/x.ts"})
    put(target, target);
  EXPECT_EQ(put("v.m3u8",
                "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-DEFINE:NAME=\"in\",VALUE=\"media\"\n#EXTINF:2,"
                "\ncup final.ts\n"
                "#EXTINF:2,\nEspañol.ts\n#EXTINF:2,\n21:30:04.ts\n#EXTINF:2,\n100%.ts\n#EXTINF:2,\n{$in}/"
                "x.ts?t={$token}\n"),
            200);
  EXPECT_EQ(listed(0), "cup%20final.ts Espa%C3%B1ol.ts 21:30:04.ts 100%.ts media/x.ts");
}

TEST_F(Playlists, ADateRangeAfterTheLastSegmentIsPassedOnWithADateThatPlayersRead) {
  EXPECT_EQ(push_dated(0, 5, "#EXT-X-DATERANGE:ID=\"a\",START-DATE=\"20270104T2200+01\",DURATION=20\n",
                       "#EXT-X-DATERANGE:ID=\"a\",START-DATE=\"2027-01-04T21:00:00.000Z\",DURATION=20\n"),
            5);
}

TEST_F(Playlists, ADateRangeWithNoKnownEndLastsForAsLongAsThePackagerListsIt) {
  int next = 0;
  for (const std::string rest : {",PLANNED-DURATION=4", ",DURATION=4,CUE=\"PRE\"", ""}) {
    const std::string id = fmt::format("ID=\"{}\"", next);
    const std::string tag =
        fmt::format("#EXT-X-DATERANGE:{},START-DATE=\"2027-01-04T20:00:10Z\"{}\n", id, rest);
    EXPECT_EQ(push_dated(next, next + 800, tag, id), 800) << rest;
    EXPECT_LT(push_dated(next + 800, next + 1000, "", id), 150) << rest;
    next += 1000;
  }
}

TEST_F(Playlists, ADateRangeEndsWhenALaterTagSaysSo) {
  const std::string out =
      "#EXT-X-DATERANGE:ID=\"a\",START-DATE=\"2027-01-04T21:00:00Z\",PLANNED-DURATION=4\n";
  EXPECT_EQ(push_dated(0, 50, out, "PLANNED"), 50);
  EXPECT_EQ(push_dated(50, 100, out + "#EXT-X-DATERANGE:ID=\"a\",DURATION=100\n", "PLANNED"), 14);
}

TEST_F(Playlists, ADateRangesRelativeUrisAreLeftOutAndNamed) {
  const auto range = [](std::string_view id, std::string_view rest) {
    return fmt::format("#EXT-X-DATERANGE:ID=\"{}\",START-DATE=\"2027-01-04T21:00:00Z\"{}\n", id, rest);
  };
  const std::string whole = range("whole", R"(,X-ASSET-URI="https://ads.test/spot.m3u8")");
  const std::string tags = range("uri", R"(,X-ASSET-URI="spot.m3u8")") + whole +
                           range("list", R"(,X-ASSET-LIST="list.json?at=21:00")") +
                           range("preload", R"(,X-URI="/spot.m3u8")") +
                           range("cue", R"(,X-COM-BEACON-URL="seen",DURATION=9)");
  EXPECT_EQ(push_dated(0, 1, tags, whole), 1);
  EXPECT_THAT(media_playlist(0), HasSubstr(range("cue", ",DURATION=9")));
  for (const char* id : {"\"uri\"", "\"list\"", "\"preload\""})
    EXPECT_THAT(media_playlist(0), Not(HasSubstr(id)));
  EXPECT_THAT(problems(), HasSubstr("EXT-X-DATERANGE (its X-ASSET-URI is not a whole URL)"));
  EXPECT_THAT(problems(), HasSubstr("X-COM-BEACON-URL of EXT-X-DATERANGE (it is not a whole URL)"));
}

TEST_F(Playlists, DateRangesBeyondTheLimitAreLeftOut) {
  std::string tags;
  for (int id = 0; id <= 1024; ++id) tags += fmt::format("#EXT-X-DATERANGE:ID=\"{}\"\n", id);
  EXPECT_EQ(push_dated(0, 1, tags, "ID=\"1023\""), 1);
  EXPECT_THAT(media_playlist(0), Not(HasSubstr("ID=\"1024\"")));
  EXPECT_THAT(problems(), HasSubstr("EXT-X-DATERANGE (a playlist may have 1024 of these)"));
}

}  // namespace
}  // namespace tidewave::ingest
