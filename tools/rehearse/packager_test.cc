#include "rehearse/packager.h"

#include <gmock/gmock.h>

#include "sim/world/world.h"

namespace tidewave::rehearse {
namespace {

struct FakeOrigin : http::Handler {
  void handle(const http::Request& request, http::Responder responder) override {
    if (hangs) return held.push_back(responder);
    targets.emplace_back(request.target);
    responder.send({.status = status});
  }

  int status = 201;
  bool hangs = false;
  std::vector<std::string> targets;
  std::vector<http::Responder> held;
};

class PackagerTest : public testing::Test {
 protected:
  PackagerTest() {
    options_.programme = {.start = host_.wall_time() + 8s, .channels = {"match"}, .ladder = {{400'000, 1}}};
    options_.until = 0s;
    for (std::size_t index = 0; index < origins_.size(); ++index) {
      const std::string name = fmt::format("origin-{}", index);
      world_.add_host(name).serve(80, origins_[index]);
      options_.origins.push_back({name, 80});
    }
  }

  std::vector<Acknowledgement> publish() {
    const Packager packager(host_, host_, options_);
    world_.run_for(20s);
    EXPECT_EQ(packager.segments_due(), Programme::kLeadIn);
    return packager.acknowledged();
  }

  sim::World world_;
  sim::Host& host_ = world_.add_host("packager");
  std::array<FakeOrigin, 3> origins_;
  Packager::Options options_;
};

TEST_F(PackagerTest, MovesPastOriginsThatHangOrFailWithinASecond) {
  origins_[0].hangs = true;
  origins_[1].status = 503;
  const std::vector<Acknowledgement> acknowledged = publish();
  ASSERT_EQ(acknowledged.size(), 4);
  EXPECT_LT(acknowledged[0].at - options_.programme.due(0, 0), 1s);
  origins_[2].targets.resize(3);
  EXPECT_THAT(origins_[2].targets,
              testing::ElementsAre("/ingest/match@main.1/master.m3u8", "/ingest/match@main.1/r0_0.ts",
                                   "/ingest/match@main.1/r0.m3u8"));
}

// The other origins take no time, so all of the delay is the packager's own.
TEST_F(PackagerTest, WaitsOnlyOnceForAnOriginThatWakesForASegmentAndNotForItsPlaylist) {
  world_.schedule(1900ms, [&] { origins_[0].hangs = true; });
  world_.schedule(2550ms, [&] { origins_[0].held.at(0).send({.status = 201}); });
  const std::vector<Acknowledgement> acknowledged = publish();
  ASSERT_EQ(acknowledged.size(), 4);
  EXPECT_EQ(origins_[0].held.size(), 2);
  EXPECT_LT(acknowledged[1].at - options_.programme.due(0, 1), 1s);
}

TEST_F(PackagerTest, GoesOnAfterASegmentThatCameTooLate) {
  origins_[0].status = 409;
  world_.schedule(1s, [&] { origins_[0].status = 201; });
  EXPECT_EQ(publish().size(), 3);
}

TEST_F(PackagerTest, KnowsWhenItWasHeldUpItselfAndWhenByTheOrigins) {
  for (FakeOrigin& origin : origins_) origin.hangs = true;
  options_.until = 20s;
  const Packager packager(host_, host_, options_);
  world_.run_for(10s);
  EXPECT_LT(packager.lateness(), 1ms);
  host_.pause();
  world_.run_for(6s);
  host_.resume();
  world_.run_for(1s);
  EXPECT_GT(packager.lateness(), 4s);
}

TEST_F(PackagerTest, CountsTwoCopiesAsAcknowledgedWhenItReplicates) {
  options_.replicate = true;
  origins_[0].status = 500;
  EXPECT_EQ(publish().size(), 4);
}

TEST_F(PackagerTest, CountsOneCopyAsNothing) {
  options_.replicate = true;
  origins_[0].status = origins_[1].status = 500;
  EXPECT_TRUE(publish().empty());
}

TEST_F(PackagerTest, VariesASegmentUntilItSuits) {
  options_.suits = [](const Acknowledgement& segment) { return segment.digest.prefix() % 40 == 7; };
  EXPECT_THAT(publish(), testing::AllOf(testing::SizeIs(4), testing::Each(testing::Truly(options_.suits))));
}

}  // namespace
}  // namespace tidewave::rehearse
