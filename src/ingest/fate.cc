#include "ingest/fate.h"

#include <algorithm>

#include "ingest/limits.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

using Dating = Claim::Dating;

class Judge {
 public:
  Judge(const Claim& claim, const Arrival& arrival)
      : claim_(claim),
        channel_(claim.channel),
        track_(claim.track),
        listing_(claim.listing),
        arrival_(arrival),
        file_(*claim.file(arrival.sequence)),
        sequence_(arrival.sequence),
        came_(arrival.came()) {}

  Fate fate(bool may_doubt) const {
    const Fate alone = course();
    if (alone == Fate::kNotMeant) return alone;
    if (is_contested(alone)) return contest(alone);
    return may_doubt && channel_.now() < doubt_ends(claim_, arrival_) && is_doubtful(alone) ? Fate::kInDoubt
                                                                                            : alone;
  }

  std::optional<Run> run() const {
    return could_stay() ? better_run(channel_, track_, sighting())
                        : run_to_join(channel_, track_, sighting());
  }

 private:
  // Where the bytes belong if no other copy contests them.
  Fate course() const {
    if (track_.take == 0) return Fate::kBegins;
    if (could_stay()) {
      if (run()) return Fate::kBegins;
      return claim_.was_missed(sequence_) || claim_.is_out_of_reach(sequence_) ? Fate::kLate
                                                                               : Fate::kContinues;
    }
    if (claim_.dating() == Dating::kEarlier && is_live()) return Fate::kNotMeant;
    if (claim_.is_out_of_reach(sequence_)) return Fate::kLate;
    if (!is_newest()) return may_be_unlisted_opening() ? Fate::kBegins : Fate::kNotMeant;
    return had_time_to_restart() ? Fate::kBegins : Fate::kLate;
  }

  // Whether the take has a place for the bytes, be it one that it has given up.
  bool could_stay() const {
    if (track_.take == 0 || !claim_.connects()) return false;
    if (is_refused(channel_, track_, arrival_.origin) && !is_seconded()) return false;
    if (claim_.is_redated() && !listing_.at(sequence_).discontinuity) return false;
    return claim_.is_open(sequence_) || (claim_.was_missed(sequence_) && !may_share_a_missed_name());
  }

  // A restart's first segment may have the name of one that never came, and is then no latecomer.
  bool may_share_a_missed_name() const {
    if (claim_.dating() == Dating::kSame) return false;
    if (!track_.number) return is_young();
    return sequence_ < track_.arrived &&
           (claim_.went_back() || (is_young() && !has_rival(channel_, track_, claim_.origin)));
  }

  // A restart has made every segment that it lists, also those that were lost on the way.
  bool had_time_to_restart() const {
    const Sequence unseen = std::ssize(listing_.segments) - 1;
    return (unseen - 1) * duration() <= claim_.heard - track_.fed + duration() / 2 ||
           sequence_ + 1 >= track_.arrived || !is_live() || track_.run < channel_.note.run;
  }

  // New bytes under an older name are a restart's whose listing was lost, or else a stray request.
  bool may_be_unlisted_opening() const {
    if (came_ < track_.fed) return false;
    if (const auto found = run(); found && is_on_time(*found, sighting())) return true;
    if (listing_.ended && listing_.next() == track_.arrived) return false;

    for (Sequence later = sequence_ + 1; later < listing_.next(); ++later) {
      if (find_arrival(claim_, later, !arrival_.upload.is_new())) continue;
      return claim_.heard - track_.fed + duration() / 2 >= std::ssize(listing_.segments) * duration();
    }
    return true;
  }

  // Whether the bytes contradict a take that another origin can be expected to go on with.
  bool is_contested(Fate alone) const {
    // A refused copy that lags must not undo the end.
    if (was_refused() && track_.ended) return listing_.next() <= track_.unlisted + 1;
    if (is_seconded()) return false;
    if (straggles()) return true;
    const auto is_rival = [&](OriginIndex other) {
      return other != arrival_.origin && other != claim_.origin && feeds(channel_, track_, other);
    };
    if (channel_.now() >= track_.contested_until() || std::ranges::none_of(kEveryOrigin, is_rival))
      return false;
    if (was_refused()) return true;
    if (alone == Fate::kLate) return sequence_ < track_.arrived && !claim_.was_missed(sequence_);
    if (alone == Fate::kBegins)
      return (track_.run == channel_.note.run && !has_moved()) || !arrival_.upload.is_new();
    return disagrees_before(channel_, track_, listing_, sequence_, arrival_.origin);
  }

  Fate contest(Fate alone) const {
    const bool is_own = arrival_.origin == claim_.origin;
    const bool is_refuted =
        came_ < track_.fed || alone == Fate::kLate || was_refused() || runs_beside() || straggles();
    if (!is_refuted)
      return is_own || !feeds(channel_, track_, claim_.origin) ? Fate::kContested : Fate::kNotMeant;
    if (!is_own) return Fate::kNotMeant;
    // They may be the first of three copies to come.
    return !was_refused() && channel_.now() < came_ + kDoubt ? Fate::kInDoubt : Fate::kDiverged;
  }

  // Two origins with the same bytes outvote the third, which may be down and would never say.
  bool is_seconded() const {
    return std::ranges::count_if(file_.uploads, [&](const auto& upload) {
             return upload && upload->object == arrival_.upload.object && upload->clock >= track_.fed &&
                    (!upload->spent || arrival_.upload.is_new());
           }) > 1;
  }

  // Whether the take's bytes under this name were reaching another origin at the same moment.
  bool runs_beside() const {
    // A packager that keeps restarting may send two runs at once, after an outage.
    if (is_young() && !channel_.note.earlier_runs.empty()) return false;
    if (!file_.is_at(track_.take, sequence_) || file_.versions.empty() || listing_.next() < track_.arrived)
      return false;
    return !file_.versions.back().was_received_by(arrival_.origin) &&
           std::ranges::any_of(file_.uploads, [&](const auto& other) {
             return other && file_.is_newest(other->object.digest) && came_ < other->clock + track_.moment();
           });
  }

  // Whether the bytes come by way of a copy that lags so far that the take has gone past them.
  bool straggles() const {
    const Duration lag = lag_of(channel_, track_, arrival_.origin);
    if (lag == 0s || run()) return false;
    return came_ - lag < (could_stay() ? track_.began : track_.fed + track_.moment());
  }

  bool is_doubtful(Fate alone) const {
    // Known bytes may be a stale request, and new ones on their way.
    if (!arrival_.upload.is_new() && !track_.replays &&
        (alone == Fate::kContinues || !is_alone(channel_, track_, claim_.origin)))
      return true;
    // The listing may be from before a restart, and the bytes' own about to come.
    if (came_ > claim_.heard + track_.moment() && (file_.take != 0 || is_young())) return true;
    if (!is_young()) return false;
    if (came_ > claim_.heard && listing_.ended) return true;
    return (alone != Fate::kBegins || !track_.number || run()) && may_open_the_next_run();
  }

  // Bytes that are late for the newest run may be the first of one that other tracks are about to begin.
  bool may_open_the_next_run() const {
    const auto newest = newest_run(channel_);
    if (!newest || lateness(*newest, sighting()) <= duration() / 2) return false;
    // A track that is catching up is not held at every segment.
    if (came_ < track_.fed + track_.moment()) return false;
    return sequence_ + newest->offset < static_cast<Sequence>(newest->end);
  }

  Sighting sighting() const {
    const Duration may_overtake_by = listing_.ended ? 0s : duration() * 7 / 8;
    return {listing_, sequence_, came_, came_ <= claim_.heard + may_overtake_by};
  }

  // Whether the take's own packager has come over to this origin.
  bool has_moved() const {
    const Copy& copy = track_.copies[arrival_.origin];
    return copy.moved_here && copy.take == track_.take && copy.next >= track_.arrived;
  }
  bool was_refused() const {
    return is_refused(channel_, track_, arrival_.origin) &&
           listing_.next() >= track_.copies[arrival_.origin].next;
  }
  bool is_live() const { return channel_.now() < track_.fed + track_.silence(); }
  bool is_newest() const { return sequence_ == claim_.newest(); }
  bool is_young() const { return sequence_ <= kLastYoung; }
  Duration duration() const { return listing_.at(sequence_).duration; }

  const Claim& claim_;
  const ChannelDraft& channel_;
  const TrackNote& track_;
  const Listing& listing_;
  const Arrival& arrival_;
  const FileNote& file_;
  Sequence sequence_;
  StreamClock came_;
};

}  // namespace

Fate fate_of(const Claim& claim, const Arrival& arrival, bool may_doubt) {
  return Judge(claim, arrival).fate(may_doubt);
}

StreamClock doubt_ends(const Claim& claim, const Arrival& arrival) {
  const StreamClock began = std::max(claim.heard, arrival.came());
  StreamClock ends = began + kDoubt;
  // Another track's restart may be waiting for a copy to fall silent.
  for (const TrackNote& other : claim.channel.tracks) {
    if (other.is_contested() && &other != &claim.track)
      ends = std::max(ends, std::min(other.contested_until() + 1ms, began + other.silence()));
  }
  return ends;
}

std::optional<Run> run_of(const Claim& claim, const Arrival& arrival) {
  return Judge(claim, arrival).run();
}

}  // namespace tidewave::ingest
