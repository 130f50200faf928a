#include "ingest/takes.h"

#include <algorithm>

#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/numbering.h"

namespace tidewave::ingest {
namespace {

// Packagers repeat a date range in every playlist, and not always beside its segment.
class DateRanges {
 public:
  DateRanges(TrackNote& track, const Listing& listing) {
    const auto known = std::exchange(track.date_ranges, {});
    for (Sequence sequence = listing.first; sequence < listing.next(); ++sequence) {
      for (const timeline::Marker& marker : listing.at(sequence).markers) {
        if (!marker.until) continue;
        const std::uint64_t checksum = Digest::of(marker.line).prefix();
        if (track.date_ranges.insert(checksum).second && !known.contains(checksum)) {
          unannounced_.emplace(sequence, marker);
        }
      }
    }
  }

  // Leaves the segment with the new date ranges that stand before it.
  void assign(ListedSegment& segment, Sequence sequence) {
    std::erase_if(segment.markers, [](const timeline::Marker& marker) { return marker.until.has_value(); });
    while (!unannounced_.empty() && unannounced_.begin()->first <= sequence) {
      segment.markers.push_back(std::move(unannounced_.extract(unannounced_.begin()).mapped()));
    }
  }

 private:
  std::multimap<Sequence, timeline::Marker> unannounced_;
};

// A later listing corrects one that was stale, or that did not know the segment's folder.
void redescribe(Awaited& awaited, ListedSegment segment) {
  const auto is_range = [](const timeline::Marker& marker) { return marker.until.has_value(); };
  std::erase_if(segment.markers, is_range);
  std::ranges::copy_if(awaited.segment.markers, std::back_inserter(segment.markers), is_range);
  segment.discontinuity |= awaited.segment.discontinuity;
  awaited.segment = std::move(segment);
  awaited.pinned.clear();
}

}  // namespace

void begin_take(ChannelDraft& channel, TrackNote& track, const Sighting& start,
                const std::optional<Run>& run) {
  const Listing& listing = start.listing;
  const bool goes_over_last_take = track.take != 0 && listing.first <= track.unlisted;
  restart(channel, track, start, run);
  track.began = track.take == 0 ? StreamClock() : start.came - kMostOvertaking;
  track.cut_at = goes_over_last_take ? std::max(track.arrived, start.sequence + 1) : 0;
  track.take = ++channel.note.last_take;
  track.replays = false;

  track.opening = true;
  // What another track may still bring is worth waiting for.
  const Sequence owed = track.head + numbers_owed(channel, track);
  track.unlisted = track.slid_out = std::clamp(owed, listing.first, start.sequence);
  track.arrived = start.sequence;
  track.ended.reset();
  track.date_ranges.clear();
  for (Sequence sequence = listing.first; sequence < track.unlisted; ++sequence) {
    note_missed(channel, track, listing.at(sequence), sequence);
  }
  channel.note.master_stale = true;
}

void describe(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin) {
  const bool extends = listing.next() > track.unlisted;
  if (!track.number && !extends) return;
  if (!track.number) place(channel, track, {listing, std::max(listing.first, track.unlisted), channel.now()});
  std::optional<DateRanges> date_ranges;
  // What follows an end comes from a packager that has started afresh.
  bool breaks = extends && track.ended.has_value();
  for (Sequence sequence = listing.first; sequence < listing.next(); ++sequence) {
    const ListedSegment& segment = listing.at(sequence);
    if (sequence < track.head) {
      if (sequence >= track.unlisted) note_missed(channel, track, segment, sequence);
    } else if (const auto known = track.awaited.find(sequence); known != track.awaited.end()) {
      if (known->second.bytes) continue;
      redescribe(known->second, segment);
      known->second.origin = origin;
    } else if (sequence >= track.slid_out) {
      Awaited& awaited = track.awaited[sequence] = {segment, origin, channel.now()};
      if (!date_ranges) date_ranges.emplace(track, listing);
      date_ranges->assign(awaited.segment, sequence);
      awaited.segment.discontinuity |= std::exchange(breaks, false);
    }
  }
  if (!extends) return;
  track.unlisted = listing.next();
  track.advanced = channel.now();
  track.target_duration = std::chrono::seconds(listing.policy.target_duration);
  track.ended.reset();
  channel.note.policy = listing.policy;
}

bool accept(ChannelDraft& channel, TrackNote& track, Sequence sequence, const Upload& upload) {
  const auto place = track.awaited.find(sequence);
  if (place == track.awaited.end() || place->second.bytes) return false;
  Awaited& awaited = place->second;
  awaited.bytes = upload.object;
  awaited.came = upload.clock;
  awaited.came_to = upload.stamp.origin;
  note_accepted(channel, track, awaited.segment, sequence, upload.object);
  return true;
}

}  // namespace tidewave::ingest
