// A realistic network between servers and their viewers on one machine: round trips, home links and packets
// of 1,500 bytes. The servers get a namespace and the viewers another. The servers listen on 127.0.0.1 and
// reach each other over loopback. The viewers, whose addresses are 127.1.*.*, reach 127.0.0.1 over the path.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "path/forwarder.h"

namespace tidewave::path {

class Path {
 public:
  struct Options {
    LinkMix mix;                            // Each connection gets a link to itself,
    std::map<std::string, LinkSpec> homes;  // unless it comes from one of these addresses.
    std::size_t threads = 1;
    // With these there is a thread on each instead. It never sleeps, so no server pays for waking it.
    std::vector<int> cores;
    // Each of these cores has one of the servers' receive queues. Needs root.
    std::vector<int> interrupt_cores;
    Duration between_interrupts = 1ms;
    // Gives a server a queue, and so a card, to itself. Packets for other ports are spread over all.
    std::map<std::uint16_t, std::uint32_t> queue_of_port;
  };

  static Result<std::unique_ptr<Path>> make(const Options& options);

  // The servers' devices with so many receive queues, as an edge's `network_cards` lists them.
  static std::string cards(std::size_t queues);

  const Namespace& servers() const { return servers_; }
  const Namespace& viewers() const { return viewers_; }
  // Sets lines of "name = value", as in sysctl.conf, among the servers.
  Result<> set_sysctls(std::string_view lines) const;
  Counts take_counts();

 private:
  Path(Namespace servers, Namespace viewers) : servers_(std::move(servers)), viewers_(std::move(viewers)) {}

  Result<> add_devices() const;
  Result<> add_receive_queues(const Options& options);
  Result<Forwarder::Devices> open_devices() const;
  Result<> start_forwarders(const Options& options);

  Namespace servers_;
  Namespace viewers_;
  std::vector<std::unique_ptr<ReceiveQueue>> queues_;
  std::vector<std::unique_ptr<Forwarder>> forwarders_;
  std::vector<std::jthread> threads_;  // Last, so that they end before the rest goes.
};

}  // namespace tidewave::path
