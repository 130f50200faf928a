// Random named runs whose numbers begin again and whose init segments are replaced, while their requests
// change origin or address.
//
// TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose the seeds. TIDEWAVE_TRACE=1 tells each broadcast's story.
#include <gmock/gmock.h>

#include "support/dice.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace tidewave::ingest {
namespace {

enum class Route : std::uint8_t { kOneOrigin, kCopies, kRoaming, kFailingOver };
constexpr std::array<std::string_view, 4> kRouteNames = {"one_origin", "copies", "roaming", "failing_over"};

// Such as "A0:A0 A1:A0 | B0:B0", where each segment is followed by its init segment.
std::string listing(const Rig& rig, timeline::TrackId track = 0) {
  std::vector<std::string> words;
  for (Number at = 0; rig.has_event() && at < rig.event().tracks.at(track)->next; ++at) {
    const timeline::Slot& slot = rig.event().tracks[track]->at(at);
    if (rig.event().breaks_before(track, at)) words.emplace_back("|");
    words.emplace_back("gap");
    if (slot.kind == timeline::Slot::Kind::kGap) continue;
    words.back() = fmt::format("{}:{}", rig.publisher.contents.at(slot.object.digest),
                               rig.publisher.contents.at(slot.decoding->init.value().digest));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

// Each life numbers from 0, with the same names and other bytes. Nothing is lost or late.
class Lives {
 public:
  Lives(std::uint64_t seed, Route way, bool is_pooled)
      : roll_(seed, "lives"), way_(way), addresses_(is_pooled ? roll_.among({2, 3, 8, 40}) : 1) {
    story = fmt::format("{} addresses\n", addresses_);
    for (const char life : std::string_view("ABC").substr(0, 1 + roll_.below(3))) live(life);
    rig.wait(10s);
    for (const auto& [what, reply] : replies_) {
      if (reply->response.status >= 400)
        refusals += fmt::format("{}: {}\n", what, reply->response.body.view());
    }
  }

  Rig rig;
  std::vector<std::string> expected{2};  // By track.
  std::string refusals;
  std::string story;

 private:
  void live(char life) {
    ++rig.start_number;
    if (way_ == Route::kFailingOver) origin_ = roll_.below(3);
    rig.wait(roll_.between(100ms, roll_.percent(70) ? 500ms : 8000ms));
    std::vector<Encoder> encoders;
    for (const std::string name : {"lo", "hi"}) encoders.push_back({.name = name, .window = 5});
    send("master.m3u8",
         "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlo.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhi.m3u8\n");
    const Duration began = rig.world.elapsed();
    for (int number = 0, turn = 0, count = 3 + roll_.below(12); number < count; ++number) {
      if (number >= 3 && roll_.percent(15)) turn = number;
      const auto content = [&](const Encoder& each, int at) {
        return fmt::format("{}{}{}", life, each.name, at);
      };
      for (Encoder& each : encoders) {
        const std::string init = fmt::format("{}{}.mp4", each.name, turn);
        if (turn == number) send(init, content(each, turn) + "i");
        each.tags[number] = fmt::format("{}#EXT-X-MAP:URI=\"{}\"",
                                        turn == number && number > 0 ? "#EXT-X-DISCONTINUITY\n" : "", init);
      }
      rig.wait(began + 2s * (number + 1) - rig.world.elapsed());
      for (std::size_t track = 0; track < encoders.size(); ++track) {
        const Encoder& each = encoders[track];
        send(each.segment_path(number), content(each, number));
        send(each.path(), each.playlist(number));
        std::string& text = expected[track];
        text += text.empty() ? "" : turn == number ? " | " : " ";
        text += fmt::format("{}:{}i", content(each, number), content(each, turn));
      }
    }
  }

  void send(const std::string& path, const std::string& body) {
    if (way_ == Route::kRoaming || (way_ == Route::kFailingOver && roll_.percent(5)))
      origin_ = roll_.below(3);
    for (const OriginIndex origin : kEveryOrigin) {
      if (way_ != Route::kCopies && origin != origin_) continue;
      const int address = roll_.below(addresses_);
      rig.client = IpAddress::from_bytes(fmt::format("{:4}", address));
      const std::string what = fmt::format("{} o{} a{} {} {}", rig.world.elapsed() / 1ms, origin, address,
                                           path, body.starts_with('#') ? "" : body);
      replies_.emplace_back(what, rig.start_put(path, body, origin));
      story += what + '\n';
      rig.wait(roll_.between(1ms, 5ms));
    }
    rig.wait(20ms);
  }

  Dice roll_;
  const Route way_;
  const int addresses_;
  OriginIndex origin_ = 0;
  std::vector<std::pair<std::string, std::shared_ptr<Rig::Reply>>> replies_;
};

class Routes : public testing::TestWithParam<std::tuple<Route, bool>> {};

TEST_P(Routes, ChangeNothingOfWhatANamedRunLists) {
  for (const std::uint64_t seed : seeds(20)) {
    const Lives lives(seed, std::get<0>(GetParam()), std::get<1>(GetParam()));
    if (std::getenv("TIDEWAVE_TRACE") != nullptr) fmt::print("{}", lives.story);
    for (const timeline::TrackId track : {0, 1})
      EXPECT_EQ(listing(lives.rig, track), lives.expected[track]) << "listing of seed " << seed;
    EXPECT_EQ(lives.refusals, "") << "replies of seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(, Routes,
                         testing::Combine(testing::Values(Route::kOneOrigin, Route::kCopies, Route::kRoaming,
                                                          Route::kFailingOver),
                                          testing::Bool()),
                         [](const auto& info) {
                           return fmt::format("{}_{}",
                                              kRouteNames.at(static_cast<int>(std::get<0>(info.param))),
                                              std::get<1>(info.param) ? "pool" : "one_address");
                         });

TEST(Pools, ShowInPlaylistsOfOneSegment) {
  Rig rig;
  Dice roll(1, "addresses");
  Encoder encoder{.window = 1};
  const auto send = [&](const std::string& path, const std::string& body) {
    for (const OriginIndex origin : kEveryOrigin) {
      rig.client = IpAddress::from_bytes(fmt::format("{:4}", roll.below(40)));
      rig.put(path, body, origin, "@main.1");
    }
  };
  std::vector<std::string> expected;
  for (int number = 0; number < 30; ++number) {
    if (number % 10 == 0 && number > 0) {
      encoder.tags[number] = "#EXT-X-DISCONTINUITY";
      expected.emplace_back("|");
    }
    encoder.head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", number / 10);
    if (number % 10 == 0) send(fmt::format("{}.mp4", number / 10), fmt::format("i{}", number / 10));
    rig.wait(2s);
    send(encoder.segment_path(number), std::to_string(number));
    send(encoder.path(), encoder.playlist(number));
    expected.push_back(fmt::format("{}:i{}", number, number / 10));
  }
  EXPECT_EQ(listing(rig), fmt::format("{}", fmt::join(expected, " ")));
}

class NumbersBeginAgain : public testing::Test, public Rig {
 protected:
  Encoder begin(const std::string& life, OriginIndex origin) {
    const std::string label = fmt::format("@main.{}", int{life[0]});
    put("init.mp4", life, origin, label);
    return {.rig = this,
            .content = life,
            .origin = origin,
            .head = "#EXT-X-MAP:URI=\"init.mp4\"\n",
            .label = label};
  }
};

TEST_F(NumbersBeginAgain, AtAnotherOriginAfterAnEndMarker) {
  const Encoder first = begin("A", 0);
  broadcast({first}, 0, 3);
  first.end(2);
  wait(10s);
  EXPECT_TRUE(broadcast({begin("B", 1)}, 0, 3));
  EXPECT_EQ(listing(*this), "B0:B B1:B B2:B");
}

TEST_F(NumbersBeginAgain, AtAnotherOriginAndGoBeyondTheLastLifeBeforeTheyComeBack) {
  broadcast({begin("A", 0)}, 0, 2);
  const Encoder second = begin("B", 1);
  EXPECT_TRUE(broadcast({second}, 0, 5));
  EXPECT_TRUE(broadcast({second.at(0)}, 5, 7));
  EXPECT_EQ(listing(*this), "A0:A A1:A | B0:B B1:B B2:B B3:B B4:B B5:B B6:B");
}

TEST_F(NumbersBeginAgain, AfterALifeWhoseLastSegmentWasNeverListed) {
  const Encoder first = begin("A", 0);
  broadcast({first}, 0, 2);
  first.upload(2);
  const Encoder second = begin("B", 0);
  for (int number = 0; number < 4; ++number) {
    wait(2s);
    second.upload(number);
    EXPECT_EQ(second.at(1).list(number), 200) << number;
  }
  EXPECT_EQ(listing(*this), "A0:A A1:A | B0:B B1:B B2:B B3:B");
}

TEST_F(NumbersBeginAgain, ButAnEncoderThatWasOnlyCutOffIsNotMixedWithTheNext) {
  const Encoder first = begin("A", 0);
  broadcast({first}, 0, 400);
  const Encoder second = begin("B", 1);
  broadcast({second}, 0, 3);
  for (int number = 3; number < 6; ++number) {
    EXPECT_TRUE(broadcast({second}, number, number + 1));
    first.start_push(400 + number);
  }
  broadcast({first}, 406, 410);
  EXPECT_THAT(listed(0), testing::EndsWith("A399 | B0 B1 B2 B3 B4 B5"));
  const timeline::Track& track = *event().tracks[0];
  EXPECT_EQ(track.at(track.next - 1).decoding->init.value_or(timeline::Object{}).digest, Digest::of("B"));
}

TEST_F(NumbersBeginAgain, InCopiesOfWhichOneMissesTheBeginning) {
  for (const int missed : {1, 3, 6}) {
    channel = fmt::format("missed{}", missed);
    broadcast({begin("A", 0), begin("A", 1), begin("A", 2)}, 0, 3);
    const Encoder second = begin("B", 1);
    begin("B", 2);
    std::string expected = "A0:A A1:A A2:A |";
    for (int number = 0; number < 14; ++number) {
      wait(2s);
      for (const OriginIndex origin : kEveryOrigin) {
        if (origin == 0 ? number >= missed : number < 10) second.at(origin).start_push(number);
        wait(10ms);
      }
      expected += fmt::format(" B{}:B", number);
    }
    EXPECT_KNOWN_ISSUE("lone-copy-waits", listing(*this), /*wanted=*/expected,
                       /*today=*/expected.substr(0, expected.rfind(' ')))
        << missed;
    wait(500ms);  // For a second copy.
    EXPECT_EQ(listing(*this), expected) << missed;
  }
}

}  // namespace
}  // namespace tidewave::ingest
