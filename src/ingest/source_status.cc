#include "ingest/source_status.h"

#include "ingest/limits.h"
#include "ingest/paths.h"
#include "ingest/sources.h"

namespace tidewave::ingest {

SourceStatus source_status(const Ledger& ledger, const std::string& name) {
  using State = SourceStatus::State;
  Draft draft{ledger.notes(), ledger.state().clock(), ledger.state(), ledger.clocks()};
  const ChannelDraft channel(draft, name);
  SourceStatus status;
  if (channel.event() == nullptr) return status;
  for (const auto& [id, run] : channel.runs) {
    // One segment that is a little late does not make a backup silent.
    const bool is_alive = alive_until(channel, run) + kPatience >= channel.now();
    const bool is_gone =
        run.barred || run.label.source.empty() || run.active + kChannelMemory < channel.now();
    if (!run.heard || (id != channel.note.air && !is_alive && is_gone)) continue;
    State& state = status.sources[display_name(run.source)];
    state = std::max(state, id == channel.note.air ? State::kOnAir
                            : is_alive             ? State::kStandingBy
                                                   : State::kSilent);
  }
  const std::optional<std::string>& source = channel.note.reuses_names;
  const auto is_unnamed = [&](const auto& each) {
    const Run& run = each.second;
    return !run.is_named() && run.label.source == source && run.active + kMostLag > channel.now();
  };
  if (std::ranges::any_of(channel.runs, is_unnamed)) status.better_url = named_url(name, source.value_or(""));
  return status;
}

}  // namespace tidewave::ingest
