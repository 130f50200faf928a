// A shield's side of the refresh protocol: follows all three origins, and makes marks of what they say.
//
// An entry that was committed before a time had by then been accepted by two origins. So it lies at or below
// the higher position of any two that have said, since that time, what they have accepted. Once this shield
// knows that position to be committed, the earlier of their two times is a mark.
//
// Invariant: the feed holds everything that was committed longer ago than age(). Starts at once. Belongs to
// one loop.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/freeze_watch.h"
#include "cache/replication/cached_timeline.h"
#include "cache/replication/feed_server.h"
#include "cache/replication/ready_news.h"
#include "cache/replication/subscription.h"
#include "cache/replication/throttle.h"

namespace tidewave::shield {

class Refresher {
 public:
  // Called when the feed has moved, with the encoded entries that moved it. None after a snapshot. Those of a
  // backlog are kept until its end, as only that shows how old they are.
  using Advanced = std::function<void(const std::deque<Bytes>& entries)>;

  Refresher(
      Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
      std::string shield_name, Advanced advanced, std::function<void()> announced = [] {});

  void reconfigure(const Fleet& fleet);

  overload::PlacesTable& places() { return places_; }
  cache::LogPublisher& feed() { return feed_; }
  const cache::AnnouncementBoard& announcements() const { return announcements_; }
  cache::FeedServer& server() { return server_; }
  const timeline::State& state() const { return feed_.state(); }
  // Of the newest mark. None before the first, also after a freeze.
  std::optional<Duration> age() const;
  // Whether that is so long ago that this shield cannot do its job.
  bool cut_off() const;

  // Probes the origins at once, because there is news. News that follows closely shares the next probe.
  void hurry() { news_.trigger(); }
  // Sends `report` to the origins at once, in place of an earlier one from the same edge.
  void pass_on(overload::Report report);
  // As far as it is news. See cache::ReadyNews.
  void pass_on_ready(const std::string& site, const cache::Ready& ready);

  // Whether the origin at this place in the fleet has lately been failing, or much slower than the others.
  bool suspect(std::size_t origin) const;
  // The round trips to the nearest origin and to the farthest, each by the quickest of its last answers.
  std::ranges::min_max_result<Duration> round_trips() const;
  // What is wrong with each origin whose last answer was no use.
  std::vector<std::string> errors() const;

 private:
  // An origin had accepted nothing beyond a position at a time.
  struct Accepted {
    timeline::Position position = 0;
    Instant at = Instant::min();
    timeline::Position known = 0;  // This shield's position, some time before.
    Instant proven;                // As in cache::Frame.
  };
  struct Origin {
    std::unique_ptr<cache::Subscription> link;
    Accepted committed;                // The newest whose position this shield has reached.
    std::deque<Accepted> uncommitted;  // Later ones.
    Instant heard_up_to = Instant::min();
    Instant suspect_until = Instant::min();
    std::string error;
    timeline::Position position = 0;
    std::deque<Duration> round_trips;
  };

  std::optional<cache::FreshnessMark> mark() const;
  void probe_origins();
  void on_frame(std::size_t index, const Result<cache::Frame>& frame);
  void hear_announcements(std::size_t origin, const cache::Frame& frame);
  void on_step(const std::optional<Bytes>& entry, const timeline::State& state);
  void make_mark();
  void note_laggards(Instant now);

  Scheduler& scheduler_;
  Transport& transport_;
  std::string cluster_id_;
  std::string name_;
  Advanced advanced_;
  std::function<void()> announced_;
  cache::LogPublisher feed_;
  cache::AnnouncementBoard announcements_;
  cache::FeedServer server_{scheduler_, feed_, [this] { return mark(); }, &announcements_};
  cache::CachedTimeline replica_;
  std::deque<Bytes> new_entries_;

  std::vector<Origin> origins_;
  FreezeWatch freezes_{scheduler_};
  Instant marked_at_ = Instant::min();
  Instant proven_;
  Instant judged_up_to_ = Instant::min();  // Later than that if history has been lost.
  std::optional<Error> lost_history_;
  std::map<std::string, overload::Report> reports_;  // By edge.
  cache::ReadyNews ready_;
  overload::PlacesTable places_;
  Handle timer_;
  cache::Throttle news_{scheduler_, cache::kNewsInterval, [this] { probe_origins(); }};
};

}  // namespace tidewave::shield
