// End markers of encoders that fail, live on or finish, as three real origins take them.
#include "push/push_fixture.h"

namespace tidewave::push {
namespace {

class HeldMarker : public testing::Test, public PushRig {
 protected:
  HeldMarker() {
    trio.world.on_request = [this](const sim::Host& from, const sim::Host&, const http::Request& request) {
      if (&from == &host && request.target.ends_with(".m3u8")) last_playlist_ = request.body.view();
    };
    broadcast(0, 2);
    list(1, {"1.ts"}, "#EXT-X-ENDLIST\n");
  }

  // As when a contribution feed hangs up, and the next encoder only listens.
  void fail_and_restart() {
    receiver->finish(Exit::kFailed);
    start_encoder();
  }
  void expect_end_after_ten_minutes() {
    wait(10min - 1s);
    EXPECT_FALSE(event().ended);
    wait(5s);
    EXPECT_TRUE(event().ended);
    EXPECT_EQ(loss(), "");
    EXPECT_EQ(listed(), "s0 s1");
  }

  std::string last_playlist_;
};

TEST_F(HeldMarker, OfAnEarlierStartEndsTheEventWhenPushIsStopped) {
  fail_and_restart();
  wait(1min);
  fail_and_restart();
  wait(1min);
  ASSERT_FALSE(event().ended);
  receiver->finish(Exit::kStopped);
  wait(4s);
  EXPECT_TRUE(event().ended);
  EXPECT_FALSE(spool->lacks_end_marker());
  EXPECT_EQ(loss(), "");
}

TEST_F(HeldMarker, OfAnEncoderThatLivesOnEndsTheEventAfterTenMinutes) {
  expect_end_after_ten_minutes();
}

TEST_F(HeldMarker, OfAnEncoderThatFailedEndsTheEventAfterTenMinutes) {
  fail_and_restart();
  expect_end_after_ten_minutes();
}

TEST_F(HeldMarker, IsForgottenOnceTheNextStartListsASegment) {
  fail_and_restart();
  broadcast(0, 1, "t");
  fail_and_restart();
  wait(11min);
  receiver->finish(Exit::kStopped);
  wait(1min);
  EXPECT_FALSE(event().ended);
  EXPECT_TRUE(spool->lacks_end_marker());
}

TEST_F(HeldMarker, IsVouchedForAfterAnExitWithZero) {
  EXPECT_EQ(loss(), "");
  EXPECT_THAT(last_playlist_, testing::EndsWith("#TIDEWAVE-ENCODER-FINISHED\n#EXT-X-ENDLIST\n"));
}

TEST_F(HeldMarker, IsNotVouchedForAfterAFailure) {
  fail_and_restart();
  wait(1s);
  EXPECT_THAT(last_playlist_, testing::EndsWith("1.ts\n#TIDEWAVE-ENCODER-MAY-RETURN\n"));
  EXPECT_EQ(loss(), "");
  EXPECT_THAT(last_playlist_, testing::EndsWith("1.ts\n#EXT-X-ENDLIST\n"));
}

}  // namespace
}  // namespace tidewave::push
