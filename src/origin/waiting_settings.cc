#include "origin/waiting_settings.h"

#include <fmt/format.h>

namespace tidewave::origin {

void add_waiting_settings(const timeline::State& state, const ingest::Settings& settings,
                          NodeStatus& status) {
  for (const auto& [name, channel] : state.channels()) {
    const timeline::Event& event = channel->newest();
    if (event.ended) continue;
    const ingest::ChannelSettings& wanted = settings.of(name);
    const timeline::Policy& policy = event.policy;
    const auto target = std::chrono::ceil<std::chrono::seconds>(wanted.target_duration).count();
    const std::pair<std::string_view, bool> changes[] = {
        {"`format`", wanted.format != policy.format},
        {"`live_window`", wanted.live_window != policy.live_window},
        {"`rewind_window`", wanted.rewind_window != policy.rewind_window},
        {"`retention`", wanted.retention != policy.retention},
        {"`hold_back`", wanted.hold_back != policy.hold_back},
        {"`target_duration`",
         target != 0 && target != policy.target_duration && target != event.first_target_duration},
        {"`delta` (once its earlier events have expired)", wanted.delta != policy.delta}};
    std::vector<std::string_view> waiting;
    for (const auto& [setting, has_changed] : changes) {
      if (has_changed) waiting.push_back(setting);
    }
    if (waiting.empty()) continue;
    // Segments are then deleted sooner than the file says.
    const auto severity =
        wanted.retention > policy.retention ? Problem::Severity::kWarning : Problem::Severity::kNotice;
    status.problems.push_back(
        {severity, fmt::format("{}: {} {}", name, kWaitsForNextEvent, fmt::join(waiting, ", "))});
  }
}

}  // namespace tidewave::origin
