#include "edge/edge_fixture.h"
#include "edge/serve/route.h"
#include "edge/serve/worker.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using testing::HasSubstr;
using testing::Not;

class LowLatency : public EdgeFixture {
 protected:
  static constexpr std::string_view kLowLatency = "/live/match/low-latency.m3u8";

  // A new event with two variants: one whole segment, and one part of the next.
  void begin(timeline::Format format = timeline::Format::kMp4) {
    format_ = format;
    shield.commit({timeline::EndEvent{}});
    shield.commit({timeline::OpenEvent{{.awaits_release = true, .part_target = 550ms}}, timeline::AddTrack{0},
                   timeline::AddTrack{1}});
    close_segment();
    shield.commit({timeline::SetMaster{{.variants = {{0, 1'000'000}, {1, 2'000'000}}}}});
    add_part();
    world.run_for(1s);
  }

  static std::string part(int track, timeline::Number number, std::uint32_t index) {
    return fmt::format("part {}.{} of track {};", number, index, track);
  }

  void add_part() {
    for (timeline::TrackId track = 0; track < 2; ++track) {
      open_[track] += part(track, number_, index_);
      shield.commit({timeline::AddPart{
          track,
          number_,
          index_,
          {stored(part(track, number_, index_), format_), Digest::of(open_[track]), 500ms, index_ == 0}}});
    }
    ++index_;
    world.run_for(100ms);
  }

  void close_segment() {
    shield.clock += 2s;
    for (timeline::TrackId track = 0; track < 2; ++track) {
      const std::string bytes =
          index_ == 0 ? StandInShield::content(track, number_) : std::exchange(open_[track], "");
      shield.commit({timeline::AddSegment{track,
                                          number_,
                                          stored(bytes, format_),
                                          2s,
                                          std::nullopt,
                                          {stored(fmt::format("init {}", track), timeline::Format::kInit)}}});
    }
    ++number_;
    index_ = 0;
    world.run_for(100ms);
  }

  static std::string body(const std::shared_ptr<Answer>& answer) {
    return answer->response ? std::string(answer->response->body.view()) : "no answer";
  }
  std::string text(std::string_view target, const Headers& headers = {}) {
    return std::string(get(target, headers).body.view());
  }

 private:
  timeline::Object stored(const std::string& bytes, timeline::Format format) {
    shield.other_objects[Digest::of(bytes).prefix()] = bytes;
    return {Digest::of(bytes), static_cast<std::uint32_t>(bytes.size()), format};
  }

  timeline::Format format_ = timeline::Format::kMp4;
  timeline::Number number_ = 0;
  std::uint32_t index_ = 0;
  std::array<std::string, 2> open_;
};

TEST_F(LowLatency, ListsPartsAHintAndTheOtherRenditionsOnlyForItsOwnSessions) {
  begin();
  EXPECT_THAT(text(join(kLowLatency)),
              AllOf(HasSubstr(",PART-HOLD-BACK=3.100\n#EXT-X-PART-INF:PART-TARGET=0.550\n"),
                    HasSubstr("#EXT-X-PART:DURATION=0.50000,URI=\"p1-1.0.m4s\",INDEPENDENT=YES"),
                    testing::EndsWith("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"p1-1.1.m4s\"\n"
                                      "#EXT-X-RENDITION-REPORT:URI=\"0.m3u8\",LAST-MSN=1,LAST-PART=0\n")));
  EXPECT_THAT(text(join()), Not(HasSubstr("PART")));
  EXPECT_EQ(get(beside(join(), "p1-1.0.m4s")).status, 404);
}

TEST_F(LowLatency, AReloadAndAHintedPartAreAnsweredWhenItComesWithNoReleaseOrSettling) {
  begin();
  const std::string playlist = join(kLowLatency);
  const auto reload = ask(playlist + "?_HLS_msn=1&_HLS_part=1");
  const auto hinted = ask(beside(playlist, "p1-1.1.m4s"));
  const auto whole = ask(playlist + "?_HLS_msn=1");
  world.run_for(1s);
  EXPECT_FALSE(reload->response || hinted->response);
  add_part();
  EXPECT_THAT(body(reload), HasSubstr("TYPE=PART,URI=\"p1-1.2.m4s\""));
  EXPECT_EQ(body(hinted), part(1, 1, 1));
  EXPECT_FALSE(whole->response);
  close_segment();
  EXPECT_THAT(body(whole), HasSubstr("\n1-1-"));
}

TEST_F(LowLatency, OnePastASegmentsLastPartIsTheNextSegmentsFirst) {
  begin();
  const std::string playlist = join(kLowLatency);
  const auto reload = ask(playlist + "?_HLS_msn=1&_HLS_part=1");
  const auto hinted = ask(beside(playlist, "p1-1.1.m4s"));
  close_segment();
  EXPECT_FALSE(reload->response || hinted->response);
  add_part();
  EXPECT_THAT(body(reload), HasSubstr("URI=\"p1-1.1.m4s\",INDEPENDENT=YES"));
  EXPECT_EQ(body(hinted), part(1, 2, 0));
}

// It came as its segment began, so eight target durations are not over when the seventh after that closes.
TEST_F(LowLatency, AFirstPartOutlastsTheSegmentThatNamesIt) {
  begin();
  add_part();
  const std::string first_part = beside(join(kLowLatency), "p1-1.2.m4s");
  close_segment();
  add_part();
  for (int closed = 0; closed < 8; ++closed) close_segment();
  EXPECT_EQ(text(first_part), part(1, 2, 0));
  // Folders that 0.3.0 wrote do not have the naming segment's own parts.
  shield.state().for_each_object(
      [](const timeline::Object& object) { EXPECT_NE(object.digest, Digest::of(part(1, 1, 1))); });
  close_segment();
  EXPECT_EQ(get(first_part).status, 404);
}

// Its parent streams on for a while, and those frames are read only after the thaw.
TEST_F(LowLatency, AnEdgeWithEveryClockFrozenDoesNotGoBackwards) {
  begin();
  const std::string playlist = join(kLowLatency);
  sim::Host& frozen = here().host;
  world.link(shield_host, frozen).delay = 30ms;
  world.run_for(1s);
  for (int number = 2; number < 8; ++number, world.run_for(1009ms)) {
    frozen.pause();
    const auto answer = ask(playlist);
    world.run_for(800ms);
    close_segment();
    add_part();
    frozen.lose_time(1s);
    frozen.wall_offset -= 1s;
    frozen.resume();
    world.run_for(1s);
    EXPECT_THAT(body(answer), HasSubstr(fmt::format("p1-{}.1.m4s", number)));
  }
}

TEST_F(LowLatency, AThawedEdgeJudgesABlockingReloadByAFreshTimeline) {
  begin();
  const std::string playlist = join(kLowLatency);
  sim::Host& frozen = here().host;
  const timeline::State old = shield.state();
  const Instant proven = frozen.now();
  frozen.pause();
  for (int closed = 0; closed < 4; ++closed) close_segment();
  add_part();
  const auto next = ask(playlist + "?_HLS_msn=5&_HLS_part=0");
  const auto repeated = ask(playlist + "?_HLS_msn=0");
  // A frame that has waited through the freeze seems new by the clock.
  for (const std::size_t loop : {0, 1})
    dynamic_cast<Worker&>(here().edge->worker(loop)).refresh({old, frozen.now(), frozen.now(), proven});
  frozen.resume();
  world.run_for(1s);
  EXPECT_THAT(body(next), HasSubstr("p1-5.1.m4s"));
  EXPECT_THAT(body(repeated), HasSubstr("p1-5.1.m4s"));
}

TEST_F(LowLatency, TheLastHintOfAnEventGetsAPartWithNoMedia) {
  begin();
  const auto hinted = ask(beside(join(kLowLatency), "p1-1.1.m4s"));
  close_segment();
  shield.commit({timeline::EndEvent{}});
  world.run_for(1s);
  EXPECT_EQ(body(hinted), std::string("\0\0\0\10free", 8));
  EXPECT_EQ(hinted->response.value_or(http::Response()).header("Repr-Digest"),
            "sha-256=:aCyCJPvjOHK5R4qkVIAJHYM/CZIJ0xmj8yFsfbE5ee8=:");
}

// An encoder that has restarted sends its first segments whole.
TEST_F(LowLatency, AHintThatARestartVoidsGetsNoError) {
  begin();
  const auto hinted = ask(beside(join(kLowLatency), "p1-1.1.m4s"));
  close_segment();
  close_segment();
  world.run_for(1s);
  EXPECT_KNOWN_ISSUE("hinted-part-404", hinted->response.value_or(http::Response{0}).status, 200, 404);
}

TEST_F(LowLatency, ACeilingBeginsWithTheNextSegmentWhoseInitSegmentStandsBeforeTheHint) {
  begin();
  const std::string playlist = join(kLowLatency);
  shield.commit({timeline::SetCeiling{"north", 1'000'000}});
  add_part();
  EXPECT_EQ(text(beside(playlist, "p1-1.1.m4s")), part(1, 1, 1));
  const auto hinted = ask(beside(playlist, "p1-1.2.m4s"));
  close_segment();
  EXPECT_THAT(body(hinted), HasSubstr("no such part"));
  EXPECT_THAT(text(playlist),
              testing::ContainsRegex(
                  "MAP:URI=\"0-x-[0-9a-f]+.mp4\"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"p1-2.0.m4s\""));
  add_part();
  EXPECT_EQ(text(beside(playlist, "p1-2.0.m4s")), part(0, 2, 0));
}

TEST_F(LowLatency, ACeilingMakesNoHintUntrueWhileSegmentsKeepTheirLength) {
  begin();
  const std::string playlist = join(kLowLatency);
  for (int index = 1; index < 4; ++index) add_part();
  shield.commit({timeline::SetCeiling{"north", 1'000'000}});
  EXPECT_THAT(text(playlist), HasSubstr("TYPE=PART,URI=\"p1-1.3.m4s\""));
  const auto hinted = ask(beside(playlist, "p1-1.3.m4s"));
  close_segment();
  EXPECT_EQ(body(hinted), part(1, 1, 3));
  EXPECT_THAT(text(playlist), HasSubstr("TYPE=PART,URI=\"p1-2.0.m4s\""));
}

TEST_F(LowLatency, ASegmentWithoutPartsEndsThoseBeforeItAndTheHints) {
  begin();
  const std::string playlist = join(kLowLatency);
  close_segment();
  close_segment();
  EXPECT_THAT(text(playlist), AllOf(Not(HasSubstr("#EXT-X-PART:")), Not(HasSubstr("HINT"))));
  EXPECT_EQ(text(beside(playlist, "p1-1.0.m4s")), part(1, 1, 0));
  add_part();
  EXPECT_THAT(text(playlist),
              AllOf(Not(HasSubstr("p1-1.")), HasSubstr("p1-3.0.m4s"), HasSubstr("p1-3.1.m4s")));
}

TEST_F(LowLatency, AnEdgeThatLagsNeitherGoesBackNorDeniesAPart) {
  begin();
  const std::string playlist = join(kLowLatency);
  edges[1]->host.pause();
  for (int segment = 0; segment < 3; ++segment) {
    close_segment();
    add_part();
  }
  const std::string newest = text(playlist);
  current = 1;
  const auto reload = ask(playlist + "?_HLS_msn=1&_HLS_part=0");
  const auto listed = ask(beside(playlist, "p1-3.1.m4s"));
  edges[1]->host.resume();
  world.run_for(1s);
  EXPECT_EQ(body(reload), newest);
  EXPECT_EQ(body(listed), part(1, 4, 0));
}

TEST_F(LowLatency, RefusesDirectivesThatAreMalformedOrFarAheadAndGivesUpOnAPausedStream) {
  begin();
  const std::string playlist = join(kLowLatency);
  for (const char* query :
       {"?_HLS_part=0", "?_HLS_msn=1&_HLS_part=x", "?_HLS_msn=1&_HLS_part=6", "?_HLS_msn=4&_HLS_part=0"})
    EXPECT_EQ(get(playlist + query).status, 400) << query;
  EXPECT_EQ(get(playlist + "?_HLS_msn=1&_HLS_part=5").status, 503);
  EXPECT_EQ(get(beside(playlist, "p1-1.1.m4s")).status, 503);
  for (const char* name : {"p1-0.0.m4s", "p1-18446744073709551615.0.m4s", "p9-1.0.m4s", "p1-1.0.ts"})
    EXPECT_EQ(get(beside(playlist, name)).status, 404) << name;
}

TEST_F(LowLatency, FetchesAWatchedPlaylistsPartsBeforeTheyAreAskedFor) {
  begin();
  const std::string playlist = join(kLowLatency);
  get(playlist);
  add_part();
  add_part();
  shield.gives_segments = false;
  EXPECT_EQ(text(beside(playlist, "p1-1.2.m4s")), part(1, 1, 2));
}

TEST_F(LowLatency, ASessionThatIsRevokedWhileItWaitsDoesNotGetItsPart) {
  begin();
  const std::string playlist = join(kLowLatency);
  const auto hinted = ask(beside(playlist, "p1-1.1.m4s"));
  const auto id = parse_number<std::uint64_t>(playlist.substr(playlist.find("/s/") + 3, 16), 16);
  shield.commit(
      {timeline::Restrict{timeline::Revoke{{{timeline::session_key("match", id.value_or(0)), 1h}}}}});
  add_part();
  EXPECT_THAT(body(hinted), HasSubstr("revoked"));
}

TEST_F(LowLatency, APartIsRefusedOutsideTheChannelsCountries) {
  begin();
  const std::string listed = beside(join(kLowLatency), "p1-1.0.m4s");
  EXPECT_EQ(get(listed).status, 200);
  reconfigure([](Configuration& configuration) { configuration.channels["match"].countries = {"NO"}; });
  EXPECT_THAT(text(listed), HasSubstr("not available in your country"));
}

TEST_F(LowLatency, AnEdgeThatIsOverSixtyPercentFullGivesNewcomersOrdinaryPlaylists) {
  begin();
  reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 100; });
  const std::string first = join(kLowLatency);
  const auto fullness = [&] { return here().edge->status().figures["pressure"]; };
  while (fullness() <= 0.6) {
    EXPECT_EQ(text(beside(join(kLowLatency), "p1-1.0.m4s")), part(1, 1, 0));
    world.run_for(kTick);
    ASSERT_FALSE(HasFailure());
  }
  EXPECT_THAT(text(kLowLatency), HasSubstr("# Without low latency, as this edge is too full"));
  EXPECT_THAT(text(join(kLowLatency)), AllOf(HasSubstr("#EXTINF"), Not(HasSubstr("PART"))));
  EXPECT_THAT(text(first), HasSubstr("#EXT-X-PART:"));
  const std::string renewal = fmt::format("{}?leaves=match/{}&renews", kLowLatency, parse_route(first).token);
  EXPECT_THAT(text(join(renewal)), HasSubstr("#EXT-X-PART:"));
}

TEST_F(LowLatency, AChannelThatCannotHaveItSaysWhy) {
  EXPECT_EQ(get(kLowLatency).status, 404);
  EXPECT_THAT(text(kLowLatency), HasSubstr("`low_latency = true`"));
  begin(timeline::Format::kTs);
  EXPECT_THAT(text(kLowLatency), HasSubstr("needs fMP4"));
}

TEST_F(LowLatency, NewcomersGetOrdinaryPlaylistsIfTheirPlayerOrTheEncoderKnowsNoParts) {
  begin();
  EXPECT_THAT(text(kLowLatency), Not(HasSubstr("Without")));
  EXPECT_THAT(text(kLowLatency, {{"User-Agent", "Lavf/59"}}), HasSubstr("this player ignores parts"));
  for (int segment = 0; segment < 10; ++segment) close_segment();
  world.run_for(1s);
  EXPECT_THAT(text(kLowLatency),
              AllOf(HasSubstr("#EXT-X-STREAM-INF"), HasSubstr("not uploading chunked CMAF")));
}

}  // namespace
}  // namespace tidewave::edge
