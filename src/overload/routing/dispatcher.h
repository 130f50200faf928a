// Chooses where a newcomer or a playing viewer goes, from free places that are a little out of date.
//
// Three things keep old figures from causing a herd. Viewers are dealt to edges in proportion to their free
// places. A node sends a site no more in a second than its share of that site's free places. And those who
// come faster wait their turn for up to a second, so a client that asks over and over only queues behind
// itself; and redirects that nobody follows soon stop counting. A crowd that the edges cannot take so fast
// waits longer, as far as they have places for it. The edge that a viewer reaches still decides whether to
// admit it.
//
// Safe on any thread. Does no I/O and reads no clock.
#pragma once

#include <array>
#include <atomic>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ip.h"
#include "overload/routing/directory.h"
#include "overload/routing/explanation.h"
#include "overload/routing/locator.h"
#include "overload/routing/places.h"

namespace tidewave::overload {

// What limits the choice for one viewer.
struct Constraints {
  std::span<const EdgeId> passed;    // The nodes that have already redirected it.
  bool reaches_this_machine = true;  // False behind a proxy, which hides the other ports.
  std::optional<bool> secure;        // Whether the edge's URL must be HTTPS, or must not.

  bool allow(const EdgeListing& edge, EdgeId id) const;
};

struct Newcomer {
  Constraints constraints;
  IpAddress address;
  std::string_view channel;
  std::size_t max_sites = 0;          // The channel's setting.
  bool has_waited = false;            // For the turn that it was given.
  bool may_wait_long = false;         // For places that the edges cannot fill within a turn.
  ChannelMark reserve = 0;            // Its channel's, if that has one.
  bool is_listed = false;             // The waiting list has found that there is a place for it.
  bool must_wait = false;             // Others in that list go first.
  bool goes_beyond_overflow = false;  // Only the dispatcher sets this and the next.
  bool avoids_sites_tried = false;
};

// A session for which another site is sought.
struct Guest {
  std::uint64_t lot = 0;  // Random, and the same at each call for one session.
  Constraints constraints;
  std::string_view channel;
  std::size_t max_sites = 0;
  std::optional<IpAddress> address;  // None if the site is sought for all of this edge's viewers.
};

// Mixes two hashes, so that every node orders the candidates alike for one key.
std::uint64_t rank(std::uint64_t key, std::uint64_t candidate);

// Keeps its directory alive.
struct Destination {
  std::shared_ptr<const SiteListing> site;
  const EdgeListing* edge = nullptr;  // Null: the site's own URL.
  EdgeId id = 0;
  std::string_view site_name;
};

// With neither, there is no room.
struct Choice {
  std::optional<Destination> destination;
  Duration wait{};      // Ask again after this.
  bool is_turn = true;  // If not, it has yet to get one.
};

class Dispatcher {
 public:
  // The node that it chooses for. A router has no site.
  struct Self {
    std::string name;
    std::string site;
    std::size_t routers = 0;
    AddressData addresses;
  };

  void reconfigure(std::shared_ptr<const Directory> directory, const Self& self);
  void update(Places places, std::uint64_t random, Instant now);

  Choice place_newcomer(const Newcomer& newcomer, Instant now);
  // Another edge of this one's site. None just after half of the site has fallen short, unless this edge is
  // over its max_viewers: that is a count, and says nothing about what the other edges are about to measure.
  std::optional<Destination> place_viewer(const Constraints& constraints, Instant now,
                                          bool is_over_max_viewers = false);
  // That edge of this one's site, if it is still alive.
  std::optional<Destination> find(EdgeId id, const Constraints& constraints) const;

  // Another site with spare places, among those that could be the session's backups. This region's come
  // first. `home` is where the session began, if that is known.
  std::optional<Destination> place_guest(const Guest& guest, std::string_view home, Instant now);
  // For a session that was placed at that edge of another site: the same, or if that is gone another there.
  std::optional<Destination> find_guest(std::string_view site, EdgeId id, const Guest& guest) const;

  // Sites that could take over a session of this edge, drawn by their spare places. They are in other
  // regions than this site and than each other, as far as the fleet allows. One that seems down
  // comes last, as this edge may only have missed its figures.
  std::vector<Destination> backups(const Guest& guest, std::size_t count) const;
  // Other edges of this site that have names of their own, drawn in the same way. Those that are away come
  // last.
  std::vector<Destination> siblings(const Guest& guest, std::size_t count) const;
  // The session's own site while that lives, and otherwise its first backup.
  std::optional<Destination> host_of(std::string_view home, const Guest& guest) const;
  // Where the session would enter that site, by the edges that were last alive there.
  std::optional<Destination> entrance(std::string_view site, const Guest& guest) const;
  // How viewers are sent to that edge. None for this one.
  std::optional<Destination> way_to(std::string_view site, EdgeId id) const;
  // The first that is meant for the address. Empty if none is.
  std::string site_for(const IpAddress& address) const;
  // False if the site is exclusive, and not meant for the address. No call here gives such a site.
  bool is_open_to(std::string_view site, const IpAddress& address) const;
  // Takes no place.
  Explanation explain(const IpAddress& address);
  // The share of its spare places that newcomers may have: 0 when only the reserve is left. None if it is
  // down. Places that are held for other channels than `channel` do not count.
  std::optional<double> vacancy_of(std::string_view site, ChannelMark channel = 0) const;
  // Whether this edge may call one more viewer home to that site, of an audience that can have any size. All
  // the edges that may be asked call a small share of its room in each second. `lot` is random, from 0 to 1.
  bool calls_home(std::string_view site, ChannelMark channel, double lot, Instant now);

  // Newcomers of one area can be sent to the same sites.
  std::uint64_t area_of(const IpAddress& address) const;
  // The sites that they are confined to, or else their exclusive ones.
  std::vector<std::string> sites_of_area(const IpAddress& address) const;
  // Whether a router would confine them.
  bool has_confined_home(const IpAddress& address) const;
  // This node's share of the vacant places in the sites that they can be sent to.
  AreaVacancy vacancy_for(const IpAddress& address) const;
  // The same for a newcomer whom no site claims.
  AreaVacancy shared_vacancy() const { return vacancy_open_to({}); }
  // Whether that edge of a living site has fallen silent, and has no floating address for another to take.
  bool strands_its_viewers(std::string_view site, EdgeId id) const;
  bool has_member(std::string_view site, EdgeId id) const;
  // Whether it could take over a playing viewer, if need be into its reserve.
  bool has_spare_place(std::string_view site) const;

  // How many playing viewers the site's other edges could take over.
  std::size_t room_in_site() const;
  // Whether such a viewer could be sent to any of them, if it had room.
  bool allows_any_move(const Constraints& constraints) const;

  struct Totals {
    std::size_t sites = 0;
    std::size_t edges = 0;
    std::uint64_t free = 0;
  };
  // Of those that are alive.
  Totals totals() const;

 private:
  // A token bucket that gains `size` a second, and lends as much.
  class Budget {
   public:
    void resize(double size, double rounding, Instant now);
    // How long until a token is due. None if that would be more than `timeout`.
    std::optional<Duration> next_token(Duration timeout, Instant now);
    // The same, and takes it.
    std::optional<Duration> take(Duration timeout, Instant now);

   private:
    void refill(Instant now);
    double depth() const;

    double size_ = 0;
    double left_ = 0;
    Instant filled_at_;
  };

  struct Target {
    const EdgeListing* listing = nullptr;
    EdgeId id = 0;
    const EdgePlaces* figures = nullptr;  // In `places_`, where newcomers are drawn.

    bool keeps_from(ChannelMark reserve) const;
  };
  // Edges, with the running sum of their weights.
  struct WeightedEdges {
    std::vector<Target> targets;
    std::vector<double> sums;
    double cursor = 0;

    void add(const Target& target, double weight);
    const Target* pick(const Constraints& constraints, ChannelMark reserve = 0);
    double total() const { return sums.empty() ? 0 : sums.back(); }
  };
  struct Host {
    Target target;
    double spare = 0;
    bool is_leaving = false;
  };
  struct Site {
    std::string_view name;
    const SiteListing* listing = nullptr;
    std::uint64_t hash = 0;
    std::vector<EdgeId> members;  // Sorted.
    std::vector<Target> named;    // The edges that have names of their own, by rising id. Not this one.
    std::optional<std::vector<Site*>> overflow;
    std::optional<Point> point;

    bool is_alive = false;
    Instant alive_at = Instant::min();
    Vacancy at_edges;  // In all of those whose figures it has, with:
    double spare_at_edges = 0;
    double spare = 0;
    std::vector<Host> hosts;  // Its named edges that were alive when it last was.
    std::vector<Target> alive;
    std::vector<EdgeId> silent;
    WeightedEdges for_newcomers;
    WeightedEdges for_the_patient;  // By the places that they would fill in the end.
    double free = 0;
    double sharing = 1;  // The nodes that send newcomers there.
    Vacancy vacant;      // This node's share.
    // Newcomers that it told to wait for those, without a reserve and with one, in the period that began at:
    std::array<double, 2> without_turn{};
    Instant counted_since;
    double weight = 0;  // In the draw that is under way.
    bool late = false;
    Budget budget;
    Budget moves;                         // Of playing viewers, from another site.
    Budget turns;                         // For those who have waited, in case the room has shrunk meanwhile.
    double boost = 1;                     // Redirects for each one that is followed.
    std::optional<Instant> queued_since;  // While newcomers have to wait for their turn.
    Instant queued_at = Instant::min();
    double calls_left = 0;  // For calls_home(), as of:
    Instant called_at;

    // What was learnt of it under the last directory. Edges join in a crowd, when its queue must not be lost.
    void take_over(const Site& before);
    bool is_open_to(const Whereabouts& viewer) const;
    bool has(EdgeId edge) const;
    // Its newcomers go to its `overflow` or nowhere.
    bool is_confined() const { return overflow && (overflow->empty() || listing->settings.overflow_only); }
  };
  // Those of some sites that newcomers of a guest's channel are sent to, if it has `max_sites`.
  class ChannelsSites {
   public:
    ChannelsSites(std::vector<const Site*>& sites, const Guest& guest);  // Reorders them.
    bool contain(const Site& site) const { return rank(channel_, site.hash) <= last_rank_; }

   private:
    std::uint64_t channel_ = 0;
    std::uint64_t last_rank_ = ~std::uint64_t{0};
  };
  using SiteList = boost::container::small_vector<Site*, 8>;
  // Says whether one of these sites has taken the newcomer.
  using Offer = std::function<bool(std::span<Site* const>, Reason)>;

  // Call these two without the lock.
  Whereabouts locate(const IpAddress& address, Whereabouts (Locator::*ask)(const IpAddress&) const) const;
  Whereabouts claims_on(const Guest& guest) const;
  // The site whose rules say where the newcomer may go. Null: a router's do.
  Site* starting_site(const Newcomer& newcomer, const Whereabouts& viewer);
  bool is_avoided(const Site& site, const Newcomer& newcomer) const;
  // Both offer groups of sites, the best first, until one has taken the newcomer.
  bool offer_in_order(const Newcomer& newcomer, const Whereabouts& viewer, const Offer& offer);
  static bool offer_by_distance(std::span<Site* const> sites, const std::optional<Point>& from, Reason reason,
                                const Offer& offer);

  // Gives the sites that this viewer is confined to, or else its exclusive ones. Says whether it can also go
  // to all that are not exclusive.
  bool own_sites_of(const Whereabouts& viewer, std::vector<const Site*>& sites) const;
  AreaVacancy vacancy_open_to(const Whereabouts& viewer) const;
  const Site* site_named(std::string_view name) const;
  // Among several, each has the highest score in proportion to its weight.
  static double score(double weight, std::uint64_t lot, std::uint64_t candidate);
  // One of its edges, drawn by their spare places and so many more.
  std::optional<Destination> draw_host(const Site& site, const Guest& guest, double more) const;
  std::optional<Destination> entrance(const Site& site, const Guest& guest) const;
  std::vector<const Site*> possible_hosts(const Site* home, const Guest& guest,
                                          const Whereabouts& viewer) const;
  std::optional<Destination> entrance_for_move(const Site& site, const Guest& guest) const;
  std::vector<Destination> hosts_other_than(const Site* home, const Guest& guest, const Whereabouts& viewer,
                                            std::size_t count) const;
  bool may_all_fall_short() const;
  void apply_places(std::uint64_t random);
  static void update_boost(Site& site, const SitePlaces& places, Instant now);
  void update_site(Site& site, const SitePlaces& places);
  Choice try_ever_longer(const Newcomer& newcomer, const Whereabouts& viewer, Instant now);
  Choice try_sites(const Newcomer& newcomer, const Whereabouts& viewer, Duration timeout, bool late,
                   Instant now);
  std::size_t draw_site(std::span<Site* const> sites, const Newcomer& newcomer, Duration timeout, bool late,
                        Instant now);
  Choice try_by_weight(std::span<Site* const> sites, const Newcomer& newcomer, Duration timeout, bool late,
                       Instant now);
  Choice try_site(Site& site, const Newcomer& newcomer, Duration timeout, bool late, Instant now);
  Choice wait_without_turn(Site& site, const Newcomer& newcomer, Instant now) const;
  bool can_go_by_name(const Site& site, const Constraints& constraints) const;
  Destination destination(const Site& site, const Target* target) const;

  mutable std::mutex locator_mutex_;        // So that lookups do not hold up the other loops' choices.
  std::shared_ptr<const Locator> locator_;  // Null if it is blank.
  std::atomic<bool> has_exclusive_sites_ = false;

  mutable std::mutex mutex_;
  std::shared_ptr<const Directory> directory_;
  std::map<std::string, Site, std::less<>> sites_;
  Site* own_site_ = nullptr;
  std::size_t routers_ = 0;

  Places places_;
  Instant updated_at_;
  std::vector<Site*> live_sites_;
  std::vector<Site*> open_sites_;  // Those of them that are not exclusive.
  Totals totals_;
  Vacancy vacant_in_all_sites_;
  double free_in_all_sites_ = 0;
  bool has_last_resorts_ = false;  // Some site's newcomers may go beyond its `overflow`.
  bool has_confined_sites_ = false;
  Vacancy vacant_in_open_sites_;  // This node's share.
  double cursor_ = 0;
  WeightedEdges for_viewers_;
  std::optional<Instant> half_short_since_;  // Of its own site.
  double senders_in_site_ = 0;
  Budget moves_;
};

}  // namespace tidewave::overload
