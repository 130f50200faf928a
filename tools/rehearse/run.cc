#include "rehearse/run.h"

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <thread>

namespace tidewave::rehearse {
namespace {

constexpr double kMaxSideByteScale = 0.01;
constexpr Duration kLongestSleep = 100ms;

std::atomic<bool> abandoned = false;

}  // namespace

Programme Run::programme() const {
  return {.start = start,
          .channels = scenario.channels(),
          .byte_scale = scenario.byte_scale,
          .side_byte_scale = std::min(scenario.byte_scale, kMaxSideByteScale),
          .low_latency = scenario.low_latency > 0};
}

std::vector<std::string> Run::hosts() const {
  std::vector<std::string> hosts;
  for (const config::NodeConfig& node : cluster.nodes) {
    if (std::ranges::find(hosts, node.host) == hosts.end()) hosts.push_back(node.host);
  }
  return hosts;
}

std::int64_t Run::capacity(const config::NodeConfig& node) const {
  const auto of_role = cluster.settings.find(node.role);
  const std::int64_t shared =
      of_role == cluster.settings.end() ? 0 : capacity_in(of_role->second).value_or(0);
  return capacity_in(node.settings).value_or(shared);
}

Duration Run::now() const {
  return wall_time() + clock_offset - start;
}

bool Run::sleep_until(Duration time) const {
  while (!abandoned && now() < time) std::this_thread::sleep_for(std::min(time - now(), kLongestSleep));
  return !abandoned;
}

WallTime wall_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

void abandon_run() {
  abandoned = true;
}

bool run_abandoned() {
  return abandoned;
}

tl::unexpected<Error> interrupted() {
  return fail("interrupted");
}

std::string filled_in(std::string text, const config::NodeConfig& node) {
  boost::replace_all(text, "{node}", node.name);
  boost::replace_all(text, "{site}", node.site);
  boost::replace_all(text, "{port}", std::to_string(node.port));
  return text;
}

}  // namespace tidewave::rehearse
