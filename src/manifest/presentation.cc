// Chooses what an MPD lists.
#include <bit>

#include "manifest/clip_master.h"
#include "manifest/mpd.h"

namespace tidewave::manifest {
namespace {

using timeline::DashPeriod;
using timeline::Interval;

template <class Predicate>
void erase_intervals(std::vector<DashPeriod>& periods, const Predicate& is_unwanted) {
  for (DashPeriod& period : periods) std::erase_if(period.intervals, is_unwanted);
  std::erase_if(periods, [](const DashPeriod& period) { return period.intervals.empty(); });
}

// Shaka Player plays no sound at all if the MPD that it begins with has a period without any. So such a
// period leaves as soon as live viewers have passed it.
WallTime end_of_passed_silence(const Event& event, const std::vector<DashPeriod>& periods) {
  const auto has_sound = [&](const DashPeriod& period) {
    return std::ranges::any_of(period.intervals.front().members, [&](const Interval::Member& member) {
      return has_kind(event.tracks[member.track]->at(member.last).decoding->streams, media::Kind::kAudio);
    });
  };
  for (std::size_t index = periods.size(); index-- > 1;) {
    const WallTime start = periods[index].start.presentation_time;
    if (has_sound(periods[index]) && !has_sound(periods[index - 1]) &&
        periods.back().intervals.back().end_time() - start > event.policy.effective_hold_back())
      return start;
  }
  return {};
}

int outage_steps_of(const timeline::State& state, const Event& event, const DashPeriod& last) {
  constexpr int kMostSteps = 20;
  const Duration waited = state.clock() - last.intervals.back().end.added;
  const auto hold_backs = static_cast<std::uint64_t>(waited / event.policy.effective_hold_back());
  return std::min(static_cast<int>(std::bit_width(hold_backs)), kMostSteps);
}

// That of its newest segment or silence.
std::string_view obstacle_of(const timeline::Track& track) {
  for (Number number = track.next; number-- > track.first;) {
    const Slot& slot = track.at(number);
    if (slot.kind != Slot::Kind::kGap || slot.is_silence()) return dash_obstacle(slot);
  }
  return "are missing";
}

Result<> check_any(const Event& event, const std::vector<TrackId>& tracks, std::string_view what) {
  const auto can_be_listed = [&](TrackId id) { return obstacle_of(*event.tracks[id]).empty(); };
  if (tracks.empty() || std::ranges::any_of(tracks, can_be_listed)) return {};
  return fail("this channel cannot be played as DASH: its {} {}", what,
              obstacle_of(*event.tracks[tracks[0]]));
}

std::shared_ptr<const timeline::Track> narrowed(timeline::Track track,
                                                const timeline::Clip::Numbers& numbers) {
  using timeline::Track;
  track.first = std::max(track.first, numbers.first);
  track.next = std::min(track.next, numbers.next);
  if (track.first >= track.next) return std::make_shared<Track>();
  const Number last = track.next - 1 - track.first_of_blocks;
  track.blocks.resize(last / Track::kBlockSize + 1);
  auto block = std::make_shared<Track::Block>(*track.blocks.back());
  block->resize(last % Track::kBlockSize + 1);
  track.blocks.back() = std::move(block);
  return std::make_shared<Track>(std::move(track));
}

// How long the segments that have expired played, if they were like the first that is left. The range began
// within the first of them.
Duration expired_length(const Excerpt& excerpt, const Interval& first) {
  constexpr Duration kRounding = 2ms;  // Of dates and ranges.
  const Duration length = first.lead->timing.duration();
  if (excerpt.cuts.expired <= kRounding || length <= 0s) return 0s;
  return ((excerpt.cuts.expired - kRounding) / length + 1) * length;
}

}  // namespace

Result<> check_dash(const Event& event, const Master& master) {
  std::vector<TrackId> variants;
  std::vector<TrackId> video;
  std::vector<TrackId> audio;
  for (const timeline::Variant& variant : master.variants) {
    const timeline::Track& track = *event.tracks[variant.track];
    const auto decoding = track.first < track.next ? track.newest().decoding : nullptr;
    if (decoding && has_kind(decoding->streams, media::Kind::kVideo)) video.push_back(variant.track);
    variants.push_back(variant.track);
  }
  for (const timeline::Alternative& each : master.alternatives) {
    if (each.track && each.type == timeline::GroupType::kAudio) audio.push_back(*each.track);
  }
  return check_any(event, video.empty() ? variants : video, "segments").and_then([&] {
    return check_any(event, audio, "audio segments");
  });
}

PlaylistVersion Presentation::version() const {
  if (periods.empty()) return {.ended = is_finished};
  return {.next = static_cast<Number>(periods.back().intervals.back().end_time().time_since_epoch().count()),
          .ended = is_finished,
          .outage_steps = outage_steps};
}

Presentation live_presentation(const timeline::State& state, const Event& event, std::string_view site,
                               std::uint32_t asn) {
  std::vector<DashPeriod> periods = periods_of(event, state.site(site, asn), site);
  const timeline::MpdWindow window = mpd_window(event, periods);
  const WallTime first = std::max(window.first == nullptr ? WallTime() : window.first->start,
                                  end_of_passed_silence(event, periods));
  erase_intervals(periods, [&](const Interval& interval) { return interval.start < first; });
  const int outage_steps = periods.empty() || event.ended ? 0 : outage_steps_of(state, event, periods.back());
  return {.periods = std::move(periods),
          .is_finished = event.ended.has_value(),
          .outage_steps = outage_steps,
          .backlog = window.backlog};
}

Event replay_event(const Event& event, const timeline::Clip& clip, const timeline::PageSource& pages) {
  const auto master = std::make_shared<Master>(whole_clip_master(event, clip));
  std::vector<timeline::Extent> wanted(event.tracks.size());
  for (TrackId id = 0; std::size_t{id} < wanted.size(); ++id) {
    if (master->names(id)) wanted[id] = {clip.tracks[id].first, clip.tracks[id].next};
  }
  Event part = excerpt(event, wanted, pages);
  move_slots(part, clip);
  auto splices = std::make_shared<std::vector<timeline::Splices>>(wanted.size());
  for (std::size_t id = 0; id < wanted.size(); ++id)
    part.tracks[id] = narrowed(*part.tracks[id], {wanted[id].first, wanted[id].next});
  for (const timeline::Variant& variant : master->variants) {
    std::uint64_t& bandwidth = (*splices)[variant.track].bandwidth;
    bandwidth = std::max(bandwidth, variant.peak_bandwidth());
  }
  part.splices = std::make_shared<std::vector<timeline::SpliceStep>>(1, timeline::SpliceStep{0, splices});
  // A later rise must not change it.
  const auto is_before_rise = [](const auto& track) { return track->next <= track->raised_from; };
  if (event.first_target_duration != 0 && std::ranges::all_of(part.tracks, is_before_rise))
    part.policy.target_duration = event.first_target_duration;
  part.master = master;
  part.earlier_masters = nullptr;
  part.period_checkpoint = nullptr;
  for (const auto& each : part.tracks) {
    if (each->first < each->next) part.offered_at = std::max(part.offered_at, each->newest().position);
  }
  part.releases = {part.offered_at};
  part.ended = timeline::StreamClock();
  return part;
}

std::optional<Excerpt> replay_excerpt(const Event& event, const timeline::TimeRange& range,
                                      const timeline::PageSource& pages) {
  const std::optional<timeline::Clip> clip = clip_of(event, range, pages);
  if (!clip || progress_of(event, range) != timeline::Progress::kOver) return std::nullopt;
  Excerpt part{.event = replay_event(event, *clip, pages), .cuts = {clip->from, clip->until}};
  if (event.level >= kLevelThree && range.start < expired_until(event, range))
    part.cuts.expired = clip->times.start - range.start;
  timeline::IntervalReader reader(part.event, part.cuts);
  while (const std::optional<Interval> interval = reader.next()) {
    if (!interval->members.empty()) return part;
  }
  return std::nullopt;
}

Presentation replay_presentation(const Excerpt& excerpt) {
  std::vector<DashPeriod> periods = periods_of(excerpt.event, {}, {}, excerpt.cuts);
  const Duration expired = periods.empty() ? 0s : expired_length(excerpt, periods.front().intervals.front());
  WallTime next(expired);
  for (DashPeriod& period : periods) {
    const Duration shift = next - period.intervals.front().start;
    period.start.presentation_time = next;
    period.start.media_time = period.intervals.front().media_time();
    for (Interval& interval : period.intervals) interval.start += shift;
    next = period.intervals.back().end_time();
  }
  // The first period still begins at zero, as far as its timestamps allow.
  if (expired > 0s) {
    auto& start = periods.front().start;
    const Duration earlier = std::clamp(start.media_time, Duration(), expired);
    start.presentation_time -= earlier;
    start.media_time -= earlier;
  }
  return {std::move(periods), true, true};
}

}  // namespace tidewave::manifest
