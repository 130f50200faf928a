// An event's DASH periods, as one site lists them. See journal/dash.md.
//
// A period is a run of intervals (intervals.h) with the same tracks, init segments and keys. So one begins at
// each discontinuity and each lowering, and where a rendition is lost or comes back. Its start must never
// change, though its first slots leave the state within minutes. The event's checkpoint remembers it.
#pragma once

#include "timeline/intervals.h"
#include "timeline/state.h"

namespace tidewave::timeline {

struct DashPeriod {
  PeriodStart start;
  std::vector<Interval> intervals;  // Never empty. Their members are the period's tracks, in order.
};

// From the checkpoint to the last interval that is released to the site.
std::vector<DashPeriod> periods_of(const Event& event, const Site& site, std::string_view site_name,
                                   const Cuts& cuts = {});

// Where a live MPD of the periods begins. Only what it can list counts towards its window, so gaps do not.
struct MpdWindow {
  const Interval* first = nullptr;  // Null without periods.
  Duration backlog{};               // What it lists beyond its length, as a backlog. See live_window.h.
};
MpdWindow mpd_window(const Event& event, const std::vector<DashPeriod>& periods);

// By track: no live MPD depends on the slots below this number. While an MPD gets nothing new, a track keeps
// only a bounded number of slots for it.
std::vector<Number> first_needed_by_mpd(const Event& event, const Site& slowest);

// The checkpoint for `trimmed`, which is `event` without some of its oldest slots.
std::shared_ptr<const PeriodCheckpoint> checkpoint_for(const Event& trimmed, const Event& event,
                                                       const State::CeilingSteps& ceilings);
// Whether a ceiling of that ISP, perhaps a forgotten one, still decides where one of its periods starts.
bool has_periods_of_its_own(const Event& event, std::uint32_t asn);

}  // namespace tidewave::timeline
