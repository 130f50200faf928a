// As many channels as a cluster takes, all uploading at one instant, while an origin fails.
#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class Burst : public Trio {
 public:
  static constexpr int kRenditions = 6;

  void put(std::size_t at, const std::string& path, std::string body, const std::function<void()>& done) {
    Call call{http::Method::kPut, "/ingest/" + path, bearer_header("ingest"), Bytes(std::move(body))};
    call.timeout = 1min;
    const auto answered = [=, this](const Result<http::Response>& reply) {
      EXPECT_EQ(reply ? reply->status / 100 : 0, 2) << path;
      on_answer();
      done();
    };
    calls_.push_back(client.send({host(at).name(), kIngestPort}, std::move(call), answered));
  }

  // Gives the time until every rendition's segment and playlist have been answered.
  Duration publish_all(std::size_t at) {
    const Duration begun = world.elapsed();
    int left = 0;
    for (int channel = 0; channel < 256; ++channel) {
      for (int rendition = 0; rendition < kRenditions; ++rendition, ++left) {
        const std::string folder = fmt::format("c{}@main.1/{}/", channel, rendition);
        const std::string file = folder + "0.ts";
        put(at, file, file, [=, this, &left] {
          put(at, folder + "index.m3u8", PackagerPlaylist{.next = 1}.text(), [&left] { --left; });
        });
      }
    }
    EXPECT_TRUE(world.run_until([&] { return left == 0; }, 3min));
    return world.elapsed() - begun;
  }

  std::function<void()> on_answer = [] {};

 private:
  std::vector<Handle> calls_;
};

class AtOneInstant : public testing::Test, public Burst {};

TEST_F(AtOneInstant, DistantOriginsKeepUpWhenTheLeaderDies) {
  for (std::size_t from = 0; from < kOrigins; ++from) {
    host(from).disk().sync_time = 5ms;
    for (std::size_t to = 0; to < kOrigins; ++to) world.link(host(from), host(to)).delay = 50ms;
  }
  ASSERT_TRUE(form());
  world.run_for(2s);
  const std::size_t victim = leader();
  ASSERT_LT(victim, kOrigins);
  host(victim).kill();
  const Duration took = publish_all((victim + 1) % kOrigins);
  EXPECT_LT(took, 2s) << "the next segments would queue behind these";
  EXPECT_LT(took / 1ms, 1000);
}

// The work takes 0.9 s with no fault, as it has on real origins.
TEST(AtOneInstantOnBusyOrigins, PublishingTakesUnderASecondWheneverTheLeaderHangs) {
  Duration longest{};
  for (const Duration hangs_at : {0ms, 350ms, 700ms}) {
    Burst run;
    ASSERT_TRUE(run.form());
    run.world.run_for(2s);
    const std::size_t victim = run.leader();
    ASSERT_LT(victim, kOrigins);
    const std::size_t at = (victim + 1) % kOrigins;
    run.on_answer = [&] { run.host(at).compute(290us); };
    run.world.schedule(hangs_at, [&] { run.host(victim).pause(); });
    longest = std::max(longest, run.publish_all(at));
  }
  EXPECT_KNOWN_ISSUE("many-channels-at-once", longest / 1ms, testing::Lt(1000), testing::Lt(1400));
}

}  // namespace
}  // namespace tidewave::origin
