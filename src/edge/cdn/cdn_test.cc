// An edge as another CDN's origin, and that CDN as overflow.
#include "edge/auth/session.h"
#include "edge/edge_fixture.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// The CDN is a host that adds its key and asks edge b.
class OtherCdn : public EdgeFixture, public http::Handler {
 protected:
  static constexpr std::string_view kUrl = "http://cdn";

  OtherCdn() {
    cdn.serve(80, *this);
    shield.places.reconfigure(fleet);
    configure_all([](Configuration& configuration) {
      configuration.cdns["big"] = {std::string(kUrl), TokenCheck::of({"cdn key"})};
      configuration.directory =
          std::make_shared<const overload::Directory>(overload::Directory{{"north", {}}});
    });
    get(kMaster);
    world.run_for(1s);
  }

  void handle(const http::Request& request, http::Responder responder) override {
    edges[1]->edge->worker(0).handle({request.method, request.target, with_key}, std::move(responder));
  }

  void configure_all(const std::function<void(Configuration&)>& change) {
    for (current = 0; current < edges.size(); ++current) reconfigure(change);
    current = 0;
  }

  void set_share(double share) {
    reconfigure([&](Configuration& configuration) { configuration.cdns["big"].share = share; });
  }

  void fill_site() {
    for (current = 2; current > 0; --current) command("drain");
    reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 1; });
    world.run_for(3s);
    get(newest_segment(first_playlist()));
    world.run_for(200ms);
  }

  std::string first_playlist(const Headers& headers = {}) {
    return beside(kMaster, uris(get(kMaster, headers)).at(0));
  }

  std::string priority(const std::string& playlist, std::string_view pathway) {
    const std::string folder = playlist.substr(0, playlist.rfind('/'));
    const std::string reply(
        get(beside(folder, fmt::format("steering.json?main=north&cdn=big&_HLS_pathway={}", pathway)))
            .body.view());
    return reply.substr(reply.find('['));
  }

  sim::Host& cdn = world.add_host("cdn");
  const Headers with_key{{"Authorization", "Bearer cdn key"}};
};

TEST_F(OtherCdn, APageThatSendsCredentialsMayReadAPull) {
  reconfigure(
      [](Configuration& configuration) { configuration.channel_defaults.web_origins = "https://tv.test"; });
  Headers headers = with_key;
  headers.push_back({"Origin", "https://tv.test"});
  const http::Response reply = get("/cdn/match/master.m3u8", headers);
  EXPECT_EQ(reply.header("Access-Control-Allow-Origin"), "https://tv.test");
  EXPECT_EQ(reply.header("Vary"), "Origin, Accept-Encoding");
}

TEST_F(OtherCdn, PullsNeedTheKeyAndNoSessionOrPlaceAndMayBeCached) {
  fill_site();
  reconfigure([](Configuration& configuration) { configuration.channel_defaults.require_entry = true; });
  std::string target = "/cdn/match/master.m3u8";
  EXPECT_EQ(get(target, with_key).status, 403) << "an overflow CDN's key opens no paid channel";
  reconfigure(
      [](Configuration& configuration) { configuration.cdns["front"].key = TokenCheck::of({"cdn key"}); });
  for (const char* caching : {"public, max-age=1", "public, max-age=1", "public, max-age=600, immutable"}) {
    EXPECT_EQ(get(target).status, 403);
    EXPECT_EQ(get(target, {{"Authorization", "Bearer other"}}).header("Cache-Control"), "no-store");
    const http::Response reply = get(target, with_key);
    ASSERT_EQ(reply.status, 200) << target;
    EXPECT_EQ(reply.header("Cache-Control"), caching);
    EXPECT_EQ(get(target, with_key).body.view(), reply.body.view());
    target = beside(target, uris(reply).back());
  }
  for (const char* unknown :
       {"/cdn/other/master.m3u8", "/cdn/match/9/0.m3u8", "/cdn/match/", "/overflow/match//1/0.m3u8"})
    EXPECT_EQ(get(unknown, with_key).status, 404) << unknown;
}

TEST_F(OtherCdn, AnOverflowKeyOpensNoChannelThatIsRestrictedInAnyWay) {
  std::vector<std::string> targets{"/cdn/match/master.m3u8"};
  while (targets.size() < 3)
    targets.push_back(beside(targets.back(), uris(get(targets.back(), with_key)).back()));
  const auto expect = [&](int status) {
    world.run_for(1s);
    for (const std::string& target : targets) EXPECT_EQ(get(target, with_key).status, status) << target;
  };
  shield.commit({timeline::Restrict{timeline::SetBlackout{{"ES"}}}});
  expect(403);
  shield.commit({timeline::Restrict{timeline::SetBlackout{}}});
  expect(200);
  for (const ChannelSettings& settings :
       {ChannelSettings{.require_entry = true}, ChannelSettings{.bind_session = "network"},
        ChannelSettings{.countries = {"PT"}}}) {
    reconfigure([&](Configuration& configuration) { configuration.channels["match"] = settings; });
    expect(403);
  }
}

TEST_F(OtherCdn, APullOfATimeRangeListsOnlyThatRange) {
  shield.commit({timeline::EndEvent{}});
  shield.commit({timeline::OpenEvent{}, timeline::AddTrack{0}});
  for (int number = 0; number < 10; ++number) {
    shield.commit({timeline::AddSegment{0, static_cast<timeline::Number>(number),
                                        timeline::Object{Digest::of(std::to_string(number)), 1}, 2s,
                                        WallTime(1'000'000'000s + number * 2s)}});
  }
  timeline::Master master;
  master.variants.push_back({0, 1'000'000});
  shield.commit({timeline::SetMaster{master}});
  world.run_for(1s);

  const std::string range = "?start=1000000002&end=1000000008";
  const std::vector<std::string> clip = uris(get(join(std::string(kMaster) + range)));
  ASSERT_EQ(clip.size(), 3);
  const std::string playlist = uris(get("/cdn/match/master.m3u8" + range, with_key)).at(0);
  EXPECT_EQ(uris(get("/cdn/match/" + playlist, with_key)), clip);

  // A start-over tells scripts, and no other player, that it keeps its beginning.
  for (const bool is_script : {false, true}) {
    Headers headers = with_key;
    headers.push_back({"User-Agent", is_script ? "Mozilla/5.0" : "ExoPlayer"});
    const auto master = get("/cdn/match/master.m3u8?start=1000000000", headers);
    EXPECT_EQ(master.header("Vary"), "User-Agent, Accept-Encoding");
    const auto listed = get("/cdn/match/" + uris(master).at(0), with_key);
    EXPECT_EQ(listed.body.view().find("PLAYLIST-TYPE:EVENT") != std::string_view::npos, is_script);
  }
}

TEST_F(OtherCdn, AFullEdgeGivesNewcomersItsSegmentsOnlyWhileItWorks) {
  fill_site();
  const std::string segment = uris(get(first_playlist({{"User-Agent", "Lavf/59"}}))).back();
  ASSERT_THAT(segment, StartsWith("http://cdn/overflow/match/"));
  EXPECT_EQ(uris(get(first_playlist())).back(), segment);
  EXPECT_EQ(get(segment.substr(kUrl.size()), with_key).body.view(), StandInShield::content(0, 0));
  EXPECT_EQ(get("/live/match/rewind.m3u8").status, 503);

  const std::string playlist = first_playlist();
  for (int i = 0; i < 20; ++i) EXPECT_THAT(priority(playlist, "cdn"), StartsWith(R"(["cdn")"));
  cdn.close(80);
  world.run_for(2500ms);
  EXPECT_THAT(priority(playlist, "cdn"), StartsWith(R"(["main")"));
  EXPECT_EQ(get(kMaster).status, 503);
}

TEST_F(OtherCdn, NobodyIsSteeredBackIntoAnotherChannelsReserve) {
  const auto returns_with_reserve_for = [&](const std::string& channel) {
    configure_all([&](Configuration& configuration) {
      configuration.settings.max_viewers = 100;
      configuration.channels.clear();
      configuration.channels[channel].reserve = "100%";
    });
    world.run_for(3s);
    const std::string playlist = first_playlist();
    int returns = 0;
    for (int i = 0; i < 50; ++i) returns += priority(playlist, "cdn").starts_with(R"(["main")") ? 1 : 0;
    return returns;
  };
  EXPECT_EQ(returns_with_reserve_for("final"), 0);
  EXPECT_GT(returns_with_reserve_for("match"), 0);
}

TEST_F(OtherCdn, ViewersAreSteeredBackByTheFreePlacesHoweverManyAreThere) {
  for (current = 2; current > 0; --current) command("drain");
  reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 100; });
  world.run_for(3s);
  const std::string playlist = first_playlist();
  // A thousand viewers ask for 8 s, which is time enough for the first to have shown at the edge.
  int returns = 0;
  for (int i = 0; i < 4000; ++i, world.run_for(2ms))
    returns += priority(playlist, "cdn").starts_with(R"(["main")") ? 1 : 0;
  EXPECT_THAT(returns, testing::AllOf(testing::Ge(20), testing::Le(85)));
}

TEST_F(OtherCdn, ASharedSessionIsListedThoughItsSegmentsAreElsewhere) {
  set_share(1);
  const std::string playlist = first_playlist();
  for (int i = 0; i < 3; ++i) {
    client = IpAddress::parse(fmt::format("192.0.2.{}", i)).value();
    get(playlist);
  }
  world.run_for(200ms);
  const auto figures = here().edge->status().channels["match"];
  EXPECT_THAT(figures, testing::Contains(testing::Pair(StartsWith("shared:"), 3)));
  EXPECT_THAT(figures, testing::Contains(testing::Key(StartsWith("address:"))).Times(3));
}

TEST_F(OtherCdn, ASegmentsUrlIsGoodForThatSegmentAloneAndExpires) {
  set_share(1);
  publish();
  const std::string playlist = first_playlist();
  const std::vector<std::string> listed = uris(get(playlist));
  const std::string target = listed.at(0).substr(kUrl.size());
  EXPECT_EQ(get(target).status, 403);
  EXPECT_EQ(get(beside(target, listed.at(1).substr(listed[1].rfind('/') + 1)), with_key).status, 403);
  EXPECT_THAT(without_secrets(target), StartsWith("/overflow/match/-/"));
  EXPECT_EQ(get(playlist + "0").status, 403);
  for (const auto& [age, status] : {std::pair{9min, 200}, {11min, 403}}) {
    shield.clock = age;
    publish();
    EXPECT_EQ(get(target, with_key).status, status);
  }
}

TEST_F(OtherCdn, NoEntryChangesWithTheSigningKeyOrTheCdnsTable) {
  set_share(1);
  const std::string playlist = first_playlist();
  const std::vector<std::string> listed = uris(get(playlist));
  ASSERT_THAT(listed.at(0), StartsWith(kUrl));
  current = 2;
  reconfigure([](Configuration& configuration) {
    configuration.keys.session.insert(configuration.keys.session.begin(), "new key");
    configuration.cdns.clear();
  });
  EXPECT_EQ(uris(get(playlist)), listed);
}

TEST_F(OtherCdn, AShareOfNewcomersGoesThereAndSteeringFollowsAChangeOfIt) {
  const std::string playlist = first_playlist();
  EXPECT_THAT(playlist, Not(HasSubstr("cdn=")));
  set_share(0.3);
  int there = 0;
  for (int i = 0; i < 300; ++i, world.run_for(100ms))
    there += first_playlist().find("?cdn=") != std::string::npos ? 1 : 0;
  EXPECT_NEAR(there, 90, 25);
  set_share(1);
  EXPECT_THAT(priority(playlist, "main"), StartsWith(R"(["cdn")"));
  EXPECT_THAT(first_playlist({{"User-Agent", "Lavf/59"}}), Not(HasSubstr("cdn=")));
}

TEST_F(OtherCdn, ASegmentsUrlEndsWithItsSession) {
  set_share(1);
  const std::string playlist = first_playlist();
  const std::string segment = uris(get(playlist)).at(0).substr(kUrl.size());
  const std::string id = playlist.substr(playlist.find("/s/") + 3, 16);
  shield.commit({timeline::Restrict{timeline::Revoke{{{timeline::session_keys("match", id).at(0), 1h}}}}});
  world.run_for(2s);
  ASSERT_EQ(get(playlist).status, 403);
  EXPECT_KNOWN_ISSUE("revocation-is-outlived", get(segment, with_key).status, /*wanted=*/403, /*today=*/200);
}

TEST_F(OtherCdn, AViewerOnHttpsIsSentToNoPlainCdn) {
  set_share(1);
  is_behind_tls_proxy = true;
  EXPECT_THAT(get(kMaster).body.view(), Not(HasSubstr("cdn")));
  fill_site();
  EXPECT_EQ(get(kMaster).status, 503);
}

TEST_F(OtherCdn, AnIdleEdgesFirstNewcomerWaitsForItsAnswer) {
  configure_all([](Configuration& configuration) {
    configuration.settings.max_viewers = 100;
    configuration.channels["final"].reserve = "100%";
  });
  world.run_for(5min);
  publish();
  EXPECT_THAT(get(kMaster).body.view(), HasSubstr("?cdn="));
}

}  // namespace
}  // namespace tidewave::edge
