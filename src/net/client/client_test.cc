#include "net/client/client.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "net/io/loop.h"

namespace tidewave::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::HasSubstr;
using Kind = ClientFailure::Kind;
using Reply = tl::expected<http::Response, ClientFailure>;

// Answers each request head of one connection with the next of `replies`, `step` bytes at a time. Then
// closes.
class ScriptedServer {
 public:
  explicit ScriptedServer(std::vector<std::string> replies, std::size_t step = SIZE_MAX)
      : thread_([this, replies = std::move(replies), step] { serve(replies, step); }) {}

  Address address() const { return {"127.0.0.1", port_}; }
  // Waits for the script's end.
  const std::string& received() {
    thread_.join();
    return received_;
  }

 private:
  void serve(const std::vector<std::string>& replies, std::size_t step) {
    tcp::socket socket = acceptor_.accept();
    socket.set_option(tcp::no_delay(true));
    boost::system::error_code ignored;
    for (std::string_view reply : replies) {
      std::string request;
      asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n", ignored);
      received_ += request;
      for (; !reply.empty(); reply.remove_prefix(std::min(step, reply.size()))) {
        asio::write(socket, asio::buffer(reply.substr(0, step)), ignored);
        std::this_thread::sleep_for(200us);
      }
    }
  }

  asio::io_context context_;
  tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  std::string received_;
  std::jthread thread_;
};

std::string ok(std::string_view body) {
  return fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
}

class Client : public testing::Test {
 protected:
  Reply exchange(ClientConnection& connection, Call call = {.target = "/"}) {
    std::optional<Reply> reply;
    connection.send(std::move(call), [&](Reply result) { reply = std::move(result); });
    EXPECT_FALSE(reply) << "answered from inside send()";
    loop_.run_until([&] { return reply.has_value(); }, 20s);
    return reply.value_or(tl::unexpected(ClientFailure{Kind::kLocal, "no answer"}));
  }

  std::string body(ClientConnection& connection, Call call = {.target = "/"}) {
    const Reply reply = exchange(connection, std::move(call));
    return reply ? std::string(reply->body.view()) : "failed: " + reply.error().message;
  }

  std::optional<Kind> failure(ClientConnection& connection, Call call = {.target = "/"}) {
    const Reply reply = exchange(connection, std::move(call));
    return reply ? std::nullopt : std::optional(reply.error().kind);
  }

  Loop loop_;
};

TEST_F(Client, ReadsEveryFramingHoweverItIsSplit) {
  for (const std::size_t step : {std::size_t{1}, std::size_t{7}, SIZE_MAX}) {
    ScriptedServer server(
        {"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 201 Made\r\nA: b\r\nContent-Length: 2\r\n\r\nhi",
         "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n",
         "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n", "HTTP/1.1 304 Same\r\n\r\n",
         "HTTP/1.0 200 OK\r\n\r\nto the end"},
        step);
    ClientConnection connection(loop_, server.address());
    const Reply first = exchange(connection);
    ASSERT_TRUE(first) << first.error().message;
    EXPECT_EQ(first->status, 201);
    EXPECT_EQ(first->headers.view(), "A: b\r\nContent-Length: 2\r\n");
    EXPECT_EQ(first->body.view(), "hi");
    EXPECT_EQ(body(connection), "abc");
    EXPECT_EQ(body(connection, {.method = http::Method::kHead, .target = "/"}), "");
    EXPECT_EQ(body(connection), "");
    EXPECT_EQ(body(connection), "to the end");
    EXPECT_FALSE(connection.usable());
  }
}

TEST_F(Client, FindsAHostByNameAndWritesTheHead) {
  ScriptedServer server({ok("")});
  ClientConnection connection(loop_, {"localhost", server.address().port});
  EXPECT_EQ(body(connection, {http::Method::kPut, "/a?b", "C: d\r\n", Bytes("xyz")}), "");
  EXPECT_EQ(server.received(),
            fmt::format("PUT /a?b HTTP/1.1\r\nHost: localhost:{}\r\nC: d\r\nContent-Length: 3\r\n\r\nxyz",
                        server.address().port));
}

TEST_F(Client, TellsFailuresApart) {
  Address closed_port;
  {
    ScriptedServer server({ok("a")});
    closed_port = server.address();
    ClientConnection connection(loop_, server.address());
    EXPECT_EQ(body(connection), "a");
    EXPECT_TRUE(loop_.run_until([&] { return !connection.usable(); }, 20s));
    EXPECT_EQ(failure(connection), Kind::kStale);
  }
  ClientConnection refused(loop_, closed_port);
  EXPECT_EQ(failure(refused), Kind::kUnreachable);

  for (const char* reply : {"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\ncut", "nonsense\r\n\r\n", ""}) {
    ScriptedServer server({reply});
    ClientConnection connection(loop_, server.address());
    EXPECT_EQ(failure(connection), Kind::kBroken) << reply;
  }
}

TEST_F(Client, RefusesAReplyOverTheLimit) {
  ScriptedServer server({ok("12345")});
  ClientConnection connection(loop_, server.address());
  EXPECT_THAT(body(connection, {.target = "/", .max_reply_size = 4}), HasSubstr("longer than 4 bytes"));
}

TEST_F(Client, ReportsProgressAndMayBeDestroyedByIt) {
  ScriptedServer server({ok(std::string(1 << 20, 'x'))});
  auto connection = std::make_unique<ClientConnection>(loop_, server.address());
  std::vector<std::size_t> progress;
  const auto on_progress = [&](std::size_t size) {
    progress.push_back(size);
    if (size > 0) connection.reset();
  };
  connection->send({.target = "/", .on_progress = on_progress},
                   [](Reply) { FAIL() << "called after its end"; });
  ASSERT_TRUE(loop_.run_until([&] { return !connection; }, 20s));
  loop_.run_until([] { return false; }, 20ms);
  EXPECT_THAT(progress, testing::ElementsAre(0, testing::Gt(0)));
}

TEST_F(Client, PacesItsReads) {
  struct Counter final : ReplyReader {
    void on_head(const ReplyHead& /*head*/) override {}
    void on_body(std::string_view piece) override { bytes += piece.size(); }
    void on_complete() override { done = true; }
    void on_failure(const ClientFailure& failure) override { FAIL() << failure.message; }
    std::size_t bytes = 0;
    bool done = false;
  } counter;
  ScriptedServer server({ok(std::string(3000, 'x'))});
  ClientConnection connection(loop_, server.address());
  const Instant began = loop_.now();
  connection.send({.target = "/", .read_bytes_per_second = 4000}, counter);
  ASSERT_TRUE(loop_.run_until([&] { return counter.done; }, 20s));
  EXPECT_EQ(counter.bytes, 3000);
  EXPECT_GE(loop_.now() - began, 400ms);
}

}  // namespace
}  // namespace tidewave::net
