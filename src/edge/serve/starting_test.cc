// What an edge does for players that cannot start at a gap, or on playlists that end at different numbers.
#include <gmock/gmock.h>

#include "edge/edge_fixture.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class Starting : public EdgeFixture {
 protected:
  Starting() { publish(4); }

  void add(timeline::TrackId track, timeline::Number number) {
    const std::string bytes = StandInShield::content(track, number);
    shield.commit({timeline::AddSegment{
        track, number, {Digest::of(bytes), static_cast<std::uint32_t>(bytes.size())}, 2s}});
  }
  // The highest variant loses its segment, or none does.
  void round(bool loses = false) {
    for (const timeline::TrackId track : {0, 1}) add(track, next);
    loses ? shield.commit({timeline::AddStandIn{2, next, std::nullopt, 2s}}) : add(2, next);
    ++next;
    world.run_for(1s);
  }
  // The highest variant becomes the lowest one's sound.
  void separate_the_sound() {
    shield.commit(
        {timeline::SetMaster{{.alternatives = {{2, timeline::GroupType::kAudio}}, .variants = {{0, 1}}}}});
    world.run_for(1s);
  }
  bool is_answered_soon(const std::shared_ptr<Answer>& answer) {
    world.run_for(600ms);
    return answer->response.has_value();
  }

  static constexpr std::string_view kBrowser = "Mozilla/5.0 (X11; Linux x86_64) Chrome/156.0.0.0";
  const Headers script{{"User-Agent", kBrowser}};
  const Headers chromium{{"User-Agent", kBrowser}, {"Range", "bytes=0-"}};
  timeline::Number next = 5;
};

TEST_F(Starting, NobodyWaitsWhileAllIsWell) {
  for (const Headers& player : {script, chromium}) EXPECT_TRUE(is_answered_soon(ask(kMaster, player)));
}

TEST_F(Starting, HlsJsAndGStreamerStartOnceAGapIsOutOfTheirWay) {
  round(true);
  const auto held = {ask(kMaster, script), ask(kMaster, {{"User-Agent", "GStreamer souphttpsrc"}})};
  EXPECT_TRUE(is_answered_soon(ask(kMaster)));
  for (int count = 0; count < 3; ++count) round();
  for (const auto& answer : held) EXPECT_FALSE(answer->response);
  round();
  for (const auto& answer : held) EXPECT_EQ(answer->response.value_or(http::Response{0}).status, 200);
}

// playbin3 chooses its start in the pictures, and takes the sound of that time.
TEST_F(Starting, AGapMustBeOutOfTheWayOfTheShortestPlaylistToo) {
  round(true);
  const auto answer = ask(kMaster, {{"User-Agent", "GStreamer souphttpsrc"}});
  for (int count = 0; count < 3; ++count) round();
  add(2, next);
  EXPECT_FALSE(is_answered_soon(answer));
  for (const timeline::TrackId track : {0, 1}) add(track, next);
  EXPECT_TRUE(is_answered_soon(answer));
}

TEST_F(Starting, NobodyWaitsForLongOrForATrackThatHasStopped) {
  round(true);
  const auto answer = ask(kMaster, script);
  world.run_for(8s);
  EXPECT_TRUE(is_answered_soon(answer));
  for (int count = 0; count < 3; ++count) round(true);
  EXPECT_TRUE(is_answered_soon(ask(kMaster, script)));
}

TEST_F(Starting, ATakeDownEndsTheWait) {
  round(true);
  const auto answer = ask(kMaster, script);
  ASSERT_FALSE(is_answered_soon(answer));
  shield.commit({timeline::TakeDown{}});
  ASSERT_TRUE(is_answered_soon(answer));
  EXPECT_EQ(answer->response.value_or(http::Response{0}).status, 404);
}

TEST_F(Starting, ChromiumStartsWhenThePlaylistsAreLevel) {
  for (const timeline::TrackId track : {1, 2}) add(track, next);
  world.run_for(1s);
  const auto answer = ask(kMaster, chromium);
  EXPECT_FALSE(is_answered_soon(answer));
  add(0, next);
  EXPECT_TRUE(is_answered_soon(answer));
}

TEST_F(Starting, WithSeparateSoundChromiumStartsJustAfterASegment) {
  separate_the_sound();
  const auto answer = ask(kMaster, chromium);
  EXPECT_FALSE(is_answered_soon(answer));
  add(0, next);
  EXPECT_FALSE(is_answered_soon(answer));
  add(2, next);
  EXPECT_TRUE(is_answered_soon(answer));
}

TEST_F(Starting, ChromiumsFirstTwoPlaylistsEndAlikeThoughItsFirstSegmentIsSlow) {
  separate_the_sound();
  const std::string pictures = join(kMaster, chromium);
  const std::string sound = beside(pictures, "2.m3u8");
  const std::size_t entries = uris(get(pictures)).size();
  ASSERT_EQ(entries, next);
  round();
  EXPECT_KNOWN_ISSUE("chromium-starts-out-of-step", uris(get(sound)).size() - entries, 0U, 1U);
}

TEST_F(Starting, ChromiumNeverSwitchesToAShorterPlaylist) {
  const std::string highest = join(kMaster, chromium);
  const std::string of_another_player = join(kMaster, script);
  add(0, next);
  world.run_for(1s);
  const auto answer = ask(highest, chromium);
  EXPECT_TRUE(is_answered_soon(ask(of_another_player, script)));
  EXPECT_FALSE(answer->response);
  add(2, next);
  ASSERT_TRUE(is_answered_soon(answer));
  EXPECT_THAT(uris(answer->response.value_or(http::Response{0})).back(), StartsWith("2-5-"));
}

TEST_F(Starting, GStreamerAloneGetsTheLastSegmentAgainForAGapAtARestart) {
  const std::string playlist = join(kMaster, {{"User-Agent", "GStreamer souphttpsrc"}});
  const std::string of_another_player = join(kMaster, script);
  const std::string bytes = StandInShield::content(2, 6);
  timeline::AddSegment first{2, 6, {Digest::of(bytes), static_cast<std::uint32_t>(bytes.size())}, 2s};
  first.placement.discontinuity_sequence = 1;
  shield.commit({timeline::AddStandIn{2, 5, std::nullopt, 2s}, first});
  world.run_for(1s);
  EXPECT_THAT(get(playlist).body.view(), testing::AllOf(HasSubstr("2-6-"), Not(HasSubstr("#EXT-X-GAP"))));
  EXPECT_THAT(get(of_another_player).body.view(), HasSubstr("#EXT-X-GAP"));
  const auto is_the_last = [&](const std::string& uri) {
    return uri.find(Digest::of(StandInShield::content(2, 4)).hex().substr(0, 16)) != std::string::npos;
  };
  EXPECT_KNOWN_ISSUE("repeat-for-a-gap", std::ranges::count_if(uris(get(playlist)), is_the_last), 1, 2);
}

TEST_F(Starting, ChromiumGetsTheLastSegmentAgainForAGap) {
  const std::string playlist = join(kMaster, chromium);
  const std::string of_another_player = join(kMaster, script);
  separate_the_sound();
  for (const bool loses : {true, true, false}) round(loses);
  const http::Response reply = get(playlist);
  const std::vector<std::string> listed = uris(reply);
  EXPECT_THAT(std::vector(listed.end() - 4, listed.end()),
              ElementsAre(StartsWith("2-4-"), StartsWith("2-4-"), StartsWith("2-4-"), StartsWith("2-7-")));
  EXPECT_THAT(reply.body.view(), Not(HasSubstr("EXT-X-GAP")));
  EXPECT_THAT(get(of_another_player).body.view(), HasSubstr("EXT-X-GAP"));
}

TEST_F(Starting, ChromiumGetsNoPicturesInMpegTsTwice) {
  const std::string playlist = join(kMaster, chromium);
  for (const bool loses : {true, false}) round(loses);
  const http::Response reply = get(playlist);
  const std::vector<std::string> listed = uris(reply);
  EXPECT_THAT(std::vector(listed.end() - 3, listed.end()),
              ElementsAre(StartsWith("2-4-"), StartsWith("2-5-"), StartsWith("2-6-")));
  EXPECT_THAT(reply.body.view(), HasSubstr("EXT-X-GAP"));
}

TEST_F(Starting, ChromiumWaitsForAGapThatItIsShownToPassAndThenForLevelPlaylists) {
  for (const bool loses : {true, false}) round(loses);
  const auto answer = ask(kMaster, chromium);
  for (int count = 0; count < 2; ++count) round();
  world.run_for(1s);
  add(2, next);
  EXPECT_FALSE(is_answered_soon(answer));
  for (const timeline::TrackId track : {0, 1}) add(track, next);
  EXPECT_TRUE(is_answered_soon(answer));
}

}  // namespace
}  // namespace tidewave::edge
