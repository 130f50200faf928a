#include "origin/publish/channel_status.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "ingest/ledger/source_status.h"
#include "manifest/playlist.h"
#include "timeline/lowering.h"
#include "timeline/target_duration.h"

namespace tidewave::origin {
namespace {

// By the stream clock, because the origins' wall clocks may be far apart. It moves at least every 5 s.
bool is_stalled(const timeline::Event& event, timeline::StreamClock clock) {
  const Duration timeout = 3 * std::chrono::seconds(event.policy.target_duration) + 2s;
  const auto goes_on = [&](const std::shared_ptr<const timeline::Track>& track) {
    for (auto number = track->next - 1; track->has(number) && clock - track->at(number).added <= timeout;
         --number) {
      if (track->at(number).kind == timeline::Slot::Kind::kSegment) return true;
    }
    return false;
  };
  if (event.ended) return false;
  if (!event.master) return std::ranges::none_of(event.tracks, goes_on);
  const timeline::Master& master = *event.master;
  const auto rank = [&](const timeline::Variant& variant) {
    return std::pair(variant.width != 0, std::ranges::count(master.alternatives, variant.track,
                                                            &timeline::Alternative::track) == 0);
  };
  // A master may offer its sound as a variant too, so only those count that most surely have pictures.
  std::pair<bool, bool> best;
  for (const timeline::Variant& variant : master.variants) best = std::max(best, rank(variant));
  return std::ranges::none_of(master.variants, [&](const timeline::Variant& each) {
    return rank(each) == best && goes_on(event.tracks[each.track]);
  });
}

void add_duration_problems(const std::string& name, const timeline::Event& event, NodeStatus& status) {
  const std::uint32_t target = event.policy.target_duration;
  if (event.first_target_duration != 0) {
    status.problems.push_back(
        {Problem::Severity::kNotice,
         fmt::format("{}: the target duration rose from {} s to {} s; set `target_duration` to begin with it",
                     name, event.first_target_duration, target)});
  }
  Duration longest{};
  for (std::size_t id = 0; id < event.tracks.size(); ++id) {
    const timeline::Track& track = *event.tracks[id];
    for (auto number = manifest::first_listed(event, {static_cast<timeline::TrackId>(id)});
         number < track.next; ++number) {
      if (exceeds_target(event, track.at(number))) longest = std::max(longest, track.at(number).duration);
    }
  }
  if (longest == Duration::zero()) return;
  status.problems.push_back(
      {Problem::Severity::kWarning,
       fmt::format("{}: a segment of {:.1f} s exceeds the target duration of {} s; "
                   "make key frames regular, or set `target_duration` for the next event",
                   name, to_seconds(longest), target)});
}

// Names the highest variant that a ceiling cannot bring down to the lowest of its kind.
void add_lowering_problem(const std::string& name, const timeline::Event& event, NodeStatus& status) {
  const timeline::Variant* stuck = nullptr;
  for (const timeline::Variant& variant : event.master->variants) {
    const timeline::Variant& floor = lowered_variant(event, variant, 1);
    const auto is_out_of_reach = [&](const timeline::Variant& other) {
      const bool is_alike =
          other.family == variant.family || (!other.ladder.empty() && other.ladder == variant.ladder);
      const timeline::TrackId lowest = lowered_variant(event, other, 1).track;
      return is_alike && other.bandwidth < floor.bandwidth && lowest != floor.track;
    };
    const bool is_higher = stuck == nullptr || floor.bandwidth > stuck->bandwidth;
    if (is_higher && std::ranges::any_of(event.master->variants, is_out_of_reach)) stuck = &floor;
  }
  if (stuck == nullptr) return;
  status.problems.push_back(
      {Problem::Severity::kNotice,
       fmt::format("{}: cannot be lowered below {} bit/s, as lower variants lag, have "
                   "other PIDs, audio or segment lengths, or cannot be read (see `splice_encrypted`)",
                   name, stuck->bandwidth)});
}

void add_clock_problems(const std::string& name, const timeline::Event& event, const ingest::Ledger& ledger,
                        NodeStatus& status) {
  constexpr Duration kStepShownFor = 1h;
  const auto* note = ingest::find_note(ledger.notes().tables().air_clocks, name + '/');
  if (note == nullptr) return;
  const timeline::AirClock& clock = *note;
  if (clock.step != 0s && (clock.doubts_step || ledger.upload_time() - clock.stepped < kStepShownFor)) {
    status.problems.push_back(
        {Problem::Severity::kWarning,
         fmt::format("{}: the origins' time stepped by {:+.0f} s, so clips may be off; check their clocks",
                     name, to_seconds(clock.step))});
  }
  const auto is_dated = [](const auto& track) { return !track->blocks.empty() && track->newest().date; };
  const Duration delay = clock.is_steady ? clock.lateness : 0s;
  const Duration off = clock.date_error == 0s ? delay : clock.date_error + clock.usual_delay;
  if (std::chrono::abs(off) > timeline::kLeastClockStep && std::ranges::any_of(event.tracks, is_dated)) {
    status.problems.push_back(
        {Problem::Severity::kWarning,
         fmt::format(
             "{}: the encoder's dates are {:.0f} s {} its uploads, so clips may be off; correct its clock, "
             "or send no dates",
             name, to_seconds(std::chrono::abs(off)), off > 0s ? "behind" : "ahead of")});
  }
}

// Whether viewers of some variant get another's segments under this ceiling.
bool lowers(const timeline::Event& event, std::uint64_t ceiling) {
  return event.master && std::ranges::any_of(event.master->variants, [&](const timeline::Variant& variant) {
           return lowered_variant(event, variant, ceiling).track != variant.track;
         });
}

// For a stalled channel whose encoder has sent an end marker that does not count.
void add_held_end(const std::string& name, const ingest::SourceStatus& sources, NodeStatus& status) {
  const auto& [sent, missing] = sources.end_markers;
  if (sent.empty() || !(sources.operator_ends || (sources.all_sources_end && !missing.empty()))) return;
  const std::string cause = sources.operator_ends
                                ? "its encoder has sent an end marker, but only an operator ends this event"
                                : fmt::format("an end marker has come from {}, but none from {}",
                                              fmt::join(sent, ", "), fmt::join(missing, ", "));
  status.problems.push_back(
      {Problem::Severity::kWarning,
       fmt::format("{0}: {1}; if the event is over, run `tidewave end {0}`", name, cause)});
}

void add_sources(const std::string& name, const ingest::Ledger& ledger, NodeStatus& status) {
  using State = ingest::SourceStatus::State;
  const ingest::SourceStatus sources = ingest::source_status(ledger, name);
  NodeStatus::Figures& figures = status.channels[name];
  if (figure(figures, "stalled") != 0) add_held_end(name, sources, status);
  double& backups = figures["backups"] = 0;
  for (const auto& [source, state] : sources.sources) {
    // The last source stays on air when it stops.
    if (state == State::kOnAir && !source.empty() && figure(figures, "stalled") != 0) {
      figures["source:" + source] = static_cast<double>(State::kSilent);
      continue;
    }
    figures["source:" + source] = static_cast<double>(state);
    backups += state == State::kStandingBy ? 1 : 0;
    if (state == State::kSilent) {
      status.problems.push_back(
          {Problem::Severity::kWarning,
           fmt::format("{}: source {} was sending and has stopped, so it cannot take over", name, source)});
    }
  }
}

}  // namespace

void add_channels(const ingest::Ledger& ledger, WallTime now, NodeStatus& status) {
  const timeline::State& state = ledger.state();
  for (const auto& [key, ceiling] : state.ceilings()) {
    if (ceiling.in_force() != 0) status.figures["ceiling:" + key] = static_cast<double>(ceiling.in_force());
  }
  // An operator's orders outlast the channel's events.
  for (const auto& [name, note] : ledger.notes().tables().channels) {
    if (note.taken_down) status.channels[name]["taken_down"] = 1;
    const timeline::Channel* channel = state.channel(name);
    if (!note.taken_down && note.operator_ended != ingest::kLongAgo &&
        (channel == nullptr || channel->newest().ended))
      status.channels[name] = {{"ended", 1}, {"ended_by_operator", 1}};
  }
  for (const auto& [name, channel] : state.channels()) {
    const timeline::Event& event = channel->newest();
    NodeStatus::Figures& figures = status.channels[name];
    figures["renditions"] = static_cast<double>(event.tracks.size());
    figures["ended"] = event.ended ? 1 : 0;
    if (event.frontier() > 0) {
      figures["last_segment"] = static_cast<double>(event.frontier() - 1);
      figures["segment_age_seconds"] = to_seconds(now - event.last_published);
      figures["stalled"] = is_stalled(event, state.clock()) ? 1 : 0;
    }
    for (const auto& [site, ceiling] : state.ceilings()) {
      if (lowers(event, ceiling.in_force()))
        figures["ceiling:" + site] = static_cast<double>(ceiling.in_force());
    }
    if (!event.ended) add_sources(name, ledger, status);
    if (event.ended || !event.master) continue;
    add_duration_problems(name, event, status);
    add_lowering_problem(name, event, status);
    add_clock_problems(name, event, ledger, status);
  }
}

}  // namespace tidewave::origin
