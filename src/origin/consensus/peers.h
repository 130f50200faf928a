// The links to the other two origins: sends Messages, puts those received in order, and notices silence.
//
// Invariant: a delivered message is newer than every message delivered from that origin before, across its
// restarts too, and was sent after its sender had stopped listening to this origin's earlier runs.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/ports.h"
#include "origin/consensus/messages.h"
#include "origin/consensus/recent_minimum.h"
#include "origin/consensus/usual_time.h"

namespace tidewave::origin {

inline constexpr Duration kHeartbeat = 100ms;
inline constexpr Duration kContactTimeout = 3 * kHeartbeat;
// A message that answers nothing newer than this has lain in a queue, and shows no contact.
inline constexpr Duration kOldestEcho = 2s;

class Peers {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // All but the envelope.
    virtual Message compose(std::size_t peer) = 0;
    virtual void deliver(std::size_t peer, Message message) = 0;
    virtual void restarted(std::size_t peer) = 0;
    // Contact is back after an outage. Calls begun before may wait out TCP's back-off for seconds more.
    virtual void reconnected(std::size_t peer) = 0;
  };

  // `fleet` must outlive this. It may change, but the origins keep their order.
  Peers(Scheduler& scheduler, Transport& transport, const Fleet& fleet, std::size_t self, Listener& listener);

  std::size_t self() const { return self_; }
  std::array<std::size_t, 2> others() const { return {(self_ + 1) % kOrigins, (self_ + 2) % kOrigins}; }
  // Neither this origin nor that peer.
  std::size_t third(std::size_t peer) const { return others()[others()[0] == peer ? 1 : 0]; }
  const Member& member(std::size_t origin) const { return fleet_.origins[origin]; }
  Incarnation incarnation(std::size_t origin) const { return links_[origin].current.incarnation; }

  // Whether messages have lately passed both ways, and if so for how long.
  std::optional<Duration> contact(std::size_t peer) const;
  bool any_contact() const { return contact(others()[0]) || contact(others()[1]); }
  // In contact, and its last message was written since that began. One that an outage held up is old news.
  bool is_current(std::size_t peer) const;
  // When the newest message left here that the peer is known to have had.
  Instant echoed(std::size_t peer) const { return links_[peer].echoed; }
  // What a few calls have all taken, the last to end or some still under way. One lost packet does not count.
  Duration round_trip(std::size_t peer) const;
  Duration least_round_trip(std::size_t peer) const { return links_[peer].least_round_trip.value(); }
  Duration usual_round_trip(std::size_t peer) const { return links_[peer].usual_round_trip.value(); }

  // Succeeds if `from` is a peer, and the one that the transport has authenticated, if it knows a name.
  Result<> check_sender(std::size_t from, std::string_view caller) const;

  // Sends soon, once for many calls.
  void tell(std::size_t peer);
  void tell_all();
  // Call every kHeartbeat.
  void beat();
  Result<> receive(std::string_view encoded_message, std::string_view caller);

 private:
  struct Link {
    Stamp current;    // From the run that is listened to.
    Stamp other_run;  // From any other.
    Instant adopted_at;
    std::optional<Instant> heard_at;
    std::optional<Instant> answered_at;  // When it last said that it hears this origin.
    Instant echoed;                      // When the message left here that it then had.
    Instant contact_since;
    Instant contact_until;

    Instant sent_at;
    bool told_heard = false;
    bool stale = false;  // There is news that it has not been sent.
    std::map<Instant, Handle> calls;
    std::array<Duration, 3> round_trips{};  // Oldest first.
    RecentMinimum least_round_trip;
    UsualTime usual_round_trip;
  };

  bool hears(const Link& link) const;
  bool take_as_latest(std::size_t peer, const Envelope& envelope);
  void flush();
  void send(std::size_t peer);

  Scheduler& scheduler_;
  Transport& transport_;
  const Fleet& fleet_;
  std::size_t self_;
  Listener& listener_;
  std::array<Link, kOrigins> links_;  // Of its own, only the incarnation is used.
  bool flush_posted_ = false;
};

}  // namespace tidewave::origin
