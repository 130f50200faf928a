#include "cache/fetch/send_window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "cache/fetch/assembly.h"

namespace tidewave::cache {
namespace {

class SendWindowTest : public testing::Test {
 protected:
  static constexpr std::size_t kPiece = 32 << 10;

  struct Socket : http::ReplySink {
    void reply(std::uint64_t /*ticket*/, http::Response /*response*/) override {}
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
    http::SocketCounters socket_counters() const override { return counters; }

    http::SocketCounters counters;
  };

  // Each of the caches from `first` up to `end` asks for a piece. Gives the bytes that were sent.
  std::size_t ask(std::size_t first, std::size_t end) {
    while (sockets.size() < end) sockets.push_back(std::make_shared<Socket>());
    std::size_t sent = 0;
    for (std::size_t cache = first; cache < end; ++cache) {
      const std::size_t size = window.admit({sockets[cache], 0}, kPiece, now);
      sockets[cache]->counters.backlog += size;
      sent += size;
    }
    return sent;
  }
  void acknowledge_from(std::size_t first) {
    for (const auto& socket : std::span(sockets).subspan(first))
      socket->counters.acknowledged += std::exchange(socket->counters.backlog, 0);
  }

  SendWindow window;
  Instant now;
  std::vector<std::shared_ptr<Socket>> sockets;
};

TEST_F(SendWindowTest, BeginsEachBurstWithOnePieceAndDoublesWithEachRoundTrip) {
  for (int burst = 0; burst < 2; ++burst, now += 2s) {
    EXPECT_EQ(ask(0, 12), kPiece + 11 * SendWindow::kLeastPiece);
    for (const std::size_t pieces : {2, 4, 8, 12}) {
      now += 10ms;
      acknowledge_from(0);
      EXPECT_GE(ask(0, 12), pieces * kPiece);
    }
    acknowledge_from(0);
  }
}

TEST_F(SendWindowTest, DoesNotGrowWhilePiecesQueue) {
  for (int trip = 0; trip < 4; ++trip, now += 500ms) {
    EXPECT_LT(ask(0, 12), 2 * kPiece);
    acknowledge_from(0);
  }
}

TEST_F(SendWindowTest, ACacheWithAFullLinkOfItsOwnHoldsUpNoOther) {
  ask(0, 1);
  now += 150ms;
  ask(1, 2);
  acknowledge_from(1);
  EXPECT_EQ(ask(1, 2), kPiece);
}

RC_GTEST_PROP(Assembly, IsWholeHoweverItsPiecesAreShortenedAndRepeated, ()) {
  const auto whole = *rc::gen::nonEmpty<std::string>();
  const auto up_to = [](std::size_t most) { return *rc::gen::inRange<std::size_t>(1, most + 1); };
  Assembly assembly(whole.size());
  std::vector<ByteRange> asked;
  while (!assembly.complete()) {
    if (assembly.has_unclaimed()) asked.insert(asked.end(), up_to(2), assembly.claim(up_to(whole.size())));
    RC_ASSERT(!asked.empty());
    const auto range = asked.begin() + up_to(asked.size()) - 1;
    assembly.add(*range, Bytes(whole.substr(range->offset, up_to(range->length))));
    asked.erase(range);
  }
  RC_ASSERT(std::string(assembly.joined().view()) == whole);
}

}  // namespace
}  // namespace tidewave::cache
