// A shield's side of the refresh protocol: asks all three origins in rounds, and shares the result.
//
// An entry that was committed before a round began has been accepted by two origins. So it lies at or below
// the higher accepted position of any two replies, and the median of three: the round's floor. The round is
// complete once the floor is known to be committed, from its own replies or from later ones.
//
// Invariant: the feed holds everything that was committed longer ago than age(). Starts at once. Belongs to
// one loop.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/freeze_watch.h"
#include "cache/replication/feed.h"
#include "cache/replication/poller.h"
#include "cache/replication/replica.h"

namespace tidewave::shield {

class Refresher {
 public:
  // Called when the feed has moved, with the encoded entries that moved it. None after a snapshot.
  using Advanced = std::function<void(const std::vector<Bytes>& entries)>;

  Refresher(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
            std::string shield_name, Advanced advanced);

  void reconfigure(const Fleet& fleet);

  overload::PlacesTable& places() { return places_; }
  cache::Feed& feed() { return feed_; }
  const timeline::State& state() const { return feed_.state(); }
  // How long ago the newest complete round began. None before the first, also after a freeze.
  std::optional<Duration> age() const;
  // Whether that is so long ago that this shield cannot do its job.
  bool cut_off() const;

  // Starts the next round early, because somebody has seen further.
  void hurry();
  // Sends `report` to the origins with the next round, in place of an earlier one from the same edge.
  void pass_on(overload::Report report);
  // Likewise, unless another of the site's relays is further.
  void pass_on_ready(const std::string& site, const cache::Ready& ready);

  // Whether the origin at this place in the fleet has lately been failing, or much slower than the others.
  bool suspect(std::size_t origin) const;
  // The quickest of the origins' last answers. One that is slow does not lengthen it.
  Duration round_trip() const;
  // What is wrong with each origin whose last answer was no use.
  std::vector<std::string> errors() const;

 private:
  struct Origin {
    std::unique_ptr<cache::Poller> poller;
    Instant answered_round = Instant::min();  // When the newest round that it answered began.
    Instant suspect_until = Instant::min();
    std::string error;
  };
  struct Round {
    Instant began;
    timeline::Position known = 0;              // This shield's position then. No floor can be lower.
    std::vector<timeline::Position> accepted;  // One for each reply.

    std::optional<timeline::Position> floor() const;
  };

  void start_round();
  void on_reply(std::size_t index, std::uint64_t round, const Result<cache::Reply>& reply, Instant sent);
  void on_step(const std::optional<Bytes>& entry, const timeline::State& state);
  void complete_rounds();
  void note_laggards(Instant now);

  Scheduler& scheduler_;
  Transport& transport_;
  std::string cluster_id_;
  std::string name_;
  Advanced advanced_;
  cache::Feed feed_;
  cache::Replica replica_;
  std::vector<Bytes> new_entries_;

  std::vector<Origin> origins_;
  std::deque<Duration> round_trips_;
  std::map<std::uint64_t, Round> open_rounds_;
  std::uint64_t rounds_started_ = 0;
  Instant last_start_;
  FreezeWatch freezes_{scheduler_};
  std::optional<Instant> began_;
  std::optional<Error> lost_history_;
  std::map<std::string, overload::Report> reports_;  // By edge.
  cache::ReadySites ready_;                          // For the next round.
  cache::ReadySites told_ready_;
  overload::PlacesTable places_;
  Handle timer_;
};

}  // namespace tidewave::shield
