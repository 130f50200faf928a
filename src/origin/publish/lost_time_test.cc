// What an origin does with uploads that it holds up, or gets again.
#include <gtest/gtest.h>

#include "origin/consensus/messages.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class HeldUp : public testing::Test, public Trio {
 protected:
  // A segment and then its playlist. `status` gets the playlist's.
  void begin_publishing(std::size_t at, const std::string& rendition, int number, int& status) {
    const auto put = [=, this](const std::string& file, const std::string& body, Transport::Done done) {
      const Call call{http::Method::kPut, fmt::format("/ingest/match@main.1/{}/{}", rendition, file),
                      bearer_header("ingest"), Bytes(body), 1min};
      calls_.push_back(client.send({host(at).name(), kIngestPort}, call, std::move(done)));
    };
    put(fmt::format("{}.ts", number), fmt::format("{} {}", rendition, number), [=, &status](const auto&) {
      put("index.m3u8", PackagerPlaylist{.next = number + 1}.text(),
          [&status](const Result<http::Response>& reply) { status = reply.value().status; });
    });
  }

  void SetUp() override {
    ASSERT_TRUE(form());
    const Bytes master(
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=100\nlow/index.m3u8\n"
        "#EXT-X-STREAM-INF:BANDWIDTH=200\nhigh/index.m3u8\n");
    call(0, kIngestPort, "ingest", {http::Method::kPut, "/ingest/match@main.1/master.m3u8", "", master});
    begin_publishing(0, "low", 0, low_);
    begin_publishing(0, "high", 0, high_);
    world.run_for(2s);
  }

  int low_ = 0;
  int high_ = 0;

 private:
  std::vector<Handle> calls_;
};

// Takes no copy from one peer while it is shut.
struct ShutToCopies : http::Handler {
  void handle(const http::Request& request, http::Responder responder) override {
    if (request.method == http::Method::kPut && request.caller->name == shut_to)
      return responder.send(http::text_response(503, "not now"));
    next->handle(request, responder);
  }
  http::Handler* next = nullptr;
  std::string shut_to;
};

TEST_F(HeldUp, ASegmentThatWaitedInAFollowerIsNotLateButOneThatNeverCameIs) {
  const std::size_t lead = leader();
  const std::size_t slow = (lead + 1) % kOrigins;
  std::array<ShutToCopies, kOrigins> ports;
  for (std::size_t at = 0; at < kOrigins; ++at) {
    ports[at].next = &origin(at).peer_handler();
    ports[at].shut_to = host(slow).name();
    host(at).serve(kPeerPort, ports[at]);
  }
  int number = 1;
  const auto publish_low_for = [&](Duration span) {
    for (; span > 0s; span -= 2s) {
      begin_publishing(lead, "low", number++, low_);
      world.run_for(2s);
    }
  };
  const auto high_slot = [&](timeline::Number wanted) {
    for (const auto& track : origin(lead).state().channel("match")->newest().tracks) {
      if (track->at(0).object.digest == Digest::of("high 0") && track->has(wanted))
        return std::optional(track->at(wanted).object.digest);
    }
    return std::optional<Digest>();
  };
  begin_publishing(slow, "high", 1, high_);
  publish_low_for(8s);
  for (ShutToCopies& port : ports) port.shut_to.clear();
  publish_low_for(2s);
  EXPECT_EQ(high_slot(1), Digest::of("high 1"));
  publish_low_for(4s);
  EXPECT_TRUE(high_slot(2)) << "the rendition's viewers would stall";
}

TEST_F(HeldUp, APlaylistThatWaitedBehindAPostponedDeadlineIsNotRefused) {
  std::array<ShutToCopies, kOrigins> ports;
  for (std::size_t at = 0; at < kOrigins; ++at) {
    ports[at].next = &origin(at).peer_handler();
    host(at).serve(kPeerPort, ports[at]);
  }
  // Segment 1 of "high" never comes.
  begin_publishing(0, "low", 1, low_);
  begin_publishing(0, "high", 2, high_);
  world.run_for(100ms);
  for (ShutToCopies& port : ports) port.shut_to = host(0).name();
  const Call put{http::Method::kPut, "/ingest/match@main.1/low/2.ts", bearer_header("ingest"),
                 Bytes("low 2")};
  const Handle held_up = client.send({host(0).name(), kIngestPort}, put, [](const auto&) {});
  high_ = 0;
  world.run_for(2300ms);
  for (ShutToCopies& port : ports) port.shut_to.clear();
  world.run_for(8s);
  EXPECT_EQ(high_ / 100, 2);
}

TEST_F(HeldUp, ARetryAtAnotherOriginSendsNoBytesAgain) {
  ASSERT_EQ(upload(0, "again.ts", "the bytes").status, 200);
  std::size_t copied = 0;
  world.on_request = [&](const sim::Host&, const sim::Host&, const http::Request& request) {
    if (request.path().starts_with(kCopyPath)) copied += request.body.size();
  };
  for (const Duration later : {1s, 20s}) {
    world.run_for(later);
    EXPECT_EQ(upload(1, "again.ts", "the bytes").status, 200);
  }
  world.on_request = {};
  EXPECT_EQ(copied, 0);
}

TEST_F(HeldUp, AChecksumAloneCountsAsACopyOnlyWhereAGoodOneIsStored) {
  const std::string name = Digest::of("low 0").hex();
  const auto put = [&](const std::string& list, const char* body) {
    return call_as(Role::kOrigin, 1, {http::Method::kPut, std::string(kCopyPath) + list, "", Bytes(body)});
  };
  EXPECT_EQ(put(name + "-0," + Digest::of("new").hex() + "-3," + Digest::of("none").hex(), "new").body.view(),
            "++?");
  EXPECT_EQ(put(name + "-4," + name, "new").status, 400);
  EXPECT_NE(put(Digest::of("right").hex(), "wrong").status, 200);
  world.run_for(20s);
  host(1).disk().corrupt("objects/" + name);
  EXPECT_EQ(put(name, "").body.view(), "?");
}

}  // namespace
}  // namespace tidewave::origin
