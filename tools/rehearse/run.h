// What all parts of one rehearsal have in common. They share nothing else, so they can run on any machines.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/cluster.h"
#include "rehearse/packager.h"
#include "rehearse/scenario.h"

namespace tidewave::rehearse {

// What the nodes run.
enum class Software : std::uint8_t { kTidewave, kNginx, kVarnish };
inline constexpr const char* kSoftwareNames[] = {"tidewave", "nginx", "varnish"};

// The parts disagree by less than this about when a fault begins.
inline constexpr Duration kClockSlack = 250ms;

struct Run {
  Scenario scenario;
  config::Cluster cluster;
  Software software = Software::kTidewave;
  WallTime start{};               // By the packager's clock.
  std::optional<Address> clock;   // Where to ask for it. Without one, all machines' clocks must agree.
  Duration clock_offset{};        // That clock less this machine's.
  std::filesystem::path results;  // The folder in which each part leaves its record.

  Programme programme() const;
  // In the order of their first nodes.
  std::vector<std::string> hosts() const;

  // The viewers that a node is configured for. Zero if it is not an edge, or goes by its pressure alone.
  std::int64_t capacity(const config::NodeConfig& node) const;

  // The places that the match's `reserve` holds, by that capacity.
  double reserved_places() const;
  // What a master playlist's URL needs after its "?": an access token if the channel is paid, and else
  // nothing.
  std::string entry_query(const std::string& channel) const;

  // Since the start.
  Duration now() const;
  // False if the run was abandoned first.
  bool sleep_until(Duration time) const;
};

WallTime wall_time();

// Tells every part in this process to end early. Safe in a signal handler.
void abandon_run();
bool run_abandoned();
// What a part returns when it ends for that reason.
tl::unexpected<Error> interrupted();

// A step's argument or text, with "{node}", "{site}" and "{port}" replaced.
std::string filled_in(std::string text, const config::NodeConfig& node);

}  // namespace tidewave::rehearse
