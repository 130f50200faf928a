#include "timeline/unstated_air_time.h"

#include "timeline/clock_jumps.h"
#include "timeline/earlier_masters.h"

namespace tidewave::timeline {
namespace {

using std::chrono::abs;

class UnstatedAirTimer {
 public:
  UnstatedAirTimer(Event& event, TrackId id, const Slot& slot) : event_(event), id_(id), slot_(slot) {
    for (const LeadTrack& lead : lead_tracks(event)) look_at(lead.track);
  }

  std::optional<WallTime> time() {
    const std::optional<WallTime> claimed = slot_.claimed_time();
    if (slot_.date && claimed && (slot_.kind != Slot::Kind::kGap || begins_run())) return by_date(*claimed);
    if (twin_ != nullptr) return counted_from(*twin_, slot_);
    if (newest_ != nullptr && slot_.date && claimed) return *claimed + correction_of(*newest_);
    if (newest_ != nullptr && (!claimed || (!is_lead_ && shares_axis(*newest_))))
      return counted_from(*newest_, slot_);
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

  WallTime by_date(WallTime claimed) const {
    if (twin_ != nullptr && twin_->date) return claimed + correction_of(*twin_);
    return newest_ == nullptr ? claimed : judge_date(slot_, *newest_);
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
        std::max(clock.zero + now, std::min(counted_from(*newest_, slot_) + slot_.duration, claimed));
    const Duration passed = now - newest_->added;
    const Duration doubted = now - clock.until;
    const bool agrees = abs(claimed - counted) <= kLeastClockStep + allowing_for_slew(passed) - passed;
    const bool may_follow_outage =
        claimed > counted && !shares_axis(*newest_) && doubted - passed <= kMostRenditionLag;
    const bool has_held = doubted - passed > doubt_after(clock.until - clock.since);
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
