// A simulated world of hosts, for running production protocol code in virtual time. One seed fixes every run.
//
//   sim::World world(seed);
//   sim::Host& host = world.add_host("shield-0");
//   Shield shield(host, host, ...);          // A Host is a Scheduler and a Transport, and has a disk().
//   host.identity = {"shield-0", role};      // Who its calls are from.
//   host.serve(80, shield);                  // Reached at Address{"shield-0", 80}.
//   world.run_for(5s);
//
// Declare the World before the nodes. To restart a node: host.kill(), destroy the node, host.start(), make
// another.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "sim/world/host.h"

namespace tidewave::sim {

// A narrow place that the replies on some links take turns to pass.
struct Pipe {
  double bytes_per_second = 0;
  Duration free_at{};
};

// One direction between two hosts. As under TCP, what is lost is sent again later, not dropped.
struct Link {
  Duration delay = 200us;
  Duration jitter = 100us;
  double loss = 0;
  int cut = 0;                          // Counts the faults that cut it.
  double request_bytes_per_second = 0;  // For requests' bodies, which take turns. Zero: no limit.
  Duration free_at{};                   // When the bytes under way will have left.
  std::shared_ptr<Pipe> pipe;           // If set, in place of the sender's own limit.
};

class World {
 public:
  explicit World(std::uint64_t seed = 1) : random_(seed) {}

  Host& add_host(const std::string& name);
  Host* find_host(const std::string& name);

  // The true time since the world began, which no host can read.
  Duration elapsed() const { return elapsed_; }
  void schedule(Duration delay, std::function<void()> task);
  void run_for(Duration span);
  // False if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit);

  // A link is a copy of `usual_link` until it is first asked for here.
  Link& link(const Host& from, const Host& to);
  const Link& conditions(const Host& from, const Host& to) const;
  // How long a packet that leaves now takes. None if it is lost.
  std::optional<Duration> send_packet(const Host& from, const Host& to);
  void cut_both_ways(const Host& a, const Host& b);
  // Makes every link usual again.
  void heal() { links_.clear(); }

  std::uint64_t random() { return random_(); }
  std::size_t below(std::size_t bound) { return random() % bound; }
  bool chance(double probability) { return static_cast<double>(random() >> 11) < probability * 0x1p53; }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

  Link usual_link;
  // Optional. Sees every request that a host's handler is given.
  std::function<void(const Host& from, const Host& to, const http::Request&)> on_request;

 private:
  struct Event {
    Duration time;
    std::uint64_t order;
    std::function<void()> task;

    bool operator<(const Event& other) const {
      return std::tie(other.time, other.order) < std::tie(time, order);
    }
  };

  std::mt19937_64 random_;
  Duration elapsed_{};
  std::uint64_t scheduled_ = 0;
  std::map<std::string, std::unique_ptr<Host>> hosts_;
  std::map<std::pair<const Host*, const Host*>, Link> links_;
  std::vector<Event> events_;  // A heap.
};

}  // namespace tidewave::sim
