// A channel's stored settings change while one origin hears nothing.
#include <gmock/gmock.h>

#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class StaleSettings : public testing::Test, public Trio {
 protected:
  // What is stored for "match" is the key for its uploads and revocations. Sessions then last longer too.
  StaleSettings() {
    settings.revocation.defaults = {TokenCheck::of({"ingest"}), 5s};
    settings.take_stored = [](const timeline::StoredSettings& stored, Settings& all) {
      for (const auto& [name, channel] : stored.channels) {
        const std::string key(channel.json.view());
        all.ingest.channels[name].ingest_key_sha256 = Digest::of(key).hex();
        all.revocation.channels[name] = {TokenCheck::of({key}), 5h};
      }
    };
  }

  void start_all() {
    ASSERT_TRUE(form());
    lead = leader();
    stale = (lead + 1) % kOrigins;
  }

  void cut_off(int is_cut) {
    for (std::size_t other = 0; other < kOrigins; ++other) world.link(host(other), host(stale)).cut = is_cut;
  }

  std::optional<Result<ingest::IngestResult>>& store(std::size_t at, const char* key) {
    auto& outcome = outcomes_.emplace_back();
    const timeline::StoreSettings change{Bytes(key),
                                         origin(at).state().stored_settings().version_of("match")};
    origin(at).commit(ingest::IngestRequest{"match", change},
                      [&](const auto& verdict) { outcome = verdict; });
    return outcome;
  }

  void change_unheard(const char* key) {
    start_all();
    cut_off(1);
    store(lead, key);
    world.run_for(1s);
  }

  // With the key of before.
  const int& send(http::Method method, std::string target, const char* body) {
    int& status = statuses_.emplace_back();
    calls_.push_back(client.send({host(stale).name(), kIngestPort},
                                 {method, std::move(target), bearer_header("ingest"), Bytes(body), 1min},
                                 [&](const auto& reply) { status = reply.value().status; }));
    return status;
  }

  void heal_after(Duration span) {
    world.run_for(span);
    cut_off(0);
    world.run_for(10s);
  }

  bool is_revoked(std::string_view channel, Duration later = 0s) {
    const timeline::State& state = origin(lead).state();
    return state.restrictions().is_revoked(timeline::subject_key(channel, "ann"), state.clock() + later);
  }

  static constexpr const char* kMaster = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=777\nvideo.m3u8\n";
  static constexpr const char* kAnn = R"({"subjects": ["ann"]})";
  std::size_t lead = 0;
  std::size_t stale = 0;

 private:
  std::deque<std::optional<Result<ingest::IngestResult>>> outcomes_;
  std::deque<int> statuses_;
  std::vector<Handle> calls_;
};

TEST_F(StaleSettings, AKeyThatAnEditionHasWithdrawnUploadsNothingAndRevokesNobody) {
  start_all();
  cut_off(1);
  const timeline::ChangeMembership change{timeline::PutEdition{{.number = 1}}};
  origin(lead).commit(ingest::IngestRequest{.what = change}, [](const auto&) {});
  world.run_for(1s);
  awaits_settings = [this](std::size_t at) {
    return at == stale && origin(at).state().membership()->editions.last;
  };
  const int& master = send(http::Method::kPut, "/ingest/match@main.1/master.m3u8", kMaster);
  const int& revocation = send(http::Method::kPost, "/revocations/match", kAnn);
  world.run_for(300ms);
  cut_off(0);
  ASSERT_TRUE(world.run_until([&] { return awaits_settings(stale); }, 5s));
  world.run_for(300ms);
  settings.ingest.token = TokenCheck::of({"new"});
  settings.revocation.defaults = {TokenCheck::of({"new"}), 5s};
  ASSERT_TRUE(origin(stale).reconfigure(fleet, settings));
  awaits_settings = [](std::size_t) { return false; };
  world.run_for(5s);
  EXPECT_THAT((std::array{master, revocation}), testing::ElementsAre(401, 401));
  EXPECT_FALSE(is_revoked("match"));
}

TEST_F(StaleSettings, AWithdrawnKeyUploadsNothingAndRevokesNobody) {
  change_unheard("new");
  const int& file = send(http::Method::kPut, "/ingest/match@main.1/0.ts", "false");
  const int& master = send(http::Method::kPut, "/ingest/match@main.1/master.m3u8", kMaster);
  const int& revocation = send(http::Method::kPost, "/revocations/match", kAnn);
  const int& of_another_channel = send(http::Method::kPost, "/revocations/other", kAnn);
  heal_after(300ms);
  EXPECT_THAT((std::array{file, master, revocation, of_another_channel}),
              testing::ElementsAre(401, 401, 401, 200));
  EXPECT_FALSE(is_revoked("match"));
  EXPECT_TRUE(is_revoked("other"));
}

TEST_F(StaleSettings, AKeyThatStaysIsObeyedByTheNewSettings) {
  change_unheard("ingest");
  const int& file = send(http::Method::kPut, "/ingest/match@main.1/0.ts", "true");
  const int& master = send(http::Method::kPut, "/ingest/match@main.1/master.m3u8", kMaster);
  const int& revocation = send(http::Method::kPost, "/revocations/match", kAnn);
  heal_after(300ms);
  EXPECT_THAT((std::array{file, master, revocation}), testing::Each(200));
  EXPECT_TRUE(is_revoked("match", 5h));
}

TEST_F(StaleSettings, OneChannelsChangesHoldUpNoRevocation) {
  start_all();
  const int& own = send(http::Method::kPost, "/revocations/match", kAnn);
  const int& other = send(http::Method::kPost, "/revocations/other", kAnn);
  for (int i = 0; i < 25; ++i) {
    store(lead, "ingest");
    world.run_for(40ms);
  }
  EXPECT_THAT((std::array{own, other}), testing::Each(200));
}

// The parameter says whether the origin that is cut off is the leader.
class RetiredToken : public StaleSettings, public testing::WithParamInterface<bool> {
 protected:
  void reload(std::size_t at, const Settings& with) { EXPECT_TRUE(origin(at).reconfigure(fleet, with)); }

  // A master comes that far into a cut. A reload then retires its token, and the cut goes on for a while.
  bool is_published(Duration cut_before, Duration cut_after, bool reloads_all = true) {
    start_all();
    EXPECT_LT(publish(lead).status, 300);
    world.run_for(3s);
    stale = (leader() + (GetParam() ? 0 : 1)) % kOrigins;
    lead = (stale + 2) % kOrigins;
    cut_off(1);
    mute(cut_before == 0s ? 1 : 0);
    keep_publishing(lead, cut_before, 1s);
    send(http::Method::kPut, "/ingest/match@main.1/master.m3u8", kMaster);
    world.run_for(1s);
    EXPECT_FALSE(has_master());
    Settings retired = settings;
    retired.ingest.token = TokenCheck::of({"new"});
    for (std::size_t at = 0; at < kOrigins; ++at) {
      if (reloads_all || at == stale) reload(at, retired);
    }
    keep_publishing(lead, cut_after, 1s);
    mute(0);
    heal_after(0s);
    return has_master();
  }

  // Early in a cut it still sends, and would be heard at once.
  void mute(int is_mute) {
    for (std::size_t other = 0; other < kOrigins; ++other) world.link(host(stale), host(other)).cut = is_mute;
  }

  bool has_master() {
    const auto& master = origin(lead).state().channel("match")->newest().master;
    return master && master->variants.at(0).bandwidth == 777;
  }
};

INSTANTIATE_TEST_SUITE_P(LeaderOrNot, RetiredToken, testing::Bool());

TEST_P(RetiredToken, PublishesNothingThatWasWaiting) {
  EXPECT_FALSE(is_published(10s, 15s, /*reloads_all=*/false));
}

TEST_P(RetiredToken, PublishesNothingThatWasSubmitted) {
  EXPECT_FALSE(is_published(0s, 0s));
}

TEST_P(RetiredToken, PublishesNothingThatWasSubmittedLongBeforeTheCutHeals) {
  EXPECT_FALSE(is_published(0s, 15s));
}

TEST_P(RetiredToken, IsNotOneThatTheLeaderStillTakes) {
  EXPECT_TRUE(is_published(0s, 0s, /*reloads_all=*/false));
}

TEST_P(RetiredToken, IsNotOneThatTheLeaderHasYetToLearn) {
  settings.ingest.token = TokenCheck::of({"oldest"});
  start_all();
  world.run_for(3s);
  lead = leader();
  stale = (lead + 1) % kOrigins;
  settings.ingest.token = TokenCheck::of({"old"});
  reload(lead, settings);
  settings.ingest.token = TokenCheck::of({"old", "ingest"});
  reload(stale, settings);
  const int& file = send(http::Method::kPut, "/ingest/match@main.1/0.ts", "true");
  world.run_for(1s);
  EXPECT_EQ(file, 200);
}

TEST_F(StaleSettings, AWithdrawnKeyReadsNoPlaylistBack) {
  constexpr const char* kPath = "/ingest/match@main.1/master.m3u8";
  start_all();
  send(http::Method::kPut, kPath, kMaster);
  world.run_for(1s);
  const int& in_time = send(http::Method::kGet, kPath, "");
  world.run_for(1s);
  cut_off(1);
  store(lead, "new");
  world.run_for(1s);
  const int& in_the_cut = send(http::Method::kGet, kPath, "");
  world.run_for(4s);
  cut_off(0);
  const int& at_its_end = send(http::Method::kGet, kPath, "");
  heal_after(0s);
  EXPECT_THAT((std::array{in_time, in_the_cut, at_its_end}), testing::ElementsAre(200, 503, 401));
}

TEST_F(StaleSettings, AChangeWhoseReceiptASnapshotSkippedIsNotMadeAgain) {
  settings.log_history.bytes = 1024;
  start_all();
  const auto& outcome = store(stale, "ingest");
  world.on_request = [&](const sim::Host&, const sim::Host&, const http::Request& request) {
    if (request.body.view().find("ingest") == std::string_view::npos) return;
    host(stale).pause();
    cut_off(1);
  };
  world.run_for(500ms);
  world.on_request = {};
  ASSERT_NE(origin(lead).state().stored_settings().version_of("match"), 0);
  store(lead, "");
  keep_publishing(lead, 1s, 20ms);
  host(stale).resume();
  heal_after(0s);
  ASSERT_GT(metric(stale, "tidewave_origin_snapshots_installed_total"), 0);
  EXPECT_EQ(origin(lead).state().stored_settings().version_of("match"), 0);
  EXPECT_TRUE(outcome.has_value());
}

}  // namespace
}  // namespace tidewave::origin
