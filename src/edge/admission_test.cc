// Who gets a session, and when an edge sends its viewers elsewhere.
#include "edge/access_token.h"
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

using testing::HasSubstr;

struct QueuedAnswer : Answer {
  explicit QueuedAnswer(Duration queued) : queued(queued) {}
  Duration input_age() const override { return queued; }

  Duration queued;
};

class Admission : public EdgeFixture {
 protected:
  int admitted_of(int newcomers) {
    int admitted = 0;
    for (; newcomers > 0; --newcomers) admitted += get(kMaster).status == 200 ? 1 : 0;
    return admitted;
  }
  void set_capacity(int viewers) {
    reconfigure([&](Configuration& configuration) { configuration.settings.max_viewers = viewers; });
  }
  // On a connection that has carried the requests of `tenant`.
  int status_on(http::Tenant& tenant, std::string_view target, Duration queued = 0s) {
    const auto answer = std::make_shared<QueuedAnswer>(queued);
    answer->tenant = tenant;
    here().edge->worker(0).handle({http::Method::kGet, target}, http::Responder(answer, 0));
    world.run_until([&] { return answer->response.has_value(); }, 20s);
    tenant = answer->tenant;
    return answer->response.value().status;
  }
  double viewers() { return here().edge->status().figures.at("viewers"); }
};

TEST_F(Admission, KeepsAReserveForViewersWhoFailOver) {
  const std::string from_elsewhere = join();
  current = 1;
  set_capacity(100);
  EXPECT_EQ(admitted_of(200), 85);
  EXPECT_EQ(get(newest_segment(from_elsewhere)).status, 200);
  world.run_for(100ms);
  EXPECT_EQ(viewers(), 86);
}

TEST_F(Admission, RefusalsSpreadTheRetries) {
  set_capacity(1);
  join();
  std::set<std::string> delays;
  for (int i = 0; i < 100; ++i) {
    const http::Response refusal = get(kMaster);
    EXPECT_EQ(refusal.status, 503);
    delays.emplace(refusal.header("Retry-After"));
  }
  EXPECT_GE(delays.size(), 10);
}

TEST_F(Admission, RetriesAreSpreadFurtherOnlyWhileManyAreRefused) {
  command("drain");
  world.run_for(100ms);
  const auto longest_retry = [&](int refusals, Duration gap) {
    int longest = 0;
    for (; refusals > 0; --refusals) {
      longest = std::max(longest, parse_number<int>(get(kMaster).header("Retry-After")).value());
      world.run_for(gap);
    }
    return longest;
  };
  EXPECT_EQ(longest_retry(300, 100ms), 15);
  EXPECT_EQ(longest_retry(2000, 1ms), 60);
  world.run_for(10s);
  EXPECT_EQ(longest_retry(300, 100ms), 15);
}

TEST_F(Admission, APlaceIsKeptWhileItsViewerPlaysAndFreedSoonAfter) {
  set_capacity(1);
  const std::string playlist = join();
  for (int reload = 0; reload < 10; ++reload) {
    world.run_for(2s);
    get(playlist);
    EXPECT_EQ(admitted_of(1), 0);
  }
  world.run_for(9s);
  EXPECT_EQ(admitted_of(1), 1);
}

TEST_F(Admission, APlayerThatRestartsGetsItsOwnPlaceBack) {
  set_capacity(1);
  for (const bool on_the_same_connection : {false, true}) {
    const std::string segment = newest_segment(join());
    world.run_for(100ms);
    http::Tenant connection;
    for (int request = 0; request < 2; ++request) status_on(connection, segment);
    EXPECT_EQ(admitted_of(1), 0);
    if (!on_the_same_connection) here().edge->worker(0).on_vacated(std::exchange(connection, {}));
    EXPECT_EQ(status_on(connection, kMaster), 200);
    world.run_for(100ms);
    EXPECT_EQ(viewers(), 1);
    world.run_for(9s);
  }
}

TEST_F(Admission, TheEndOfASharedOrSingleUseConnectionFreesNoPlace) {
  const std::array playlists{join(), join()};
  http::Tenant single_use;
  status_on(single_use, playlists[0]);
  http::Tenant shared;
  for (const int viewer : {0, 1, 1, 1}) status_on(shared, playlists[viewer]);
  for (const http::Tenant& closed : {single_use, shared}) here().edge->worker(0).on_vacated(closed);
  EXPECT_EQ(viewers(), 2);
}

TEST_F(Admission, APlayerThatKeepsClosingItsConnectionsStillTakesAPlace) {
  const std::string playlist = join();
  for (int round = 0; round < 5; ++round) {
    http::Tenant connection;
    status_on(connection, playlist);
    status_on(connection, newest_segment(playlist));
    here().edge->worker(0).on_vacated(connection);
    world.run_for(2s);
    EXPECT_EQ(viewers(), round == 0 ? 0 : 1) << round;
  }
}

TEST_F(Admission, OfACrowdThatHadToQueueOnlyAFewGetInButAllWhoRestart) {
  const auto admitted_after_queueing = [&](int newcomers) {
    int admitted = 0;
    for (http::Tenant none; newcomers > 0; --newcomers)
      admitted += status_on(none, kMaster, 300ms) == 200 ? 1 : 0;
    return admitted;
  };
  EXPECT_NEAR(admitted_after_queueing(500), 100, 5);
  world.run_for(100ms);
  EXPECT_EQ(admitted_of(1), 0);
  world.run_for(3s);

  std::vector<http::Tenant> connections(500);
  for (http::Tenant& connection : connections) {
    const std::string playlist = join();
    for (int request = 0; request < 2; ++request) status_on(connection, playlist);
  }
  for (const http::Tenant& connection : connections) here().edge->worker(0).on_vacated(connection);
  EXPECT_EQ(admitted_after_queueing(500), 500);
}

TEST_F(Admission, AHoppersReloadsTakeNoPlace) {
  const std::string playlist = join();
  current = 1;
  get(playlist);
  world.run_for(100ms);
  EXPECT_EQ(viewers(), 0);
}

TEST_F(Admission, RisingLoadShortensTheLadderAndThenRefuses) {
  const auto master_at = [&](double processor) {
    here().vitals.processor = processor;
    world.run_for(3s);
    return get(kMaster);
  };
  EXPECT_EQ(uris(master_at(0.6)).size(), 3);
  EXPECT_EQ(uris(master_at(0.83)).size(), 2);
  EXPECT_EQ(master_at(0.9).status, 503);
  EXPECT_EQ(uris(master_at(0.6)).size(), 3);
}

TEST_F(Admission, ScarceDescriptorsOrMemoryRefuse) {
  for (const Vitals& vitals : {Vitals{.memory = 0.9}, Vitals{.descriptors = 0.9}}) {
    here().vitals = vitals;
    world.run_for(100ms);
    EXPECT_EQ(admitted_of(1), 0);
  }
}

TEST_F(Admission, APauseIsNotPressureAndClosesNothing) {
  here().host.pause();
  world.run_for(15s);
  here().host.resume();
  for (int tick = 0; tick < 40; ++tick) {
    world.run_for(kTick);
    EXPECT_EQ(here().departure, Departure::kNone);
  }
  EXPECT_EQ(admitted_of(100), 100);
  EXPECT_TRUE(shield.reports.empty());
}

TEST_F(Admission, APaidChannelNeedsAnAccessTokenAndShutsOutSessionsWithoutOne) {
  const std::string free_session = join();
  reconfigure([](Configuration& configuration) { configuration.channels["match"].require_entry = true; });
  EXPECT_EQ(get(kMaster).status, 403);
  EXPECT_EQ(get(free_session).status, 403);

  const std::string token =
      make_access_token(JwsKey::shared("entry key"), {"match", here().host.wall_time() + 5s});
  const std::string playlist = join(fmt::format("{}?entry={}", kMaster, token));
  world.run_for(10s);
  EXPECT_THAT(get(kMaster, {{"Authorization", "Bearer " + token}}).body.view(), HasSubstr("expired"));
  EXPECT_EQ(get(newest_segment(playlist)).status, 200);
  here().host.wall_offset += 25h;
  EXPECT_EQ(get(playlist).status, 403);
}

TEST_F(Admission, KeysRotateWithNobodyDropped) {
  const std::string old_session = join();
  reconfigure([](Configuration& configuration) { configuration.keys.session = {"new key", "session key"}; });
  const std::string new_session = join();
  EXPECT_EQ(get(old_session).status, 200);
  reconfigure([](Configuration& configuration) { configuration.keys.session = {"new key"}; });
  EXPECT_EQ(get(old_session).status, 403);
  EXPECT_EQ(get(new_session).status, 200);
}

TEST_F(Admission, AnEdgeThatAloneIsCutOffClosesItsPortUntilItRefreshesAgain) {
  world.cut_both_ways(here().host, shield_host);
  world.run_for(1900ms);
  EXPECT_EQ(here().departure, Departure::kNone);
  world.run_for(500ms);
  EXPECT_EQ(here().departure, Departure::kCutOff);
  EXPECT_FALSE(here().edge->ready());
  world.heal();
  world.run_for(3s);
  EXPECT_EQ(here().departure, Departure::kNone);
}

TEST_F(Admission, EdgesKeepHoldingWhenMostOfTheirSiteIsCutOffToo) {
  world.cut_both_ways(edges[0]->host, shield_host);
  world.cut_both_ways(edges[1]->host, shield_host);
  for (int tick = 0; tick < 200; ++tick) {
    world.run_for(kTick);
    for (const auto& edge : edges) EXPECT_EQ(edge->departure, Departure::kNone);
  }
}

TEST_F(Admission, ADrainSteersPlayersAwayBeforeItClosesThePort) {
  reconfigure([](Configuration& configuration) { configuration.settings.backup_url = "https://b.example/"; });
  const http::Response master = get(kMaster);
  EXPECT_THAT(uris(master).back(), testing::StartsWith("https://b.example/live/match/s/"));
  const std::string playlist = beside(kMaster, uris(master).front());
  const std::string steering = beside(playlist.substr(0, playlist.rfind('/')), "steering.json");
  EXPECT_THAT(get(steering).body.view(), HasSubstr(R"(["main","backup"])"));

  command("drain");
  world.run_for(kSteeringPeriod);
  EXPECT_EQ(admitted_of(1), 0);
  EXPECT_THAT(get(steering).body.view(), HasSubstr(R"(["backup","main"])"));
  EXPECT_EQ(get(playlist).status, 200);
  EXPECT_EQ(here().departure, Departure::kNone);
  world.run_for(2 * kSteeringPeriod);
  EXPECT_EQ(here().departure, Departure::kDrained);
  command("undrain");
  EXPECT_EQ(here().departure, Departure::kNone);
  EXPECT_EQ(admitted_of(1), 1);
}

TEST_F(Admission, TheLastEdgeOfASiteKeepsItsViewersThroughADrain) {
  for (current = 0; current < edges.size(); ++current) {
    command("drain");
    world.run_for(5s);
  }
  for (const auto& edge : edges) EXPECT_EQ(edge->departure, Departure::kNone);
}

}  // namespace
}  // namespace tidewave::edge
