#include "edge/serve/held_requests.h"

#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Requests are told apart by their sessions.
class HeldRequestsTest : public testing::Test {
 protected:
  std::shared_ptr<Answer> add(SessionId session, const Wake& wake, Resource resource = Resource::kPlaylist) {
    auto answer = std::make_shared<Answer>();
    held.add(ParkedRequest({.responder = {answer, 0}, .resource = resource, .session = session}), wake);
    return answer;
  }

  sim::World world;
  sim::Host& host = world.add_host("edge");
  std::vector<SessionId> tried;
  HeldRequests held{host, [this](PendingRequest& pending) { tried.push_back(pending.session); }};
  int playlist = 0;
  int other_playlist = 0;
};

TEST_F(HeldRequestsTest, AKeyWakesOnlyItsOwnWithViewersBeforeNewcomers) {
  add(1, {.key = &playlist}, Resource::kMaster);
  add(2, {.key = &playlist});
  add(3, {.key = &other_playlist});
  add(4, {.key = &playlist});
  world.run_for(10s);
  EXPECT_THAT(tried, IsEmpty());
  held.wake(&playlist);
  world.run_for(1ms);
  EXPECT_THAT(tried, ElementsAre(2, 4, 1));
  EXPECT_FALSE(held.has(&playlist));
  EXPECT_TRUE(held.has(&other_playlist));
}

TEST_F(HeldRequestsTest, AMarkWakesThoseForWhomItIsLateEnough) {
  add(1, {.mark = host.now() + 2ms});
  add(2, {.mark = host.now() + 1ms});
  add(3, {.mark = host.now()});
  held.wake_for_mark(host.now() + 1ms);
  held.retry_woken();
  EXPECT_THAT(tried, ElementsAre(3, 2));
}

TEST_F(HeldRequestsTest, EachIsWokenOnceByWhateverComesFirst) {
  add(1, {.deadline = host.now() + 3s});
  add(2, {.key = &playlist, .deadline = host.now() + 1s});
  add(3, {.key = &playlist, .deadline = host.now() + 2s});
  world.run_for(999ms);
  EXPECT_THAT(tried, IsEmpty());
  world.run_for(2ms);
  EXPECT_THAT(tried, ElementsAre(2));
  held.wake(&playlist);
  world.run_for(1998ms);
  EXPECT_THAT(tried, ElementsAre(2, 3));
  world.run_for(2ms);
  EXPECT_THAT(tried, ElementsAre(2, 3, 1));
  EXPECT_EQ(held.size(), 0);
}

TEST_F(HeldRequestsTest, ForgetsThoseWhoseClientsHaveLeft) {
  add(1, {.key = &playlist});
  for (int count = 0; count < 10'000; ++count) add(2, {.key = &playlist})->response.emplace();
  EXPECT_LT(held.size(), 1100);
  world.run_for(1s);
  held.tick(host.now());
  EXPECT_EQ(held.size(), 1);
}

}  // namespace
}  // namespace tidewave::edge
