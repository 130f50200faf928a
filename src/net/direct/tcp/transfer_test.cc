// Whole downloads over model links.
#include "support/tcp_transfer.h"

namespace tidewave::net::tcp {
namespace {

constexpr std::int64_t kVideoSegment = 750'000;

// Downloads a video segment every two seconds, and gives the mean time of one.
Duration play(Transfer& transfer, int segments) {
  Duration total{};
  for (int i = 0; i < segments; ++i) {
    const Duration took = transfer.download(kVideoSegment);
    total += took;
    transfer.pass(std::max<Duration>(2s - took, 0s));
  }
  return total / segments;
}

Duration at_line_rate(const PathModel& path, std::int64_t size) {
  return from_seconds(size * 1514.0 / 1448 * 8 / path.mbit / 1e6) + path.round_trip / 2;
}

int seeds() {
  const char* const wanted = std::getenv("TIDEWAVE_SEEDS");
  return wanted ? std::atoi(wanted) : 500;
}

PathModel random_path(std::mt19937& random) {
  const auto any = [&]<class T>(std::initializer_list<T> values) {
    return values.begin()[random() % values.size()];
  };
  return {.mbit = any({0.5, 5.0, 50.0, 1000.0}),
          .round_trip = any({100us, 5'000us, 40'000us, 600'000us}),
          .queue = any({2ms, 50ms, 1000ms}),
          .loss = any({0.0, 0.01, 0.1}),
          .ack_loss = any({0.0, 0.2}),
          .reordering = any({0.0, 0.02, 0.5}),
          .duplication = any({0.0, 0.1}),
          .held = any({1ms, 20ms, 500ms}),
          .policed_mbit = any({0.0, 0.0, 3.0}),
          .mss = any({1448, 1448, 1300, 600}),
          .says_too_big = any({false, true}),
          .has_timestamps = any({false, true}),
          .receive_buffer = any({1024, 20'000, 4 << 20, 4 << 20}),
          .short_sends = any({0.0, 0.3})};
}

TEST(TcpTransfer, EverythingArrivesWhateverThePathDoes) {
  for (int seed = 1; seed <= seeds(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const PathModel path = random_path(random);
    Transfer transfer(path, seed);
    std::int64_t total = 0;
    for (int reply = 0; reply < 6; ++reply) {
      const Duration begins(random() % 200'000);
      const Duration ends = begins + Duration(random() % 3'000'000);
      if (const auto fault = random() % 6; fault == 0) {
        transfer.after(begins, [&] { transfer.set_reading(false); });
        transfer.after(ends, [&] { transfer.set_reading(true); });
      } else if (fault == 1) {
        transfer.after(begins, [&] { transfer.path.loss = 1; });
        transfer.after(ends, [&] { transfer.path.loss = path.loss; });
      } else if (fault == 2) {
        transfer.after(begins, [&] { transfer.renege(); });
      }
      const std::int64_t size = 1 + random() % (reply % 2 == 0 ? 3000 : 300'000);
      total += size;
      transfer.download(size);
      ASSERT_EQ(transfer.received, total);
      transfer.pass(random() % 2 * 4s);
    }
    transfer.finish();
    transfer.pass(10min);
    ASSERT_TRUE(transfer.has_received_fin);
    ASSERT_EQ(transfer.connection.acknowledged(), total);
  }
}

TEST(TcpTransfer, ADownloadEndsSoonAfterAnOutageOrAChangeOfPath) {
  for (int seed = 1; seed <= seeds(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto any_path = [&] {
      return PathModel{.mbit = 10.0 + random() % 90,
                       .round_trip = 5ms + 1ms * (random() % 100),
                       .has_timestamps = seed % 2 == 0};
    };
    Transfer transfer(any_path(), seed);
    play(transfer, 1 + seed % 3);
    const Duration begins(random() % 200'000);
    const Duration outage(random() % 500'000);
    transfer.after(begins, [&] { (random() % 2 ? transfer.path.loss : transfer.path.ack_loss) = 1; });
    transfer.after(begins + outage, [&] {
      // BBR sizes its window by the old round trip for ten seconds, so it cannot fill a far longer path.
      const Duration longest = 4 * transfer.path.round_trip;
      transfer.path = any_path();
      transfer.path.round_trip = std::min(transfer.path.round_trip, longest);
    });
    const Duration took = transfer.download(kVideoSegment);
    ASSERT_LT(took, begins + 2 * outage + 2 * at_line_rate(transfer.path, kVideoSegment) + 2s);
  }
}

TEST(TcpTransfer, ACleanLinkIsFilledInFewSends) {
  for (const double mbit : {25, 50, 100, 200}) {
    for (const Duration round_trip : {3ms, 10ms, 30ms}) {
      SCOPED_TRACE(testing::Message() << mbit << " Mbit/s, " << round_trip.count() << " us");
      Transfer transfer({.mbit = mbit, .round_trip = round_trip}, 1);
      play(transfer, 3);
      transfer.sends = 0;
      EXPECT_LT(play(transfer, 20), at_line_rate(transfer.path, kVideoSegment) * 1.05 + 1ms);
      EXPECT_LT(transfer.sends / 20, mbit * round_trip >= 500ms ? 20 : 80);
    }
  }
}

TEST(TcpTransfer, BatchedAcknowledgementsSaveRunsAndCostNoTime) {
  std::map<bool, std::int64_t> runs;
  for (const double mbit : {5, 25, 100, 400}) {
    for (const Duration round_trip : {3ms, 20ms, 100ms}) {
      std::map<bool, Duration> took;
      for (const bool batches : {false, true}) {
        Transfer transfer({.mbit = mbit, .round_trip = round_trip}, 1);
        transfer.batches_acks = batches;
        transfer.thins_acks = false;
        took[batches] = play(transfer, 20);
        runs[batches] += transfer.runs;
      }
      EXPECT_LT(took[true], took[false] * 1.01) << mbit << " Mbit/s, " << round_trip.count() << " us";
    }
  }
  EXPECT_LT(runs[true], runs[false] / 2);
}

TEST(TcpTransfer, MostAcknowledgementsAreRedundant) {
  std::map<bool, std::int64_t> read;
  for (const double mbit : {5, 25, 100, 400}) {
    for (const Duration round_trip : {3ms, 20ms, 100ms}) {
      SCOPED_TRACE(testing::Message() << mbit << " Mbit/s, " << round_trip.count() << " us");
      std::map<bool, Duration> took;
      for (const bool thins : {false, true}) {
        Transfer transfer({.mbit = mbit, .round_trip = round_trip}, 1);
        transfer.thins_acks = thins;
        took[thins] = play(transfer, 20);
        read[thins] += transfer.acknowledgements;
        EXPECT_EQ(transfer.connection.counters(transfer.now).timeouts, 0);
      }
      EXPECT_LT(took[true], took[false] * 1.035);
    }
  }
  EXPECT_LT(read[true], read[false] / 2);
}

// The viewer delays its acknowledgement of an odd segment, so the one before that must be read.
TEST(TcpTransfer, DroppedAcknowledgementsCauseNoProbe) {
  Transfer transfer({.round_trip = 10ms}, 1);
  play(transfer, 5);
  const std::uint64_t before = transfer.connection.counters(transfer.now).retransmitted;
  for (std::int64_t segments = 100; segments < 120; ++segments) {
    transfer.download(segments * Transfer::kMss);
    transfer.pass(2s);
  }
  EXPECT_EQ(transfer.connection.counters(transfer.now).retransmitted, before);
}

TEST(TcpTransfer, RandomLossCostsLittleTimeAndOnlyTheLostBytes) {
  Transfer transfer({.loss = 0.01}, 1);
  play(transfer, 3);
  EXPECT_LT(play(transfer, 100), at_line_rate(transfer.path, kVideoSegment) * 1.15);
  EXPECT_LT(transfer.connection.counters(transfer.now).retransmitted, transfer.dropped * 1.02);
}

TEST(TcpTransfer, ReorderingIsSoonNoLongerTakenForLoss) {
  Transfer transfer({.reordering = 0.05, .held = 8ms}, 1);
  play(transfer, 20);
  EXPECT_LT(transfer.connection.counters(transfer.now).retransmitted,
            transfer.dropped + transfer.received / 500);
}

TEST(TcpTransfer, BurstsFitAShortQueue) {
  Transfer transfer({.mbit = 15, .round_trip = 60ms, .queue = 10ms}, 1);
  play(transfer, 3);
  EXPECT_LT(play(transfer, 20), at_line_rate(transfer.path, kVideoSegment) * 1.15);
}

TEST(TcpTransfer, ALostPlaylistNeedsNoTimeout) {
  Transfer transfer({.loss = 1}, 1);
  transfer.after(10ms, [&] { transfer.path.loss = 0; });
  EXPECT_LT(transfer.download(600), 110ms);
  EXPECT_EQ(transfer.connection.counters(transfer.now).timeouts, 0);
}

// As when another download had kept the queue full, and backs off at the same loss.
TEST(TcpTransfer, RecoversQuicklyThoughTheRoundTripFallsBelowItsLeast) {
  for (const bool has_timestamps : {true, false}) {
    Transfer transfer({.mbit = 100, .round_trip = 100ms, .has_timestamps = has_timestamps}, 1);
    play(transfer, 3);
    transfer.path.loss = 1;
    transfer.after(150ms, [&] {
      transfer.path.loss = 0;
      transfer.path.round_trip = 60ms;
    });
    EXPECT_LT(transfer.download(kVideoSegment), has_timestamps ? 1000ms : 1500ms);
  }
}

TEST(TcpTransfer, APolicerIsNotFlooded) {
  Transfer transfer({.mbit = 100, .policed_mbit = 5}, 1);
  EXPECT_LT(transfer.download(20'000'000), 32s * 1.15);
  EXPECT_LT(transfer.dropped, transfer.received / 4);
}

TEST(TcpTransfer, ALongFastPathIsFilled) {
  Transfer transfer({.mbit = 200, .round_trip = 100ms, .loss = 0.001, .receive_buffer = 8'000'000}, 1);
  transfer.download(10'000'000);
  EXPECT_LT(transfer.download(50'000'000), at_line_rate(transfer.path, 50'000'000) * 1.15);
}

TEST(TcpTransfer, AnOutageLeavesTheMssAsItWasAndASmallerMtuDoesNot) {
  Transfer transfer({}, 1);
  play(transfer, 1);
  transfer.path.loss = 1;
  transfer.after(5s, [&] { transfer.path.loss = 0; });
  play(transfer, 2);
  EXPECT_EQ(transfer.connection.mss(), Transfer::kMss);
  transfer.path = {.mss = 1300, .says_too_big = false};
  EXPECT_LT(play(transfer, 1), 2s);
  EXPECT_LT(play(transfer, 10), 200ms);
}

TEST(TcpTransfer, ASilentlySmallMtuIsFoundWithinSeconds) {
  for (const std::int64_t mss : {1400, 524}) {
    Transfer transfer({.mss = mss, .says_too_big = false}, 1);
    EXPECT_LT(transfer.download(kVideoSegment), mss == 1400 ? 1s : 4s);
    EXPECT_LT(transfer.download(kVideoSegment), 200ms);
  }
}

}  // namespace
}  // namespace tidewave::net::tcp
