// Playlists that go beside their segments, to origins that are far apart.
#include "push/push_fixture.h"

namespace tidewave::push {
namespace {

class EarlyPlaylist : public testing::Test, public PushRig {
 protected:
  static constexpr Duration kCrossing = 35ms;

  EarlyPlaylist() {
    for (std::size_t from = 0; from < origin::kOrigins; ++from) {
      for (std::size_t to = 0; to < origin::kOrigins; ++to)
        trio.world.link(trio.host(from), trio.host(to)).delay = kCrossing;
    }
    wait(3s);
    broadcast(0, 6);
    wait(1s);
  }

  bool is_published(timeline::Number number) {
    return event(0).frontier() > number || event(1).frontier() > number || event(2).frontier() > number;
  }
  // As push sends it, to one origin.
  Handle send(std::string_view path, std::string body, std::string_view headers, int& status) {
    return host.send({trio.host(0).name(), origin::Trio::kIngestPort},
                     {http::Method::kPut, fmt::format("/ingest/side@main.1/{}", path),
                      fmt::format("Tidewave-Run: unique\r\n{}", headers), Bytes(std::move(body))},
                     [&status](const Result<http::Response>& reply) { status = reply ? reply->status : -1; });
  }
  Handle send_playlist(int& status) {
    return send("v.m3u8", PackagerPlaylist{.first = 0, .next = 1}.text(),
                "Tidewave-After: /ingest/side@main.1/0.ts\r\n", status);
  }
};

// One for the news of a second copy, and one for the entry.
TEST_F(EarlyPlaylist, IsPublishedWithItsSegmentInTwoCrossings) {
  for (int number = 6; number < 12; ++number) {
    broadcast(number, number + 1);
    EXPECT_TRUE(trio.world.run_until([&] { return is_published(number); }, 2 * kCrossing + 10ms)) << number;
  }
  EXPECT_EQ(loss(), "");
  EXPECT_THAT(reports, testing::IsEmpty());
}

TEST_F(EarlyPlaylist, WaitsForASegmentThatItHasOvertaken) {
  int playlist = 0;
  int segment = 0;
  const Handle first = send_playlist(playlist);
  wait(500ms);
  EXPECT_EQ(playlist, 0);
  const Handle second = send("0.ts", "bytes", "", segment);
  wait(4s);
  EXPECT_EQ(segment, 200);
  EXPECT_EQ(playlist, 200);
}

TEST_F(EarlyPlaylist, HasNoEffectIfItsSegmentDoesNotCome) {
  int playlist = 0;
  const Handle call = send_playlist(playlist);
  wait(2s);
  EXPECT_EQ(playlist, 425);
  int segment = 0;
  const Handle late = send("0.ts", "bytes", "", segment);
  wait(10s);
  EXPECT_EQ(segment, 200);
  EXPECT_EQ(trio.origin(0).state().channel("side"), nullptr);
}

TEST_F(EarlyPlaylist, NothingIsLostWhereverALinkFails) {
  int number = 6;
  for (Duration delay{}; delay < 5 * kCrossing; delay += 20ms, number += 4) {
    broadcast(number, number + 1);
    wait(delay);
    for (std::size_t at = 0; at < origin::kOrigins; ++at) cut_off(at);
    broadcast(number + 1, number + 2);
    for (std::size_t at = 0; at < origin::kOrigins; ++at)
      trio.world.link(host, trio.host(at)).cut = trio.world.link(trio.host(at), host).cut = false;
    wait(16s);
    broadcast(number + 2, number + 4);
  }
  EXPECT_EQ(loss(), "");
  std::string all = "s0";
  for (int each = 1; each < number; ++each) all += fmt::format(" s{}", each);
  EXPECT_EQ(listed(), all);
}

}  // namespace
}  // namespace tidewave::push
