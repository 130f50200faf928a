// The part of a rehearsal that plays one machine's share of the audience.
#pragma once

#include <filesystem>
#include <string>

#include "audience/run.h"
#include "rehearse/step_nodes.h"

namespace tidewave::rehearse {

// The viewers of `host`'s edges, but for Scenario::across_machines of them, whom the machine before it plays.
audience::Plan audience_plan(const Run& run, const std::vector<StepNodes>& nodes_by_step,
                             const std::string& host);

// Starts as many processes as that plan needs, prints their progress, and saves their merged record.
Result<> play_audience(const Run& run, const std::string& host);

// One of those processes. It reports each second on standard output, and leaves its tally beside the plan.
Result<> play_viewers(const std::filesystem::path& plan_file, audience::Part part);

// From which that ISP's viewers call, counted from 1.
inline std::string network_of_isp(int isp) {
  return audience::address_prefix(isp) + ".0.0/16";
}

}  // namespace tidewave::rehearse
