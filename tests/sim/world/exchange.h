// One call's way over the simulated network and back, and its messages if it becomes a stream.
#pragma once

#include <memory>

#include "sim/world/flow.h"
#include "sim/world/host.h"

namespace tidewave::sim {

class Exchange : public http::ReplySink, public std::enable_shared_from_this<Exchange> {
 public:
  static Handle begin(Host& caller, const Address& to, Call call, Transport::Done done);

  Exchange(Host& caller, const Address& to, Call call, Transport::Done done);

  void reply(std::uint64_t ticket, http::Response response) override;
  bool wants(std::uint64_t /*ticket*/) const override { return done_ != nullptr && !(down_ && broken_); }
  bool is_stream(std::uint64_t /*ticket*/) const override { return call_.on_message != nullptr; }
  void push(std::uint64_t ticket, Bytes message) override;
  http::SocketCounters socket_counters() const override;

  // The server's process has died.
  void reset();

 private:
  class Canceller;

  // Calls `arrived` once a packet has crossed, sending it again while the link is cut or loses it.
  void cross(Host& from, Host& to, std::function<void()> arrived, Duration retry = 200ms);
  void send_request(std::size_t sent);
  void arrive();
  void deliver();
  void open_chunks();
  void send_chunks();
  void take_chunk(const Bytes& chunk);
  void send_body(std::size_t sent);
  void open_stream();
  void write(const Bytes& message);
  void fail_from_server(const char* reason);
  void tell_caller(std::function<void()> news);
  void run_at_caller(std::function<void()> news);
  void finish(Result<http::Response> result);

  Host& caller_;
  std::optional<Caller> identity_;  // The caller's, when it called.
  std::uint64_t callers_process_;
  Host* server_;
  std::uint16_t port_;
  Call call_;
  Transport::Done done_;  // Null once the call has ended or was cancelled.
  Handle timeout_;
  Duration begun_at_;
  Duration arrived_at_{};
  Duration gives_up_at_;
  http::Response response_;
  std::uint64_t arrival_ = 0;
  bool broken_ = false;
  std::shared_ptr<Flow> up_;  // Both are set once the server has accepted a stream.
  std::shared_ptr<Flow> down_;
  // For a body that grows, once its head has arrived.
  std::uint64_t servers_process_ = 0;
  std::shared_ptr<Flow> chunks_;
  std::size_t chunks_sent_ = 0;
  std::string chunks_taken_;
  std::unique_ptr<http::BodyWatcher> watcher_;
};

}  // namespace tidewave::sim
