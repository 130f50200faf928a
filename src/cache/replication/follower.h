// An edge's side of the refresh protocol: polls two parents, and looks for others when those fail it. A
// cell's relays poll shields, and the other edges poll the relays.
//
// Invariant: a Refresh's state holds everything that was committed before its `began`.
// Refreshes are handed on as they arrive, so neither their positions nor their `began` always rise.
// Starts at once. Belongs to one loop.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/freeze_watch.h"
#include "cache/replication/feed.h"
#include "cache/replication/parent_choice.h"
#include "cache/replication/replica.h"

namespace tidewave::cache {

// Both instants are on this node's clock.
struct Refresh {
  timeline::State state;
  Instant began;     // The refresh began at this time or later.
  Instant received;  // Read after the reply had come.
};

class Follower {
 public:
  using Refreshed = std::function<void(const Refresh&)>;

  Follower(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
           std::string edge_name, Refreshed refreshed);

  void reconfigure(const Fleet& fleet);

  // Sends `report` once to each parent of the next poll, in place of an earlier one from the same edge.
  void report(overload::Report report);

  // The fleet's free places, which ride on the polls and their replies.
  overload::PlacesTable& places() { return places_; }
  const overload::PlacesTable& places() const { return places_; }
  Bytes answer_places(const overload::PlacesQuery& query) { return places_.answer(query, scheduler_.now()); }

  // What this edge offers its neighbours: the feed holds everything committed longer ago than age().
  Feed& feed() { return feed_; }
  std::optional<Duration> age() const;
  // A poll that carries no news.
  Call plain_poll() const { return to_call(replica_.query(cluster_id_, name_)); }

  Transport& transport() const { return transport_; }
  const Cell& cell() const { return cell_; }
  bool is_relay() const { return is_relay_; }
  // It then follows this edge too, which stands behind it.
  void lean_on(const std::optional<Member>& helper);
  Uplink helpers_uplink() const { return helper_.empty() ? Uplink::kSilent : helper_.front()->uplink; }
  // Of its helper and the relays ahead of it, those that are known to work.
  std::vector<const Member*> relays() const;
  // The edges ahead of it that fill from a helper.
  std::vector<const Member*> handed_over() const;
  // What the fills say of the links from the shields. While those are congested, a shield that is slow to
  // answer is kept: a search would only add connections.
  void judge_uplink_by(std::function<Uplink()> fills) { uplink_by_fills_ = std::move(fills); }
  Uplink uplink() const;
  // `answered` is told when each poll left, as a shield's reply to it comes.
  void time_shields_with(std::function<void(const Address& shield, Instant sent)> answered) {
    shield_answered_ = std::move(answered);
  }
  // Asked once for each poll, and sent to the shields.
  void vouch_by(std::function<ReadySites()> ready) { ready_ = std::move(ready); }
  // Sends the next poll at once.
  void hurry() {
    timer_ = scheduler_.after(0us, [this] { tick(); });
  }
  // The best and the worst that its relays report. Both are kSilent if it follows none.
  std::pair<Uplink, Uplink> relays_uplinks() const;

  // The name of the shield that last gave the newest refresh, or empty.
  const std::string& last_heard() const { return last_heard_; }
  // Why the last poll that failed did so, for a status page. Empty if none has.
  const std::string& last_error() const { return last_error_; }

 private:
  PolledParents with_pollers(const std::vector<const Member*>& members, PolledParents before);
  std::vector<const PolledParent*> working_relays() const;
  Call poll_for_helper() const;
  void tick();
  std::vector<PolledParent*> choose_shields(Instant now);
  void on_reply(PolledParent& parent, bool is_shield, const Result<Reply>& reply, Instant sent);

  Scheduler& scheduler_;
  Transport& transport_;
  std::string cluster_id_;
  std::string name_;
  Refreshed refreshed_;
  Feed feed_;
  Replica replica_;
  metrics::Counter& failures_;
  metrics::Gauge& relay_gauge_;

  Cell cell_;
  PolledParents ahead_;
  PolledParents helper_;  // One at most.
  bool is_relay_ = true;
  PolledParents shields_;
  ShieldChoice shield_choice_;
  std::function<Uplink()> uplink_by_fills_ = [] { return Uplink::kClear; };
  std::function<void(const Address&, Instant)> shield_answered_ = [](const Address&, Instant) {};
  std::function<ReadySites()> ready_ = [] { return ReadySites(); };

  std::map<std::string, overload::Report> reports_;  // By edge.
  FreezeWatch freezes_{scheduler_};
  Instant newest_began_ = Instant::min();
  overload::PlacesTable places_;
  overload::PlacesQuery places_query_;  // Not yet sent.
  std::size_t tables_asked_ = 0;
  Instant newest_shield_began_ = Instant::min();
  std::string last_heard_;
  std::string last_error_;
  Handle timer_;
};

}  // namespace tidewave::cache
