// The times of a fragment's samples (ISO 14496-12, 8.8).
#include <bit>

#include "media/parse/boxes.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

// Sums wrap, as the bytes may say anything.
std::int64_t plus(std::int64_t time, std::uint64_t more) {
  return static_cast<std::int64_t>(time + more);
}

// The size of the optional four-byte fields that these flags announce.
std::size_t size_of_fields(std::uint64_t flags) {
  return std::size_t{4} * std::popcount(flags);
}

// From `tfhd`. None: it is in the init segment.
std::optional<std::uint32_t> default_duration(std::string_view header) {
  const std::optional<std::size_t> at = place_of_default_duration(header);
  return at ? std::optional<std::uint32_t>(number_at(header, *at, 4)) : std::nullopt;
}

// Adds the samples of a `trun`. It gives their earliest presentation time, counted from the first's decode
// time.
std::optional<std::int64_t> add_run(std::string_view run, std::optional<std::uint32_t> duration,
                                    Samples& samples) {
  const RunTable table(run);
  if (table.count == 0) return std::nullopt;
  // Packagers write negative ones in either version of the box.
  const auto composition_offset = [&](std::size_t at) -> std::int64_t {
    return table.has_offsets ? static_cast<std::int32_t>(number_at(table.rows, at + table.stride - 4, 4)) : 0;
  };
  samples.count += table.count;
  std::int64_t earliest = composition_offset(0);
  if (!table.has_durations && !duration) {
    samples.of_default_duration += table.count;
    return earliest;
  }
  std::uint64_t length = table.stride == 0 ? std::uint64_t{table.count} * duration.value_or(0) : 0;
  if (!table.has_durations) samples.longest = std::max<std::int64_t>(samples.longest, duration.value_or(0));
  if (duration < samples.longest) samples.after_longest = plus(samples.after_longest.value_or(0), length);
  for (std::size_t at = 0; at < table.stride * table.count; at += table.stride) {
    earliest = std::min(earliest, plus(composition_offset(at), length));
    const std::uint32_t own = table.has_durations ? number_at(table.rows, at, 4) : duration.value_or(0);
    samples.after_longest = own >= samples.longest ? 0 : plus(samples.after_longest.value_or(0), own);
    samples.longest = std::max<std::int64_t>(samples.longest, own);
    length += own;
  }
  samples.length = plus(samples.length, length);
  return earliest;
}

// Of a `traf`'s first run. None if only the init segment could tell.
std::optional<bool> is_sync_sample(std::string_view fragment, std::size_t index) {
  const auto is_sync = [](std::string_view box, std::size_t sample_flags) -> std::optional<bool> {
    if (box.size() < sample_flags + 4) return std::nullopt;
    return (number_at(box, sample_flags, 4) & 0x10000) == 0;
  };
  const std::string_view run = box_at(fragment, {"trun"});
  const std::uint64_t in_run = number_at(run, 1, 3);
  if (index == 0 && (in_run & 4) != 0) return is_sync(run, 8 + size_of_fields(in_run & 1));
  if ((in_run & 0x400) != 0)
    return is_sync(run, 8 + size_of_fields(in_run & 0x305) + index * size_of_fields(in_run & 0xF00));
  const std::string_view header = box_at(fragment, {"tfhd"});
  const std::uint64_t flags = number_at(header, 1, 3);
  if ((flags & 0x20) == 0) return std::nullopt;
  return is_sync(header, 8 + 8 * (flags & 1) + size_of_fields(flags & 0x1A));
}

}  // namespace

RunTable::RunTable(std::string_view run) {
  const std::uint64_t flags = number_at(run, 1, 3);
  rows = after(run, 8 + size_of_fields(flags & 5));
  stride = size_of_fields(flags & 0xF00);
  has_durations = (flags & 0x100) != 0;
  has_offsets = (flags & 0x800) != 0;
  if (rows.size() >= stride * number_at(run, 4, 4)) count = number_at(run, 4, 4);
}

std::optional<std::size_t> place_of_default_duration(std::string_view header) {
  const std::uint64_t flags = number_at(header, 1, 3);
  if ((flags & 8) == 0) return std::nullopt;
  return 8 + 8 * (flags & 1) + size_of_fields(flags & 2);
}

void read_track_fragment(std::string_view fragment, std::vector<Samples>& all) {
  const std::string_view header = box_at(fragment, {"tfhd"});
  const std::string_view time = box_at(fragment, {"tfdt"});
  const std::uint32_t track = number_at(header, 4, 4);
  const auto known = std::ranges::find(all, track, &Samples::track);
  if (time.empty() || (known == all.end() && all.size() == kMostTracks)) return;
  Samples samples = known == all.end() ? Samples{.track = track} : *known;
  const std::uint64_t base = number_at(time, 4, time_size(time)) - samples.length;
  while (const auto box = take_box(fragment)) {
    if (box->type != "trun") continue;
    const Samples before = samples;
    const auto earliest = add_run(box->content, default_duration(header), samples);
    // After samples whose duration only the init segment has, decode times are not known.
    if (!earliest || before.of_default_duration > 0) continue;
    const std::int64_t start = plus(*earliest, base + before.length);
    samples.start = before.count == 0 ? start : std::min(start, before.start);
  }
  if (samples.count > 0) (known == all.end() ? all.emplace_back() : *known) = samples;
}

bool begins_with_sync_sample(std::string_view fragment) {
  return is_sync_sample(fragment, 0).value_or(false);
}

bool has_predicted_sample(std::string_view fragment) {
  return !is_sync_sample(fragment, 1).value_or(true);
}

std::optional<FirstSample> first_sample(std::string_view fragment) {
  const std::string_view header = box_at(fragment, {"tfhd"});
  const std::string_view run = box_at(fragment, {"trun"});
  const std::uint64_t flags = number_at(header, 1, 3);
  const std::uint64_t in_run = number_at(run, 1, 3);
  const bool has_relative_offset = (flags & 1) == 0 && (in_run & 1) != 0;
  std::uint64_t size = (flags & 0x10) == 0 ? 0 : number_at(header, 8 + size_of_fields(flags & 0xA), 4);
  if ((in_run & 0x200) != 0) size = number_at(run, 8 + size_of_fields(in_run & 0x105), 4);
  if (!has_relative_offset || size == 0) return std::nullopt;
  return FirstSample{number_at(run, 8, 4), size};
}

}  // namespace tidewave::media
