// The sampler, the gauge and the assessment together, against a model of viewers on one shared link.
#include "edge/pressure.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "edge/delivery_sampler.h"

namespace tidewave::edge {
namespace {

constexpr std::size_t kSegment = 1000;

class SharedLink {
 public:
  // A viewer whose own link takes `own_time` for a segment. Its first segments are not modelled.
  void add_viewers(int count, Duration own_time = 0s) {
    for (; count > 0; --count) {
      viewers_.push_back(std::make_shared<Viewer>(now_, now_ + Duration(random_() % 2'000'000), own_time));
    }
  }

  // How long it took for the edge to find itself strained, if it did.
  std::optional<Duration> run(Duration span) {
    std::optional<Duration> strained_after;
    for (const Instant start = now_; now_ - start < span;) {
      for (const auto& viewer : viewers_) play(viewer);
      now_ += kTick;
      gauge.add(sampler_.tick(now_));
      gauge.update(now_);
      assessment = pressure_.assess({.viewers = viewers_.size(), .admitted = admitted}, gauge, now_);
      if (assessment.strained && !strained_after) strained_after = now_ - start;
    }
    return strained_after;
  }

  bool refuses() const { return assessment.allowance.joins_per_second == 0; }
  void keep_viewers(std::size_t count) { viewers_.resize(count); }

  double capacity = 1000;  // In viewers.
  std::uint64_t admitted = 0;
  LinkGauge gauge;
  Assessment assessment;

 private:
  struct Viewer : http::ReplySink {
    Viewer(const Instant& now, Instant due, Duration own_time) : now(now), due(due), own_time(own_time) {}
    void reply(std::uint64_t /*ticket*/, http::Response /*response*/) override {}
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
    std::size_t undelivered() const override { return now < delivered ? 2 * kSegment : 0; }

    const Instant& now;
    Instant due;
    Duration own_time;
    Instant delivered;
  };

  void play(const std::shared_ptr<Viewer>& viewer) {
    if (now_ < viewer->due || now_ < viewer->delivered) return;
    const http::Responder responder(viewer, 0);
    const bool keeps_up =
        Delivery::note_segment(responder) == Delivery::Stage::kPlaying && now_ - viewer->due < 8s;
    sampler_.sending(responder, segment_, keeps_up, now_);
    Delivery::count(responder, segment_);
    link_free_ = std::max(link_free_, now_) + from_seconds(2 / capacity);
    viewer->delivered = std::max(link_free_, now_ + viewer->own_time);
    viewer->due += 2s;
  }

  const http::Response segment_{.body = Bytes(std::string(kSegment, 'x'))};
  Instant now_{1h};
  Instant link_free_;
  std::mt19937_64 random_;
  std::vector<std::shared_ptr<Viewer>> viewers_;
  DeliverySampler sampler_;
  Pressure pressure_;
};

TEST(Pressure, ALinkThatHalvesIsNoticedWithinASecond) {
  SharedLink link;
  link.add_viewers(850);
  EXPECT_FALSE(link.run(30s));
  EXPECT_FALSE(link.refuses());
  link.capacity = 500;
  EXPECT_LE(link.run(3s).value(), 1s);
  EXPECT_TRUE(link.refuses());
}

TEST(Pressure, ARushThatTheLinkCarriedDoesNotDelayLowering) {
  SharedLink link;
  link.add_viewers(850);
  link.run(30s);
  link.admitted = 400;
  link.run(2500ms);
  link.capacity = 500;
  EXPECT_LE(link.run(3s).value(), 1s);
}

TEST(Pressure, ALateLoopsVerdictsSlowJoinsAndLowerNobody) {
  LinkGauge gauge;
  Pressure pressure;
  Assessment last;
  for (int tick = 0; tick < 300; ++tick) {
    gauge.add(tick < 100 ? Deliveries{.prompt = 12} : Deliveries{.doubtful_prompt = 2, .doubtful_late = 10});
    gauge.update(Instant(tick * kTick));
    last = pressure.assess({.viewers = 1000}, gauge, Instant(tick * kTick));
    ASSERT_FALSE(last.strained || last.pacing);
  }
  EXPECT_EQ(last.allowance.joins_per_second, 20);
}

TEST(Pressure, AFullLinksCapacityIsLearntAndInTimeForgotten) {
  SharedLink link;
  link.add_viewers(900);
  link.run(30s);
  link.add_viewers(400);
  link.run(4s);
  link.keep_viewers(900);
  link.run(20s);
  EXPECT_NEAR(link.gauge.use().value(), 0.9, 0.08);
  link.keep_viewers(600);
  link.run(3s);
  EXPECT_FALSE(link.refuses());
  link.run(120s);
  EXPECT_FALSE(link.gauge.use());
}

TEST(Pressure, AnAudienceOnMixedLinksIsNotCongestion) {
  SharedLink link;
  for (const Duration own_time : {100ms, 300ms, 600ms, 900ms, 1300ms}) link.add_viewers(100, own_time);
  EXPECT_FALSE(link.run(300s));
  EXPECT_FALSE(link.gauge.use());
}

TEST(Pressure, SomeViewersTurningSlowIsNotCongestionWhileOthersPassAtOnce) {
  LinkGauge gauge;
  for (int tick = 0; tick < 200; ++tick) {
    gauge.add(tick < 100 ? Deliveries{.prompt = 12, .unhindered = 9}
                         : Deliveries{.prompt = 6, .late = 6, .unhindered = 4});
    gauge.update(Instant(tick * kTick));
    EXPECT_FALSE(gauge.congested_since());
  }
}

TEST(Pressure, AFloodOfSlowClientsIsNotCongestion) {
  SharedLink link;
  link.capacity = 1e6;
  link.add_viewers(200);
  link.run(30s);
  link.add_viewers(5000, 20s);
  EXPECT_FALSE(link.run(60s));
  EXPECT_FALSE(link.refuses());
}

// After 3 s in which `signs_at` gives each tick's signs.
Assessment assessed(const std::function<Signs(int)>& signs_at) {
  Pressure pressure;
  Assessment last;
  for (int tick = 0; tick < 60; ++tick) last = pressure.assess(signs_at(tick), {}, Instant(tick * kTick));
  return last;
}

TEST(Pressure, ALoopMustBeLateAgainAndAgainToCount) {
  EXPECT_EQ(assessed([](int tick) { return Signs{.timer_delay = tick % 3 == 0 ? 5s : 0s}; }).level(), 0);
  EXPECT_EQ(assessed([](int) { return Signs{.request_wait = 200ms}; }).allowance.joins_per_second, 0);
}

TEST(Pressure, ALoopThatHasBeenBehindAdmitsAgainOnlyAfterAQuietRoundOfSegments) {
  const auto refuses = [](int late_ticks, Duration wait_afterwards) {
    const auto signs = [&](int tick) {
      return Signs{.request_wait = tick < late_ticks ? 200ms : wait_afterwards};
    };
    return assessed(signs).allowance.joins_per_second == 0;
  };
  EXPECT_FALSE(refuses(0, 80ms));
  EXPECT_TRUE(refuses(10, 80ms));
  EXPECT_TRUE(refuses(30, 0ms));
  EXPECT_FALSE(refuses(10, 0ms));
}

TEST(Pressure, AQuotaThatIsUsedUpRefusesOnlyFromTheFirstSignsOfDelay) {
  const auto refuses = [](double quota, Duration wait) {
    const auto signs = [&](int) {
      return Signs{.vitals = {.quota = quota}, .request_wait = wait, .viewers = 1000};
    };
    return assessed(signs).allowance.joins_per_second.has_value();
  };
  EXPECT_FALSE(refuses(1, 40ms));
  EXPECT_TRUE(refuses(1, 80ms));
  EXPECT_FALSE(refuses(0.5, 80ms));
}

TEST(Pressure, AQuotaThatIsSpentOnBytesKeepsAReserve) {
  const auto refuses = [](double bytes_per_viewer_second) {
    Pressure pressure;
    LinkGauge link;
    Assessment last;
    for (int tick = 0; tick < 60; ++tick) {
      link.add({.bytes_served = 1000 * bytes_per_viewer_second * to_seconds(kTick)});
      link.update(Instant(tick * kTick));
      last = pressure.assess({.vitals = {.quota = 0.9}, .viewers = 1000}, link, Instant(tick * kTick));
    }
    return last.allowance.joins_per_second == 0;
  };
  EXPECT_TRUE(refuses(470'000));
  EXPECT_FALSE(refuses(4'700));
}

TEST(Pressure, ALoopThatKeepsBeingStoppedRefusesFromTheFirstSignsOfDelay) {
  const auto refuses = [](int ticks_per_stop, Duration wait) {
    const auto signs = [&](int tick) {
      return Signs{.timer_delay = tick % ticks_per_stop == 0 ? 50ms : 0ms, .request_wait = wait};
    };
    return assessed(signs).allowance.joins_per_second == 0;
  };
  EXPECT_TRUE(refuses(2, 80ms));
  EXPECT_FALSE(refuses(2, 40ms));
  EXPECT_FALSE(refuses(8, 80ms));
}

class ProcessorRoom : public testing::Test {
 protected:
  // The places after `span` of these signs, with `refusals` in each second.
  std::size_t places_after(Duration span, Signs signs, std::uint64_t refusals = 0) {
    Assessment last;
    for (const Instant end = now_ + span; now_ < end; now_ += kTick) {
      signs.refused = refused_ += refusals * kTick / 1s;
      last = pressure_.assess(signs, {}, now_);
    }
    return last.allowance.places;
  }

  static constexpr std::size_t kAny = Allowance().places;
  static constexpr Signs kStopped{.timer_delay = 70ms, .viewers = 10'000};
  static constexpr Signs kQuiet{.viewers = 9'000};

 private:
  Pressure pressure_;
  Instant now_{1h};
  std::uint64_t refused_ = 0;
};

TEST_F(ProcessorRoom, EndsWhereStopsBeganToDelayAndDoesNotGrowInLulls) {
  EXPECT_EQ(places_after(5s, {.timer_delay = 50ms, .viewers = 8'000}), kAny);
  places_after(3s, {.timer_delay = 50ms, .viewers = 10'000});
  EXPECT_EQ(places_after(2s, kStopped), 10'000);
  EXPECT_EQ(places_after(5s, kQuiet), 10'000);
  EXPECT_EQ(places_after(2s, {.timer_delay = 70ms, .viewers = 10'500}), 10'000);
}

TEST_F(ProcessorRoom, LeavesAReserveBelowTheAudienceThatKeptWaiting) {
  EXPECT_EQ(places_after(3s, {.request_wait = 200ms, .viewers = 10'000}), 8'500);
}

TEST_F(ProcessorRoom, IsForgottenSoonWhenAllDelayHasGone) {
  places_after(2s, kStopped);
  EXPECT_EQ(places_after(11s, kQuiet), kAny);
}

TEST_F(ProcessorRoom, IsKeptForAMinuteWhileSomeDelayRemains) {
  places_after(2s, kStopped);
  const auto places_after_lulls = [&](int count) {
    std::size_t places = 0;
    for (; count > 0; --count) {
      places_after(kTick, kStopped);
      places = places_after(5s, kQuiet);
    }
    return places;
  };
  EXPECT_EQ(places_after_lulls(11), 10'000);
  EXPECT_EQ(places_after_lulls(2), kAny);
}

TEST_F(ProcessorRoom, IsNotLearntFromACrowdAPauseOrASmallAudience) {
  EXPECT_EQ(places_after(5s, kStopped, 5000), kAny);
  places_after(3s, kQuiet);
  EXPECT_EQ(places_after(5 * kTick, {.timer_delay = 5s, .request_wait = 5s, .viewers = 10'000}), kAny);
  EXPECT_EQ(places_after(3s, kQuiet), kAny);
  EXPECT_EQ(places_after(5s, {.timer_delay = 70ms, .viewers = 100}), kAny);
}

TEST(Pressure, AnEdgePacesWhenItsSiteIsLoweredUnlessItIsBusy) {
  EXPECT_TRUE(assessed([](int) { return Signs{.lowered = true}; }).pacing);
  EXPECT_FALSE(assessed([](int) { return Signs{.vitals = {.processor = 0.9}, .lowered = true}; }).pacing);
}

TEST(Pressure, OnlyALoopThatRunsAndIsBehindAsksForLowering) {
  EXPECT_TRUE(assessed([](int) { return Signs{.request_wait = 600ms}; }).strained);
  EXPECT_FALSE(assessed([](int) { return Signs{.request_wait = 600ms, .viewers = 100}; }).strained);
  EXPECT_FALSE(assessed([](int) { return Signs{.timer_delay = 900ms, .request_wait = 900ms}; }).strained);
}

}  // namespace
}  // namespace tidewave::edge
