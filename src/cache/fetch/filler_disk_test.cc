#include <gtest/gtest.h>

#include "cache/fetch/filler.h"
#include "cache/parent.h"

namespace tidewave::cache {
namespace {

// Ten segments are on the disk and not in memory, and the parent has failed.
class FillerDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    filler.use_disk(host.disk(), 1 << 30);
    for (int count = 0; count < 10; ++count) filler.prefetch(broadcast.publish(0, 100'000));
    world.run_for(5s);
    filler.set_memory_limit(0);
    filler.set_memory_limit(1 << 30);
    parent.status = 500;
  }

  Bytes get(timeline::Number number) {
    Bytes got;
    filler.get(broadcast.ref(0, number), [&](const Result<VerifiedBody>& body, Lookup) {
      if (body) got = body->bytes();
    });
    world.run_for(5s);
    return got;
  }

  sim::World world;
  Broadcast broadcast;
  Parent parent{world, "parent", broadcast};
  sim::Host& host = world.add_host("cache");
  metrics::Registry metrics;
  Filler filler{host,
                host,
                metrics,
                {.timeout = 30ms, .prefetch_timeout = 150ms, .pause = 100ms, .rewind_places = 2},
                [this](const ObjectRef&) {
                  return Filler::Plan{.route = {{parent.member().address, Source::Tier::kOrigin}}};
                },
                1 << 30};
};

TEST_F(FillerDiskTest, WhatComesFromDiskIsKeptInPagesThatEvictionGivesBack) {
  const Bytes body = get(0);
  EXPECT_FALSE(body.empty());
  EXPECT_TRUE(body.can_be_lent());
}

TEST_F(FillerDiskTest, ASegmentThatWasReadWholeIsCheckedInEachLaterRead) {
  const auto from_disk = [&](timeline::Number number) {
    filler.set_memory_limit(0);
    filler.set_memory_limit(1 << 30);
    return std::string(get(number).view());
  };
  const auto path_of = [&](timeline::Number number) {
    for (const auto& [path, content] : host.disk().image()) {
      if (path.find(broadcast.ref(0, number).digest().hex()) != std::string::npos) return path;
    }
    return std::string();
  };
  for (int read = 0; read < 2; ++read) {
    for (const timeline::Number number : {0, 1, 2, 3})
      ASSERT_EQ(Digest::of(from_disk(number)), broadcast.ref(0, number).digest());
  }
  auto image = host.disk().image();
  image[path_of(0)] = image[path_of(1)];
  image.erase(path_of(2));
  host.disk().restore(image);
  host.disk().corrupt(path_of(1));
  for (const timeline::Number number : {0, 1, 2}) EXPECT_EQ(from_disk(number), "") << number;
  EXPECT_NE(from_disk(3), "");
}

TEST_F(FillerDiskTest, TheEndOfAnEndedEventComesFromDisk) {
  broadcast.commit({{std::string(Broadcast::kChannel), timeline::EndEvent{}}});
  filler.follow(broadcast.state());
  EXPECT_FALSE(get(9).empty());
}

TEST_F(FillerDiskTest, ReadsWaitWhileRepliesHoldAllTheMemory) {
  filler.set_memory_limit(0, 150'000);
  Bytes reply = get(0);
  bool has_come = false;
  filler.get(broadcast.ref(0, 1),
             [&](const Result<VerifiedBody>& body, Lookup) { has_come = body.has_value(); });
  world.run_for(5s);
  EXPECT_FALSE(has_come);
  reply = {};
  world.run_for(100ms);
  EXPECT_TRUE(has_come);
}

TEST_F(FillerDiskTest, ReadsThatWaitTheirTurnShareOneTimeoutOfAHungDisk) {
  parent.status = 200;
  filler.set_memory_limit(1 << 30, 150'000);
  host.disk().other_time = 1h;
  int served = 0;
  for (timeline::Number number = 0; number < 5; ++number)
    filler.get(broadcast.ref(0, number),
               [&](const Result<VerifiedBody>& body, Lookup) { served += body ? 1 : 0; });
  world.run_for(DiskCache::kReadTimeout + 100ms);
  EXPECT_EQ(served, 5);
}

TEST_F(FillerDiskTest, ADiskThatWasSlowOnceStillServesWhatNoParentCan) {
  const Duration usual = std::exchange(host.disk().other_time, 600ms);
  filler.prefetch(broadcast.ref(0, 0));
  world.run_for(700ms);
  host.disk().other_time = usual;
  EXPECT_FALSE(get(1).empty());
}

TEST_F(FillerDiskTest, APageWithAKeyInADataUriStaysOffTheDisk) {
  parent.status = 200;
  const auto reaches_disk = [&](std::string content) {
    const std::size_t files = host.disk().image().size();
    ObjectRef page = broadcast.ref(0, 0);
    page.name.format = timeline::Format::kPage;
    page.located.object.digest = Digest::of(content);
    page.located.object.size = content.size();
    broadcast.bodies[page.digest()] = Bytes(std::move(content));
    filler.prefetch(page);
    world.run_for(1s);
    EXPECT_TRUE(filler.stored(page));
    return host.disk().image().size() > files;
  };
  EXPECT_TRUE(reaches_disk("AES-128 https://keys.example/1"));
  EXPECT_FALSE(reaches_disk("AES-128 data:;base64,AAAA"));
  EXPECT_FALSE(reaches_disk("AES-128 DATA:;base64,AAAA"));
}

TEST_F(FillerDiskTest, ADeletionThatFailsIsTriedAgain) {
  const auto follow_for = [&](Duration time) {
    for (; time > 0s; time -= 1s, world.run_for(1s)) filler.follow(broadcast.state());
  };
  broadcast.commit({{std::string(Broadcast::kChannel), timeline::EndEvent{}}});
  broadcast.commit({{std::string(Broadcast::kChannel), timeline::ForgetEvent{Broadcast::kEvent}}});
  host.disk().removals_fail = true;
  follow_for(1min);
  ASSERT_EQ(host.disk().image().size(), 10);
  host.disk().removals_fail = false;
  follow_for(1min);
  EXPECT_EQ(host.disk().image().size(), 0);
}

}  // namespace
}  // namespace tidewave::cache
