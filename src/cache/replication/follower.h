// An edge's side of the refresh protocol: follows two parents, and looks for others when those fail it. A
// cell's relays follow shields, and the other edges follow the relays. From a neighbour it takes only what
// a shield has signed.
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
#include "cache/replication/cached_timeline.h"
#include "cache/replication/feed_server.h"
#include "cache/replication/parent_choice.h"
#include "cache/replication/snapshot_relay.h"
#include "cache/replication/throttle.h"

namespace tidewave::cache {

// The instants are on this node's clock.
struct Refresh {
  timeline::State state;
  Instant began;           // The mark was made at this time or later.
  Instant received;        // Read after the frame had come.
  Instant proven = began;  // As in FreshnessMark.
  Instant asked = began;   // When the probe left.
  // As `began`, with no margin for the rate of the parent's clock.
  Instant began_by_parent = began;
};

class Follower {
 public:
  using Refreshed = std::function<void(const Refresh&)>;

  Follower(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
           std::string edge_name, Refreshed refreshed);

  void reconfigure(const Fleet& fleet);

  // Sends `report` to each parent at once, in place of an earlier one from the same edge.
  void report(overload::Report report);

  // The fleet's free places, which ride on the probes and frames.
  overload::PlacesTable& places() { return places_; }
  const overload::PlacesTable& places() const { return places_; }
  Bytes answer_places(const overload::PlacesQuery& query) { return places_.answer(query, scheduler_.now()); }

  // What this edge offers its neighbours: the feed holds everything committed longer ago than age().
  LogPublisher& feed() { return feed_; }
  std::optional<Duration> age() const;
  FeedServer& server() { return server_; }
  SnapshotRelay& snapshots() { return snapshots_; }
  // A probe that carries no news.
  Call plain_probe() const { return to_call(replica_.query(cluster_id_, name_)); }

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
  // `answered` is told, with each frame from a shield, when its probe would have left to be answered at
  // once.
  void time_shields_with(std::function<void(const Address& shield, Instant sent)> answered) {
    shield_answered_ = std::move(answered);
  }
  // Asked once for each probe, and sent to the shields.
  void vouch_by(std::function<ReadySites()> ready) { ready_ = std::move(ready); }
  // `channels` is asked once for each probe of the shields, and `heard` is told what they announce of those.
  void take_announcements(std::function<ChannelMask()> channels,
                          std::function<void(const Announced&)> heard) {
    wants_announced_ = std::move(channels);
    announced_ = std::move(heard);
  }
  // Sends a probe at once, because there is news. News that follows closely shares the next one.
  void hurry() { news_.trigger(); }
  // The same for a request that waits until a later probe is confirmed. Marks confirm those, so many
  // for each mark would gain little. But an edge's pause and its relay's add up.
  void hurry_proof() { proofs_.trigger(); }
  // The best and the worst that its relays report. Both are kSilent if it follows none.
  std::pair<Uplink, Uplink> relays_uplinks() const;

  // The name of the shield that last gave the newest refresh, or empty.
  const std::string& last_heard() const { return last_heard_; }
  // Why the last probe that failed did so, for a status page. Empty if none has.
  const std::string& last_error() const { return last_error_; }

 private:
  KnownParents with_links(const std::vector<const Member*>& members, bool are_shields, KnownParents before);
  std::vector<const KnownParent*> working_relays() const;
  std::optional<FreshnessMark> mark() const;
  void tick();
  void choose_shields(Instant now);
  void send_probes(const NeighbourChoice& neighbours, bool awaits_proof = false);
  void probe_for_proof();
  bool probe(KnownParent& parent, Query query);
  void on_frame(bool is_shield, KnownParent& parent, const Result<Frame>& frame);
  bool is_starting() const { return newest_began_ == Instant::min(); }
  Result<> absorb(bool is_shield, KnownParent& parent, const Update& update);
  void judge(bool is_shield, KnownParent& parent, const Frame& frame);
  void take_mark(bool is_shield, const Member& parent, const Frame& frame);

  Scheduler& scheduler_;
  Transport& transport_;
  std::string cluster_id_;
  std::string name_;
  Refreshed refreshed_;
  LogPublisher feed_;
  FeedServer server_{scheduler_, feed_, [this] { return mark(); }};
  CachedTimeline replica_;
  SnapshotRelay snapshots_;
  metrics::Counter& failures_;
  metrics::Gauge& relay_gauge_;

  Cell cell_;
  KnownParents ahead_;
  KnownParents helper_;  // One at most.
  bool is_relay_ = true;
  KnownParents shields_;
  ShieldChoice shield_choice_;
  std::vector<KnownParent*> chosen_shields_;  // At the last tick.
  std::function<Uplink()> uplink_by_fills_ = [] { return Uplink::kClear; };
  std::function<void(const Address&, Instant)> shield_answered_ = [](const Address&, Instant) {};
  std::function<ReadySites()> ready_ = [] { return ReadySites(); };
  std::function<ChannelMask()> wants_announced_ = [] { return ChannelMask{0}; };
  std::function<void(const Announced&)> announced_ = [](const Announced&) {};

  std::map<std::string, overload::Report> reports_;  // By edge.
  FreezeWatch freezes_{scheduler_};
  Instant newest_began_ = Instant::min();
  Instant newest_proven_;
  Refresh last_refresh_{.began = Instant::min(), .received = Instant::min()};  // That was handed on.
  overload::PlacesTable places_;
  overload::PlacesQuery places_query_;  // Not yet sent.
  std::size_t tables_asked_ = 0;
  Instant newest_shield_began_ = Instant::min();
  std::string last_heard_;
  std::string last_error_;
  Handle timer_;
  Throttle news_{scheduler_, kNewsInterval,
                 [this] { send_probes(NeighbourChoice::of(ahead_, scheduler_.now())); }};
  Throttle proofs_{scheduler_, kMarkInterval * 2 / 3, [this] { probe_for_proof(); }};
};

}  // namespace tidewave::cache
