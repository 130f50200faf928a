#include "packager/evidence.h"

namespace tidewave::packager {
namespace {

// Whether a playlist has the file just after a discontinuity, or between two. It then outlasts `retention`.
bool shows_as_ad(const std::vector<const Segment*>& listed, const File* file) {
  const auto at = std::ranges::find(listed, file, &Segment::file);
  const auto breaks = std::mem_fn(&Segment::breaks);
  return at != listed.end() && std::any_of(listed.begin(), at + 1, breaks) &&
         std::any_of(at, listed.end(), breaks);
}

// By the entries that have been identified so far.
bool has_run_in_period(const SeenEvent& event, const Run& run, std::uint64_t period) {
  return std::ranges::any_of(event.tracks, [&](const SeenTrack& track) {
    return std::ranges::any_of(track.listing, [&](const Entry& entry) {
      return entry.period == period && entry.segment != nullptr && entry.segment->run == &run;
    });
  });
}

// A stand-in is the segment that another track lists with its number, period and bytes.
void identify_stand_ins(const SeenEvent& event, Listing& listing) {
  for (Entry& entry : listing) {
    if (entry.is_own || entry.segment == nullptr) continue;
    for (const SeenTrack& track : event.tracks) {
      const auto lent = std::ranges::find(track.listing, entry.number, &Entry::number);
      if (lent != track.listing.end() && lent->is_own && lent->period == entry.period &&
          lent->bytes == entry.bytes)
        entry.segment = lent->segment;
    }
  }
}

}  // namespace

bool shows_another_run(const Listing& listing, const Run& run, std::uint64_t after, std::uint64_t before) {
  return std::ranges::any_of(listing, [&](const Entry& entry) {
    return entry.segment != nullptr && entry.segment->run != &run && after < entry.period &&
           entry.period < before;
  });
}

Evidence::Evidence(Trial& trial) {
  const Broadcast& broadcast = trial.broadcast;
  for (const Segment& segment : broadcast.segments) {
    if (!segment.gap) by_bytes_[segment.file->bytes].push_back(&segment);
  }
  for (const Request& request : broadcast.requests) {
    const Upload& upload = *request.upload;
    for (const Segment* segment : upload.listed) first_playlists_.try_emplace(segment, &request);
    if (upload.file == nullptr) continue;
    came_.try_emplace(upload.file, request.came);
    if (upload.body != upload.file->bytes) by_bytes_.try_emplace(upload.body, by_bytes_[upload.file->bytes]);
  }
  for (auto& [id, event] : trial.events) {
    // Twice, so that the first track too can go by the others.
    for (SeenTrack& track : event.tracks) identify(event, track.listing, trial.findings);
    for (SeenTrack& track : event.tracks) {
      identify(event, track.listing, trial.findings);
      identify(event, track.lowered, trial.findings);
      if (broadcast.plan.has(kRareCues)) slid_out_.insert(track.slid_out.begin(), track.slid_out.end());
      for (const Entry& entry : track.listing) {
        if (entry.is_own) published_.try_emplace(entry.segment, entry.added);
      }
    }
    for (SeenTrack& track : event.tracks) identify_stand_ins(event, track.listing);
  }
  for (const Segment* segment : trial.unheld) note_expiry(broadcast, *segment);
}

// For a segment whose bytes the timeline lacked. See "Which uploads are kept" in docs/reference/ingest.md.
void Evidence::note_expiry(const Broadcast& broadcast, const Segment& segment) {
  const Duration listed = first_playlist(segment)->came;
  std::optional<Duration> played;
  for (const Segment* other : by_bytes_.at(segment.file->bytes)) {
    if (other->file == segment.file && published(*other) < listed)
      played = std::max(played, std::optional(published(*other)));
  }
  if (!played || listed < *played + kShortRetention) return;
  Duration again = kNever;
  for (const Request& request : broadcast.requests) {
    const bool is_after = request.came >= *played + kShortRetention;
    if (!is_after && shows_as_ad(request.upload->listed, segment.file)) return;
    // A copy of the last upload expires with it, but not one that is itself younger than the retention.
    const bool is_new = is_after || request.came > listed - kShortRetention;
    if (is_new && request.upload->file == segment.file) again = std::min(again, request.came);
  }
  came_again_[&segment] = again;
}

// Several segments can have the same bytes. An entry is then the one that the next entry goes on from, or
// else the last that the packager had listed, that leaves a segment for each earlier entry with those bytes.
// One whose file had come, of the run that another track has in that period, goes first. Then comes one that
// explains a discontinuity among gaps after it.
void Evidence::identify(const SeenEvent& event, Listing& listing, Findings& findings) const {
  for (Entry& entry : listing) entry.segment = nullptr;
  const Entry* next = nullptr;
  for (auto entry = listing.rbegin(); entry != listing.rend(); ++entry) {
    if (entry->bytes.empty()) continue;
    const auto candidates = by_bytes_.find(entry->bytes);
    if (candidates == by_bytes_.end()) {
      findings.add(kWrong, "no-segment", entry->added, "{} is no segment", entry->uri);
      continue;
    }
    const auto listed_before =
        candidates->second.size() == 1
            ? 0
            : std::ranges::count(std::next(entry), listing.rend(), entry->bytes, &Entry::bytes);
    const auto fit = [&](const Segment* segment) {
      const Request* playlist = first_playlist(*segment);
      const bool is_before = next == nullptr || segment->start < next->segment->start;
      const bool leads_on =
          next != nullptr && segment->run == next->segment->run && entry->period == next->period &&
          std::chrono::abs(next->segment->start - segment->start - (next->at - entry->at)) < kFrames;
      const bool explains_break = next == nullptr || entry->number + 1 == next->number ||
                                  entry->period == next->period || segment->run != next->segment->run ||
                                  segment->piece != next->segment->piece;
      const bool leaves_enough =
          listed_before <= std::ranges::count_if(candidates->second, [&](const Segment* other) {
            return other->start < segment->start;
          });
      const bool has_come = came(segment->file) <= entry->added;
      const bool is_of_period = has_run_in_period(event, *segment->run, entry->period);
      return std::tuple(leads_on, playlist != nullptr && playlist->came <= entry->added, is_before,
                        leaves_enough, has_come && is_of_period, explains_break, has_come, is_of_period,
                        segment->start);
    };
    entry->segment = std::ranges::max(candidates->second, {}, fit);
    next = &*entry;
  }
}

Duration Evidence::came(const File* file) const {
  return file == nullptr ? 0s : came_.contains(file) ? came_.at(file) : kNever;
}

Duration Evidence::came(const Segment& segment) const {
  return came_again_.contains(&segment) ? came_again_.at(&segment) : came(segment.file);
}

const Request* Evidence::first_playlist(const Segment& segment) const {
  return first_playlists_.contains(&segment) ? first_playlists_.at(&segment) : nullptr;
}

Duration Evidence::came_whole(const Segment& segment) const {
  const Request* playlist = first_playlist(segment);
  return std::max(
      {playlist == nullptr ? kNever : playlist->came, came(segment), came(segment.init), came(segment.key)});
}

Duration Evidence::published(const Segment& segment) const {
  return published_.contains(&segment) ? published_.at(&segment) : kNever;
}

Duration Evidence::bytes_published(const Segment& segment) const {
  if (segment.kind() == 's' && slid_out_.contains(segment.file->bytes))
    return slid_out_.at(segment.file->bytes);
  Duration first = published(segment);
  for (const Segment* same : by_bytes_.at(segment.file->bytes)) {
    if (same->run != segment.run) first = std::min(first, published(*same));
  }
  return first;
}

Evidence::Tracks Evidence::tracks_of(const SeenEvent& event) {
  Tracks tracks;
  for (const SeenTrack& track : event.tracks) {
    const auto own = std::ranges::find_if(
        track.listing, [](const Entry& entry) { return entry.is_own && entry.segment != nullptr; });
    if (own != track.listing.end()) tracks[own->segment->rendition] = &track;
  }
  return tracks;
}

}  // namespace tidewave::packager
