// What clients without a session or a credential can take of a server's time and descriptors.
#include <sys/resource.h>

#include <list>

#include "net/tls/tls_fixture.h"
#include "support/known_issue.h"

namespace tidewave::net {
namespace {

class Strangers : public TlsFixture {
 protected:
  Strangers() {
    getrlimit(RLIMIT_NOFILE, &original_limit_);
    options.is_public = true;
    options.on_access = [this](const Access& access) {
      if (access.target == "/costly") std::this_thread::sleep_for(cost_);
    };
  }
  ~Strangers() override { setrlimit(RLIMIT_NOFILE, &original_limit_); }

  // The loop does not run meanwhile.
  RawClient& arrive(std::string_view request = "") {
    RawClient& client = clients_.emplace_back(loop, server->port());
    client.socket().send(request);
    return client;
  }

  std::vector<RawClient*> add_viewers(int count) {
    std::vector<RawClient*> viewers;
    for (int i = 0; i < count; ++i) {
      viewers.push_back(&arrive(get("/hold")));
      EXPECT_TRUE(eventually([&] { return !handler.held.empty(); }));
      handler.held.back().favour_connection();
      std::exchange(handler.held, {}).back().send({});
      viewers.back()->reply();
    }
    return viewers;
  }

  // Each has a thousand costly requests waiting, and has had some answered.
  void add_costly_strangers(int count) {
    std::string requests;
    for (int i = 0; i < 1000; ++i) requests += get("/costly");
    std::vector<RawClient*> strangers;
    strangers.reserve(count);
    for (int i = 0; i < count; ++i) strangers.push_back(&arrive(requests));
    for (RawClient* stranger : strangers) EXPECT_EQ(stranger->reply().status, 200);
  }

  // How many costly requests are served before the last of `count` for `target`.
  std::ptrdiff_t costly_served_among(std::ptrdiff_t count, const std::string& target) {
    handler.seen.clear();
    EXPECT_TRUE(eventually([&] { return std::ranges::count(handler.seen, target + " ") == count; }));
    while (!handler.seen.empty() && handler.seen.back() != target + " ") handler.seen.pop_back();
    return std::ranges::count(handler.seen, "/costly ");
  }

  // Makes connections whose own descriptors lie above the limit, and then sets that.
  void flood_under_limit(int connections, int limit, std::string_view request = "") {
    std::vector<Socket> placeholders;
    while (placeholders.empty() || placeholders.back().descriptor() < limit)
      placeholders.emplace_back(dup(0));
    for (int i = 0; i < connections; ++i) arrive(request);
    last_ = &arrive(get("/last"));
    const rlimit lowered{static_cast<rlim_t>(limit), original_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &lowered);
  }

  // The most connections that the server holds until it has answered the client behind the flood.
  std::uint64_t most_held() {
    std::uint64_t most = 0;
    EXPECT_TRUE(eventually([&] {
      most = std::max(most, server->stats().connections);
      return std::ranges::count(handler.seen, "/last ") > 0;
    }));
    EXPECT_EQ(last_->reply().status, 200);
    return most;
  }

  Duration cost_ = 25ms;

 private:
  std::list<RawClient> clients_;
  RawClient* last_ = nullptr;
  rlimit original_limit_{};
};

TEST_F(Strangers, CannotChooseACostlyKeyExchange) {
  start_tls();
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  const auto status_with = [&](const char* groups) {
    Ssl ssl(SSL_new(context.get()));
    SSL_set_connect_state(ssl.get());
    SSL_set_min_proto_version(ssl.get(), TLS1_3_VERSION);
    EXPECT_EQ(SSL_set1_groups_list(ssl.get(), groups), 1);
    return SecureClient(loop, server->port(), std::move(ssl)).ask(get("/")).status;
  };
  for (const char* group : {"ffdhe2048", "ffdhe8192"}) EXPECT_EQ(status_with(group), 0) << group;
  for (const char* groups : {"X25519", "P-256", "ffdhe2048:P-256"})
    EXPECT_EQ(status_with(groups), 200) << groups;
}

TEST_F(Strangers, WhoCostMuchDoNotGoBeforeAViewer) {
  start();
  RawClient& viewer = *add_viewers(1).front();
  add_costly_strangers(8);
  viewer.socket().send(get("/playing"));
  EXPECT_LE(costly_served_among(1, "/playing"), 2);
}

TEST_F(Strangers, WhoCostMuchLeaveMostOfTheTimeToViewersOfAnotherPort) {
  start();
  const std::vector<RawClient*> viewers = add_viewers(40);
  const std::unique_ptr<Server> viewers_port = std::move(server);
  start();
  add_costly_strangers(4);
  handler.cost = 2ms;
  for (RawClient* viewer : viewers) viewer->socket().send(get("/playing"));
  EXPECT_LE(costly_served_among(40, "/playing"), 20);
}

TEST_F(Strangers, WhoCostMuchDoNotHoldUpACrowdOfNewcomers) {
  options.is_newcomer = [](std::string_view path) { return path == "/new"; };
  options.limits.newcomer_wait = 1h;
  start();
  add_costly_strangers(4);
  handler.cost = 2ms;
  for (int i = 0; i < 40; ++i) arrive(get("/new"));
  EXPECT_LE(costly_served_among(40, "/new"), 20);
}

TEST_F(Strangers, GetNoStepInEveryRoundIfThatWouldTakeMostOfTheTime) {
  options.is_newcomer = [](std::string_view path) { return path == "/costly"; };
  options.limits.newcomer_wait = 1h;
  start();
  const std::vector<RawClient*> viewers = add_viewers(40);
  handler.cost = 2ms;
  for (RawClient* viewer : viewers) viewer->socket().send(get("/playing"));
  for (int i = 0; i < 40; ++i) arrive(get("/costly"));
  const std::ptrdiff_t served = costly_served_among(40, "/playing");
  EXPECT_GT(served, 0);
  EXPECT_LE(served, 20);
}

TEST_F(Strangers, WhoCostMuchAreStillAnsweredInSpareTime) {
  start();
  RawClient& client = arrive();
  for (int i = 0; i < 5; ++i) EXPECT_EQ(client.ask(get("/costly")).status, 200);
}

TEST_F(Strangers, TakeOnlyASmallPartOfTheReserveAndDoNotKeepTheOperatorOut) {
  options.use_reserve = true;
  options.limits.head_time = 1h;
  start();
  flood_under_limit(300, 200);
  EXPECT_LE(most_held(), 12);
}

TEST_F(Strangers, WhoSayNothingLeaveDescriptorsToTheOtherPorts) {
  start();
  flood_under_limit(200, 200);
  EXPECT_LE(most_held(), 0.9 * connections_allowed());
}

TEST_F(Strangers, WhoSayNothingOnAPortForNodesLeaveDescriptorsToTheOtherPorts) {
  options.is_public = false;
  start();
  flood_under_limit(200, 200);
  EXPECT_LE(most_held(), 0.9 * connections_allowed());
}

TEST_F(Strangers, WhoAskWithoutASessionLeaveDescriptorsTooAndNoViewerIsClosedForThem) {
  start();
  RawClient& viewer = *add_viewers(1).front();
  RawClient& newcomer = arrive(get("/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  flood_under_limit(200, 200, get("/"));
  EXPECT_LE(most_held(), 0.9 * connections_allowed());
  EXPECT_EQ(viewer.ask(get("/playing")).status, 200);
  handler.held.back().send({});
  EXPECT_EQ(newcomer.reply().status, 200);
}

TEST_F(Strangers, SurplusConnectionsOfAViewerMakeRoomForOthers) {
  start();
  flood_under_limit(200, 200, get("/hold"));
  EXPECT_TRUE(eventually([&] {
    for (const http::Responder& held : handler.held) {
      held.favour_connection();
      held.mark_connection_surplus();
    }
    return std::ranges::count(handler.seen, "/last ") > 0;
  }));
}

TEST_F(Strangers, DoNotCloseAnOperatorsConnectionThatHasYetToAsk) {
  options.use_reserve = true;
  options.limits.head_time = 1h;
  start();
  RawClient& distant = arrive();
  flood_under_limit(300, 200);
  most_held();
  EXPECT_KNOWN_ISSUE("control-port-flood", distant.ask(get("/")).status, /*wanted=*/200, /*today=*/0);
}

TEST_F(Strangers, DoNotCloseItIfItIsFromAnotherAddress) {
  options.use_reserve = true;
  options.limits.head_time = 1h;
  start();
  RawClient distant(loop, server->port(), 2);
  flood_under_limit(300, 200);
  EXPECT_LE(most_held(), 12);
  EXPECT_EQ(distant.ask(get("/")).status, 200);
}

TEST_F(Strangers, WhoCostMuchGainNothingByHavingASession) {
  start();
  const std::vector<RawClient*> viewers = add_viewers(9);
  for (RawClient* viewer : viewers)
    viewer->socket().send(get(viewer == viewers.back() ? "/playing" : "/costly"));
  costly_served_among(8, "/costly");
  for (RawClient* viewer : viewers) viewer->reply();
  // By now the server could know what each costs.
  for (RawClient* viewer : viewers)
    viewer->socket().send(get(viewer == viewers.back() ? "/playing" : "/costly"));
  EXPECT_LE(costly_served_among(1, "/playing"), 2);
}

TEST_F(Strangers, WhoCostMuchGainNothingByUsingFreshConnections) {
  start();
  const std::vector<RawClient*> viewers = add_viewers(9);
  for (RawClient* viewer : viewers)
    viewer->socket().send(get(viewer == viewers.back() ? "/playing" : "/costly"));
  EXPECT_KNOWN_ISSUE("costly-requests-with-a-session", costly_served_among(1, "/playing"),
                     /*wanted=*/testing::Le(2), /*today=*/testing::Le(8));
}

TEST_F(Strangers, AViewerWhoseRequestOnceTookLongDoesNotWaitForAllWhoCameLater) {
  start();
  RawClient& unlucky = *add_viewers(1).front();
  const std::vector<RawClient*> viewers = add_viewers(40);
  ASSERT_EQ(unlucky.ask(get("/costly")).status, 200);
  handler.cost = 2ms;
  unlucky.socket().send(get("/costly"));
  for (RawClient* viewer : viewers) viewer->socket().send(get("/playing"));
  EXPECT_EQ(costly_served_among(40, "/playing"), 1);
}

TEST_F(Strangers, WhoCostMuchGetNoMoreTurnsThanAViewer) {
  start();
  RawClient& greedy = *add_viewers(1).front();
  const std::vector<RawClient*> viewers = add_viewers(40);
  ASSERT_EQ(greedy.ask(get("/costly")).status, 200);
  cost_ = 0s;
  handler.cost = 2ms;
  std::string requests;
  for (int i = 0; i < 100; ++i) requests += get("/costly");
  greedy.socket().send(requests);
  for (RawClient* viewer : viewers) viewer->socket().send(get("/playing"));
  EXPECT_LE(costly_served_among(40, "/playing"), 3);
}

}  // namespace
}  // namespace tidewave::net
