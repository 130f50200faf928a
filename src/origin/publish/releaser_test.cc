#include <gmock/gmock.h>

#include "manifest/playlist.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class Releasing : public testing::Test, public Trio {
 protected:
  void begin() {
    fleet.edges.push_back({"edge-1", {}, "quay"});
    ASSERT_TRUE(form());
    ASSERT_EQ(
        upload(0, "master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=800000\nvideo.m3u8\n").status / 100,
        2);
    ASSERT_EQ(publish(0).status, 200);
    world.run_for(3s);
    witness = (leader() + 1) % kOrigins;
    ASSERT_TRUE(event().master);
  }

  const timeline::Event& event() { return origin(witness).state().channel("match")->newest(); }
  bool is_listed(std::string_view site) {
    return manifest::playlist_version(event(), {0, origin(witness).state().site(site)})->next == published;
  }

  // Publishes a segment, for which "pier" vouches only so far, as a shield would tell every origin.
  void publish_beside(Position pier_is_ready) {
    ready = {{"pier", {pier_is_ready}}};
    tell();
    ASSERT_EQ(publish(witness).status, 200);
    published_at = world.elapsed();
  }

  void tell() {
    for (std::size_t at = 0; at < kOrigins; ++at) {
      if (host(at).running() && at != deaf) refresh(at, {.ready = ready});
    }
  }

  // In milliseconds from the publication.
  std::int64_t listed_after(std::string_view site) {
    while (!is_listed(site) && world.elapsed() < published_at + 10s) {
      tell();
      world.run_for(20ms);
    }
    return (world.elapsed() - published_at) / 1ms;
  }

  std::size_t witness = 0;
  std::size_t deaf = kOrigins;  // No shield reaches it.
  cache::ReadySites ready;
  Duration published_at{};
};

TEST_F(Releasing, ASiteWaitsUntilItVouchesAndHoldsUpNoOther) {
  begin();
  publish_beside(0);
  EXPECT_LT(listed_after("quay"), 300);
  EXPECT_LT(listed_after(""), 300);
  world.run_for(400ms);
  EXPECT_FALSE(is_listed("pier"));
  ready["pier"].through = origin(witness).state().position();
  EXPECT_LT(listed_after("pier"), 800);
}

TEST_F(Releasing, ASiteThatIsReadyWaitsForNothingElse) {
  begin();
  publish_beside(0);
  ready["pier"].through = origin(witness).state().position();
  EXPECT_LE(listed_after("pier"), 60);
}

TEST_F(Releasing, AChannelThatIsReadyDoesNotWaitForItsSitesOthers) {
  begin();
  publish_beside(0);
  const Position position = origin(witness).state().position();
  ready["pier"].ahead = {{"match", position}, {"no-such-channel", position}};
  EXPECT_LE(listed_after("pier"), 80);
  EXPECT_LT(origin(witness).state().site("pier").released, event().tracks[0]->newest().position);
  EXPECT_EQ(origin(witness).state().released().channels.size(), 1);
}

TEST_F(Releasing, ASiteThatNeverVouchesWaitsTwoSeconds) {
  begin();
  publish_beside(0);
  EXPECT_THAT(listed_after("pier"), testing::AllOf(testing::Gt(1900), testing::Lt(2100)));
}

TEST_F(Releasing, ASiteThatFallsSilentIsWaitedForOnce) {
  begin();
  publish_beside(0);
  ready.clear();
  EXPECT_LT(listed_after("pier"), 1100);
  ASSERT_EQ(publish(witness).status, 200);
  published_at = world.elapsed();
  EXPECT_LT(listed_after("pier"), 300);
}

TEST_F(Releasing, NoSiteVouchesForWhatIsYetToCome) {
  begin();
  publish_beside(1'000'000);
  ready["pier"].through = 0;
  EXPECT_GT(listed_after("pier"), 1900);
}

TEST_F(Releasing, ALeaderThatDiesBeforeARoundIsDueAddsUnderASecond) {
  begin();
  publish_beside(0);
  while (world.elapsed() < published_at + 1900ms) {
    tell();
    world.run_for(50ms);
  }
  host(leader()).cut_power();
  EXPECT_LT(listed_after("pier"), 3000);
}

TEST_F(Releasing, ALeaderThatIsCutOffFromTheShieldsHoldsNobodyUp) {
  begin();
  publish_beside(0);
  deaf = leader();
  ready["pier"].through = origin(witness).state().position();
  EXPECT_LT(listed_after("pier"), 300);
}

TEST_F(Releasing, AFollowerThatIsCutOffFromTheShieldsReleasesNothing) {
  begin();
  deaf = (leader() + 2) % kOrigins;
  publish_beside(0);
  EXPECT_GT(listed_after("pier"), 1900);
}

TEST_F(Releasing, NothingWaitsIfTheOperatorSaysSo) {
  settings.release_within = 0s;
  begin();
  publish_beside(0);
  EXPECT_LT(listed_after("pier"), 50);
  EXPECT_EQ(origin(witness).state().released().through, 0);
}

}  // namespace
}  // namespace tidewave::origin
