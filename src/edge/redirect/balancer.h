// Load balancing between edges, at an edge or a router: it reports this edge's free capacity, tracks the
// others', and remembers which playing viewers it has moved where. The loops' Redirectors share it.
//
// reconfigure(), follow() and report() belong to the first loop. The rest is safe on any thread.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <set>

#include "edge/auth/session.h"
#include "edge/redirect/reachability.h"
#include "edge/settings.h"
#include "overload/admission/waiting_list.h"
#include "overload/routing/dispatcher.h"

namespace tidewave::edge {

// What an edge's controller says of it.
struct Room {
  std::size_t free = 0;    // Newcomers that it would admit within the next second.
  std::size_t spare = 0;   // Playing viewers that it could take over.
  std::size_t excess = 0;  // Viewers of its own that must leave.
  bool late = false;       // Its fills are late.
  bool is_over_max_viewers = false;
  std::size_t vacant = 0;       // Newcomers that it would admit in the end.
  double share_that_plays = 1;  // Of the newcomers that redirects have brought lately.
  bool unvisited = false;       // No viewer has called it lately.
  overload::Census census;
  std::vector<overload::HeldPlaces> held;  // Of the vacant places.
  bool is_leaving = false;
  std::size_t to_shed = 0;  // Viewers that must leave, if need be for other sites.
};

class Balancer {
 public:
  void reconfigure(const Configuration& configuration);
  // Call both every tick. A router has nothing to report.
  void follow(const overload::PlacesTable& places, Reachability& reachability, std::uint64_t random,
              Instant now);
  void report(const Room& room, overload::PlacesTable& places, Instant now);

  overload::Dispatcher& dispatcher() { return dispatcher_; }
  const overload::Dispatcher& dispatcher() const { return dispatcher_; }
  overload::WaitingList& waiting_list() const { return waiting_list_; }
  // How many playing viewers the site's other edges could take over.
  std::size_t room_in_site() const { return dispatcher_.room_in_site(); }

  // Of the routers' queues. Null, with no lock, while they have none.
  std::shared_ptr<const overload::Cutoffs> cutoffs();

  void note_arrival() { ++arrived_; }
  // This edge had no place for a newcomer, who may have been sent here for one.
  void note_turned_away(bool was_sent_here);
  // A newcomer or a playing viewer has been redirected.
  void note_sent_to(const overload::Destination& destination);

  // Whether any viewer has been moved or must be. Takes no lock.
  bool is_moving() const { return is_moving_.load(std::memory_order_relaxed); }
  // Where this session has been moved, if that edge still lives. Most players ask the old URL again and
  // again.
  std::optional<overload::Destination> moved_to(const overload::Guest& session, std::string_view home,
                                                Instant now);
  // Moves the session if somebody must leave and there is room. `home` is the site where it began.
  std::optional<overload::Destination> move(const overload::Guest& session, std::string_view home,
                                            Duration round_trip, Instant now);
  void forget(SessionId session);

  // Where this edge sends all who wait while its site is cut off. Empty while they stay.
  void set_backup_sites(std::vector<overload::Destination> backup_sites);
  std::optional<overload::Destination> backup_site(const overload::Guest& guest);

  void set_cdn_health(CdnHealth health);
  CdnHealth cdn_health();
  // Whether cdn_health() was called since this last was.
  bool was_asked_about_cdns() { return was_asked_about_cdns_.exchange(false); }

 private:
  struct Move {
    overload::EdgeId to = 0;
    std::string site;  // Empty for this one.
    Instant asked_at;
  };

  // Call these with the lock.
  std::optional<overload::Destination> if_it_answers(std::optional<overload::Destination> host, Instant now);
  void remember(SessionId session, const overload::Destination& to, Instant now);

  overload::Dispatcher dispatcher_;
  mutable overload::WaitingList waiting_list_;  // Reading it drops those who have not come back.
  overload::EdgeId id_ = 0;
  std::pair<Instant, std::uint64_t> followed_ = overload::PlacesTable().revision();
  bool is_router_ = false;

  std::atomic<std::uint32_t> arrived_ = 0;  // Newcomers with a grant.
  double arriving_ = 0;                     // The same, a second.
  std::atomic<std::uint32_t> turned_away_ = 0;
  std::atomic<std::uint32_t> sent_here_in_vain_ = 0;
  double promises_ = 0;  // Sums of arrived_ and of sent_here_in_vain_ that fade.
  double broken_promises_ = 0;
  Instant turned_away_at_ = Instant::min();
  Instant had_excess_at_ = Instant::min();
  Instant reported_at_;

  std::atomic<bool> is_moving_ = false;
  std::atomic<bool> has_cutoffs_ = false;
  std::mutex mutex_;
  std::shared_ptr<const overload::Cutoffs> cutoffs_;
  std::string site_;
  std::size_t excess_ = 0;
  std::size_t to_shed_ = 0;
  std::size_t to_take_back_ = 0;
  bool is_over_max_viewers_ = false;
  boost::unordered_flat_map<SessionId, Move> moves_;
  std::set<std::string> sent_to_;       // URLs, since follow() last passed them on.
  std::set<std::string> hosts_wanted_;  // Likewise.
  // When each last answered. None until follow() has had the means to ask.
  std::optional<std::map<std::string, Instant>> answering_hosts_;
  Instant swept_at_;
  std::vector<overload::Destination> backup_sites_;
  CdnHealth cdn_health_;
  std::atomic<bool> was_asked_about_cdns_ = false;
};

}  // namespace tidewave::edge
