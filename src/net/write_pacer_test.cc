#include "net/write_pacer.h"

#include <gmock/gmock.h>

#include <fstream>

#include "net/host_tuning.h"
#include "net/loop.h"
#include "net/wake_wheel.h"

namespace tidewave::net {
namespace {

constexpr Instant kStart{1h};
// A packet of 45 segments takes 10 ms.
constexpr SendState kHome{.segment_size = 1448,
                          .window = 200,
                          .pacing_rate = 6'516'000,
                          .delivery_rate = 6'000'000,
                          .round_trip = 20ms};

TEST(WritePacer, KeepsTheKernelsRateThroughLateTicks) {
  WritePacer pacer;
  EXPECT_THAT(pacer.allow(kHome, kStart), testing::Optional(45 * 1448 - 128));
  EXPECT_EQ(pacer.due(), kStart + 10ms);
  pacer.allow(kHome, kStart + 14ms);
  EXPECT_EQ(pacer.due(), kStart + 20ms);
  pacer.allow(kHome, kStart + 100ms);
  EXPECT_EQ(pacer.due(), kStart + 105ms) << "a pause earns no burst";
}

TEST(WritePacer, SendsSmallerPacketsOnASlowLinkOrInASmallWindow) {
  SendState slow = kHome;
  slow.pacing_rate = 125'000;
  EXPECT_LE(WritePacer().allow(slow, kStart), 2 * 1448);
  SendState narrow = kHome;
  narrow.window = 10;
  EXPECT_LE(WritePacer().allow(narrow, kStart), 5 * 1448);
}

TEST(WritePacer, LeavesTheRestOfAReplyToTheKernelWhenThePathLimitsIt) {
  const std::vector<void (*)(SendState&)> causes{
      [](SendState& state) { state.recovering = true; },
      [](SendState& state) { state.unsent = 1; },
      [](SendState& state) { state.round_trip = 50us; },
      [](SendState& state) { state.delivery_rate *= 20; },
      [](SendState& state) { state.lost = 0.05; },
      [](SendState& state) { state.starting = true, state.lost = 0.001; },
      [](SendState& state) { state = {}; }};
  for (const auto cause : causes) {
    WritePacer pacer;
    pacer.allow(kHome, kStart);
    SendState state = kHome;
    cause(state);
    EXPECT_EQ(pacer.allow(state, kStart + 10ms), std::nullopt);
    EXPECT_TRUE(pacer.stands_aside() && !pacer.due());
    pacer.finish();
    EXPECT_FALSE(pacer.stands_aside());
  }
}

struct Sleeper {
  WakeHook hook;
  Instant due;
  bool done = false;
};

TEST(WakeWheel, WakesEverySleeperWhateverItsTimeAndThePausesBetween) {
  Loop loop;
  std::minstd_rand random(1);
  std::vector<Sleeper> sleepers(300);
  WakeWheel<Sleeper, &Sleeper::hook> wheel(loop, [&] {
    std::vector<Sleeper*> woken;
    wheel.turn([&](Sleeper& sleeper) { woken.push_back(&sleeper); });
    for (Sleeper* sleeper : woken) {
      sleeper->done = loop.now() >= sleeper->due;
      if (!sleeper->done) wheel.add(*sleeper, sleeper->due);
    }
    if (random() % 40 == 0) usleep(70'000);
  });
  for (Sleeper& sleeper : sleepers)
    wheel.add(sleeper, sleeper.due = loop.now() + 1us * (random() % 400'000) - 10ms);
  sleepers.pop_back();
  EXPECT_TRUE(loop.run_until([&] { return std::ranges::all_of(sleepers, &Sleeper::done); }, 60s));
}

TEST(HostTuning, NamesTheSysctlsThatAHostLacks) {
  const std::filesystem::path root = testing::TempDir() + "sysctls" + std::to_string(getpid());
  std::filesystem::create_directories(root / "net/ipv4");
  EXPECT_THAT(missing_sysctls(root), testing::SizeIs(2));
  std::ofstream(root / "net/ipv4/tcp_congestion_control") << "bbr\n";
  std::ofstream(root / "net/ipv4/tcp_tso_rtt_log") << "9\n";
  EXPECT_THAT(missing_sysctls(root), testing::ElementsAre("net.ipv4.tcp_tso_rtt_log = 17"));
  std::ofstream(root / "net/ipv4/tcp_tso_rtt_log") << "20\n";
  EXPECT_THAT(missing_sysctls(root), testing::IsEmpty());
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace tidewave::net
