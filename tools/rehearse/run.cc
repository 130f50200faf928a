#include "rehearse/run.h"

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <thread>

#include "config/files.h"
#include "config/secrets.h"
#include "config/settings.h"
#include "edge/auth/access_token.h"
#include "overload/tuning.h"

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

double Run::reserved_places() const {
  double places = 0;
  for (const config::NodeConfig& node : cluster.nodes)
    places += overload::kAdmissionShare * static_cast<double>(capacity(node));
  const auto match = config::settings_of_channel<edge::ChannelSettings>(cluster, scenario.channels().front());
  return places * match.reserve_percent() / 100;
}

// Without the key, the edges' 403 tells what is missing.
std::string Run::entry_query(const std::string& channel) const {
  const auto settings = config::settings_of_channel<edge::ChannelSettings>(cluster, channel);
  if (!settings.require_entry) return "";
  const auto key =
      config::read_secret(cluster, config::secret::kEntryKeys).and_then([&](const std::string& line) {
        if (!edge::JwsKey::is_public_line(line)) return Result<edge::JwsKey>(edge::JwsKey::shared(line));
        return config::read_file(config::secret_path(cluster, config::secret::kEntryPrivateKey))
            .and_then(edge::JwsKey::read_private);
      });
  if (!key) return "";
  return "entry=" +
         edge::make_access_token(*key, {channel, start + scenario.length + 1h, settings.entry_audience});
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
