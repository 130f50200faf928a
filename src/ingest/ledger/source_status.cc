#include "ingest/ledger/source_status.h"

#include "ingest/ledger/draft.h"
#include "ingest/limits.h"
#include "ingest/paths.h"

namespace tidewave::ingest {

SourceStatus source_status(const Ledger& ledger, const std::string& name) {
  Draft draft{ledger.notes(), ledger.state().clock(), ledger.state(), ledger.clocks()};
  ChannelDraft channel(draft, name);
  if (channel.event() == nullptr) return {};
  const sequencer::State& state = channel.sequencer_state();
  SourceStatus status{sequencer::source_states(state, channel.now()), sequencer::end_markers(state)};
  if (const auto air = state.runs.find(state.program.air); air != state.runs.end()) {
    status.operator_ends = air->second.rules.operator_ends;
    status.all_sources_end = air->second.rules.all_sources_end;
  }
  return status;
}

std::vector<Problem> unclaimed_uploads(const Ledger& ledger) {
  const StreamClock now = ledger.state().clock();
  std::vector<Problem> problems;
  for (const auto& [key, label] : ledger.notes().tables().labels) {
    if (label.unclaimed == 0 || now < label.unclaimed_since + kMostLag || now > label.active + kFileMemory)
      continue;
    const std::string channel = key.substr(0, key.find('/'));
    const std::string text = key.substr(channel.size() + 1);
    const auto has_run = [&](const auto& each) {
      return each.second.has_segments && text_of(each.second.label) == text;
    };
    // An encoder that dies may leave its last files.
    if (label.active < label.unclaimed_since + kMostLag &&
        std::ranges::any_of(of_channel(ledger.notes().tables().runs, channel), has_run))
      continue;
    problems.push_back(
        {now < label.active + kMostLag ? Problem::Severity::kWarning : Problem::Severity::kNotice,
         fmt::format("{}{}: no playlist lists its last uploads ({}, from {} on), so viewers do not "
                     "get them: send HLS media playlists too (ffmpeg -f dash: -hls_playlist 1)",
                     channel, text, label.unclaimed, label.unclaimed_path)});
  }
  return problems;
}

std::uint64_t highest_run_number(const Ledger& ledger, const std::string& channel, std::string_view source) {
  std::uint64_t highest = 0;
  for (const auto& [key, run] : of_channel(ledger.notes().tables().sequencer_runs, channel)) {
    if (run.start.label.source == source) highest = std::max(highest, run.start.label.start.value_or(0));
  }
  return highest;
}

}  // namespace tidewave::ingest
