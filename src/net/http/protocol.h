// A version of HTTP on one connection: bytes in, requests to the handler, replies out. Does no I/O.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/http.h"
#include "net/http/sent_bodies.h"
#include "net/http/server.h"
#include "net/http/swapped_arena.h"
#include "net/io/buffers.h"
#include "net/io/memory_budget.h"
#include "net/io/workers.h"

namespace tidewave::net {

// What the connections of one server have in common.
struct Service {
  Scheduler& clock;
  http::Handler& handler;
  ServerOptions options;
  ServerStats stats;
  bool crowded = false;   // Descriptors are running out.
  bool has_many = false;  // By ServerLimits::many_connections.
  std::shared_ptr<SwappedArena> http2_memory = std::make_shared<SwappedArena>();
  Workers* workers = nullptr;

  bool offloads(Workers::Lane lane) const { return workers != nullptr && workers->has(lane); }
};

// What a connection is waiting for, which decides how long it may wait.
enum class Phase : std::uint8_t { kIdle, kHead, kBody, kAnswer, kSend, kClose };

// A request that the server turns down without asking the handler.
struct Refusal {
  int status = 400;
  std::string reason;

  static Refusal head_too_large(const ServerLimits& limits);
  static Refusal body_too_large(const ServerLimits& limits);
};

class Protocol : public http::ReplySink, public std::enable_shared_from_this<Protocol> {
 public:
  // The connection that carries a protocol.
  class Carrier {
   public:
    virtual ~Carrier() = default;
    // There is new output.
    virtual void wake() = 0;
    virtual const IpAddress& peer() const = 0;
    virtual bool balancer_ended_tls() const { return false; }
    virtual http::SocketCounters socket_counters() const { return {}; }
    virtual void limit_output(std::optional<std::size_t> bytes) = 0;
    virtual void retry_output() {}
  };

  Protocol(Service& service, Carrier& carrier) : service_(service), carrier_(&carrier) {}

  // Gives how much of `input` it took. The rest must be offered again, with whatever follows it.
  virtual std::size_t receive(std::string_view input) = 0;
  // Whether a body is arriving that is worth a worker. If so, collect_body() may stand in for receive() on
  // another thread, while neither that nor footprint() is called. It removes what it takes from `input`,
  // hashes it, and says whether it wants more. Then call resume_body() on the loop.
  virtual bool awaits_large_body() const { return false; }
  virtual bool collect_body(std::string_view& /*input*/) { return false; }
  virtual void resume_body() {}
  // Adds to output() what was kept back while that was not empty.
  virtual void produce() {}
  // Finishes the requests in hand, and then reaches Phase::kClose.
  virtual void wind_down() = 0;
  // Tells the client to stop asking, and winds down once that has reached it. False if it has no way to.
  virtual bool announce_close() { return false; }
  // Apart from any output.
  virtual Phase phase() const = 0;
  // Whether the answer that is awaited is wanted even by a client that has stopped sending.
  virtual bool answer_outlasts_input() const { return false; }
  // Whether the handler has agreed to take a body from this client.
  virtual bool uploads() const { return false; }
  // Whether it holds back a reply for limit_output() by itself.
  virtual bool is_pacing() const { return false; }
  // Apart from output().
  virtual Footprint footprint() const = 0;

  http::SocketCounters socket_counters() const override {
    return attached() ? carrier_->socket_counters() : http::SocketCounters{.is_closed = true};
  }
  // For a protocol that sends one reply at a time.
  void limit_output(std::uint64_t /*ticket*/, std::optional<std::size_t> bytes) override {
    if (attached()) carrier_->limit_output(bytes);
  }
  void retry_output() override {
    if (attached()) carrier_->retry_output();
  }

  // As Server::oldest_upload().
  virtual std::optional<Instant> upload_began() const { return std::nullopt; }
  bool is_urgent() const { return is_urgent_; }
  SendQueue& output() { return output_; }
  // Whether a request or a body has moved on since the last call. Mere traffic does not count.
  bool take_progress() { return std::exchange(progress_, false); }
  // So many bytes have left output() for the network.
  void note_taken(std::size_t bytes) { taken_ += bytes; }
  // Whether the handler may yet have to hear of a reply that did not arrive.
  bool has_receipts() const { return !sent_.is_empty(); }
  // Nothing more can be sent, and the last `lost` bytes that were taken will not arrive either. Call it
  // before output() is thrown away.
  void report_cut_replies(std::size_t lost);
  // The connection is gone. Responders may keep the protocol, but it no longer touches the server.
  void detach(std::size_t lost = 0);

 protected:
  // What is remembered of a request until it is answered.
  struct Exchange {
    struct Logged {
      IpAddress client;
      std::string target;
      Instant arrival;
    };
    http::Method method = http::Method::kGet;
    std::unique_ptr<Logged> logged;  // Only for an access log.
    std::shared_ptr<void> parked;    // The handler's, while the request waits.

    // With an allowance for `parked`, and its place in a queue.
    std::size_t memory() const { return 1024 + (logged ? logged->target.size() : 0); }
  };

  // Frees all that is left, which a handler's Responder would otherwise keep.
  virtual void release() = 0;

  // Reports the bodies that it has yet to put into output(), which it now never will.
  virtual void report_bodies_in_hand() {}
  // Adds a body, or its next part, to output(). `reply` tells the connection's replies apart.
  void push_body(Bytes part, std::uint64_t reply, std::uint64_t receipt);
  // The client will throw away what has yet to reach it of that reply.
  void report_cancelled(std::uint64_t reply);

  static http::Method method_named(std::string_view name);
  // For the Date header.
  static std::string_view date();
  static bool has_length(int status) { return status != 204 && status != 304; }

  // Only errors are searched, which keeps the search off the common path.
  static bool asks_to_close(const http::Response& response) {
    return (response.status >= 400 || response.status == 302) && response.header("connection") == "close";
  }

  bool attached() const { return carrier_ != nullptr; }
  Service& service() const { return service_; }
  bool is_from_proxy() const { return service_.options.trusted_proxies.contains(carrier_->peer()); }
  void wake() { carrier_->wake(); }
  void note_progress() { progress_ = true; }

  // Also fills in who the client is.
  Exchange begin_exchange(http::Request& request);
  // Logs the exchange, wakes the carrier, and gives the part of the body that is to be sent.
  Bytes end_exchange(Exchange exchange, http::Response& response);
  // Counts and reports a refusal, and gives the reply to it.
  http::Response reply_to(const Refusal& refusal);

 private:
  // The position in the output up to which the client has it all.
  std::uint64_t acknowledged() const;

  Service& service_;
  Carrier* carrier_;
  SendQueue output_;
  std::uint64_t taken_ = 0;
  SentBodies sent_;
  bool progress_ = false;
  bool is_urgent_ = false;
};

std::shared_ptr<Protocol> make_http1(Service& service, Protocol::Carrier& carrier);
std::shared_ptr<Protocol> make_http2(Service& service, Protocol::Carrier& carrier);

}  // namespace tidewave::net
