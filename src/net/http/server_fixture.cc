#include "net/http/server_fixture.h"

namespace tidewave::net {

std::string random_bytes(std::size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::optional<http::Response> RecordingHandler::screen(const http::Request& head) {
  if (head.target != "/secret") return std::nullopt;
  return http::text_response(401, "no");
}

void RecordingHandler::handle(const http::Request& request, http::Responder responder) {
  std::string_view path = request.path();
  seen.push_back(fmt::format("{} {}", request.target, request.body.view()));
  std::this_thread::sleep_for(cost);
  if (request.query("session")) responder.favour_connection();
  if (path == "/hold") {
    held.push_back(std::move(responder));
  } else if (take_prefix(path, "/bytes/")) {
    responder.send({.body = Bytes(random_bytes(parse_number<std::size_t>(path).value_or(0))).for_sending()});
  } else {
    responder.send({200, Bytes(fmt::format("Echo: {}\r\n", request.header("echo"))), Bytes(seen.back())});
  }
}

std::string get(std::string_view target, std::string_view headers) {
  return fmt::format("GET {} HTTP/1.1\r\nHost: a\r\n{}\r\n", target, headers);
}

RawClient::RawClient(Loop& loop, std::uint16_t port, std::uint8_t host)
    : loop_(loop), socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int on = 1;
  setsockopt(socket_.descriptor(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (host != 1) {
    const sockaddr_in own{AF_INET, 0, {htonl(INADDR_LOOPBACK - 1 + host)}};
    EXPECT_EQ(bind(socket_.descriptor(), reinterpret_cast<const sockaddr*>(&own), sizeof own), 0);
  }
  ended_ = connect(socket_.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0;
  fcntl(socket_.descriptor(), F_SETFL, O_NONBLOCK);
}

void RawClient::send(std::string_view bytes) {
  EXPECT_TRUE(loop_.run_until(
      [&] {
        const Transfer sent = write_some(bytes);
        bytes.remove_prefix(sent.bytes);
        return bytes.empty() || sent.ended;
      },
      kTimeout));
}

std::string RawClient::read(std::size_t size) {
  read_until([&] { return input_.size() >= size; });
  std::string bytes = input_.substr(0, size);
  input_.erase(0, size);
  return bytes;
}

http::Response RawClient::reply(bool has_body) {
  read_until([&] { return input_.find("\r\n\r\n") != std::string::npos; });
  if (input_.empty()) return {.status = 0};
  const std::string head = read(input_.find("\r\n\r\n") + 4);
  http::Response response{parse_number<int>(head.substr(9, 3)).value_or(0), Bytes(head)};
  const std::size_t length = parse_number<std::size_t>(response.header("content-length")).value_or(0);
  if (has_body) response.body = Bytes(read(length));
  return response;
}

http::Response RawClient::ask(std::string_view request) {
  send(request);
  return reply();
}

void RawClient::read_until(const std::function<bool()>& enough) {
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
  EXPECT_TRUE(loop_.run_until(done, kTimeout)) << "the server said nothing";
}

void ServerFixture::start() {
  options.on_refusal = [this](int status, std::string_view) { refusals.push_back(status); };
  Result<std::unique_ptr<Server>> started = Server::listen(loop, handler, options);
  ASSERT_TRUE(started) << started.error().message;
  server = std::move(*started);
}

bool ServerFixture::eventually(const std::function<bool()>& condition) {
  return loop.run_until(condition, RawClient::kTimeout);
}

void ServerFixture::idle_for(Duration time) {
  loop.run_until([] { return false; }, time);
}

bool ServerFixture::all_closed() {
  return eventually([this] { return server->stats().accepted > 0 && server->stats().connections == 0; });
}

}  // namespace tidewave::net
