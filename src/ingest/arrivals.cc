#include "ingest/arrivals.h"

#include <algorithm>

#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/numbering.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

using Novelty = Upload::Novelty;

bool has_same_date(const FileNote& file, const ListedSegment& segment) {
  return file.date && segment.date && std::chrono::abs(*file.date - *segment.date) <= kDateTolerance;
}

}  // namespace

std::optional<Arrival> Arrivals::find(Sequence sequence, bool replayed) const {
  const FileNote* file = channel_.file(listing_.at(sequence).path);
  if (file == nullptr) return std::nullopt;
  std::optional<Arrival> best;
  // The newest new bytes, and of two that came together the listing origin's.
  const auto rank = [&](const Arrival& arrival) {
    const Duration advantage = arrival.origin == origin_ ? track_.target_duration / 2 : 0s;
    return std::pair(arrival.upload.novelty == Novelty::kNew, arrival.upload.clock + advantage);
  };
  for (const OriginIndex from : kEveryOrigin) {
    const Upload* upload = unspent(track_, *file, from);
    if (upload == nullptr) continue;
    const Arrival arrival{sequence, from, *upload};
    if (!may_mean(arrival)) continue;
    if (upload->novelty != Novelty::kNew) {
      const bool is_own = from == origin_;
      const bool comes_again = is_open(sequence) && upload->clock + track_.silence() > heard_ &&
                               (track_.replays || (is_own && upload->novelty == Novelty::kRepeat &&
                                                   feeds(channel_, track_, from))) &&
                               fits_take();
      if (!comes_again && !(replayed && is_own && upload->clock >= track_.fed)) continue;
    }
    if (!best || rank(arrival) > rank(*best)) best = arrival;
  }
  return best;
}

// A packager may send a segment to one origin and its playlist to another. A copy of its own does not.
bool Arrivals::may_mean(const Arrival& arrival) const {
  const OriginIndex from = arrival.origin;
  if (from != origin_ && is_refused(channel_, track_, from)) return false;
  const bool is_newest = arrival.sequence + 1 == listing_.next();
  const bool came_after = arrival.upload.clock > heard_;
  const bool has_a_copy = from != origin_ && feeds(channel_, track_, from);
  if (is_open(arrival.sequence) && fits_take()) return is_newest || !has_a_copy || !came_after;
  if (from == origin_ && !came_after) return true;
  // A playlist overtakes only its newest segment, and one that is the take's own begins no other.
  const Dating dates = dating();
  if (came_after && !is_newest) return false;
  const bool ends_take = listing_.ended && (came_after || listing_.next() >= track_.arrived);
  if ((ends_take || dates == Dating::kSame) && (came_after || !was_missed(arrival.sequence))) return false;
  if (dates == Dating::kEarlier && channel_.now() < track_.fed + 3 * track_.silence()) return false;
  if (from == origin_) return true;
  const auto& own = file_of(arrival).uploads[origin_];
  const bool has_own = own && !own->spent && own->clock + track_.target_duration / 2 > heard_;
  if (has_own && (came_after || has_a_copy)) return false;
  const Copy& theirs = track_.copies[from];
  const bool was_a_copy = theirs.whole && channel_.now() < theirs.heard + kMostLag;
  return !was_a_copy || !feeds(channel_, track_, origin_) || went_back() || track_.run < channel_.note.run;
}

Fate Arrivals::fate_of(const Arrival& arrival, bool may_doubt) const {
  const Fate course = course_of(arrival);
  if (course == Fate::kNotMeant) return course;
  if (is_contested(arrival, course)) return contest(arrival);
  return may_doubt && channel_.now() < doubt_ends(arrival) && is_doubtful(arrival, course) ? Fate::kInDoubt
                                                                                           : course;
}

std::optional<Run> Arrivals::run_of(const Arrival& arrival) const {
  return could_stay(arrival) ? better_run(channel_, track_, sighting(arrival))
                             : run_to_join(channel_, track_, sighting(arrival));
}

StreamClock Arrivals::doubt_ends(const Arrival& arrival) const {
  const StreamClock began = std::max(heard_, arrival.upload.clock);
  StreamClock ends = began + kDoubt;
  // Another track's restart may be waiting for a copy to fall silent.
  for (const TrackNote& other : channel_.tracks) {
    if (other.is_contested() && &other != &track_)
      ends = std::max(ends, std::min(other.advanced + other.silence() + 1ms, began + other.silence()));
  }
  return ends;
}

// Where the bytes belong if no other copy contests them.
Fate Arrivals::course_of(const Arrival& arrival) const {
  if (track_.take == 0) return Fate::kBegins;
  const Sequence sequence = arrival.sequence;
  const bool missed = was_missed(sequence);
  if (could_stay(arrival)) {
    if (dating() != Dating::kSame && run_of(arrival)) return Fate::kBegins;
    return missed || is_out_of_reach(sequence) ? Fate::kLate : Fate::kContinues;
  }
  const bool is_newest = sequence + 1 == listing_.next();
  const bool is_stale = dating() == Dating::kEarlier && channel_.now() < track_.fed + track_.silence();
  if (is_stale)
    return is_newest && arrival.origin == origin_ && arrival.upload.clock <= heard_ ? Fate::kLate
                                                                                    : Fate::kNotMeant;
  if (is_out_of_reach(sequence)) return Fate::kLate;
  // Its own listing never came, and this one is of the next restart.
  if (is_newest && sequence <= kLastYoung && arrival.upload.last_came() + 2 * track_.silence() < heard_)
    return Fate::kLate;
  if (had_time_to_restart(arrival)) return Fate::kBegins;
  return is_newest ? Fate::kLate : Fate::kNotMeant;
}

// Whether the take has a place for the bytes, be it one that it has given up.
bool Arrivals::could_stay(const Arrival& arrival) const {
  if (track_.take == 0 || !connects()) return false;
  if (is_refused(channel_, track_, arrival.origin) && !is_seconded(arrival)) return false;
  if (is_redated() && !listing_.at(arrival.sequence).discontinuity) return false;
  return is_open(arrival.sequence) || (was_missed(arrival.sequence) && !may_open_a_restart(arrival));
}

// A restart's first segment may have the name of one that never came, and is then no latecomer.
bool Arrivals::may_open_a_restart(const Arrival& arrival) const {
  const bool is_young = arrival.sequence <= kLastYoung;
  if (has_same_date(file_of(arrival), listing_.at(arrival.sequence)) || dating() == Dating::kSame)
    return false;
  if (!track_.number) return is_young;
  return arrival.sequence < track_.arrived &&
         (went_back() || (is_young && !has_rival(channel_, track_, origin_)));
}

// A restart has made every segment that it lists, also those that were lost on the way.
bool Arrivals::had_time_to_restart(const Arrival& arrival) const {
  const Duration silent = heard_ - track_.fed;
  const Duration each = listing_.at(arrival.sequence).duration;
  const Sequence listed = std::ssize(listing_.segments);
  if (arrival.sequence + 1 == listing_.next()) {
    return (listed - 2) * each <= silent + each / 2 || arrival.sequence + 1 >= track_.arrived ||
           channel_.now() >= track_.fed + track_.silence() || track_.run < channel_.note.run;
  }
  const FileNote& file = file_of(arrival);
  if (arrival.upload.clock < track_.fed) return false;
  if (const auto run = run_of(arrival); run && is_on_time(*run, sighting(arrival))) return true;
  if (!file.missed && has_same_date(file, listing_.at(arrival.sequence))) return false;
  for (Sequence later = arrival.sequence + 1; later < listing_.next(); ++later) {
    if (!find(later, arrival.upload.novelty != Novelty::kNew)) return silent >= listed * each - each / 2;
  }
  return true;
}

// Whether the bytes contradict a take that another origin can be expected to go on with.
bool Arrivals::is_contested(const Arrival& arrival, Fate course) const {
  const OriginIndex from = arrival.origin;
  const bool refused = is_refused(channel_, track_, from) && listing_.next() >= track_.copies[from].next;
  // A refused copy that lags must not undo the end.
  if (refused && track_.ended) return listing_.next() <= track_.unlisted + 1;
  if (is_seconded(arrival)) return false;
  if (straggles(arrival)) return true;
  const auto is_rival = [&](OriginIndex other) {
    return other != from && other != origin_ && feeds(channel_, track_, other);
  };
  if (channel_.now() >= track_.advanced + track_.silence() || std::ranges::none_of(kEveryOrigin, is_rival))
    return false;
  if (refused) return true;
  if (course == Fate::kLate) return arrival.sequence < track_.arrived && !was_missed(arrival.sequence);
  if (course == Fate::kBegins)
    return track_.run == channel_.note.run || arrival.upload.novelty != Novelty::kNew;
  return disagrees_before(channel_, track_, listing_, arrival.sequence, from);
}

// Two origins with the same bytes outvote the third, which may be down and would never say.
bool Arrivals::is_seconded(const Arrival& arrival) const {
  const auto seconds = [&](const std::optional<Upload>& upload) {
    return upload && upload->object == arrival.upload.object && upload->clock >= track_.fed &&
           (!upload->spent || arrival.upload.novelty == Novelty::kNew);
  };
  return std::ranges::count_if(file_of(arrival).uploads, seconds) > 1;
}

// Whether the bytes come by way of a copy that lags so far that the take has long gone past them.
bool Arrivals::straggles(const Arrival& arrival) const {
  const Lag& lag = channel_.note.lags[arrival.origin];
  const Duration tolerance = track_.target_duration / 2;
  if (lag.behind < tolerance || channel_.now() >= lag.seen + kMostLag) return false;
  const StreamClock made = arrival.upload.clock - lag.behind;
  if (could_stay(arrival) && !run_of(arrival)) return made < track_.began;
  return made < track_.fed + tolerance && !run_of(arrival);
}

Fate Arrivals::contest(const Arrival& arrival) const {
  const OriginIndex from = arrival.origin;
  const StreamClock came = arrival.upload.clock;
  const FileNote& file = file_of(arrival);
  // The take's bytes under this name were reaching another origin at the same moment.
  const bool runs_beside = !file.versions.empty() && !file.versions.back().was_received_by(from) &&
                           file.is_at(track_.take, arrival.sequence) && listing_.next() >= track_.arrived &&
                           std::ranges::any_of(file.uploads, [&](const auto& other) {
                             return other && file.is_newest(other->object.digest) &&
                                    came < other->clock + track_.target_duration / 2;
                           });
  const bool goes_on = is_refused(channel_, track_, from) && listing_.next() >= track_.copies[from].next;
  if (track_.fed <= came && !runs_beside && !goes_on && !straggles(arrival) &&
      course_of(arrival) != Fate::kLate) {
    return from == origin_ || !feeds(channel_, track_, origin_) ? Fate::kContested : Fate::kNotMeant;
  }
  if (from != origin_) return Fate::kNotMeant;
  // They may be the first of three copies to come.
  return !goes_on && channel_.now() < came + kDoubt ? Fate::kInDoubt : Fate::kDiverged;
}

bool Arrivals::is_doubtful(const Arrival& arrival, Fate course) const {
  const Sequence sequence = arrival.sequence;
  const StreamClock came = arrival.upload.clock;
  const Duration tolerance = listing_.at(sequence).duration / 2;
  const bool came_after = came > heard_;
  // Known bytes may be a stale request, and new ones on their way.
  if (arrival.upload.novelty != Novelty::kNew && !track_.replays &&
      (course == Fate::kContinues || !is_alone(channel_, track_, origin_)))
    return true;
  // The listing may be from before a restart, and the bytes' own about to come.
  const bool is_young = sequence <= kLastYoung;
  if (came > heard_ + tolerance && (file_of(arrival).take != 0 || is_young)) return true;
  if (came_after && is_young && listing_.ended) return true;
  if (course == Fate::kBegins && arrival.origin != origin_ &&
      (came_after ? feeds(channel_, track_, arrival.origin)
                  : feeds(channel_, track_, origin_) && !went_back()))
    return true;
  // Another track may bring the first segments, which this one has lost.
  if (course == Fate::kBegins && is_young && sequence > listing_.first && track_.number && !run_of(arrival))
    return true;
  if (is_young && came + tolerance < heard_ && sequence + 1 == listing_.next() && !listing_.ended &&
      track_.take != 0)
    return true;
  const auto newest = newest_run(channel_);
  if (!is_young || !newest) return false;
  // They are late for the newest run, or else the first of one that other tracks are about to begin.
  return (course != Fate::kBegins || !track_.number || run_of(arrival)) &&
         (sequence + newest->offset < static_cast<Sequence>(newest->end) ||
          std::ranges::any_of(channel_.tracks,
                              [&](const TrackNote& other) {
                                return &other != &track_ &&
                                       (other.is_contested() || other.doubting_until > 0s);
                              })) &&
         lateness(*newest, sighting(arrival)) > tolerance;
}

bool Arrivals::fits_take() const {
  return connects() && !is_redated() && !is_out_of_reach(listing_.next() - 1) &&
         !is_refused(channel_, track_, origin_) &&
         !(has_rival(channel_, track_, origin_) &&
           disagrees_before(channel_, track_, listing_, listing_.next() - 1, origin_));
}

bool Arrivals::went_back() const {
  const Copy& copy = track_.copies[origin_];
  return copy.take == track_.take && listing_.next() < copy.next;
}

bool Arrivals::is_open(Sequence sequence) const {
  const auto awaited = track_.awaited.find(sequence);
  return awaited == track_.awaited.end() ? sequence >= std::max(track_.head, track_.slid_out)
                                         : !awaited->second.bytes;
}

// Whether the take has gone past the place, and no bytes have come for it.
bool Arrivals::was_missed(Sequence sequence) const {
  if (is_open(sequence)) return false;
  const FileNote* file = channel_.file(listing_.at(sequence).path);
  if (file != nullptr && file->is_at(track_.take, sequence)) return file->missed && !file->came_late;
  return sequence >=
         std::min(track_.unlisted, track_.fed == StreamClock() ? track_.unlisted : track_.arrived);
}

// Whether the listing begins no later than the take, or the other tracks, have got to.
bool Arrivals::connects() const {
  return listing_.first <= std::max(track_.unlisted, track_.head + numbers_owed(channel_, track_));
}

// Whether a live take cannot have got this far yet, and an earlier take had: a request from before a restart.
bool Arrivals::is_out_of_reach(Sequence sequence) const {
  const Sequence skipped = sequence - std::max(track_.arrived, track_.head + numbers_owed(channel_, track_));
  const Duration silent = channel_.now() - track_.fed;
  if (skipped <= 1 || silent >= track_.silence() || sequence == listing_.first) return false;
  const auto run = newest_run(channel_);
  if (run && run->id == track_.run && is_on_time(*run, {listing_, sequence, channel_.now()})) return false;
  const FileNote* before = channel_.file(listing_.at(sequence - 1).path);
  return before != nullptr && before->take != 0 && before->take != track_.take &&
         before->sequence == sequence - 1 && std::ranges::none_of(kEveryOrigin, [&](OriginIndex from) {
           const Upload* upload = unspent(track_, *before, from);
           return upload != nullptr && upload->novelty == Novelty::kNew;
         });
}

Arrivals::Dating Arrivals::dating() const {
  const auto run = newest_run(channel_);
  if (run && run->id == track_.run && track_.number && has_date_of(*run, {listing_, listing_.first}))
    return Dating::kSame;
  for (Sequence sequence = std::min(listing_.next(), track_.unlisted); sequence-- > listing_.first;) {
    const ListedSegment& segment = listing_.at(sequence);
    const FileNote* file = segment.date ? channel_.file(segment.path) : nullptr;
    if (file == nullptr || !file->date || file->missed || !file->is_at(track_.take, sequence)) continue;
    if (has_same_date(*file, segment)) return Dating::kSame;
    return *segment.date < *file->date ? Dating::kEarlier : Dating::kLater;
  }
  const auto& first = listing_.segments.front().date;
  const bool is_past =
      first && track_.date && listing_.first >= track_.arrived && *first + kDateTolerance < *track_.date;
  return is_past ? Dating::kEarlier : Dating::kUnknown;
}

Sighting Arrivals::sighting(const Arrival& arrival) const {
  const StreamClock came = arrival.upload.clock;
  const Duration overtaken_by = listing_.ended ? 0s : listing_.at(arrival.sequence).duration * 7 / 8;
  return {listing_, arrival.sequence, came, came <= heard_ + overtaken_by};
}

const FileNote& Arrivals::file_of(const Arrival& arrival) const {
  return *channel_.file(listing_.at(arrival.sequence).path);
}

}  // namespace tidewave::ingest
