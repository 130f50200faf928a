#include "media/mend.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "media/parse/boxes.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

// A number in the segment.
struct Field {
  std::string_view bytes;

  std::uint64_t value() const { return number_at(bytes, 0, bytes.size()); }
};

Field field_at(std::string_view content, std::size_t at, std::size_t size = 4) {
  return {at + size <= content.size() ? content.substr(at, size) : std::string_view()};
}

// Its times are in ticks from the first sample's decode time. A field is empty unless it is the sample's own.
struct SampleTimes {
  std::int64_t decoded = 0;
  std::int64_t shown = 0;
  std::uint32_t duration = 0;
  Field decode_time;  // Of its fragment, if it is the first there.
  Field own_duration;
  Field composition_offset;
};
using TrackTimes = std::vector<SampleTimes>;

// Adds those of a `traf`. False if they are more than any segment has.
bool add_times(std::string_view fragment, const Track& track, TrackTimes& all) {
  constexpr std::size_t kMostSamples = 1 << 16;
  const std::string_view header = box_at(fragment, {"tfhd"});
  const std::string_view time = box_at(fragment, {"tfdt"});
  const std::optional<std::size_t> place = place_of_default_duration(header);
  const Field shared = place ? field_at(header, *place) : Field();
  const std::size_t first = all.size();
  while (const auto box = take_box(fragment)) {
    if (box->type != "trun") continue;
    const RunTable run(box->content);
    if (all.size() + run.count > kMostSamples) return false;
    for (std::size_t row = 0; row < run.count; ++row) {
      SampleTimes sample{.decoded = all.empty() ? 0 : all.back().decoded + all.back().duration};
      if (run.has_durations) sample.own_duration = field_at(run.rows, row * run.stride);
      if (run.has_offsets) sample.composition_offset = field_at(run.rows, (row + 1) * run.stride - 4);
      sample.duration = run.has_durations ? sample.own_duration.value()
                        : place           ? shared.value()
                                          : track.default_duration;
      sample.shown = sample.decoded + static_cast<std::int32_t>(sample.composition_offset.value());
      all.push_back(sample);
    }
  }
  if (all.size() > first) all[first].decode_time = field_at(time, 4, time_size(time));
  if (all.size() == first + 1 && all.back().own_duration.bytes.empty()) all.back().own_duration = shared;
  return true;
}

// In the order of decoding.
TrackTimes times_of_track(std::string_view segment, const Track& track) {
  TrackTimes all;
  while (const auto outer = take_box(segment)) {
    for (std::string_view rest = outer->type == "moof" ? outer->content : "";
         const auto box = take_box(rest);) {
      if (box->type == "traf" && number_at(box_at(box->content, {"tfhd"}), 4, 4) == track.id &&
          !add_times(box->content, track, all))
        return {};
    }
  }
  return all;
}

std::uint32_t median_duration(TrackTimes samples) {
  const auto middle = samples.begin() + (std::ssize(samples) - 1) / 2;
  std::ranges::nth_element(samples, middle, {}, &SampleTimes::duration);
  return middle->duration;
}

std::int64_t first_shown(const TrackTimes& samples) {
  return std::ranges::min(samples, {}, &SampleTimes::shown).shown;
}

bool holds_hole(const SampleTimes& sample, std::uint32_t usual, const Track& track) {
  return !sample.own_duration.bytes.empty() && has_swallowed_hole(sample.duration, usual, track);
}

// The holes in a track's times. An encoder that reorders pictures reaches a hole some samples later in its
// decode times than in its presentation times, so each time is moved by where it lies, and not by its sample.
class Holes {
 public:
  Holes(TrackTimes samples, std::uint32_t usual, const Track& track) {
    for (const SampleTimes& sample : samples) {
      if (holds_hole(sample, usual, track)) add(sample.decoded, sample.decoded + sample.duration, usual);
    }
    // The decode times may reach the last one only in the next segment. No codec reorders by over 16
    // pictures.
    constexpr std::int64_t kWidestStep = 17;
    const std::int64_t end = samples.back().decoded + samples.back().duration;
    std::ranges::sort(samples, {}, &SampleTimes::shown);
    for (std::size_t at = 1; at < samples.size() && track.stream.kind == Kind::kVideo; ++at) {
      const std::int64_t from = samples[at - 1].shown;
      const std::int64_t to = samples[at].shown;
      if (std::midpoint(from, to) > end && to - from > kWidestStep * usual &&
          has_swallowed_hole(to - from, usual, track))
        add(from, to, usual);
    }
  }

  // The ticks of all that lie before this time.
  std::int64_t before(std::int64_t time = INT64_MAX) const {
    return std::prev(sums_.lower_bound(time))->second;
  }

 private:
  void add(std::int64_t from, std::int64_t to, std::uint32_t usual) {
    sums_.emplace(std::midpoint(from, to), before() + to - from - usual);
  }

  std::map<std::int64_t, std::int64_t> sums_{{INT64_MIN, 0}};  // By the middle of each.
};

std::optional<Samples> samples_in(std::string_view boxes, std::uint32_t track) {
  const std::vector<Samples> all = read_mp4(boxes).samples;
  const auto found = std::ranges::find(all, track, &Samples::track);
  return found == all.end() ? std::nullopt : std::optional(*found);
}

// A copy of the segment, which is made at the first change.
class Patch {
 public:
  explicit Patch(std::string_view segment) : segment_(segment) {}

  // The first picture keeps its presentation time, unless it holds a hole. At most `unstated` ticks of that
  // one lie before it.
  void close(const Holes& holes, const TrackTimes& samples, std::uint32_t usual, const Track& track,
             std::int64_t unstated) {
    std::int64_t before_first = holes.before(first_shown(samples));
    // ffmpeg begins a segment where the last one ended, so its first sample belongs after the hole.
    if (before_first == 0 && holds_hole(samples.front(), usual, track))
      before_first = std::min<std::int64_t>(samples.front().duration - usual, unstated);
    for (const SampleTimes& sample : samples) {
      add(sample.decode_time, before_first - holes.before(sample.decoded));
      if (holds_hole(sample, usual, track)) set(sample.own_duration, usual);
      // If that was its only sample, ffmpeg shows the next segment's first one before the hole too.
      const std::int64_t early = sample.decoded - sample.shown;
      if (track.stream.kind == Kind::kAudio && early > 0 && has_swallowed_hole(early, usual, track)) {
        set(sample.composition_offset, 0);
      } else {
        add(sample.composition_offset, holes.before(sample.decoded) - holes.before(sample.shown));
      }
    }
  }

  bool is_empty() const { return copy_.empty(); }
  std::optional<std::string> finish(const Reading& init) {
    for (const Track& track : init.tracks) correct_indexes(track);
    return std::move(copy_);
  }

 private:
  // Makes each `sidx` of the track say what its fragments now do (ISO 14496-12, 8.16.3).
  void correct_indexes(const Track& track) {
    for (std::string_view rest = segment_; const auto box = take_box(rest);) {
      const std::string_view index = box->content;
      if (box->type != "sidx" || number_at(index, 4, 4) != track.id) continue;
      const auto ticks = [&](std::int64_t own) {
        return rescale(own, track.timescale, number_at(index, 8, 4));
      };
      const std::size_t size = time_size(index);
      const std::size_t first = 16 + 2 * size;
      const std::size_t end = std::min(index.size(), first + 12 * number_at(index, first - 2, 2));
      std::string_view indexed = after(rest, number_at(index, 12 + size, size));
      for (std::size_t at = first; at < end && !indexed.empty(); at += 12) {
        const std::string_view piece = indexed.substr(0, number_at(index, at, 4) & 0x7FFFFFFF);
        indexed.remove_prefix(piece.size());
        const auto before = samples_in(piece, track.id);
        const auto now = samples_in(std::string_view(copy_).substr(place_of(piece), piece.size()), track.id);
        if (!before || !now || before == now) continue;
        if (at == first) add(field_at(index, 12, size), ticks(now->start) - ticks(before->start));
        set(field_at(index, at + 4), ticks(timing_of(track, *now).length));
      }
    }
  }

  std::size_t place_of(std::string_view part) const { return part.data() - segment_.data(); }

  void add(Field field, std::uint64_t more) { set(field, field.value() + more); }
  void set(Field field, std::uint64_t value) {
    if (field.bytes.empty() || value == field.value()) return;
    if (copy_.empty()) copy_ = segment_;
    for (std::size_t left = field.bytes.size(); left > 0; --left, value >>= 8)
      copy_[place_of(field.bytes) + left - 1] = static_cast<char>(value);
  }

  std::string_view segment_;
  std::string copy_;
};

Duration duration_of(std::int64_t ticks, const Track& track) {
  return Duration(rescale(ticks, track.timescale, Duration::period::den));
}

}  // namespace

// What a segment's own samples say.
struct Mender::Draft {
  std::size_t rendition = 0;
  std::optional<std::string> mended;
  Medians medians;
  Duration from{};  // Its timestamps as it came.
  Duration until{};
  // If it has a hole: another track that lasts until then plays through that.
  std::optional<Duration> within_hole;
  bool has_pictures = false;
};

Mender::Draft Mender::draft_of(std::size_t rendition, std::string_view segment, const Reading& init,
                               Duration stated) const {
  const auto seen = renditions_.find(rendition);
  const Medians last_medians = seen == renditions_.end() ? Medians() : seen->second.medians;
  Draft draft{.rendition = rendition};
  Patch patch(segment);
  Duration longest{};  // Of the tracks, once they are mended.
  Duration within_hole = Duration::max();
  for (const Track& track : init.tracks) {
    const std::optional<Samples> samples = samples_in(segment, track.id);
    const Timing timing = samples ? timing_of(track, *samples) : Timing{};
    if (timing.length == 0 || track.stream.kind > Kind::kAudio) continue;
    const TrackTimes times = times_of_track(segment, track);
    if (times.empty()) return {};
    std::uint32_t usual = draft.medians[track.id] = median_duration(times);
    if (times.size() < kFewestToCompare && last_medians.contains(track.id))
      usual = std::min(usual, last_medians.at(track.id));
    const Duration excess = timing.duration() - (track.stream.kind == Kind::kVideo ? stated : 0s);
    const std::int64_t unstated =
        excess > kLongestStep / 2 ? rescale(excess.count(), Duration::period::den, track.timescale) : 0;
    const Holes holes(times, usual, track);
    patch.close(holes, times, usual, track, unstated);
    const Duration left = timing.duration() - duration_of(holes.before(timing.length), track);
    longest = std::max(longest, left);
    // One before the first picture moves none.
    if (const std::int64_t inner = holes.before() - holes.before(first_shown(times)); inner > 0)
      within_hole = std::min(within_hole, left + duration_of(inner, track) / 2);
  }
  if (patch.is_empty() || longest > within_hole) return draft;
  draft.mended = patch.finish(init);
  const Description sent = describe(read_mp4(segment), &init);
  draft.from = sent.timing.start_time();
  draft.until = draft.from + sent.timing.duration();
  if (within_hole != Duration::max()) draft.within_hole = draft.from + within_hole;
  draft.has_pictures = has_kind(sent.streams, Kind::kVideo);
  return draft;
}

// Variants must agree, though sound may have come since the first of them was mended.
bool Mender::depends_on_sound(const Draft& draft) const {
  return draft.has_pictures && draft.within_hole && std::ranges::none_of(renditions_, [&](const auto& each) {
           return each.first != draft.rendition &&
                  each.second.last_mended == std::pair(draft.from, draft.until);
         });
}

bool Mender::stands_still(const Draft& draft) const {
  return depends_on_sound(draft) && std::ranges::any_of(renditions_, [&](const auto& each) {
           const std::optional<Sound>& sound = each.second.sound;
           return sound && sound->from <= draft.from + kLongestStep / 2 && draft.within_hole <= sound->until;
         });
}

Duration Mender::wait_for_sound(std::size_t rendition, std::string_view segment, const Reading& init,
                                Duration stated) const {
  const Draft draft = draft_of(rendition, segment, init, stated);
  Duration wait{};
  if (!depends_on_sound(draft) || stands_still(draft)) return wait;
  for (const auto& [id, seen] : renditions_) {
    const std::optional<Sound>& sound = seen.sound;
    if (!sound || sound->from > draft.from + kLongestStep / 2 ||
        (sound->ends_with_hole && sound->until > draft.from))
      continue;
    // If it plays on, its next segment ends so much after these pictures. A multiplex may have it later
    // still.
    const Duration ahead = sound->until + sound->last_length - draft.until;
    wait = std::max(wait, std::clamp(ahead, Duration(), sound->last_length) + kLongestStep);
  }
  return wait;
}

std::optional<std::string> Mender::mend(std::size_t rendition, std::string_view segment, const Reading& init,
                                        Duration stated) {
  Draft draft = draft_of(rendition, segment, init, stated);
  Seen& seen = renditions_[rendition];
  seen.medians = draft.medians;
  if (stands_still(draft)) return std::nullopt;
  if (depends_on_sound(draft)) seen.last_mended = {draft.from, draft.until};
  const Description whole = describe(read_mp4(draft.mended ? *draft.mended : segment), &init);
  if (!has_kind(whole.streams, Kind::kVideo) && has_kind(whole.streams, Kind::kAudio)) {
    const Duration start = whole.timing.start_time();
    const bool goes_on = seen.sound && std::chrono::abs(start - seen.sound->until) <= kLongestStep / 2;
    seen.sound = Sound{goes_on ? seen.sound->from : start, start + whole.timing.duration(),
                       whole.timing.duration(), draft.within_hole.has_value()};
  }
  return std::move(draft.mended);
}

Duration after_first_hole(std::string_view segment, std::string_view mended, const Reading& init) {
  const auto lead =
      std::ranges::min_element(init.tracks, {}, [](const Track& track) { return track.stream.kind; });
  if (lead == init.tracks.end()) return 0s;
  const TrackTimes before = times_of_track(segment, *lead);
  const TrackTimes after = times_of_track(mended, *lead);
  if (before.empty() || before.size() != after.size()) return 0s;
  const std::int64_t moved =
      rescale(static_cast<std::int64_t>(after[0].decode_time.value() - before[0].decode_time.value()), 1, 1);
  const auto is_hole = [&](std::int64_t ticks) { return duration_of(ticks, *lead) > kLongestStep; };
  // Only its decode times began before that hole.
  const bool is_all_after = is_hole(first_shown(before) - first_shown(after));
  std::int64_t from = INT64_MAX;
  std::int64_t until = INT64_MIN;
  for (std::size_t at = 0; at < before.size(); ++at) {
    if (!is_all_after && !is_hole(before[at].shown - after[at].shown - moved)) continue;
    from = std::min(from, before[at].shown);
    until = std::max(until, before[at].shown + after[at].duration);
  }
  return from < until ? duration_of(until - from, *lead) : 0s;
}

}  // namespace tidewave::media
