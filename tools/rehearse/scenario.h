// A rehearsal's script: the fleet, the stream, the audience, and what happens when. docs/rehearsal.md
// describes the file that it is read from. Times are counted from the start of the run.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "audience/plan.h"
#include "audience/rude_clients.h"
#include "base/result.h"
#include "config/cluster.h"
#include "path/link.h"

namespace tidewave::rehearse {

using audience::Period;

// Which nodes a step hits. step_nodes.h finds them.
struct Target {
  enum class Kind : std::uint8_t {
    kNone,
    kNamed,
    kBusiest,
    kLeader,
    kFollower,
    kSite,
    kSame,
    kRelay,
    kBusiestSite,
    kRegion,
    kRest
  };

  Kind kind = Kind::kNone;
  config::Role role = config::Role::kEdge;  // For kBusiest.
  double share = 0;                         // For kBusiest: of the role's nodes, and at least one.
  std::string name;  // Of a node, a site or a region. Empty: the last site, or the busiest region.
};

// In runs: done to nodes, to links, by the operator, by the audience, and by others.
enum class Action : std::uint8_t {
  kKill,
  kFlap,
  kPause,
  kStutter,
  kLimitCpu,
  kSpin,
  kRude,
  kFillDisk,
  kSlowSyncs,
  kFlipBytes,
  kShiftClock,
  kForgetShields,
  kCap,

  kDrop,
  kDelay,
  kTrickle,

  kCommand,
  kEditConfig,

  kCrowd,
  kRestartPlayers,
  kStorm,
  kRewind,

  kPauseStream,
  kNote,
};

enum class DiskState : std::uint8_t { kKept, kEmpty, kOld, kFlipped };
// As seen by the nodes that a step is on.
enum class Direction : std::uint8_t { kBoth, kIn, kOut };

struct Step {
  Action action = Action::kNote;
  Period period;
  std::string text;  // For people.
  Target on;
  // The stream may stop during the step and just after it, though it must still give no wrong answer.
  // It lets a scenario try more faults than the promises cover, and has no gain to measure. Off, as it
  // excuses missed deadlines. Set it only for such a step. See journal/rehearsal.md.
  bool beyond_promises = false;
  // It restarts an origin while another is set aside, which has a guard of its own.
  bool restarts_second_origin = false;

  // Each action reads those of the following that it needs.
  Target with;  // The other end of the links. kNone: every node.
  Direction direction = Direction::kBoth;
  DiskState disk = DiskState::kKept;
  Duration amount{};
  double share = 0;
  double small_share = 0;     // Of a cap, in the small form. Zero: the same.
  bool share_of_use = false;  // Of the processor time that a node was using, and not of a core.
  double bits_per_second = 0;
  std::uint64_t viewers = 0;
  audience::Rudeness rudeness = audience::Rudeness::kDownload;
  std::size_t count = 0;  // For each node.
  std::vector<std::string> arguments;
  int exit_code = 0;
  std::string ends_channel;
  bool drops_viewers = false;  // Of that channel.
  std::string appended;

  bool is_on_links() const { return action >= Action::kDrop && action <= Action::kTrickle; }
  // Whether the machines of the nodes carry it out.
  bool is_staged() const { return action <= Action::kEditConfig; }
  // Whether it needs all nodes on one machine.
  bool is_local() const { return is_staged() && action >= Action::kCap; }
};

struct Scenario {
  std::string name;
  std::string title;
  Duration length = 60s;
  // Lets a scenario go past the fleet's capacity, and has no gain to measure. Off, as a missed guard then
  // fails no run. Set it only where capacity is short on purpose. See journal/scenario-results.md.
  bool overload = false;  // Capacity is short on purpose, so the viewers' guards are only reported.
  std::uint64_t seed = 1;
  // The stream goes on for this long after the end. Then all nodes die at once, the origins too.
  std::optional<Duration> power_cut_after;

  int shields = 4;
  int edges = 8;
  int sites = 1;
  int isps = 0;  // So many of the first sites are exclusive, each to an ISP of its own.
  int regions = 1;
  Duration region_round_trip = 70ms;  // Between nodes of different regions.
  int routers = 0;                    // With any, viewers ask them first.
  // Makes the viewers use HTTPS, as real ones do. Off, as it takes over three times the processor for each
  // full-size viewer on loopback. Set it to size a fleet. See journal/tls-records.md.
  bool tls = false;
  int edge_descriptors = 0;           // 0: as many as the machine allows.
  std::string small_set_aside_after;  // That setting in its small form, where faults are shorter.
  std::map<config::Role, config::Values> settings;
  config::Values channel_settings;
  config::Values match_settings;  // For that channel alone.

  int side_channels = 0;
  int small_side_channels = 2;  // The most in its small form.
  bool send_to_all = false;     // The packager sends the stream to all three origins.
  double side_share = 0.1;      // Of the viewers, over all side channels.
  std::size_t side_sites = 3;   // At which each side channel is watched.
  double byte_scale = 0.01;

  std::vector<audience::CurvePoint> curve;
  audience::Habits habits;
  std::uint64_t small_viewers = 0;  // At the peak of its small form, if the usual few would show nothing.
  double busiest_edge = 1;          // Its viewers, as a multiple of the mean.
  double across_machines = 0.05;
  // Both are for many virtual machines, where they save the audience a fifth of its processor time and keep
  // viewers' traffic off the network. They are off because `batch` adds itself to every wait, and `handover`
  // needs a port and hides the network between the machines. See journal/audience-on-many-machines.md.
  Duration batch{};
  bool handover = false;
  double resumers = 0;
  double quitters = 0;
  double low_latency = 0;  // Of the match's viewers. With any, the match is chunked CMAF.
  double library = 0;      // Of the viewers with no habit: they follow the client library's rules.
  std::string arrive_at;   // An edge or a site, at which the whole audience asks first.

  // Bounds on the report's figures, by name.
  std::map<std::string, double> at_least;
  std::map<std::string, double> at_most;

  std::optional<path::LinkMix> path;  // Between the edges and the viewers. Otherwise loopback.

  std::vector<Step> steps;  // In order of their beginnings.

  // The match first.
  std::vector<std::string> channels() const;
  std::uint64_t peak_viewers() const;
  // While all nodes are down. The packager goes on trying for a segment's length of it.
  std::optional<Period> power_cut() const;
};

// The `max_viewers` among an edge's settings, if it is there.
std::optional<std::int64_t> capacity_in(const config::Values& settings);

// Reads a file, or else the built-in scenario of that name. An error names the file, the line and the cure.
Result<Scenario> load_scenario(const std::string& name);
// `file` is named in errors, and `based_on` is looked for beside it.
Result<Scenario> parse_scenario(std::string_view text, const std::filesystem::path& file);
std::vector<std::string> built_in_scenarios();

// What to change in a scenario. Zero leaves a value as it is.
struct Size {
  bool small = false;  // A few nodes and a few hundred viewers for at most 40 s, where the rest is zero.
  int shields = 0;
  int edges = 0;
  std::uint64_t viewers = 0;  // At the curve's peak.
};

// Capacities, crowds and links keep their proportion to the audience.
Scenario resized(Scenario scenario, Size size);
// What a machine can play with room to spare.
Size size_for_cores(unsigned cores);

}  // namespace tidewave::rehearse
