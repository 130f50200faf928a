#include "ingest/copies.h"

#include <algorithm>

#include "ingest/evidence.h"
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

// One listing from one origin, on its way to being taken, held or refused.
class Hearing {
 public:
  Hearing(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin)
      : channel_(channel), track_(track), listing_(listing), origin_(origin), copy_(track.copies[origin]) {}

  void decide() {
    if (track_.take == 0) return begin_take({listing_.first});
    const Evidence evidence = examine(channel_, track_, listing_, origin_);
    if (evidence.straggles) return set_straggler_aside();
    if (evidence.conflicts) return weigh_conflict(evidence);
    if (evidence.jumps) return challenge(!copy_.astray);
    if (evidence.agrees && copy_.astray) trust_again();
    if (copy_.astray && !evidence.went_back) return challenge(false);
    if (copy_.take == track_.take && evidence.repeats && (evidence.went_back || copy_.replay)) {
      return weigh_replay();
    }
    // A playlist may overtake the segment that shows it to be a restart.
    const bool is_resent = copy_.whole && copy_.take == track_.take && listing_.next() == copy_.next;
    if (listing_.next() < track_.unlisted && !evidence.confirmed && !is_resent) return hold();
    if (copy_.astray) trust_again();
    const bool first_again = listing_.segments.size() == 1 && listing_.next() == track_.unlisted &&
                             !listing_.ended && track_.awaited.empty();
    take();
    // A restart after a single segment sends the very same playlist.
    if (first_again) hold();
  }

 private:
  void trust_again() {
    copy_.astray.reset();
    copy_.trusted_from = opening().began;
  }

  void set_straggler_aside() {
    set_aside();
    copy_.astray = channel_.now();
    copy_.take = 0;
  }
  void weigh_conflict(const Evidence& evidence) {
    const bool is_behind = listing_.next() < track_.unlisted;
    const bool starts_anew = evidence.first_conflicts ? evidence.overwrites || is_behind || !has_rival()
                                                      : is_behind && !copy_.whole && !has_rival();
    if (evidence.went_back || (starts_anew && !copy_.refused)) return challenge(true);
    if (!evidence.overwrites || copy_.astray) return challenge(false);
    // The packager rewrote a segment and went on. The published bytes stay.
    const bool adds = listing_.next() > track_.unlisted;
    take();
    copy_.refused = !adds;
  }

  // Equal bytes twice are a no-op, but so is a restart on the same input at first. A restart follows an end,
  // or goes on at the pace of a broadcast while the take does not.
  void weigh_replay() {
    if (copy_.ended && !listing_.ended) return challenge(true);
    if (!copy_.replay || track_.advanced > copy_.replay->since) {
      copy_.replay = {channel_.now(), listing_.next()};
    } else if (listing_.next() > copy_.replay->next &&
               channel_.now() >= copy_.replay->since + track_.target_duration / 2) {
      return challenge(true);
    }
    copy_.held.reset();
  }

  // `restarted`: the listing by itself looks like the beginning of a take.
  void challenge(bool restarted) {
    if (!copy_.astray || (listing_.next() < copy_.next && copy_.refused)) copy_.astray = channel_.now();
    const bool outlives = copy_.refused && listing_.next() > copy_.next &&
                          (!track_.ended || listing_.next() > track_.unlisted + 1);
    const bool expected = restarted && track_.run < channel_.note.run;  // Another track has just restarted.
    const bool fed =
        has_rival() && !expected && !is_seconded() && channel_.now() < track_.advanced + track_.silence();
    if (!fed && (restarted || outlives)) return opening().has_bytes ? take_over() : hold();
    // The other copies may be about to restart too, unless they have gone on since.
    if (restarted && track_.advanced <= *copy_.astray) return hold();
    refuse();
  }

  // Whether another origin holds the same challenge. The third may be down, and would never say.
  bool is_seconded() const {
    const FileNote* file = channel_.file(listing_.segments.back().path);
    const Upload* own = file == nullptr ? nullptr : unspent(track_, *file, origin_);
    for (OriginIndex other = 0; own != nullptr && other < kOrigins; ++other) {
      const Copy& copy = track_.copies[other];
      const Upload* theirs = unspent(track_, *file, other);
      if (copy.held && !copy.refused && theirs != nullptr && theirs != own && theirs->object == own->object)
        return true;
    }
    return false;
  }

  bool has_rival() const { return ingest::has_rival(channel_, track_, origin_); }

  void hold() {
    if (!copy_.held) copy_.held = listing_;
  }

  void set_aside() {
    discard_uploads(channel_, listing_, origin_, listing_.next());
    note_position();
  }

  void refuse() {
    set_aside();
    copy_.refused = true;
  }

  void note_position() {
    copy_.next = listing_.next();
    copy_.ended = listing_.ended;
    copy_.refused = false;
    copy_.held.reset();
    copy_.replay.reset();
  }

  // How a take would begin with this listing: at the oldest segment that has not been dealt with.
  struct Opening {
    Sequence start = 0;
    StreamClock began{};
    bool has_bytes = false;
    bool replays = false;
  };

  Opening opening() const {
    Opening found{listing_.next() - 1, channel_.now()};
    for (Sequence sequence = found.start; sequence >= listing_.first; --sequence) {
      const FileNote* file = channel_.file(listing_.at(sequence).path);
      const Upload* upload = file == nullptr ? nullptr : newest_unspent(*file);
      if (upload != nullptr &&
          (upload->novelty != Upload::Novelty::kEcho || redated(*file, listing_.at(sequence)))) {
        found = {sequence, std::min(found.began, upload->clock), true,
                 upload->novelty != Upload::Novelty::kNew};
      } else if (file == nullptr) {
        found.start = sequence;
      }
    }
    return found;
  }

  void take_over() {
    const Opening found = opening();
    // Other origins may be holding the same restart. Whatever else they hold is from the take that ends here.
    for (Copy& other : track_.copies) {
      if (other.held && !other.refused) other.astray.reset();
      if (other.heard + kPatience < found.began) other.held.reset();
    }
    begin_take(found);
  }

  // This origin's, or one that a packager sent to an origin that has no other copy.
  const Upload* newest_unspent(const FileNote& file) const {
    if (const Upload* own = unspent(track_, file, origin_)) return own;
    for (OriginIndex other = 0; other < kOrigins; ++other) {
      const Upload* upload = unspent(track_, file, other);
      if (upload != nullptr && upload->clock >= track_.advanced && upload->novelty == Upload::Novelty::kNew) {
        return upload;
      }
    }
    return nullptr;
  }

  void begin_take(const Opening& opening) {
    restart(channel_, track_, listing_, opening.start);
    track_.take = ++channel_.note.last_take;
    track_.began = opening.began;
    track_.replays = opening.replays;
    track_.opening = true;
    track_.unlisted = track_.slid_out = opening.start;
    track_.ended.reset();
    track_.date_ranges.clear();
    for (Sequence sequence = listing_.first; sequence < opening.start; ++sequence) {
      note_missed(channel_, track_, listing_.at(sequence), sequence);
    }
    copy_.astray.reset();
    channel_.note.master_stale = true;
    take();
  }

  void take() {
    if (listing_.next() > track_.unlisted) advance();
    for (auto& [sequence, awaited] : track_.awaited) {
      if (sequence >= listing_.first && sequence < listing_.next())
        awaited.segment.path = listing_.at(sequence).path;
    }
    if (listing_.ended && listing_.next() == track_.unlisted && !track_.ended) track_.ended = channel_.now();
    discard_uploads(channel_, listing_, origin_, track_.head);
    copy_.whole =
        is_whole(channel_, track_, listing_, origin_) || (copy_.whole && listing_.next() == copy_.next);
    copy_.take = track_.take;
    note_position();
  }

  void advance() {
    const Sequence first_new = std::max(listing_.first, track_.unlisted);
    if (!track_.number) place(channel_, track_, listing_, first_new);
    DateRanges date_ranges(track_, listing_);
    // What follows an end comes from a packager that has started afresh.
    bool breaks = track_.ended.has_value();
    for (Sequence sequence = first_new; sequence < listing_.next(); ++sequence) {
      ListedSegment segment = listing_.at(sequence);
      if (sequence < track_.head) {
        note_missed(channel_, track_, segment, sequence);
        continue;
      }
      date_ranges.assign(segment, sequence);
      segment.discontinuity |= std::exchange(breaks, false);
      track_.awaited[sequence] = {std::move(segment), origin_, channel_.now()};
    }
    track_.unlisted = listing_.next();
    track_.slid_out = std::max(track_.slid_out, listing_.first);
    track_.advanced = channel_.now();
    track_.target_duration = std::chrono::seconds(listing_.policy.target_duration);
    track_.ended.reset();
    channel_.note.policy = listing_.policy;
  }

  ChannelDraft& channel_;
  TrackNote& track_;
  const Listing& listing_;
  OriginIndex origin_;
  Copy& copy_;
};

bool was_just_published(const ChannelDraft& channel, const TrackNote& track, const std::string& path,
                        OriginIndex origin) {
  const FileNote* file = channel.file(path);
  if (file == nullptr) return false;
  const auto& upload = file->uploads[origin];
  return upload && file->is_newest(upload->object.digest) &&
         channel.now() < upload->clock + track.target_duration / 2;
}

bool was_passed_over(const ChannelDraft& channel, const TrackNote& track, const std::string& path,
                     OriginIndex origin) {
  const FileNote* file = channel.file(path);
  if (file == nullptr) return false;
  if (track.copies[origin].take == track.take) return file->missed && file->take == track.take;
  const auto& upload = file->uploads[origin];
  return upload && upload->novelty == Upload::Novelty::kNew && !file->is_newest(upload->object.digest);
}

Verdict verdict_on_awaited(const ChannelDraft& channel, const TrackNote& track, const Listing& listing) {
  const auto first = track.awaited.begin();
  for (auto each = first; each != track.awaited.end() && each->first < listing.next(); ++each) {
    const Awaited& awaited = each->second;
    const auto path = lacking(channel, track, awaited);
    if (!path) continue;
    const Duration limit = *path == awaited.segment.path ? 3 * track.silence() : track.silence();
    if (channel.now() < awaited.listed + limit) {
      return {Verdict::Kind::kAwaitingBytes, fmt::format("waiting for {}", *path)};
    }
    return {Verdict::Kind::kIncomplete,
            fmt::format("{} is listed but was never uploaded, so nothing can be published: upload it to this "
                        "channel under that path",
                        *path)};
  }
  return {Verdict::Kind::kUndecided, "waiting for an earlier segment"};
}

}  // namespace

void hear(ChannelDraft& channel, TrackNote& track, const Listing& listing, const Stamp& stamp) {
  Copy& copy = track.copies[stamp.origin];
  if (!stamp.follows(copy.stamp)) return;
  if (!is_astray(channel, track, stamp.origin)) {
    copy.astray.reset();
    copy.refused = false;
  }
  if (channel.now() >= copy.heard + track.silence()) copy.whole = false;
  copy.stamp = stamp;
  copy.heard = channel.now();
  copy.held.reset();
  Hearing(channel, track, listing, stamp.origin).decide();
}

std::optional<StreamClock> reconsider_held(ChannelDraft& channel, TrackNote& track) {
  const auto reconsider = [&](OriginIndex origin) {
    Copy& copy = track.copies[origin];
    if (channel.now() > copy.heard + 3 * track.silence()) copy.held.reset();
    if (const auto listing = std::exchange(copy.held, {})) Hearing(channel, track, *listing, origin).decide();
  };
  TakeId take = 0;
  while (std::exchange(take, track.take) != track.take) {
    for (OriginIndex origin = 0; origin < kOrigins; ++origin) reconsider(origin);
  }
  const bool contested =
      std::ranges::any_of(track.copies, [](const Copy& copy) { return copy.held && copy.astray; });
  const StreamClock silent_at = track.advanced + track.silence();
  return contested && silent_at > channel.now() ? std::optional(silent_at) : std::nullopt;
}

Verdict verdict_on(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  if (copy.held && copy.astray && channel.now() < track.advanced + track.silence()) {
    return {Verdict::Kind::kUndecided, "this is either a restart or a copy that has diverged"};
  }
  const std::string& newest = listing.segments.back().path;
  if (copy.held && !was_just_published(channel, track, newest, origin)) {
    return {Verdict::Kind::kAwaitingBytes, "waiting for the listed segments"};
  }
  if (copy.refused) {
    return {Verdict::Kind::kDiverged, "these segments differ from those already published for this playlist"};
  }
  if (copy.take == track.take && !track.awaited.empty() && track.awaited.begin()->first < listing.next()) {
    return verdict_on_awaited(channel, track, listing);
  }
  if (was_passed_over(channel, track, newest, origin)) {
    return {Verdict::Kind::kLate, fmt::format("{} came too late: viewers have gone on without it", newest)};
  }
  return {};
}

}  // namespace tidewave::ingest
