#include "ingest/ledger/turn.h"

#include <fmt/format.h>

#include "ingest/limits.h"
#include "ingest/resolve/resolve.h"

namespace tidewave::ingest {
namespace {

using Kind = IngestResult::Kind;

// Forgets the segments that have been listed for `age` and have not come, with their tags.
void drop_missing(ChannelDraft& channel, Duration age) {
  for (auto& [run, feeds] : channel.sequencer_state().feeds) {
    for (auto& [path, feed] : feeds) {
      std::erase_if(feed.pending, [&](const auto& each) {
        return !each.second.is_whole() && each.second.since + age <= channel.now();
      });
      if (feed.fed + age <= channel.now() && !std::exchange(feed.carried, {}).empty())
        feed.date_ranges.clear();
    }
  }
}

// For notes that are heavier than any upload may make them. An earlier release had no limit.
void shed(Draft& draft, const std::string& name, std::size_t weight) {
  ChannelDraft channel(draft, name);
  drop_missing(channel, 0s);
  resolve::drop_waiting(channel);
  if (weight + channel.stage().growth > kHeaviestNotesForFiles || !channel.commit())
    start_afresh(draft, name);
}

void restart_counts(ChannelDraft& channel) {
  ChannelNote& note = channel.note;
  if (channel.now() >= note.counting_since + kFileMemory) {
    note.counting_since = channel.now();
    note.uploads_counted = 0;
    note.weight_counted = 0;
  }
}

std::optional<IngestResult> excess(const ChannelDraft::Effect& effect, std::size_t weight,
                                   std::size_t heaviest) {
  if (effect.weight <= kHeaviestDecision && (effect.growth <= 0 || weight + effect.growth <= heaviest))
    return std::nullopt;
  return IngestResult{
      Kind::kOverLimit,
      fmt::format("a channel may have {} MiB of masters, and of tags and names that wait to be published",
                  kHeaviestNotes >> 20)};
}

}  // namespace

IngestResult take_turn(Draft& draft, const std::string& name, std::optional<std::size_t> heaviest,
                       const std::function<IngestResult(ChannelDraft&)>& act) {
  Budget& budget = draft.budget;
  const auto later = [] {
    return IngestResult{Kind::kUndecided, "the origins are busy with earlier uploads"};
  };
  if (heaviest && budget.has_had_its_share(name)) return later();
  std::size_t weight = draft.weight_of_notes(name);
  if (heaviest && !budget.has_room_for(work_of_bytes(weight))) return later();
  if (weight > kHeaviestNotesForFiles) {
    shed(draft, name, weight);
    budget.spend(name, work_of_bytes(std::exchange(weight, draft.weight_of_notes(name))));
  }

  ChannelDraft channel(draft, name);
  IngestResult verdict;
  try {
    restart_counts(channel);
    if (weight > kHeaviestNotes / 2) drop_missing(channel, 2 * kMostLag);
    verdict = act(channel);
  } catch (const std::exception& error) {
    budget.spend(name, channel.work() + work_of_bytes(weight));
    return {Kind::kFailed,
            fmt::format("the origins cannot go on with this channel ({}): take it down, and allow it again",
                        error.what())};
  }
  if (verdict.kind == Kind::kOverLimit) {
    budget.spend(name, channel.work() + work_of_bytes(weight));
    return verdict;
  }
  const ChannelDraft::Effect effect = channel.stage();
  budget.spend(name, channel.work() + work_of_bytes(std::max(weight, effect.weight)));
  if (auto refusal = heaviest ? excess(effect, weight, *heaviest) : std::nullopt) return std::move(*refusal);
  const Result<> committed = channel.commit();
  return committed ? verdict : IngestResult{Kind::kFailed, committed.error().message};
}

void start_afresh(Draft& draft, const std::string& name) {
  ChannelDraft channel(draft, name);
  if (channel.event() != nullptr) {
    channel.emit(timeline::EndEvent{});
    channel.notify(Notice::Kind::kEnded, "as the origins could not go on with it");
  }
  channel.clear();
  channel.note.due = next_sweep(channel.now());
  channel.commit();
}

}  // namespace tidewave::ingest
