#include "ingest/runs.h"

#include <algorithm>
#include <ranges>

#include "ingest/limits.h"

namespace tidewave::ingest {
namespace {

// How far a rendition's first playlist may be ahead of the others, and still be taken to count as they do.
constexpr Sequence kMostLead = 64;
// How many restarts a track may be behind.
constexpr std::size_t kMostRuns = 16;

Duration time_into(const Run& run, const Sighting& sighting) {
  return std::clamp(sighting.sequence - run.first, -kMostLead, kMostLead) * sighting.segment().duration;
}

// By how much the segment's date is later than the run's for it. None: they cannot be compared.
std::optional<Duration> date_shift(const Run& run, const Sighting& sighting) {
  const auto& date = sighting.segment().date;
  if (!date || !run.date) return std::nullopt;
  return std::chrono::duration_cast<Duration>(*date - *run.date) - time_into(run, sighting);
}

// The runs since the track's own that have a number for the segment, oldest first.
std::vector<Run> candidates(const ChannelDraft& channel, const TrackNote& track, const Sighting& sighting) {
  std::vector<Run> runs = channel.note.earlier_runs;
  std::erase_if(runs, [&](const Run& run) {
    const Sequence number = sighting.sequence + run.offset;
    return number >= static_cast<Sequence>(run.end) ||
           number + kLastYoung < static_cast<Sequence>(run.base) || channel.now() >= run.began + 2 * kMostLag;
  });
  if (const auto newest = newest_run(channel); newest && follows_run(channel, sighting.listing))
    runs.push_back(*newest);
  std::erase_if(runs, [&](const Run& run) {
    const Sequence number = std::max(sighting.sequence + run.offset, static_cast<Sequence>(run.base));
    return (track.number && run.id <= track.run) ||
           (track.id && number < static_cast<Sequence>(track.reached));
  });
  return runs;
}

// The run that the segment's date points to, or else the time at which it came.
std::optional<Run> evident_run(const std::vector<Run>& runs, const Sighting& sighting) {
  // A backlog brings several runs at once, and the track goes through each in turn.
  const auto on_time = std::ranges::find_if(runs, [&](const Run& run) { return is_on_time(run, sighting); });
  for (const Run& run : runs) {
    if (!has_date_of(run, sighting)) continue;
    // Bytes that came before the run, or long after the listing, need not be those that were dated.
    const bool is_sure = sighting.is_own && lateness(run, sighting) >= -sighting.segment().duration / 2;
    if (is_sure || on_time == runs.end()) return run;
  }
  return on_time == runs.end() ? std::nullopt : std::optional(*on_time);
}

}  // namespace

std::optional<Run> newest_run(const ChannelDraft& channel) {
  const ChannelNote& note = channel.note;
  if (!note.offset) return std::nullopt;
  return Run{note.run,       note.base,      channel.frontier(), *note.offset,
             note.run_first, note.run_began, note.run_date};
}

void open_run(ChannelDraft& channel) {
  ChannelNote& note = channel.note;
  if (const auto run = newest_run(channel); run && run->end > run->base) note.earlier_runs.push_back(*run);
  if (note.earlier_runs.size() > kMostRuns) note.earlier_runs.erase(note.earlier_runs.begin());
  ++note.run;
  note.base = channel.frontier();
  note.offset.reset();
}

Duration lateness(const Run& run, const Sighting& sighting) {
  return sighting.came - run.began - time_into(run, sighting);
}

bool has_date_of(const Run& run, const Sighting& sighting) {
  const auto shift = date_shift(run, sighting);
  return shift && std::chrono::abs(*shift) <= kDateTolerance;
}

bool is_on_time(const Run& run, const Sighting& sighting) {
  const Duration late = lateness(run, sighting);
  return late >= -sighting.segment().duration / 2 && late < sighting.segment().duration * 7 / 8;
}

bool follows_run(const ChannelDraft& channel, const Listing& listing) {
  const ChannelNote& note = channel.note;
  if (!note.offset) return false;
  const Sequence newest = listing.next() - 1 + *note.offset;
  const auto frontier = static_cast<Sequence>(channel.frontier());
  const auto base = static_cast<Sequence>(note.base);
  if (newest > frontier + kMostLead) return false;
  // The track that began the run may have lost its first segments.
  if (newest < base) {
    return listing.next() <= kLastYoung + 1 && newest + kLastYoung >= base &&
           channel.now() < note.run_began + kMostLag;
  }
  const timeline::Slot* slot = channel.first_slot(newest);
  return slot == nullptr ? newest >= frontier || channel.now() < note.opened + kMostLag
                         : channel.now() < slot->added + kMostLag;
}

std::optional<Run> better_run(const ChannelDraft& channel, const TrackNote& track, const Sighting& sighting) {
  if (track.run == channel.note.run || !track.number) return std::nullopt;
  const Sequence offset = static_cast<Sequence>(*track.number) - track.head;
  std::vector<Run> runs = candidates(channel, track, sighting);
  std::erase_if(runs, [&](const Run& run) {
    return run.offset <= offset || sighting.sequence + run.offset > static_cast<Sequence>(run.end) ||
           sighting.came + sighting.segment().duration / 2 < run.began;
  });
  const auto own = std::ranges::find(channel.note.earlier_runs, track.run, &Run::id);
  if (own != channel.note.earlier_runs.end()) {
    // To be in a later run, the track would have had to lose two segments, and has not been silent for so
    // long.
    const bool is_in_own = sighting.sequence + offset < static_cast<Sequence>(own->end);
    const bool only_lags = sighting.sequence >= track.arrived && is_in_own &&
                           sighting.came < track.fed + sighting.segment().duration * 3 / 2;
    if (only_lags && !sighting.segment().date) return std::nullopt;
    runs.insert(is_in_own ? runs.begin() : runs.end(), *own);
  }
  if (const auto run = evident_run(runs, sighting)) return run->id == track.run ? std::nullopt : run;
  // A track that is late anyway is taken to have lost no more than it must have.
  const auto first = std::ranges::find_if(runs, [&](const Run& run) {
    return run.id != track.run || sighting.sequence + offset < static_cast<Sequence>(run.end);
  });
  return first == runs.end() || first->id == track.run ? std::nullopt : std::optional(*first);
}

std::optional<Run> run_to_join(const ChannelDraft& channel, const TrackNote& track,
                               const Sighting& sighting) {
  const std::vector<Run> runs = candidates(channel, track, sighting);
  if (runs.empty()) return std::nullopt;
  const Run& last = runs.back();
  const bool is_later = last.id == channel.note.run &&
                        date_shift(last, sighting).value_or(0s) > kDateTolerance &&
                        lateness(last, sighting) > sighting.segment().duration / 2;
  return is_later ? std::nullopt : std::optional(evident_run(runs, sighting).value_or(runs.front()));
}

}  // namespace tidewave::ingest
