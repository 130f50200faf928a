#include "origin/storage/background_sender.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "cache/store/object_ref.h"
#include "origin/consensus/messages.h"
#include "support/known_issue.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

// One reply's TCP connection, which begins in slow start and loses nothing.
struct ReplyConnection : http::ReplySink {
  void reply(std::uint64_t /*ticket*/, http::Response response) override { size = response.body.size(); }
  bool wants(std::uint64_t /*ticket*/) const override { return true; }
  void limit_output(std::uint64_t /*ticket*/, std::optional<std::size_t> bytes) override {
    allowed = bytes ? sent + *bytes : SIZE_MAX;
  }
  http::SocketCounters socket_counters() const override {
    return {.is_closed = is_closed,
            .acknowledged = acknowledged,
            .backlog = size - acknowledged,
            .peer_closed = is_abandoned,
            .round_trip = round_trip};
  }
  std::size_t sendable() const {
    constexpr std::size_t kFirstWindow = 14'600;
    return is_hung || is_closed || is_abandoned
               ? 0
               : std::min({size, allowed, sent + most_in_a_step, 2 * acknowledged + kFirstWindow}) - sent;
  }

  Duration round_trip{};
  bool is_hung = false;
  bool is_closed = false;
  bool is_abandoned = false;
  std::size_t most_in_a_step = SIZE_MAX / 2;
  std::size_t size = 0;
  std::size_t allowed = SIZE_MAX;
  std::size_t sent = 0;
  std::size_t acknowledged = 0;
  Duration silent_for{};
  std::deque<std::size_t> acknowledgements;  // One for each millisecond.
};

// The connections share an origin's link equally.
class OriginsLink : public testing::Test {
 protected:
  static constexpr std::size_t kSegment = 2'000'000;

  std::shared_ptr<ReplyConnection> connect() {
    connections_.push_back(std::make_shared<ReplyConnection>());
    connections_.back()->round_trip = round_trip;
    connections_.back()->most_in_a_step = most_in_a_step;
    return connections_.back();
  }
  std::shared_ptr<ReplyConnection> send_in_background(const std::string& receiver) {
    auto connection = connect();
    yields ? sender_.send(receiver, {connection, 0}, {.body = segment_})
           : connection->reply(0, {.body = segment_});
    return connection;
  }
  // Gives the Mbit/s of the replies that ended.
  double run_for(Duration time) {
    ended_ = 0;
    for (Duration left = time; left > 0s; left -= 1ms) step();
    return 8e-6 * kSegment * ended_ / to_seconds(time);
  }
  Duration time_of_live_segment() {
    const auto live = connect();
    live->size = kSegment;
    sender_.yield_to({live, 0});
    Duration time{};
    for (; live->acknowledged < kSegment; time += 1ms) step();
    return time;
  }
  // Of eight, in 4 s.
  std::ptrdiff_t replies_that_end_beside_others(const std::string& receiver, std::size_t bytes_in_a_step) {
    run_for(1s);
    most_in_a_step = bytes_in_a_step;
    replies_at_once = 16;
    run_for(3s);
    std::array<std::shared_ptr<ReplyConnection>, 8> replies;
    replies_at_once += replies.size();
    for (auto& reply : replies) reply = send_in_background(receiver);
    run_for(4s);
    return std::ranges::count(replies, kSegment, &ReplyConnection::acknowledged);
  }

  bool yields = true;
  bool is_publishing = false;
  std::size_t megabits = 100;
  Duration round_trip{};
  std::size_t most_in_a_step = SIZE_MAX / 2;  // For each connection.
  std::size_t replies_at_once = 16;
  Duration longest_silence{};

 private:
  void step() {
    while (connections_.size() < replies_at_once) send_in_background(std::to_string(++asked_ % 4));
    std::ranges::stable_sort(connections_, {}, &ReplyConnection::sendable);
    std::size_t room = megabits * 125;
    for (std::size_t left = connections_.size(); const auto& one : connections_) {
      const std::size_t bytes = std::min(one->sendable(), room / left--);
      room -= bytes;
      one->silent_for = bytes > 0 ? 0s : one->silent_for + 1ms;
      longest_silence = std::max(longest_silence, one->silent_for);
      one->acknowledgements.push_back(one->sent += bytes);
      if (std::ssize(one->acknowledgements) <= round_trip / 1ms) continue;
      one->acknowledged = one->acknowledgements.front();
      one->acknowledgements.pop_front();
    }
    std::erase_if(connections_, [this](const auto& one) {
      if (one->acknowledged < one->size) return false;
      EXPECT_EQ(one->allowed, SIZE_MAX) << "the connection's next reply would be held back";
      ++ended_;
      return true;
    });
    world_.run_for(1ms);
  }

  sim::World world_;
  BackgroundSender sender_{world_.add_host("origin"), [this] { return is_publishing; }};
  const Bytes segment_{std::string(kSegment, 's')};
  std::vector<std::shared_ptr<ReplyConnection>> connections_;
  int asked_ = 0;
  int ended_ = 0;
};

TEST_F(OriginsLink, ALiveSegmentCrossesANarrowOneSoonHoweverManyRepliesWait) {
  megabits = 50;
  for (const std::size_t replies : {8, 100}) {
    replies_at_once = replies;
    run_for(2s);
    EXPECT_LT(time_of_live_segment(), 500ms);  // Alone it takes 320 ms.
  }
}

TEST_F(OriginsLink, ANarrowOneThatIsIdleIsUsed) {
  EXPECT_GT(run_for(30s), 80);
}

TEST_F(OriginsLink, ANarrowOneIsLeftToPublishingButRepliesStillEnd) {
  megabits = 30;
  is_publishing = true;
  const double used = run_for(30s);
  EXPECT_GT(used, 5);
  EXPECT_LT(used, 15);
}

TEST_F(OriginsLink, YieldingCostsAWideOneLittleAtAnyDistance) {
  is_publishing = true;
  megabits = 1000;
  for (const Duration each : {0ms, 5ms, 20ms, 70ms, 150ms}) {
    round_trip = each;
    yields = true;
    const double yielding = run_for(30s);
    yields = false;
    const double plain = run_for(30s);
    EXPECT_GT(yielding, 0.9 * plain) << each;
  }
}

TEST_F(OriginsLink, AWideOneIsUsedThoughLossSlowsEachConnection) {
  megabits = 1000;
  most_in_a_step = 2000;
  const double yielding = run_for(30s);
  yields = false;
  EXPECT_GT(yielding / run_for(30s), 0.9);
}

TEST_F(OriginsLink, ALossyOneIsUsedBesideEndlessPublishingAndLeftWhenItNarrows) {
  is_publishing = true;
  megabits = 1000;
  most_in_a_step = 2000;
  run_for(10s);
  EXPECT_GT(run_for(10s), 230);  // Of 256.
  megabits = 16;
  run_for(3s);
  EXPECT_LT(time_of_live_segment() / 1ms, 2000);  // Alone it takes 1 s.
}

TEST_F(OriginsLink, ALossyOneIsUsedThoughCallersGiveRepliesUp) {
  megabits = 1000;
  most_in_a_step = 2000;
  run_for(5s);
  double used = 0;
  for (int second = 0; second < 20; ++second) {
    replies_at_once += 4;  // Those that are given up never end.
    for (const char* receiver : {"0", "1", "2", "3"}) send_in_background(receiver)->is_abandoned = true;
    used += run_for(1s) / 20;
  }
  EXPECT_GT(used, 250);  // Of 256.
}

TEST_F(OriginsLink, ALossyOneServesAReceiverWhoseFirstReplyWasLucky) {
  megabits = 1000;
  replies_at_once = 0;
  send_in_background("lucky")->most_in_a_step = 8000;
  EXPECT_KNOWN_ISSUE("lossy-link-looks-full",
                     replies_that_end_beside_others("lucky", /*bytes_in_a_step=*/2000), testing::Eq(8),
                     testing::Ge(1));
}

TEST_F(OriginsLink, SlowHungAndClosedReceiversHoldUpNobody) {
  megabits = 1000;
  for (int nth = 0; nth < 20; ++nth) {
    send_in_background("hung")->is_hung = true;
    send_in_background("closed")->is_closed = true;
    send_in_background("slow")->most_in_a_step = 50;
  }
  replies_at_once += 60;
  run_for(1s);
  EXPECT_GT(run_for(30s), 900);
}

TEST_F(OriginsLink, NoReplyFallsSilentOnAVeryNarrowOne) {
  megabits = 4;
  EXPECT_GT(run_for(2min), 2);
  EXPECT_LT(longest_silence, 1s);
}

TEST(BackgroundReplies, AreThoseToRepairAndRewinds) {
  Trio trio;
  ASSERT_TRUE(trio.form());
  const std::string bytes(1 << 20, 's');
  ASSERT_EQ(trio.upload(0, "a.ts", bytes).status, 200);
  const auto is_held_back = [&](Role role, const std::string& target, const Bytes& body = {}) {
    const Caller caller{"caller", role};
    const auto connection = std::make_shared<ReplyConnection>();
    trio.origin(0).peer_handler().handle({.target = target, .body = body, .caller = &caller},
                                         {connection, 0});
    trio.world.run_for(100ms);
    EXPECT_GE(connection->size, bytes.size());
    return connection->allowed < connection->size;
  };
  cache::ObjectRef ref;
  const Digest digest = ref.located.object.digest = Digest::of(bytes);
  EXPECT_FALSE(is_held_back(Role::kShield, cache::OriginFill::target(ref)));
  ref.located.behind_live = cache::ObjectRef::kLiveSegments;
  EXPECT_TRUE(is_held_back(Role::kShield, cache::OriginFill::target(ref)));
  EXPECT_FALSE(is_held_back(Role::kOrigin, fmt::format("{}{}?urgent", kCopyPath, digest.hex())));
  EXPECT_TRUE(is_held_back(Role::kOrigin, fmt::format("{}{}", kCopyPath, digest.hex())));
  EXPECT_TRUE(
      is_held_back(Role::kOrigin, std::string(kObjectBatchPath), Bytes(codec::encode(std::vector{digest}))));
}

TEST(BackgroundReplies, AreAskedForAgainOnceALiveViewerWaits) {
  struct HoldsThemBack : http::Handler {
    void handle(const http::Request& request, http::Responder responder) override {
      if (request.path().starts_with(kCopyPath) && !request.query("urgent")) return held.push_back(responder);
      if (request.path() == kObjectBatchPath) return responder.send(http::text_response(503, "not now"));
      next->handle(request, responder);
    }
    http::Handler* next = nullptr;
    std::vector<http::Responder> held;
  };
  Trio trio;
  ASSERT_TRUE(trio.form());
  trio.host(2).kill();
  ASSERT_EQ(trio.upload(0, "a.ts", "bytes").status, 200);
  trio.world.run_for(4s);
  std::array<HoldsThemBack, 2> ports;
  for (const std::size_t at : {0, 1}) {
    ports.at(at).next = &trio.origin(at).peer_handler();
    trio.host(at).serve(Trio::kPeerPort, ports.at(at));
  }
  trio.start(2);
  trio.world.run_for(1s);
  const std::string target = "/segment/" + Digest::of("bytes").hex();
  const Caller shield{"caller", Role::kShield};
  const auto rewind = std::make_shared<ReplyConnection>();
  trio.origin(2).peer_handler().handle({.target = target + "?rewind=1", .caller = &shield}, {rewind, 0});
  ASSERT_TRUE(trio.world.run_until([&] { return !ports[0].held.empty() && !ports[1].held.empty(); }, 3s));

  const Duration asked = trio.world.elapsed();
  EXPECT_EQ(trio.call_as(Role::kShield, 2, {.target = target}).body.view(), "bytes");
  EXPECT_LT((trio.world.elapsed() - asked) / 1ms, 100);
  EXPECT_EQ(rewind->size, 5);
}

}  // namespace
}  // namespace tidewave::origin
