#include "ingest/resolve/runs.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/paths.h"

namespace tidewave::ingest::resolve {
namespace {

void erase_run(ChannelDraft& channel, RunId id) {
  if (channel.run(id)->is_admitted()) sequencer::forget_run(channel.sequencer_state(), id);
  for (const auto& [key, feed] : channel.all<UploadedPlaylist>(feed_key(id, "")))
    channel.erase<UploadedPlaylist>(key);
  channel.erase<Run>(run_key(id));
}

bool came_before(const NameNote& name, UploadTime time) {
  return std::ranges::any_of(name.files, [&](const File& file) { return file.times.done < time; });
}

// Whether a file or a master came under the label before that time.
bool was_used_before(const ChannelDraft& channel, const Label& label, UploadTime time) {
  const auto* note = channel.find<LabelNote>(text_of(label));
  return (note != nullptr && note->first_master < time) ||
         std::ranges::any_of(channel.all<NameNote>(name_key(label, "")),
                             [&](const auto& each) { return came_before(*each.second, time); });
}

// For the first playlist of a run: whether its process may be older than an operator's end.
bool predates_end(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist, Duration age) {
  const UploadTime ended = channel.note.operator_ended;
  if (ended == kLongAgo) return false;
  if (run.made - age + kSlack < ended) return true;
  const auto* label = channel.find<LabelNote>(text_of(run.label));
  const bool was_active = label != nullptr && label->active_before_end;
  // An upload from before the end may also reach the log after it.
  if (run.label.start && (was_active || was_used_before(channel, run.label, ended - kSlack))) return true;
  const auto was_logged_before = [&](const File& file) {
    return was_active && file.came <= label->active_before_end;
  };
  Sequence tag = playlist.next() - 1;
  while (tag > playlist.first && !playlist.at(tag).discontinuity) --tag;
  // At a fixed URL no name recurs, so a file that nobody has listed is this start's own.
  for (const std::string& path : {playlist.at(tag).path, playlist.at(tag).init_path}) {
    const NameNote& name = channel.name(run.label, path);
    if (name.uses.empty() &&
        (std::ranges::any_of(name.files, was_logged_before) || came_before(name, ended - kSlack)))
      return true;
  }
  const Duration since = run.made + playlist.longest_segment() * 3 / 2 - ended;
  if (playlist.duration_from(tag) > since) return true;
  // A packager that has been cut off has never sent the older segments that it lists. Its numbers show how
  // old it may be, if it counts from 0 or 1. A discontinuity may be a restart of a source that is known.
  bool is_known = false;
  bool has_restarted = false;
  for (const auto& [key, other] : channel.all<Run>()) {
    if (other->id == run.id || other->label.source != run.label.source) continue;
    is_known = true;
    const auto* walked = channel.find<sequencer::Run>(key);
    has_restarted |= walked != nullptr && walked->bar != sequencer::Run::Bar::kOffAir;
  }
  const Sequence from = is_known ? tag : playlist.first;
  const auto came_since = [&](const File& file) { return file.times.done > ended; };
  if (has_restarted || (channel.event() != nullptr && run.made > ended + kChannelMemory) ||
      playlist.next() - from < kShortestWindow || playlist.at(from).gap ||
      std::ranges::any_of(channel.name(run.label, playlist.at(from).path).files, came_since))
    return false;
  const Duration window = playlist.duration_from(playlist.first);
  const Duration usual = std::max<Duration>(window / std::ssize(playlist.segments), 1ms);
  return window > since || playlist.first - 1 > (since - window) / usual;
}

// A source's newest run may only be cut off. It must then find its init segment, or an operator's end.
bool may_return(const NoteList<Run>& runs, const Run& run) {
  return run.is_admitted() && std::ranges::none_of(runs, [&](const auto& each) {
           const Run& other = *each.second;
           return other.source == run.source && other.is_admitted() && other.has_segments &&
                  other.id > run.id && other.label.start >= run.label.start;
         });
}

}  // namespace

std::vector<const Run*> runs_of(const ChannelDraft& channel, const Label& label) {
  std::vector<const Run*> runs;
  for (const auto& [key, run] : channel.all<Run>()) {
    if (run->label == label && run->is_admitted()) runs.push_back(run);
  }
  return runs;
}

Run& begin_run(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist,
               RunId continues) {
  const RunId id = ++channel.note.last_run;
  Run& run =
      channel.edit<Run>(run_key(id)) = {.id = id,
                                        .label = arrival.label,
                                        .source = arrival.label.source,
                                        .began = arrival.times.sent - playlist.duration_from(playlist.first),
                                        .made = arrival.times.sent,
                                        .heard = channel.now()};
  // An operator's end must hold against a process whose dates merely skip.
  const auto* before = channel.find<sequencer::Run>(run_key(continues));
  channel.sequencer().begin_run(
      {.id = id,
       .label = run.label,
       .source = run.source,
       .continues = before != nullptr && before->bar == sequencer::Run::Bar::kOffAir ? continues : 0,
       .predates_end = predates_end(channel, run, playlist, arrival.age),
       .is_one_process = arrival.is_unique});
  return run;
}

void close_run(ChannelDraft& channel, RunId id, std::string cause) {
  if (channel.run(id)->is_closed()) return;
  channel.edit<Run>(run_key(id)).closed_by = std::move(cause);
  // Wakes the sequencer, which waits for the run no longer.
  channel.sequencer_state();
}

void forget_stale(ChannelDraft& channel) {
  const NoteList<Run> runs = channel.all<Run>();
  std::vector<RunId> spare;
  for (const auto& [key, run] : runs) {
    const bool is_newest = may_return(runs, *run);
    // A crash loop leaves many, of which the oldest matter least.
    const bool is_crowded = runs.size() - spare.size() > (is_newest ? kMostRuns * 3 / 4 : kMostRuns / 4);
    const Duration usual = is_newest ? kLongestPause : kFileMemory;
    if (run->fed + (is_crowded ? 2 * kReplyBy : usual) < channel.now() &&
        !(run->is_admitted() && sequencer::is_in_use(channel.sequencer_state(), run->id)))
      spare.push_back(run->id);
  }
  for (const RunId id : spare) erase_run(channel, id);
  forget_labels(channel);
}

void forget_labels(ChannelDraft& channel) {
  for (const auto& [key, label] : channel.all<LabelNote>()) {
    StreamClock last = label->active;
    for (const auto& [track, refused] : label->refused) last = std::max(last, refused.came);
    if (last + kFileMemory < channel.now()) channel.erase<LabelNote>(key);
  }
}

}  // namespace tidewave::ingest::resolve
