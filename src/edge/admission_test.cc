// Who gets a session, and when an edge sends its viewers elsewhere.
#include "edge/auth/access_token.h"
#include "edge/edge_fixture.h"
#include "edge/redirect/steering.h"

namespace tidewave::edge {
namespace {

using testing::HasSubstr;

// What a server would keep of one connection.
using Connection = std::unique_ptr<http::ConnectionState>;

class Admission : public EdgeFixture {
 protected:
  // Those who are admitted begin to play.
  int admitted_of(int newcomers) {
    int admitted = 0;
    for (; newcomers > 0; --newcomers) {
      const http::Response master = get(kMaster);
      if (master.status != 200) continue;
      get(newest_segment(beside(kMaster, uris(master).back())));
      ++admitted;
    }
    return admitted;
  }
  // Starts a session that plays, and gives the path of its playlist.
  std::string play() {
    std::string playlist = join();
    get(newest_segment(playlist));
    world.run_for(2 * kTick);
    return playlist;
  }
  void set_capacity(int viewers) {
    reconfigure([&](Configuration& configuration) { configuration.settings.max_viewers = viewers; });
  }
  http::Response get_on(Connection& connection, std::string_view target) {
    const auto answer = std::make_shared<Answer>();
    answer->state = std::move(connection);
    here().edge->worker(0).handle({http::Method::kGet, target}, http::Responder(answer, 0));
    world.run_until([&] { return answer->response.has_value(); }, 20s);
    connection = std::move(answer->state);
    return answer->response.value();
  }
  void close(Connection& connection) {
    here().edge->worker(0).on_closed(*std::exchange(connection, nullptr));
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

TEST_F(Admission, TheStatusShowsRoomAndRecentRefusals) {
  EXPECT_FALSE(here().edge->status().figures.contains("spare"));
  set_capacity(10);
  const double spare = here().edge->status().figures.at("spare");
  EXPECT_EQ(admitted_of(20), spare);
  set_capacity(1000);
  ASSERT_EQ(here().edge->status().problems.size(), 1);
  EXPECT_THAT(here().edge->status().problems[0].text, testing::StartsWith("refuses newcomers"));
  world.run_for(20s);
  EXPECT_TRUE(here().edge->status().problems.empty());
}

TEST_F(Admission, RefusalsSpreadTheRetries) {
  set_capacity(1);
  play();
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

TEST_F(Admission, APlaceIsKeptWhileItsViewerPlaysOrTheStreamPausesAndFreedSoonAfter) {
  set_capacity(1);
  const std::string playlist = play();
  for (int reload = 0; reload < 20; ++reload) {
    publish(reload < 10 ? 1 : 0);
    reload < 10 ? get(newest_segment(playlist)) : get(playlist);
    EXPECT_EQ(admitted_of(1), 0);
  }
  world.run_for(9s);
  EXPECT_EQ(admitted_of(1), 1);
}

TEST_F(Admission, ReloadsAloneKeepNoPlace) {
  const std::string playlist = play();
  for (int reload = 0; reload < 10; ++reload) {
    publish();
    get(playlist);
  }
  EXPECT_EQ(viewers(), 0);
}

TEST_F(Admission, ABurstOfNewcomersGetsNoMorePlacesThanThereAre) {
  set_capacity(20);
  std::vector<std::shared_ptr<Answer>> masters(100);
  for (auto& master : masters) master = ask(kMaster);
  world.run_for(500ms);
  const auto is_admitted = [](const auto& one) { return one->response && one->response->status == 200; };
  for (const auto& master : masters) {
    if (is_admitted(master)) get(newest_segment(beside(kMaster, uris(*master->response).back())));
  }
  world.run_for(2s);
  EXPECT_EQ(std::ranges::count_if(masters, is_admitted), 17);
}

TEST_F(Admission, MastersThatNobodyPlaysTakeNoPlaces) {
  set_capacity(20);
  Connection connection;
  int admitted = 0;
  for (int round = 0; round < 17; ++round) {
    for (int master = 0; master < 200; ++master) get_on(connection, kMaster);
    admitted += admitted_of(1);
  }
  EXPECT_EQ(admitted, 17);
}

TEST_F(Admission, APlayerThatRestartsGetsItsOwnPlaceBack) {
  set_capacity(1);
  for (const bool on_the_same_connection : {false, true}) {
    const std::string segment = newest_segment(join());
    Connection connection;
    for (int request = 0; request < 2; ++request) {
      get_on(connection, segment);
      world.run_for(2s);
    }
    EXPECT_EQ(admitted_of(1), 0);
    if (!on_the_same_connection) close(connection);
    EXPECT_EQ(get_on(connection, kMaster).status, 200);
    world.run_for(9s);
  }
}

TEST_F(Admission, ViewersWhoTakeTurnsOnAProxysConnectionAllCount) {
  set_capacity(20);
  Connection upstream;
  int admitted = 0;
  for (int viewer = 0; viewer < 100; ++viewer) {
    const http::Response master = get_on(upstream, kMaster);
    if (master.status != 200) continue;
    const std::string playlist = beside(kMaster, uris(master).back());
    for (const std::string& segment : uris(get_on(upstream, playlist)))
      get_on(upstream, beside(playlist, segment));
    ++admitted;
  }
  close(upstream);
  EXPECT_EQ(admitted, 17);
  EXPECT_EQ(viewers(), 17);
}

TEST_F(Admission, APlayerThatKeepsClosingItsConnectionsStillTakesAPlace) {
  const std::string playlist = join();
  for (int round = 0; round < 5; ++round) {
    Connection connection;
    get_on(connection, playlist);
    get_on(connection, newest_segment(playlist));
    close(connection);
    world.run_for(2s);
    EXPECT_EQ(viewers(), 1) << round;
  }
}

TEST_F(Admission, PlayersThatReconnectAfterEverySecondSegmentDoNotOverfillAnEdge) {
  set_capacity(20);
  std::vector<std::string> playlists;
  for (int round = 0; round < 3; ++round) {
    for (http::Response master; (master = get(kMaster)).status == 200;) {
      playlists.push_back(beside(kMaster, uris(master).back()));
      get(newest_segment(playlists.back()));
    }
    std::vector<Connection> connections(playlists.size());
    for (int segment = 0; segment < 2; ++segment) {
      publish();
      for (std::size_t at = 0; at < playlists.size(); ++at)
        get_on(connections[at], newest_segment(playlists[at]));
      world.run_for(segment == 0 ? 1s : 2 * kTick);
    }
    for (Connection& connection : connections) close(connection);
  }
  // They all have one address, so the first newcomer is taken for one of them that has restarted.
  EXPECT_LE(playlists.size(), 18);
  world.run_for(3100ms);
  EXPECT_EQ(viewers(), 0);
}

TEST_F(Admission, ReloadsOfAnEventThatHasEndedKeepNoPlace) {
  const std::string playlist = play();
  shield.commit({timeline::EndEvent{}});
  for (int reload = 0; reload < 5; ++reload, world.run_for(2s)) get(playlist);
  EXPECT_EQ(viewers(), 0);
}

TEST_F(Admission, AHoppersReloadsTakeNoPlace) {
  const std::string playlist = join();
  current = 1;
  get(playlist);
  world.run_for(100ms);
  EXPECT_EQ(viewers(), 0);
}

TEST_F(Admission, TheWholeCoresTimeLimitsThePlaces) {
  for (int viewer = 0; viewer < 20; ++viewer) play();
  const auto admitted_with = [&](const overload::Vitals& vitals) {
    here().vitals = vitals;
    world.run_for(2 * kTick);
    return admitted_of(1);
  };
  EXPECT_EQ(admitted_with({.cores_busy = 1}), 1);
  EXPECT_EQ(admitted_with({.cores_busy = 1, .interrupts = 0.99}), 0);
  EXPECT_EQ(admitted_with({.quota = 0.99}), 0);
  EXPECT_EQ(admitted_with({}), 1);
}

TEST_F(Admission, TheLinksRateLimitsTheViewers) {
  const double bits_each = 8.0 * static_cast<double>(get(newest_segment(join())).body.size() + 1000) / 2;
  reconfigure([&](Configuration& configuration) {
    configuration.settings.link_rate = fmt::format("{} Mbit/s", 100 * bits_each / 1e6);
  });
  world.run_for(2 * kTick);
  // Headers take 6%, and each of three edges keeps room for half of another's viewers.
  EXPECT_NEAR(overload::kAdmissionShare * viewers() / here().edge->status().figures.at("pressure"),
              94 * 0.95 / 1.5, 1);
  reconfigure([&](Configuration& configuration) {
    configuration.settings.link_rate = fmt::format("{} Mbit/s", 4 * bits_each / 1e6);
  });
  EXPECT_EQ(admitted_of(3), 1);
  EXPECT_THAT(get(kMaster).body.view(), HasSubstr("(link)"));
}

class SmallRanges : public Admission, public testing::WithParamInterface<bool> {};

TEST_P(SmallRanges, WaitForAFullLinkAndOldOnesBehindThePlayers) {
  const bool are_old = GetParam();
  std::vector<std::string> segments(20);
  for (std::string& segment : segments) segment = newest_segment(join());
  if (are_old) publish(4);
  const std::string players = newest_segment(join());
  reconfigure([](Configuration& configuration) { configuration.settings.link_rate = "2 kbit/s"; });
  world.run_for(2 * kTick);

  std::shared_ptr<Answer> last;
  for (const std::string& segment : segments) last = ask(segment, {{"Range", "bytes=0-14"}});
  if (!are_old) world.run_for(kTick);
  ask("/");  // The next request then comes to the same loop.
  const std::shared_ptr<Answer> whole = ask(players);
  const auto has_left = [](const auto& answer) { return answer->response && !answer->limit; };
  EXPECT_FALSE(has_left(last));
  world.run_until([&] { return has_left(whole); }, are_old ? 500ms : 5000ms);
  EXPECT_TRUE(has_left(whole));
  EXPECT_EQ(has_left(last), !are_old);
}

INSTANTIATE_TEST_SUITE_P(LiveAndOld, SmallRanges, testing::Bool());

TEST(LinkRate, NeedsANumberAndAUnit) {
  EXPECT_EQ(parse_link_rate("10 Gbit/s"), 10e9);
  EXPECT_EQ(parse_link_rate(" 2.5Mbit/s "), 2.5e6);
  for (const char* bad : {"10", "Gbit/s", "10 GB/s", "-1 Gbit/s", "0 Mbit/s", "nan Gbit/s", "1e9 Gbit/s"})
    EXPECT_THAT(Settings{.link_rate = bad}.check().error().message, HasSubstr("10 Gbit/s")) << bad;
}

TEST_F(Admission, ScarceMemoryRefuses) {
  here().vitals.memory = 0.9;
  world.run_for(100ms);
  EXPECT_EQ(admitted_of(1), 0);
}

TEST_F(Admission, DescriptorsLimitTheViewersButIdleConnectionsCannotUseThemUp) {
  set_capacity(1000);  // So that all may come at once.
  here().vitals = {.connections = 95, .most_connections = 100};
  world.run_for(100ms);
  std::vector<std::shared_ptr<Answer>> masters(100);
  std::ranges::generate(masters, [this] { return ask(kMaster); });
  world.run_for(100ms);
  std::erase_if(masters, [](const auto& one) { return !one->response || one->response->status != 200; });
  EXPECT_EQ(masters.size(), 85U);
  for (const auto& master : masters)
    EXPECT_EQ(get(newest_segment(beside(kMaster, uris(*master->response).back()))).status, 200);
}

TEST_F(Admission, APauseIsNotPressureAndClosesNothing) {
  here().host.pause();
  world.run_for(15s);
  here().host.resume();
  for (int tick = 0; tick < 40; ++tick) {
    world.run_for(kTick);
    EXPECT_EQ(here().close_reason, CloseReason::kNone);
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
  shield.clock += 25h;
  publish();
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
  EXPECT_EQ(here().close_reason, CloseReason::kNone);
  world.run_for(500ms);
  EXPECT_EQ(here().close_reason, CloseReason::kCutOff);
  EXPECT_FALSE(here().edge->ready());
  world.heal();
  world.run_for(3s);
  EXPECT_EQ(here().close_reason, CloseReason::kNone);
}

TEST_F(Admission, EdgesKeepHoldingWhenMostOfTheirSiteIsCutOffToo) {
  world.cut_both_ways(edges[0]->host, shield_host);
  world.cut_both_ways(edges[1]->host, shield_host);
  for (int tick = 0; tick < 200; ++tick) {
    world.run_for(kTick);
    for (const auto& edge : edges) EXPECT_EQ(edge->close_reason, CloseReason::kNone);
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
  world.run_for(kSteeringNotice / 2);
  EXPECT_EQ(admitted_of(1), 0);
  EXPECT_THAT(get(steering).body.view(), HasSubstr(R"(["backup","main"])"));
  EXPECT_EQ(get(playlist).status, 200);
  EXPECT_EQ(here().close_reason, CloseReason::kNone);
  world.run_for(kSteeringNotice);
  EXPECT_EQ(here().close_reason, CloseReason::kDrained);
  command("undrain");
  EXPECT_EQ(here().close_reason, CloseReason::kNone);
  EXPECT_EQ(admitted_of(1), 1);
}

TEST_F(Admission, TheLastEdgeOfASiteKeepsItsViewersThroughADrain) {
  for (current = 0; current < edges.size(); ++current) {
    command("drain");
    world.run_for(5s);
  }
  for (const auto& edge : edges) EXPECT_EQ(edge->close_reason, CloseReason::kNone);
}

}  // namespace
}  // namespace tidewave::edge
