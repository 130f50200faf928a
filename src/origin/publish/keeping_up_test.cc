// Origins keep up with their encoders on uneven disks, under a slow leader, and beside one that is cut off.
#include <gtest/gtest.h>

#include "support/ingest_rig.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class KeepingUp : public testing::Test, public Trio {
 protected:
  static constexpr int kRenditions = 3;

  // A segment every 2 s. Each origin gets a rendition's uploads one after another, at its own pace.
  void encode(const std::string& run, int segments) {
    const Duration phase = world.between(0s, 1s);
    for (std::size_t at = 0; at < kOrigins; ++at) {
      for (int rendition = 0; rendition < kRenditions; ++rendition) {
        Sender& sender = senders_.emplace_back(Sender{at, fmt::format("/ingest/{}/{}/", run, rendition)});
        for (int number = 0; number < segments; ++number)
          world.schedule(phase + number * 2s, [this, &sender, number] { add_segment(sender, number); });
      }
    }
  }

  double campaigns() {
    double all = 0;
    for (std::size_t at = 0; at < kOrigins; ++at) all += metric(at, "tidewave_origin_campaigns_total");
    return all;
  }

  void keep_busy(std::size_t at, Duration of_each_5ms, Duration span) {
    for (Duration time = world.between(0ms, 5ms); time < span; time += 5ms)
      world.schedule(time, [=, this] { host(at).compute(of_each_5ms); });
  }

  void encode_others(int channels, int segments) {
    for (int channel = 0; channel < channels; ++channel) encode(fmt::format("c{}@main.1", channel), segments);
  }

  timeline::Number listed(const std::string& name) {
    const timeline::Channel* channel = origin(leader() % kOrigins).state().channel(name);
    return channel == nullptr ? 0 : channel->newest().frontier();
  }

  void expect_to_keep_up(int channels) {
    encode_others(channels, 10);
    world.run_for(21s);
    EXPECT_EQ(std::ranges::count_if(senders_, [](const Sender& one) { return !one.waiting.empty(); }), 0);
    for (int channel = 0; channel < channels; ++channel) ASSERT_EQ(listed(fmt::format("c{}", channel)), 10);
  }

  // The main encoder stops after 20 s, and its backup goes on.
  Duration longest_standstill() {
    encode("match@main.1", 10);
    world.run_for(2s);
    encode("match@backup.1", 40);
    world.run_for(10s);
    Duration longest{};
    for (const Duration end = world.elapsed() + 30s; world.elapsed() < end;) {
      const Duration began = world.elapsed();
      const timeline::Number before = listed("match");
      while (listed("match") == before && world.elapsed() < end) world.run_for(100ms);
      longest = std::max(longest, world.elapsed() - began);
    }
    return longest;
  }

  Duration work_of_upload{};

 private:
  struct Sender {
    std::size_t origin = 0;
    std::string folder;
    std::deque<Call> waiting;  // The first is under way.
    Handle call;
  };

  void add_segment(Sender& sender, int number) {
    const bool was_idle = sender.waiting.empty();
    const auto add = [&](const std::string& path, const std::string& body) {
      sender.waiting.push_back({http::Method::kPut, path, bearer_header("ingest"), Bytes(body), 1min});
    };
    const std::string file = fmt::format("{}{}.ts", sender.folder, number);
    add(file, file);
    add(sender.folder + "index.m3u8",
        PackagerPlaylist{.first = std::max(number - 2, 0), .next = number + 1}.text());
    if (was_idle) send_next(sender);
  }

  void send_next(Sender& sender) {
    sender.call = client.send({host(sender.origin).name(), kIngestPort}, sender.waiting.front(),
                              [this, &sender](const Result<http::Response>& reply) {
                                if (work_of_upload > 0s && reply && reply->status != 503)
                                  host(sender.origin).compute(work_of_upload);
                                sender.waiting.pop_front();
                                if (!sender.waiting.empty()) send_next(sender);
                              });
  }

  std::deque<Sender> senders_;
};

TEST_F(KeepingUp, OnDisksWhoseSyncsAreUneven) {
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).disk().sync_spread = 100ms;
  ASSERT_TRUE(form());
  expect_to_keep_up(40);
}

TEST_F(KeepingUp, UnderASlowLeader) {
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).disk().sync_time = 15ms;
  ASSERT_TRUE(form());
  const auto recover = host(leader()).stutter(80ms, 95ms);
  expect_to_keep_up(80);
  recover();
}

TEST_F(KeepingUp, OnUnevenDisksThoughTheLoopsAreNearlyFull) {
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).disk().sync_spread = 100ms;
  ASSERT_TRUE(form());
  for (std::size_t at = 0; at < kOrigins; ++at) keep_busy(at, 4500us, 21s);
  expect_to_keep_up(40);
}

TEST_F(KeepingUp, OnUnevenDisksThoughTheLoopsWaitLongForCores) {
  shares_cores = true;
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).disk().sync_spread = 30ms;
  ASSERT_TRUE(form());
  const std::array recoveries{host(0).stutter(40ms, 47ms), host(1).stutter(45ms, 53ms),
                              host(2).stutter(50ms, 59ms)};
  expect_to_keep_up(60);
  for (const auto& recover : recoveries) recover();
}

TEST_F(KeepingUp, WithFewEntriesWhileTheLoopsAreBusy) {
  ASSERT_TRUE(form());
  for (std::size_t at = 0; at < kOrigins; ++at) keep_busy(at, 3500us, 21s);
  const double before = figure(0, "position");
  expect_to_keep_up(100);
  EXPECT_LT(figure(0, "position") - before, 21s / 20ms);
}

TEST_F(KeepingUp, TheLeadStaysThoughWhoeverHasItAnswersSlowly) {
  ASSERT_TRUE(form());
  for (std::size_t at = 0; at < kOrigins; ++at) keep_busy(at, 3500us, 21s);
  world.run_for(2s);
  const double before = campaigns();
  for (Duration time{}; time < 19s; time += 10ms) {
    world.schedule(time, [this] {
      const std::size_t leading = leader();
      for (std::size_t from = 0; from < kOrigins; ++from) {
        for (std::size_t to = 0; to < kOrigins; ++to)
          world.link(host(from), host(to)).delay = from == leading || to == leading ? 70ms : 1ms;
      }
      if (leading < kOrigins) host(leading).compute(2500us);
    });
  }
  world.run_for(19s);
  EXPECT_EQ(campaigns(), before);
}

// The origins have time for 166 channels.
TEST_F(KeepingUp, TheOldestEventsDoPastTheOriginsLimit) {
  constexpr int kOld = 100;
  work_of_upload = 2ms;
  ASSERT_TRUE(form());
  encode_others(kOld, 12);
  world.run_for(4s);
  for (int channel = 0; channel < 150; ++channel) encode(fmt::format("added{}@main.1", channel), 10);
  world.run_for(8s);
  const double before = campaigns();
  for (int made = 7; made <= 12; ++made) {
    world.run_for(2s);
    for (int channel = 0; channel < kOld; ++channel)
      ASSERT_GE(origin(0).state().channel(fmt::format("c{}", channel))->newest().frontier(), made - 1)
          << channel;
  }
  EXPECT_EQ(campaigns(), before);
}

TEST_F(KeepingUp, AChannelWithPriorityDoesOnDisksThatAreShort) {
  settings.ingest.channels["match"].priority = true;
  for (std::size_t at = 0; at < kOrigins; ++at) {
    host(at).disk().sync_time = 100ms;
    host(at).disk().syncs_at_once = 2;
  }
  ASSERT_TRUE(form());
  encode_others(30, 10);
  world.run_for(4s);
  ASSERT_EQ(publish(0).status / 100, 2);
  EXPECT_LT(keep_publishing(0, 10s, 1s) / 1ms, 1000);
}

TEST_F(KeepingUp, ABackupTakesOverInTimeBesideAnOriginThatHearsNoPeer) {
  ASSERT_TRUE(form());
  host((leader() + 1) % kOrigins).close(kPeerPort);
  EXPECT_LT(longest_standstill() / 1ms, 6000);
}

TEST_F(KeepingUp, ABackupTakesOverInTimeBesideAnOriginWhoseCopiesWait) {
  struct RefusesCopiesOfOne : http::Handler {
    void handle(const http::Request& request, http::Responder responder) override {
      if (request.method == http::Method::kPut && request.caller->name == refused)
        return responder.send(http::text_response(503, "not now"));
      next->handle(request, responder);
    }
    http::Handler* next = nullptr;
    std::string refused;
  };
  ASSERT_TRUE(form());
  std::array<RefusesCopiesOfOne, kOrigins> ports;
  for (std::size_t at = 0; at < kOrigins; ++at) {
    ports[at].next = &origin(at).peer_handler();
    ports[at].refused = host((leader() + 1) % kOrigins).name();
    host(at).serve(kPeerPort, ports[at]);
  }
  EXPECT_LT(longest_standstill() / 1ms, 6000);
}

// Its requests all came at the start, and each is read once the one before it has been answered.
TEST_F(KeepingUp, ABackupTakesOverInTimeBesideAnotherChannelsBacklogOnOneConnection) {
  ASSERT_TRUE(form());
  const auto connection = std::make_shared<ingest::Rig::Reply>();
  for (Duration age{}; age < 40s; age += 500ms) {
    world.schedule(age, [=, this] {
      connection->age = age;
      const std::string path = fmt::format("/ingest/other@main.1/{}.ts", age / 1ms);
      const std::array<http::Header, 1> headers{{{"Authorization", "Bearer ingest"}}};
      origin(0).ingest_handler().handle({http::Method::kPut, path, headers, Bytes(path)}, {connection, 0});
    });
  }
  EXPECT_LT(longest_standstill() / 1ms, 6000);
  EXPECT_EQ(connection->response.status, 200);
}

}  // namespace
}  // namespace tidewave::origin
