// One simulated machine with one process on it: a clock of its own, timers, a network port and a disk.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "base/ports.h"
#include "sim/world/disk.h"

namespace tidewave::sim {

class Exchange;
class World;

class Host : public Scheduler, public Transport {
 public:
  Host(World& world, std::string name);

  Instant now() const override;
  WallTime wall_time() const override;
  std::uint64_t random() override;
  Handle after(Duration delay, std::function<void()> task) override;
  void post(std::function<void()> task) override;
  void offload(Lane lane, Work work) override;
  Handle send(const Address& to, Call call, Done done) override;
  std::string sign(std::string_view message) const override;
  std::optional<Caller> signer_of(std::string_view message, std::string_view signature) const override;

  const std::string& name() const { return name_; }
  World& world() const { return world_; }
  MemoryDisk& disk() { return disk_; }

  void serve(std::uint16_t port, http::Handler& handler) { handlers_[port] = &handler; }
  // Refuses further calls to the port.
  void close(std::uint16_t port) { handlers_.erase(port); }

  // The process dies: none of its callbacks runs again, and its callers get errors. What it wrote stays.
  void kill();
  // As kill(), but callers hear nothing until start(), and unsynced writes may be lost.
  void cut_power();
  // Readies the host for a new process. Its clock starts afresh.
  void start();
  bool running() const { return running_; }
  bool powered() const { return powered_; }

  // While paused its clock runs on, and its callbacks wait.
  void pause();
  void resume();
  bool paused() const { return paused_; }
  // The task that is running takes this much processor time, for which all others wait.
  void compute(Duration span);
  Duration time_computed() const { return computed_; }
  // Pauses for the first part of every period, until the result is called.
  std::function<void()> stutter(Duration paused, Duration period);
  // As when a virtual machine was frozen for this long, and its monotonic clock with it.
  void lose_time(Duration span) { clock_base_ -= span; }

  // Binds `task` to the present process: the result waits out a pause, and does nothing after a kill.
  std::function<void()> in_process(std::function<void()> task);

  std::string token;                   // Presented as a bearer token, unless empty.
  std::optional<Caller> identity;      // Who its calls are from, if it is a listed node.
  IpAddress address;                   // Where they are from.
  double clock_rate = 1;               // Set it before the process reads the clock.
  Duration wall_offset{};              // Change it to make the calendar jump.
  bool pauses_stop_clocks = false;     // As in some virtual machines. Neither clock then shows a pause.
  double egress_bytes_per_second = 0;  // Shared by the replies being sent. Zero: no limit.

 private:
  friend struct Bottleneck;
  friend class Exchange;

  void run(std::uint64_t process, std::function<void()> task);
  bool is_held_up() const;
  void run_waiting();

  World& world_;
  std::string name_;
  MemoryDisk disk_;
  std::map<std::uint16_t, http::Handler*> handlers_;
  std::map<std::uint64_t, std::weak_ptr<Exchange>> serving_;  // Calls that a kill would break, by arrival.
  std::uint64_t arrivals_ = 0;
  std::deque<std::function<void()>> waiting_;
  std::uint64_t process_ = 0;
  Duration clock_base_{};
  Duration egress_free_at_{};
  Duration processor_free_at_{};
  Duration computed_{};
  bool running_ = true;
  bool powered_ = true;
  bool paused_ = false;
  std::pair<Instant, WallTime> paused_at_;
};

}  // namespace tidewave::sim
