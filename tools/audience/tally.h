// What an audience saw: all that one of its processes passes on. Tallies of one run merge in any order.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "audience/histogram.h"
#include "audience/plan.h"
#include "base/result.h"

namespace tidewave::audience {

// What happened in one second of the run, or in several added together.
struct Figures {
  std::uint64_t viewers = 0;            // Holding a session when the second ended. Sums to viewer-seconds.
  std::uint64_t demand = 0;             // Likewise, with those still waiting for one.
  std::uint64_t playing = 0;            // Those of `viewers` who were not stalled.
  std::uint64_t arrivals = 0;           // Viewers who began, or restarted.
  std::uint64_t admissions = 0;         // Master playlists received.
  std::uint64_t turned_away = 0;        // Arrivals that were refused, or got only errors for 10 s.
  std::uint64_t match_viewers = 0;      // Those of `viewers` who watch the first channel.
  std::uint64_t match_turned_away = 0;  // Likewise, of `turned_away`.
  std::uint64_t refusals = 0;           // 503s to a master playlist, repeats included.
  std::uint64_t redirects = 0;          // Replies that sent a newcomer elsewhere.
  std::uint64_t long_joins = 0;         // Admissions that took more than one of those.
  std::uint64_t handovers = 0;          // Newcomers who were taken from another machine's audience.
  std::uint64_t moves = 0;              // Playing viewers who were redirected to another edge.
  std::uint64_t requests = 0;           // Of every kind, copies and probes included.
  std::uint64_t errors = 0;             // Other replies than 200, refusals aside.
  std::uint64_t failovers = 0;          // Changes of edge after a failure.
  std::uint64_t backup_moves = 0;       // Those of them that went to another site of the master playlist.
  std::uint64_t segments = 0;           // Verified, rewinds and probes included.
  std::uint64_t bytes = 0;              // Of those segments.
  std::uint64_t rewinds = 0;            // Old segments verified.
  std::uint64_t substitutes = 0;        // Live segments of another rendition than the playlist's.
  std::uint64_t wanted_kbit = 0;    // Over live segments: the rate of the viewer's place in the mix, summed.
  std::uint64_t received_kbit = 0;  // Likewise, the rate of the rendition that came.
  std::uint64_t ends = 0;           // Viewers who played to an end marker.
  std::uint64_t unprobed = 0;       // Segments that a probe did not time, as its edge was not live.
  std::uint64_t low_latency_starts = 0;  // Viewers who began to play parts.
  std::uint64_t parts = 0;               // Those of `segments` that were only parts.

  // Violations.
  std::uint64_t wrong_segments = 0;      // Promise 1: bytes, channel, rendition or number.
  std::uint64_t lost_segments = 0;       // Promise 2: 404 or 410 for a segment listed in the last 10 minutes.
  std::uint64_t bad_playlists = 0;       // Promise 3: backwards, changed, end marker gone, or unreadable.
  std::uint64_t dark_edges = 0;          // Promise 4: probes that a live edge never gave a segment.
  std::uint64_t stalls = 0;              // Promise 5: an empty buffer, a skipped segment, or no start.
  std::uint64_t low_latency_stalls = 0;  // Those of them whose players had about a second to spare.
  std::uint64_t lost_site_stalls = 0;    // Those of them whose viewers had lost their site by then.
  std::uint64_t strangers = 0;           // Connections to a site that is only for another ISP's viewers.

  // Connections of viewers whose ISP has a site: to that, and to other sites.
  std::uint64_t isp_connections_at_home = 0;
  std::uint64_t isp_connections_away = 0;

  // The audience's own health.
  std::uint64_t local_failures = 0;  // It had no descriptor or port for a connection.
  Histogram lateness;                // How late its timers ran, a value for each that fired.

  Histogram start_up;           // From the request that was admitted to the first whole segment.
  Histogram segment_wait;       // From listed and room in the buffer to the last verified byte.
  Histogram stopped_edge_wait;  // The same for viewers whose edge stopped, who are not in segment_wait.
  Histogram recovery;           // From the loss of a viewer's site to its next segment from a working one.
  Histogram playlist_wait;      // From a reload's request to its reply.
  Histogram
      part_delay;  // From when a part was due at the packager to its last byte, for a player that waited.
  Histogram retry_after;  // What refusals asked for.
  Histogram admitted_at;  // How far into the second each admission came.
  Histogram refused_at;   // Likewise, each refusal.

  // Of viewers with the client library. These three are part of `admissions` and `stalls`.
  std::uint64_t library_admissions = 0;
  std::uint64_t library_stalls = 0;
  std::uint64_t library_stalls_in_a_loss = 0;  // While a site is lost, or just after. Never excused.
  // These are part of `requests`: the players' own after the master, and those that the library added.
  std::uint64_t library_requests = 0;
  std::uint64_t library_retries = 0;
  std::uint64_t library_pings = 0;
  // These are not part of segment_wait, stopped_edge_wait and recovery.
  Histogram library_wait;
  Histogram library_stopped_edge_wait;
  Histogram library_recovery;

  void merge(const Figures& other);
};

// The members of Figures by name.
template <class Value>
using FigureNames = std::vector<std::pair<std::string_view, Value Figures::*>>;
const FigureNames<std::uint64_t>& count_names();
const FigureNames<Histogram>& histogram_names();

struct Violation {
  Duration at{};
  std::string kind;  // The name of its count in Figures, such as "stalls".
  std::string edge;
  std::string detail;
};

// How long one segment took to be listed and fetched: a value for each probe, counted from Label::sent. For
// the time since it was published, take off how long the packager waited for its reply (Histogram::merge).
// A probe that ends the run long overdue adds its wait so far to the next number, published or not.
struct Spread {
  Duration sent{};  // Since the run's start.
  Histogram delay;
  std::string slowest_edge;
};

struct SiteFigures {
  std::uint64_t arrivals = 0;
  std::uint64_t admissions = 0;
  std::uint64_t turned_away = 0;
};

struct Tally {
  static constexpr std::size_t kViolationsKept = 10;  // Of each kind: the earliest.

  std::vector<Figures> seconds;
  std::vector<Violation> violations;  // In order of time.
  std::map<std::string, SiteFigures> sites;
  std::map<std::pair<std::string, std::uint64_t>, Spread> spreads;  // By channel and Label::number.

  // The second that holds `time`, which is added if need be.
  Figures& at(Duration time);
  // Counts a violation, and keeps its story if it is among the earliest.
  void report(std::uint64_t Figures::*kind, Duration time, std::string_view edge, std::string detail);

  void merge(const Tally& other);

  Figures total() const;
  // The seconds that overlap `period`.
  Figures during(const Period& period) const;

  // Why the run is void because the audience itself fell behind; empty if it kept up.
  std::string why_void() const;

  std::string to_json() const;
  static Result<Tally> from_json(std::string_view text);
};

}  // namespace tidewave::audience
