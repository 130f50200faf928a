// The audience on real connections.
#include "audience/run.h"

#include <atomic>
#include <filesystem>
#include <fstream>
#include <future>
#include <thread>

#include "audience/pretend_tree_test.h"
#include "audience/viewer_mix.h"
#include "net/http/server.h"
#include "net/tls/certificates.h"
#include "net/tls/tls.h"

namespace tidewave::audience {
namespace {

class Run : public testing::Test, public http::Handler {
 protected:
  // Before the destructors, as the thread may be calling handle().
  void TearDown() override {
    loop_.stop();
    if (thread_.joinable()) thread_.join();
    std::filesystem::remove(pem_file_);
  }

  void handle(const http::Request& request, http::Responder responder) override {
    Exchange exchange{.at = loop_.wall_time() - plan_.start, .target = std::string(request.target)};
    if (is_frozen_) exchange.at = 0s;
    ++requests_;
    answer_rightly(exchange);
    if (!sends_newcomers_to_.empty() && exchange.target.ends_with("master.m3u8")) {
      const std::string location =
          fmt::format("Location: {}{}?sent\r\n", sends_newcomers_to_, exchange.target);
      return responder.send({.status = 302, .headers = Bytes(location)});
    }
    if (corrupt_ && exchange.is_segment()) exchange.body.back() ^= 1;
    responder.send({.body = Bytes(std::move(exchange.body))});
  }

  void add_edge(std::shared_ptr<const net::TlsServer> tls = {}) {
    servers_.push_back(
        net::Server::listen(loop_, *this, {.address = {"127.0.0.1", 0}, .tls = std::move(tls)}).value());
    plan_.edges.push_back({.name = "edge", .address = {"127.0.0.1", servers_.back()->port()}});
  }

  std::shared_ptr<const net::TlsServer> trusted_tls() {
    const net::Credential authority = net::make_authority("test").value();
    const net::Credential edge = net::make_certificate(authority, "edge", {"127.0.0.1"}).value();
    std::ofstream(pem_file_) << edge.certificate << authority.certificate << edge.key;
    plan_.tls_authority = pem_file_;
    return net::TlsServer::load({.files = {pem_file_, pem_file_}}).value();
  }

  // Ends early once `enough` is true of all that has been seen.
  Figures play_until(const std::function<bool(const Figures&)>& enough, Part part = {}) {
    plan_.start = loop_.wall_time();
    thread_ = std::thread([this] { loop_.run(); });
    Figures seen;
    const auto progress = [&](std::size_t second, const Tally& so_far) {
      seen.merge(so_far.seconds.at(second));
      return !enough(seen);
    };
    tally_ = run(plan_, part, progress).value();
    return tally_.total();
  }

  const std::string pem_file_ = fmt::format("{}audience-{}.pem", testing::TempDir(), getpid());
  Plan plan_{.length = 30s, .channels = {{"match"}}, .crowds = {{.curve = {{0s, 41}}}}};
  Tally tally_;
  bool corrupt_ = false;
  bool is_frozen_ = false;
  std::string sends_newcomers_to_;
  std::atomic<int> requests_ = 0;
  net::Loop loop_;
  std::vector<std::unique_ptr<net::Server>> servers_;
  std::thread thread_;
};

TEST_F(Run, PlaysItsPartAndLeavesAnEdgeThatIsGone) {
  add_edge();
  add_edge();
  servers_[0]->close_port(net::Unanswered::kFinish);
  plan_.edges[1].address.host = "localhost";
  plan_.crowds[0].habits = {.hoppers = 0.2, .rewinders = 0.2, .stormers = 0.2};
  const Figures seen = play_until([](const Figures& all) { return all.start_up.count() == 20; }, {1, 2});
  EXPECT_EQ(seen.arrivals, 20);
  EXPECT_EQ(seen.start_up.count(), 20);
  EXPECT_GT(seen.failovers, 0);
  EXPECT_EQ(seen.wrong_segments + seen.bad_playlists + seen.errors, 0);
}

TEST_F(Run, ViewersRestartStormAndLeave) {
  add_edge();
  plan_.edges[0].probed = false;
  plan_.crowds[0].curve = {{0s, 30}, {1500ms, 30}, {1500ms, 10}};
  plan_.surges = {{Surge::Kind::kRestart, {0s, 0s}}, {Surge::Kind::kStorm, {0s, 30s}}};
  int seconds = 0;
  const Figures seen = play_until([&](const Figures& /*all*/) { return ++seconds == 3; });
  EXPECT_EQ(seen.arrivals, 60);
  EXPECT_GE(seen.requests, 3 * (seen.segments + seen.admissions));
  EXPECT_EQ(tally_.seconds.at(2).demand, 10);
}

TEST_F(Run, AStalledViewerIsNotPlaying) {
  add_edge();
  is_frozen_ = true;
  const Figures seen = play_until([](const Figures& all) { return all.playing < all.viewers; });
  EXPECT_GT(seen.stalls, 0);
  EXPECT_LT(seen.playing, seen.viewers);
}

TEST_F(Run, ProbesGoOnWhileTheViewersLoopIsBusy) {
  add_edge();
  plan_.crowds.clear();
  play_until([&](const Figures& /*all*/) {
    const int before = requests_;
    for (int nap = 0; nap < 1000 && requests_ < before + 3; ++nap) std::this_thread::sleep_for(10ms);
    EXPECT_GE(requests_, before + 3);
    return true;
  });
  EXPECT_EQ(tally_.total().lateness.count(), 0);
}

TEST_F(Run, ViewersLeaveAChannelThatCloses) {
  add_edge();
  plan_.length = 2s;
  plan_.channels[0].until = 500ms;
  plan_.crowds[0].curve = {{0s, 10}, {1s, 10}, {1s, 20}};
  EXPECT_LE(play_until([](const Figures& /*all*/) { return false; }).arrivals, 10);
  EXPECT_EQ(tally_.seconds.at(1).demand, 0);
}

TEST_F(Run, IdlersConnectAndSendNothing) {
  add_edge();
  plan_.edges[0].probed = false;
  plan_.crowds[0].habits.idlers = 1;
  int seconds = 0;
  EXPECT_EQ(play_until([&](const Figures& /*all*/) { return ++seconds == 2; }).demand, 0);
  loop_.stop();
  thread_.join();
  EXPECT_EQ(servers_[0]->stats().accepted, 41);
  EXPECT_EQ(servers_[0]->stats().requests, 0);
}

TEST_F(Run, SeesAWrongByteThroughTls) {
  add_edge(trusted_tls());
  corrupt_ = true;
  const Figures seen = play_until([](const Figures& all) { return all.wrong_segments > 0; });
  EXPECT_GT(seen.wrong_segments, 0);
  EXPECT_EQ(seen.segments, 0);
}

TEST_F(Run, PlaysAndProbesInBatches) {
  add_edge();
  plan_.batch = 10ms;
  const Figures seen = play_until([](const Figures& all) { return all.playlist_wait.count() > 82; });
  EXPECT_EQ(seen.start_up.count(), 41);
  EXPECT_EQ(seen.wrong_segments + seen.bad_playlists + seen.errors + seen.dark_edges, 0);
  EXPECT_GT(seen.segments, 3 * 41);
}

// All viewers arrive at the first edge, which sends them to the second. That has an audience of its own.
class TwoAudiences : public Run {
 protected:
  TwoAudiences() {
    add_edge();
    add_edge();
    plan_.edges[0].probed = plan_.edges[1].probed = false;
    plan_.edges[1].weight = 0;
    sends_newcomers_to_ = fmt::format("http://127.0.0.1:{}", servers_[1]->port());
    // A port that was free a moment ago.
    const Address address{"localhost",
                          net::Server::listen(loop_, *this, {.address = {"127.0.0.1", 0}}).value()->port()};
    other_ = plan_;
    other_.crowds.clear();
    other_.handover_address = plan_.edges[1].audience = address;
  }

  // Plays the other audience, and from its first second on this one, until the other has seen enough.
  std::pair<Figures, Tally> play_both(const std::function<bool(const Figures& second)>& enough) {
    std::atomic<bool> is_over = false;
    std::future<Figures> own;
    other_.start = loop_.wall_time();
    const Tally other = run(other_, {}, [&](std::size_t second, const Tally& so_far) {
                          if (second == 0) {
                            own = std::async(std::launch::async, [&] {
                              return play_until([&](const Figures&) { return is_over.load(); });
                            });
                          }
                          return !enough(so_far.seconds.at(second));
                        }).value();
    is_over = true;
    return {own.get(), other};
  }

  Plan other_;
};

TEST_F(TwoAudiences, ARedirectedNewcomerIsPlayedBesideItsEdgeAndCountedOnce) {
  const auto [own, tally] = play_both([](const Figures& second) { return second.playing == 41; });
  const Figures other = tally.total();
  EXPECT_EQ(own.arrivals, 41);
  EXPECT_EQ(own.redirects, 41);
  EXPECT_EQ(other.arrivals + other.redirects, 0);
  EXPECT_EQ(other.handovers, 41);
  EXPECT_EQ(other.admissions, 41);
}

TEST_F(TwoAudiences, ANewcomerLeavesWhenItsCrowdDoes) {
  plan_.crowds[0].curve = {{0s, 41}, {4s, 41}, {4s, 10}};
  bool all_came = false;
  const auto [own, other] = play_both([&](const Figures& second) {
    all_came |= second.viewers == 41;
    return all_came && second.viewers == 10;
  });
  EXPECT_TRUE(all_came);
  EXPECT_LT(other.seconds.size(), 30);
}

TEST_F(TwoAudiences, ANewcomerWhomNobodyTakesIsPlayedFromAfar) {
  const Figures seen = play_until([](const Figures& all) { return all.start_up.count() == 41; });
  EXPECT_EQ(seen.start_up.count(), 41);
  EXPECT_EQ(seen.handovers, 0);
}

TEST(Curve, AViewerLeavesAsItFallsBelowItsPlace) {
  const std::vector<CurvePoint> curve{{0s, 0}, {10s, 100}, {20s, 100}, {30s, 50}, {40s, 100}};
  EXPECT_EQ(time_to_leave(curve, 5s, 49), Duration::max());
  EXPECT_EQ(time_to_leave(curve, 35s, 70), Duration::max());
  for (const std::uint64_t earlier : {50, 74, 99}) {
    const Duration time = time_to_leave(curve, 10s, earlier);
    EXPECT_EQ(viewers_at(curve, time - 1ms), earlier + 1);
    EXPECT_EQ(viewers_at(curve, time + 1ms), earlier);
  }
}

class Hoppers : public Run {
 protected:
  std::uint64_t handshakes_resumed() {
    const auto tls = trusted_tls();
    add_edge(tls);
    add_edge(tls);
    plan_.crowds[0].habits.hoppers = 1;
    play_until([](const Figures& all) { return all.playlist_wait.count() > 200; });
    loop_.stop();
    thread_.join();
    EXPECT_GT(servers_[0]->stats().handshakes + servers_[1]->stats().handshakes, 60);
    return servers_[0]->stats().handshakes_resumed + servers_[1]->stats().handshakes_resumed;
  }
};

TEST_F(Hoppers, ShakeHandsInFull) {
  EXPECT_EQ(handshakes_resumed(), 0);
}

TEST_F(Hoppers, ResumeTlsIfThePlanSaysSo) {
  plan_.resumers = 1;
  EXPECT_GT(handshakes_resumed(), 0);
}

TEST(Plan, ThatCannotBePlayedIsRefused) {
  EXPECT_FALSE(run({}));
  EXPECT_FALSE(run({.channels = {{"match"}}, .crowds = {{}}}));
}

}  // namespace
}  // namespace tidewave::audience
