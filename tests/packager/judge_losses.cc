// Is every segment that came in time listed, and soon?
#include "packager/oracle.h"

namespace tidewave::packager {
namespace {

// A stretch of a run that the first variant shows to have been on air.
struct Airtime {
  const Run* run = nullptr;
  Duration from{}, to{}, last_added{};

  bool covers(const Segment& segment, Duration came) const {
    return run == segment.run && from <= segment.start + kFrames && segment.end <= to + kFrames &&
           came < last_added;
  }
};

// Another run may have been on air between two entries of a run, though it listed only gaps. A segment that
// no rendition has adds one discontinuity at most.
bool stayed_on_air(const SeenEvent& event, const Entry& earlier, const Entry& later) {
  const auto shows_another = [&](const SeenTrack& track) {
    return shows_another_run(track.listing, *later.segment->run, earlier.period, later.period);
  };
  return earlier.segment->run == later.segment->run && std::ranges::none_of(event.tracks, shows_another) &&
         static_cast<int>(later.period - earlier.period) <= later.segment->piece - earlier.segment->piece + 1;
}

std::vector<Airtime> airtimes_of(const Trial& trial) {
  std::vector<Airtime> all;
  for (const auto& [id, event] : trial.events) {
    const Evidence::Tracks tracks = Evidence::tracks_of(event);
    if (!tracks.contains("v0")) continue;
    const Entry* last = nullptr;
    for (const Entry& entry : tracks.at("v0")->listing) {
      if (entry.segment == nullptr) continue;
      if (last == nullptr || !stayed_on_air(event, *last, entry))
        all.push_back({entry.segment->run, entry.segment->start});
      last = &entry;
      all.back().to = entry.segment->end;
      all.back().last_added = entry.added;
    }
  }
  return all;
}

// Whether the other source has been silent for so long that this one must have taken over.
bool is_alone(const Broadcast& broadcast, const Segment& segment) {
  const Duration silence = broadcast.plan.has(kLengths) ? 12s : 4s;
  return std::ranges::none_of(broadcast.requests, [&](const Request& request) {
    return request.came > segment.start - silence && request.came < segment.sent + 30s &&
           request.upload->run->source != segment.run->source;
  });
}

// Whether a second start has used the segment's URL, where only one may. That closes the run.
bool may_be_closed(const Broadcast& broadcast, const Segment& segment, Duration came) {
  return std::ranges::any_of(broadcast.requests, [&](const Request& request) {
    const Run& other = *request.upload->run;
    return request.came <= came && &other != segment.run && other.source == segment.run->source &&
           (other.intrudes || broadcast.plan.naming == Naming::kFixedNumber);
  });
}

}  // namespace

void judge_losses(const Trial& trial, const Evidence& evidence, Findings& findings) {
  const Broadcast& broadcast = trial.broadcast;
  const bool has_backup = broadcast.plan.has(kBackup);
  const std::vector<Airtime> airtimes = airtimes_of(trial);
  for (const Segment& segment : broadcast.segments) {
    const Duration came = evidence.came_whole(segment);
    const bool is_late = came >= std::max(segment.end + 2s, segment.sent + 1s);
    const bool is_in_backlog =
        broadcast.plan.network.fault == Network::Fault::kUplink && !has_backup && came != kNever;
    if (!segment.is_owed || segment.gap || (is_late && !is_in_backlog)) continue;
    if (may_be_closed(broadcast, segment, came)) continue;
    const auto covers = [&](const Airtime& airtime) { return airtime.covers(segment, came); };
    if (has_backup && std::ranges::none_of(airtimes, covers) && !is_alone(broadcast, segment)) continue;
    ++findings.due;
    const Duration published = evidence.published(segment);
    if (published == kNever) {
      ++findings.lost;
      findings.add(kLost, std::string(1, segment.kind()), came, "{}", segment.label());
      continue;
    }
    // A backup's first segments have been waiting for their turn.
    const auto interrupts = [&](const Interval& outage) {
      return came < outage.to && outage.from < published;
    };
    if (has_backup || std::ranges::any_of(broadcast.outages, interrupts)) continue;
    findings.waits.push_back(published - came);
    if (published > came + 5s)
      findings.add(kFlaw, "slow", published, "{} took {:.1f} s", segment.label(),
                   to_seconds(published - came));
  }
  if (has_backup || !broadcast.plan.network.is_healthy()) return;
  for (const auto& [id, event] : trial.events) {
    for (const SeenTrack& track : event.tracks) {
      for (const Entry& entry : track.listing) {
        // A stand-in also waits for a rendition that lags.
        if (entry.segment != nullptr && entry.added > entry.segment->sent + 22s)
          findings.add(kFlaw, "slow-stand-in", entry.added, "{}", entry.segment->label());
      }
    }
  }
}

}  // namespace tidewave::packager
