#include "edge/edge_fixture.h"
#include "timeline/page.h"

namespace tidewave::edge {
namespace {

using testing::HasSubstr;

class Dash : public EdgeFixture {
 protected:
  static constexpr std::string_view kMpd = "/live/match/manifest.mpd";

  void begin_fmp4(const timeline::OpenEvent& open = {}) {
    shield.commit({timeline::EndEvent{}});
    shield.commit({open, timeline::AddTrack{0}, timeline::AddTrack{1}});
    add_round();
    shield.commit({timeline::SetMaster{{.variants = {{0, 1'000'000}, {1, 2'000'000}}}}});
    world.run_for(1s);
  }

  void add_round() {
    for (timeline::TrackId track = 0; track < 2; ++track) {
      const std::string bytes = StandInShield::content(track, next_);
      shield.commit({timeline::AddSegment{
          .track = track,
          .number = next_,
          .object = {Digest::of(bytes), static_cast<std::uint32_t>(bytes.size()), timeline::Format::kMp4},
          .duration = 2s,
          .date = WallTime(next_ * 2s),
          .decoding = {.init = timeline::Object{.format = timeline::Format::kInit},
                       .streams = {{.codec = "avc1"}}},
          .timing = {static_cast<std::int64_t>(2 * next_), 2, 1}}});
    }
    ++next_;
  }

  std::string join_dash(std::string_view target = kMpd) {
    return beside(kMpd, get(target).header("Location"));
  }

 private:
  timeline::Number next_ = 0;
};

TEST_F(Dash, AnMpdNamesTheBackups) {
  reconfigure([](Configuration& configuration) { configuration.settings.backup_url = "https://spare"; });
  begin_fmp4();
  const std::string mpd = join_dash();
  EXPECT_EQ(get(mpd).header("Tidewave-Backups"), "https://spare");
  EXPECT_EQ(get(beside(mpd, "1-0.m4s")).header("Tidewave-Backups"), "");
}

class DashWithBackup : public Dash {
 protected:
  DashWithBackup() {
    fleet.edges.push_back({"d", {"d", 80}, "south"});
    add_edge(fleet.edges.back());
    give_public_names();
    begin_fmp4();
  }

  // As a browser would ask the current edge.
  http::Response browse(std::string_view target) {
    const std::string host(1, static_cast<char>('a' + current));
    return get(target,
               {{"User-Agent", "Mozilla/5.0 Chrome/156"}, {"Host", host}, {"X-Forwarded-For", "::1"}});
  }
};

TEST_F(DashWithBackup, ABrowsersMpdHasTheSamePathwaysAtEverySiteWhateverIsDown) {
  const std::string mpd = beside(kMpd, browse(kMpd).header("Location"));
  const std::string folder = mpd.substr(0, mpd.rfind('/') + 1);
  const std::string text(browse(mpd).body.view());
  EXPECT_THAT(text,
              HasSubstr(fmt::format("<BaseURL serviceLocation=\"main\">http://a{0}</BaseURL>\n"
                                    "<BaseURL serviceLocation=\"backup\">http://d{0}</BaseURL>\n"
                                    "<Location serviceLocation=\"main\">http://a{0}manifest.mpd?main=north&",
                                    folder)));
  EXPECT_THAT(text, HasSubstr(R"(<ContentSteering defaultServiceLocation="main">http://d/live/match/s/)"));
  EXPECT_THAT(text, HasSubstr(R"(<Event id="400" presentationTime="1600")"));
  world.cut_both_ways(edges[0]->host, shield_host);
  world.run_for(3s);
  current = 3;
  EXPECT_EQ(browse(mpd).body.view(), text);
  // A redirect within the site takes the segments along.
  current = 1;
  EXPECT_THAT(browse(mpd).body.view(), HasSubstr(R"("main">http://b/live/)"));
}

TEST_F(DashWithBackup, NamesNoSiteThatIsForOtherNetworks) {
  const std::string mpd = beside(kMpd, browse(kMpd).header("Location"));
  reconfigure([](Configuration& configuration) {
    auto directory = std::make_shared<overload::Directory>(*configuration.directory);
    (*directory)["south"].settings.exclusive = true;
    configuration.directory = directory;
  });
  world.run_for(1s);
  EXPECT_THAT(browse(mpd).body.view(),
              testing::AllOf(HasSubstr("<MPD"), testing::Not(HasSubstr("http://d"))));
  EXPECT_THAT(browse(kMpd).header("Location"), testing::EndsWith("manifest.mpd"));
}

TEST_F(DashWithBackup, OtherPlayersAndMadeUpQueriesGetThePlainMpd) {
  const std::string mpd = join_dash();
  EXPECT_THAT(mpd, testing::EndsWith("manifest.mpd"));
  const std::string plain(browse(mpd).body.view());
  EXPECT_THAT(plain, testing::Not(HasSubstr("BaseURL")));
  for (const char* query : {"?main", "?main=north&backup=%3C", "?main=north&backup=south&backup_edge=1"})
    EXPECT_EQ(browse(mpd + query).body.view(), plain) << query;
}

TEST_F(Dash, ASessionPlaysOnAnyEdgeAndANumberGivesItsOwnBytesUnderACeiling) {
  begin_fmp4();
  const std::string mpd = join_dash();
  shield.commit({timeline::SetCeiling{"north", 1}});
  add_round();
  current = 1;
  // This edge has yet to hear of it.
  EXPECT_EQ(get(beside(mpd, "1-1.m4s")).body.view(), StandInShield::content(1, 1));
  world.run_for(1s);
  const http::Response reply = get(mpd);
  EXPECT_EQ(reply.header("Content-Type"), "application/dash+xml");
  EXPECT_THAT(reply.body.view(), HasSubstr("</Period>\n<Period"));
  EXPECT_EQ(get(beside(mpd, "1-2.m4s")).status, 404);
  EXPECT_EQ(get(beside(mpd, "7-0.m4s")).status, 404);
  std::string forged = mpd;
  forged.insert(forged.find("/s/") + 3, "0");
  EXPECT_EQ(get(forged).status, 403);
  EXPECT_EQ(get(beside(forged, "1-1.m4s")).status, 403);
}

TEST_F(Dash, APastNumberIsRefusedWithoutARewindWindow) {
  timeline::OpenEvent open;
  open.policy.rewind_window = 0s;
  open.policy.live_window = 20s;
  open.policy.retention = 1h;
  begin_fmp4(open);
  for (int i = 0; i < 40; ++i) add_round();
  world.run_for(1s);
  const std::string mpd = join_dash();
  EXPECT_EQ(get(beside(mpd, "1-20.m4s")).status, 200);
  EXPECT_EQ(get(beside(mpd, "1-5.m4s")).status, 404);
}

TEST_F(Dash, RequestsWhosePageExpiresAreAnsweredFromWhatIsLeft) {
  begin_fmp4();
  for (int i = 0; i < 80; ++i) add_round();
  world.run_for(1s);
  const std::string start_over = "/live/match/master.m3u8?start=1&end=150";
  const std::string playlist = join(start_over);
  const std::string segment = beside(join_dash(), "1-0.m4s");
  const timeline::Event& event = *shield.state().event("match", shield.newest_event());
  timeline::PageRef page = due_page(event, {}).value_or(timeline::PageRef());
  page.object = {Digest::of("page"), 4, timeline::Format::kPage};
  shield.commit({timeline::Seal{shield.newest_event(), page}});
  world.run_for(1s);
  shield.gives_segments = false;
  const std::pair<std::shared_ptr<Answer>, int> answers[] = {
      {ask(playlist), 200}, {ask(start_over), 200}, {ask(segment), 404}};
  shield.commit({timeline::ForgetPages{shield.newest_event(), 1}});
  world.run_for(1s);
  for (const auto& [answer, status] : answers) {
    const http::Response reply = answer->response.value_or(http::Response{0});
    EXPECT_EQ(reply.status, status) << reply.body.view();
  }
}

TEST_F(Dash, AStaleEdgeHoldsTheMpdUntilItIsFresh) {
  begin_fmp4();
  const std::string mpd = join_dash();
  add_round();
  world.run_for(1s);
  EXPECT_THAT(get(mpd).body.view(), HasSubstr(" r=\"1\""));
  shield.age = [] { return 1min; };
  world.run_for(1s);
  current = 1;
  const auto held = ask(mpd);
  add_round();
  world.run_for(1s);
  EXPECT_FALSE(held->response);
  shield.age = [] { return 0s; };
  world.run_for(3s);
  EXPECT_THAT(held->response.value_or(http::Response()).body.view(), HasSubstr(" r=\"2\""));
}

TEST_F(Dash, AtTheEndAPlayerLearnsTheDurationBeforeTheMpdIsStaticAndANewcomerGetsThatAtOnce) {
  begin_fmp4();
  const std::string mpd = join_dash();
  const std::string location = beside(mpd, "manifest.mpd?static=1");
  EXPECT_THAT(get(location).body.view(), HasSubstr(R"(type="dynamic")"));
  shield.commit({timeline::EndEvent{}});
  world.run_for(1s);
  const auto duration = HasSubstr("mediaPresentationDuration");
  EXPECT_THAT(get(mpd).body.view(),
              AllOf(duration, HasSubstr(R"(type="dynamic")"), HasSubstr("minimumUpdatePeriod"),
                    HasSubstr("<Location>manifest.mpd?static=1</Location>")));
  EXPECT_THAT(get(location).body.view(),
              AllOf(duration, HasSubstr(R"(type="static")"), Not(HasSubstr("minimumUpdatePeriod")),
                    Not(HasSubstr("Location"))));
  EXPECT_EQ(get(join_dash()).body.view(), get(location).body.view());
}

TEST_F(Dash, TheEdgePrefetchesTheTrackThatIsPlayed) {
  begin_fmp4();
  const std::string mpd = join_dash();
  get(beside(mpd, "1-0.m4s"));
  world.run_for(1s);
  add_round();
  world.run_for(1s);
  EXPECT_EQ(get(beside(mpd, "1-1.m4s")).header("Cache-Status"), "tidewave; hit");
  EXPECT_THAT(get(beside(mpd, "0-1.m4s")).header("Cache-Status"), HasSubstr("miss"));
}

TEST_F(Dash, ViewersTakePlacesAndPassTheAccessChecks) {
  begin_fmp4();
  reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 100; });
  int admitted = 0;
  for (int newcomer = 0; newcomer < 200; ++newcomer) {
    const http::Response reply = get(fmt::format("{}?stay=1", kMpd));
    if (reply.status == 302)
      admitted += get(beside(beside(kMpd, reply.header("Location")), "0-0.m4s")).status == 200 ? 1 : 0;
  }
  world.run_for(200ms);
  EXPECT_EQ(admitted, 85);
  EXPECT_EQ(here().edge->status().figures.at("viewers"), 85);
  reconfigure([](Configuration& configuration) { configuration.channels["match"].require_entry = true; });
  EXPECT_EQ(get(kMpd).status, 403);
}

TEST_F(Dash, FfmpegIsToldTheSessionsFolder) {
  begin_fmp4();
  const std::string mpd = join_dash();
  EXPECT_THAT(get(mpd, {{"User-Agent", "Lavf/59.27.100"}}).body.view(),
              HasSubstr(">\n<BaseURL>" + beside(mpd, "") + "</BaseURL>\n<Period"));
  EXPECT_THAT(get(mpd).body.view(), Not(HasSubstr("BaseURL")));
}

TEST_F(Dash, ATimeMayBeEscaped) {
  begin_fmp4();
  for (int round = 0; round < 4; ++round) add_round();
  world.run_for(1s);
  EXPECT_EQ(get("/live/match/manifest.mpd?start=1970-01-01%2001%3A00%3A04%2C5+01:00&end=8").status, 302);
}

TEST_F(Dash, SaysWhatIsNotOffered) {
  EXPECT_THAT(get(kMpd).body.view(), HasSubstr("its segments are not fMP4"));
  begin_fmp4();
  for (int round = 0; round < 4; ++round) add_round();
  world.run_for(1s);
  EXPECT_THAT(get("/live/match/manifest.mpd?start=4").body.view(), HasSubstr("give an `end` in the past"));
  EXPECT_THAT(get(join_dash("/live/match/manifest.mpd?start=4&end=8")).body.view(),
              HasSubstr("Duration=\"PT4.0"));
  EXPECT_EQ(get(kMpd, {}, http::Method::kHead).header("Location"), "");
}

}  // namespace
}  // namespace tidewave::edge
