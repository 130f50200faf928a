#include "sim/load/resources.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidewave::sim::load {
namespace {

constexpr Duration kQuotaPeriod = 100ms;
constexpr std::size_t kLongestListenQueue = 4096;
constexpr double kBurst = 64e3;
// After a timeout TCP begins again with single packets, whose acknowledgements let the rest in. So only this
// much must find room. With two, a second timeout is as frequent as in Linux: see journal/link-estimate.md.
constexpr double kFirstPackets = 2 * 1448;
constexpr double kLargestWrite = 512e3;
constexpr Duration kDelayedAcknowledgement = 40ms;
constexpr Duration kLeastTimeout = 200ms;

template <class Queue>
auto take_first(Queue& queue) {
  auto first = std::move(queue.front());
  queue.pop_front();
  return first;
}

}  // namespace

void Processor::serve(Duration cost, Task task) {
  ready_.push_back({cost, std::move(task)});
  if (!running_) run_next();
}

bool Processor::connect(bool is_newcomer, std::function<bool()> wanted, Task task) {
  if (listening_.size() >= listen_queue_.short_length(host_.now()).value_or(kLongestListenQueue))
    return false;
  listening_.push_back({handshake_cost, std::move(task), world_.elapsed(), is_newcomer, std::move(wanted)});
  if (!running_) run_next();
  return true;
}

void Processor::run_next() {
  running_ = true;
  const Duration now = world_.elapsed();
  if (std::exchange(period_, now / kQuotaPeriod) != now / kQuotaPeriod) used_in_period_ = {};
  if (quota < 1 && used_in_period_ >= quota * kQuotaPeriod) {
    host_.pause();
    return world_.schedule(kQuotaPeriod - now % kQuotaPeriod, [this] {
      host_.resume();
      run_next();
    });
  }
  if (host_.paused()) return world_.schedule(5ms, [this] { run_next(); });

  if (ready_.empty()) caught_up_at_ = now;
  const bool is_crowds_turn = ready_.empty() || owed_to_crowd_ > 0s;
  const bool is_overdue = !newcomers_.empty() && now - newcomers_.front().since >= 1s;
  if (is_crowds_turn && !listening_.empty() && !is_overdue) return accept();
  if (!newcomers_.empty() && (ready_.empty() || (is_crowds_turn && is_overdue))) {
    Job job = take_first(newcomers_);
    return job.wanted() ? run(job.cost, true, std::move(job.task)) : run(accept_cost, true, [] {});
  }
  if (ready_.empty()) {
    running_ = false;
    return;
  }
  Job job = take_first(ready_);
  owed_to_crowd_ =
      std::min<Duration>(2ms, owed_to_crowd_ + job.cost / (now - caught_up_at_ >= 300ms ? 8 : 1));
  run(job.cost, false, std::move(job.task));
}

void Processor::accept() {
  Job job = take_first(listening_);
  listen_queue_.note(1, listening_.size(), host_.now());
  ++totals.accepted;
  if (!job.is_newcomer) return run(accept_cost + job.cost, true, std::move(job.task));
  newcomers_.push_back(std::move(job));
  run(accept_cost, true, [] {});
}

void Processor::run(Duration cost, bool is_connecting, Task task) {
  const Duration taken = from_seconds(to_seconds(cost) / speed);
  used_in_period_ += cost;
  totals.awake += taken;
  if (is_connecting) {
    totals.connecting += taken;
    owed_to_crowd_ = std::max<Duration>(owed_to_crowd_, 0s) - cost;
  }
  world_.schedule(taken, [this, task = std::move(task)] {
    task();
    run_next();
  });
}

void Socket::reply(std::uint64_t /*ticket*/, http::Response response) {
  status_ = response.status;
  unreceived_ = static_cast<double>(response.body.size());
  in_process_ += unreceived_;
  window_ = std::max(1.0, window_ / 2);
  path_share_ = 1 - path_.unsteadiness * std::pow(static_cast<double>(world_.below(100)) / 100, 3);
  write();
}

void Socket::limit_output(std::uint64_t /*ticket*/, std::optional<std::size_t> bytes) {
  output_limit_ = bytes;
  write();
}

void Socket::write() {
  const double bytes = std::min({in_process_, output_limit_.value_or(kLargestWrite), kLargestWrite});
  if (closed || writing_ || bytes <= 0 || unsent_ > 4 * kLargestWrite) return;
  writing_ = true;
  if (output_limit_) *output_limit_ -= bytes;
  processor_.serve(from_seconds(bytes * seconds_per_byte_), [this, self = shared_from_this(), bytes] {
    writing_ = false;
    if (in_kernel_ == 0) sending_since_ = world_.elapsed();
    in_process_ -= bytes;
    unsent_ += bytes;
    in_kernel_ += bytes;
    processor_.totals.bytes_sent += bytes;
    transmit();
    write();
  });
}

void Socket::transmit() {
  while (!closed && unsent_ > 0 && in_flight_ < window_) {
    const double bytes = std::min(unsent_, kBurst);
    unsent_ -= bytes;
    ++in_flight_;
    send_burst(bytes);
  }
}

void Socket::send_burst(double bytes) {
  const Duration now = world_.elapsed();
  const Duration queued = std::max(link_.free_at, now) - now;
  // A small packet often finds room where a burst does not. An empty queue takes any.
  const Duration length = from_seconds(bytes / link_.bytes_per_second);
  const Duration needed =
      timeouts_ > 0 ? std::min(length, from_seconds(kFirstPackets / link_.bytes_per_second)) : length;
  if ((queued > 0s && queued + needed > link_.queue + 1ms) || (path_.loss > 0 && world_.chance(path_.loss))) {
    window_ = std::max(1.0, window_ / 2);
    const bool is_noticed = in_flight_ > 1 && timeouts_ == 0;
    const Duration wait =
        path_.round_trip + (is_noticed ? queued : kLeastTimeout * (1 << std::min(timeouts_++, 6)));
    return world_.schedule(wait + world_.between(0s, 4ms), [this, self = shared_from_this(), bytes] {
      retransmitted_ += static_cast<std::uint32_t>(bytes);
      if (!closed) send_burst(bytes);
    });
  }
  link_.free_at = now + queued + length;
  const double own_rate = std::min(path_share_ * path_.bytes_per_second, path_.reads_per_second);
  path_free_at_ = std::max(path_free_at_, link_.free_at) + from_seconds(bytes / own_rate);
  if (own_rate == path_.reads_per_second) progress_at = path_free_at_;
  world_.schedule(path_free_at_ - now + path_.round_trip, [this, self = shared_from_this(), bytes] {
    if (closed) return;
    progress_at = std::max(progress_at, world_.elapsed());
    unreceived_ -= bytes;
    // A lone small reply is acknowledged late, unless a request follows it.
    if (unreceived_ <= 0 && in_kernel_ == bytes && bytes > 2000 && window_ < 3 && acknowledged_ > 0 &&
        bytes < kBurst / 2) {
      --in_flight_;
      world_.schedule(kDelayedAcknowledgement, [this, self, bytes] {
        ++in_flight_;
        acknowledge(bytes);
      });
    } else {
      acknowledge(bytes);
    }
    if (unreceived_ <= 0 && on_reply) std::exchange(on_reply, nullptr)(status_);
  });
}

void Socket::acknowledge(double bytes) {
  --in_flight_;
  timeouts_ = 0;
  acknowledged_ += bytes;
  in_kernel_ -= bytes;
  if (in_kernel_ == 0) sending_ += world_.elapsed() - sending_since_;
  if (bytes == kBurst)
    window_ = std::min(window_ + 1, 2 + 2 * path_.bytes_per_second * to_seconds(path_.round_trip) / kBurst);
  transmit();
  write();
}

http::SocketCounters Socket::socket_counters() const {
  const Duration sending = sending_ + (in_kernel_ > 0 ? world_.elapsed() - sending_since_ : 0s);
  const double held = std::max(0.0, 1 - path_.reads_per_second / path_.bytes_per_second);
  return {.is_closed = closed,
          .acknowledged = static_cast<std::uint64_t>(acknowledged_),
          .backlog = static_cast<std::uint64_t>(in_process_ + in_kernel_),
          .sending = sending,
          .held_by_receiver = from_seconds(held * to_seconds(sending)),
          .input_age = world_.elapsed() - input_at,
          .retransmitted = retransmitted_,
          .round_trip = path_.round_trip};
}

}  // namespace tidewave::sim::load
