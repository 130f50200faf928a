// Calls that become streams, between the real transport and the real server.
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "net/client/transport.h"
#include "net/http/message_stream.h"
#include "net/http/server.h"
#include "net/io/loop.h"

namespace tidewave::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// It sends each message back, but ends the exchange at "stop".
class Streams : public testing::Test, public http::Handler {
 protected:
  std::optional<http::Response> screen(const http::Request& head) override {
    if (head.header("Authorization") == trusted) return std::nullopt;
    return http::text_response(401, "who are you");
  }
  void handle(const http::Request& request, http::Responder responder) override {
    request.body.view() == "stop" ? responder.send({.status = 409}) : responder.push(request.body);
    callers.push_back(responder);
  }

  void offer(const std::string& first, Call call = {.timeout = 60s}) {
    call.method = http::Method::kPost;
    call.target = "/";
    call.body = Bytes(first);
    call.on_open = [this](Call::Writer writer) { write = std::move(writer); };
    call.on_message = [this](const Bytes& message) { received.emplace_back(message.view()); };
    pending = transport.send(address, std::move(call), [this](const Result<http::Response>& response) {
      ending = response ? std::to_string(response->status) : response.error().message;
    });
    await(1);
  }
  void await(std::size_t messages) {
    EXPECT_TRUE(loop.run_until([&] { return received.size() >= messages || !ending.empty(); }, 60s));
  }
  std::string await_ending() {
    await(SIZE_MAX);
    return ending;
  }

  Loop loop;
  std::string trusted = "Bearer token";
  std::vector<http::Responder> callers;
  std::unique_ptr<Server> server =
      Server::listen(loop, *this, {.address = {"127.0.0.1", 0}, .limits = {.body_size = 8 << 20}}).value();
  Address address{"127.0.0.1", server->port()};
  PooledTransport transport{loop, "token"};
  Call::Writer write;
  std::vector<std::string> received;
  std::string ending;
  Handle pending;
};

TEST_F(Streams, CarryMessagesOfAnySizeBothWaysInOrder) {
  const std::vector<std::string> sent{"first", "", std::string(8 << 20, 'x'), "last"};
  offer(sent[0]);
  for (std::size_t i = 1; i < sent.size(); ++i) write(Bytes(sent[i]));
  await(sent.size());
  EXPECT_TRUE(received == sent);
  callers.front().push(Bytes("unasked"));
  await(sent.size() + 1);
  EXPECT_EQ(received.back(), "unasked");
}

TEST_F(Streams, AreDeclinedByAnOrdinaryReply) {
  offer("stop");
  EXPECT_EQ(ending, "409");
  EXPECT_FALSE(write);
}

TEST_F(Streams, AreNotForcedOnAPlainCall) {
  pending = transport.send(address, {http::Method::kPost, "/", "", Bytes("once")},
                           [this](const auto& response) { ending = response.value().body.view(); });
  EXPECT_EQ(await_ending(), "once");
}

TEST_F(Streams, EndWhenTheHandlerReplies) {
  offer("first");
  write(Bytes("stop"));
  EXPECT_THAT(await_ending(), HasSubstr("closed"));
  write(Bytes("too late"));
}

TEST_F(Streams, EndWhenTheCallerLetsGo) {
  offer("first");
  pending.reset();
  EXPECT_TRUE(loop.run_until([&] { return callers.front().client_gone(); }, 60s));
}

TEST_F(Streams, EndWhenTheCallerIsNoLongerTrusted) {
  offer("first");
  trusted = "Bearer another";
  write(Bytes("second"));
  EXPECT_THAT(await_ending(), HasSubstr("closed"));
  EXPECT_THAT(received, ElementsAre("first"));
}

TEST_F(Streams, EndWhenTheServerIsNoLongerTrusted) {
  offer("first");
  transport.retire_connections(address);
  EXPECT_THAT(await_ending(), HasSubstr("replaced"));
}

TEST_F(Streams, EndWhenThePortCloses) {
  offer("first");
  server->close_port(Unanswered::kFinish);
  EXPECT_THAT(await_ending(), HasSubstr("closed"));
}

TEST_F(Streams, EndAtAMessageThatIsTooLongForTheServer) {
  offer("first");
  write(Bytes(std::string((8 << 20) + 1, 'x')));
  EXPECT_NE(await_ending(), "");
  EXPECT_EQ(callers.size(), 1);
}

TEST_F(Streams, EndAtAMessageThatIsTooLongForTheCaller) {
  offer("first", {.timeout = 60s, .max_reply_size = 5});
  write(Bytes("second"));
  EXPECT_EQ(await_ending(), "a message is longer than 5 bytes");
}

RC_GTEST_PROP(MessageReader, FindsTheSameMessagesWhereverTheBytesAreCut,
              (const std::vector<std::string>& sent)) {
  std::string wire;
  for (const std::string& message : sent) wire += length_prefix(Bytes(message)) + message;
  MessageReader reader(wire.size());
  std::vector<std::string> read;
  for (std::string_view rest = wire; !rest.empty();) {
    std::string_view piece = rest.substr(0, *rc::gen::inRange<std::size_t>(1, 20));
    rest.remove_prefix(piece.size());
    while (!piece.empty()) {
      if (const std::optional<Bytes> message = reader.take(piece).value()) read.emplace_back(message->view());
    }
  }
  RC_ASSERT(read == sent);
}

}  // namespace
}  // namespace tidewave::net
