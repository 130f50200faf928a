#include <nghttp2/nghttp2.h>

#include <list>

#include "base/parked.h"
#include "net/http/http2_fixture.h"
#include "net/tls/tls_fixture.h"
#include "support/known_issue.h"

namespace tidewave::net {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

class FrameClient : public SecureClient {
 public:
  FrameClient(Loop& loop, std::uint16_t port, Ssl ssl) : SecureClient(loop, port, std::move(ssl)) {
    nghttp2_hd_inflater* inflater = nullptr;
    nghttp2_hd_inflate_new(&inflater);
    inflater_.reset(inflater);
    SSL_set_alpn_protos(this->ssl(), as_octets("\2h2"), 3);
    send(NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, 0) + frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, 0));
  }

  // The next head, reset or goodbye, as text.
  // Also the end of a body, if `with_ends`.
  std::string next(bool with_ends = false) {
    for (std::string header = read(9); header.size() == 9; header = read(9)) {
      const unsigned char* octets = as_octets(header.data());
      const std::string payload = read(octets[1] << 8 | octets[2]);
      const int stream = octets[7] << 8 | octets[8];
      if (octets[3] == NGHTTP2_HEADERS) return fmt::format("{} {}", stream, inflate(payload));
      if (octets[3] == NGHTTP2_DATA) bodies[stream] += payload;
      if (octets[3] == NGHTTP2_DATA && with_ends && (octets[4] & NGHTTP2_FLAG_END_STREAM) != 0)
        return fmt::format("{} ends", stream);
      if (octets[3] == NGHTTP2_PING && octets[4] == 0)
        send(frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, payload));
      if (octets[3] == NGHTTP2_RST_STREAM)
        return fmt::format("{} {}", stream, nghttp2_http2_strerror(payload[3]));
      if (octets[3] == NGHTTP2_GOAWAY) return fmt::format("goaway {}", nghttp2_http2_strerror(payload[7]));
    }
    return "closed";
  }

  std::map<int, std::string> bodies;  // By stream, as far as next() has read.

 private:
  std::string inflate(std::string_view block) {
    std::string text;
    for (int flags = 0; (flags & NGHTTP2_HD_INFLATE_FINAL) == 0;) {
      nghttp2_nv field{};
      block.remove_prefix(
          nghttp2_hd_inflate_hd2(inflater_.get(), &field, &flags, as_octets(block.data()), block.size(), 1));
      if ((flags & NGHTTP2_HD_INFLATE_EMIT) == 0) continue;
      text.append(field.name, field.name + field.namelen).append("=");
      text.append(field.value, field.value + field.valuelen).append(" ");
    }
    nghttp2_hd_inflate_end_headers(inflater_.get());
    return text;
  }

  Owned<nghttp2_hd_inflater, nghttp2_hd_inflate_del> inflater_;
};

class Http2Test : public TlsFixture {
 protected:
  FrameClient connect2() { return {loop, server->port(), trusting->new_connection("localhost")}; }
};

TEST_F(Http2Test, AHeldRequestDoesNotBlockTheNextAndAResetReleasesIt) {
  start_tls();
  FrameClient client = connect2();
  client.send(head(1, "/hold") + head(3, "/hold") + head(5, "/a", {{"echo", "x"}}));
  EXPECT_THAT(client.next(), testing::AllOf(HasSubstr("5 :status=200"), HasSubstr(" echo=x")));
  client.send(frame(NGHTTP2_RST_STREAM, 0, 1, big_endian(NGHTTP2_CANCEL)));
  EXPECT_TRUE(eventually([&] { return handler.held[0].client_gone(); }));
  for (const http::Responder& responder : handler.held) responder.send({.status = 304});
  EXPECT_THAT(client.next(), HasSubstr("3 :status=304"));
}

TEST_F(Http2Test, AReplyThatIsCancelledCountsOnlyAsFarAsItHadArrived) {
  constexpr std::size_t kSize = 1'000'000;
  constexpr int kBuffer = 32 << 10;
  start_tls();
  FrameClient client = connect2();
  setsockopt(client.socket().descriptor(), SOL_SOCKET, SO_RCVBUF, &kBuffer, sizeof kBuffer);
  client.send(head(1, "/hold") + head(3, "/hold"));
  for (const int stream : {0, 1, 3})
    client.send(frame(NGHTTP2_WINDOW_UPDATE, 0, stream, big_endian(4 * kSize)));
  ASSERT_TRUE(eventually([&] { return handler.held.size() == 2; }));
  handler.held[0].send({.body = Bytes(random_bytes(kSize)), .receipt = 1});
  ASSERT_TRUE(eventually([&] { return handler.held[0].socket_counters().held_by_receiver > 100ms; }));
  const auto arrived = static_cast<double>(handler.held[0].socket_counters().acknowledged);
  client.send(frame(NGHTTP2_RST_STREAM, 0, 1, big_endian(NGHTTP2_CANCEL)));
  idle_for(50ms);
  handler.held[1].send({.body = Bytes(random_bytes(kSize)), .receipt = 3});
  for (std::string next; next != "3 ends"; next = client.next(true)) ASSERT_NE(next, "closed");
  client.send(head(5, "/a"));
  EXPECT_THAT(client.next(), HasSubstr("5 :status=200"));
  client.close();
  ASSERT_TRUE(all_closed());
  EXPECT_NEAR(static_cast<double>(kSize - handler.cut[1]), arrived,
              5000);  // The handshake, and TLS's records.
  EXPECT_EQ(handler.cut[3], 0);
}

TEST_F(Http2Test, APacedReplyHoldsUpNoOtherAndIsReleasedAlone) {
  start_tls();
  FrameClient client = connect2();
  client.send(head(1, "/hold") + head(3, "/hold"));
  ASSERT_TRUE(eventually([&] { return handler.held.size() == 2; }));
  for (const http::Responder& responder : handler.held) {
    responder.limit_output(0);
    responder.send({.body = Bytes(random_bytes(20'000))});
  }
  client.send(head(5, "/playlist"));
  ASSERT_THAT(client.next(), HasSubstr("5 :status=200"));

  handler.held[0].limit_output(100);
  EXPECT_THAT(client.next(), HasSubstr("1 :status=200"));
  handler.held[1].limit_output(std::nullopt);
  EXPECT_THAT(client.next(), HasSubstr("3 :status=200"));
  EXPECT_EQ(client.next(true), "3 ends");
  EXPECT_EQ(client.bodies[1].size(), 100);
  handler.held[0].limit_output(std::nullopt);
  EXPECT_EQ(client.next(true), "1 ends");
  EXPECT_TRUE(client.bodies[1] == random_bytes(20'000));
}

TEST_F(Http2Test, AReplyThatLeavesInSlicesCountsInTheBacklog) {
  start_tls();
  FrameClient client = connect2();
  client.send(head(1, "/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  const http::Responder& responder = handler.held[0];
  responder.limit_output(0);
  responder.send({.body = Bytes(random_bytes(20'000))});
  EXPECT_LT(responder.socket_counters().backlog, 10'000);
  responder.limit_output(100);
  EXPECT_GE(responder.socket_counters().backlog, 19'900);
}

TEST_F(Http2Test, AReplyThatItsReceiverHoldsBackIsNoBacklog) {
  start_tls();
  FrameClient client = connect2();
  const std::string small_window = big_endian(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, 2) + big_endian(1000);
  client.send(frame(NGHTTP2_SETTINGS, 0, 0, small_window) + head(1, "/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  const http::Responder& responder = handler.held[0];
  responder.send({.body = Bytes(random_bytes(20'000))});
  EXPECT_THAT(client.next(), HasSubstr("1 :status=200"));
  EXPECT_LT(responder.socket_counters().backlog, 10'000);
}

// Otherwise the edge takes the wait for its own link's.
TEST_F(Http2Test, TheTimeForWhichAStreamIsHeldBackCountsAsItsReceivers) {
  start_tls();
  FrameClient client = connect2();
  const std::string small_window = big_endian(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, 2) + big_endian(1000);
  client.send(frame(NGHTTP2_SETTINGS, 0, 0, small_window) + head(1, "/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  const http::Responder& responder = handler.held[0];
  responder.send({.body = Bytes(random_bytes(20'000))});
  EXPECT_THAT(client.next(), HasSubstr("1 :status=200"));
  const auto until = std::chrono::steady_clock::now() + 100ms;
  ASSERT_TRUE(eventually([&] { return std::chrono::steady_clock::now() >= until; }));
  EXPECT_KNOWN_ISSUE("slow-viewers-behind-http2", responder.socket_counters().held_by_receiver / 1ms,
                     /*wanted=*/testing::Ge(50), /*today=*/testing::Eq(0));
}

TEST_F(Http2Test, RepliesGoByTheirUrgencyAndOtherwiseTakeTurns) {
  start_tls();
  const auto first_to_end = [&](const Fields& of_large, const Fields& of_small) {
    handler.held.clear();
    FrameClient client = connect2();
    client.send(head(1, "/hold", of_large) + head(3, "/hold", of_small));
    EXPECT_TRUE(eventually([&] { return handler.held.size() == 2; }));
    handler.held.at(0).send({.body = Bytes(random_bytes(60'000))});
    handler.held.at(1).send({.body = Bytes(random_bytes(1000))});
    client.next();
    client.next();
    return client.next(true);
  };
  EXPECT_EQ(first_to_end({}, {}), "3 ends");
  EXPECT_EQ(first_to_end({{"priority", "u=1"}}, {{"priority", "u=5"}}), "1 ends");
  EXPECT_EQ(first_to_end({{"priority", "u=5"}}, {{"priority", "u=1"}}), "3 ends");
}

// RFC 9218, section 7, lets a client state the priority of a request that it has yet to send.
TEST_F(Http2Test, APriorityMayComeBeforeItsRequest) {
  start_tls();
  FrameClient client = connect2();
  for (int stream = 1; stream < 250; stream += 2) {
    client.send(frame(NGHTTP2_PRIORITY_UPDATE, 0, 0, big_endian(stream) + "u=2") + head(stream, "/"));
    ASSERT_THAT(client.next(), HasSubstr(fmt::format("{} :status=200", stream)));
  }
}

TEST_F(Http2Test, ARefusedNewcomerEndsOnlyAConnectionThatNoViewerUses) {
  start_tls();
  for (const bool has_viewer : {false, true}) {
    handler.held.clear();
    FrameClient client = connect2();
    client.send(head(1, "/hold"));
    ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
    if (has_viewer) handler.held[0].favour_connection();
    handler.held[0].send(http::text_response(503, "full", "Connection: close\r\n"));
    EXPECT_THAT((std::array{client.next(), (client.send(head(3, "/")), client.next())}),
                testing::UnorderedElementsAre(HasSubstr("1 :status=503"),
                                              HasSubstr(has_viewer ? "3 :status=200" : "goaway NO_ERROR")));
  }
}

TEST_F(Http2Test, WhatIsParkedGoesWithItsStreamOrConnection) {
  struct State {
    http::Responder responder;
    std::shared_ptr<int> memory;
  };
  start_tls();
  std::optional<FrameClient> client(std::in_place, loop, server->port(),
                                    trusting->new_connection("localhost"));
  client->send(head(1, "/hold") + head(3, "/hold") + head(5, "/hold"));
  ASSERT_TRUE(eventually([&] { return handler.held.size() == 3; }));
  const auto memory = std::make_shared<int>();
  std::vector<http::Parked<State>> queue;
  for (http::Responder& responder : std::exchange(handler.held, {}))
    queue.emplace_back(State{std::move(responder), memory});
  client->send(frame(NGHTTP2_RST_STREAM, 0, 1, big_endian(NGHTTP2_CANCEL)));
  EXPECT_TRUE(eventually([&] { return memory.use_count() == 3; }));
  queue[1].get()->responder.send({});
  EXPECT_EQ(memory.use_count(), 2);
  client.reset();
  EXPECT_TRUE(eventually([&] { return memory.use_count() == 1; }));
  EXPECT_TRUE(std::ranges::all_of(queue, &http::Parked<State>::is_over));
}

// Each byte of such a head has the server check a whole field again.
TEST_F(Http2Test, ClosesAConnectionThatNamesOneLargeFieldOverAndOver) {
  start_tls();
  // A field of 127 + 30 * 128 bytes for the table, and then its index.
  const std::string block = "\x40\1x\x7f\x80\x1e" + std::string(3967, 'a') + std::string(10'000, '\xbe');
  const int last = NGHTTP2_FLAG_END_STREAM | NGHTTP2_FLAG_END_HEADERS;
  FrameClient in_head = connect2();
  in_head.send(frame(NGHTTP2_HEADERS, last, 1, "\x82\x87\x84\001\001a" + block));
  EXPECT_EQ(in_head.next(), "closed");
  FrameClient in_trailers = connect2();
  in_trailers.send(head(1, "/", {}, true) + frame(NGHTTP2_HEADERS, last, 1, block));
  EXPECT_EQ(in_trailers.next(), "closed");
}

TEST_F(Http2Test, KeepsToAHandlersLimitForABody) {
  start_tls();
  FrameClient client = connect2();
  client.send(head(1, "/small", {}, true) + frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1, "12345"));
  EXPECT_THAT(client.next(), HasSubstr("1 :status=413"));
  EXPECT_THAT(handler.seen, testing::IsEmpty());
}

TEST_F(Http2Test, CountsAllCookiesAsOneHeaderButStillLimitsTheirSize) {
  start_tls();
  FrameClient client = connect2();
  Fields fields(500, {"cookie", "name=0123456789"});
  fields.insert(fields.begin() + 200, 90, {"a", "b"});
  client.send(head(1, "/", fields));
  EXPECT_THAT(client.next(), HasSubstr("1 :status=200"));
  client.send(head(3, "/", Fields(140, {"cookie", std::string(120, 'a')})));
  EXPECT_THAT(client.next(), HasSubstr("3 :status=431"));
}

TEST_F(Http2Test, ATrustedProxyMayHoldEveryStreamWithTheLargestHead) {
  options.trusted_proxies = *parse_networks("127.0.0.1");
  start_tls();
  FrameClient proxy = connect2();
  for (int stream = 1; stream < 200; stream += 2)
    proxy.send(head(stream, "/hold", Fields(130, {"cookie", std::string(120, 'a')})));
  ASSERT_TRUE(eventually([&] { return handler.held.size() == 100; }));
  handler.held.back().send({.status = 304});
  EXPECT_THAT(proxy.next(), HasSubstr("199 :status=304"));
}

TEST_F(Http2Test, HasTheSameLimitsAndKeepsTheConnection) {
  start_tls();
  FrameClient client = connect2();
  client.send(head(1, "/", Fields(101, {"a", "b"})));
  EXPECT_THAT(client.next(),
              testing::AllOf(HasSubstr("1 :status=431"), HasSubstr("access-control-allow-origin=*")));
  client.send(head(3, "/", Fields(90, {std::string(100, 'a'), std::string(100, 'b')})));
  EXPECT_THAT(client.next(), HasSubstr("3 :status=431"));
  client.send(head(5, "/", {{"content-length", "65537"}}, true));
  EXPECT_THAT(client.next(), HasSubstr("5 :status=413"));
  EXPECT_EQ(client.next(), "5 NO_ERROR");
  client.send(head(7, "/", {}, true));
  for (int i = 0; i < 5; ++i) client.send(frame(NGHTTP2_DATA, 0, 7, std::string(16'000, 'a')));
  EXPECT_THAT(client.next(), HasSubstr("7 :status=413"));
  EXPECT_EQ(client.next(), "7 NO_ERROR");
  client.send(head(9, "/secret", {}, true));
  EXPECT_THAT(client.next(), HasSubstr("9 :status=401"));
  EXPECT_EQ(client.next(), "9 NO_ERROR");
  client.send(head(11, "/up", {{"expect", "100-continue"}}, true));
  EXPECT_THAT(client.next(), HasSubstr("11 :status=100"));
  client.send(frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 11, "ab"));
  EXPECT_THAT(client.next(), HasSubstr("11 :status=200"));
  EXPECT_THAT(handler.seen, testing::ElementsAre("/up ab"));
}

TEST_F(Http2Test, RefusesWhatIsMalformed) {
  start_tls();
  std::string too_many;
  for (int stream = 1; stream <= 201; stream += 2) too_many += head(stream, "/hold");
  std::string resets;
  for (int stream = 1; stream < 4000; stream += 2) {
    resets += head(stream, "/hold") + frame(NGHTTP2_RST_STREAM, 0, stream, big_endian(NGHTTP2_CANCEL));
  }
  const std::vector<std::pair<std::string, std::string>> cases{
      {head(1, "/", {{"Upper", "a"}}), "1 PROTOCOL_ERROR"},
      {head(1, "/", {{"connection", "close"}}), "1 PROTOCOL_ERROR"},
      {head(1, "relative"), "1 PROTOCOL_ERROR"},
      {head(1, "/a\nb"), "1 PROTOCOL_ERROR"},
      {head(1, "/", {{"content-length", "5"}}, true) + frame(NGHTTP2_DATA, 1, 1, "ab"), "1 PROTOCOL_ERROR"},
      {head(2, "/"), "goaway PROTOCOL_ERROR"},
      {frame(NGHTTP2_HEADERS, 5, 1, "\xff\xff\xff\xff\xff\xff\xff"), "goaway COMPRESSION_ERROR"},
      {frame(NGHTTP2_PING, 0, 0, std::string(20'000, 'a')), "goaway FRAME_SIZE_ERROR"},
      {too_many, "goaway PROTOCOL_ERROR"},
      {resets, "goaway INTERNAL_ERROR"}};
  for (const auto& [frames, expected] : cases) {
    FrameClient client = connect2();
    client.send(frames);
    EXPECT_EQ(client.next(), expected);
  }
  EXPECT_THAT(handler.seen, testing::Each("/hold "));
}

TEST_F(Http2Test, DropsClientsThatStallEvenIfTheyPing) {
  options.limits.head_time = options.limits.send_silence = options.limits.idle_time = 300ms;
  start_tls();
  for (const std::string& request : {""s, head(1, "/"), head(1, "/bytes/1000000")}) {
    FrameClient client = connect2();
    client.send(request + frame(NGHTTP2_PING, 0, 0, "12345678"));
    for (int i = 0; i < 1000 && server->stats().connections > 0; ++i) {
      client.send(frame(NGHTTP2_PING, 0, 0, "12345678"));
      idle_for(10ms);
    }
    EXPECT_EQ(server->stats().connections, 0);
  }
}

TEST_F(Http2Test, AClosedPortSaysGoodbyeAndFinishesItsRequests) {
  start_tls();
  FrameClient idle = connect2();
  FrameClient busy = connect2();
  idle.send(head(1, "/"));
  idle.next();
  busy.send(head(1, "/hold"));
  ASSERT_TRUE(eventually([&] { return !handler.held.empty(); }));
  server->close_port(Unanswered::kFinish);
  busy.send(head(3, "/crosses-the-notice"));
  EXPECT_EQ(idle.next(), "goaway NO_ERROR");
  EXPECT_EQ(idle.next(), "goaway NO_ERROR");
  EXPECT_EQ(idle.next(), "closed");
  EXPECT_THAT(
      (std::array{busy.next(), busy.next(), busy.next()}),
      testing::UnorderedElementsAre("goaway NO_ERROR", HasSubstr("3 :status=200"), "goaway NO_ERROR"));
  handler.held[0].send({});
  EXPECT_THAT(busy.next(), HasSubstr("1 :status=200"));
  EXPECT_EQ(busy.next(), "closed");
}

TEST_F(Http2Test, AClosedPortThatDropsARequestFinishesTheReplyBesideIt) {
  start_tls();
  FrameClient client = connect2();
  client.send(head(1, "/hold") + head(3, "/hold"));
  ASSERT_TRUE(eventually([&] { return handler.held.size() == 2; }));
  handler.held[1].send({.body = Bytes(random_bytes(100'000))});  // More than the first window.
  ASSERT_THAT(client.next(), HasSubstr("3 :status=200"));
  server->close_port(Unanswered::kDrop);
  ASSERT_EQ(client.next(), "goaway NO_ERROR");
  for (const int stream : {0, 3}) client.send(frame(NGHTTP2_WINDOW_UPDATE, 0, stream, big_endian(100'000)));
  EXPECT_EQ(client.next(true), "3 ends");
  EXPECT_TRUE(client.bodies[3] == random_bytes(100'000));
  EXPECT_EQ(client.next(), "closed");
}

TEST_F(Http2Test, AClosedPortDoesNotWaitForAClientThatIsSilent) {
  start_tls();
  FrameClient silent = connect2();
  silent.send(head(1, "/"));
  silent.next();
  server->close_port(Unanswered::kFinish);
  EXPECT_TRUE(all_closed());
}

TEST_F(Http2Test, IdleClientsHoldLittleMemory) {
  start_tls();
  std::list<FrameClient> clients;
  for (int i = 0; i < 50; ++i) {
    FrameClient& client = clients.emplace_back(loop, server->port(), trusting->new_connection("localhost"));
    client.send(head(1, "/"));
    ASSERT_THAT(client.next(), HasSubstr("1 :status=200"));
  }
  EXPECT_LT(memory_of_server(), clients.size() * 10'000);
}

TEST_F(Http2Test, OneClientsRequestCanReleaseAnothersReply) {
  struct Releasing final : http::Handler {
    void handle(const http::Request& /*request*/, http::Responder responder) override {
      if (auto earlier = std::exchange(held, std::move(responder))) earlier->send({.status = 304});
    }
    std::optional<http::Responder> held;
  } releasing;
  start_tls();
  server = *Server::listen(loop, releasing, options);
  FrameClient first = connect2();
  FrameClient second = connect2();
  first.send(head(1, "/"));
  ASSERT_TRUE(eventually([&] { return releasing.held.has_value(); }));
  second.send(head(1, "/") + head(3, "/"));
  EXPECT_THAT(first.next(), HasSubstr("1 :status=304"));
  EXPECT_THAT(second.next(), HasSubstr("1 :status=304"));
  server.reset();
}

// A byte from each in turn, so that every session leaves the arena in the middle of every frame.
TEST_F(Http2Test, SessionsThatTakeTurnsKeepTheirOwnTablesAndWindows) {
  start_tls();
  std::array clients{connect2(), connect2()};
  const auto script = [](std::uint32_t window, const std::string& echo) {
    const std::string get_root = "\x82\x87\x84\1\1a";
    constexpr int kWhole = NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM;
    // The first request puts `echo` in the table, and the second refers to it.
    return frame(NGHTTP2_SETTINGS, 0, 0,
                 big_endian(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, 2) + big_endian(window)) +
           frame(NGHTTP2_HEADERS, kWhole, 1, get_root + "@\4echo\3" + echo) +
           frame(NGHTTP2_HEADERS, kWhole, 3, get_root + "\xbe") +
           frame(NGHTTP2_HEADERS, kWhole, 5, "\x82\x87\4\12/bytes/100\1\1a");
  };
  const std::array scripts{script(10, "one"), script(20, "two")};
  for (std::size_t at = 0; at < scripts[0].size(); ++at) {
    for (const int i : {0, 1}) clients[i].send(scripts[i].substr(at, 1));
    idle_for(1ms);
  }
  for (const auto& [i, echo] : {std::pair(0, "echo=one"), std::pair(1, "echo=two")}) {
    EXPECT_THAT(clients[i].next(), testing::AllOf(HasSubstr("1 :status=200"), HasSubstr(echo)));
    EXPECT_THAT(clients[i].next(), testing::AllOf(HasSubstr("3 :status=200"), HasSubstr(echo)));
    EXPECT_THAT(clients[i].next(), HasSubstr("5 :status=200"));
    const std::string first = frame(NGHTTP2_DATA, 0, 5, random_bytes(100).substr(0, 10 * (i + 1)));
    EXPECT_EQ(clients[i].read(first.size()), first);
  }
}

TEST_F(Http2Test, ServesRealClients) {
  options.limits.body_size = 8 << 20;
  start_tls();
  const std::string curl = fmt::format("curl -sSf --noproxy '*' --cacert {}", authority_file);
  EXPECT_EQ(output_of(fmt::format("{} -w '%{{http_version}}' {}", curl, url("/a"))), "/a 2");
  EXPECT_THAT(output_of(fmt::format("{} -I {}", curl, url("/bytes/7"))), HasSubstr("content-length: 7"));
  EXPECT_THAT(
      output_of(fmt::format("{} -I --no-fail -H 'a: {}' {}", curl, std::string(17'000, 'a'), url("/"))),
      testing::AllOf(HasSubstr("HTTP/2 431"), testing::EndsWith("\r\n\r\n")));
  const std::string body = random_bytes(5'000'000);
  std::ofstream(folder / "body") << body;
  EXPECT_TRUE(output_of(fmt::format("{} -T body {}", curl, url("/up"))) == "/up " + body);
  // Small windows, and many streams on each connection.
  EXPECT_THAT(output_of("h2load -n 200 -c 4 -m 20 -w 14 -W 16 " + url("/bytes/100000")),
              testing::AllOf(HasSubstr("200 succeeded"), HasSubstr("(20000000) data")));

  tls_options.http2 = false;
  start_tls();
  EXPECT_EQ(output_of(fmt::format("{} -w '%{{http_version}}' {}", curl, url("/a"))), "/a 1.1");
}

}  // namespace
}  // namespace tidewave::net
