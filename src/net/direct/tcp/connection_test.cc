// The protocol's rules, one segment at a time.
#include "net/direct/tcp/connection.h"

#include <gtest/gtest.h>

#include <random>
#include <utility>

#include "net/direct/tcp/ack_batch.h"
#include "support/known_issue.h"

namespace tidewave::net::tcp {
namespace {

class TcpConnection : public testing::Test, public Owner {
 protected:
  static constexpr std::uint32_t kOurs = 0xffff'f000;
  static constexpr std::uint32_t kTheirs = 0xffff'fffc;

  struct Sent {
    Segment header;
    std::int64_t offset = 0;
    std::size_t size = 0;
    Instant at;
  };

  std::uint64_t unsent() override { return written - connection.sent(); }

  std::size_t send(const Segment& header, std::uint64_t /*offset*/, std::size_t size) override {
    sent.push_back({header, distance(kOurs, header.sequence), size, now});
    return size;
  }

  // Gives what was sent meanwhile.
  std::vector<Sent> pass(Duration span) {
    const Instant end = now + span;
    for (auto next = connection.run(now); next && *next <= end; next = connection.run(now)) now = *next;
    now = end;
    return std::exchange(sent, {});
  }

  // Lets one round trip pass.
  std::vector<Sent> write(std::uint64_t size) {
    written += size;
    return pass(20ms);
  }

  Segment ack(std::int64_t offset, std::initializer_list<Extent> sacks = {}) const {
    const auto number = [](std::int64_t at) { return static_cast<std::uint32_t>(kOurs + at); };
    Segment segment{.sequence = kTheirs + connection.peer_finished(),
                    .acknowledgement = number(offset),
                    .window = window,
                    .flags = kAck};
    for (const Extent sack : sacks)
      segment.sacks[segment.sack_count++] = {number(sack.from), number(sack.to)};
    return segment;
  }

  Segment data(std::uint32_t offset, std::string_view payload, std::uint8_t flags = kAck) const {
    Segment segment = ack(connection.acknowledged());
    segment.sequence = kTheirs + offset;
    segment.flags = flags;
    segment.payload = payload;
    return segment;
  }

  static Segment stamped(Segment segment, std::uint32_t timestamp, std::uint32_t echo = 0) {
    segment.has_timestamps = true;
    segment.timestamp = timestamp;
    segment.timestamp_echo = echo;
    return segment;
  }

  // Gives what was sent in answer at once.
  std::vector<Sent> give(const Segment& segment) {
    connection.receive(segment, now);
    return pass(0ms);
  }

  Instant now{10s};
  std::uint64_t written = 0;
  std::uint16_t window = 0xffff;  // In units of 16 bytes.
  std::vector<Sent> sent;
  Connection connection{*this,
                        {.send_sequence = kOurs,
                         .receive_sequence = kTheirs,
                         .send_window = 60'000,
                         .send_scale = 4,
                         .mss = 1000,
                         .has_timestamps = true,
                         .timestamp = 5000,
                         .rtt = 20ms,
                         .min_rtt = 20ms},
                        {},
                        now};
};

// The kernel does not tell the peer's last timestamp.
TEST_F(TcpConnection, EchoesNoTimestampUntilThePeerSendsOne) {
  EXPECT_KNOWN_ISSUE("direct-echoes-zero", write(1000).at(0).header.timestamp_echo, testing::Ne(0U),
                     testing::Eq(0U));
  give(stamped(ack(1000), 77));
  EXPECT_EQ(write(1000).at(0).header.timestamp_echo, 77);
}

TEST_F(TcpConnection, AnIdleOneNeedsNoTimer) {
  EXPECT_EQ(connection.run(now), std::nullopt);
  EXPECT_GT(write(3000).at(0).header.timestamp, 5001);
  EXPECT_TRUE(give(ack(3000)).empty());
  EXPECT_EQ(connection.run(now), std::nullopt);
  const Counters counters = connection.counters(now + 1s);
  EXPECT_EQ(counters.sending, 20ms);
  EXPECT_EQ(counters.held_by_receiver, 0ms);
  EXPECT_EQ(counters.output_age, 1020ms);
}

TEST_F(TcpConnection, OnlyPlainProgressWaitsInABatchAndTheLastIsDue) {
  write(5000);
  AckBatch batch;
  EXPECT_FALSE(batch.add(ack(1000), now));
  batch.begin(connection);
  ASSERT_TRUE(batch.add(ack(1000), now));
  Segment strangers = ack(2000);
  ++strangers.sequence;
  Segment fin = ack(2000);
  fin.flags |= kFin;
  Segment request = ack(2000);
  request.payload = "GET /";
  for (const Segment& segment :
       {ack(1000), ack(500), ack(5001), ack(2000, {{3000, 4000}}), strangers, fin, request})
    EXPECT_FALSE(batch.add(segment, now));
  ASSERT_TRUE(batch.add(ack(4999), now));
  EXPECT_FALSE(batch.is_due());
  ASSERT_TRUE(batch.add(ack(5000), now));
  EXPECT_TRUE(batch.is_due());
  EXPECT_EQ(connection.acknowledged(), 0);
  batch.give_to(connection);
  EXPECT_EQ(connection.acknowledged(), 5000);
  EXPECT_FALSE(batch.is_due());
}

TEST_F(TcpConnection, AFullBatchIsDue) {
  write(5000);
  AckBatch batch;
  batch.begin(connection);
  int added = 0;
  while (batch.add(ack(added + 1), now)) ++added;
  EXPECT_TRUE(batch.is_due());
  batch.give_to(connection);
  EXPECT_EQ(connection.acknowledged(), added);
}

TEST_F(TcpConnection, AReplyCarriesTheRequestsAcknowledgement) {
  EXPECT_TRUE(give(data(0, "GET /")).empty());
  EXPECT_EQ(connection.input(), "GET /");
  const auto reply = write(100);
  ASSERT_EQ(reply.size(), 1);
  EXPECT_EQ(reply[0].header.acknowledgement, kTheirs + 5);
  give(data(5, "held"));
  EXPECT_EQ(pass(2ms).at(0).header.acknowledgement, kTheirs + 9);
}

TEST_F(TcpConnection, ReportsHolesAndDuplicates) {
  EXPECT_EQ(give(data(3, "def")).at(0).header.sacks[0], (SackBlock{kTheirs + 3, kTheirs + 6}));
  EXPECT_EQ(connection.input(), "");
  EXPECT_EQ(give(data(0, "abc")).at(0).header.sack_count, 0);
  EXPECT_EQ(give(data(0, "xyz")).at(0).header.sacks[0], (SackBlock{kTheirs, kTheirs + 3}));
  EXPECT_EQ(connection.input(), "abcdef");
}

TEST_F(TcpConnection, ReassemblesOverlappingSegmentsInAnyOrder) {
  std::mt19937 random(1);
  std::string stream(500'000, '\0');
  std::ranges::generate(stream, random);
  std::string read;
  for (int i = 0; i < 100'000 && read.size() < stream.size(); ++i) {
    const auto near = static_cast<std::int64_t>(read.size() + random() % (i % 2 ? 5'000 : 80'000)) - 1000;
    const std::int64_t from = std::clamp<std::int64_t>(near, 0, std::ssize(stream));
    give(data(from, std::string_view(stream).substr(from, random() % 1500)));
    const std::string_view taken = connection.input().substr(0, random() % 3000);
    read += taken;
    connection.consume(taken.size());
  }
  EXPECT_TRUE(read == stream);
}

TEST_F(TcpConnection, UnreadInputClosesOurWindow) {
  EXPECT_EQ(give(data(0, std::string(70'000, 'x'))).at(0).header.window, 0);
  EXPECT_EQ(give(data(65'535, "y")).at(0).header.acknowledgement, kTheirs + 65'535);
  connection.consume(30'000);
  EXPECT_EQ(pass(0ms).at(0).header.window, 30'000);
}

TEST_F(TcpConnection, RetransmitsOnlyTheHole) {
  write(8000);
  const auto again = give(ack(1000, {{2000, 5000}}));
  ASSERT_EQ(again.size(), 1);
  EXPECT_EQ(again[0].offset, 1000);
  EXPECT_EQ(again[0].size, 1000);
  EXPECT_EQ(connection.counters(now).retransmitted, 1000);
}

TEST_F(TcpConnection, OneSackedSegmentWaitsForTheReorderingWindow) {
  write(2000);
  give(ack(0, {{1000, 2000}}));
  EXPECT_TRUE(pass(4ms).empty());
  EXPECT_EQ(pass(1ms).at(0).offset, 0);
}

TEST_F(TcpConnection, ALostTailAndALostRetransmissionNeedNoTimeout) {
  write(4000);
  EXPECT_EQ(pass(44ms).at(0).offset, 3000);
  EXPECT_EQ(give(ack(0, {{3000, 4000}})).at(0).offset, 0);
  EXPECT_EQ(pass(44ms).size(), 1);
  EXPECT_EQ(connection.counters(now).timeouts, 0);
}

TEST_F(TcpConnection, BacksOffAndGivesUp) {
  const Instant first = write(100).at(0).at;
  const auto again = pass(59s);
  ASSERT_EQ(again.size(), 9);
  EXPECT_EQ(again[0].at - first, 90ms);
  for (std::size_t i = 1; i < again.size(); ++i)
    EXPECT_EQ(again[i].at - again[i - 1].at, 220ms * (1 << (i - 1)));
  EXPECT_TRUE(pass(1s).at(0).header.flags & kRst);
  EXPECT_EQ(connection.state(), State::kTimedOut);
}

TEST_F(TcpConnection, ANeedlessTimeoutIsUndone) {
  const std::uint32_t original = write(10'000).at(0).header.timestamp;
  pass(400ms);
  ASSERT_EQ(connection.counters(now).timeouts, 1);
  EXPECT_TRUE(give(stamped(ack(2000), 1, original)).empty());
  EXPECT_EQ(write(2000).at(0).offset, 10'000);
}

TEST_F(TcpConnection, ADuplicateSackWidensTheReorderingWindow) {
  write(5000);
  ASSERT_EQ(give(ack(0, {{1000, 5000}})).size(), 1);
  give(ack(5000));
  pass(20ms);
  give(ack(5000, {{0, 1000}}));
  write(5000);
  EXPECT_TRUE(give(ack(5000, {{6000, 10'000}})).empty());
  EXPECT_TRUE(pass(9ms).empty());
  EXPECT_EQ(pass(1ms).at(0).offset, 5000);
}

TEST_F(TcpConnection, ProbesAClosedWindowForAsLongAsThePeerAnswers) {
  write(1000);
  window = 0;
  give(ack(1000));
  EXPECT_TRUE(write(1000).empty());
  for (int i = 0; i < 20; ++i) {
    now = *connection.run(now);
    const Sent probe = pass(0ms).at(0);
    EXPECT_EQ(probe.offset, 999);
    EXPECT_EQ(probe.size, 0);
    give(ack(1000));
  }
  EXPECT_GT(connection.counters(now).held_by_receiver, 10min);
  window = 100;
  EXPECT_EQ(give(ack(1000)).at(0).size, 1000);
}

TEST_F(TcpConnection, AClosedWindowDoesNotKeepAFinishedConnection) {
  write(1000);
  window = 0;
  give(ack(1000));
  write(1000);
  connection.finish();
  for (int i = 0; i < 62; ++i) {
    pass(1s);
    give(ack(1000));
  }
  EXPECT_EQ(connection.state(), State::kTimedOut);
}

TEST_F(TcpConnection, NothingIsSentBeyondAShrunkWindow) {
  write(5000);
  window = 0;
  give(ack(1000));
  for (const Sent& probe : pass(5s)) EXPECT_EQ(probe.size, 0);
  window = 1000;
  EXPECT_EQ(give(ack(1000)).at(0).offset, 1000);
}

TEST_F(TcpConnection, OnlyAnExactResetIsBelieved) {
  EXPECT_TRUE(give(data(100'000, "", kRst)).empty());
  EXPECT_EQ(give(data(1, "", kRst)).at(0).header.acknowledgement, kTheirs);
  EXPECT_EQ(connection.state(), State::kOpen);
  EXPECT_TRUE(give(data(0, "", kRst)).empty());
  EXPECT_EQ(connection.state(), State::kReset);
}

TEST_F(TcpConnection, UnacceptableSegmentsChangeNothingAndDrawFewAnswers) {
  write(1000);
  give(stamped(ack(1000), 500));
  const auto acknowledging = [&](std::int64_t offset) {
    Segment segment = ack(offset);
    segment.payload = "x";
    return segment;
  };
  for (const Segment& segment :
       {data(0, "x", kSyn), data(100'000, "x"), data(-100'000, "x"), data(-1, ""), acknowledging(1001),
        acknowledging(-2'000'000), acknowledging(-1), stamped(data(0, "x"), 499)}) {
    EXPECT_EQ(give(segment).size(), 1);
    EXPECT_TRUE(give(segment).empty());
    pass(500ms);
  }
  EXPECT_EQ(connection.input(), "");
  EXPECT_EQ(connection.acknowledged(), 1000);
  EXPECT_EQ(connection.state(), State::kOpen);
}

TEST_F(TcpConnection, NothingFollowsOurReset) {
  give(data(0, "abc"));
  pass(5ms);
  connection.reset(now);
  EXPECT_EQ(sent.at(0).header.flags, kRst | kAck);
  EXPECT_EQ(sent.at(0).offset, 0);
  sent.clear();
  EXPECT_TRUE(write(1000).empty());
}

TEST_F(TcpConnection, TooBigLowersTheMssOnlyForBytesInFlightAndForTenMinutes) {
  write(2000);
  connection.packet_too_big(kOurs + 2000, 832);
  EXPECT_EQ(connection.mss(), 1000);
  connection.packet_too_big(kOurs, 832);
  EXPECT_EQ(connection.mss(), 800);
  EXPECT_EQ(pass(0ms).at(0).size, 2000);
  connection.packet_too_big(kOurs, 0);
  EXPECT_EQ(connection.mss(), 500);
  give(ack(2000));
  now += 10min;
  pass(0ms);
  EXPECT_EQ(connection.mss(), 1000);
}

TEST_F(TcpConnection, WeCloseFirst) {
  connection.finish();
  const Sent fin = write(500).at(1);
  EXPECT_EQ(fin.header.flags, kFin | kAck);
  EXPECT_EQ(fin.offset, 500);
  give(ack(500));
  EXPECT_EQ(pass(300ms).at(0).header.flags, kFin | kAck);
  give(ack(501));
  EXPECT_EQ(connection.acknowledged(), 500);
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(give(data(0, "", kFin | kAck)).at(0).header.acknowledgement, kTheirs + 1);
    EXPECT_EQ(connection.state(), State::kTimeWait);
  }
  EXPECT_TRUE(pass(1s).empty());
  EXPECT_EQ(connection.state(), State::kClosed);
}

TEST_F(TcpConnection, ThePeerClosesFirstAndStillGetsItsReply) {
  EXPECT_EQ(give(data(0, "", kFin | kAck)).at(0).header.acknowledgement, kTheirs + 1);
  EXPECT_TRUE(connection.peer_finished());
  connection.finish();
  EXPECT_EQ(write(500).size(), 2);
  give(ack(501));
  EXPECT_EQ(connection.state(), State::kClosed);
}

TEST_F(TcpConnection, APeerThatNeverClosesIsGivenUp) {
  connection.finish();
  pass(20ms);
  give(ack(1));
  pass(60s);
  EXPECT_EQ(connection.state(), State::kTimedOut);
}

TEST(TcpScoreboard, TinySacksDoNotGrowItWithoutBound) {
  Scoreboard board;
  board.record_send({0, 60'000}, Instant(1s));
  board.begin(Instant(2s), 1ms);
  for (std::int64_t at = 100; at < 60'000; at += 100) board.sack({at, at + 1});
  EXPECT_LE(board.entries(), Scoreboard::kMaxEntries + 1);
  board.lose_all();
  for (Extent lost = board.next_lost(); lost.size() > 0; lost = board.next_lost()) {
    board.record_send({lost.from, lost.from + 1}, Instant(3s));
  }
  EXPECT_LE(board.entries(), 2 * Scoreboard::kMaxEntries);
  board.acknowledge(60'000, std::nullopt);
  EXPECT_EQ(board.end().total, 60'000);
  EXPECT_EQ(board.entries(), 0);
}

}  // namespace
}  // namespace tidewave::net::tcp
