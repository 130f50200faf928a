// An edge's machine in virtual time: a processor with a listen queue before it, and a link with TCP over it.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/http.h"
#include "net/io/listen_queue.h"
#include "overload/signals.h"
#include "sim/world/world.h"

namespace tidewave::sim::load {

using Task = std::function<void()>;

// One core, which serves in the order of net::Server: open connections first, newcomers in the time left.
class Processor {
 public:
  explicit Processor(Host& host) : host_(host), world_(host.world()) {}

  void serve(Duration cost, Task task);
  // Gives false if the listen queue is full. A connection that is not `wanted` any more costs little.
  bool connect(bool is_newcomer, std::function<bool()> wanted, Task task);
  std::size_t ready() const { return ready_.size(); }
  std::size_t ungreeted() const { return newcomers_.size(); }

  double speed = 1;  // Half beside a process that spins.
  double quota = 1;  // Of each 100 ms. The process is stopped for the rest.
  Duration accept_cost = 10us;
  Duration handshake_cost = 300us;
  overload::LoopTotals totals;

 private:
  struct Job {
    Duration cost{};
    Task task;
    Duration since{};
    bool is_newcomer = false;
    std::function<bool()> wanted;
  };

  void run_next();
  void run(Duration cost, bool is_connecting, Task task);
  void accept();

  Host& host_;
  World& world_;
  std::deque<Job> ready_;
  std::deque<Job> listening_;
  std::deque<Job> newcomers_;
  net::ListenQueue listen_queue_;
  bool running_ = false;
  std::int64_t period_ = 0;
  Duration used_in_period_{};
  Duration caught_up_at_{};
  Duration owed_to_crowd_{};
};

// Drops what does not fit into its queue.
struct Uplink {
  double bytes_per_second = 1e11;
  Duration queue = 100ms;
  Duration free_at{};
};

// A viewer's own way to the edge.
struct Path {
  Duration round_trip = 1ms;
  double bytes_per_second = 1e9;
  double reads_per_second = 1e12;  // Bytes. Less makes the receiver hold the sender back.
  double loss = 0;
  double unsteadiness = 0;  // The most of its rate that other traffic takes during a reply.
};

// One connection with one request at a time. Bytes leave in bursts under a congestion window, and a burst
// that is lost with none behind it waits for a timeout that doubles.
class Socket : public http::ReplySink, public std::enable_shared_from_this<Socket> {
 public:
  Socket(World& world, Processor& processor, Uplink& link, const Path& path, double seconds_per_byte)
      : world_(world), processor_(processor), link_(link), path_(path), seconds_per_byte_(seconds_per_byte) {}

  void reply(std::uint64_t ticket, http::Response response) override;
  bool wants(std::uint64_t /*ticket*/) const override { return !closed; }
  http::SocketCounters socket_counters() const override;
  void limit_output(std::uint64_t ticket, std::optional<std::size_t> bytes) override;

  bool closed = false;
  Duration input_at{};
  Duration progress_at{};  // When the client last got any bytes.
  std::function<void(int status)> on_reply;

 private:
  void write();
  void transmit();
  void send_burst(double bytes);
  void acknowledge(double bytes);

  World& world_;
  Processor& processor_;
  Uplink& link_;
  const Path& path_;
  double seconds_per_byte_;

  int status_ = 0;
  double unreceived_ = 0;
  double in_process_ = 0;
  double unsent_ = 0;
  double in_kernel_ = 0;
  double acknowledged_ = 0;
  std::optional<double> output_limit_;
  bool writing_ = false;
  double path_share_ = 1;
  double window_ = 1;  // In bursts, as is the next.
  int in_flight_ = 0;
  int timeouts_ = 0;
  std::uint32_t retransmitted_ = 0;
  Duration path_free_at_{};
  Duration sending_{};
  Duration sending_since_{};
};

}  // namespace tidewave::sim::load
