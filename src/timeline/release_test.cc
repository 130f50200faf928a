#include "timeline/release.h"

#include <gmock/gmock.h>

#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

using testing::HasSubstr;
using testing::Not;

class Releases : public testing::Test {
 protected:
  Number listed(std::string_view site) const { return playlist_version(match.event(), {2, site})->next; }
  Position now() const { return match.state.position(); }

  Broadcast match{{.awaits_release = true}};
};

TEST_F(Releases, ASlotIsListedOnceItIsReleasedAndCachesSeeItBefore) {
  match.publish_round();
  const Position first = now();
  match.publish_round();
  EXPECT_EQ(listed("north"), 1);
  EXPECT_EQ(playlist_version(match.event(), {.track = 2, .site = "north", .ahead = true})->next, 3);
  match.commit({Release{first}});
  EXPECT_EQ(listed("north"), 2);
  EXPECT_TRUE(has_unreleased(match.event()));
  match.commit({Release{now()}});
  EXPECT_EQ(listed("north"), 3);
  EXPECT_FALSE(has_unreleased(match.event()));
  EXPECT_FALSE(match.attempt({Release{now() + 1}}));
}

TEST_F(Releases, AFallingCeilingLowersWhatItsSiteHasNotBeenGiven) {
  const Position before = now();
  match.publish_round();
  match.commit({Release{now(), {{"north", before}}}});
  EXPECT_EQ(listed("north"), 1);
  EXPECT_EQ(listed("south"), 2);
  match.commit({SetCeiling{"north", 1'000'000}, SetCeiling{"south", 1'000'000}, Release{now()}});
  EXPECT_THAT(match.playlist({2, "north"}), HasSubstr(match.name(2, 0)));
  EXPECT_THAT(match.playlist({2, "north"}), HasSubstr(match.name(0, 1)));
  EXPECT_THAT(match.playlist({2, "south"}), HasSubstr(match.name(2, 1)));
}

TEST_F(Releases, ARaiseBeginsWithTheNextRound) {
  match.commit({SetCeiling{"north", 1'000'000}});
  match.publish_round();
  match.commit({SetCeiling{"north", 0}});
  match.publish_round();
  match.commit({Release{now()}});
  EXPECT_THAT(match.playlist({2, "north"}), HasSubstr(match.name(0, 1)));
  EXPECT_THAT(match.playlist({2, "north"}), HasSubstr(match.name(2, 2)));
}

TEST_F(Releases, AReleaseThatComesLateTakesNothingBack) {
  const Position before = now();
  match.publish_round();
  match.commit({Release{now()}});
  match.publish_round();
  match.commit({Release{now(), {{"north", before}}}, Release{before}, SetCeiling{"north", 1'000'000}});
  EXPECT_EQ(listed("north"), 2);
  EXPECT_EQ(listed("south"), 3);
  EXPECT_THAT(match.playlist({2, "north"}), HasSubstr(match.name(2, 1)));
}

TEST_F(Releases, AnEndReleasesEverything) {
  match.publish_round();
  match.commit({EndEvent{}, SetCeiling{"north", 1'000'000}});
  EXPECT_THAT(match.playlist({2, "north"}), HasSubstr(match.name(2, 1) + "\n#EXT-X-ENDLIST"));
  EXPECT_FALSE(has_unreleased(match.event()));
}

TEST(EventsThatAwaitNoRelease, ListAtOnceAndAreNotLoweredAfterwards) {
  Broadcast match;
  match.publish_round();
  match.commit({SetCeiling{"north", 1'000'000}});
  EXPECT_THAT(match.playlist({2, "north"}), HasSubstr(match.name(2, 1)));
  EXPECT_THAT(match.playlist({2, "north"}), Not(HasSubstr(match.name(0, 1))));
  EXPECT_FALSE(has_unreleased(match.event()));
}

}  // namespace
}  // namespace tidewave::timeline
