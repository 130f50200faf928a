// Who watches what, where and when. Times are counted from `Plan::start`.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fleet.h"
#include "base/time.h"

namespace tidewave::audience {

struct Rung {
  std::uint64_t bits_per_second = 0;  // As BANDWIDTH in the master playlist: never scaled.
  double share = 0;                   // Of the viewers.
};

inline std::vector<Rung> standard_ladder() {
  return {{400'000, 0.05},   {800'000, 0.10},   {1'600'000, 0.15},
          {3'000'000, 0.25}, {5'000'000, 0.30}, {8'000'000, 0.15}};
}

struct Period {
  Duration from{};
  Duration until{};

  bool holds(Duration time) const { return from <= time && time < until; }
  bool overlaps(const Period& other) const { return from <= other.until && other.from <= until; }
};

// The site of the routers among `Plan::edges`. If there are any, every viewer asks one of them first.
inline constexpr std::string_view kRouters = "(routers)";

struct Edge {
  std::string name;
  Address address;
  std::string site;    // Viewers fail over and hop within a site.
  double weight = 1;   // Its share of the arrivals. With 0 it gets only viewers who fail over or hop.
  bool probed = true;  // A probe holds one session on the first channel, and one on a side channel if any.
  // When it is stopped or cut off, until it is ready again. It is not probed then, and its viewers' waits are
  // counted apart. So are the waits of viewers whose connection an edge refuses or has closed.
  std::vector<Period> outages;
  int isp = 0;  // Its site is only for this ISP, to which its share of the arrivals belongs. Zero: for all.
  // The audience of the edge's machine, if that is another one, and plays the newcomers who are sent there.
  std::optional<Address> audience;
};

// The first two bytes of that ISP's addresses, all on loopback. Zero stands for everybody else.
inline std::string address_prefix(int isp) {
  return "127." + std::to_string(1 + isp);
}

// A time during which whole sites are stopped or cut off, while others work.
struct SiteLoss {
  std::set<std::string> sites;
  Period period;
};

struct Channel {
  std::string name;
  double weight = 1;                 // Its share of the arrivals at the sites that carry it.
  std::vector<std::string> sites;    // All if empty.
  std::string master_path;           // /live/<name>/master.m3u8 if empty.
  Duration until = Duration::max();  // Its viewers and probes leave then, and no more come.
};

// Shares of a crowd. The rest are plain reference players.
struct Habits {
  double hoppers = 0;       // Reload on another edge every 250 ms.
  double rewinders = 0;     // Fetch an old segment after each live one.
  double stormers = 0;      // Send three copies of a failed request at once.
  double slow_readers = 0;  // Read segments at 80 kbit/s, scaled. Exempt from stalls and the guards.
  double idlers = 0;        // Connect and send nothing. Not counted as viewers.
};

struct CurvePoint {
  Duration at{};
  std::uint64_t viewers = 0;
};

struct Crowd {
  // Straight lines between points in order of time, with nobody before the first. Where the curve falls, the
  // latest to come leave. A refused viewer keeps its place on the curve, and unless it is a quitter tries
  // again as Retry-After says.
  std::vector<CurvePoint> curve;
  Habits habits;
  std::vector<std::string> sites;  // All if empty.
};

// Something that a share of all viewers does for a time.
struct Surge {
  enum class Kind : std::uint8_t {
    kRestart,  // At the period's beginning they drop session and connection, and start at the master again.
    kStorm,    // They send every request three times.
    kRewind,   // They act as rewinders.
  };
  Kind kind = Kind::kRestart;
  Period period;
  double share = 1;
};

struct Plan {
  WallTime start{};         // The same for every process. Each channel should list three segments by then.
  Duration clock_offset{};  // The clock of `start` and of the segments' labels, less this machine's.
  Duration length{};
  std::uint64_t seed = 1;
  double byte_scale = 0.01;
  std::vector<Rung> ladder = standard_ladder();  // Lowest first.
  std::vector<Edge> edges;
  std::vector<SiteLoss> site_losses;
  Duration time_to_backup{};      // Stands in for the distance to a backup site.
  std::vector<Channel> channels;  // The first is the match.
  std::vector<Crowd> crowds;
  std::vector<Surge> surges;
  std::string tls_authority;  // A PEM file to trust. With one, every edge's address speaks HTTPS.
  // True for a Tidewave tree, where a segment's URL holds a piece of its SHA-256 and a playlist may list
  // another rendition's segment. Otherwise a segment must be of the rendition that lists it.
  bool urls_hold_checksums = true;
  // Whether an edge with no outage may be stopped all the same, as by an upgrade. If not, one that refuses a
  // probe's connection is late and not excused.
  bool edges_may_stop = false;
  // The share of viewers who, once admitted, resume TLS on a new connection, as browsers do.
  double resumers = 0;
  // The share of viewers who never ask again after a 503 for the master playlist, like every stock player.
  double quitters = 0;
  // The share of the match's viewers who ask for low latency. Rewinders and slow readers never do.
  double low_latency = 0;
  // The share of viewers with no habit who follow the client library's rules. They are never quitters.
  double library = 0;
  // How long the viewers' loop sleeps whenever it has nothing left to do, instead of waking for each reply
  // and timer. Every wait that it measures is overstated by up to this much.
  Duration batch{};
  // Where it takes newcomers from other machines' audiences. Each of those addresses is the first of
  // `handover_ports`, which are dealt to that machine's processes, so no sender needs to know their number.
  std::optional<Address> handover_address;
  std::size_t handover_ports = 1;
};

}  // namespace tidewave::audience
