// Who gets an edge's last places: reserves, tiers and the queue.
#include <array>
#include <cmath>
#include <utility>

#include "edge/auth/access_token.h"
#include "edge/auth/queue_ticket.h"
#include "edge/auth/session.h"
#include "edge/edge_fixture.h"
#include "edge/serve/route.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FullHouse : public EdgeFixture {
 protected:
  struct Newcomer {
    std::string entry;
    std::string ticket = "new";
    std::string playlist;  // Once it is in.
  };

  // 17 places.
  FullHouse() {
    reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 20; });
  }

  http::Response try_to_join(Newcomer& newcomer) {
    client.bytes.back() = static_cast<std::uint8_t>(world.between(0s, 255us) / 1us);
    http::Response reply = get(fmt::format("{}?{}queue={}", kMaster, newcomer.entry, newcomer.ticket));
    if (reply.status == 503) newcomer.ticket = reply.header("Tidewave-Queue");
    if (reply.status != 200) return reply;
    playing_.push_back(newcomer.playlist = beside(kMaster, uris(reply).back()));
    get(newest_segment(newcomer.playlist));
    return reply;
  }
  int admitted_of(int newcomers, const std::string& entry = "") {
    for (int admitted = 0; admitted < newcomers; ++admitted) {
      const std::string target = fmt::format("{}?{}", kMaster, entry);
      const http::Response reply = get(target);
      if (reply.status != 200) return admitted;
      playing_.push_back(beside(kMaster, uris(reply).back()));
      get(newest_segment(playing_.back()));
    }
    return newcomers;
  }
  // Everybody plays on, and gets its segment.
  void play_a_round() {
    publish();
    for (const std::string& playlist : playing_) EXPECT_EQ(get(newest_segment(playlist)).status, 200);
  }
  void set_places(int places) {
    reconfigure([&](Configuration& configuration) {
      configuration.settings.max_viewers = static_cast<std::int64_t>(std::ceil(places / 0.85));
    });
  }
  std::string entry(const std::string& subject, int tier, const std::string& sid = "") {
    return fmt::format(
        "entry={}&", make_access_token(JwsKey::shared("entry key"), {.channel = "match",
                                                                     .expires = here().host.wall_time() + 1h,
                                                                     .subject = subject,
                                                                     .sid = sid,
                                                                     .tier = tier}));
  }
  std::string leaving_the_last() {
    world.run_for(100ms);  // Until its segment has been noted.
    const std::string playlist = std::move(playing_.back());
    playing_.pop_back();
    return fmt::format("leaves=match/{}&", parse_route(playlist).token);
  }
  // Another process takes the edge's place, and has had no time to run.
  void restart() {
    first_settings = here().configuration.settings;
    add_edge({"a again", {"a again", 80}, "north"}, here().configuration.name);
    current = edges.size() - 1;
  }
  void require_entry() {
    reconfigure([](Configuration& configuration) {
      configuration.channels["match"].require_entry = true;
      configuration.settings.proxy_protocol_from = "10.0.0.1";  // It ends TLS.
    });
  }

  // Frees one place at a time. Those who wait ask last first, and so does a stranger. Gives who got in.
  std::vector<std::size_t> order_of_admission(std::vector<Newcomer>& waiting,
                                              const std::string& strangers = "") {
    std::vector<std::size_t> order;
    while (order.size() < waiting.size() && playing_.size() < 17 + waiting.size()) {
      set_places(static_cast<int>(playing_.size()) + 1);
      EXPECT_EQ(admitted_of(1, strangers), 0);
      const std::size_t before = order.size();
      for (std::size_t at = waiting.size(); at-- > 0;) {
        if (waiting[at].playlist.empty() && try_to_join(waiting[at]).status == 200) order.push_back(at);
      }
      if (order.size() == before) break;
      play_a_round();
    }
    return order;
  }

  std::vector<std::string> playing_;
};

TEST_F(FullHouse, NewcomersWhoWaitAtAnEdgesStartGetNoMoreThanItsPlaces) {
  restart();
  std::vector<std::shared_ptr<Answer>> answers;
  for (client.bytes.back() = 0; client.bytes.back() < 60; ++client.bytes.back())
    answers.push_back(ask(kMaster));
  world.run_for(2s);
  EXPECT_EQ(
      std::ranges::count(answers, 200, [](const auto& answer) { return answer->response.value().status; }),
      17);
}

TEST_F(FullHouse, AnEdgeThatRestartsKeepsItsViewersPlaces) {
  ASSERT_EQ(admitted_of(17), 17);
  restart();
  world.run_for(200ms);
  admitted_of(17);
  play_a_round();
  world.run_for(200ms);
  EXPECT_KNOWN_ISSUE("restart-overfills", here().edge->status().figures.at("viewers"),
                     /*wanted=*/testing::Le(17), /*today=*/testing::Le(34));
}

TEST_F(FullHouse, OtherChannelsLeaveAReserveVacant) {
  reconfigure([](Configuration& configuration) { configuration.channels["final"].reserve = "70%"; });
  EXPECT_EQ(admitted_of(17), 5);
  EXPECT_THAT(std::string(get(kMaster).body.view()), HasSubstr("(reserve)"));
  EXPECT_EQ(here().edge->status().channels.at("final").at("reserve_left"), 12);
}

TEST_F(FullHouse, AChannelMayGoBeyondItsReserveButNotIntoAnothers) {
  reconfigure([](Configuration& configuration) {
    configuration.channels["match"].reserve = "20%";
    configuration.channels["final"].reserve = "10%";
  });
  EXPECT_EQ(admitted_of(17), 15);
}

TEST_F(FullHouse, ANewReserveThrowsNobodyOut) {
  ASSERT_EQ(admitted_of(10), 10);
  reconfigure([](Configuration& configuration) { configuration.channels["final"].reserve = "100%"; });
  for (int round = 0; round < 10; ++round) play_a_round();
  EXPECT_EQ(here().edge->status().figures.at("viewers"), 10);
  EXPECT_EQ(admitted_of(1), 0);
}

TEST_F(FullHouse, ReservesOfOverAllPlacesAreCutAndReported) {
  reconfigure([](Configuration& configuration) {
    configuration.channels["match"].reserve = configuration.channels["final"].reserve = "80%";
  });
  EXPECT_EQ(admitted_of(17), 9);
  EXPECT_THAT(here().edge->status().problems.back().text, HasSubstr("160%"));
}

TEST_F(FullHouse, ThoseWhoWaitGetInByOrderOfArrival) {
  ASSERT_EQ(admitted_of(17), 17);
  std::vector<Newcomer> waiting(5);
  for (Newcomer& newcomer : waiting) ASSERT_EQ(try_to_join(newcomer).status, 503);
  EXPECT_EQ(here().edge->status().figures.at("queued"), 5);
  EXPECT_THAT(order_of_admission(waiting), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(here().edge->status().figures.at("queued"), 0);
}

TEST_F(FullHouse, AHigherTierGoesFirstEvenWithoutATicket) {
  require_entry();
  ASSERT_EQ(admitted_of(17, entry("", 0)), 17);
  std::vector<Newcomer> waiting{{entry("a", 0)}, {entry("b", 1)}, {entry("c", 0)}, {entry("d", 2)}};
  for (Newcomer& newcomer : waiting) ASSERT_EQ(try_to_join(newcomer).status, 503);
  EXPECT_EQ(here().edge->status().figures.at("queued_tier:2"), 1);
  set_places(18);
  EXPECT_EQ(admitted_of(1, entry("e", 2)), 0);
  EXPECT_EQ(admitted_of(1, entry("e", 3)), 1);
  playing_.pop_back();
  for (int round = 0; round < 9; ++round) {
    set_places(17);
    play_a_round();
    for (Newcomer& newcomer : waiting) try_to_join(newcomer);
  }
  EXPECT_THAT(order_of_admission(waiting, entry("f", 0)), ElementsAre(3, 1, 0, 2));
}

TEST_F(FullHouse, ATicketThatIsAlteredSpentOrAnothersCountsAsANewArrival) {
  require_entry();
  ASSERT_EQ(admitted_of(17, entry("", 0)), 17);
  Newcomer first{entry("a", 0)};
  Newcomer second{entry("b", 0)};
  try_to_join(first);
  try_to_join(second);
  const std::string ticket = first.ticket;
  set_places(18);
  const auto status_with = [&](const std::string& subject, const std::string& shown) {
    Newcomer cheat{entry(subject, 0), shown};
    return try_to_join(cheat).status;
  };
  EXPECT_EQ(status_with("c", ticket), 503);
  for (std::size_t at = 0; at < ticket.size(); ++at) {
    std::string altered = ticket;
    altered[at] = altered[at] == '0' ? '1' : '0';
    EXPECT_EQ(status_with("a", altered), 503) << altered;
  }
  for (const std::string untidy : {"", ".", "%00", "....."}) EXPECT_EQ(status_with("a", untidy), 503);
  EXPECT_EQ(try_to_join(first).status, 200);
  set_places(19);
  EXPECT_EQ(status_with("a", ticket), 503);
  EXPECT_EQ(status_with("a", ticket + "&again"), 503);
  EXPECT_EQ(try_to_join(second).status, 200);
}

TEST_F(FullHouse, OnlyItsOwnAccountGetsATicketsMasterAgain) {
  require_entry();
  ASSERT_EQ(admitted_of(17, entry("", 0)), 17);
  Newcomer first{entry("a", 0)};
  try_to_join(first);
  set_places(18);
  const auto status_of = [&](const std::string& subject, const std::string& query) {
    return get(fmt::format("{}?{}queue={}{}", kMaster, entry(subject, 0), first.ticket, query)).status;
  };
  ASSERT_EQ(status_of("a", ""), 200);
  EXPECT_EQ(status_of("a", "&again"), 200);
  EXPECT_EQ(status_of("b", "&again"), 503);
}

TEST_F(FullHouse, ATicketStartsOneSessionWhereverItIsShown) {
  ASSERT_EQ(admitted_of(17), 17);
  Newcomer newcomer;
  try_to_join(newcomer);
  set_places(18);
  const auto session_from = [&](const std::string& query) {
    const std::string playlist = join(fmt::format("{}?queue={}{}", kMaster, newcomer.ticket, query));
    return SessionTokens(here().configuration.keys.session)
        .read("match", parse_route(playlist).token)
        .value()
        .id;
  };
  const SessionId session = session_from("");
  EXPECT_EQ(session_from("&again"), session);
  current = 1;
  EXPECT_EQ(session_from(""), session);
}

TEST_F(FullHouse, AViewerWhoSaysWhichSessionItLeavesKeepsItsPlaceOnce) {
  ASSERT_EQ(admitted_of(17), 17);
  Newcomer waiting;
  ASSERT_EQ(try_to_join(waiting).status, 503);
  const auto leaving = [](const std::string& playlist) {
    return fmt::format("leaves=match%2F{}&", parse_route(playlist).token);
  };
  for (const std::string wrong : {"leaves=&", "leaves=/&", "leaves=match/0&", "leaves=%00&"})
    EXPECT_EQ(admitted_of(1, wrong), 0);
  const std::vector<std::string> before = std::exchange(playing_, {});
  for (const std::string& playlist : before) EXPECT_EQ(admitted_of(1, leaving(playlist)), 1);
  playing_.back() = before.front();
  for (int round = 0; round < 5; ++round) play_a_round();
  EXPECT_EQ(admitted_of(1, leaving(before.front())), 0);
}

TEST_F(FullHouse, AViewerKeepsItsPlaceThoughTheEdgeHasMoreViewersThanPlaces) {
  ASSERT_EQ(admitted_of(17), 17);
  set_places(15);
  EXPECT_EQ(admitted_of(1, leaving_the_last()), 1);
  command("drain");
  world.run_for(100ms);
  EXPECT_EQ(admitted_of(1, leaving_the_last()), 0);
}

TEST_F(FullHouse, AViewerWithASidKeepsItsPlaceAtEveryChange) {
  require_entry();
  ASSERT_EQ(admitted_of(16, entry("", 0)), 16);
  ASSERT_EQ(admitted_of(1, entry("a", 0, "tv")), 1);
  Newcomer waiting{entry("b", 0)};
  for (int change = 0; change < 5; ++change) {
    play_a_round();
    ASSERT_EQ(try_to_join(waiting).status, 503);
    ASSERT_EQ(admitted_of(1, entry("a", 0, "tv") + leaving_the_last()), 1) << change;
  }
}

TEST_F(FullHouse, ARenewedSessionKeepsItsPlaceAlsoInAnothersNewReserve) {
  ASSERT_EQ(admitted_of(17), 17);
  reconfigure([](Configuration& configuration) { configuration.channels["final"].reserve = "100%"; });
  EXPECT_EQ(admitted_of(1, leaving_the_last() + "renews"), 1);
}

TEST_F(FullHouse, ARenewedSessionKeepsItsPlaylistsAtAnotherSiteAndIsp) {
  reconfigure([](Configuration& configuration) {
    configuration.addresses.asn_of = [](const IpAddress&) { return 7; };
  });
  const std::string old = join();
  shield.commit({timeline::SetCeiling{"north", 2'000'000}});
  publish();
  shield.commit({timeline::SetCeiling{timeline::isp_key(7), 1'000'000, true}});
  publish();
  current = 1;
  reconfigure([](Configuration& configuration) { configuration.site = "south"; });
  const std::string leaves = fmt::format("{}?leaves=match/{}", kMaster, parse_route(old).token);
  EXPECT_EQ(uris(get(join(leaves + "&renews"))), uris(get(old)));
  EXPECT_NE(uris(get(join(leaves))), uris(get(old)));
}

TEST_F(FullHouse, ATicketPassesOneQueueOnly) {
  std::array<Newcomer, 2> owners{{{entry("a", 0, "phone")}, {entry("a", 0, "television")}}};
  int admitted = 0;
  for (current = 0; current < owners.size(); ++current) {
    require_entry();
    set_places(17);
    ASSERT_EQ(admitted_of(17, entry("", 0)), 17);
    if (current == 0) try_to_join(owners[0]);
    if (current == 1) owners[1].ticket = owners[0].ticket;
    Newcomer next{entry("b", 0)};
    try_to_join(next);
    set_places(18);
    admitted += try_to_join(owners.at(current)).status == 200 ? 1 : 0;
  }
  EXPECT_KNOWN_ISSUE("ticket-used-twice", admitted, 1, 2);

  // Wherever they meet, they are one viewer.
  current = 2;
  require_entry();
  playing_ = {owners[0].playlist, owners[1].playlist};
  play_a_round();
  world.run_for(100ms);
  EXPECT_EQ(here().edge->status().figures.at("viewers"), 1);
}

TEST_F(FullHouse, OnePlaceLetsOneSessionPassTheQueue) {
  ASSERT_EQ(admitted_of(17), 17);
  Newcomer waiting;
  ASSERT_EQ(try_to_join(waiting).status, 503);
  for (int round = 0; round < 10; ++round) {
    admitted_of(1, fmt::format("leaves=match%2F{}&", parse_route(playing_.back()).token));
    world.run_for(100ms);
  }
  for (int round = 0; round < 5; ++round) play_a_round();
  EXPECT_EQ(here().edge->status().figures.at("viewers"), 17);
  const std::vector<std::string> chain(playing_.begin() + 16, playing_.end());
  ASSERT_EQ(chain.size(), 11);

  // With nothing to spare, only the last of them has a share. The rest get a trickle on each of two loops.
  here().vitals.socket_memory = 0.5;
  publish();
  std::vector<std::string> segments;
  segments.reserve(chain.size());
  for (const std::string& playlist : chain) segments.push_back(newest_segment(playlist));
  for (int loop = 0; loop < 2; ++loop) get(segments.back());
  const std::string latest = segments.back();
  segments.pop_back();
  const auto served_at_once = [&](const std::vector<std::string>& targets) {
    std::vector<std::shared_ptr<Answer>> answers;
    answers.reserve(targets.size());
    for (const std::string& target : targets) answers.push_back(ask(target));
    world.run_for(10ms);
    return std::ranges::count_if(answers, [](const auto& answer) { return answer->response.has_value(); });
  };
  world.run_for(4s);
  EXPECT_LE(served_at_once(segments), 2);
  EXPECT_EQ(served_at_once({latest}), 1);

  current = 1;
  playing_ = chain;
  play_a_round();
  EXPECT_EQ(here().edge->status().figures.at("viewers"), 1);
}

TEST_F(FullHouse, APlaceThatIsHandedOnLeadsPastTheQueueToNoOtherEdge) {
  shield.places.reconfigure(fleet);
  const overload::Directory directory{{"north", {.edges = {{"a", "http://a"}, {"b", "http://b"}}}}};
  ASSERT_EQ(admitted_of(17), 17);
  std::vector<Newcomer> waiting(30);
  for (Newcomer& newcomer : waiting) ASSERT_EQ(try_to_join(newcomer).status, 503);
  current = 1;
  set_places(17);
  current = 0;
  reconfigure([&](Configuration& configuration) {
    configuration.directory = std::make_shared<const overload::Directory>(directory);
    configuration.channels["final"].reserve = "100%";
  });
  play_a_round();
  EXPECT_EQ(get(fmt::format("{}?leaves=match%2F{}", kMaster, parse_route(playing_.back()).token)).status,
            503);
}

TEST_F(FullHouse, NoPlaceIsKeptForAPlayerThatMayNotComeBack) {
  ASSERT_EQ(admitted_of(17), 17);
  EXPECT_NE(get(kMaster).header("Tidewave-Queue"), "");
  set_places(18);
  EXPECT_EQ(admitted_of(1), 1);
}

TEST(QueueTicket, HoldsForItsChannelAndLifetimeAndThroughARotation) {
  const WallTime now{1'800'000'000s};
  const QueueTicket ticket{~std::uint64_t{0}, now - 1234us, 3, 99};
  const std::string text = QueueTickets(std::vector<std::string>{"old"}).write("match", ticket, now);
  const QueueTickets tickets(std::vector<std::string>{"new", "old"});
  EXPECT_EQ(tickets.read("match", text, now + 179s), ticket);
  EXPECT_FALSE(tickets.read("match", text, now + 180s));
  EXPECT_FALSE(tickets.read("final", text, now));
  EXPECT_FALSE(QueueTickets(std::vector<std::string>{"new"}).read("match", text, now));
}

TEST(ReserveSetting, IsAWholePercentage) {
  for (const char* text : {"", "1%", " 70 % ", "100%"})
    EXPECT_TRUE(ChannelSettings{.reserve = text}.check()) << text;
  for (const char* text : {"70", "0.7", "0%", "-5%", "101%", "7.5%", "%"})
    EXPECT_FALSE(ChannelSettings{.reserve = text}.check()) << text;
}

}  // namespace
}  // namespace tidewave::edge
