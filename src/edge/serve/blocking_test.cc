// How long a blocking reload is held.
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

using Blocking = EdgeFixture;

TEST_F(Blocking, EndsBeforeTheServerGivesUpHoweverLongTheTargetDuration) {
  shield.commit({timeline::EndEvent{}});
  shield.commit({timeline::OpenEvent{{.target_duration = 60}}, timeline::AddTrack{0, 0},
                 timeline::AddSegment{0, 0, {Digest::of("long"), 4}, 60s},
                 timeline::SetMaster{{.variants = {{0, 1000}}}}});
  world.run_for(1s);
  const auto answer = ask(join() + "?_HLS_msn=1");
  EXPECT_FALSE(world.run_until([&] { return answer->response.has_value(); }, 90s));
  ASSERT_TRUE(world.run_until([&] { return answer->response.has_value(); }, 29s));
  EXPECT_EQ(answer->response->status, 503);
}

}  // namespace
}  // namespace tidewave::edge
