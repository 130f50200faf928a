#include "media/mend.h"

#include <algorithm>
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

// The times in one `traf`.
struct FragmentTimes {
  Field decode_time;
  std::vector<Field> durations;  // Of each sample. Empty unless all have one of their own.
  std::vector<Field> composition_offsets;
};

FragmentTimes times_in(std::string_view fragment) {
  const std::string_view header = box_at(fragment, {"tfhd"});
  const std::string_view time = box_at(fragment, {"tfdt"});
  FragmentTimes times{field_at(time, 4, time_size(time))};
  std::uint64_t samples = 0;
  while (const auto box = take_box(fragment)) {
    if (box->type != "trun") continue;
    const RunTable run(box->content);
    samples += run.count;
    for (std::size_t at = 0; at < run.stride * run.count; at += run.stride) {
      if (run.has_durations) times.durations.push_back(field_at(run.rows, at));
      if (run.has_offsets) times.composition_offsets.push_back(field_at(run.rows, at + run.stride - 4));
    }
  }
  if (const auto at = place_of_default_duration(header); at && samples == 1 && times.durations.empty())
    times.durations.push_back(field_at(header, *at));
  if (times.durations.size() != samples) times.durations.clear();
  return times;
}

std::vector<FragmentTimes> times_of_track(std::string_view segment, std::uint32_t track) {
  std::vector<FragmentTimes> all;
  while (const auto outer = take_box(segment)) {
    for (std::string_view rest = outer->type == "moof" ? outer->content : "";
         const auto box = take_box(rest);) {
      if (box->type == "traf" && number_at(box_at(box->content, {"tfhd"}), 4, 4) == track)
        all.push_back(times_in(box->content));
    }
  }
  return all;
}

// None if no fragment gives each of its samples a duration.
std::optional<std::uint32_t> median_duration(const std::vector<FragmentTimes>& fragments) {
  std::vector<std::uint32_t> all;
  for (const FragmentTimes& fragment : fragments) {
    for (const Field& duration : fragment.durations) all.push_back(duration.value());
  }
  if (all.empty()) return std::nullopt;
  const auto middle = all.begin() + (std::ssize(all) - 1) / 2;
  std::ranges::nth_element(all, middle);
  return *middle;
}

std::optional<Samples> samples_in(std::string_view boxes, std::uint32_t track) {
  const std::vector<Samples> all = read_mp4(boxes).samples;
  const auto found = std::ranges::find(all, track, &Samples::track);
  return found == all.end() ? std::nullopt : std::optional(*found);
}

// A copy of the segment, which is made at the first change.
class Patch {
 public:
  explicit Patch(std::string_view segment) : segment_(segment) {}

  // Gives the ticks that it has taken out. At most `unstated` of them lie before the first sample.
  std::int64_t close_holes(const std::vector<FragmentTimes>& fragments, std::uint32_t usual,
                           const Track& track, std::int64_t unstated) {
    std::int64_t taken = 0;
    std::int64_t before_first = 0;
    for (const FragmentTimes& fragment : fragments) {
      add(fragment.decode_time, before_first - taken);
      for (const Field& duration : fragment.durations) {
        if (!has_swallowed_hole(duration.value(), usual, track)) continue;
        taken += static_cast<std::int64_t>(duration.value() - usual);
        set(duration, usual);
        if (&duration != fragments.front().durations.data()) continue;
        // ffmpeg begins a segment where the last one ended, so its first sample belongs after the hole.
        before_first = std::min(taken, unstated);
        add(fragment.decode_time, before_first);
      }
      // If that was its only sample, ffmpeg shows the next segment's first one before the hole too.
      for (const Field& offset : fragment.composition_offsets) {
        const std::int64_t early = -std::int64_t{static_cast<std::int32_t>(offset.value())};
        if (track.stream.kind == Kind::kAudio && early > 0 && has_swallowed_hole(early, usual, track))
          set(offset, 0);
      }
    }
    return taken;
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

}  // namespace

std::optional<std::string> Mender::mend(std::size_t rendition, std::string_view segment, const Reading& init,
                                        Duration stated) {
  Seen& seen = renditions_[rendition];
  const auto last_medians = std::exchange(seen.medians, {});
  Patch patch(segment);
  Duration longest{};                      // Of the tracks, once they are mended.
  Duration within_hole = Duration::max();  // A track that lasts longer plays through another's hole.
  for (const Track& track : init.tracks) {
    const std::optional<Samples> samples = samples_in(segment, track.id);
    const Timing timing = samples ? timing_of(track, *samples) : Timing{};
    if (!samples || timing.length == 0 || track.stream.kind > Kind::kAudio) continue;
    const std::vector<FragmentTimes> fragments = times_of_track(segment, track.id);
    std::uint32_t usual = seen.medians[track.id] =
        median_duration(fragments).value_or(timing.length / samples->count);
    if (samples->count < kFewestToCompare && last_medians.contains(track.id))
      usual = std::min(usual, last_medians.at(track.id));
    const Duration excess = timing.duration() - (track.stream.kind == Kind::kVideo ? stated : 0s);
    const std::int64_t unstated =
        excess > kLongestStep / 2 ? rescale(excess.count(), Duration::period::den, track.timescale) : 0;
    const Duration taken(rescale(patch.close_holes(fragments, usual, track, unstated), track.timescale,
                                 Duration::period::den));
    const Duration left = timing.duration() - taken;
    longest = std::max(longest, left);
    if (taken > 0s) within_hole = std::min(within_hole, left + taken / 2);
  }
  std::optional<std::string> mended =
      patch.is_empty() || longest > within_hole ? std::nullopt : patch.finish(init);
  const Description whole = describe(read_mp4(mended ? *mended : segment), &init);
  const Duration start = whole.timing.start_time();
  if (has_kind(whole.streams, Kind::kVideo)) {
    if (mended && within_hole != Duration::max()) {
      const Duration from = describe(read_mp4(segment), &init).timing.start_time();
      if (has_sound(from, from + within_hole)) return std::nullopt;
    }
  } else if (has_kind(whole.streams, Kind::kAudio)) {
    if (std::chrono::abs(start - seen.sound_until) > kLongestStep / 2) seen.sound_from = start;
    seen.sound_until = start + whole.timing.duration();
  }
  return mended;
}

bool Mender::has_sound(Duration from, Duration until) const {
  return std::ranges::any_of(renditions_, [&](const auto& each) {
    return each.second.sound_from <= from + kLongestStep / 2 && until <= each.second.sound_until;
  });
}

Duration after_first_hole(std::string_view segment, std::string_view mended, const Reading& init) {
  const auto lead =
      std::ranges::min_element(init.tracks, {}, [](const Track& track) { return track.stream.kind; });
  if (lead == init.tracks.end()) return 0s;
  const std::vector<FragmentTimes> before = times_of_track(segment, lead->id);
  const std::vector<FragmentTimes> after = times_of_track(mended, lead->id);
  std::optional<std::int64_t> ticks;
  std::uint64_t taken = 0;  // Out of the last sample.
  for (std::size_t nth = 0; nth < std::min(before.size(), after.size()); ++nth) {
    // So much of the first sample's hole now lies before it.
    std::uint64_t moved = nth == 0 ? after[0].decode_time.value() - before[0].decode_time.value() : 0;
    for (std::size_t at = 0; at < std::min(before[nth].durations.size(), after[nth].durations.size()); ++at) {
      const std::uint64_t length = after[nth].durations[at].value();
      if (ticks)
        *ticks += static_cast<std::int64_t>(length +
                                            std::exchange(taken, before[nth].durations[at].value() - length));
      if (!ticks &&
          has_swallowed_hole(before[nth].durations[at].value() - std::exchange(moved, 0), length, *lead))
        ticks = 0;
    }
  }
  return Duration(rescale(ticks.value_or(0), lead->timescale, Duration::period::den));
}

}  // namespace tidewave::media
