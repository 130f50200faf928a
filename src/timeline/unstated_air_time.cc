#include "timeline/unstated_air_time.h"

#include "timeline/earlier_masters.h"

namespace tidewave::timeline {
namespace {

using std::chrono::abs;

// Right clocks differ by less, and the stream clock loses less in an election.
constexpr Duration kLeastClockJump = 5s;
// Without dates no third clock can decide. So a clock that has jumped is believed once it has held for as
// long as the one before it did, within these bounds.
constexpr Duration kShortestDoubt = 1min;
constexpr Duration kLongestDoubt = 1h;

class UnstatedAirTimer {
 public:
  UnstatedAirTimer(Event& event, TrackId id, const Slot& slot) : event_(event), id_(id), slot_(slot) {
    for (const LeadTrack& lead : lead_tracks(event)) look_at(lead.track);
  }

  std::optional<WallTime> time() {
    const std::optional<WallTime> claimed = slot_.claimed_time();
    if (slot_.date && claimed && (slot_.kind != Slot::Kind::kGap || begins_run())) return by_date(*claimed);
    if (twin_ != nullptr) return counted_from(*twin_);
    if (newest_ != nullptr && slot_.date && claimed) return *claimed + correction_of(*newest_);
    if (newest_ != nullptr && (!claimed || (!is_lead_ && shares_axis(*newest_))))
      return counted_from(*newest_);
    return claimed && !slot_.date ? by_publication(*claimed + slot_.duration) - slot_.duration : claimed;
  }

 private:
  void look_at(TrackId id) {
    is_lead_ |= id == id_;
    const Track& track = *event_.tracks[id];
    if (track.blocks.empty()) return;
    const auto progress = [](const Slot& slot) {
      return std::tuple(slot.end_place(), -slot.added, slot.position);
    };
    if (track.newest().time() && (newest_ == nullptr || progress(track.newest()) > progress(*newest_)))
      newest_ = &track.newest();
    const Slot* twin = id == id_ ? nullptr : twin_in(track);
    if (twin != nullptr && twin->time() && twin->kind != Slot::Kind::kGap &&
        (twin_ == nullptr || twin->position < twin_->position))
      twin_ = twin;
  }

  const Slot* twin_in(const Track& track) const {
    const Number own = event_.tracks[id_]->next;
    if ((track.has(own) ? track.at(own) : track.newest()).placement.is_level_with(slot_.placement))
      return track.has(own) ? &track.at(own) : nullptr;
    Number number = track.next;
    while (track.has(number - 1) && track.at(number - 1).reaches(slot_.end_place())) --number;
    return track.has(number) && shares_axis(track.at(number)) ? &track.at(number) : nullptr;
  }

  bool shares_axis(const Slot& other) const {
    return other.placement.discontinuity_sequence == slot_.placement.discontinuity_sequence;
  }

  // No lead track has passed its discontinuity, so none has judged its dates.
  bool begins_run() const {
    return newest_ != nullptr &&
           newest_->placement.discontinuity_sequence < slot_.placement.discontinuity_sequence;
  }

  WallTime counted_from(const Slot& other) const {
    return other.time().value_or(WallTime()) +
           (shares_axis(other) ? slot_.place().time - other.place().time : other.duration);
  }

  static Duration correction_of(const Slot& slot) {
    return slot.date ? slot.time().value_or(WallTime()) - slot.claimed_time().value_or(WallTime()) : 0s;
  }

  // Where the dates and the time that has passed disagree, the proposer's clock decides.
  WallTime by_date(WallTime claimed) const {
    if (twin_ != nullptr && twin_->date) return claimed + correction_of(*twin_);
    if (newest_ == nullptr) return claimed;
    const WallTime next = counted_from(*newest_);
    const Duration passed = slot_.added - newest_->added;
    const Duration most_passed = std::max(passed, slot_.published_time() - newest_->published_time());
    const auto fits = [&](WallTime time) {
      return next - kMostRenditionLag <= time && time <= next + most_passed + kLeastClockJump;
    };
    const WallTime witness = slot_.published_time();
    WallTime counted = claimed + correction_of(*newest_);
    if (!fits(counted)) {
      if (fits(claimed)) return claimed;
      counted = next + (shares_axis(*newest_) ? 0s : std::max<Duration>(passed - slot_.duration, 0s));
      if (abs(counted - witness) > 2 * kMostRenditionLag) return claimed;  // It bears out neither.
    }
    return abs(claimed - witness) <= abs(counted - witness) + kLeastClockJump ? claimed : counted;
  }

  // Takes and gives the slot's end, which is when both clocks were read.
  WallTime by_publication(WallTime claimed) {
    const StreamClock now = slot_.added;
    if (!event_.believed_clock || newest_ == nullptr) {
      event_.believed_clock = {claimed - now, now, now};
      return claimed;
    }
    BelievedClock& clock = *event_.believed_clock;
    // The stream clock stands while there is no leader. A backlog then shows how long that was.
    const WallTime counted =
        std::max(clock.zero + now, std::min(counted_from(*newest_) + slot_.duration, claimed));
    const Duration passed = now - newest_->added;
    const Duration doubted = now - clock.until;
    const bool agrees = abs(claimed - counted) <= kLeastClockJump + allowing_for_slew(passed) - passed;
    const bool may_follow_outage =
        claimed > counted && !shares_axis(*newest_) && doubted - passed <= kMostRenditionLag;
    const bool has_held =
        doubted - passed > std::clamp(clock.until - clock.since, kShortestDoubt, kLongestDoubt);
    if (!agrees && !may_follow_outage && !has_held) {
      clock.zero = counted - now;
      return counted;
    }
    clock = {claimed - now, agrees ? clock.since : now, now};
    return claimed;
  }

  Event& event_;
  const TrackId id_;
  const Slot& slot_;
  bool is_lead_ = false;
  const Slot* newest_ = nullptr;  // The furthest of any lead track, and of those the first to come.
  const Slot* twin_ = nullptr;    // The first of another lead track that had this media.
};

}  // namespace

void note_unstated_air_time(Event& event, TrackId track, Slot& slot) {
  if (const Track& own = *event.tracks[track];
      slot.date && slot.kind != Slot::Kind::kGap && !own.blocks.empty()) {
    // Nearly always, believed dates just go on.
    const Slot& last = own.newest();
    if (last.date && last.aired == WallTime() && last.end_time() == slot.time()) return;
  }
  const std::optional<WallTime> time = UnstatedAirTimer(event, track, slot).time();
  if (time && time != slot.claimed_time()) slot.aired = *time;
}

}  // namespace tidewave::timeline
