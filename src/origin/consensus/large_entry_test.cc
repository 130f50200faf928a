// Entries and facts that take longer to cross a link than contact between the origins may lapse.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "ingest/ledger/decide.h"
#include "origin/consensus/messages.h"
#include "origin/storage/journal_format.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

constexpr std::size_t kLargestHeartbeat = 256 << 10;

class LargeEntries : public testing::Test, public Trio {
 protected:
  void SetUp() override {
    ASSERT_TRUE(form());
    ASSERT_LT(keep_publishing(0, 1s), 1s);
    world.run_for(2s);
    world.on_request = [this](const sim::Host&, const sim::Host&, const http::Request& request) {
      if (request.path() == kMessagePath)
        largest_heartbeat = std::max(largest_heartbeat, request.body.size());
    };
  }

  void narrow_links(double bytes_per_second) {
    for (std::size_t from = 0; from < kOrigins; ++from) {
      for (const std::size_t step : {1, 2})
        world.link(host(from), host((from + step) % kOrigins)).request_bytes_per_second = bytes_per_second;
    }
  }

  // Lists `segments` that are still to come, each with 8 KB of ad markers.
  static Call heavy_playlist(std::string_view channel, int segments) {
    const std::string marker = fmt::format("#EXT-X-CUE-OUT-CONT:SCTE35={}\n", std::string(4000, 'a'));
    const PackagerPlaylist playlist{.next = segments, .tags = [&](int) { return marker + marker; }};
    return {http::Method::kPut, fmt::format("/ingest/{}@main.1/video.m3u8", channel), "",
            Bytes(playlist.text())};
  }

  // Stops all origins, and leaves an entry of that size accepted on the disks of `holders`.
  void leave_half_accepted(std::size_t size, const std::vector<std::size_t>& holders) {
    const timeline::State state = origin(0).state();
    const std::string next =
        state.next_entry(state.clock(), {}, {{"", timeline::SetCeiling{"pier", 7, true}}});
    const LogEntry entry{{next}, {{.verdict = {.message = std::string(size, 'x')}}}};
    const Ballot ballot{1000, 1};
    const HardState accepted{
        {ballot, ballot, state.position() + 1}, Bytes(codec::encode(entry)), {1000, 1000, 1000}};
    for (std::size_t at = 0; at < kOrigins; ++at) host(at).kill();
    for (const std::size_t at : holders) {
      sim::MemoryDisk::Image image = host(at).disk().image();
      image.at("journal") += encode_update({.hard_state = accepted});
      host(at).disk().restore(image);
    }
  }

  std::size_t largest_heartbeat = 0;
};

// A starting origin drops a batch's entries until it has heard enough of both peers.
class DropsFirstBatches : public http::Handler {
 public:
  explicit DropsFirstBatches(http::Handler& next) : next_(next) {}

  void handle(const http::Request& request, http::Responder responder) override {
    if (request.path() == kLogBatchPath && senders.insert(request.caller->name).second)
      return responder.send(http::Response{});
    next_.handle(request, responder);
  }

  std::set<std::string> senders;

 private:
  http::Handler& next_;
};

TEST_F(LargeEntries, AnOriginThatStartsBehindOneCatchesUpWhileTheOthersPublish) {
  host(2).kill();
  ASSERT_LT(keep_publishing(0, 1s), 2s);
  call(0, kIngestPort, "ingest", heavy_playlist("heavy", 20));
  ASSERT_LT(keep_publishing(0, 1s), 1s);
  start(2);
  DropsFirstBatches handler(origin(2).peer_handler());
  host(2).serve(kPeerPort, handler);
  EXPECT_LT(keep_publishing(0, 3s), 1s);
  EXPECT_EQ(handler.senders.size(), 2);
  EXPECT_TRUE(origin(2).ready()) << summary();
  host(2).kill();
}

TEST_F(LargeEntries, OriginsThatStoppedOnOneOfAnySizeStartAndPublish) {
  narrow_links(4e6);
  leave_half_accepted(12 << 20, {1});
  for (std::size_t at = 0; at < kOrigins; ++at) start(at);
  const auto is_settled = [&] {
    return origin(0).ready() && origin(2).ready() && origin(0).state().ceilings().contains("pier");
  };
  for (int second = 0; second < 20 && !is_settled(); ++second) world.run_for(1s);
  ASSERT_TRUE(is_settled()) << summary();
  world.run_for(10s);
  EXPECT_LT(keep_publishing(0, 2s), 1s);
  EXPECT_TRUE(repaired_within(5s)) << summary();
  EXPECT_LT(largest_heartbeat, kLargestHeartbeat);
}

TEST_F(LargeEntries, NeitherTheyNorLargeFactsMoveTheLeadOrHoldUpAnotherChannel) {
  narrow_links(4e6);
  const std::size_t follower = (leader() + 1) % kOrigins;
  const auto campaigns = [&] {
    double sum = 0;
    for (std::size_t at = 0; at < kOrigins; ++at) sum += metric(at, "tidewave_origin_campaigns_total");
    return sum;
  };
  const double before = campaigns();
  for (int round = 0; round < 3; ++round) {
    Call put = heavy_playlist(fmt::format("side-{}", round), 60);
    put.headers = bearer_header("ingest");
    int status = 0;
    const Handle call = client.send({host(follower).name(), kIngestPort}, put,
                                    [&](const auto& reply) { status = reply ? reply->status : 0; });
    EXPECT_LT(keep_publishing(follower, 4s), 1s);
    EXPECT_EQ(status, 202);
  }
  EXPECT_EQ(campaigns(), before);
  EXPECT_LT(largest_heartbeat, kLargestHeartbeat);
}

TEST_F(LargeEntries, AnOriginThatMissedThemCatchesUp) {
  host(2).kill();
  for (int round = 0; round < 6; ++round)
    ASSERT_EQ(call(0, kIngestPort, "ingest", heavy_playlist(fmt::format("side-{}", round), 60)).status, 202);
  narrow_links(1e6);
  start(2);
  EXPECT_LT(keep_publishing(0, 10s), 1s);
  EXPECT_TRUE(repaired_within(1s)) << summary();
  EXPECT_EQ(metric(2, "tidewave_origin_snapshots_installed_total"), 0);
  EXPECT_LT(largest_heartbeat, kLargestHeartbeat);
}

TEST_F(LargeEntries, ADistantOriginJoinsThoughTheyNeverPause) {
  host(2).kill();
  world.usual_link.delay = 3ms;
  narrow_links(8e6);
  for (const std::size_t other : {0, 1}) world.link(host(other), host(2)).delay = 40ms;
  ASSERT_LT(keep_publishing(0, 1s), 2s);
  for (int round = 0; round < 150; ++round) {
    if (round == 20) start(2);
    ASSERT_EQ(call(0, kIngestPort, "ingest", heavy_playlist(fmt::format("side-{}", round), 10)).status, 202);
  }
  EXPECT_TRUE(origin(2).ready()) << origin(2).ready().error().message;
}

}  // namespace
}  // namespace tidewave::origin
