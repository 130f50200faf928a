// Each viewer who starts over at a time of its own needs a playlist of its own, which takes 5 ms to write
// here.
#include "edge/edge_fixture.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

class StartOverCrowd : public EdgeFixture {
 protected:
  static constexpr int kFirstSecond = 1'000'000'000;
  static constexpr int kStepsInSegment = 100;
  static constexpr Duration kStep = 20ms;

  StartOverCrowd() {
    reconfigure([](Configuration& configuration) { configuration.settings.max_viewers = 10'000; });
    timeline::OpenEvent open;
    open.policy.rewind_window = open.policy.retention = 10min;
    shield.commit({timeline::EndEvent{}});
    shield.commit({open, timeline::AddTrack{0}});
    while (next_ < 10) add_segment();
    shield.commit({timeline::SetMaster{{.variants = {{0, 1'000'000}}}}});
    world.run_for(1s);
  }

  static std::string master_from(int milliseconds) {
    return fmt::format("{}?start={:.3f}", kMaster, kFirstSecond + milliseconds / 1000.0);
  }

  // One comes in each step, and each reloads once in a segment.
  void let_come(int count, const std::function<int(int nth)>& start_of) {
    for (int step = 0; step < count; ++step, world.run_for(kStep)) {
      if (step % kStepsInSegment == 0) add_segment();
      viewers_.push_back({.master = ask(master_from(start_of(step)))});
      for (int nth = step - kStepsInSegment / 4; nth >= 0; nth -= kStepsInSegment) reload(viewers_[nth]);
    }
  }

  void come_from(int nth) { client = *IpAddress::parse(fmt::format("192.0.2.{}", nth)); }

  // So many clients share 200 sessions, which make up 1,000 ranges a second. Gives the answer to another
  // client's newcomer.
  http::Response newcomer_beside_made_up_ranges(int clients) {
    std::vector<std::string> playlists;
    for (int nth = 0; nth < 200; ++nth) {
      come_from(1 + nth % clients);
      playlists.push_back(join(master_from(0)));
    }
    std::vector<std::shared_ptr<Answer>> asked;
    for (int nth = 0; nth < 4000; ++nth, world.run_for(1ms)) {
      come_from(1 + nth / 2 % 200 % clients);
      std::string playlist = playlists[nth / 2 % 200];
      asked.push_back(ask(playlist.replace(playlist.find("1000000000") + 9, 4, fmt::format("{:04}", nth))));
    }
    come_from(100);
    return get(master_from(5000));
  }

  int admitted = 0;
  int refused = 0;
  int late_reloads = 0;  // Not answered by the next.

 private:
  struct Viewer {
    std::shared_ptr<Answer> master;
    std::string playlist;
    std::shared_ptr<Answer> reload;
  };

  void add_segment() {
    const std::string bytes = StandInShield::content(0, next_);
    const timeline::Object object{Digest::of(bytes), static_cast<std::uint32_t>(bytes.size())};
    const WallTime date(1s * kFirstSecond + 2s * static_cast<int>(next_));
    shield.commit({timeline::AddSegment{0, next_++, object, 2s, date}});
  }

  void reload(Viewer& viewer) {
    if (viewer.master && viewer.master->response) {
      const http::Response master = *std::exchange(viewer.master, nullptr)->response;
      ++(master.status == 200 ? admitted : refused);
      if (master.status == 200) viewer.playlist = beside(kMaster, uris(master).back());
    }
    if (viewer.playlist.empty()) return;
    if (viewer.reload && viewer.reload->response.value_or(http::Response{0}).status != 200) ++late_reloads;
    viewer.reload = ask(viewer.playlist);
  }

  timeline::Number next_ = 0;
  std::vector<Viewer> viewers_;
};

TEST_F(StartOverCrowd, IsAdmittedOnlyAsFarAsItsPlaylistsCanBeWritten) {
  let_come(1500, [](int nth) { return nth; });
  EXPECT_EQ(late_reloads, 0);
  EXPECT_GT(admitted, 300);
  EXPECT_EQ(get(kMaster).status, 200);
}

TEST_F(StartOverCrowd, IsAllAdmittedIfItSharesOnePlaylist) {
  let_come(1500, [](int) { return 0; });
  EXPECT_EQ(late_reloads + refused, 0);
  EXPECT_GT(admitted, 1400);
}

TEST_F(StartOverCrowd, IsNotKeptOutByOneSessionThatMakesUpRanges) {
  const std::string playlist = join(master_from(0));
  const std::size_t start = playlist.find("1000000000");
  ASSERT_NE(start, std::string::npos) << playlist;
  std::vector<std::shared_ptr<Answer>> asked;
  for (int nth = 0; nth < 1000; ++nth, world.run_for(2ms))
    asked.push_back(ask(std::string(playlist).replace(start + 9, 4, fmt::format("{:04}", nth))));
  EXPECT_EQ(asked.front()->response.value_or(http::Response{0}).status, 200) << playlist;
  EXPECT_EQ(get(master_from(5000)).status, 200);
}

TEST_F(StartOverCrowd, IsNotKeptOutByOneClientsManySessions) {
  const http::Response master = newcomer_beside_made_up_ranges(1);
  ASSERT_EQ(master.status, 200);
  const Duration began = world.elapsed();
  EXPECT_EQ(get(beside(kMaster, uris(master).back())).status, 200);
  EXPECT_LT((world.elapsed() - began) / 1ms, 100);
}

TEST_F(StartOverCrowd, IsNotKeptOutByAFewClients) {
  EXPECT_KNOWN_ISSUE("made-up-ranges-keep-newcomers-out", newcomer_beside_made_up_ranges(2).status,
                     /*wanted=*/200, /*today=*/503);
}

// As from behind large NATs.
TEST_F(StartOverCrowd, IsNotAdmittedTooFarIfItComesFromAFewAddresses) {
  let_come(2000, [this](int nth) {
    come_from(1 + nth / 500);
    return nth;
  });
  EXPECT_EQ(late_reloads, 0);
}

}  // namespace
}  // namespace tidewave::edge
