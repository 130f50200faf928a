// For tests: a real server, a handler that records what it sees, and a client that sends exactly what it is
// given. All run on the test's thread.
#pragma once

#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <random>
#include <thread>

#include "base/text.h"
#include "net/http/server.h"
#include "net/io/socket.h"

namespace tidewave::net {

inline std::string random_bytes(std::size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

// "/bytes/N" gets random_bytes(N), "/hold" waits for the test, and anything else gets its target and body
// back. An upload to "/secret" is refused from its head.
class RecordingHandler final : public http::Handler {
 public:
  std::optional<http::Response> screen(const http::Request& head) override {
    if (head.target != "/secret") return std::nullopt;
    return http::text_response(401, "no");
  }

  void handle(const http::Request& request, http::Responder responder) override {
    std::string_view path = request.path();
    seen.push_back(fmt::format("{} {}", request.target, request.body.view()));
    std::this_thread::sleep_for(cost);
    if (path == "/hold") {
      held.push_back(std::move(responder));
    } else if (take_prefix(path, "/bytes/")) {
      responder.send(
          {.body = Bytes(random_bytes(parse_number<std::size_t>(path).value_or(0))).for_sending()});
    } else {
      responder.send({200, Bytes(fmt::format("Echo: {}\r\n", request.header("echo"))), Bytes(seen.back())});
    }
  }

  Duration cost{};  // Of each request.
  std::vector<std::string> seen;
  std::vector<http::Responder> held;
};

inline std::string get(std::string_view target, std::string_view headers = {}) {
  return fmt::format("GET {} HTTP/1.1\r\nHost: a\r\n{}\r\n", target, headers);
}

class RawClient {
 public:
  static constexpr Duration kPatience = 30s;

  RawClient(Loop& loop, std::uint16_t port)
      : loop_(loop), socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    const int on = 1;
    setsockopt(socket_.descriptor(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    ended_ = connect(socket_.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0;
    fcntl(socket_.descriptor(), F_SETFL, O_NONBLOCK);
  }
  virtual ~RawClient() = default;

  const Socket& socket() const { return socket_; }
  void close() { socket_ = Socket(); }

  void send(std::string_view bytes) {
    EXPECT_TRUE(loop_.run_until(
        [&] {
          const Transfer sent = write_some(bytes);
          bytes.remove_prefix(sent.bytes);
          return bytes.empty() || sent.ended;
        },
        kPatience));
  }

  // Fewer bytes only if the connection ends.
  std::string read(std::size_t size) {
    read_until([&] { return input_.size() >= size; });
    std::string bytes = input_.substr(0, size);
    input_.erase(0, size);
    return bytes;
  }

  // Status 0 if the connection ends first.
  http::Response reply(bool has_body = true) {
    read_until([&] { return input_.find("\r\n\r\n") != std::string::npos; });
    if (input_.empty()) return {.status = 0};
    const std::string head = read(input_.find("\r\n\r\n") + 4);
    http::Response response{parse_number<int>(head.substr(9, 3)).value_or(0), Bytes(head)};
    const std::size_t length = parse_number<std::size_t>(response.header("content-length")).value_or(0);
    if (has_body) response.body = Bytes(read(length));
    return response;
  }

  http::Response ask(std::string_view request) {
    send(request);
    return reply();
  }

  // Waits for the server to close, with nothing more said.
  bool is_closed() { return read(1).empty() && ended_; }

 protected:
  virtual Transfer write_some(std::string_view bytes) { return socket_.send(bytes); }
  virtual Transfer read_some(std::span<char> into) { return socket_.receive(into); }

 private:
  void read_until(const std::function<bool()>& enough) {
    const auto done = [&] {
      while (!enough() && !ended_) {
        std::array<char, 1 << 16> buffer;
        const Transfer got = read_some(buffer);
        input_.append(buffer.data(), got.bytes);
        ended_ = got.ended;
        if (got.bytes == 0) return ended_;
      }
      return true;
    };
    EXPECT_TRUE(loop_.run_until(done, kPatience)) << "the server said nothing";
  }

  Loop& loop_;
  Socket socket_;
  std::string input_;
  bool ended_ = false;
};

class ServerFixture : public testing::Test {
 protected:
  void start() {
    options.on_refusal = [this](int status, std::string_view) { refusals.push_back(status); };
    Result<std::unique_ptr<Server>> started = Server::listen(loop, handler, options);
    ASSERT_TRUE(started) << started.error().message;
    server = std::move(*started);
  }

  bool eventually(const std::function<bool()>& condition) {
    return loop.run_until(condition, RawClient::kPatience);
  }
  void idle_for(Duration time) {
    loop.run_until([] { return false; }, time);
  }
  bool all_closed() {
    return eventually([this] { return server->stats().accepted > 0 && server->stats().connections == 0; });
  }

  Loop loop;
  RecordingHandler handler;
  ServerOptions options{.address = {"127.0.0.1", 0}, .error_headers = "Access-Control-Allow-Origin: *\r\n"};
  std::vector<int> refusals;
  std::unique_ptr<Server> server;
};

}  // namespace tidewave::net
