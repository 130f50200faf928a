#include "timeline/periods.h"

#include <boost/range/adaptor/reversed.hpp>
#include <limits>
#include <set>

#include "base/text.h"
#include "timeline/gaps.h"
#include "timeline/live_window.h"
#include "timeline/lowering.h"
#include "timeline/release.h"

namespace tidewave::timeline {
namespace {

// Of one track: half an hour of gaps of 2 s.
constexpr Number kMostKeptForMpd = 1024;

// A variant is left out where HLS lists a lower one's segment in its place, so caches fetch the same for
// both.
std::uint64_t tracks_under_ceiling(const Event& event, const Site& site, const Interval& interval) {
  std::uint64_t tracks = 0;
  for (const Interval::Member& member : interval.members) {
    const TrackId source = lowering_source(event, site, member.track, member.last);
    const bool has_source = std::ranges::count(interval.members, source, &Interval::Member::track) > 0;
    tracks |= std::uint64_t{1} << (has_source ? source : member.track);
  }
  return tracks;
}

// The period that is open after the interval.
PeriodStart period_after(const PeriodStart& open, const Event& event, const Site& site,
                         const Interval& interval) {
  const std::uint64_t tracks = tracks_under_ceiling(event, site, interval);
  const bool goes_on = tracks == open.tracks && (tracks & interval.continued) == tracks;
  return goes_on ? open : PeriodStart{interval.start, interval.media_time(), tracks};
}

std::string period_key(std::string_view site, std::uint32_t asn) {
  return asn == 0 ? std::string(site) : fmt::format("{}@{}", isp_key(asn), site);
}

PeriodStart period_at(const PeriodCheckpoint* checkpoint, std::string_view site, std::uint32_t asn) {
  if (checkpoint == nullptr) return {};
  for (const std::uint32_t isp : {asn, 0U}) {
    for (const std::string_view name : {site, std::string_view()}) {
      const auto own = checkpoint->sites.find(period_key(name, isp));
      if (own != checkpoint->sites.end()) return own->second;
    }
  }
  return checkpoint->period;
}

// A track that is no member counts too, as the checkpoint passes an interval once any track has lost its
// slots.
Number first_within(const Interval& interval, TrackId id, const Track& track) {
  const auto member = std::ranges::find(interval.members, id, &Interval::Member::track);
  if (member != interval.members.end()) return member->first;
  Number first = track.first;
  while (first < track.next && !track.at(first).goes_beyond(interval.lead->place())) ++first;
  return first;
}

}  // namespace

std::vector<DashPeriod> periods_of(const Event& event, const Site& site, std::string_view site_name,
                                   const Cuts& cuts) {
  std::vector<DashPeriod> periods;
  const Position released = released_through(event, site);
  PeriodStart open = period_at(event.period_checkpoint.get(), site_name, site.asn);
  IntervalReader reader(event, cuts);
  for (auto interval = reader.next(); interval && interval->end.decided <= released;
       interval = reader.next()) {
    open = period_after(open, event, site, *interval);
    if (open.tracks == 0) continue;
    if (periods.empty() || periods.back().start != open) periods.push_back({open});
    std::erase_if(interval->members,
                  [&](const Interval::Member& member) { return (open.tracks >> member.track & 1) == 0; });
    periods.back().intervals.push_back(*std::move(interval));
  }
  return periods;
}

MpdWindow mpd_window(const Event& event, const std::vector<DashPeriod>& periods) {
  // A rise must not bring back what has left.
  const std::uint32_t target =
      event.first_target_duration != 0 ? event.first_target_duration : event.policy.target_duration;
  MpdWindow window;
  const Duration span = event.policy.listed_span(false);
  Duration followed_by{};
  Duration within_span{};
  Number count = 0;
  for (const DashPeriod& period : boost::adaptors::reverse(periods)) {
    for (const Interval& interval : boost::adaptors::reverse(period.intervals)) {
      const Duration waited = periods.back().intervals.back().end.added - interval.end.added;
      const bool is_within_span = followed_by < span;
      const bool is_backlog = ++count <= kLongestBacklog &&
                              is_kept_as_backlog(interval.lead->behind, waited, followed_by, target);
      followed_by += interval.end_time() - interval.start;
      if (is_within_span) within_span = followed_by;
      if (is_within_span || is_backlog) window = {&interval, followed_by - within_span};
    }
  }
  return window;
}

std::vector<Number> first_needed_by_mpd(const Event& event, const Site& slowest) {
  const std::vector<DashPeriod> periods = periods_of(event, slowest, {});
  const Interval* oldest = mpd_window(event, periods).first;
  std::vector<Number> firsts;
  for (TrackId id = 0; std::size_t{id} < event.tracks.size(); ++id) {
    const Track& track = *event.tracks[id];
    const Number first =
        oldest == nullptr ? std::numeric_limits<Number>::max() : first_within(*oldest, id, track);
    firsts.push_back(std::max(first - std::min(first, kPlaylistContext),
                              track.next - std::min(track.next, kMostKeptForMpd)));
  }
  return firsts;
}

std::shared_ptr<const PeriodCheckpoint> checkpoint_for(const Event& trimmed, const Event& event,
                                                       const State::CeilingSteps& ceilings) {
  std::vector<Interval> passed;
  for (IntervalReader reader(event); reader.needs_more_than(trimmed);) {
    std::optional<Interval> interval = reader.next();
    if (!interval) break;
    passed.push_back(*std::move(interval));
  }
  if (passed.empty()) return event.period_checkpoint;

  // Those that have a ceiling's steps, or a period of their own. The first of each stands for all others.
  std::set<std::string_view> sites{""};
  std::set<std::uint32_t> isps{0};
  for (const auto& [key, steps] : ceilings) {
    const std::uint32_t asn = asn_of_key(key);
    isps.insert(asn);
    if (asn == 0) sites.insert(key);
  }
  if (event.period_checkpoint) {
    for (const auto& [key, period] : event.period_checkpoint->sites) {
      std::string_view site = key;
      if (site.find('@') != std::string_view::npos) isps.insert(asn_of_key(take_until(site, '@')));
      sites.insert(site);
    }
  }

  const auto steps_of = [&](std::string_view key) {
    const auto steps = ceilings.find(key);
    return steps == ceilings.end() ? std::span<const CeilingStep>() : std::span(*steps->second);
  };
  const auto period_of = [&](std::string_view name, std::uint32_t asn) {
    const Site site{.ceilings = steps_of(name), .isp_ceilings = steps_of(isp_key(asn))};
    PeriodStart open = period_at(event.period_checkpoint.get(), name, asn);
    for (const Interval& interval : passed) open = period_after(open, event, site, interval);
    return open;
  };
  // In this order each comes after all that period_at() would give in its place.
  auto next = std::make_shared<PeriodCheckpoint>(PeriodCheckpoint{passed.back().end, period_of("", 0)});
  for (const std::uint32_t asn : isps) {
    for (const std::string_view site : sites) {
      const PeriodStart period = period_of(site, asn);
      if (period != period_at(next.get(), site, asn)) next->sites.emplace(period_key(site, asn), period);
    }
  }
  return next;
}

bool has_periods_of_its_own(const Event& event, std::uint32_t asn) {
  if (!event.period_checkpoint) return false;
  const std::string prefix = period_key("", asn);
  const auto first = event.period_checkpoint->sites.lower_bound(prefix);
  return first != event.period_checkpoint->sites.end() && first->first.starts_with(prefix);
}

}  // namespace tidewave::timeline
