#include <malloc.h>
#include <sys/resource.h>

#include <list>

#include "net/http/server_fixture.h"

namespace tidewave::net {
namespace {

using testing::ElementsAre;
using ServerTest = ServerFixture;

std::string chunked_put(std::string_view target, std::string_view body, std::string_view headers = {}) {
  return fmt::format(
      "PUT {} HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n{}\r\n{:x}\r\n{}\r\n0\r\n\r\n", target,
      headers, body.size(), body);
}

TEST_F(ServerTest, AnswersBodiesOfEverySizeOnOneConnection) {
  start();
  RawClient client(loop, server->port());
  for (const std::size_t size : {0, 1, 20'000, 65'536, 2'000'001, 30'000'000}) {
    const http::Response reply = client.ask(get(fmt::format("/bytes/{}", size)));
    EXPECT_TRUE(reply.body.view() == random_bytes(size)) << size;
    EXPECT_THAT(std::string(reply.header("date")), testing::EndsWith(" GMT"));
  }
  EXPECT_EQ(server->stats().requests, 6);
  EXPECT_GT(server->stats().bytes_sent, 32'000'000);
}

TEST_F(ServerTest, BytesInTheKernelSurviveTheirOwner) {
  start();
  RawClient first(loop, server->port());
  first.send(get("/bytes/100000"));
  ASSERT_TRUE(eventually([&] { return server->stats().bytes_sent > 100'000; }));
  RawClient second(loop, server->port());
  for (int i = 0; i < 20; ++i) second.ask(get("/bytes/100001"));
  EXPECT_TRUE(first.reply().body.view() == random_bytes(100'000));
}

TEST_F(ServerTest, HeadAndNotModifiedHaveNoBody) {
  start();
  RawClient client(loop, server->port());
  client.send("HEAD /bytes/10 HTTP/1.1\r\nHost: a\r\n\r\n" + get("/hold") + get("/next"));
  EXPECT_EQ(client.reply(false).header("content-length"), "10");
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  handler.held[0].send({.status = 304, .body = Bytes("unsent")});
  EXPECT_EQ(client.reply().header("content-length"), "");
  EXPECT_EQ(client.reply().body.view(), "/next ");
}

TEST_F(ServerTest, TakesAnyValidHostAndASchemeInAnyCase) {
  start();
  const auto status_for = [&](std::string_view host) {
    return RawClient(loop, server->port())
        .ask(fmt::format("GET / HTTP/1.1\r\nHost: {}\r\n\r\n", host))
        .status;
  };
  for (const char* host :
       {"", "a", "edge_1.example:8080", "192.0.2.1:80", "192.0.2.1.example", "[2001:db8::1]:443", "a:"})
    EXPECT_EQ(status_for(host), 200) << host;
  for (const char* host : {"a b/c", "a/b", "user@a", "a\"b"}) EXPECT_EQ(status_for(host), 400) << host;
  EXPECT_EQ(RawClient(loop, server->port()).ask(get("HTTP://a/one")).body.view(), "/one ");
}

TEST_F(ServerTest, ReadsTheSameRequestsWhereverTheyAreSplit) {
  start();
  const std::string text = get("http://a/one", "Echo: x\r\n") + "\r\n" +
                           "PUT /two HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
                           "2;x=y\r\nab\r\n1\r\nc\r\n0\r\nEcho: trailer\r\n\r\n"
                           "PUT /empty HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
                           "PUT /zero HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
                           "01\r\n0\r\n0\r\n\r\n"
                           "POST /three HTTP/1.1\r\nHost: a\r\nEcho: y\r\nContent-Length: 2\r\n\r\nde";
  RawClient client(loop, server->port());
  for (std::size_t cut = 1; cut < text.size(); ++cut) {
    client.send(text.substr(0, cut));
    idle_for(1us);
    idle_for(200us);
    client.send(text.substr(cut));
    for (const std::string_view expected : {"/one |x", "/two abc|", "/empty |", "/zero 0|", "/three de|y"}) {
      const http::Response reply = client.reply();
      ASSERT_EQ(fmt::format("{}|{}", reply.body.view(), reply.header("echo")), expected) << cut;
    }
  }
}

TEST_F(ServerTest, DeliversPipelinedUploadsInOrderAfterAReset) {
  options.limits.body_size = 16 << 20;
  start();
  const std::string large = random_bytes(8 << 20);
  RawClient client(loop, server->port());
  client.send(chunked_put("/hold", "a") + chunked_put("/secret", "b") + chunked_put("/large", large) +
              chunked_put("/last", "c") + chunked_put("/cut", "d").substr(0, 65));
  ASSERT_TRUE(eventually([&] { return client.socket().undelivered() == 0; }));
  client.socket().discard_on_close();
  client.close();
  idle_for(20ms);
  ASSERT_THAT(handler.seen, ElementsAre("/hold a"));
  handler.held[0].send({});
  ASSERT_TRUE(all_closed());
  EXPECT_TRUE(handler.seen == std::vector<std::string>({"/hold a", "/large " + large, "/last c"}));
  EXPECT_THAT(refusals, ElementsAre(400));
}

TEST_F(ServerTest, ReadsLittleAheadOfAClientWhoseUploadsItRefuses) {
  options.limits.body_size = 256 << 20;
  start();
  RawClient client(loop, server->port());
  EXPECT_EQ(client.ask(chunked_put("/secret", "a")).status, 401);
  client.send(get("/hold"));
  const std::string filler(1 << 20, 'a');
  std::size_t sent = 0;
  for (int i = 0; i < 200; ++i) {
    sent += client.socket().send(filler).bytes;
    idle_for(500us);
  }
  EXPECT_LT(sent, 16 << 20);  // What the kernel's buffers hold.
}

TEST_F(ServerTest, AnswersAnUploadWhoseClientHasClosedItsOwnSide) {
  start();
  RawClient client(loop, server->port());
  client.send(chunked_put("/hold", "a"));
  client.socket().close_output();
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  idle_for(10ms);
  handler.held[0].send({.status = 201});
  EXPECT_EQ(client.reply().status, 201);
  EXPECT_TRUE(client.is_closed());
}

TEST_F(ServerTest, AnswersExpectFromTheHeadAlone) {
  start();
  const std::string_view rest = " HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
  RawClient client(loop, server->port());
  EXPECT_EQ(client.ask(fmt::format("PUT /open{}", rest)).status, 100);
  EXPECT_EQ(client.ask("ab").body.view(), "/open ab");
  EXPECT_EQ(client.ask(fmt::format("PUT /secret{}", rest)).status, 401);
  EXPECT_TRUE(client.is_closed());
}

TEST_F(ServerTest, KeepsIdleConnectionsOnlyBrieflyWhileItHasMany) {
  options.limits.many_connections = 0;
  start();
  RawClient client(loop, server->port());
  EXPECT_EQ(client.ask(get("/")).status, 200);
  idle_for(5s);
  EXPECT_TRUE(all_closed());
}

TEST_F(ServerTest, ClosesWhenAskedTo) {
  start();
  for (const std::string& request :
       {get("/", "Connection: close\r\n"), std::string("GET / HTTP/1.0\r\n\r\n")}) {
    RawClient client(loop, server->port());
    EXPECT_EQ(client.ask(request + get("/ignored")).header("connection"), "close");
    EXPECT_TRUE(client.is_closed());
  }
  EXPECT_EQ(handler.seen.size(), 2);

  RawClient refused(loop, server->port());
  refused.send(get("/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  handler.held[0].send(http::text_response(503, "full", "Connection: close\r\n"));
  EXPECT_EQ(refused.reply().status, 503);
  EXPECT_TRUE(refused.is_closed());
}

TEST_F(ServerTest, RefusesMalformedAndOversizedRequestsAtOnce) {
  start();
  std::string many_headers;
  for (int i = 0; i < 100; ++i) many_headers += "A: b\r\n";
  const std::string chunked = get("/", "Transfer-Encoding: chunked\r\n");
  const std::vector<std::pair<std::string, int>> cases{
      {"\x16\x03\x01\x02", 400},
      {"GET / HTTP/1.1\nHost: a\n\n", 400},
      {"GET / HTTP/1.1\r\n\r\n", 400},
      {"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 400},
      {get("relative"), 400},
      {get("/", "Host: b\r\n"), 400},
      {get("/", "A : b\r\n"), 400},
      {get("/", "A: b\r\n c\r\n"), 400},
      {get("/", "Content-Length: -1\r\n"), 400},
      {get("/", "Content-Length: 1\r\nContent-Length: 2\r\n"), 400},
      {get("/", "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n"), 400},
      {get("/", "Transfer-Encoding: chunked\r\nContent-Length: 1\r\n"), 400},
      {get("/", "Transfer-Encoding: gzip\r\n"), 501},
      {get("/", "Content-Length: 65537\r\n"), 413},
      {chunked + "10001\r\n", 413},
      {get("/small", "Content-Length: 5\r\n") + "12345", 413},
      {get("/small", "Transfer-Encoding: chunked\r\n") + "5\r\n", 413},
      {chunked + "zz\r\n", 400},
      {chunked + "1;" + std::string(20'000, 'a'), 400},
      {"GET /" + std::string(20'000, 'a'), 414},
      {get("/", "A: " + std::string(20'000, 'a') + "\r\n"), 431},
      {get("/", many_headers), 431},
  };
  for (const auto& [request, status] : cases) {
    SCOPED_TRACE(request.substr(0, 80));
    RawClient client(loop, server->port());
    const http::Response reply = client.ask(request);
    EXPECT_EQ(reply.status, status);
    EXPECT_EQ(reply.header("access-control-allow-origin"), "*");
    EXPECT_TRUE(client.is_closed());
  }
  EXPECT_THAT(handler.seen, testing::IsEmpty());
  EXPECT_EQ(refusals.size(), cases.size());
}

TEST_F(ServerTest, ReleasesAHeldRequestWhoseClientLeaves) {
  start();
  RawClient client(loop, server->port());
  client.send(get("/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  EXPECT_FALSE(handler.held[0].client_gone());
  client.close();
  ASSERT_TRUE(all_closed());
  EXPECT_TRUE(handler.held[0].client_gone());
  server.reset();
  handler.held[0].send({});
}

TEST_F(ServerTest, DropsEveryKindOfStalledClient) {
  ServerLimits& limits = options.limits;
  limits.head_time = limits.body_silence = limits.answer_time = limits.send_silence = limits.idle_time =
      100ms;
  start();
  std::list<RawClient> clients;
  for (const std::string& request : {std::string(), get("/").substr(0, 20), get("/", "Content-Length: 1\r\n"),
                                     get("/hold"), get("/bytes/30000000"), get("/")}) {
    RawClient& client = clients.emplace_back(loop, server->port());
    if (!request.empty()) client.send(request);
  }
  EXPECT_TRUE(all_closed());
  EXPECT_EQ(server->stats().timeouts, clients.size());
}

TEST_F(ServerTest, TricklingAHeadDoesNotExtendItsTime) {
  options.limits.head_time = 100ms;
  start();
  RawClient client(loop, server->port());
  client.send("GET /");
  for (int i = 0; i < 2000 && server->stats().timeouts == 0; ++i) {
    client.send("a");
    idle_for(5ms);
  }
  EXPECT_EQ(server->stats().timeouts, 1);
}

TEST_F(ServerTest, AClientThatDoesNotReadGetsOneReplyAndDelaysNobody) {
  start();
  RawClient stuck(loop, server->port());
  stuck.send(get("/bytes/30000000") + get("/bytes/30000000"));
  RawClient other(loop, server->port());
  EXPECT_EQ(other.ask(get("/")).status, 200);
  EXPECT_EQ(handler.seen.size(), 2);
}

TEST_F(ServerTest, AHandlerCanRationAReplyAndSeeWhatIsLeft) {
  start();
  RawClient client(loop, server->port());
  client.send(get("/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  const http::Responder& responder = handler.held[0];
  responder.limit_output(1000);
  responder.send({.body = Bytes(random_bytes(100'000))});
  idle_for(50ms);
  EXPECT_EQ(server->stats().bytes_sent, 1000);
  EXPECT_GT(responder.socket_counters().backlog, 99'000);
  EXPECT_GE(responder.socket_counters().input_age, 30ms);
  responder.limit_output(std::nullopt);
  EXPECT_TRUE(client.reply().body.view() == random_bytes(100'000));
  EXPECT_TRUE(eventually([&] { return responder.socket_counters().acknowledged > 100'000; }));
}

TEST_F(ServerTest, AClientThatDoesNotReadHoldsLittleInTheKernelAndIsSeenToHoldItsReplyBack) {
  options.limits.unsent_in_kernel = 128 << 10;
  start();
  RawClient client(loop, server->port());
  client.send(get("/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  const http::Responder& responder = handler.held[0];
  responder.send({.body = Bytes(random_bytes(4'000'000))});
  ASSERT_TRUE(eventually([&] { return responder.socket_counters().held_by_receiver > 200ms; }));
  EXPECT_LT(server->stats().bytes_sent - responder.socket_counters().acknowledged, 256 << 10);
  EXPECT_TRUE(client.reply().body.view() == random_bytes(4'000'000));
}

TEST_F(ServerTest, AClosedPortFinishesItsRequestsAndCanReopen) {
  start();
  RawClient idle(loop, server->port());
  RawClient busy(loop, server->port());
  idle.ask(get("/"));
  busy.send(get("/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  server->close_port(Unanswered::kFinish);
  EXPECT_TRUE(idle.is_closed());
  EXPECT_TRUE(RawClient(loop, server->port()).is_closed());
  handler.held[0].send({});
  EXPECT_EQ(busy.reply().header("connection"), "close");
  ASSERT_TRUE(server->reopen_port());
  EXPECT_EQ(RawClient(loop, server->port()).ask(get("/")).status, 200);
}

TEST_F(ServerTest, AClosedPublicPortAnswersTheFirstRequestOfAConnectionThatItHasTaken) {
  options.is_public = true;
  start();
  RawClient late(loop, server->port());
  RawClient silent(loop, server->port());
  ASSERT_TRUE(eventually([&] { return server->stats().connections == 2; }));
  server->close_port(Unanswered::kFinish);
  EXPECT_EQ(late.ask(get("/")).status, 200);
  EXPECT_TRUE(late.is_closed());
  EXPECT_TRUE(silent.is_closed());
}

TEST_F(ServerTest, AClosedPortCanDropHeldRequestsButNeverCutsAReply) {
  start();
  RawClient reading(loop, server->port());
  RawClient waiting(loop, server->port());
  reading.send(get("/bytes/30000000"));
  waiting.send(get("/hold"));
  ASSERT_TRUE(eventually([&] { return handler.seen.size() == 2; }));
  server->close_port(Unanswered::kDrop);
  EXPECT_TRUE(waiting.is_closed());
  EXPECT_EQ(reading.reply().body.size(), 30'000'000);
  EXPECT_TRUE(reading.is_closed());
}

TEST_F(ServerTest, AStopWaitsForAHeldRequestButNotForAClientThatHasStoppedReading) {
  start();
  RawClient stuck(loop, server->port());
  RawClient waiting(loop, server->port());
  stuck.send(get("/bytes/30000000"));
  waiting.send(get("/hold"));
  ASSERT_TRUE(eventually([&] { return handler.seen.size() == 2; }));
  server->close_port(Unanswered::kFinish);
  ASSERT_TRUE(eventually([&] { return handler.held[0].socket_counters().output_age > 1s; }));
  EXPECT_TRUE(server->is_worth_awaiting());
  server->close_port(Unanswered::kDrop);
  EXPECT_TRUE(waiting.is_closed());
  EXPECT_TRUE(eventually([&] { return !server->is_worth_awaiting(); }));
  EXPECT_EQ(server->stats().connections, 1);
}

TEST_F(ServerTest, KnowsSinceWhenItsOldestUploadHasBeenArriving) {
  start();
  const std::string head = "PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
  RawClient first(loop, server->port());
  RawClient second(loop, server->port());
  EXPECT_FALSE(server->oldest_upload());
  first.send(head);
  ASSERT_TRUE(eventually([&] { return server->oldest_upload().has_value(); }));
  const std::optional<Instant> began = server->oldest_upload();
  idle_for(5ms);
  second.send(head);
  idle_for(5ms);
  EXPECT_EQ(server->oldest_upload(), began);
  EXPECT_EQ(first.ask("0\r\n\r\n").status, 200);
  EXPECT_TRUE(eventually([&] { return server->oldest_upload() > began; }));
  EXPECT_EQ(second.ask("0\r\n\r\n").status, 200);
  EXPECT_FALSE(server->oldest_upload());
}

TEST_F(ServerTest, SharesAPortOnlyWhenAskedTo) {
  start();
  options.address.port = server->port();
  EXPECT_THAT(Server::listen(loop, handler, options).error().message, testing::HasSubstr("already in use"));
  options = {.address = {"127.0.0.1", 0}, .share_port = true};
  start();
  options.address.port = server->port();
  EXPECT_TRUE(Server::listen(loop, handler, options));
}

TEST_F(ServerTest, WithoutDescriptorsNewClientsWaitAndTheAdminPortStillWorks) {
  start();
  const auto admin = Server::listen(loop, handler, {.address = options.address, .use_reserve = true});
  // The clients keep their descriptors above the limit, which leaves those below it to the servers.
  std::list<RawClient> clients;
  std::vector<Socket> placeholders;
  while (placeholders.empty() || placeholders.back().descriptor() < 100) placeholders.emplace_back(dup(0));
  for (int i = 0; i < 80; ++i) clients.emplace_back(loop, server->port()).socket().send(get("/"));
  placeholders.clear();
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const rlimit lowered{100, original.rlim_max};
  setrlimit(RLIMIT_NOFILE, &lowered);

  EXPECT_TRUE(eventually([&] { return server->stats().requests >= 75; }));
  EXPECT_EQ(descriptor_use(), 1);
  EXPECT_EQ(RawClient(loop, (*admin)->port()).ask(get("/")).status, 200);
  for (int i = 0; i < 10; ++i) clients.pop_front();
  EXPECT_EQ(clients.back().reply().status, 200);
  setrlimit(RLIMIT_NOFILE, &original);
}

TEST_F(ServerTest, LogsEachAnswer) {
  std::vector<std::string> lines;
  options.on_access = [&](const Access& access) {
    lines.push_back(
        fmt::format("{} {} {} {}", access.client.text(), access.target, access.status, access.body_size));
  };
  start();
  RawClient(loop, server->port()).ask(get("/bytes/7"));
  EXPECT_THAT(lines, ElementsAre("127.0.0.1 /bytes/7 200 7"));
}

TEST_F(ServerTest, AnIdleConnectionCostsUnderAKilobyte) {
  start();
  constexpr std::size_t kClients = 200;
  std::list<RawClient> clients;
  for (std::size_t i = 0; i < kClients; ++i) {
    clients.emplace_back(loop, server->port())
        .ask(get("/bytes/100000", "A: " + std::string(9000, 'a') + "\r\n"));
  }
  const std::size_t before = mallinfo2().uordblks;
  server.reset();
  EXPECT_LT(before - mallinfo2().uordblks, kClients * 1024);
}

TEST_F(ServerTest, AnUrgentRequestPassesThoseThatCameBeforeIt) {
  options.is_urgent = [](std::string_view path) { return path == "/urgent"; };
  start();
  std::list<RawClient> clients;
  for (int i = 0; i < 20; ++i) clients.emplace_back(loop, server->port());
  // First on new connections, and then on kept ones.
  for (int round = 0; round < 2; ++round) {
    handler.seen.clear();
    for (RawClient& client : clients) client.send(get(&client == &clients.back() ? "/urgent" : "/other"));
    for (RawClient& client : clients) EXPECT_EQ(client.reply().status, 200);
    EXPECT_EQ(handler.seen.front(), "/urgent ");
  }
}

TEST_F(ServerTest, OneThatTakesHalfTheLoopIsNotStarvedByLongTasks) {
  constexpr std::size_t kClients = 100;
  options.takes_half_the_loop = true;
  start();
  std::list<RawClient> clients;
  for (std::size_t i = 0; i < kClients; ++i) clients.emplace_back(loop, server->port()).ask(get("/first"));
  handler.seen.clear();
  handler.cost = 2ms;
  for (RawClient& client : clients) client.send(get("/next"));
  std::size_t tasks = 0;
  bool has_ended = false;
  std::function<void()> task = [&] {
    has_ended = handler.seen.size() == kClients;
    if (has_ended) return;
    ++tasks;
    std::this_thread::sleep_for(20ms);
    loop.post(task);
  };
  loop.post(task);
  ASSERT_TRUE(eventually([&] { return has_ended; }));
  // With the usual slice, one request passes between two tasks.
  EXPECT_LT(tasks, kClients * 3 / 4);
}

TEST_F(ServerTest, OnlyATrustedProxysConnectionHasTheLongerIdleTime) {
  options.limits.idle_time = 100ms;
  options.limits.proxy_idle_time = 1h;
  for (const bool is_proxy : {true, false}) {
    options.trusted_proxies = parse_networks(is_proxy ? "127.0.0.0/8" : "192.0.2.0/24").value();
    start();
    RawClient client(loop, server->port());
    client.send(get("/bytes/1"));
    EXPECT_EQ(client.reply().body.size(), 1U);
    if (is_proxy) idle_for(1s);
    EXPECT_TRUE(eventually([&] { return server->stats().connections == (is_proxy ? 1U : 0U); }));
  }
}

TEST_F(ServerTest, APauseDoesNotCutAReplyThatOnlyTheKernelStillHas) {
  constexpr std::size_t kSize = 300'000;
  options.limits.idle_time = 100ms;
  options.limits.unsent_in_kernel = 0;
  start();
  RawClient closing(loop, server->port());
  RawClient staying(loop, server->port());
  closing.send(get(fmt::format("/bytes/{}", kSize), "Connection: close\r\n"));
  staying.send(get(fmt::format("/bytes/{}", kSize)));
  idle_for(7s);
  EXPECT_EQ(closing.reply().body.size(), kSize);
  EXPECT_EQ(staying.reply().body.size(), kSize);
}

}  // namespace
}  // namespace tidewave::net
