// The rehearsal's packager against real origins in virtual time: far apart, and short of processor time.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "origin/consensus/messages.h"
#include "rehearse/packager.h"
#include "support/known_issue.h"
#include "support/origin_trio.h"

namespace tidewave::rehearse {
namespace {

using origin::kOrigins;

class Broadcast : public origin::Trio {
 public:
  using Trio::Trio;

  void begin(int channels, bool send_to_all, Duration length) {
    client.token = "ingest";
    Programme& programme = options_.programme;
    programme.start = client.wall_time() + 8s;
    programme.byte_scale = programme.side_byte_scale = 0.0001;
    programme.channels = {"match"};
    for (int side = 1; side < channels; ++side) programme.channels.push_back(fmt::format("side-{}", side));
    for (std::size_t at = 0; at < kOrigins; ++at) options_.origins.push_back({host(at).name(), kIngestPort});
    options_.send_to_all = send_to_all;
    options_.until = programme.due(0, 0) + length;
    packager_.emplace(client, client, options_);
  }

  // From when a segment was due until its playlist was acknowledged.
  Duration longest_wait(const std::function<bool(const Acknowledgement&)>& counts) const {
    Duration longest{};
    for (const Acknowledgement& segment : packager().acknowledged()) {
      if (counts(segment))
        longest = std::max(longest, segment.at - options_.programme.due(segment.channel, segment.number));
    }
    return longest;
  }

  void expect_every_segment_listed() {
    EXPECT_EQ(packager().segments_too_late(), 0);
    EXPECT_EQ(packager().acknowledged().size(), packager().segments_due());
    std::set<Digest> listed;
    for (const std::string& channel : options_.programme.channels) {
      origin(0).state().for_each_object(
          channel, [&](const timeline::Object& object) { listed.insert(object.digest); });
    }
    EXPECT_EQ(listed.size(), packager().segments_due());
  }

 private:
  const Packager& packager() const { return packager_.value(); }

  Packager::Options options_;
  std::optional<Packager> packager_;
};

enum class Fault { kNone, kLeaderPaused, kFollowerPaused, kLeaderCutOff, kFollowerCutOff, kLeaderKilled };

// Origins are 70 ms apart, and the fault lasts for 15 s. The seed moves it through a segment's 2 s.
Duration longest_wait_with(Fault fault, bool send_to_all, int seed) {
  Broadcast run(seed);
  for (std::size_t from = 0; from < kOrigins; ++from) {
    for (std::size_t to = 0; to < kOrigins; ++to) run.world.link(run.host(from), run.host(to)).delay = 35ms;
  }
  EXPECT_TRUE(run.form());
  run.begin(5, send_to_all, 30s);
  run.world.run_for(8s + seed * 250ms);
  const bool strikes_follower = fault == Fault::kFollowerPaused || fault == Fault::kFollowerCutOff;
  const std::size_t victim = (run.leader() + (strikes_follower ? 1 + seed % 2 : 0)) % kOrigins;
  sim::Host& host = run.host(victim);
  const auto cut = [&](int is_cut) {
    for (std::size_t other = 0; other < kOrigins; ++other)
      run.world.link(host, run.host(other)).cut = run.world.link(run.host(other), host).cut = is_cut;
  };
  if (fault == Fault::kLeaderPaused || fault == Fault::kFollowerPaused) host.pause();
  if (fault == Fault::kLeaderCutOff || fault == Fault::kFollowerCutOff) cut(1);
  if (fault == Fault::kLeaderKilled) host.kill();
  run.world.run_for(15s);
  cut(0);
  host.running() ? host.resume() : run.start(victim);
  run.world.run_for(12s);
  run.expect_every_segment_listed();
  return run.longest_wait([](const Acknowledgement& one) { return one.number >= Programme::kLeadIn; });
}

class FarOrigins : public testing::TestWithParam<Fault> {
 protected:
  static Duration longest_wait(bool send_to_all) {
    Duration longest{};
    for (int seed = 1; seed <= 8; ++seed)
      longest = std::max(longest, longest_wait_with(GetParam(), send_to_all, seed));
    fmt::print("the longest wait was {} ms\n", longest / 1ms);
    return longest;
  }
};
INSTANTIATE_TEST_SUITE_P(OneFault, FarOrigins,
                         testing::Values(Fault::kNone, Fault::kLeaderPaused, Fault::kFollowerPaused,
                                         Fault::kLeaderCutOff, Fault::kFollowerCutOff, Fault::kLeaderKilled));

TEST_P(FarOrigins, APackagerThatSendsToAllThreeLosesNothingAndWaitsUnderASecond) {
  EXPECT_LT(longest_wait(/*send_to_all=*/true) / 1ms, 1000);
}

// It gives each origin 0.6 s, which is less than a change of leader and a publish take at this distance.
TEST_P(FarOrigins, OneThatSendsToOneLosesNothing) {
  const auto wait = longest_wait(/*send_to_all=*/false) / 1ms;
  if (GetParam() != Fault::kLeaderKilled) {
    EXPECT_LT(wait, 1000);
  } else {
    EXPECT_KNOWN_ISSUE("packager-moves-late", wait, testing::Lt(1000), testing::Lt(1500));
  }
}

// Each segment then spends 0.6 s at each origin in vain, before it is given longer.
TEST(OriginsThatNeedLongerThanTheTimeout, LeaveNoPackagerEverFurtherBehind) {
  const auto longest_wait = [](bool send_to_all) {
    Broadcast run(1);
    for (std::size_t at = 0; at < kOrigins; ++at) run.host(at).disk().sync_time = 300ms;
    EXPECT_TRUE(run.form());
    run.begin(1, send_to_all, 60s);
    run.world.run_for(2min);
    if (send_to_all) run.expect_every_segment_listed();
    return run.longest_wait([](const Acknowledgement&) { return true; }) / 1ms;
  };
  EXPECT_LT(longest_wait(/*send_to_all=*/true), 2000);
  EXPECT_KNOWN_ISSUE("packager-moves-late", longest_wait(/*send_to_all=*/false), testing::Lt(2000),
                     testing::Lt(70'000));
}

// Origins on slow processors, of which 40 channels take nearly half. For 10 s they are four times as slow.
class StarvedOrigins : public testing::TestWithParam<int>, public Broadcast {
 protected:
  StarvedOrigins() : Broadcast(GetParam()) {}

  // One origin reads each upload, and all three apply it.
  void charge(const sim::Host& from, const sim::Host& to, const http::Request& request) {
    sim::Host& origin = *world.find_host(to.name());
    if (&from == &client) return origin.compute(cost_ / 4);
    if (request.path() != origin::kMessagePath) return;
    const auto state = codec::decode<origin::Message>(request.body.view())->peer_state.hard_state;
    if (state.proposal.empty() || charged_[to.name()] >= state.vote.accepted) return;
    charged_[to.name()] = state.vote.accepted;
    origin.compute(cost_ * std::ssize(codec::decode<origin::LogEntry>(state.proposal.view())->receipts));
  }

  Duration cost_ = 1ms;

 private:
  std::map<std::string, origin::Position> charged_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StarvedOrigins, testing::Values(1, 3, 4, 7, 12, 14, 17));

TEST_P(StarvedOrigins, LoseNothingAndCatchUpBeginningWithTheMatch) {
  settings.ingest.channels["match"].priority = true;
  ASSERT_TRUE(form());
  world.on_request = [this](const auto&... call) { charge(call...); };
  begin(40, /*send_to_all=*/false, 40s);
  world.run_for(6s);
  cost_ *= 4;
  world.run_for(10s);
  cost_ /= 4;
  world.run_for(26s);

  expect_every_segment_listed();
  // Number 8 is due when the shortage ends.
  EXPECT_LT(longest_wait([](const auto& one) { return one.channel == 0 && one.number >= 9; }) / 1ms, 1000);
  EXPECT_LT(longest_wait([](const auto& one) { return one.number >= 17; }) / 1ms, 1000);
}

}  // namespace
}  // namespace tidewave::rehearse
