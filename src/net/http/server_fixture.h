// For tests: a real server, a handler that records what it sees, and a client that sends exactly what it is
// given. All run on the test's thread.
#pragma once

#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <map>
#include <random>
#include <thread>

#include "base/text.h"
#include "net/http/server.h"
#include "net/io/socket.h"

namespace tidewave::net {

std::string random_bytes(std::size_t size);

// "/bytes/N" gets random_bytes(N), "/hold" waits for the test, and anything else gets its target and body
// back. An upload to "/secret" is refused from its head, and one to "/small" may have 4 bytes. "?session"
// makes a connection a viewer's.
class RecordingHandler final : public http::Handler {
 public:
  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t largest_body(const http::Request& head) const override {
    return head.target == "/small" ? 4 : SIZE_MAX;
  }

  void handle(const http::Request& request, http::Responder responder) override;
  void on_cut_short(std::uint64_t receipt, std::size_t bytes) override { cut[receipt] += bytes; }

  std::map<std::uint64_t, std::size_t> cut;  // By receipt.
  Duration cost{};                           // Of each request.
  std::vector<std::string> seen;
  std::vector<http::Responder> held;
};

std::string get(std::string_view target, std::string_view headers = {});

class RawClient {
 public:
  static constexpr Duration kTimeout = 30s;

  // From 127.0.0.`host`.
  RawClient(Loop& loop, std::uint16_t port, std::uint8_t host = 1);
  virtual ~RawClient() = default;

  const Socket& socket() const { return socket_; }
  void close() { socket_ = Socket(); }

  void send(std::string_view bytes);

  // Fewer bytes only if the connection ends.
  std::string read(std::size_t size);

  // Status 0 if the connection ends first.
  http::Response reply(bool has_body = true);

  http::Response ask(std::string_view request);

  // Waits for the server to close, with nothing more said.
  bool is_closed() { return read(1).empty() && ended_; }

 protected:
  virtual Transfer write_some(std::string_view bytes) { return socket_.send(bytes); }
  virtual Transfer read_some(std::span<char> into) { return socket_.receive(into); }

 private:
  void read_until(const std::function<bool()>& enough);

  Loop& loop_;
  Socket socket_;
  std::string input_;
  bool ended_ = false;
};

class ServerFixture : public testing::Test {
 protected:
  void start();

  bool eventually(const std::function<bool()>& condition);
  void idle_for(Duration time);
  bool all_closed();

  Loop loop;
  RecordingHandler handler;
  ServerOptions options{.address = {"127.0.0.1", 0}, .error_headers = "Access-Control-Allow-Origin: *\r\n"};
  std::vector<int> refusals;
  std::unique_ptr<Server> server;
};

}  // namespace tidewave::net
