// In which order a server takes the connections of newcomers and of those who have been here before.
#include <list>

#include "net/http/first_bytes.h"
#include "net/tls/tls_fixture.h"

namespace tidewave::net {
namespace {

constexpr int kCrowd = 100;

class Newcomers : public TlsFixture {
 protected:
  Newcomers() {
    options.is_newcomer = [](std::string_view path) { return path == "/new"; };
    // These tests are about order. How long a crowd's handshakes take depends on the machine.
    options.limits.head_time = 1h;
  }

  // The loop does not run meanwhile.
  RawClient& arrive(std::string_view request) {
    RawClient& client = clients_.emplace_back(loop, server->port());
    client.socket().send(request);
    return client;
  }

  // Has `viewers` ask on their open connections just as a crowd comes that is overdue at once. Gives how many
  // of the crowd were served before the last viewer. Each request takes a whole round.
  std::ptrdiff_t crowd_served_among(int viewers) {
    options.limits.newcomer_wait = 0s;
    start();
    std::vector<RawClient*> playing;
    for (int i = 0; i < viewers; ++i) {
      playing.push_back(&arrive(get("/playing")));
      playing.back()->reply();
    }
    handler.seen.clear();
    handler.cost = 2ms;
    for (RawClient* viewer : playing) viewer->socket().send(get("/playing"));
    for (int i = 0; i < kCrowd; ++i) arrive(get("/new"));
    EXPECT_TRUE(eventually([&] { return std::ranges::count(handler.seen, "/playing ") == viewers; }));
    while (handler.seen.back() != "/playing ") handler.seen.pop_back();
    return std::ranges::count(handler.seen, "/new ");
  }

  // Sends a hello, which offers the ticket of `earlier` if there is one.
  SecureClient& greet(const SecureClient* earlier) {
    SecureClient& client =
        greeters_.emplace_back(loop, server->port(), trusting->new_connection("localhost"));
    if (earlier != nullptr) SSL_set_session(client.ssl(), SSL_get_session(earlier->ssl()));
    SSL_do_handshake(client.ssl());
    return client;
  }

  // Has a crowd wait for its handshakes for so long, and one more client come. Gives how many of the crowd
  // were answered between its coming and its answer.
  std::ptrdiff_t greeted_before_a_latecomer(Duration waited, bool with_tickets) {
    start_tls();
    SecureClient earlier = connect();
    earlier.ask(get("/"));
    for (int i = 0; i < kCrowd; ++i) greet(with_tickets ? &earlier : nullptr);
    EXPECT_TRUE(eventually([&] { return std::ranges::any_of(greeters_, has_heard); }));
    const std::ptrdiff_t before = std::ranges::count_if(greeters_, has_heard);
    std::this_thread::sleep_for(waited);
    const SecureClient& latecomer = greet(with_tickets ? &earlier : nullptr);
    EXPECT_TRUE(eventually([&] { return has_heard(latecomer); }));
    const std::ptrdiff_t between = std::ranges::count_if(greeters_, has_heard) - before - 1;
    for (SecureClient& client : greeters_) EXPECT_EQ(client.ask(get("/")).status, 200);
    return between;
  }

  // The last connections all began by asking for this.
  void start_tls_after(std::string_view target) {
    options.is_public = true;
    start_tls();
    for (int i = 0; i < 20; ++i) connect().ask(get(target));
  }

  // A crowd without tickets is accepted in one round. Gives its members in the order of their coming, as 1 if
  // they were among the first that were answered.
  std::vector<int> first_greeted() {
    for (int i = 0; i < kCrowd; ++i) greet(nullptr);
    EXPECT_TRUE(eventually([&] { return std::ranges::any_of(greeters_, has_heard); }));
    std::vector<int> heard;
    for (const SecureClient& client : greeters_) heard.push_back(has_heard(client) ? 1 : 0);
    for (SecureClient& client : greeters_) EXPECT_EQ(client.ask(get("/")).status, 200);
    return heard;
  }

  static bool has_heard(const SecureClient& client) {
    std::array<char, 1> byte{};
    return !peek(client.socket(), byte).empty();
  }

 private:
  std::list<RawClient> clients_;
  std::list<SecureClient> greeters_;
};

TEST_F(Newcomers, AViewerWhoConnectsBehindACrowdIsServedBeforeIt) {
  options.limits.newcomer_wait = 1h;
  start();
  for (int i = 0; i < kCrowd; ++i) arrive(get("/new?entry=1"));
  EXPECT_EQ(arrive(get("/playing")).reply().status, 200);
  ASSERT_TRUE(eventually([&] { return handler.seen.size() == kCrowd + 1; }));
  EXPECT_LT(std::ranges::find(handler.seen, "/playing ") - handler.seen.begin(), 2);
}

TEST_F(Newcomers, GetASmallShareWhileViewersAreBehind) {
  options.limits.backlog_time = 0s;
  const std::ptrdiff_t served = crowd_served_among(20);
  EXPECT_GT(served, 0);
  EXPECT_LE(served, 2 * 20);
}

TEST_F(Newcomers, AreAllAnsweredWhileViewersHaveSlack) {
  options.limits.backlog_time = 1h;
  EXPECT_EQ(crowd_served_among(20), kCrowd);
}

TEST_F(Newcomers, KeepTheirConnectionUnlessTheReplyEndsIt) {
  start();
  RawClient& staying = arrive(get("/new"));
  EXPECT_EQ(staying.reply().status, 200);
  EXPECT_EQ(staying.ask(get("/next")).status, 200);

  RawClient& leaving = arrive(get("/new", "Connection: close\r\n"));
  EXPECT_EQ(leaving.reply().status, 200);
  EXPECT_EQ(server->stats().connections, 1);
  EXPECT_TRUE(leaving.is_closed());
}

TEST_F(Newcomers, MaySendTheirRequestLateAndInPieces) {
  start();
  for (const std::size_t split : {0, 6, 12}) {
    const std::string request = get("/new");
    RawClient& client = arrive(request.substr(0, split));
    idle_for(10ms);
    EXPECT_EQ(client.ask(request.substr(split)).status, 200) << split;
  }
}

TEST_F(Newcomers, StillInTheQueueAreClosedWithThePort) {
  options.limits.newcomer_wait = 1h;
  start();
  for (int i = 0; i < 3 * kCrowd; ++i) arrive(get("/new"));
  ASSERT_TRUE(eventually([&] { return !handler.seen.empty(); }));
  ASSERT_GT(server->stats().connections, handler.seen.size());
  server->close_port(Unanswered::kFinish);
  EXPECT_TRUE(eventually([&] { return server->stats().connections <= handler.seen.size(); }));
}

TEST_F(Newcomers, WhoNeverFinishTheirFirstBytesTimeOut) {
  options.limits.head_time = 100ms;
  start_tls();
  for (const std::string_view bytes : {"", "\x16\x03\x01\x01"}) EXPECT_TRUE(arrive(bytes).is_closed());
  EXPECT_EQ(server->stats().timeouts, 2);
}

TEST_F(Newcomers, HearWhatIsWrongWithAHeadThatIsStillArriving) {
  start();
  RawClient& client = arrive("GET /new HTTP/1.1\r\nA: " + std::string(20'000, 'a'));
  idle_for(10ms);
  EXPECT_EQ(server->stats().connections, 1);
  EXPECT_EQ(client.ask("aaa\r\n\r\n").status, 431);
}

TEST_F(Newcomers, AClientWithATicketShakesHandsBeforeACrowdWithout) {
  start_tls();
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    SecureClient before = connect();
    SSL_set_max_proto_version(before.ssl(), version);
    before.ask(get("/"));
    std::list<SecureClient> crowd;
    const auto add_crowd = [&] {
      for (int i = 0; i < kCrowd / 2; ++i) {
        SSL* ssl = crowd.emplace_back(loop, server->port(), trusting->new_connection("localhost")).ssl();
        SSL_set_max_proto_version(ssl, version);
        SSL_do_handshake(ssl);
      }
    };
    add_crowd();
    SecureClient again = connect();
    SSL_set_session(again.ssl(), SSL_get_session(before.ssl()));
    SSL_do_handshake(again.ssl());
    add_crowd();

    ASSERT_TRUE(eventually([&] { return has_heard(again); }));
    EXPECT_LT(std::ranges::count_if(crowd, has_heard), kCrowd / 2) << version;
    for (SecureClient& client : crowd) EXPECT_EQ(client.ask(get("/")).status, 200);
  }
}

TEST_F(Newcomers, WithTicketsShakeHandsInTheOrderOfTheirComing) {
  options.limits.handshake_wait = 1h;
  EXPECT_GT(greeted_before_a_latecomer(0s, true), kCrowd / 2);
}

TEST_F(Newcomers, WithTicketsGoNewestFirstOnceTheOldestMayBeAboutToLeave) {
  EXPECT_LT(greeted_before_a_latecomer(options.limits.handshake_wait, true), kCrowd / 4);
}

TEST_F(Newcomers, GoNewestFirstLikewiseOnAPortThatTellsNoneApart) {
  options.is_newcomer = nullptr;
  EXPECT_LT(greeted_before_a_latecomer(options.limits.handshake_wait, false), kCrowd / 4);
}

TEST_F(Newcomers, AreAcceptedLittleFasterThanGreetedOnceHandshakesAreOverdue) {
  options.is_newcomer = nullptr;
  options.limits.handshake_wait = 0s;
  start_tls();
  std::vector<SecureClient*> crowd(kCrowd);
  for (SecureClient*& client : crowd) client = &greet(nullptr);
  const auto greeted = [&] {
    return std::ranges::count_if(crowd, [](const SecureClient* client) { return has_heard(*client); });
  };
  ASSERT_TRUE(eventually([&] { return greeted() > 0; }));
  for (int i = 0; i < kCrowd; ++i) crowd.push_back(&greet(nullptr));
  ASSERT_TRUE(eventually([&] { return greeted() >= 10; }));
  EXPECT_LT(server->stats().accepted, kCrowd + kCrowd / 2);
  for (SecureClient* client : crowd) EXPECT_EQ(client->ask(get("/")).status, 200);
}

TEST_F(Newcomers, AreAcceptedNoFasterThanGreetedUntilAFloodHasEnded) {
  trusting->offer_browser_groups();
  options.is_newcomer = nullptr;
  options.limits.handshake_wait = 0s;
  start_tls();
  std::vector<SecureClient*> crowd(kCrowd);
  for (SecureClient*& client : crowd) client = &greet(nullptr);
  ASSERT_TRUE(
      eventually([&] { return std::ranges::any_of(crowd, [](auto* one) { return has_heard(*one); }); }));
  for (int i = 0; i < 2 * kCrowd; ++i) crowd.push_back(&greet(nullptr));
  // Finishing a handshake takes a round of its own.
  const auto count_greeted = [&] {
    return std::ranges::count_if(crowd,
                                 [](SecureClient* client) { return SSL_do_handshake(client->ssl()) == 1; });
  };
  ASSERT_TRUE(eventually([&] { return count_greeted() >= kCrowd / 2; }));
  EXPECT_LE(server->stats().accepted, kCrowd + count_greeted() + 2);

  for (SecureClient* client : crowd) EXPECT_EQ(client->ask(get("/")).status, 200);
  for (int i = 0; i < kCrowd; ++i) greet(nullptr);
  ASSERT_TRUE(eventually([&] { return server->stats().accepted > crowd.size(); }));
  EXPECT_GT(server->stats().accepted, crowd.size() + 1);
}

TEST_F(Newcomers, WhoLeaveTheQueueForHandshakesAreClosedOutOfTurn) {
  options.is_newcomer = nullptr;
  options.limits.handshake_wait = 1h;
  start_tls();
  std::vector<SecureClient*> crowd(kCrowd);
  for (SecureClient*& client : crowd) client = &greet(nullptr);
  ASSERT_TRUE(eventually([&] { return has_heard(*crowd.front()); }));
  crowd.back()->close();
  ASSERT_TRUE(eventually([&] { return server->stats().connections < kCrowd; }));
  EXPECT_FALSE(has_heard(*crowd[kCrowd / 2]));
}

TEST_F(Newcomers, WithoutTicketsGoNewestFirst) {
  start_tls_after("/new");
  EXPECT_TRUE(std::ranges::is_sorted(first_greeted()));
}

TEST_F(Newcomers, GoOldestFirstWhileMostTurnOutToBePlaying) {
  options.limits.guest_wait = 1h;
  start_tls_after("/playing?session");
  EXPECT_TRUE(std::ranges::is_sorted(first_greeted(), std::greater{}));
}

TEST_F(Newcomers, WhoArePlayingButWouldGiveUpArePassedOverAndGreetedLater) {
  options.limits.guest_wait = 0s;
  start_tls_after("/playing?session");
  EXPECT_TRUE(std::ranges::is_sorted(first_greeted()));
}

// A playlist waits for a refresh, and on a starved edge a second wait in the queue would time it out.
TEST_F(Newcomers, AViewersLateAnswerDoesNotQueueAgain) {
  constexpr std::size_t kViewers = 20;
  options.is_public = true;
  start();
  std::vector<RawClient*> playing;
  for (std::size_t i = 0; i < kViewers; ++i) playing.emplace_back(&arrive(get("/playing?session")))->reply();
  RawClient& waiting = arrive(get("/hold?session"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  handler.seen.clear();
  handler.cost = 2ms;
  for (RawClient* viewer : playing) viewer->socket().send(get("/playing?session"));
  ASSERT_TRUE(eventually([&] { return !handler.seen.empty(); }));
  handler.held.front().send({200});
  EXPECT_EQ(waiting.reply().status, 200);
  EXPECT_LT(handler.seen.size(), kViewers / 2);
}

TEST_F(Newcomers, AHelloThatComesInPiecesIsWaitedFor) {
  start_tls();
  const Ssl ssl = trusting->new_connection("localhost");
  BIO* sent = BIO_new(BIO_s_mem());
  SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), sent);
  SSL_do_handshake(ssl.get());
  char* bytes = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(sent, &bytes));
  const std::string_view hello(bytes, size);
  for (std::size_t part = 1; part < size; ++part)
    EXPECT_EQ(offers_ticket(hello.substr(0, part)), std::nullopt);
  EXPECT_EQ(offers_ticket(hello), false);

  RawClient& client = arrive(hello.substr(0, 50));
  idle_for(10ms);
  client.send(hello.substr(50));
  EXPECT_EQ(client.read(1), hello.substr(0, 1));
  EXPECT_EQ(offers_ticket(get("/")), false);
}

}  // namespace
}  // namespace tidewave::net
