// Carries some connections' packets between the servers and the viewers, each connection through a Link.
//
//   server -> tun "card" -> cut into segments, queued, delayed -> tun "home" -> viewer
//   server <- tun "card" <- delayed                            <- tun "home" <- viewer
//
// Where the servers' cores are to pay for receiving, a ReceiveQueue stands in for the way back.
// Both ends are the kernel's own TCP. No packet is made up or changed, except as a card would cut it.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <unordered_map>

#include "path/link.h"
#include "path/namespace.h"
#include "path/packet.h"
#include "path/receive_queue.h"

namespace tidewave::path {

// Since they were last taken.
struct Counts {
  std::uint64_t packets = 0;  // From the servers, of up to 64 KB each.
  std::uint64_t segments = 0;
  std::uint64_t lost = 0;      // Segments, at random or at a full queue.
  std::uint64_t returned = 0;  // Packets from the viewers: nearly all are acknowledgements.
  std::uint64_t late = 0;      // Segments that the forwarder was too busy to deliver on time.
};

class Forwarder {
 public:
  struct Devices {
    Descriptor card;
    Descriptor home;
    std::span<const std::unique_ptr<ReceiveQueue>> queues;
    std::map<std::uint16_t, std::uint32_t> queue_of_port;
  };
  // All connections from such an address share one link. The keys are in network order.
  using Homes = std::map<std::uint32_t, LinkSpec>;

  // Each other connection gets the next of `links` to itself.
  Forwarder(Devices devices, std::vector<LinkSpec> links, Homes homes);

  // Does what is due. Says whether there was anything.
  bool step();
  // Until there may be something.
  void sleep() const;
  // Adds to `sum`. May be called on any thread.
  void take_counts(Counts& sum);

 private:
  struct Delivery {
    std::shared_ptr<Packet> packet;
    std::uint32_t offset;
    std::uint32_t length;
    std::uint32_t segments;
  };
  struct Returning {
    std::string bytes;
    std::uint32_t hash;
  };
  struct Slot {
    std::vector<Delivery> to_viewers;
    std::vector<Returning> to_servers;
  };

  bool take_from_server(Time now);
  bool take_from_viewer(Time now);
  Link& link_of(std::uint32_t address, std::uint16_t port, Time now);
  Slot& slot_at(Time time);
  void deliver(const Delivery& delivery) const;
  bool send_to_servers(const Returning& packet) const;
  std::shared_ptr<Packet> new_packet();

  Devices devices_;
  std::vector<LinkSpec> specs_;
  Homes homes_;
  std::unordered_map<std::uint64_t, Link> links_;
  std::uint32_t links_made_ = 0;

  std::vector<std::unique_ptr<Packet>> spare_packets_;  // Before all that hold packets.
  std::shared_ptr<Packet> next_packet_;
  std::vector<Slot> slots_;  // A ring, by time.
  std::int64_t next_slot_;
  Time last_due_{};
  std::deque<Returning> returning_;  // Due, but not yet taken by a receive queue.
  Counts counts_;                    // Used through std::atomic_ref.
};

}  // namespace tidewave::path
