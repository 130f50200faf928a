#include "ingest/copies.h"

#include <algorithm>

#include "ingest/evidence.h"
#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/takes.h"

namespace tidewave::ingest {
namespace {

using Standing = Copy::Standing;

// One listing from one origin, on its way to being taken, held, set aside or made the start of a new take.
class Hearing {
 public:
  Hearing(ChannelDraft& channel, TrackNote& track, const Listing& listing, OriginIndex origin)
      : channel_(channel), track_(track), listing_(listing), origin_(origin), copy_(track.copies[origin]) {}

  void decide() {
    if (track_.take == 0) return take_over({listing_.first});
    const Evidence evidence = examine(channel_, track_, listing_, origin_);
    if (evidence.straggles) return straggle();
    if (evidence.premature) return copy_.astray || (copy_.whole && !in_take()) ? straggle() : hold();
    if (evidence.went_back && copy_.standing == Standing::kStraggling) catch_up();
    if (evidence.conflicts) return weigh_conflict(evidence);
    if (evidence.jumps) return challenge(copy_.standing == Standing::kTaken);
    if (evidence.agrees) trust();
    if (copy_.astray && !evidence.went_back) return challenge(false);
    if (in_take() && evidence.repeats && (evidence.went_back || copy_.replay)) return weigh_replay();

    // A playlist may overtake the segment that shows it to be a restart. After a take of one segment, it is
    // even the same playlist.
    const bool is_resent = copy_.whole && in_take() && listing_.next() == copy_.next;
    if (is_behind() && !evidence.confirmed && !is_resent) return hold();
    const bool first_again = listing_.segments.size() == 1 && listing_.next() == track_.unlisted &&
                             !listing_.ended && track_.awaited.empty();
    trust();
    take();
    if (first_again) hold();
  }

 private:
  void weigh_conflict(const Evidence& evidence) {
    const bool starts_anew = evidence.first_conflicts ? evidence.overwrites || is_behind() || !has_rival() ||
                                                            another_track_restarted()
                                                      : is_behind() && !copy_.whole && !has_rival();
    const bool was_waiting = copy_.astray && copy_.standing == Standing::kTaken;
    const bool went_back = evidence.went_back && (in_take() || was_refused() || is_behind());
    if (went_back || was_waiting || (starts_anew && !was_refused())) return challenge(true);
    const bool adds = listing_.next() > track_.unlisted;
    if (copy_.astray || !(evidence.overwrites || (adds && !has_rival()))) return challenge(false);
    // The packager rewrote a segment and went on. The published bytes stay.
    take();
    if (!adds) copy_.standing = Standing::kRefused;
  }

  // Equal bytes twice are a no-op, but so is a restart on the same input at first. A restart follows an end
  // or another track's restart, or goes on at the pace of a broadcast while the take does not.
  void weigh_replay() {
    if ((copy_.ended && !listing_.ended) || another_track_restarted()) return challenge(true);
    if (!copy_.replay || track_.advanced > copy_.replay->since) copy_.replay = {copy_.heard, listing_.next()};
    const bool is_paced = listing_.next() > copy_.replay->next &&
                          copy_.heard >= copy_.replay->since + track_.target_duration / 2;
    return is_paced ? challenge(true) : hold();
  }

  // `restarted`: the listing by itself looks like the beginning of a take.
  void challenge(bool restarted) {
    const bool begins_again = was_refused() && listing_.next() < copy_.next;
    const StreamClock since = begins_again ? channel_.now() : copy_.astray.value_or(channel_.now());
    copy_.astray = since;
    const bool goes_on = was_refused() && listing_.next() > copy_.next &&
                         (!track_.ended || listing_.next() > track_.unlisted + 1);
    if ((restarted || goes_on) && !is_fed(restarted)) {
      const Opening found = opening();
      return found.has_bytes ? take_over(found) : hold();
    }
    // The other copies may be about to restart too, unless they have gone on since.
    if (restarted && track_.advanced <= since) return hold();
    set_aside(Standing::kRefused);
  }

  // Whether another copy can be expected to go on with the take.
  bool is_fed(bool restarted) const {
    return has_rival() && channel_.now() < track_.advanced + track_.silence() &&
           !(restarted && another_track_restarted()) && !is_seconded();
  }

  // Whether another origin holds the same challenge. The third may be down, and would never say.
  bool is_seconded() const {
    const FileNote* file = channel_.file(listing_.segments.back().path);
    const Upload* own = file == nullptr ? nullptr : unspent(track_, *file, origin_);
    for (OriginIndex other = 0; own != nullptr && other < kOrigins; ++other) {
      const Upload* theirs = unspent(track_, *file, other);
      if (theirs != nullptr && theirs->object == own->object && is_waiting(track_.copies[other])) return true;
    }
    return false;
  }

  void take_over(const Opening& found) {
    // Other origins may be holding the same restart. Whatever else they hold is from the take that ends here.
    for (Copy& other : track_.copies) {
      if (is_waiting(other)) other.astray.reset();
      if (other.heard + kPatience < found.began) other.held.reset();
    }
    begin_take(channel_, track_, listing_, found);
    copy_.astray.reset();
    take();
  }

  void take() {
    extend_take(channel_, track_, listing_, origin_);
    copy_.whole =
        is_whole(channel_, track_, listing_, origin_) || (copy_.whole && listing_.next() == copy_.next);
    copy_.take = track_.take;
    conclude(Standing::kTaken);
  }

  void hold() { copy_.held = listing_; }

  void trust() {
    if (std::exchange(copy_.astray, {})) copy_.trusted_from = opening().began;
  }

  void catch_up() {
    trust();
    copy_.standing = Standing::kTaken;
  }

  void straggle() {
    copy_.astray = channel_.now();
    copy_.take = 0;
    set_aside(Standing::kStraggling);
  }

  void set_aside(Standing standing) {
    discard_uploads(channel_, listing_, origin_, listing_.next());
    conclude(standing);
  }

  void conclude(Standing standing) {
    copy_.standing = standing;
    copy_.next = listing_.next();
    copy_.ended = listing_.ended;
    copy_.replay.reset();
  }

  static bool is_waiting(const Copy& copy) { return copy.held && copy.standing != Standing::kRefused; }
  bool another_track_restarted() const { return track_.run < channel_.note.run; }
  bool was_refused() const { return copy_.standing == Standing::kRefused; }
  bool in_take() const { return copy_.take == track_.take; }
  bool is_behind() const { return listing_.next() < track_.unlisted; }
  bool has_rival() const { return ingest::has_rival(channel_, track_, origin_); }
  Opening opening() const { return opening_of(channel_, track_, listing_, origin_); }

  ChannelDraft& channel_;
  TrackNote& track_;
  const Listing& listing_;
  OriginIndex origin_;
  Copy& copy_;  // It holds nothing while it is heard.
};

}  // namespace

void hear(ChannelDraft& channel, TrackNote& track, const Listing& listing, const Stamp& stamp) {
  Copy& copy = track.copies[stamp.origin];
  if (!stamp.follows(copy.stamp)) return;
  if (!is_astray(channel, track, stamp.origin)) {
    copy.astray.reset();
    copy.standing = Standing::kTaken;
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
    if (channel.now() > copy.heard + (copy.astray ? 3 * track.silence() : kPatience)) copy.held.reset();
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

}  // namespace tidewave::ingest
