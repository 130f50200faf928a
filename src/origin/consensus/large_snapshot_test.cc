// An origin catches up, however large the journal that it must copy.
#include <gmock/gmock.h>

#include "origin/consensus/snapshot_fetch.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

constexpr std::string_view kInstalled = "tidewave_origin_snapshots_installed_total";

class LargeJournal : public testing::Test, public Trio {
 protected:
  void SetUp() override {
    settings.log_history.bytes = 1 << 10;
    ASSERT_TRUE(form());
    const std::string marker = fmt::format("#EXT-X-CUE-OUT-CONT:SCTE35={}\n", std::string(4000, 'a'));
    const PackagerPlaylist playlist{.next = 60, .tags = [&](int) { return marker + marker; }};
    for (int nth = 0; nth < 12; ++nth) {
      const std::string target = fmt::format("/ingest/side-{}@main.1/video.m3u8", nth);
      ASSERT_EQ(
          call(0, kIngestPort, "ingest", {http::Method::kPut, target, "", Bytes(playlist.text())}).status,
          202);
    }
    ASSERT_LT(keep_publishing(0, 1s), 1s);
    host(2).kill();
    host(2).disk().restore({});
  }
};

// Reading and storing it keeps a real origin from its loop.
TEST_F(LargeJournal, OneCopyIsEnoughThoughItSilencesTheOrigin) {
  start(2);
  double installed = 0;
  for (int step = 0; step < 10; ++step) {
    if (!world.run_until([&] { return metric(2, kInstalled) > installed; }, 500ms)) {
      ASSERT_EQ(publish(0).status, 200);
      continue;
    }
    ++installed;
    host(2).pause();
    ASSERT_LT(keep_publishing(0, 2s), 1s);
    host(2).resume();
  }
  EXPECT_EQ(metric(2, kInstalled), 1);
  EXPECT_TRUE(origin(2).ready());
}

TEST_F(LargeJournal, AnOriginSaysWhyItHasNoCopy) {
  struct Refuser : http::Handler {
    void handle(const http::Request& request, http::Responder responder) override {
      if (request.path() != kSnapshotPath) return next->handle(request, responder);
      responder.send(http::text_response(500, "out of order"));
    }
    http::Handler* next = nullptr;
  };
  std::array<Refuser, 2> refusers;
  for (const std::size_t at : {0, 1}) {
    refusers.at(at).next = &origin(at).peer_handler();
    host(at).serve(kPeerPort, refusers.at(at));
  }
  start(2);
  world.run_for(2s);
  EXPECT_THAT(summary(), testing::ContainsRegex("could not copy a peer's journal: .*out of order"));
  for (const std::size_t at : {0, 1}) host(at).serve(kPeerPort, origin(at).peer_handler());
  world.run_for(2s);
  EXPECT_THAT(summary(), testing::Not(testing::HasSubstr("could not copy")));
}

// Its peers send a journal of 6 GB, the size of 256 channels that are kept for a day. Only the count is real.
class HugeJournal : public testing::Test, Transport, Peers::Listener {
 protected:
  static constexpr std::size_t kSize = 6'000'000'000;

  bool is_copied_within(Duration limit) {
    for (const Duration end = world_.elapsed() + limit; !is_copied_ && world_.elapsed() < end;) {
      fetch_.offered(1);
      world_.run_for(1s);
      send_more();
      fetch_.check_progress();
    }
    return is_copied_;
  }

  std::size_t bytes_per_second = 100'000'000;
  std::size_t hangs_once_at = kSize;

 private:
  Handle send(const Address& /*to*/, Call call, Done done) override {
    if (received_ > 0) hangs_once_at = kSize;
    received_ = 0;
    ends_ = world_.elapsed() + call.timeout;
    call_ = std::move(call);
    done_ = std::move(done);
    return std::make_unique<Pending>();
  }

  void send_more() {
    if (!fetch_.active()) return;
    if (kSize > call_.max_reply_size || world_.elapsed() > ends_) return done_(fail("too long"));
    if (received_ >= kSize) return done_(http::Response{});
    if (received_ < hangs_once_at) call_.on_progress(received_ += bytes_per_second);
  }

  Message compose(std::size_t /*peer*/) override { return {}; }
  void deliver(std::size_t /*peer*/, Message /*message*/) override {}
  void restarted(std::size_t /*peer*/) override {}
  void reconnected(std::size_t /*peer*/) override {}

  sim::World world_;
  sim::Host& host_ = world_.add_host("origin-0");
  Fleet fleet_{.origins = {{"origin-0"}, {"origin-1"}, {"origin-2"}}};
  Peers peers_{host_, *this, fleet_, 0, *this};
  SnapshotFetch fetch_{host_, *this, peers_, [this](std::string_view) { is_copied_ = true; }};
  Call call_;
  Done done_;
  Duration ends_{};
  std::size_t received_ = 0;
  bool is_copied_ = false;
};

TEST_F(HugeJournal, IsCopied) {
  EXPECT_TRUE(is_copied_within(65s));
}

TEST_F(HugeJournal, IsCopiedOverASlowLink) {
  bytes_per_second = 500'000;
  EXPECT_TRUE(is_copied_within(4h));
}

TEST_F(HugeJournal, ASourceThatHangsHalfWayIsSoonLeft) {
  hangs_once_at = kSize / 2;
  EXPECT_TRUE(is_copied_within(100s));
}

}  // namespace
}  // namespace tidewave::origin
