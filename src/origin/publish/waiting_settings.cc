#include "origin/publish/waiting_settings.h"

#include <fmt/format.h>

#include <algorithm>

#include "ingest/ledger/keeping.h"

namespace tidewave::origin {

void add_waiting_settings(const ingest::Ledger& ledger, const ingest::Settings& settings,
                          NodeStatus& status) {
  for (const auto& [name, channel] : ledger.state().channels()) {
    const timeline::Event& event = channel->newest();
    if (event.ended) continue;
    const ingest::ChannelSettings& wanted = settings.of(name);
    const timeline::Policy& policy = event.policy;
    const Duration raised =
        ingest::raised_retention(ingest::find_note(ledger.notes().tables().channels, name), event.id);
    const auto target = std::chrono::ceil<std::chrono::seconds>(wanted.target_duration).count();
    // An event whose segments exceed the setting is given a higher target, and so would the next.
    const bool is_too_low =
        target < policy.target_duration && std::ranges::any_of(event.tracks, [&](const auto& track) {
          return !track->blocks.empty() && (track->newest().duration + 500ms) / 1s > target;
        });
    const std::pair<std::string_view, bool> changes[] = {
        {"`live_window`", wanted.live_window != policy.live_window},
        {"`rewind_window`", wanted.rewind_window < policy.rewind_window},
        {"`retention`", wanted.retention < std::max(policy.retention, raised)},
        {"`hold_back`", wanted.hold_back != policy.hold_back},
        {"`low_latency`", wanted.low_latency != (policy.part_target > 0s)},
        {"`part_target`", policy.part_target > 0s && wanted.part_target != policy.part_target},
        {"`target_duration`", target != 0 && !is_too_low && target != policy.target_duration &&
                                  target != event.first_target_duration}};
    std::vector<std::string_view> waiting;
    for (const auto& [setting, has_changed] : changes) {
      if (has_changed) waiting.push_back(setting);
    }
    if (waiting.empty()) continue;
    status.problems.push_back({Problem::Severity::kNotice,
                               fmt::format("{}: {} {}", name, kWaitsForNextEvent, fmt::join(waiting, ", "))});
  }
}

}  // namespace tidewave::origin
