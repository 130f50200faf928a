#include "ingest/copies.h"

#include <algorithm>

#include "ingest/arrivals.h"
#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/numbering.h"
#include "ingest/rivals.h"
#include "ingest/takes.h"
#include "ingest/verdict.h"

namespace tidewave::ingest {
namespace {

using Novelty = Upload::Novelty;
using Standing = Copy::Standing;

void note_arrival(TrackNote& track, const Arrival& arrival) {
  track.arrived = std::max(track.arrived, arrival.sequence + 1);
  track.fed = std::max(track.fed, arrival.upload.clock);
  track.replays |= arrival.upload.novelty != Novelty::kNew;
}

// Bytes may come after the listing that named them has been answered and replaced. They can then only
// continue the take: anything else takes a listing.
void fill_awaited(ChannelDraft& channel, TrackNote& track, StreamClock sure_before = {}) {
  for (const auto& [sequence, awaited] : track.awaited) {
    if (awaited.bytes || channel.file(awaited.segment.path) == nullptr) continue;
    const Copy& copy = track.copies[awaited.origin];
    const bool is_held = copy.held && copy.held->first <= sequence && sequence < copy.held->next();
    if (is_held && sure_before == StreamClock()) continue;
    const Listing listing{.first = sequence, .segments = {awaited.segment}};
    const Arrivals arrivals(channel, track, listing, awaited.origin, awaited.listed);
    const auto arrival = arrivals.find(sequence);
    if (!arrival || (sure_before != StreamClock() && arrival->upload.clock >= sure_before)) continue;
    const Fate fate = arrivals.fate_of(*arrival, arrival->upload.clock >= sure_before);
    if (fate == Fate::kInDoubt)
      track.doubting_until = std::max(track.doubting_until, arrivals.doubt_ends(*arrival));
    if (fate != Fate::kContinues) continue;
    accept(channel, track, sequence, arrival->upload.object);
    note_arrival(track, *arrival);
  }
}

// One listing from one origin, and what is done with the bytes that it names.
class Hearing {
 public:
  Hearing(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin)
      : channel_(channel),
        track_(track),
        listing_(listing),
        origin_(origin),
        copy_(track.copies[origin]),
        arrivals_(channel, track, listing, origin, copy_.heard) {}

  void decide() {
    if (copy_.standing != Standing::kRefused) copy_.astray.reset();
    const bool replayed = is_replay();
    const TakeId take = track_.take;
    for (Sequence sequence = listing_.first; sequence < listing_.next(); ++sequence) {
      const auto arrival = arrivals_.find(sequence, replayed && track_.take == take);
      if (arrival && !deal_with(*arrival)) return;
    }
    if (track_.take == 0) begin_take(channel_, track_, {listing_, listing_.first, channel_.now()}, {});
    conclude();
  }

 private:
  // False if the rest of the listing must wait, or is refused.
  bool deal_with(const Arrival& arrival) {
    switch (arrivals_.fate_of(arrival)) {
      case Fate::kBegins:
        begin(arrival);
        take(arrival);
        return true;
      case Fate::kContinues:
        take(arrival);
        return true;
      case Fate::kLate:
        pass_over(arrival);
        return true;
      case Fate::kNotMeant:
        return true;
      case Fate::kDiverged:
        refuse();
        return false;
      case Fate::kContested:
        copy_.astray = arrival.upload.clock;
        break;
      case Fate::kInDoubt:
        track_.doubting_until = std::max(track_.doubting_until, arrivals_.doubt_ends(arrival));
        break;
    }
    copy_.held = listing_;
    return false;
  }

  void begin(const Arrival& arrival) {
    const auto run = arrivals_.run_of(arrival);
    const Sighting start{listing_, track_.take == 0 ? listing_.first : arrival.sequence,
                         arrival.upload.clock};
    if (!track_.awaited.contains(arrival.sequence) || track_.awaited.at(arrival.sequence).bytes)
      fill_awaited(channel_, track_, start.came);
    begin_take(channel_, track_, start, run);
  }

  void take(const Arrival& arrival) {
    trust();
    // Another track may have stood in for the first segments of a take that joins a run.
    if (arrival.sequence < track_.head) return pass_over(arrival);
    describe(channel_, track_, listing_, origin_);
    accept(channel_, track_, arrival.sequence, arrival.upload.object);
    note_arrival(track_, arrival);
    track_.slid_out = std::max(track_.slid_out, listing_.first);
    brought_newest_ = arrival.sequence + 1 == listing_.next();
  }

  void pass_over(const Arrival& arrival) {
    const std::string& path = listing_.at(arrival.sequence).path;
    const bool is_newest = arrival.sequence + 1 == listing_.next();
    // An older segment was reported missing by the reply to the listing that first named it.
    if (is_newest || !channel_.file(path)->is_at(track_.take, arrival.sequence) ||
        arrival.sequence >= listed_before_) {
      if (copy_.standing == Standing::kTaken) copy_.standing = Standing::kTooLate;
    }
    const bool is_in_take =
        arrival.sequence >= track_.arrived && arrival.sequence < track_.head && arrivals_.fits_take();
    if (is_in_take) {
      describe(channel_, track_, listing_, origin_);
      note_arrival(track_, arrival);
    }
    note_late(channel_, path, arrival.upload.object.digest);
    brought_newest_ = is_newest && is_in_take;
    is_stray_ = is_newest && !is_in_take;
    // The listing may have overtaken newer bytes.
    if (is_newest && arrival.upload.clock + track_.target_duration / 2 < copy_.heard) copy_.held = listing_;
  }

  void refuse() {
    for (const ListedSegment& segment : listing_.segments) discard_upload(channel_, segment.path, origin_);
    copy_.astray = channel_.now();
    copy_.standing = Standing::kRefused;
    note_progress();
  }

  // Deals with what the listing says beside its new bytes.
  void conclude() {
    if (is_stray_) return;
    const FileNote* file = channel_.file(listing_.segments.back().path);
    const Upload* known = file == nullptr || !file->uploads[origin_] ? nullptr : &*file->uploads[origin_];
    const auto is_known = [&] {
      return known->novelty != Novelty::kNew || file->has_version(known->object.digest);
    };
    if (known != nullptr && (!is_known() || known->last_came() + track_.target_duration / 2 < copy_.heard))
      known = nullptr;
    const bool agrees =
        known != nullptr && !arrivals_.is_redated() && file->is_at(track_.take, listing_.next() - 1) &&
        (file->missed ? file->came_late == known->object.digest : file->is_newest(known->object.digest));
    if (agrees && !copy_.replay) trust();
    const bool has_newest = brought_newest_ || (agrees && !known->spent);
    const bool is_behind = listing_.next() < track_.arrived;
    // Under a name that has been used before, only bytes show that a track goes on after its end.
    const bool reopens = (track_.ended || !track_.number) && listing_.next() > track_.unlisted &&
                         file != nullptr && file->take != 0;
    const bool is_the_takes = brought_newest_ || (!copy_.replay && arrivals_.fits_take() &&
                                                  (agrees || (known == nullptr && !is_behind && !reopens)));
    if (is_the_takes) follow();
    // It may have overtaken its newest segment, and a restart's first listings read just as the last take's
    // did.
    const bool is_resent = is_the_takes && listing_.next() <= track_.arrived &&
                           (listing_.next() > kLastYoung + 1 || listing_.ended);
    if (copy_.replay || (!has_newest && !is_resent)) copy_.held = listing_;
  }

  void follow() {
    describe(channel_, track_, listing_, origin_);
    if (listing_.ended && listing_.next() >= track_.arrived && !track_.ended) {
      track_.ended = channel_.now();
      channel_.note.end_postponed = {};
    }
    for (Sequence sequence = listing_.first; sequence < std::min(listing_.next(), track_.head); ++sequence) {
      const Upload* upload = own_upload(sequence);
      if (upload != nullptr && upload->novelty != Novelty::kNew)
        discard_upload(channel_, listing_.at(sequence).path, origin_);
    }
    copy_.whole =
        is_whole(channel_, track_, listing_, origin_) || (copy_.whole && listing_.next() == copy_.next);
    copy_.take = track_.take;
    note_progress();
  }

  // Equal bytes twice are a no-op, but so is a restart on the same input at first. A restart has other dates,
  // follows an end or another track's restart, or goes on at the pace of a broadcast while the take does not.
  bool is_replay() {
    const auto before = std::exchange(copy_.replay, {});
    bool all_repeated = true;
    bool starts_over = before || arrivals_.went_back();
    for (Sequence sequence = listing_.first; sequence < listing_.next(); ++sequence) {
      const Upload* upload = own_upload(sequence);
      if (upload == nullptr || upload->novelty == Novelty::kNew || upload->clock < track_.fed) return false;
      if (sequence + 1 == listing_.next() && upload->clock + track_.target_duration / 2 < copy_.heard)
        return false;
      const bool is_the_takes = channel_.file(listing_.at(sequence).path)->is_newest(upload->object.digest);
      // A copy that lags behind a restart has other dates too.
      if (!is_the_takes && upload->novelty == Novelty::kEcho) return false;
      all_repeated &= upload->novelty == Novelty::kRepeat;
      starts_over |= !is_the_takes;
    }
    // One segment may be a stale request, unless no other origin could have had it first.
    const bool is_sure = listing_.segments.size() > 1 || is_alone(channel_, track_, origin_);
    if (arrivals_.is_dated_later() && is_sure) return true;
    if (!all_repeated || !starts_over) return false;
    const Copy::Replay first =
        before && before->since >= track_.advanced ? *before : Copy::Replay{copy_.heard, listing_.next()};
    copy_.replay = first;
    return (copy_.ended && !listing_.ended) || (track_.run < channel_.note.run && is_sure) ||
           (listing_.next() > first.next && copy_.heard >= first.since + track_.target_duration / 2);
  }

  const Upload* own_upload(Sequence sequence) const {
    const FileNote* file = channel_.file(listing_.at(sequence).path);
    return file == nullptr ? nullptr : unspent(track_, *file, origin_);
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
  Arrivals arrivals_;
  Sequence listed_before_ = track_.unlisted;
  bool brought_newest_ = false;
  bool is_stray_ = false;  // Its newest segment is no part of the take, and never will be.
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
  copy.meant = bytes_meant(channel, track, listing, stamp.origin);
  Hearing(channel, track, listing, stamp.origin).decide();
}

std::optional<StreamClock> reconsider_held(ChannelDraft& channel, TrackNote& track) {
  const bool was_doubting = std::exchange(track.doubting_until, {}) != StreamClock();
  // The listing that came last has the first claim.
  auto origins = kEveryOrigin;
  std::ranges::stable_sort(origins, std::greater(),
                           [&](OriginIndex each) { return track.copies[each].heard; });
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
  const StreamClock silent_at = track.advanced + track.silence();
  return track.is_contested() && silent_at > channel.now() ? std::optional(silent_at) : std::nullopt;
}

}  // namespace tidewave::ingest
