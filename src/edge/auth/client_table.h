// Who is behind the sessions that play on an edge. A client is an account, or else a subscriber's address.
//
// A session takes a place with its first segment, so a client that keeps starting again could take them all.
// Its new sessions therefore get as many places as are still vacant, divided by its share of all new
// sessions, and one more for each of its sessions that has played on, as those of a crowd behind one NAT do.
// Safe on any thread.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <span>

#include "base/node.h"
#include "edge/auth/session.h"

namespace tidewave::edge {

class ClientTable {
 public:
  using ClientId = std::uint64_t;
  // A session has fetched a segment, or a playlist whose segments are on another CDN.
  struct Sighting {
    SessionId session = 0;
    ClientId client = 0;
    std::uint64_t subscriber = 0;
    Duration linger{};  // For how long that keeps its place.
    std::string channel;
    std::string subject;
    bool takes_place = true;
  };

  // Call every tick.
  void note(std::span<const Sighting> sightings, Instant now);
  bool may_start(ClientId client, double vacant_places, Instant now);
  // Counts the session at once, as a client can start hundreds within a tick.
  void note_admitted(const Sighting& newcomer, Instant now);
  // The figure "shared:<id> <subject>" of its channel, for each of the sessions with the most addresses.
  // The figures "address:<id> <checksum>" stand for those if they are few, so that none counts at two edges.
  void add_most_shared(NodeStatus& status) const;

 private:
  struct Playing {
    Sighting first;
    Instant began;
    Instant leaves;
    bool has_played_on = false;
    bool has_place = false;
    boost::container::flat_set<std::uint64_t, std::less<>, boost::container::small_vector<std::uint64_t, 1>>
        subscribers;
  };
  struct Sessions {
    std::uint32_t starting = 0;
    std::uint32_t played_on = 0;
  };

  Playing& find_or_add(const Sighting& sighting, Instant now);
  void forget_those_gone(Instant now);

  mutable std::mutex mutex_;
  boost::unordered_flat_map<SessionId, Playing> sessions_;
  boost::unordered_flat_map<ClientId, Sessions> clients_;
  std::size_t all_starting_ = 0;
  ClientId last_newcomer_ = 0;
  Instant last_newcomer_at_ = Instant::min();
  Instant other_newcomer_at_ = Instant::min();  // Of the latest that was another client than the last.
  Instant swept_at_;
};

}  // namespace tidewave::edge
