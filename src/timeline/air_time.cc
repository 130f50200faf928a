#include "timeline/air_time.h"

#include "timeline/earlier_masters.h"
#include "timeline/edit.h"

namespace tidewave::timeline {
namespace {

using std::chrono::abs;

// Packagers and uploads vary by less.
constexpr Duration kLeastLateness = 1s;

// Returns whether it has taken a new time of day.
bool follow_wall_clock(AirClock& clock, const ClockReadings& now) {
  const WallTime zero = now.wall - now.upload;
  const Duration step = zero - clock.zero.value_or(zero);
  if (clock.zero && abs(step) <= kLeastClockStep) {
    clock.doubts_step = false;
    if (abs(step) > kLeastLateness / 2) clock.zero = zero;
    return false;
  }
  if (clock.zero) {
    if (!std::exchange(clock.doubts_step, true))
      std::tie(clock.step, clock.stepped) = std::pair(step, now.upload);
    if (now.upload - clock.stepped <= doubt_after(clock.stepped - clock.believed_since)) return false;
  }
  clock.zero = zero;
  clock.believed_since = now.upload;
  clock.doubts_step = false;
  return true;
}

class AirTimer {
 public:
  AirTimer(const Event& event, const auto& change, const ClockReadings& now)
      : event_(event),
        id_(change.track),
        now_(now),
        slot_{.added = now.stream,
              .duration = change.duration,
              .placement = change.placement,
              .published = now.wall},
        leads_(lead_tracks(event)) {
    const Track& own = *event.tracks[id_];
    if (!own.blocks.empty()) last_ = &own.newest();
    if (change.date) slot_.date = listed_date_after(last_, *change.date);
    for (const LeadTrack& lead : leads_) look_at(lead.track);
    for (TrackId id = 0; beside_ == nullptr && std::size_t{id} < event.tracks.size(); ++id)
      beside_ = nearest_in(*event.tracks[id]);
  }

  WallTime time_of_gap() const {
    if (slot_.date && beside_ == nullptr) return by_date();
    const Slot* known = twin_ != nullptr ? twin_ : beside_ != nullptr ? beside_ : newest_;
    return known != nullptr ? counted_from(*known, slot_) : slot_.published_time();
  }

  WallTime time_of_segment(const AddSegment& change, Duration made, AirClock& clock, WallTime latest) const {
    if (newest_ == nullptr) clock = {};
    const bool is_first_to_come = is_lead_ && twin_ == nullptr;
    const bool has_new_time = (is_first_to_come || !clock.zero) && follow_wall_clock(clock, now_);
    const WallTime seen = clock.zero.value_or(WallTime()) + made - slot_.duration;
    if (slot_.date) return is_first_to_come ? follow_uploads(by_date(), seen, clock) : by_date();
    if (twin_ != nullptr) return counted_from(*twin_, slot_);
    if (beside_ == nullptr || (is_lead_ && !has_period_begun_)) {
      // A tag alone, as at an ad break, takes no time.
      if (runs_on(change)) return counted_from(*last_, slot_);
      const WallTime began = has_new_time ? seen : std::min(seen, latest);
      if (is_lead_) {
        clock.lateness = 0s;
        note_lateness(seen - began, clock);
      }
      // A date may have come from a wrong clock.
      return newest_ == nullptr || newest_->date || has_new_time || is_in_later_period(*newest_)
                 ? began
                 : std::max(began, counted_from(*newest_, slot_));
    }
    const WallTime counted = counted_from(*beside_, slot_);
    if (!is_lead_) return counted;
    if (has_new_time && seen < counted - kMostRenditionLag) return seen;
    // Its hole may have held up the last upload, and the next hole this one. That is no steady delay.
    if (change.after_hole > 0s && !clock.is_steady) clock.lateness = 0s;
    return counted + correction(seen - counted, clock);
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
    const Slot* near = nearest_in(track);
    if (near == nullptr) return;
    if (beside_ == nullptr || progress(*near) > progress(*beside_)) beside_ = near;
    if (id != id_ && near->kind != Slot::Kind::kGap && near->reaches(slot_.end_place()) &&
        (twin_ == nullptr || near->position < twin_->position))
      twin_ = near;
    for (Number number = track.next - 1;
         !has_period_begun_ && track.has(number) && !is_in_earlier_period(track.at(number)); --number)
      has_period_begun_ = track.at(number).kind != Slot::Kind::kGap && shares_axis(track.at(number));
  }

  // The track's slot of this period that reaches this one's end, or else its last.
  const Slot* nearest_in(const Track& track) const {
    Number number = track.next;
    while (track.has(number - 1) && track.at(number - 1).reaches(slot_.end_place())) --number;
    for (const Number each : {number, number - 1}) {
      if (track.has(each) && shares_axis(track.at(each)) && track.at(each).time()) return &track.at(each);
    }
    return nullptr;
  }

  bool is_in_earlier_period(const Slot& other) const {
    return other.placement.discontinuity_sequence < slot_.placement.discontinuity_sequence;
  }
  bool is_in_later_period(const Slot& other) const {
    return other.placement.discontinuity_sequence > slot_.placement.discontinuity_sequence;
  }
  bool shares_axis(const Slot& other) const {
    return !is_in_earlier_period(other) && !is_in_later_period(other);
  }

  bool runs_on(const AddSegment& change) const {
    const Slot slot{.decoding = std::make_shared<Decoding>(change.decoding), .timing = change.timing};
    return last_ != nullptr && !last_->date && slot.runs_on_from(*last_);
  }

  WallTime claimed() const { return slot_.claimed_time().value_or(WallTime()); }

  WallTime by_date() const {
    const WallTime date = claimed();
    if (last_ != nullptr && last_->date && correction_of(*last_) == 0s && last_->end_time() == date)
      return date;
    if (twin_ != nullptr && twin_->date) return date + correction_of(*twin_);
    return newest_ == nullptr ? date : judge_date(slot_, *newest_);
  }

  // Dates that were refuted cannot tell of a pause in the input either. So the count follows the uploads, as
  // it does without dates, at the distance that it had from them.
  WallTime follow_uploads(WallTime time, WallTime seen, AirClock& clock) const {
    if (time == claimed()) {
      note_lateness(seen - time, clock);
      clock.usual_delay = clock.is_steady ? clock.lateness : 0s;
    } else if (beside_ == nullptr) {
      note_lateness(0s, clock);
    } else {
      time += correction(seen - clock.usual_delay - time, clock);
    }
    clock.date_error = time - claimed();
    return time;
  }

  // Returns the last one.
  Duration note_lateness(Duration lateness, AirClock& clock) const {
    const Duration before = clock.lateness;
    const Duration jitter = slot_.duration / 10;
    if (abs(lateness) <= kLeastLateness) lateness = 0s;
    const bool goes_on = before != 0s && lateness != 0s && (before > 0s) == (lateness > 0s);
    clock.is_steady = goes_on && lateness >= before - jitter;
    if (!goes_on) clock.late_since = lateness == 0s ? StreamClock() : now_.stream;
    if (!goes_on || abs(lateness - before) > jitter) clock.lateness = lateness;
    return before;
  }

  // Media that is late and catches up was held up on its way. If it stays late, the input has paused.
  Duration correction(Duration lateness, AirClock& clock) const {
    const Duration before = note_lateness(lateness, clock);
    if (!clock.is_steady || (lateness > 0s && awaits_a_lead(clock.late_since))) return 0s;
    // Slots never begin before those that they follow.
    const Duration most_back = std::min(slot_.duration, beside_->duration) / 2;
    const Duration by = lateness > 0s ? std::min(lateness, before) : std::max(lateness, -most_back);
    clock.lateness = lateness - by;
    return by;
  }

  // One that is cutting a long segment may be on time, while this one lags.
  bool awaits_a_lead(StreamClock since) const {
    return std::ranges::any_of(leads_, [&](const LeadTrack& lead) {
      const Track& track = *event_.tracks[lead.track];
      return !track.blocks.empty() && track.newest().kind == Slot::Kind::kSegment &&
             track.newest().added < since && now_.stream - since < kMostRenditionLag;
    });
  }

  const Event& event_;
  const TrackId id_;
  const ClockReadings now_;
  Slot slot_;
  const std::vector<LeadTrack> leads_;
  bool is_lead_ = false;
  bool has_period_begun_ = false;  // A lead track has a segment in it.
  const Slot* last_ = nullptr;     // Of its own track.
  const Slot* newest_ = nullptr;   // The furthest of any lead track, and of those the first to come.
  const Slot* twin_ = nullptr;     // The first of another lead track that had this media.
  const Slot* beside_ = nullptr;   // The nearest in its period: of a lead track, if one has any.
};

}  // namespace

WallTime air_time(const Event& event, const AddSegment& change, Duration made, const ClockReadings& now,
                  AirClock& clock, WallTime latest) {
  return AirTimer(event, change, now).time_of_segment(change, made, clock, latest);
}

WallTime air_time(const Event& event, const AddStandIn& change, const ClockReadings& now) {
  if (change.source) return event.tracks[*change.source]->at(change.number).time().value_or(now.wall);
  return AirTimer(event, change, now).time_of_gap();
}

}  // namespace tidewave::timeline
