#include "overload/pacing/slicer.h"

#include <gmock/gmock.h>

#include "sim/world/world.h"

namespace tidewave::overload {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Lt;

class ALinkOfAMegabyteASecond : public testing::Test {
 protected:
  struct Viewer : http::ReplySink {
    void reply(std::uint64_t /*ticket*/, http::Response /*response*/) override {}
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
    void limit_output(std::uint64_t /*ticket*/, std::optional<std::size_t> bytes) override {
      limits.push_back(bytes);
    }

    std::vector<std::optional<std::size_t>> limits;
  };

  void send(double bytes) {
    slicer.set_rate(1e6);
    slicer.let_go(http::Responder(viewer, 0), bytes);
  }

  sim::World world;
  sim::Host& host = world.add_host("edge");
  Slicer slicer{host};
  std::shared_ptr<Viewer> viewer = std::make_shared<Viewer>();
};

TEST_F(ALinkOfAMegabyteASecond, TakesAShortReplyWhole) {
  send(14'000);
  EXPECT_THAT(viewer->limits, ElementsAre(std::nullopt));
}

TEST_F(ALinkOfAMegabyteASecond, TakesALongReplyInEqualSlicesAtItsRate) {
  send(36'000);
  world.run_for(11ms);
  EXPECT_THAT(viewer->limits, ElementsAre(12'000));
  world.run_for(14ms);
  EXPECT_THAT(viewer->limits, ElementsAre(12'000, AllOf(Ge(12'000), Lt(12'100)), std::nullopt));
}

TEST_F(ALinkOfAMegabyteASecond, TakesAtOnceWhatFellDueInAPause) {
  send(100'000);
  host.pause();
  world.run_for(200ms);
  host.resume();
  world.run_for(1ms);
  EXPECT_EQ(viewer->limits.back(), std::nullopt);
}

}  // namespace
}  // namespace tidewave::overload
