// Backups in masters, Content Steering between them, and what a site does when it is cut off.
#include "edge/edge_fixture.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// The sites north (edges a, b and c) and near (d) share a region. South (e) and cape (f) share another, and
// west (g) has its own.
class SiteLoss : public EdgeFixture {
 protected:
  SiteLoss() {
    for (const auto& [name, site] : {std::pair{"d", "near"}, {"e", "south"}, {"f", "cape"}, {"g", "west"}})
      fleet.edges.push_back({name, {name, 80}, site});
    for (const auto& [site, region] :
         {std::pair{"north", "1"}, {"near", "1"}, {"south", "2"}, {"cape", "2"}, {"west", "3"}})
      directory[site].settings.region = region;
    for (const Member& edge : fleet.edges) {
      directory[edge.site].edges.push_back({edge.name, "http://" + edge.name});
      if (edge.site != "north") add_edge(edge);
    }
    shield.places.reconfigure(fleet);
    configure_all();
  }

  void configure_all() {
    for (current = 0; current < edges.size(); ++current) {
      reconfigure([&](Configuration& configuration) {
        configuration.directory = std::make_shared<const overload::Directory>(directory);
        configuration.settings.max_viewers = configuration.site == "south" ? 3000 : 1000;
      });
    }
    current = 0;
    world.run_for(4s);
  }

  static char host_of(std::string_view url) { return url.starts_with("http://") ? url[7] : '-'; }

  http::Response follow(std::string_view url) {
    current = host_of(url) - 'a';
    return get(url.substr(8));
  }

  // A letter for each backup's edge.
  std::string backups(const Headers& headers = {}) {
    const std::vector<std::string> variants = uris(get(kMaster, headers));
    std::string hosts;
    for (std::size_t i = StandInShield::kTracks; i < variants.size(); i += StandInShield::kTracks)
      hosts += host_of(variants[i]);
    return hosts;
  }

  void cut_off(std::string_view hosts, std::string_view also_from = {}) {
    for (const char name : hosts) {
      world.cut_both_ways(edges[name - 'a']->host, shield_host);
      for (const char other : also_from)
        world.cut_both_ways(edges[name - 'a']->host, edges[other - 'a']->host);
    }
  }

  // Asks as a player on `pathway` does, and keeps the URL for its next question.
  std::string steer(std::string& url, std::string_view pathway) {
    const std::string reply(follow(fmt::format("{}&_HLS_pathway={}", url, pathway)).body.view());
    if (const std::size_t at = reply.find("http://"); at != std::string::npos)
      url = reply.substr(at, reply.find('"', at) - at);
    return reply.substr(reply.find('['));
  }

  std::string steering_url() {
    const std::string playlist = home_playlist();
    return "http://a" + beside(playlist.substr(0, playlist.rfind('/')),
                               "steering.json?main=north&backup=south&backup2=west");
  }

  std::string home_playlist(const Headers& headers = {}) {
    return beside(kMaster, uris(get(kMaster, headers)).at(2));
  }

  overload::Directory directory;
};

TEST_F(SiteLoss, BackupsAreInTwoOtherRegionsAndDrawnByTheirRoom) {
  std::map<char, int> first;
  for (int i = 0; i < 500; ++i) {
    const std::string hosts = backups();
    ASSERT_THAT(hosts, AnyOf("eg", "fg", "ge", "gf"));
    ++first[hosts[0]];
  }
  EXPECT_NEAR(first['e'], 300, 40);
  EXPECT_NEAR(first['f'], 100, 35);
  EXPECT_NEAR(first['g'], 100, 35);
}

TEST_F(SiteLoss, NoBackupIsDeadOrOutsideTheSitesOverflow) {
  directory["north"].settings.overflow = {"near", "south", "west"};
  configure_all();
  cut_off("e");
  world.run_for(2500ms);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(backups(), "gd");
  directory["north"].settings.overflow.emplace();
  configure_all();
  EXPECT_THAT(get(kMaster).body.view(), Not(HasSubstr("PATHWAY")));
}

TEST_F(SiteLoss, ASessionThatBeginsWhileNoOtherSiteIsHeardStillHasBackups) {
  cut_off("defg");
  world.run_for(3s);
  EXPECT_THAT(backups(), AnyOf("eg", "fg", "ge", "gf"));
}

// Other regions' figures come the longest way, so they are the first to expire.
TEST_F(SiteLoss, ASessionThatBeginsWhileOnlyItsOwnRegionIsHeardHasABackupElsewhere) {
  directory["cape"].settings.region = "1";
  configure_all();
  cut_off("eg");
  world.run_for(3s);
  for (int i = 0; i < 20; ++i) EXPECT_THAT(backups(), AnyOf("de", "dg", "fe", "fg"));
}

TEST_F(SiteLoss, PlayersThatWouldOpenEveryVariantGetNoBackup) {
  EXPECT_KNOWN_ISSUE("players-with-no-way-out", backups({{"User-Agent", "Lavf/59"}}), Not(""), "");
  EXPECT_EQ(backups({{"User-Agent", "GStreamer"}}), "");
}

TEST_F(SiteLoss, SteeringComesFromASiteThatThePlayerIsNotOnAndOutlastsTwoLosses) {
  std::string url = steering_url();
  EXPECT_THAT(steer(url, "main"), StartsWith(R"(["main","backup","backup2"])"));
  EXPECT_EQ(host_of(url), 'e');
  cut_off("abc");
  world.run_for(2s);
  EXPECT_THAT(steer(url, "main"), StartsWith(R"(["backup","backup2","main"])"));
  EXPECT_EQ(host_of(url), 'g');
  cut_off("e");
  world.run_for(2s);
  EXPECT_THAT(steer(url, "backup"), StartsWith(R"(["backup2",)"));
}

TEST_F(SiteLoss, PlayersAreSteeredHomeByAndByAndOnlyWhileItHasRoom) {
  std::string url = steering_url();
  const auto sent_home = [&] {
    int count = 0;
    for (int i = 0; i < 100; ++i) count += steer(url, "backup").starts_with(R"(["main")") ? 1 : 0;
    return count;
  };
  EXPECT_NEAR(sent_home(), 25, 15);
  for (current = 0; current < 3; ++current) command("drain");
  world.run_for(2s);
  EXPECT_EQ(sent_home(), 0);
}

class SilentEdge : public SiteLoss {
 protected:
  // As the master playlist of edge a gives it.
  std::string offered_steering_url() {
    current = 0;
    return steering_url_in(get(kMaster));
  }

  std::string steering_url_in(const http::Response& reply) {
    const std::string master(reply.body.view());
    const std::size_t from = master.find("SERVER-URI=\"") + 12;
    std::string url = "http://a" + beside(kMaster, master.substr(from, master.find('"', from) - from));
    steer(url, "main");
    return url;
  }

  int told_to_be_at_home(std::string& url, std::string_view pathway) {
    int count = 0;
    for (int i = 0; i < 100; ++i) count += steer(url, pathway).starts_with(R"(["main")") ? 1 : 0;
    return count;
  }
};

TEST_F(SilentEdge, ItsPlayersAreSteeredAwayUntilItIsBack) {
  std::string url = offered_steering_url();
  cut_off("b");
  world.run_for(3s);
  EXPECT_EQ(told_to_be_at_home(url, "main"), 100);
  cut_off("a");
  world.run_for(2500ms);
  EXPECT_EQ(told_to_be_at_home(url, "main"), 0);
  EXPECT_EQ(told_to_be_at_home(url, "backup"), 0);
  world.heal();
  world.run_for(5s);
  EXPECT_NEAR(told_to_be_at_home(url, "backup"), 15, 9);
}

TEST_F(SilentEdge, OneThatWasDrainedSendsNobodyAbroad) {
  std::string url = offered_steering_url();
  current = 0;
  command("drain");
  world.run_for(500ms);
  cut_off("a");
  world.run_for(3s);
  EXPECT_EQ(told_to_be_at_home(url, "main"), 100);
}

TEST_F(SilentEdge, NorDoesOneWhoseAddressFloats) {
  directory["north"].edges[0].host = "192.0.2.1";
  configure_all();
  std::string url = offered_steering_url();
  cut_off("a");
  world.run_for(3s);
  EXPECT_EQ(told_to_be_at_home(url, "main"), 100);
}

TEST_F(SilentEdge, ThoseWhoHaveComeToItFromAnotherEdgeAreSteeredAwayToo) {
  const http::Response master = get(kMaster);
  const std::string playlist = beside(kMaster, uris(master).at(0));
  std::string url = steering_url_in(master);
  ASSERT_EQ(follow("http://b" + playlist).status, 200);
  cut_off("b");
  world.run_for(3s);
  EXPECT_KNOWN_ISSUE("moved-viewers-are-not-steered", told_to_be_at_home(url, "main"), 0, 100);
}

// As when a joined edge's lease runs out.
TEST_F(SilentEdge, NobodyIsSentBackToOneThatHasLeftTheCluster) {
  std::string url = offered_steering_url();
  cut_off("a");
  std::erase_if(fleet.edges, [](const Member& edge) { return edge.name == "a"; });
  directory["north"].edges.erase(directory["north"].edges.begin());
  shield.places.reconfigure(fleet);
  configure_all();
  EXPECT_EQ(told_to_be_at_home(url, "backup"), 0);
  EXPECT_THAT(steer(url, "backup"), StartsWith(R"(["backup","backup2","main"])"));
  // This one has found another edge under the site's name.
  EXPECT_EQ(told_to_be_at_home(url, "main"), 100);
}

// They may be playing from another edge of their site, which keeps room for them.
TEST_F(SilentEdge, ItsPlayersAreNotSentToASiteWithNoPlaceToSpare) {
  std::string url = fmt::format("{}&main_edge={}", steering_url(), overload::edge_id("a"));
  steer(url, "main");
  const auto fill = [&](char name) {
    current = name - 'a';
    reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 1; });
    world.run_for(2500ms);
  };
  cut_off("a");
  fill('e');
  EXPECT_THAT(steer(url, "main"), StartsWith(R"(["backup2",)"));
  fill('g');
  EXPECT_EQ(told_to_be_at_home(url, "main"), 100);
  EXPECT_EQ(told_to_be_at_home(url, "backup"), 0);
  cut_off("bc");
  world.run_for(2500ms);
  EXPECT_EQ(told_to_be_at_home(url, "main"), 0);
}

TEST_F(SilentEdge, PlayersOfShortSegmentsAskEverySecondAndGoHomeNoSooner) {
  EXPECT_THAT(follow(offered_steering_url()).body.view(), HasSubstr(R"("TTL":3,)"));
  shield.commit({timeline::EndEvent{}});
  shield.commit({timeline::OpenEvent{{.target_duration = 1}}, timeline::AddTrack{0}});
  shield.commit({timeline::AddSegment{0, 0, {Digest::of("segment"), 7, timeline::Format::kTs}, 1s}});
  shield.commit({timeline::SetMaster{{.variants = {{0, 1'000'000}}}}});
  world.run_for(1s);
  std::string url = offered_steering_url();
  EXPECT_THAT(follow(url).body.view(), HasSubstr(R"("TTL":1,)"));
  int sent_home = 0;
  for (int second = 0; second < 5; ++second) sent_home += told_to_be_at_home(url, "backup");
  EXPECT_NEAR(sent_home, 25, 15);
}

TEST_F(SiteLoss, DashPlayersAreSteeredEverySecondByTheLastPathwayThatTheyName) {
  std::string url = steering_url() + "&dash";
  const std::string reply(follow(url + "&_DASH_pathway=%22main%2Cbackup2%22&main_edge=junk").body.view());
  EXPECT_THAT(reply, HasSubstr(R"("TTL":1,)"));
  EXPECT_THAT(follow(url).body.view(), HasSubstr(R"(&dash","PATHWAY)"));
  EXPECT_THAT(reply, AnyOf(HasSubstr(R"(["backup2","main")"), HasSubstr(R"(["main","backup2")")));
}

TEST_F(SiteLoss, DashPlayersAreToldWhereToAskAlsoIfThatStaysTheSame) {
  const std::string target = steering_url().substr(8) + "&dash&_DASH_pathway=backup";
  cut_off("abc");
  world.run_for(10s);
  current = 'g' - 'a';
  EXPECT_THAT(get(target, {{"Host", "g"}}).body.view(), HasSubstr(R"("RELOAD-URI":"http://g)"));
}

TEST_F(SiteLoss, APathwayMayBeNamedInQuotes) {
  std::string url = steering_url();
  for (const std::string_view pathway : {"%22backup2%22", "\"backup2\""}) {
    int staying = 0;
    for (int i = 0; i < 100; ++i) staying += steer(url, pathway).starts_with(R"(["backup2")") ? 1 : 0;
    EXPECT_NEAR(staying, 75, 15) << pathway;
  }
}

TEST_F(SiteLoss, ASteeringServerThatIsCutOffMovesNobodyAndHandsOver) {
  std::string url = steering_url();
  steer(url, "main");
  cut_off("e");
  world.run_for(600ms);
  EXPECT_THAT(steer(url, "main"), StartsWith(R"(["main",)"));
  EXPECT_EQ(host_of(url), 'g');
}

TEST_F(SiteLoss, ASiteThatIsCutOffSendsThoseWhoWaitToAnotherRegionWithinTwoSeconds) {
  const std::string playlist = home_playlist();
  const std::string segment = newest_segment(playlist);
  const auto blocked = ask(playlist + "?_HLS_msn=1");
  cut_off("abcd");
  world.run_for(700ms);
  const auto held = ask(playlist);
  const auto newcomer = ask(kMaster);
  const auto monitor = ask(playlist + "?stay");
  shield.publish();
  world.run_for(1300ms);
  EXPECT_FALSE(monitor->response);
  for (const auto& [answer, status] :
       {std::pair{blocked, 307}, {held, 307}, {newcomer, 302}, {ask(segment), 307}}) {
    const http::Response redirect = answer->response.value_or(http::Response{0});
    ASSERT_EQ(redirect.status, status);
    EXPECT_THAT(host_of(redirect.header("Location")), AnyOf('e', 'f', 'g'));
    EXPECT_EQ(follow(redirect.header("Location")).status, 200);
  }
}

TEST_F(SiteLoss, SoDoesOneThatReachesNoOtherSiteButOnlyToThoseThatWereAlive) {
  const std::string playlist = home_playlist();
  cut_off("eg");
  world.run_for(4s);
  cut_off("abc", "defg");
  world.run_for(2400ms);
  EXPECT_EQ(host_of(get(playlist).header("Location")), 'f');
}

TEST_F(SiteLoss, AnEndedEventIsNotSentToSitesThatMayBeDead) {
  const std::string playlist = home_playlist();
  const std::string segment = newest_segment(playlist);
  shield.commit({timeline::EndEvent{}});
  world.run_for(1s);
  cut_off("efg", "abcd");
  shield.age = [this, since = world.elapsed()] { return world.elapsed() - since; };
  world.run_for(1s);
  for (const std::string_view target : {std::string_view(playlist), std::string_view(segment), kMaster})
    EXPECT_EQ(get(target).status, 200) << target;
}

TEST_F(SiteLoss, AnEndedEventGoesToAFreshSiteOrElsePlaysWhereItIs) {
  const std::string playlist = home_playlist();
  shield.commit({timeline::EndEvent{}});
  world.run_for(1s);
  cut_off("abc");
  world.run_for(4s);
  EXPECT_EQ(get(kMaster).status, 302);
  EXPECT_EQ(get(playlist).status, 307);
  EXPECT_EQ(get(playlist + "?stay").status, 200);
}

TEST_F(SiteLoss, NobodyIsSentAwayWhenEverySiteIsStaleOrOnlyOneEdgeIs) {
  const std::string playlist = home_playlist();
  cut_off("a");
  world.run_for(700ms);
  const auto alone = ask(playlist);
  world.run_until([&] { return here().close_reason == CloseReason::kCutOff; }, 3s);
  EXPECT_FALSE(alone->response);

  current = 1;
  cut_off("bcdefg");
  world.run_for(700ms);
  EXPECT_EQ(get(playlist).status, 0);
}

TEST_F(SiteLoss, AHostNamesItsGuestsSiteForAsLongAsThatIsLowered) {
  const std::string playlist = home_playlist();
  shield.commit({timeline::SetCeiling{"north", 1'000'000}});
  publish();
  EXPECT_THAT(uris(follow("http://e" + playlist)).back(), StartsWith("0-1-"));
  world.run_for(500ms);
  std::erase_if(shield.reports, [](const overload::Report& report) { return report.site == "north"; });
  ASSERT_FALSE(shield.reports.empty());
  EXPECT_EQ(shield.reports.back().edge, "e");
  EXPECT_THAT(shield.reports.back().guests_from, ElementsAre("north"));
}

class ExclusiveSites : public SiteLoss {
 protected:
  void reserve_for_isp(const std::vector<std::string>& sites) {
    for (const std::string& site : sites) {
      directory[site].settings.networks = {"192.0.2.0/24"};
      directory[site].settings.exclusive = true;
    }
    configure_all();
  }

  static char redirected_to(const http::Response& reply) {
    const std::string_view headers = reply.headers.view();
    return reply.status / 100 == 3 ? host_of(headers.substr(headers.find("http://"))) : '-';
  }

  const IpAddress member = IpAddress::parse("192.0.2.1").value_or(IpAddress());
};

TEST_F(ExclusiveSites, AreBackupsOnlyForTheirOwnViewers) {
  reserve_for_isp({"south", "cape"});
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(backups(), "gd");
    EXPECT_THAT(get(kMaster).headers.view(), HasSubstr("Tidewave-Backups: http://g, http://d,"));
  }
  client = member;
  EXPECT_THAT(backups(), AnyOf("eg", "fg", "ge", "gf"));
}

TEST_F(ExclusiveSites, AreLeftBySteeringOnceAViewerIsAStrangerThere) {
  std::string url = steering_url();
  reserve_for_isp({"south"});
  EXPECT_THAT(steer(url, "backup"), testing::EndsWith(R"("backup"]})"));
  EXPECT_EQ(host_of(url), 'g');
}

TEST_F(ExclusiveSites, SendAwayAStrangerWhoCallsThemAndRefuseItIfNoOtherHasRoom) {
  reserve_for_isp({"north", "south", "cape", "near"});
  for (int i = 0; i < 20; ++i) EXPECT_EQ(redirected_to(get(kMaster)), 'g');
  EXPECT_EQ(get(std::string(kMaster) + "?stay").status, 200);
  cut_off("g");
  world.run_for(3s);
  EXPECT_EQ(get(kMaster).status, 503);
  client = member;
  EXPECT_EQ(get(kMaster).status, 200);
}

TEST_F(ExclusiveSites, TakeNoStrangerFromASiteThatIsCutOff) {
  reserve_for_isp({"south", "cape", "near"});
  const std::string playlist = home_playlist();
  cut_off("abc");
  world.run_for(5s);
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(redirected_to(get(kMaster)), 'g');
    EXPECT_EQ(redirected_to(get(playlist)), 'g');
  }
}

TEST_F(ExclusiveSites, StandInForEachOtherOnlyForTheirOwnViewers) {
  directory["north"].settings.overflow = {"south"};
  const std::string playlist = home_playlist();
  reserve_for_isp({"north", "south"});
  cut_off("abc");
  world.run_for(5s);
  EXPECT_EQ(redirected_to(get(playlist)), '-');
  client = member;
  EXPECT_EQ(redirected_to(get(playlist)), 'e');
}

}  // namespace
}  // namespace tidewave::edge
