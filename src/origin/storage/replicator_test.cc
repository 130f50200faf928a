#include "origin/storage/replicator.h"

#include <gtest/gtest.h>

#include "base/memory_tally.h"
#include "origin/storage/copy_request.h"
#include "sim/world/world.h"

namespace tidewave::origin {
namespace {

// Origin 1 stores what it is sent within 10 ms, and origin 2 within `lag`.
class TwoPeers final : public Transport {
 public:
  explicit TwoPeers(Scheduler& scheduler) : scheduler_(scheduler) {}

  Handle send(const Address& to, Call call, Done done) override {
    const bool is_third = to.host == "origin-2";
    const Duration wait = is_third ? lag : 10ms;
    const std::size_t objects = std::ranges::count(call.target, ',') + 1;
    return scheduler_.after(std::min(wait, call.timeout),
                            [=, this, charge = bodies_of_calls.charge(is_third ? call.body.size() : 0)] {
                              if (wait > call.timeout) return done(fail("timed out"));
                              if (is_third) third_copies += objects;
                              done(http::Response{.body = Bytes(std::string(objects, kCopyStored))});
                            });
  }

  Duration lag = 1h;
  std::size_t third_copies = 0;
  MemoryTally bodies_of_calls;

 private:
  Scheduler& scheduler_;
};

// The size of an upload, and whether its encoder sends it to all origins.
class ThirdCopies : public testing::TestWithParam<std::tuple<std::size_t, bool>> {
 protected:
  static constexpr std::size_t kMaxBuffered = 64 << 20;

  ThirdCopies() {
    store_.open([](const Result<>&) {});
    store_.limit_writes(kMaxBuffered);
    world.run_for(1s);
  }

  // Uploads 60 MB in a second. Gives the most memory that they took.
  std::uint64_t upload_many() {
    const auto [size, is_sent_to_all] = GetParam();
    const int count = static_cast<int>(60'000'000 / size);
    std::uint64_t most = 0;
    for (int nth = 0; nth < count; ++nth) {
      const Bytes body(fmt::format("{:<{}}", uploaded++, size));
      replicator_.replicate(VerifiedBody::at_ingest(body.keeping(bodies_.charge(size))), false,
                            [this](const Result<std::uint8_t>& holders) { stored += holders ? 1 : 0; },
                            {.is_sent_to_all = is_sent_to_all});
      world.run_for(Duration(1s) / count);
      most = std::max({most, bodies_.bytes(), peers.bodies_of_calls.bytes()});
    }
    world.run_for(5s);
    return most;
  }

  sim::World world;
  sim::Host& host = world.add_host("origin-0");
  TwoPeers peers{host};
  std::size_t uploaded = 0;
  std::size_t stored = 0;

 private:
  metrics::Registry registry_;
  MemoryTally bodies_;
  Fleet fleet_{.origins = {{"origin-0", {"origin-0", 1}},
                           {"origin-1", {"origin-1", 1}},
                           {"origin-2", {"origin-2", 1}}}};
  ObjectStore store_{host, host.disk(), registry_};
  Replicator replicator_{host, peers, fleet_, 0, store_, registry_};
};

INSTANTIATE_TEST_SUITE_P(, ThirdCopies,
                         testing::Combine(testing::Values(30'000, 1'000'000), testing::Bool()));

TEST_P(ThirdCopies, ASilentPeerHoldsAQuarterOfMaxBufferedAndGetsThemAllOnceItIsBack) {
  EXPECT_LT(upload_many(), kMaxBuffered / 4 + 2'000'000);
  EXPECT_EQ(stored, uploaded);

  const std::size_t missed = uploaded;
  peers.lag = 200ms;
  upload_many();
  EXPECT_EQ(peers.third_copies, uploaded - missed);
}

}  // namespace
}  // namespace tidewave::origin
