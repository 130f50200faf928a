#include "overload/routing/dispatcher.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>

namespace tidewave::overload {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Counts = std::map<std::string, int>;

// Sites a, b and c, with edges a0, a1, a2, b0 and so on.
class Dispatching : public testing::Test {
 protected:
  Dispatching() {
    for (const std::string site : {"a", "b", "c"}) {
      for (int i = 0; i < 3; ++i)
        directory_[site].edges.push_back({fmt::format("{}{}", site, i), "https://e"});
    }
  }

  void start(const Dispatcher::Self& self) {
    dispatcher_.reconfigure(std::make_shared<const Directory>(directory_), self);
  }

  // Edges that are not named are dead.
  void tell(const Counts& free, std::uint32_t redirecting = 0, std::string_view late_site = {}) {
    std::map<std::string, SitePlaces> sites;
    for (const auto& [edge, count] : free) {
      SitePlaces& site = sites[edge.substr(0, 1)];
      site.site = edge.substr(0, 1);
      const auto places = static_cast<std::uint32_t>(count);
      site.edges.push_back({edge_id(edge), places, places + 10, false,
                            site.site == late_site ? Condition::kLate : Condition::kWell, 0, arriving_,
                            vacant_});
      site.free += places;
      site.redirecting = redirecting;
    }
    Places places;
    for (auto& [name, site] : sites) {
      std::ranges::sort(site.edges, {}, &EdgePlaces::id);
      places.push_back(site);
    }
    dispatcher_.update(places, 12345, now_);
  }

  static std::string name_of(const Choice& choice) {
    if (!choice.destination) return choice.wait > 0s ? "wait" : "refused";
    const Destination& to = *choice.destination;
    return to.edge != nullptr ? to.edge->name : to.site->settings.url;
  }

  Counts send(int newcomers, const Newcomer& newcomer = {}) {
    Counts sent;
    for (int i = 0; i < newcomers; ++i) ++sent[name_of(dispatcher_.place_newcomer(newcomer, now_))];
    return sent;
  }

  static Newcomer from(std::string_view address) {
    return {.address = IpAddress::parse(address).value_or(IpAddress{})};
  }

  std::uint32_t arriving_ = 0;
  std::uint32_t vacant_ = 0;
  Directory directory_;
  Dispatcher dispatcher_;
  Instant now_{100s};
};

TEST_F(Dispatching, DealsASitesNewcomersByFreePlacesAndNoneToTheFullOrDead) {
  start({"router"});
  tell({{"a0", 100}, {"a1", 300}, {"a2", 0}, {"b0", 400}});
  Counts sent = send(240);
  EXPECT_EQ(sent.size(), 3);
  EXPECT_NEAR(sent["a0"], 30, 3);
  EXPECT_NEAR(sent["a1"], 90, 3);
  EXPECT_NEAR(sent["b0"], 120, 3);
}

TEST_F(Dispatching, AnEdgeThatJoinsDoesNotGetThePlacesOfOthersDealtAgain) {
  start({"router"});
  tell({{"a0", 100}});
  ASSERT_GT(send(1000)["a0"], 0);
  directory_["b"].edges.push_back({"b3", "https://e"});
  start({"router"});
  EXPECT_EQ(send(1000)["a0"], 0);
}

// A crowd is let in over a second. Site b has 60% of the places and half of the edges, so it is drawn 55% of
// the time, except by newcomers who have missed twice.
TEST_F(Dispatching, NineTenthsOfTheFreePlacesAreDealtWithinASecond) {
  const EdgeId passed[] = {edge_id("c0"), edge_id("c1")};
  for (const bool by_places_alone : {true, false}) {
    now_ += 10s;
    start({"router"});
    tell({{"a0", 100}, {"a1", 300}, {"a2", 0}, {"b0", 600}});
    Counts sent;
    for (int tenth = 0; tenth < 10; ++tenth, now_ += 100ms) {
      for (const auto& [to, count] :
           send(90, by_places_alone ? Newcomer{.constraints = {passed}} : Newcomer{}))
        sent[to] += count;
    }
    EXPECT_EQ(sent.size(), 3);
    EXPECT_NEAR(sent["a0"], by_places_alone ? 90 : 101, 3);
    EXPECT_NEAR(sent["a1"], by_places_alone ? 270 : 304, 3);
    EXPECT_NEAR(sent["b0"], by_places_alone ? 540 : 495, 3);
  }
}

TEST_F(Dispatching, ASiteThatOverstatesItsRoomDrawsUnderTwiceItsShareOfTheEdges) {
  Counts free{{"a0", kMostFree}, {"a1", kMostFree}, {"a2", kMostFree}};
  for (const std::string site : {"b", "c", "d", "e", "f", "g", "h", "i", "j"}) {
    directory_[site].edges = {{site + "0", "https://e"}, {site + "1"}, {site + "2"}};
    free[site + "0"] = site == "b" ? 5000 : 100;
  }
  for (const Dispatcher::Self& self : {Dispatcher::Self{"router"}, Dispatcher::Self{"c0", "c"}}) {
    start(self);
    tell(free);
    Counts sent = send(500);
    const double share = self.site.empty() ? 1.0 / 10 : 1.0 / 9;
    EXPECT_EQ(sent["wait"] + sent["refused"], 0);
    EXPECT_GT(sent["a0"] + sent["a1"] + sent["a2"], 500 * share);
    EXPECT_LT(sent["a0"] + sent["a1"] + sent["a2"], 500 * share * (2 - share) + 3);
  }
}

TEST_F(Dispatching, ASiteThatOverstatesItsRoomDoesNotInheritTheShareOfAFullOne) {
  start({"router"});
  tell({{"a0", 1}, {"b0", kMostFree}, {"c0", 5000}});
  EXPECT_LT(send(400)["b0"], 400 * 0.75 + 3);
}

TEST_F(Dispatching, ANewcomerWhoHasMissedTwiceIsNotStakedOnASitesLastPlaces) {
  start({"c0", "c"});
  const EdgeId passed[] = {edge_id("router"), edge_id("c1")};
  int to_last_places = 0;
  for (int round = 0; round < 100; ++round) {
    now_ += 1s;
    tell({{"a0", 2}, {"b0", 2000}});
    to_last_places += send(1, {.constraints = {passed}})["a0"];
  }
  EXPECT_LE(to_last_places, 1);
}

TEST_F(Dispatching, ACrowdGetsTheFreePlacesAndAsManyTurnsAndTheRestAreRefused) {
  start({"router"});
  tell({{"a0", 100}});
  Counts sent = send(10'000);
  EXPECT_EQ(sent["a0"], 100);
  EXPECT_NEAR(sent["wait"], 100, 1);
  EXPECT_THAT(send(1, {.has_waited = true}), ElementsAre(Pair("a0", 1)));
  tell({{"a0", 0}});
  EXPECT_THAT(send(1, {.has_waited = true}), ElementsAre(Pair("refused", 1)));
}

TEST_F(Dispatching, ACrowdThatTheEdgesCannotTakeSoFastWaitsAsFarAsTheyHavePlaces) {
  start({"router"});
  vacant_ = 1000;
  for (int period = 0; period < 3; ++period, now_ += 250ms) {
    tell({{"a0", 0}, {"b0", 0}});
    EXPECT_THAT(send(1), ElementsAre(Pair("refused", 1)));
    EXPECT_THAT(send(2500, {.may_wait_long = true}), ElementsAre(Pair("refused", 500), Pair("wait", 2000)));
  }
  EXPECT_FALSE(dispatcher_.place_newcomer({.may_wait_long = true}, now_).is_turn);
}

TEST_F(Dispatching, NobodyWaitsForPlacesThatItCannotBeSentTo) {
  directory_["a"].edges[2].url = "http://e";
  start({"a0", "a"});
  vacant_ = 10;
  tell({{"a1", 0}, {"a2", 0}});
  const EdgeId passed[] = {edge_id("a1"), edge_id("a2")};
  const auto answer_to = [&](const Constraints& constraints) {
    return name_of(dispatcher_.place_newcomer({.constraints = constraints, .may_wait_long = true}, now_));
  };
  EXPECT_EQ(answer_to({passed}), "refused");
  EXPECT_EQ(answer_to({.passed = std::span(passed).first(1), .secure = true}), "refused");
  EXPECT_EQ(answer_to({std::span(passed).first(1)}), "wait");
}

TEST_F(Dispatching, AnEdgeHoldsANewcomerThoughItsShareOfTheVacantPlacesIsUnderOne) {
  start({"a0", "a"});
  vacant_ = 100;
  tell({{"b0", 0}}, 200);
  EXPECT_THAT(send(2, {.may_wait_long = true}), ElementsAre(Pair("refused", 1), Pair("wait", 1)));
}

TEST_F(Dispatching, AClientThatAsksOverAndOverCostsOthersNoRefusal) {
  start({"router"});
  for (int round = 0; round < 5000; ++round) {
    if (round % 10 == 0) tell({{"a0", 100}});
    if (round % 50 == 0) {
      ASSERT_NE(name_of(dispatcher_.place_newcomer({}, now_)), "refused") << round;
    }
    now_ += dispatcher_.place_newcomer({}, now_).wait;
  }
}

TEST_F(Dispatching, OnlyRedirectsThatAreFollowedAreHeldToTheFreePlaces) {
  start({"router"});
  const auto flood = [&](Duration span) {
    int sent = 0;
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      tell({{"a0", 100}});
      sent += send(1000)["a0"];
    }
    return sent;
  };
  flood(3s);
  EXPECT_EQ(flood(1s), 10'000);
  arriving_ = 100;
  EXPECT_LE(flood(3s), 400);
}

TEST_F(Dispatching, AReloadForgetsNoPlaces) {
  start({"router"});
  tell({{"a0", 100}});
  start({"router"});
  EXPECT_EQ(send(10)["a0"], 10);
}

TEST_F(Dispatching, FullEdgesShareThePlacesThatAreLeft) {
  start({"a0", "a"});
  tell({{"a0", 0}, {"a1", 100}}, 4);
  EXPECT_EQ(send(1000)["a1"], 25);
}

TEST_F(Dispatching, AnEdgeFillsItsOwnSiteFirstAndNeverChoosesItselfOrOneThatWasPassed) {
  start({"a0", "a"});
  tell({{"a0", 50}, {"a1", 50}, {"a2", 50}, {"b0", 500}});
  const EdgeId passed[] = {edge_id("a2")};
  EXPECT_THAT(send(40, {.constraints = {passed}}), ElementsAre(Pair("a1", 40)));
  tell({{"a0", 50}, {"a1", 0}, {"a2", 0}, {"b0", 500}});
  EXPECT_THAT(send(40), ElementsAre(Pair("b0", 40)));
}

TEST_F(Dispatching, OnlyAReservesOwnNewcomersAreSentToThePlacesThatItHolds) {
  start({"router"});
  const auto edge = [](std::string_view name, std::vector<HeldPlaces> held) {
    return EdgePlaces{.id = edge_id(name), .free = 50, .vacant = 50, .held = std::move(held)};
  };
  dispatcher_.update({{"a", {edge("a0", {{7, 50}}), edge("a1", {{8, 60}})}, 100}}, 1, now_);
  EXPECT_THAT(send(9, {.may_wait_long = true}), ElementsAre(Pair("refused", 9)));
  EXPECT_THAT(send(9, {.reserve = 7}), ElementsAre(Pair("a0", 9)));
  dispatcher_.update({{"a", {edge("a0", {{7, 50}}), edge("a1", {{8, 20}})}, 100}}, 1, now_);
  EXPECT_THAT(send(9), ElementsAre(Pair("a1", 9)));
  EXPECT_EQ(dispatcher_.vacancy_for({}).total().room_for(7), 80);
}

TEST_F(Dispatching, ARouterGoesByTheNarrowestNetworkAndThenByTheOverflowList) {
  directory_["a"].settings = {.networks = {"10.0.0.0/8", "2001:db8::/32"}, .overflow = {{"c"}}};
  directory_["b"].settings = {.networks = {"10.1.0.0/16"}, .overflow = std::vector<std::string>()};
  start({"router"});
  tell({{"a0", 50}, {"b0", 50}, {"c0", 50}});
  EXPECT_THAT(send(9, from("10.2.3.4")), ElementsAre(Pair("a0", 9)));
  EXPECT_THAT(send(9, from("2001:db8::1")), ElementsAre(Pair("a0", 9)));
  EXPECT_THAT(send(9, from("10.1.3.4")), ElementsAre(Pair("b0", 9)));
  EXPECT_EQ(send(9, from("192.0.2.1")).size(), 3);
  tell({{"b0", 50}, {"c0", 50}});
  EXPECT_THAT(send(9, from("10.2.3.4")), ElementsAre(Pair("c0", 9)));
  tell({{"a0", 50}, {"b0", 0}, {"c0", 50}});
  EXPECT_THAT(send(9, from("10.1.3.4")), ElementsAre(Pair("refused", 9)));
}

TEST_F(Dispatching, ANewcomerGoesBeyondTheOverflowListRatherThanBeRefused) {
  directory_["a"].settings = {.networks = {"10.0.0.0/8"}, .overflow = {{"b"}}};
  Newcomer newcomer = from("10.2.3.4");
  newcomer.may_wait_long = true;
  for (const Dispatcher::Self& self : {Dispatcher::Self{"router"}, {"a0", "a"}}) {
    for (const bool only : {false, true}) {
      directory_["a"].settings.overflow_only = only;
      start(self);
      vacant_ = 0;
      tell({{"a1", 0}, {"b0", 0}, {"c0", 50}});
      EXPECT_THAT(send(9, newcomer), ElementsAre(Pair(only ? "refused" : "c0", 9)));
      vacant_ = 50;
      tell({{"a1", 0}, {"b0", 0}, {"c0", 50}});
      EXPECT_THAT(send(9, newcomer), ElementsAre(Pair("wait", 9)));
      EXPECT_EQ(dispatcher_.vacancy_for(newcomer.address).total().open, only ? 100 : 150);
    }
  }
}

TEST_F(Dispatching, OneRouterOfManyHoldsACrowdThatTheFleetHasPlacesFor) {
  start({.name = "router", .routers = 12});
  vacant_ = 1000;
  tell({{"a0", 0}});
  EXPECT_THAT(send(1100, {.may_wait_long = true}), ElementsAre(Pair("refused", 100), Pair("wait", 1000)));
  EXPECT_NEAR(dispatcher_.vacancy_for({}).total().open, 1000.0 / 12, 0.01);
}

TEST_F(Dispatching, ASideChannelKeepsToItsSitesWhileTheyHaveRoom) {
  start({"router"});
  Counts free{{"a0", 500}, {"b0", 500}, {"c0", 500}};
  tell(free);
  std::set<std::string> used;
  for (int side = 0; side < 20; ++side) {
    const Counts sent = send(10, {.channel = fmt::format("side-{}", side), .max_sites = 1});
    ASSERT_EQ(sent.size(), 1);
    used.insert(sent.begin()->first);
  }
  EXPECT_EQ(used.size(), 3);

  const std::string first = send(1, {.channel = "side", .max_sites = 1}).begin()->first;
  free[first] = 0;
  tell(free);
  const Counts sent = send(10, {.channel = "side", .max_sites = 1});
  ASSERT_EQ(sent.size(), 1);
  EXPECT_GT(free[sent.begin()->first], 0);
}

TEST_F(Dispatching, ASiteWithLateFillsIsTheLastResort) {
  start({"router"});
  tell({{"a0", 500}, {"b0", 50}}, 0, "a");
  EXPECT_THAT(send(20), ElementsAre(Pair("b0", 20)));
  tell({{"a0", 500}, {"b0", 0}}, 0, "a");
  EXPECT_THAT(send(20), ElementsAre(Pair("a0", 20)));
}

TEST_F(Dispatching, EdgesWithoutNamesAreReachedOnlyThroughAnotherSitesName) {
  for (auto& [name, site] : directory_) {
    for (EdgeListing& edge : site.edges) edge.url.clear();
    if (name != "c") site.settings.url = "https://" + name;
  }
  start({"a0", "a"});
  tell({{"a1", 500}, {"b0", 50}, {"c0", 500}});
  EXPECT_THAT(send(20), ElementsAre(Pair("https://b", 20)));
  EXPECT_EQ(dispatcher_.room_in_site(), 0);
  EXPECT_FALSE(dispatcher_.place_viewer({}, now_));
}

TEST_F(Dispatching, NobodyIsMovedOnOldFiguresOrWhileHalfTheSiteIsShort) {
  start({"a0", "a"});
  tell({{"a0", 0}, {"a1", 5}, {"a2", 5}});
  EXPECT_FALSE(dispatcher_.place_viewer({}, now_ + 2s));
  EXPECT_TRUE(dispatcher_.place_viewer({}, now_));
  Places places{{"a", {{edge_id("a0")}, {edge_id("a1")}, {edge_id("a2"), 5, 5}}}};
  dispatcher_.update(places, 1, now_);
  EXPECT_EQ(dispatcher_.room_in_site(), 0);
  EXPECT_FALSE(dispatcher_.place_viewer({}, now_));
}

TEST_F(Dispatching, AnEdgeOverItsMaxViewersUsesTheLastSparePlaceOfItsSite) {
  start({"a0", "a"});
  Places places{{"a", {{edge_id("a0")}, {edge_id("a1")}, {edge_id("a2"), 0, 1}}}};
  dispatcher_.update(places, 1, now_);
  EXPECT_EQ(name_of({dispatcher_.place_viewer({}, now_, true)}), "a2");
  EXPECT_FALSE(dispatcher_.place_viewer({}, now_, true));
}

TEST_F(Dispatching, PlayingViewersStayInTheirSiteAndSchemeAndMayUseTheReserve) {
  start({"a0", "a"});
  tell({{"a0", 0}, {"a1", 0}, {"b0", 500}});
  EXPECT_EQ(dispatcher_.room_in_site(), 10);
  EXPECT_FALSE(dispatcher_.place_viewer({.secure = false}, now_));
  Counts sent;
  for (int i = 0; i < 15; ++i) ++sent[name_of({dispatcher_.place_viewer({.secure = true}, now_)})];
  EXPECT_THAT(sent, ElementsAre(Pair("a1", 10), Pair("refused", 5)));
  EXPECT_TRUE(dispatcher_.find(edge_id("a1"), {}));
  tell({{"b0", 500}});
  EXPECT_FALSE(dispatcher_.find(edge_id("a1"), {}));
}

// An address is 10.ASN.LATITUDE.x, and the sites a, b and c are at latitudes 0, 10 and 20.
class DispatchingByAddress : public Dispatching {
 protected:
  DispatchingByAddress() {
    for (auto& [name, site] : directory_) site.settings.location = Location{10.0 * (name[0] - 'a'), 0};
  }

  void start_as(const std::string& name, const std::string& site = "") {
    start({name,
           site,
           1,
           {.asn_of = [](const IpAddress& address) { return address.bytes[13]; },
            .location_of =
                [](const IpAddress& address) {
                  return Location{static_cast<double>(address.bytes[14]), 0};
                }}});
  }

  std::string backups_of(std::string_view address) {
    std::string sites;
    for (const Destination& to : dispatcher_.backups({.address = from(address).address}, 2))
      sites += to.site_name;
    return sites;
  }
};

TEST_F(DispatchingByAddress, WithoutAMatchTheNearestSiteWithRoomIsChosen) {
  start_as("router");
  tell({{"a0", 100}, {"b0", 100}, {"c0", 100}});
  EXPECT_THAT(send(20, from("10.0.2.1")), ElementsAre(Pair("a0", 20)));
  EXPECT_THAT(send(20, from("10.0.19.1")), ElementsAre(Pair("c0", 20)));
  Counts between = send(20, from("10.0.15.1"));
  EXPECT_NEAR(between["b0"], 10, 2);
  EXPECT_NEAR(between["c0"], 10, 2);
  tell({{"a0", 1000}, {"b0", 100}, {"c0", 0}});
  EXPECT_THAT(send(20, from("10.0.19.1")), ElementsAre(Pair("b0", 20)));
  tell({{"a0", 100}});
  EXPECT_THAT(send(20, from("10.0.19.1")), ElementsAre(Pair("a0", 20)));
}

TEST_F(DispatchingByAddress, ANetworkWinsOverAnAsnAndThatOverDistance) {
  directory_["b"].settings.asns = {7};
  directory_["c"].settings.networks = {"10.7.0.0/24"};
  start_as("router");
  tell({{"a0", 100}, {"b0", 100}, {"c0", 100}});
  EXPECT_THAT(send(5, from("10.7.0.1")), ElementsAre(Pair("c0", 5)));
  EXPECT_THAT(send(5, from("10.7.1.1")), ElementsAre(Pair("b0", 5)));
  tell({{"a0", 100}, {"b0", 100}, {"c0", 0}});
  EXPECT_THAT(send(5, from("10.7.0.1")), ElementsAre(Pair("b0", 5)));
  const Explanation told = dispatcher_.explain(from("10.7.0.1").address);
  EXPECT_THAT(told.sites, ElementsAre("b"));
  EXPECT_THAT(told.full, ElementsAre("c"));
}

TEST_F(DispatchingByAddress, AnIspsViewersGetTheNearerOfItsSites) {
  directory_["a"].settings.asns = directory_["c"].settings.asns = {7};
  start_as("router");
  tell({{"a0", 100}, {"b0", 100}, {"c0", 100}});
  EXPECT_THAT(send(5, from("10.7.8.1")), ElementsAre(Pair("a0", 5)));
  EXPECT_THAT(send(5, from("10.7.12.1")), ElementsAre(Pair("c0", 5)));
}

TEST_F(DispatchingByAddress, NoChoiceGivesAStrangerAnExclusiveSite) {
  directory_["c"].settings.asns = {7};
  directory_["c"].settings.exclusive = true;
  directory_["b"].settings.asns = {8};
  for (const bool is_in_overflow : {false, true}) {
    if (is_in_overflow) directory_["a"].settings.overflow = directory_["b"].settings.overflow = {"c"};
    for (const std::string site : {"", "a", "c"}) {
      start_as(site.empty() ? "router" : site + "0", site);
      vacant_ = 0;
      tell({{"a1", 0}, {"b0", 0}, {"c1", 1000}});
      for (const std::size_t max_sites : {0, 1, 2}) {
        Newcomer stranger = from("10.8.20.1");
        stranger.max_sites = max_sites;
        stranger.may_wait_long = true;
        EXPECT_THAT(send(5, stranger), ElementsAre(Pair("refused", 5))) << site;
        stranger.address = from("10.7.20.1").address;
        EXPECT_THAT(send(5, stranger), ElementsAre(Pair("c1", 5))) << site;
      }
      const Guest stranger{.address = from("10.8.20.1").address};
      EXPECT_FALSE(dispatcher_.entrance("c", stranger));
      EXPECT_NE(dispatcher_.host_of("c", stranger).value().site_name, "c");
      EXPECT_THAT(backups_of("10.8.20.1"), testing::Not(testing::HasSubstr("c")));
      EXPECT_EQ(backups_of("10.7.20.1").find('c') != std::string::npos, site != "c");
      EXPECT_TRUE(site != "c" || dispatcher_.siblings(stranger, 3).empty());
    }
  }
}

}  // namespace
}  // namespace tidewave::overload
