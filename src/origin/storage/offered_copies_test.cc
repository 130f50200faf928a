// Uploads whose sender says that it sends them to all origins, truly or not.
#include <gtest/gtest.h>

#include "ingest/paths.h"
#include "origin/storage/arrivals.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class OfferedCopies : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(trio.form()); }

  // The reply finds two synced copies.
  void send(std::size_t at, Duration after = 0s, const std::string& name = "0.ts") {
    trio.world.schedule(after, [=, this] {
      const Call put{http::Method::kPut, "/ingest/match@main.1/" + name,
                     fmt::format("{}{}: all\r\n", bearer_header("ingest"), ingest::kSentToHeader),
                     Bytes(content)};
      calls.push_back(trio.client.send({trio.host(at).name(), Trio::kIngestPort}, put,
                                       [this](const Result<http::Response>& reply) {
                                         EXPECT_TRUE(http::body_of(reply));
                                         EXPECT_GE(synced_copies(), 2);
                                         answered = std::min(answered, trio.world.elapsed() - began);
                                       }));
    });
  }
  void play() {
    began = trio.world.elapsed();
    trio.world.run_for(2s);
  }
  int synced_copies() {
    int copies = 0;
    for (std::size_t at = 0; at < kOrigins; ++at) copies += trio.host(at).disk().has_synced(content) ? 1 : 0;
    return copies;
  }
  double copies_sent() {
    double bytes = 0;
    for (std::size_t at = 0; at < kOrigins; ++at)
      bytes += trio.metric(at, "tidewave_origin_copy_bytes_sent_total");
    return bytes / static_cast<double>(content.size());
  }

  Trio trio;
  const std::string content = std::string(1000, 'v');
  std::vector<Handle> calls;
  Duration began{};
  Duration answered = Duration::max();
};

TEST_F(OfferedCopies, NoBytesPassBetweenOriginsThatEachGetTheUpload) {
  for (const int at : {0, 1, 2}) send(at, at * 50ms);
  play();
  EXPECT_EQ(copies_sent(), 0);
  EXPECT_EQ(synced_copies(), 3);
  EXPECT_LT(answered, 100ms);
}

TEST_F(OfferedCopies, AFalseHeaderCostsOneWait) {
  send(0);
  play();
  EXPECT_EQ(copies_sent(), 2);
  EXPECT_EQ(synced_copies(), 3);
  EXPECT_LT(answered, Arrivals::kLongestWait + 50ms);
}

TEST_F(OfferedCopies, ACopyThatNeverComesDelaysNothingAndIsMadeUp) {
  send(0);
  send(1);
  play();
  EXPECT_EQ(synced_copies(), 3);
  EXPECT_LT(answered, 50ms);
}

TEST_F(OfferedCopies, AnOriginThatIsLateGetsNoBytes) {
  send(0);
  send(1);
  send(2, 3 * Arrivals::kLongestWait);
  play();
  EXPECT_EQ(copies_sent(), 0);
  EXPECT_EQ(synced_copies(), 3);
}

TEST_F(OfferedCopies, AnOriginThatIsLeftOutGetsTheBytesOnce) {
  send(0);
  send(1);
  trio.world.run_for(900ms);
  EXPECT_EQ(copies_sent(), 1);
  EXPECT_EQ(synced_copies(), 3);
}

TEST_F(OfferedCopies, AFalseHeaderDoesNotPutOffTheCopyOfAFartherOrigin) {
  trio.world.link(trio.host(0), trio.host(1)).delay = 30ms;
  send(0);
  trio.world.run_for(400ms);
  EXPECT_EQ(synced_copies(), 3);
}

TEST_F(OfferedCopies, AFalseHeaderWithAnOriginDownStillGivesTwoCopies) {
  trio.host((trio.leader() + 1) % kOrigins).kill();
  send(trio.leader());
  play();
  EXPECT_LT(answered, Arrivals::kLongestWait + 50ms);
}

TEST_F(OfferedCopies, ABodyThatWaitsForItsTurnIsTakenFromThere) {
  Arrivals arrivals(trio.client);
  const VerifiedBody body = VerifiedBody::at_ingest(Bytes(content));
  std::vector<bool> found;
  const auto ask = [&] {
    arrivals.await(body.digest(), [&](const auto& given) { found.push_back(given.has_value()); });
  };
  Handle waiting = arrivals.add(body);
  ask();
  waiting.reset();
  ask();
  play();
  EXPECT_EQ(found, (std::vector{true, false}));
}

}  // namespace
}  // namespace tidewave::origin
