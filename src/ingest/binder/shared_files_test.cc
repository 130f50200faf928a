// Init segments and keys that change under one name, sent by a packager that loses and delays nothing.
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
    put("k.key", key_in_force = fmt::format("{:16}", name), origin);
  }

  Encoder encrypted(const std::string& run = "") {
    return {.rig = this,
            .head = "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n",
            .bytes_of = [this, run](int number) {
              return sealed(fmt::format("{:180}{:8}", run, number), key_in_force);
            }};
  }

  std::string key_in_force;
  const Encoder mp4{.rig = this, .head = "#EXT-X-MAP:URI=\"init.mp4\"\n"};
};

TEST_F(SharedFiles, AKeyMayChangeAndChangeBack) {
  int number = 0;
  for (const char* key : {"a", "b", "a", "c", "b"}) {
    put_key(key);
    EXPECT_TRUE(broadcast({encrypted()}, number, number + 2));
    number += 2;
  }
  EXPECT_EQ(used(), "a a b b a a c c b b");
}

TEST_F(SharedFiles, AKeyMayChangeAndChangeBackInThreeCopies) {
  int number = 0;
  for (const char* key : {"a", "b", "a", "c", "b"}) {
    for (const OriginIndex origin : kEveryOrigin) put_key(key, origin);
    EXPECT_TRUE(
        broadcast({encrypted().at(number % 3), encrypted().at((number + 1) % 3)}, number, number + 1));
    ++number;
  }
  EXPECT_EQ(used(), "a b a c b");
}

TEST_F(SharedFiles, ARestartMayGoThroughTheSameKeys) {
  for (const char* run : {"first", "second"}) {
    int number = 0;
    for (const char* key : {"a", "b", "c"}) {
      put_key(key);
      EXPECT_TRUE(broadcast({encrypted(run)}, number, number + 1));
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
    encrypted().upload(number);
    put_key(key);
    EXPECT_EQ(encrypted().list(number++), 200);
  }
  EXPECT_EQ(used(), "a b c");
}

TEST_F(SharedFiles, ARestartMayComeAtOnceToAnotherOriginWithItsPlaylistFirst) {
  put("init.mp4", "x");
  broadcast({mp4}, 0, 5);
  wait(500ms);
  const Encoder moved = mp4.holding("b").at(1);
  put("init.mp4", "x", 1);
  moved.list(0);
  moved.upload(0);
  moved.list(0);
  // That reply was held for longer than the next segment took to make.
  EXPECT_EQ(moved.push(1), 200);
  EXPECT_TRUE(broadcast({moved}, 2, 3));
  EXPECT_EQ(listed(0), "v0 v1 v2 v3 v4 | b0 b1 b2");
  EXPECT_EQ(metrics.total("tidewave_origin_uploads_refused_total"), 0);
  EXPECT_EQ(used(), "x x x x x x x x");
}

TEST_F(SharedFiles, ARunMayGoBackToTheInitSegmentOfTheRunBeforeAShortOne) {
  for (const auto& [run, init, count] : {std::tuple{"a", "x", 5}, {"b", "y", 1}, {"c", "x", 2}}) {
    put("init.mp4", init);
    EXPECT_TRUE(broadcast({mp4.holding(run)}, 0, count));
  }
  EXPECT_EQ(used(), "x x x x x y x x");
}

TEST_F(SharedFiles, ARunMayGoBackToTheInitSegmentOfTheRunBeforeOneThatMadeNothing) {
  put("init.mp4", "x");
  broadcast({mp4}, 0, 5);
  put("init.mp4", "y");
  wait(2s);
  put("init.mp4", "x");
  EXPECT_TRUE(broadcast({mp4.holding("c")}, 0, 2));
  EXPECT_EQ(used(), "x x x x x x x");
}

TEST_F(SharedFiles, AnInitSegmentThatWasReplacedIsKeptWhileItCanStillBeListed) {
  put("init.mp4", "x");
  wait(1s);
  mp4.upload(0);
  wait(2s);
  put("init.mp4", "y");
  wait(2min);
  EXPECT_TRUE(is_kept("x"));
  next_age = 2min + 2s;
  mp4.list(0);
  EXPECT_EQ(used(), "x");
}

}  // namespace
}  // namespace tidewave::ingest
