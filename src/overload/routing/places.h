// Free places: how many more viewers each edge could take. A "place" is capacity for one viewer.
//
// They are soft state, outside the timeline. Each edge's figures ride up on refreshes to the origins, and
// everybody's come down again on the replies. Every node keeps a PlacesTable and treats it alike: ask() goes
// into its polls, hear() takes the replies, and answer() serves those who poll it. Any message may be lost,
// repeated or late. The youngest figures for an edge win, and an edge that falls silent drops out.
//
// An age leaves out the time in transit, which a pause or a cut makes long. So figures also carry their
// edge's own clock, and are never taken for younger than that allows beside the last ones from that process.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/fleet.h"
#include "base/tags.h"
#include "base/time.h"
#include "overload/admission/vacancy.h"
#include "overload/routing/cutoffs.h"
#include "overload/routing/silent_sites.h"

namespace tidewave::overload {

// Stands for a node's name. Only edges of one site need differ in it.
using EdgeId = std::uint32_t;
EdgeId edge_id(std::string_view name);

enum class Condition : std::uint8_t {
  kWell,
  kLate,       // Its fills are late, so other sites are a better choice.
  kUnvisited,  // No viewer has called it lately.
};

// These travel between nodes (base/codec.h: add fields last).
struct Census {
  std::uint32_t viewers = 0;
  bool asks = false;  // It needs to know those of the whole site.

  TIDEWAVE_TAGS(Census, (1, viewers), (2, asks));
};

struct EdgePlaces {
  EdgeId id = 0;
  std::uint32_t free = 0;    // Newcomers that it would admit within the next second.
  std::uint32_t spare = 0;   // Playing viewers that it could take over, in its failover reserve too.
  bool redirecting = false;  // It has newcomers of its own to send elsewhere.
  Condition condition = Condition::kWell;
  std::uint32_t age_ms = 0;
  std::uint32_t arriving = 0;    // Newcomers a second that redirects bring to it.
  std::uint32_t vacant = 0;      // Newcomers that it would admit in the end, at its own pace.
  std::uint32_t run = 0;         // Tells the edge's processes apart. Zero: the next is missing.
  std::uint32_t uptime_ms = 0;   // Of that process, when it measured these. It wraps.
  std::optional<Census> census;  // Travels only while an edge of the site asks.
  std::optional<std::vector<HeldPlaces>> held;  // Of the vacant places, if any are.
  // Travels only while it is draining or stopping, so that its silence will strand nobody.
  std::optional<bool> is_leaving;

  Vacancy vacancy() const { return held ? Vacancy::of(vacant, *held) : Vacancy{static_cast<double>(vacant)}; }

  // With tags, an absent census takes no bytes.
  TIDEWAVE_TAGS(EdgePlaces, (1, id), (2, free), (3, spare), (4, redirecting), (5, condition), (6, age_ms),
                (7, arriving), (8, vacant), (9, run), (10, uptime_ms), (11, census), (12, held),
                (13, is_leaving));
};

struct SitePlaces {
  std::string site;
  std::vector<EdgePlaces> edges;  // By rising id.
  // Sums over the whole site. They matter where `edges` is only a sample.
  std::uint64_t free = 0;
  std::uint32_t redirecting = 0;
  std::uint64_t spare = 0;
  // Its edges that do not report, and did not say that they would leave. Sorted. Travels only if there are
  // any.
  std::optional<std::vector<EdgeId>> silent;

  TIDEWAVE_TAGS(SitePlaces, (1, site), (2, edges), (3, free), (4, redirecting), (5, spare), (7, silent));
};

using Places = std::vector<SitePlaces>;

// What PlacesTable::answer() encodes.
struct PlacesAnswer {
  Places places;
  std::optional<SilentSites::Names> silent;
  std::optional<std::vector<Cutoff>> cutoffs;  // Travels only if there are any.

  TIDEWAVE_TAGS(PlacesAnswer, (1, places), (2, silent), (3, cutoffs));
};

struct PlacesQuery {
  Places heard;  // What the asker has measured or been told from below since it last said.
  bool wants_table = false;
  std::string site;            // Whose edges it wants in full, with a sample of the others'. Empty: all.
  bool own_site_only = false;  // It can do without the others for now.
  SilentSites::Names callers;  // The sites that call a shield. See check_places() for an edge.
  std::optional<std::vector<Cutoff>> cutoffs;  // From a router, or from those that call a shield.

  TIDEWAVE_TAGS(PlacesQuery, (1, heard), (2, wants_table), (3, site), (4, own_site_only), (5, callers),
                (6, cutoffs));
};

// Belongs to one loop. Does no I/O and reads no clock.
class PlacesTable {
 public:
  PlacesTable() = default;
  explicit PlacesTable(const Fleet& fleet) { reconfigure(fleet); }

  // `site` is that of an edge, and empty for every other role.
  void reconfigure(const Fleet& fleet, std::string site = {});

  // An edge's own figures. Call it at least ten times a second.
  void report(const EdgePlaces& own, Instant now);

  // A router's own. They count for lifetime().
  void report_cutoffs(std::vector<Cutoff> cutoffs, Instant now);
  // At an edge: those that the routers have for its site.
  const Cutoffs& cutoffs() const { return cutoffs_from_above_; }

  // Call it for every poll. Most give an empty query.
  PlacesQuery ask(Instant now);
  // Whether a shield is to be asked for the table this time. A calm cell of a large fleet skips some turns.
  bool take_turn_at_shield(Instant now);
  void hear(const Bytes& table, Instant now);
  // The caller must have dropped what the asker may not say. Empty if there is nothing to tell.
  Bytes answer(const PlacesQuery& query, Instant now);

  // The edges that were alive when a table last came. So a node that is cut off keeps what it knew.
  Places live() const { return select(heard_at_); }
  // When a table last came.
  Instant heard_at() const { return heard_at_; }
  // Changes when live() may have.
  std::pair<Instant, std::uint64_t> revision() const { return {heard_at_, silent_.revision()}; }
  // At an origin: whether no edge of the site is heard, though this table has been listening.
  bool is_down(const std::string& site, Instant now) const;
  // Whether the edge has reported within lifetime().
  bool is_heard(std::string_view site, EdgeId edge, Instant now) const;
  // At an edge: those of the site's other edges, if all have answered its census.
  std::optional<std::uint64_t> viewers_beside(EdgeId own, Instant now) const;
  // For how long an edge's figures count.
  Duration lifetime() const;

 private:
  struct Entry {
    EdgePlaces figures;
    Instant measured_at;
    bool to_pass_on = false;
  };
  // The last figures of one process.
  struct Heard {
    std::uint32_t run = 0;
    std::uint32_t uptime_ms = 0;
    Instant measured_at;
    Instant came_at;
    Instant late_since;  // All since then have come too late to count, but without a break.

    Duration until(const EdgePlaces& figures) const;
    // The latest that the same process can have measured them.
    Instant bound_for(const EdgePlaces& figures) const;
  };
  // Kept for as long as the fleet lists the edge.
  struct Listing {
    std::uint32_t most = 0;  // The most room that it may claim.
    Heard last;
    std::vector<Heard> earlier;  // Of a few other processes, the most recent first.
    bool is_leaving = false;
  };
  struct Site {
    boost::container::flat_map<EdgeId, Listing> listed;
    std::uint64_t most_free = 0;  // The sum of what they may claim.
    boost::container::flat_map<EdgeId, Entry> edges;
    std::uint64_t free = 0;  // As last heard from above, like the next two.
    std::uint32_t redirecting = 0;
    std::uint64_t spare = 0;
    std::vector<EdgeId> silent;  // Likewise. A sample cannot show them.
  };

  // Both say whether any of the figures are young enough to count.
  bool merge(const Places& places, bool from_below, Instant now);
  bool merge(Site& site, EdgePlaces figures, bool from_below, Instant now) const;
  // `has_asked_for_all`: other sites' figures are as fresh as its own, and so age like them until the next
  // are due.
  Places select(Instant now, bool has_asked_for_all = false) const;
  static std::vector<EdgeId> silent_edges(const Site& site, const SitePlaces& live, bool is_sampled);
  bool relays_promptly(Instant now) const;
  bool needs_other_sites(Instant now) const;
  std::optional<SilentSites::Names> silent_sites(Instant now);

  std::string own_site_;
  std::optional<Instant> first_report_at_;
  Duration period_{};
  Duration calm_period_{};
  Instant shield_asked_at_ = Instant::min();
  std::map<std::string, Site, std::less<>> sites_;
  Instant asked_at_ = Instant::min();
  Instant heard_at_ = Instant::min();
  Instant heard_of_others_at_ = Instant::min();            // Of sites other than its own.
  std::map<std::pair<std::string, bool>, Bytes> answers_;  // By the query's `site` and `own_site_only`.
  Places selected_;                                        // What they are made from.
  Instant answers_made_at_ = Instant::min();
  std::size_t samples_drawn_ = 0;
  SilentSites silent_;
  Cutoffs cutoffs_from_below_;  // Only these are passed up, or they would go round for ever.
  Cutoffs cutoffs_from_above_;
  Instant answered_at_ = Instant::min();
  Instant answering_since_ = Instant::max();
};

}  // namespace tidewave::overload
