// What origin 0 deletes while it cannot read a page of the archive.
#include <gtest/gtest.h>

#include "origin/consensus/messages.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

struct ShedsReads : http::Handler {
  void handle(const http::Request& request, http::Responder responder) override {
    const bool is_read = request.path() == kObjectBatchPath ||
                         (request.method == http::Method::kGet && request.path().starts_with(kCopyPath));
    is_read ? responder.send(http::text_response(503, "not now")) : next->handle(request, responder);
  }
  http::Handler* next = nullptr;
};

class UnreadPage : public testing::Test, public Trio {
 protected:
  void SetUp() override {
    settings.ingest.defaults = {.live_window = 6s, .retention = 24h};
    settings.sealing = {.margin = 0s, .slots = 4};
    settings.ingest.channels["brief"] = {.live_window = 6s, .rewind_window = 0s, .retention = 10s};
    ASSERT_TRUE(form());
    ASSERT_LT(keep_publishing(0, 50s, 2s), 1h);
    const auto pages = origin(0).state().channel("match")->newest().pages();
    ASSERT_FALSE(pages.empty());
    page_ = "objects/" + pages.front().object.digest.hex();
  }

  void restart_without_page(std::size_t at) {
    host(at).kill();
    sim::MemoryDisk::Image files = host(at).disk().image();
    files.erase(page_);
    host(at).disk().restore(files);
    start(at);
  }

  void shed_reads() {
    for (const std::size_t at : {1, 2}) {
      ports_[at].next = &origin(at).peer_handler();
      host(at).serve(kPeerPort, ports_[at]);
    }
  }

  bool has(const std::string& file) { return host(0).disk().image().contains(file); }

 private:
  std::string page_;
  std::array<ShedsReads, kOrigins> ports_;
};

TEST_F(UnreadPage, KeepsItsSegmentsWhileFetchesFail) {
  shed_reads();
  restart_without_page(0);
  world.run_for(11min);
  EXPECT_TRUE(has(file_of(0)));
}

TEST_F(UnreadPage, KeepsItsSegmentsWhileThePeersCannotReadTheirDisks) {
  host(1).disk().unreadable = host(2).disk().unreadable = true;
  restart_without_page(0);
  world.run_for(11min);
  EXPECT_TRUE(has(file_of(0)));
}

TEST_F(UnreadPage, KeepsNothingOnceNoOriginHasIt) {
  for (std::size_t at = 0; at < kOrigins; ++at) restart_without_page(at);
  world.run_for(11min);
  EXPECT_FALSE(has(file_of(0)));
}

TEST_F(UnreadPage, DoesNotKeepWhatCameLater) {
  shed_reads();
  restart_without_page(0);
  world.run_for(10s);
  const auto put = [&](const std::string& file, const std::string& body) {
    return call(0, kIngestPort, "ingest",
                {http::Method::kPut, "/ingest/brief@main.1/" + file, "", Bytes(body)});
  };
  ASSERT_EQ(put("0.ts", "brief").status, 200);
  ASSERT_EQ(put("v.m3u8", PackagerPlaylist{.next = 1}.text() + "#EXT-X-ENDLIST\n").status / 100, 2);
  world.run_for(3min);
  EXPECT_FALSE(has("objects/" + Digest::of("brief").hex()));
}

}  // namespace
}  // namespace tidewave::origin
