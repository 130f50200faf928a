// A cluster takes only as many channels as it keeps its deadlines for.
#include <gmock/gmock.h>

#include "ingest/limits.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

class ManyChannels : public testing::Test, public Rig {
 protected:
  ManyChannels() { publisher.decides_twice = false; }

  Encoder v{.rig = this, .label = "@main.1"};

  http::Response upload_to(int nth, std::string_view path = "0.ts") {
    channel = fmt::format("side-{}", nth);
    return await(start_put(path, channel, 0, v.label));
  }
};

TEST_F(ManyChannels, OneMoreThanTheDeadlinesHoldForIsRefusedWithTheCause) {
  for (int nth = 0; nth < 256; ++nth) ASSERT_EQ(upload_to(nth).status / 100, 2);
  const http::Response refusal = upload_to(256);
  EXPECT_EQ(refusal.status, 403);
  EXPECT_THAT(refusal.body.view(), testing::HasSubstr("at most 256 channels"));
  EXPECT_EQ(upload_to(255, "1.ts").status / 100, 2);
}

TEST_F(ManyChannels, AClusterThatHasMoreKeepsThemAll) {
  for (int nth = 0; nth < 5; ++nth) ASSERT_EQ(upload_to(nth).status / 100, 2);
  settings.max_channels = 3;
  reconfigure();
  for (int nth = 0; nth < 5; ++nth) {
    channel = fmt::format("side-{}", nth);
    EXPECT_EQ(v.push(0), 200);
  }
  EXPECT_EQ(upload_to(5).status, 403);
}

TEST_F(ManyChannels, AnOrderForAChannelThatNobodySendsToTakesNoPlace) {
  settings.max_channels = 1;
  reconfigure();
  EXPECT_FALSE(command({"end", {{"channel", "typo"}}}));
  EXPECT_FALSE(command({"switch", {{"channel", "other"}, {"source", "backup"}}}));
  EXPECT_TRUE(command({"allow", {{"channel", "third"}}}));
  EXPECT_EQ(upload_to(0).status / 100, 2);
  EXPECT_EQ(upload_to(1).status, 403);
}

TEST_F(ManyChannels, AnOrderGivesItsChannelNoPlaceEither) {
  settings.max_channels = 1;
  reconfigure();
  EXPECT_FALSE(command({"end", {{"channel", "side-1"}}}));
  EXPECT_EQ(upload_to(0).status / 100, 2);
  EXPECT_EQ(upload_to(1).status, 403);
}

TEST_F(ManyChannels, AFileOfAnUnnamedRunTakesAPlace) {
  settings.max_channels = 1;
  reconfigure();
  EXPECT_EQ(put("0.ts", "bytes"), 200);
  EXPECT_EQ(upload_to(1).status, 403);
}

TEST_F(ManyChannels, OneThatIsAllowedAgainNeedsAFreePlace) {
  settings.max_channels = 1;
  reconfigure();
  ASSERT_EQ(upload_to(0).status / 100, 2);
  ASSERT_TRUE(command({"take-down", {{"channel", "side-0"}}}));
  ASSERT_EQ(upload_to(1).status / 100, 2);
  ASSERT_TRUE(command({"allow", {{"channel", "side-0"}}}));
  EXPECT_EQ(upload_to(0, "1.ts").status, 403);
  EXPECT_EQ(upload_to(0, "2.ts").status, 403);
  EXPECT_EQ(upload_to(1, "1.ts").status / 100, 2);
  ASSERT_TRUE(command({"take-down", {{"channel", "side-1"}}}));
  EXPECT_EQ(upload_to(0, "3.ts").status / 100, 2);
  EXPECT_EQ(upload_to(2).status, 403);
  EXPECT_EQ(upload_to(0, "4.ts").status / 100, 2);
}

TEST_F(ManyChannels, OneThatIsAllowedAgainHoldsNoPlaceUntilItIsSentTo) {
  settings.max_channels = 1;
  reconfigure();
  ASSERT_EQ(upload_to(0).status / 100, 2);
  ASSERT_TRUE(command({"take-down", {{"channel", "side-0"}}}));
  ASSERT_TRUE(command({"allow", {{"channel", "side-0"}}}));
  EXPECT_EQ(upload_to(1).status / 100, 2);
}

TEST_F(ManyChannels, OneThatWasNeverTakenDownKeepsItsPlaceWhenAllowed) {
  settings.max_channels = 1;
  reconfigure();
  ASSERT_EQ(upload_to(0).status / 100, 2);
  ASSERT_TRUE(command({"allow", {{"channel", "side-0"}}}));
  EXPECT_EQ(upload_to(1).status, 403);
  EXPECT_EQ(upload_to(0, "1.ts").status / 100, 2);
}

TEST_F(ManyChannels, OneThatWasEndedLongAgoNeedsAFreePlace) {
  settings.max_channels = 1;
  reconfigure();
  channel = "side-0";
  ASSERT_EQ(v.push(0), 200);
  ASSERT_TRUE(command({"end", {{"channel", "side-0"}}}));
  wait(kChannelMemory + 1s);
  ASSERT_EQ(upload_to(1).status / 100, 2);
  v.label = "@main.2";
  EXPECT_EQ(upload_to(0).status, 403);
  ASSERT_TRUE(command({"allow", {{"channel", "side-0"}}}));
  EXPECT_EQ(upload_to(0).status, 403);
}

TEST(ManyChannelsInOneRecord, DoNotPassTheLimit) {
  std::vector<IngestRequest> facts;
  facts.reserve(5);
  for (int nth = 0; nth < 5; ++nth)
    facts.push_back(
        {.channel = fmt::format("side-{}", nth), .what = Uploaded{"0.ts"}, .sender = {.max_channels = 3}});
  const Decision decision = decide(Ledger(), facts, 1s, {}, {});
  EXPECT_EQ(std::ranges::count(decision.verdicts, IngestResult::Kind::kOverLimit, &IngestResult::kind), 2);
}

}  // namespace
}  // namespace tidewave::ingest
