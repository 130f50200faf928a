#include "base/admin_messages.h"
#include "base/text.h"
#include "ops/control/admin_client.h"
#include "ops/setup/init.h"
#include "rehearse/servers.h"

namespace tidewave::rehearse {
namespace {

using config::NodeConfig;

// Short, since an origin is asked just before it is killed, and may be paused.
constexpr Duration kOriginTimeout = 500ms;
constexpr Duration kFleetTimeout = 3s;
// Enough to tell segments apart, at a quarter of the record's size.
constexpr std::size_t kChecksumDigitsKept = 16;

// Adds up the lines of the form "<name> <number>".
template <class Number>
void add_lines(std::string_view text, std::map<std::string, Number>& sums) {
  while (!text.empty()) {
    const std::string_view line = take_until(text, '\n');
    const std::size_t space = line.rfind(' ');
    if (space == std::string_view::npos || line.starts_with('#')) continue;
    sums[std::string(line.substr(0, space))] += parse_number<Number>(line.substr(space + 1)).value_or(0);
  }
}

class TidewaveServers final : public Servers {
 public:
  explicit TidewaveServers(const Run& run) : run_(run) {}

  Result<std::vector<std::string>> prepare(const config::Cluster& cluster,
                                           const NodeConfig& node) const override {
    return config::node_command(cluster, node);
  }

  Result<> all_ready(Nodes nodes) const override {
    const auto replies = get(nodes, "/readyz", kFleetTimeout);
    for (std::size_t index = 0; index < replies.size(); ++index) {
      if (!replies[index])
        return fail("{} is not ready: {}", nodes[index]->name, replies[index].error().message);
    }
    return {};
  }

  Result<OriginState> state(const NodeConfig& origin) const override {
    const NodeConfig* const nodes[] = {&origin};
    auto report = get(nodes, kStatusPath, kOriginTimeout).front().and_then(decode_report);
    if (!report) return fail(report.error());
    NodeStatus::Figures& figures = report->status.figures;
    return OriginState{.leads = figures["leader"] > 0,
                       .whole = report->waiting_for.empty() && figures["copies_missing"] == 0,
                       .fetches = counters(nodes)["tidewave_origin_segment_fetches_total"],
                       .incarnation = report->incarnation};
  }

  Result<FetchCounts> fetch_counts(const NodeConfig& origin) const override {
    const NodeConfig* const nodes[] = {&origin};
    const auto text = ops::AdminClient::open(run_.cluster).and_then([&](const auto& client) {
      return client->order(nodes, {"fetch-counts"}, kOriginTimeout).front();
    });
    if (!text) return fail(text.error());
    FetchCounts by_checksum;
    add_lines(*text, by_checksum);
    FetchCounts counts;
    for (const auto& [checksum, count] : by_checksum)
      counts[checksum.substr(0, kChecksumDigitsKept)] += count;
    return counts;
  }

  std::map<std::string, double> counters(Nodes nodes) const override {
    std::map<std::string, double> sums;
    for (const auto& text : get(nodes, "/metrics", kFleetTimeout)) add_lines(text.value_or(""), sums);
    std::erase_if(sums, [](const auto& sum) { return sum.first.find("_total") == std::string::npos; });
    return sums;
  }

 private:
  ops::AdminClient::Replies get(Nodes nodes, const std::string& path, Duration timeout) const {
    const auto client = ops::AdminClient::open(run_.cluster);
    if (!client) return {nodes.size(), fail(client.error())};
    return (*client)->get(nodes, path, timeout);
  }

  const Run& run_;
};

}  // namespace

std::unique_ptr<Servers> tidewave_servers(const Run& run) {
  return std::make_unique<TidewaveServers>(run);
}

}  // namespace tidewave::rehearse
