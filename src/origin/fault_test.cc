// What one faulty origin costs, in simulated time. Prints the figures that the journal quotes.
#include <gtest/gtest.h>

#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

using Act = std::function<void(Trio& trio, std::size_t victim)>;

struct Fault {
  const char* name;
  Act begin;
  Act end = [](Trio& trio, std::size_t) { trio.world.heal(); };
};

void PrintTo(const Fault& fault, std::ostream* out) {
  *out << fault.name;
}

void restart(Trio& trio, std::size_t victim) {
  trio.start(victim);
}

void cut(Trio& trio, std::size_t from, std::size_t to) {
  trio.world.link(trio.host(from % kOrigins), trio.host(to % kOrigins)).cut = true;
}

void stutter(Trio& trio, std::size_t victim) {
  sim::Host& host = trio.host(victim);
  for (Duration at{}; at < 5s; at += 1s) {
    trio.world.schedule(at, [&host] { host.pause(); });
    trio.world.schedule(at + 900ms, [&host] { host.resume(); });
  }
}

void move_far_away(Trio& trio, std::size_t victim) {
  for (const std::size_t step : {1, 2}) {
    sim::Host& peer = trio.host((victim + step) % kOrigins);
    trio.world.link(trio.host(victim), peer).delay = trio.world.link(peer, trio.host(victim)).delay = 200ms;
  }
}

void roll_back(Trio& trio, std::size_t victim) {
  sim::Host& host = trio.host(victim);
  trio.world.schedule(2s, [&trio, &host, victim, old = host.disk().image()] {
    host.kill();
    host.disk().restore(old);
    trio.start(victim);
  });
}

void corrupt_every_file(Trio& trio, std::size_t victim) {
  sim::MemoryDisk& disk = trio.host(victim).disk();
  for (const auto& [path, content] : disk.image()) {
    if (!content.empty()) disk.corrupt(path);
  }
}

const Fault kFaults[] = {
    {"None", [](Trio&, std::size_t) {}},
    {"Killed", [](Trio& trio, std::size_t at) { trio.host(at).kill(); }, restart},
    {"PowerCut", [](Trio& trio, std::size_t at) { trio.host(at).cut_power(); }, restart},
    {"Paused", [](Trio& trio, std::size_t at) { trio.host(at).pause(); },
     [](Trio& trio, std::size_t at) { trio.host(at).resume(); }},
    {"Stuttering", stutter},
    {"SlowSyncs", [](Trio& trio, std::size_t at) { trio.host(at).disk().sync_time = 2s; },
     [](Trio& trio, std::size_t at) { trio.host(at).disk().sync_time = 1ms; }},
    {"FullDisk", [](Trio& trio, std::size_t at) { trio.host(at).disk().full = true; },
     [](Trio& trio, std::size_t at) { trio.host(at).disk().full = false; }},
    {"Mute", [](Trio& trio, std::size_t at) { cut(trio, at, at + 1), cut(trio, at, at + 2); }},
    {"Deaf", [](Trio& trio, std::size_t at) { cut(trio, at + 1, at), cut(trio, at + 2, at); }},
    {"OneLinkCut", [](Trio& trio, std::size_t at) { cut(trio, at, at + 1), cut(trio, at + 1, at); }},
    {"OneLinkCutOneWay", [](Trio& trio, std::size_t at) { cut(trio, at + 1, at); }},
    {"Distant", move_far_away},
    {"RolledBack", roll_back},
    {"Emptied", [](Trio& trio, std::size_t at) { trio.host(at).kill(), trio.host(at).disk().restore({}); },
     restart},
    {"EmptiedWhileRunning", [](Trio& trio, std::size_t at) { trio.host(at).disk().restore({}); }},
    {"Corrupted", [](Trio& trio, std::size_t at) { trio.host(at).kill(), corrupt_every_file(trio, at); },
     restart},
    {"CorruptedWhileRunning", corrupt_every_file},
};

void put_client_beside(Trio& trio, std::size_t at) {
  trio.world.link(trio.client, trio.host(at)) = trio.world.link(trio.host(at), trio.client) = {};
}

class OneFault : public testing::TestWithParam<std::tuple<Fault, int>> {};

TEST_P(OneFault, PausesPublishingForUnderASecondAndIsRepaired) {
  const auto& [fault, round_trip_ms] = GetParam();
  Duration worst_usual{};
  Duration worst{};
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Trio trio(seed);
    trio.world.usual_link.delay = Duration(round_trip_ms * 500);
    trio.settings.log_history.bytes = seed % 2 == 0 ? 1 << 10 : 1 << 20;
    trio.to_all_three = seed % 3 == 0;
    ASSERT_TRUE(trio.form());
    trio.world.run_for(1s);
    const std::size_t victim = (trio.leader() + (seed < 6 ? 0 : seed - 5)) % kOrigins;
    const std::size_t entrance = (victim + 1) % kOrigins;
    put_client_beside(trio, entrance);
    const Duration usual = trio.keep_publishing(entrance, 2s);

    trio.world.schedule(trio.world.between(0s, 400ms), [&, begin = fault.begin] { begin(trio, victim); });
    const Duration during = trio.keep_publishing(entrance, 6s, 20ms);
    fault.end(trio, victim);
    put_client_beside(trio, entrance);
    const Duration longest = std::max(during, trio.keep_publishing(entrance, 3s, 20ms));
    EXPECT_LT(longest - usual, 1s);
    EXPECT_TRUE(trio.repaired_within(27s)) << trio.summary();
    worst = std::max(worst, longest);
    worst_usual = std::max(worst_usual, usual);
  }
  fmt::print("{} at {} ms: a segment took {} ms at most, and {} ms before\n", fault.name, round_trip_ms,
             worst / 1ms, worst_usual / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Origins, OneFault,
                         testing::Combine(testing::ValuesIn(kFaults), testing::Values(1, 80)),
                         [](const auto& test) {
                           return fmt::format("{}At{}ms", std::get<0>(test.param).name,
                                              std::get<1>(test.param));
                         });

// Stops one origin after `step` events of a publish. False if the publish had fewer.
bool stop_during_a_publish(std::size_t step, std::size_t entrance, std::size_t victim, bool power) {
  Trio trio;
  EXPECT_TRUE(trio.form());
  EXPECT_LT(trio.keep_publishing(0, 300ms), 1s);
  const std::size_t lead = trio.leader();
  entrance = (lead + entrance) % kOrigins;
  victim = (lead + victim) % kOrigins;

  std::size_t events = 0;
  trio.between_events = [&] {
    if (events++ == step) power ? trio.host(victim).cut_power() : trio.host(victim).kill();
  };
  const Duration begun = trio.world.elapsed();
  const bool taken = trio.publish(entrance).status / 100 == 2;
  trio.between_events = [] {};
  if (events <= step) return false;
  EXPECT_TRUE(taken || victim == entrance);
  if (victim != entrance) {
    EXPECT_LT(trio.world.elapsed() - begun, 1s);
  }
  EXPECT_LT(trio.keep_publishing((victim + 1) % kOrigins, 1us), 1s);
  trio.start(victim);
  EXPECT_TRUE(trio.repaired_within(10s)) << trio.summary();
  return true;
}

TEST(Origin, MayDieAtAnyStepOfAPublish) {
  // Counted from the leader: who takes the upload, and who dies.
  for (const auto& [entrance, victim] : {std::pair(0, 0), {0, 1}, {1, 0}, {1, 1}, {1, 2}}) {
    for (const bool power : {false, true}) {
      std::size_t step = 0;
      for (; stop_during_a_publish(step, entrance, victim, power); ++step) {
        ASSERT_FALSE(HasFailure()) << fmt::format("step {}, entrance {}, victim {}", step, entrance, victim);
      }
      EXPECT_GT(step, 50U);
    }
  }
}

}  // namespace
}  // namespace tidewave::origin
