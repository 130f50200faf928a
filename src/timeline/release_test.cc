#include "timeline/release.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

using testing::HasSubstr;
using testing::Not;

class Releases : public testing::Test {
 protected:
  Number listed(std::string_view site) const {
    return playlist_version(match.event(), {2, match.state.site(site)})->next;
  }
  Position now() const { return match.state.position(); }

  Broadcast match{{.awaits_release = true}};
};

TEST_F(Releases, ASlotIsListedOnceItIsReleasedAndCachesSeeItBefore) {
  match.publish_round();
  const Position first = now();
  match.publish_round();
  EXPECT_EQ(listed("north"), 1);
  EXPECT_EQ(
      playlist_version(match.event(), {.track = 2, .site = match.state.site("north"), .ahead = true})->next,
      3);
  match.commit({Release{first}});
  EXPECT_EQ(listed("north"), 2);
  EXPECT_TRUE(has_unreleased(match.state));
  match.commit({Release{now()}});
  EXPECT_EQ(listed("north"), 3);
  EXPECT_FALSE(has_unreleased(match.state));
  EXPECT_FALSE(match.attempt({Release{now() + 2}}));
}

TEST_F(Releases, AnEntryCanReleaseItsOwnSlotsFromLevelThreeOn) {
  match.commit({match.next_segment(0), match.next_segment(1), match.next_segment(2),
                Release{now() + 1, {{"south", now()}}}});
  EXPECT_EQ(listed("north"), 2);
  EXPECT_EQ(listed("south"), 1);

  const Broadcast earlier({.awaits_release = true}, kLevelThree - 1);
  const Position next = earlier.state.position() + 1;
  EXPECT_TRUE(earlier.attempt({Release{next - 1, {{"north", 0}}}}));
  EXPECT_FALSE(earlier.attempt({Release{next}}));
  EXPECT_FALSE(earlier.attempt({Release{next - 1, {{"north", 0}}, "", {{"match", next, {0}}}}}));
}

TEST_F(Releases, AFallingCeilingLowersWhatItsSiteHasNotBeenGiven) {
  const Position before = now();
  match.publish_round();
  match.commit({Release{now(), {{"north", before}}}});
  EXPECT_EQ(listed("north"), 1);
  EXPECT_EQ(listed("south"), 2);
  match.commit({SetCeiling{"north", 1'000'000}, SetCeiling{"south", 1'000'000}, Release{now()}});
  EXPECT_THAT(match.playlist({2, match.state.site("north")}), HasSubstr(match.name(2, 0)));
  EXPECT_THAT(match.playlist({2, match.state.site("north")}), HasSubstr(match.name(0, 1)));
  EXPECT_THAT(match.playlist({2, match.state.site("south")}), HasSubstr(match.name(2, 1)));
}

TEST_F(Releases, ARaiseBeginsWithTheNextRound) {
  match.commit({SetCeiling{"north", 1'000'000}});
  match.publish_round();
  match.commit({SetCeiling{"north", 0}});
  match.publish_round();
  match.commit({Release{now()}});
  EXPECT_THAT(match.playlist({2, match.state.site("north")}), HasSubstr(match.name(0, 1)));
  EXPECT_THAT(match.playlist({2, match.state.site("north")}), HasSubstr(match.name(2, 2)));
}

TEST_F(Releases, AReleaseThatComesLateTakesNothingBack) {
  const Position before = now();
  match.publish_round();
  match.commit({Release{now()}});
  match.publish_round();
  match.commit({Release{now(), {{"north", before}}}, Release{before}, SetCeiling{"north", 1'000'000}});
  EXPECT_EQ(listed("north"), 2);
  EXPECT_EQ(listed("south"), 3);
  EXPECT_THAT(match.playlist({2, match.state.site("north")}), HasSubstr(match.name(2, 1)));
}

TEST_F(Releases, AThousandSitesTakeAByteEachOnceTheyHaveNumbers) {
  Release first{now()};
  for (int site = 1000; site < 2000; ++site) first.held[fmt::format("site-{}", site)] = 1;
  match.commit({first});
  for (int round = 0; round < 40; ++round) match.publish_round();
  std::vector<Position> positions(1000);
  for (std::size_t site = 1; site < positions.size(); ++site) positions[site] = now() - site % 100;
  const Release packed{.through = now(), .lags = pack_lags(now(), positions)};
  EXPECT_LT(match.state.next_entry({}, {}, {{"", packed}}).size(), 1100);
  match.commit({packed});
  positions[0] = 1;
  for (std::size_t site = 0; site < positions.size(); ++site)
    EXPECT_EQ(match.state.site(fmt::format("site-{}", 1000 + site)).released, positions[site]);
  EXPECT_EQ(pack_lags(now(), std::vector(1000, now())), "");
}

TEST_F(Releases, AreRefusedWithNumbersThatNoSiteHas) {
  match.commit({Release{now(), {{"north", 0}}}});
  EXPECT_TRUE(match.attempt({Release{.lags = "\1", .channels = {{"match", now(), {0}}}}}));
  EXPECT_FALSE(match.attempt({Release{.lags = "\1\1"}}));
  EXPECT_FALSE(match.attempt({Release{.lags = "\x80"}}));
  EXPECT_FALSE(match.attempt({Release{.channels = {{"match", now(), {1}}}}}));
  EXPECT_FALSE(match.attempt({Release{.channels = {{"match", now() + 2, {0}}}}}));
}

TEST_F(Releases, OfOneChannelReachOnlyItsSitesAndNoLaterCeilingLowersThem) {
  const Position before = now();
  match.publish_round();
  match.commit({Release{.through = now(),
                        .held = {{"north", before}, {"south", before}},
                        .channels = {{"match", now(), {0}}, {"other", now(), {1}}}}});
  match.state = State::from_snapshot(match.state.snapshot()).value();
  EXPECT_EQ(listed("north"), 2);
  EXPECT_EQ(listed("south"), 1);
  match.commit({SetCeiling{"north", 1'000'000}, SetCeiling{"south", 1'000'000}, Release{now()}});
  EXPECT_THAT(match.playlist({2, match.state.site("north")}), HasSubstr(match.name(2, 1)));
  EXPECT_THAT(match.playlist({2, match.state.site("south")}), HasSubstr(match.name(0, 1)));
  EXPECT_TRUE(match.state.released().channels.empty());
}

TEST_F(Releases, AnEndReleasesEverything) {
  match.publish_round();
  match.commit({EndEvent{}, SetCeiling{"north", 1'000'000}});
  EXPECT_THAT(match.playlist({2, match.state.site("north")}),
              HasSubstr(match.name(2, 1) + "\n#EXT-X-ENDLIST"));
  EXPECT_FALSE(has_unreleased(match.state));
}

TEST(EventsThatAwaitNoRelease, ListAtOnceAndAreNotLoweredAfterwards) {
  Broadcast match;
  match.publish_round();
  match.commit({SetCeiling{"north", 1'000'000}});
  EXPECT_THAT(match.playlist({2, match.state.site("north")}), HasSubstr(match.name(2, 1)));
  EXPECT_THAT(match.playlist({2, match.state.site("north")}), Not(HasSubstr(match.name(0, 1))));
  EXPECT_FALSE(has_unreleased(match.state));
}

TEST_F(Releases, AMasterReleasesItsEventsSlotsAndNoLaterCeilingLowersThem) {
  match.publish_round();
  match.commit({SetMaster{*match.event().master}});
  match.publish_round();
  match.commit({SetCeiling{"north", 1'000'000}, Release{now()}});
  const std::string playlist = match.playlist({2, match.state.site("north")});
  EXPECT_THAT(playlist, HasSubstr(match.name(2, 1)));
  EXPECT_THAT(playlist, HasSubstr(match.name(0, 2)));
}

TEST_F(Releases, NeitherTheyNorCeilingsCopyAChannel) {
  match.publish_round();
  const State before = match.state;
  match.commit({SetCeiling{"north", 1'000'000}, Release{now(), {{"south", 0}}}});
  EXPECT_EQ(match.state.channel("match"), before.channel("match"));
}

TEST(Ceilings, AreForgottenWithTheLastSlotThatTheyLowered) {
  Broadcast match({.live_window = 6s, .rewind_window = 0s, .retention = 0s});
  match.commit({SetCeiling{"north", 1'000'000}, SetCeiling{"south", 2'000'000}});
  match.publish_round();
  match.commit({SetCeiling{"north", 0}, SetCeiling{"south", 1'000'000}});
  for (; match.event().tracks[2]->has(1); match.expire()) {
    EXPECT_EQ(lowered(match.event(), match.state.site("north"), 2, 1), 0);
    EXPECT_EQ(lowered(match.event(), match.state.site("south"), 2, 1), 1);
    match.publish_round();
  }
  match.expire();
  EXPECT_FALSE(match.state.ceiling_steps().contains("north"));
  EXPECT_EQ(match.state.site("south").ceilings.size(), 1);
  EXPECT_EQ(lowered(match.event(), match.state.site("south"), 2, 2), 0);
}

}  // namespace
}  // namespace tidewave::timeline
