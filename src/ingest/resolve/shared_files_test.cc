// Init segments and keys that change, sent by a packager that loses and delays nothing.
#include <gtest/gtest.h>

#include "base/text.h"
#include "support/encrypted.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

class SharedFiles : public testing::Test, public Rig {
 protected:
  // The bytes of each segment's init segment or key, in order.
  std::string used() const {
    std::vector<std::string> all;
    for (Number number = 0; number < event().tracks[0]->next; ++number) {
      event().tracks[0]->at(number).decoding->for_each_object([&](const timeline::Object& object) {
        all.emplace_back(trim(publisher.contents.at(object.digest)));
      });
    }
    return fmt::format("{}", fmt::join(all, " "));
  }

  bool is_kept(std::string_view bytes) const {
    bool found = false;
    publisher.ledger().for_each_object(
        [&](const timeline::Object& object) { found |= object.digest == Digest::of(bytes); });
    return found;
  }

  void put_key(std::string_view name, OriginIndex origin = 0) {
    put(fmt::format("{}.key", name), key_in_force = fmt::format("{:16}", name), origin);
  }

  // Segment `number` is the first under the key in force.
  Encoder encrypted(int number, const std::string& run = "") {
    const std::string tag = fmt::format("#EXT-X-KEY:METHOD=AES-128,URI=\"{}.key\"", trim(key_in_force));
    key_tags[number] = key_tags[number + 1] = tag;
    return {.rig = this, .tags = key_tags, .bytes_of = [this, run](int each) {
              return sealed(fmt::format("{:180}{:8}", run, each), key_in_force);
            }};
  }

  std::string key_in_force;
  std::map<int, std::string> key_tags;
  const Encoder mp4{.rig = this, .head = "#EXT-X-MAP:URI=\"init.mp4\"\n"};
};

TEST_F(SharedFiles, AKeyMayChangeAndChangeBack) {
  int number = 0;
  for (const char* key : {"a", "b", "a", "c", "b"}) {
    put_key(key);
    EXPECT_TRUE(broadcast({encrypted(number)}, number, number + 2));
    number += 2;
  }
  EXPECT_EQ(used(), "a a b b a a c c b b");
}

TEST_F(SharedFiles, AKeyMayChangeAndChangeBackInThreeCopies) {
  int number = 0;
  for (const char* key : {"a", "b", "a", "c", "b"}) {
    for (const OriginIndex origin : kEveryOrigin) put_key(key, origin);
    EXPECT_TRUE(broadcast({encrypted(number).at(number % 3), encrypted(number).at((number + 1) % 3)}, number,
                          number + 1));
    ++number;
  }
  EXPECT_EQ(used(), "a b a c b");
}

TEST_F(SharedFiles, ARestartMayGoThroughTheSameKeys) {
  for (const char* run : {"first", "second"}) {
    ++start_number;
    int number = 0;
    for (const char* key : {"a", "b", "c"}) {
      put_key(key);
      EXPECT_TRUE(broadcast({encrypted(number, run)}, number, number + 1));
      ++number;
    }
  }
  EXPECT_EQ(used(), "a b c a b c");
}

TEST_F(SharedFiles, AKeyMayComeBetweenItsSegmentAndThePlaylist) {
  int number = 0;
  for (const char* key : {"a", "b", "c"}) {
    wait(2s);
    key_in_force = fmt::format("{:16}", key);
    encrypted(number).upload(number);
    put_key(key);
    EXPECT_EQ(encrypted(number).list(number), 200);
    ++number;
  }
  EXPECT_EQ(used(), "a b c");
}

TEST_F(SharedFiles, ARestartMayComeAtOnceToAnotherOriginWithItsPlaylistFirst) {
  put("init.mp4", "x");
  broadcast({mp4}, 0, 5);
  wait(500ms);
  ++start_number;
  const Encoder moved = mp4.holding("b").at(1);
  put("init.mp4", "x", 1);
  moved.list(0);
  moved.upload(0);
  moved.list(0);
  EXPECT_EQ(moved.push(1), 200);
  EXPECT_TRUE(broadcast({moved}, 2, 3));
  EXPECT_EQ(listed(0), "v0 v1 v2 v3 v4 | b0 b1 b2");
  EXPECT_EQ(metrics.total("tidewave_origin_uploads_refused_total"), 0);
  EXPECT_EQ(used(), "x x x x x x x x");
}

TEST_F(SharedFiles, ARunMayGoBackToTheInitSegmentOfTheRunBeforeAShortOne) {
  for (const auto& [run, init, count] : {std::tuple{"a", "x", 5}, {"b", "y", 1}, {"c", "x", 2}}) {
    ++start_number;
    put("init.mp4", init);
    EXPECT_TRUE(broadcast({mp4.holding(run)}, 0, count));
  }
  EXPECT_EQ(used(), "x x x x x y x x");
}

TEST_F(SharedFiles, ARunMayGoBackToTheInitSegmentOfTheRunBeforeOneThatMadeNothing) {
  ++start_number;
  put("init.mp4", "x");
  broadcast({mp4}, 0, 5);
  ++start_number;
  put("init.mp4", "y");
  wait(2s);
  ++start_number;
  put("init.mp4", "x");
  EXPECT_TRUE(broadcast({mp4.holding("c")}, 0, 2));
  EXPECT_EQ(used(), "x x x x x x x");
}

TEST_F(SharedFiles, AnInitSegmentThatWasReplacedIsKeptWhileItCanStillBeListed) {
  put("init.mp4", "x");
  wait(1s);
  mp4.upload(0);
  wait(2s);
  put("init.mp4", "y", 0, "@main.2");
  wait(2min);
  EXPECT_TRUE(is_kept("x"));
  next_age = 2min + 2s;
  mp4.list(0);
  EXPECT_EQ(used(), "x");
}

}  // namespace
}  // namespace tidewave::ingest
