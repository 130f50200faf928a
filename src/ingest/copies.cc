#include "ingest/copies.h"

#include <algorithm>

#include "ingest/audit.h"
#include "ingest/fate.h"
#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/replay.h"
#include "ingest/rivals.h"
#include "ingest/takes.h"

namespace tidewave::ingest {
namespace {

using Standing = Copy::Standing;

void note_arrival(TrackNote& track, const Arrival& arrival) {
  track.arrived = std::max(track.arrived, arrival.sequence + 1);
  track.fed = std::max(track.fed, arrival.came());
  track.replays |= !arrival.upload.is_new();
}

void note_doubt(TrackNote& track, const Claim& claim, const Arrival& arrival) {
  track.doubting_until = std::max(track.doubting_until, doubt_ends(claim, arrival));
}

// Bytes may come after the listing that named them has been answered and replaced. They can then only
// continue the take. If it is `closing` at some time, those that came before can wait no longer.
void fill_awaited(ChannelDraft& channel, TrackNote& track, std::optional<StreamClock> closing = {}) {
  for (const auto& [sequence, awaited] : track.awaited) {
    if (awaited.bytes || channel.file(awaited.segment.path) == nullptr) continue;
    const auto& held = track.copies[awaited.origin].held;
    if (!closing && held && held->first <= sequence && sequence < held->next()) continue;
    const Listing listing{.first = sequence, .segments = {awaited.segment}};
    const Claim claim{channel, track, listing, awaited.origin, awaited.listed};
    const auto arrival = find_arrival(claim, sequence);
    if (!arrival || (closing && arrival->came() >= *closing)) continue;
    const Fate fate = fate_of(claim, *arrival, !closing);
    if (fate == Fate::kInDoubt) note_doubt(track, claim, *arrival);
    if (fate == Fate::kContinues && accept(channel, track, sequence, arrival->upload))
      note_arrival(track, *arrival);
  }
}

// One listing from one origin, and what is done with the bytes that it names.
class Hearing {
 public:
  Hearing(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin,
          bool may_doubt = true)
      : channel_(channel),
        track_(track),
        listing_(listing),
        origin_(origin),
        copy_(track.copies[origin]),
        claim_{channel, track, listing, origin, copy_.heard},
        may_doubt_(may_doubt) {}

  void decide() {
    if (copy_.standing != Standing::kRefused) copy_.astray.reset();
    const bool replayed = is_replay(claim_, copy_.replay);
    const TakeId take = track_.take;
    for (Sequence sequence = listing_.first; sequence < listing_.next(); ++sequence) {
      const auto arrival = find_arrival(claim_, sequence, replayed && track_.take == take);
      if (arrival && !deal_with(*arrival)) return;
    }
    if (track_.take == 0) begin_take(channel_, track_, {listing_, listing_.first, channel_.now()}, {});
    conclude();
  }

 private:
  // False if nothing more is to be made of the listing for now.
  bool deal_with(const Arrival& arrival) {
    switch (fate_of(claim_, arrival, may_doubt_)) {
      case Fate::kBegins:
        begin(arrival);
        return take(arrival);
      case Fate::kContinues:
        return take(arrival);
      case Fate::kLate:
        return pass_over(arrival);
      case Fate::kNotMeant:
        return true;
      case Fate::kDiverged:
        refuse();
        return false;
      case Fate::kContested:
        copy_.astray = arrival.came();
        break;
      case Fate::kInDoubt:
        note_doubt(track_, claim_, arrival);
        break;
    }
    copy_.held = listing_;
    return false;
  }

  void begin(const Arrival& arrival) {
    const auto run = run_of(claim_, arrival);
    if (!claim_.is_open(arrival.sequence)) fill_awaited(channel_, track_, arrival.came());
    begin_take(channel_, track_,
               {listing_, track_.take == 0 ? listing_.first : arrival.sequence, arrival.came()}, run);
  }

  bool take(const Arrival& arrival) {
    trust();
    // Another track may have stood in for the first segments of a take that joins a run.
    if (arrival.sequence < track_.head) return pass_over(arrival);
    // An end marker that promised more segments, and is outlasted by them, was a stale request.
    const bool outlasts_end = track_.ended && !listing_.ended && listing_.next() <= track_.unlisted &&
                              arrival.sequence == claim_.newest() && arrival.sequence >= track_.arrived &&
                              copy_.heard > *track_.ended;
    if (outlasts_end) forget_end();
    describe(channel_, track_, listing_, origin_);
    if (!accept(channel_, track_, arrival.sequence, arrival.upload)) return pass_over(arrival);
    note_arrival(track_, arrival);
    brought_newest_ = arrival.sequence == claim_.newest();
    if (brought_newest_) track_.slid_out = std::max(track_.slid_out, listing_.first);
    hold_if_ahead(arrival);
    return true;
  }

  void forget_end() {
    track_.ended.reset();
    for (Copy& other : track_.copies) {
      if (other.held && other.held->ended && other.heard < copy_.heard) other.held.reset();
    }
  }

  bool pass_over(const Arrival& arrival) {
    const bool is_in_take =
        arrival.sequence >= track_.arrived && arrival.sequence < track_.head && claim_.fits_take();
    if (is_in_take) {
      describe(channel_, track_, listing_, origin_);
      note_arrival(track_, arrival);
    }
    note_late(channel_, listing_.at(arrival.sequence).path, arrival.upload.object.digest);
    hold_if_ahead(arrival);
    if (arrival.sequence < claim_.newest()) return true;
    brought_newest_ = is_in_take;
    return is_in_take;
  }

  // Bytes that came long before the listing may be an earlier run's, and its own still on their way.
  void hold_if_ahead(const Arrival& arrival) {
    if (arrival.sequence == claim_.newest() && arrival.sequence <= kLastYoung &&
        arrival.came() + track_.moment() < copy_.heard)
      copy_.held = listing_;
  }

  void refuse() {
    for (const ListedSegment& segment : listing_.segments) discard_upload(channel_, segment.path, origin_);
    copy_.astray = channel_.now();
    copy_.standing = Standing::kRefused;
    note_progress();
  }

  // Bytes that are not new, and that came here with the listing under its newest name.
  const Upload* known_newest(const FileNote* file) const {
    if (file == nullptr) return nullptr;
    const auto& upload = file->uploads[origin_];
    if (!upload || upload->last_came() + track_.moment() < copy_.heard) return nullptr;
    return !upload->is_new() || file->has_version(upload->object.digest) ? &*upload : nullptr;
  }

  // Deals with what the listing says beside its new bytes.
  void conclude() {
    const FileNote* file = claim_.file(claim_.newest());
    const Upload* known = known_newest(file);
    const bool agrees =
        known != nullptr && !claim_.is_redated() && file->is_at(track_.take, claim_.newest()) &&
        (file->missed ? file->came_late == known->object.digest : file->is_newest(known->object.digest));
    if (agrees && !copy_.replay) trust();
    // Under a name that has been used before, only bytes show that a track goes on after its end.
    const bool reopens = (track_.ended || !track_.number) && listing_.next() > track_.unlisted &&
                         file != nullptr && file->take != 0;
    const bool is_current = known == nullptr && listing_.next() >= track_.arrived && !reopens;
    const bool is_the_takes =
        brought_newest_ || (!copy_.replay && (agrees || is_current) && claim_.fits_take());
    const bool has_newest = brought_newest_ || (agrees && !known->spent);
    if (is_the_takes) follow();
    // It may have overtaken its newest segment. A restart's first listings read just as the last take's did.
    const bool is_resent =
        is_the_takes && listing_.next() <= track_.arrived && (claim_.newest() > kLastYoung || listing_.ended);
    if (copy_.replay || (!has_newest && !is_resent)) copy_.held = listing_;
  }

  void follow() {
    describe(channel_, track_, listing_, origin_);
    if (listing_.ended && listing_.next() >= track_.arrived && !track_.ended) {
      track_.ended = channel_.now();
      channel_.note.end_postponed = {};
    }
    for (Sequence sequence = listing_.first; sequence < std::min(listing_.next(), track_.head); ++sequence) {
      const FileNote* file = claim_.file(sequence);
      const Upload* upload = file == nullptr ? nullptr : unspent(track_, *file, origin_);
      if (upload != nullptr && !upload->is_new())
        discard_upload(channel_, listing_.at(sequence).path, origin_);
    }
    copy_.whole =
        is_whole(channel_, track_, listing_, origin_) || (copy_.whole && listing_.next() == copy_.next);
    copy_.moved_here = has_moved_to(channel_, track_, listing_, origin_);
    copy_.take = track_.take;
    note_progress();
  }

  void trust() {
    copy_.astray.reset();
    if (copy_.standing == Standing::kRefused) copy_.standing = Standing::kTaken;
  }

  void note_progress() {
    copy_.next = listing_.next();
    copy_.ended = listing_.ended;
    copy_.replay.reset();
  }

  ChannelDraft& channel_;
  TrackNote& track_;
  const Listing& listing_;
  OriginIndex origin_;
  Copy& copy_;  // It holds nothing while it is heard.
  const Claim claim_;
  const bool may_doubt_;
  bool brought_newest_ = false;
};

}  // namespace

void hear(ChannelDraft& channel, TrackNote& track, const Listing& listing, const Stamp& stamp) {
  Copy& copy = track.copies[stamp.origin];
  if (!stamp.follows(copy.stamp)) return;
  if (!is_refused(channel, track, stamp.origin)) copy.standing = Standing::kTaken;
  if (channel.now() >= copy.heard + track.silence()) copy.whole = false;
  copy.stamp = stamp;
  copy.heard = channel.now();
  copy.held.reset();
  copy.meant = bytes_meant({channel, track, listing, stamp.origin, copy.heard});
  Hearing(channel, track, listing, stamp.origin).decide();
}

void make_way_for(ChannelDraft& channel, const Uploaded& uploaded) {
  const FileNote* file = channel.file(uploaded.path);
  const bool replaces = file != nullptr && file->find_seen(uploaded.object.digest) == nullptr;
  const auto names_it = [&](const ListedSegment& segment) {
    return segment.path == uploaded.path || needs(segment, uploaded.path);
  };
  for (TrackNote& track : channel.tracks) {
    for (const OriginIndex origin : kEveryOrigin) {
      auto& held = track.copies[origin].held;
      if (!replaces || track.doubting_until == 0s || !held || std::ranges::none_of(held->segments, names_it))
        continue;
      if (const auto listing = std::exchange(held, {}))
        Hearing(channel, track, *listing, origin, false).decide();
    }
    pin(channel, track, uploaded.path);
  }
}

std::optional<StreamClock> reconsider_held(ChannelDraft& channel, TrackNote& track) {
  const bool was_doubting = std::exchange(track.doubting_until, {}) > 0s;
  // The listing that came last has the first claim.
  auto origins = kEveryOrigin;
  std::ranges::sort(origins, std::greater(),
                    [&](OriginIndex each) { return std::pair(track.copies[each].heard, each); });
  TakeId take = 0;
  do {
    take = track.take;
    for (const OriginIndex origin : origins) {
      Copy& copy = track.copies[origin];
      const Duration kept = copy.astray || was_doubting ? 3 * track.silence() : kPatience;
      const auto listing = std::exchange(copy.held, {});
      if (listing && channel.now() <= copy.heard + kept) Hearing(channel, track, *listing, origin).decide();
    }
  } while (take != track.take);
  fill_awaited(channel, track);

  if (track.doubting_until > channel.now()) return track.doubting_until;
  const StreamClock silent_at = track.contested_until();
  return track.is_contested() && silent_at > channel.now() ? std::optional(silent_at) : std::nullopt;
}

}  // namespace tidewave::ingest
