// A packager is started again under a new number, and makes some or all of the same bytes.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

enum class Delivery : std::uint8_t { kOne, kCopies, kRoaming };

// The first parameter is whether playlists have dates.
class SameInput : public testing::TestWithParam<std::tuple<bool, Delivery>>, public Rig {
 protected:
  void send(const std::string& path, const std::string& body) {
    const Delivery routes = std::get<1>(GetParam());
    for (const OriginIndex origin : kEveryOrigin) {
      if (routes == Delivery::kCopies || origin == (routes == Delivery::kOne ? 0 : requests_ % kOrigins))
        replies.push_back(start_put(path, body, origin));
    }
    ++requests_;
    wait(20ms);
  }

  void push(const Encoder& encoder, int number, std::string_view tail = "") {
    send(encoder.segment_path(number), encoder.content + std::to_string(number));
    send(encoder.path(), encoder.playlist(number, tail));
  }

  // One process. Gives its renditions, with their dates.
  std::vector<Encoder> live(std::vector<Encoder> encoders, int count, bool ends = false) {
    ++start_number;
    const Duration began = world.elapsed() + 100ms;
    const Duration length = std::chrono::seconds(encoders.front().seconds);
    for (int number = 0; number < count; ++number) {
      const Duration start = began + number * length;
      wait(start + length - world.elapsed());
      for (Encoder& encoder : encoders) {
        if (std::get<0>(GetParam())) {
          encoder.tags[number] = fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:{:02}:{:06.3f}Z",
                                             start / 1min, to_seconds(start % 1min));
        }
        push(encoder, number, ends && number + 1 == count ? "#EXT-X-ENDLIST\n" : "");
      }
    }
    return encoders;
  }

  void expect_all_200() {
    wait(4s);
    for (const auto& reply : replies) EXPECT_EQ(reply->response.status, 200) << reply->response.body.view();
  }

  const Encoder v{.rig = this, .window = 5};
  std::vector<std::shared_ptr<Reply>> replies;

 private:
  int requests_ = 0;
};

TEST_P(SameInput, EachLifeIsListedWholeBehindADiscontinuity) {
  for (const int count : {7, 4, 5}) live({v}, count);
  expect_all_200();
  EXPECT_EQ(listed(0), "v0 v1 v2 v3 v4 v5 v6 | v0 v1 v2 v3 | v0 v1 v2 v3 v4");
}

TEST_P(SameInput, AnEndIsDropped) {
  live({v}, 4, true);
  live({v}, 5);
  expect_all_200();
  EXPECT_FALSE(event().ended);
  EXPECT_EQ(listed(0), "v0 v1 v2 v3 | v0 v1 v2 v3 v4");
}

TEST_P(SameInput, SoundThatIsTheSameAgainRestartsWithThePictures) {
  for (const int seconds : {2, 6}) {
    channel = fmt::format("of{}", seconds);
    const Encoder sound{.rig = this, .name = "a", .window = 5, .seconds = seconds};
    const Encoder pictures{.rig = this, .window = 5, .seconds = seconds};
    send("master.m3u8",
         "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
         "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n");
    live({sound, pictures}, 4);
    live({sound, pictures.holding("w")}, 4);
    wait(4s);
    EXPECT_EQ(listed(0), "a0 a1 a2 a3 | a0 a1 a2 a3");
    EXPECT_EQ(listed(1), "v0 v1 v2 v3 | w0 w1 w2 w3");
  }
}

TEST_P(SameInput, RequestsThatAreSentOnceMoreAddNothing) {
  const Encoder dated = live({v}, 5).front();
  for (int retry = 0; retry < 3; ++retry) {
    wait(3s);
    push(dated, 0);
  }
  for (int number = 0; number < 5; ++number) push(dated, number);
  wait(3s);
  for (int number = 2; number < 7; ++number) {
    wait(2s);
    push(dated, number);
  }
  wait(4s);
  // A retry at another origin looks like a copy, which gets no 200 for another's upload.
  for (const auto& reply : replies) EXPECT_EQ(reply->response.status / 100, 2);
  EXPECT_EQ(listed(0), "v0 v1 v2 v3 v4 v5 v6");
}

INSTANTIATE_TEST_SUITE_P(, SameInput,
                         testing::Combine(testing::Bool(), testing::Values(Delivery::kOne, Delivery::kCopies,
                                                                           Delivery::kRoaming)));

// These are the requests of a packager that sends everything once more.
TEST(SameInputWithNoDates, MayRunFasterThanRealTime) {
  Rig rig;
  const Encoder v{.rig = &rig, .label = "@main.1"};
  for (int life = 0; life < 2; ++life) {
    rig.wait(2s);
    for (int number = 0; number < 3; ++number) v.push(number);
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", rig.listed(0), /*wanted=*/"v0 v1 v2 | v0 v1 v2", /*today=*/"v0 v1 v2");
}

TEST(SameInputInOneCopy, IsNoRestartWhileAnotherCopyGoesOn) {
  Rig rig;
  const Encoder v{.rig = &rig, .label = "@main.1"};
  broadcast({v, v.at(1)}, 0, 4);
  for (int number = 0; number < 4; ++number) {
    rig.wait(2s);
    v.at(1).start_push(number);
    rig.wait(30ms);
    v.push(4 + number);
  }
  EXPECT_EQ(rig.listed(0), "v0 v1 v2 v3 v4 v5 v6 v7");
}

}  // namespace
}  // namespace tidewave::ingest
