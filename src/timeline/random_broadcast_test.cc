// Random broadcasts, read as players read them.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <deque>

#include "manifest/attributes.h"
#include "support/timeline_invariants.h"
#include "timeline/random_broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

std::map<std::string, std::string> keys_of(const std::vector<Key>& keys, TrackId source) {
  Item item;
  for (const Key& key : keys) {
    read_key(
        manifest::attributes_of(key) +
            (key.stored ? fmt::format(",URI=\"{}\"", ObjectName::of(source, {}, *key.stored).text()) : ""),
        item);
  }
  return item.keys;
}

RC_GTEST_PROP(MediaPlaylist, AnyDeltaMergedIntoAnyEarlierCopyGivesTheWholePlaylistInEveryPlayer, ()) {
  RandomBroadcast match({.live_window = 50s, .rewind_window = 0s, .retention = 0s});
  std::deque<Copy> copies;
  for (int step = 0; step < 150; ++step) {
    View view{2, match.state.site("north")};
    const PlaylistVersion was = playlist_version(match.event(), view).value_or(PlaylistVersion());
    match.step();
    view.site = match.state.site("north");
    if (playlist_version(match.event(), view) == was) continue;
    const Copy& whole = copies.emplace_front(read(match.playlist(view)).value_or(Copy()));
    for (const auto& [number, item] : whole.items) {
      const Slot& slot = listed_slot(match.event(), view, number);
      RC_ASSERT((!slot.decoding || item.keys == keys_of(slot.decoding->keys, slot.source)));
    }
    const std::string delta = match.playlist(view, true);
    for (const Player player : {Player::kExoPlayer, Player::kHlsJs, Player::kShaka}) {
      for (const Copy& earlier : copies) {
        const auto merged = read(delta, earlier, player);
        if (!merged) break;
        if (*merged != whole)
          RC_FAIL(fmt::format("player {} misreads\n{}for\n{}", static_cast<int>(player), delta,
                              match.playlist(view)));
      }
    }
  }
}

void expect_no_step_back(const State& earlier, const State& later, View view, std::string_view site,
                         std::uint32_t asn = 0) {
  const Event& before = earlier.channel("match")->newest();
  const Event& after = later.channel("match")->newest();
  View earlier_view = view;
  earlier_view.site = earlier.site(site, asn);
  view.site = later.site(site, asn);
  const PlaylistVersion was = *playlist_version(before, earlier_view);
  const PlaylistVersion is = *playlist_version(after, view);
  RC_ASSERT(is >= was);
  RC_ASSERT(first_listed(after, view) >= first_listed(before, earlier_view));
  if (is == was) RC_ASSERT(write_media_playlist(after, view) == write_media_playlist(before, earlier_view));
  const Copy earlier_copy = read(write_media_playlist(before, earlier_view)).value_or(Copy());
  for (const auto& [number, item] : read(write_media_playlist(after, view)).value_or(Copy()).items) {
    RC_ASSERT((number >= was.next || earlier_copy.items.at(number) == item));
    const ObjectName name = ObjectName::parse(item.lines.substr(item.lines.rfind('\n') + 1)).value();
    RC_ASSERT((locate(after, name) || gap_body(after, name)));
  }
}

void expect_no_step_back_ever(const Policy& policy) {
  RandomBroadcast match(policy);
  const View for_one_player =
      one_of(View{.track = 2, .keeps_its_init = true}, View{.track = 2, .skips_gaps = true});
  for (int step = 0; step < 200; ++step) {
    const State earlier = match.state;
    match.step();
    const State ended = match.attempt({EndEvent{}}).value();
    for (const View& view : {View{2}, View{.track = 2, .stops_at_gaps = true}, for_one_player}) {
      const std::string_view site = view.keeps_its_init ? "" : "north";
      expect_no_step_back(earlier, match.state, view, site);
      expect_no_step_back(match.state, ended, view, site);
    }
  }
  RC_ASSERT(State::from_snapshot(match.state.snapshot()).has_value());
}

std::string broken_invariant(const State& before, const State& after) {
  const Result<> kept = check_invariants(before, after);
  return kept ? "" : kept.error().message;
}

RC_GTEST_PROP(RandomTimeline, KeepsItsInvariants, ()) {
  RandomBroadcast match({.live_window = 6s, .rewind_window = 0s, .retention = 0s});
  const State first = match.state;
  for (int step = 0; step < 200; ++step) {
    const State earlier = match.state;
    match.step();
    RC_ASSERT(broken_invariant(earlier, match.state) == std::string());
    RC_ASSERT(broken_invariant(first, match.attempt({EndEvent{}}).value()) == std::string());
  }
}

TEST(TimelineInvariants, AreBrokenByAForkAStepBackAndAnEndThatIsUndone) {
  const Broadcast match;
  const State one = match.attempt({match.next_segment(1)}).value();
  const State other = match.attempt({match.next_segment(1, 1s)}).value();
  const State ended = match.attempt({EndEvent{}}).value();
  EXPECT_EQ(broken_invariant(match.state, one), "");
  EXPECT_EQ(broken_invariant(one, other), "event 1 of match: track 1: slot 1 has changed");
  EXPECT_EQ(broken_invariant(one, match.state), "event 1 of match: track 1: its numbers have fallen");
  EXPECT_EQ(broken_invariant(ended, one), "event 1 of match: its end has changed");
}

RC_GTEST_PROP(MediaPlaylist, NeverGoesBackwardsAndListsOnlyWhatCanBeFetched, ()) {
  expect_no_step_back_ever({.live_window = 6s, .rewind_window = 0s, .retention = 0s});
}

RC_GTEST_PROP(MediaPlaylist, NeverGoesBackwardsUnderTheCeilingsOfASiteAndAnIsp, (bool awaits_release)) {
  RandomBroadcast match(
      {.live_window = 6s, .rewind_window = 0s, .retention = 0s, .awaits_release = awaits_release});
  for (int step = 0; step < 200; ++step) {
    const State earlier = match.state;
    one_in(8) ? match.commit({SetCeiling{isp_key(7), one_of(0UL, 1UL, 2'000'000UL), true}}) : match.step();
    for (const char* site : {"north", "south"}) expect_no_step_back(earlier, match.state, View{2}, site, 7);
    RC_ASSERT(match.playlist({2, match.state.site("north", 8)}) ==
              match.playlist({2, match.state.site("north")}));
  }
}

RC_GTEST_PROP(MediaPlaylist, NeverGoesBackwardsThoughCeilingsReachBackToTheLastRelease, ()) {
  expect_no_step_back_ever({.live_window = 6s, .rewind_window = 0s, .retention = 0s, .awaits_release = true});
}

}  // namespace
}  // namespace tidewave::timeline
