#include "ingest/takes.h"

#include <algorithm>

#include "ingest/evidence.h"
#include "ingest/files.h"
#include "ingest/numbering.h"

namespace tidewave::ingest {
namespace {

using Novelty = Upload::Novelty;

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

// This origin's, or else new bytes that have come to another since the take last grew.
const Upload* opening_upload(const TrackNote& track, const FileNote& file, const ListedSegment& segment,
                             OriginIndex origin) {
  if (const Upload* own = unspent(track, file, origin)) {
    const bool may_replay =
        own->clock >= track.advanced && (own->novelty == Novelty::kRepeat || redated(file, segment));
    if (own->novelty == Novelty::kNew || may_replay) return own;
  }
  for (OriginIndex other = 0; other < kOrigins; ++other) {
    const Upload* upload = unspent(track, file, other);
    if (upload != nullptr && upload->clock >= track.advanced && upload->novelty == Novelty::kNew)
      return upload;
  }
  return nullptr;
}

void await_new_segments(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin) {
  const Sequence first_new = std::max(listing.first, track.unlisted);
  if (!track.number) place(channel, track, listing, first_new);
  DateRanges date_ranges(track, listing);
  // What follows an end comes from a packager that has started afresh.
  bool breaks = track.ended.has_value();
  for (Sequence sequence = first_new; sequence < listing.next(); ++sequence) {
    ListedSegment segment = listing.at(sequence);
    if (sequence < track.head) {
      note_missed(channel, track, segment, sequence);
      continue;
    }
    date_ranges.assign(segment, sequence);
    segment.discontinuity |= std::exchange(breaks, false);
    track.awaited[sequence] = {std::move(segment), origin, channel.now()};
  }
  track.unlisted = listing.next();
  track.slid_out = std::max(track.slid_out, listing.first);
  track.advanced = channel.now();
  track.target_duration = std::chrono::seconds(listing.policy.target_duration);
  track.ended.reset();
  channel.note.policy = listing.policy;
}

}  // namespace

Opening opening_of(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin) {
  Opening found{listing.next() - 1, channel.now()};
  for (Sequence sequence = found.start; sequence >= listing.first; --sequence) {
    const ListedSegment& segment = listing.at(sequence);
    const FileNote* file = channel.file(segment.path);
    if (file == nullptr) {
      found.start = sequence;
    } else if (const Upload* upload = opening_upload(track, *file, segment, origin)) {
      found = {sequence, std::min(found.began, upload->clock), true, upload->novelty != Novelty::kNew};
    }
  }
  return found;
}

void begin_take(ChannelDraft& channel, TrackNote& track, const Listing& listing, const Opening& opening) {
  restart(channel, track, listing, opening.start);
  track.take = ++channel.note.last_take;
  track.began = opening.began;
  track.replays = opening.replays;
  track.opening = true;
  track.unlisted = track.slid_out = opening.start;
  track.ended.reset();
  track.date_ranges.clear();
  for (Sequence sequence = listing.first; sequence < opening.start; ++sequence) {
    note_missed(channel, track, listing.at(sequence), sequence);
  }
  channel.note.master_stale = true;
}

void extend_take(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin) {
  if (listing.next() > track.unlisted) await_new_segments(channel, track, listing, origin);
  // A segment's folder may have become known since it was first listed.
  for (auto& [sequence, awaited] : track.awaited) {
    if (sequence >= listing.first && sequence < listing.next())
      awaited.segment.path = listing.at(sequence).path;
  }
  if (listing.ended && listing.next() == track.unlisted && !track.ended) {
    track.ended = channel.now();
    channel.note.end_postponed = {};
  }
  discard_uploads(channel, listing, origin, track.head);
}

}  // namespace tidewave::ingest
