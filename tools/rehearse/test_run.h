// A run for tests, on a cluster that exists only as a value.
#pragma once

#include "rehearse/run.h"

namespace tidewave::rehearse {

// The nodes are dealt out over `hosts` machines.
inline Run test_run(const Scenario& scenario, int hosts = 1) {
  Run run{.scenario = scenario};
  const auto add = [&](config::Role role, int count) {
    run.cluster.settings[role] = run.scenario.settings[role];
    for (int index = 0; index < count; ++index) {
      const bool edge = role == config::Role::kEdge;
      run.cluster.nodes.push_back(
          {.name = fmt::format("{}-{}", to_string(role), index),
           .role = role,
           .host = fmt::format("host-{}", index * hosts / count),
           .site = edge ? fmt::format("site-{}", index * scenario.sites / count) : ""});
      if (scenario.regions == 1) continue;
      config::NodeConfig& node = run.cluster.nodes.back();
      const int nth = edge ? index * scenario.sites / count : index;
      (edge ? run.cluster.sites[node.site].region : node.region) =
          fmt::format("region-{}", nth % scenario.regions);
    }
  };
  add(config::Role::kOrigin, 3);
  add(config::Role::kShield, scenario.shields);
  add(config::Role::kEdge, scenario.edges);
  add(config::Role::kRouter, scenario.routers);
  return run;
}

// `steps` is the text of any [[step]] tables.
inline Scenario test_scenario(std::string_view steps = {}) {
  return parse_scenario(fmt::format("based_on = \"base/tenfold\"\n{}", steps), "test.toml").value();
}

}  // namespace tidewave::rehearse
