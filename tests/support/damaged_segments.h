// Segments with many frames, as packagers write them around a hole in their input. See support/segments.h.
#pragma once

#include <span>

#include "support/segments.h"

namespace tidewave::segments {

using Frames = std::vector<Duration>;  // Each one's duration.

// Frames of about `usual` that fill `length`. The one that is on show at `at` lasts `hole` longer.
inline Frames frames_of(Duration length, Duration hole = 0s, Duration at = 0s, Duration usual = 40ms) {
  const std::int64_t count = std::max<std::int64_t>((length + usual / 2) / usual, 1);
  Frames frames;
  for (std::int64_t nth = 0; nth < count; ++nth)
    frames.push_back(length * (nth + 1) / count - length * nth / count);
  frames.at(std::min(count * at / length, count - 1)) += hole;
  return frames;
}

// A `sidx` and one fragment, with these frames for each of the clip's codecs. The clip's length is not used.
// `first_offset` is the composition offset of each track's first frame.
inline std::string fmp4_frames(const Clip& clip, const std::vector<Frames>& tracks,
                               Duration first_offset = 0s) {
  using namespace detail;
  std::string fragment = box("mfhd", big_endian(1, 8));
  std::int64_t indexed = 0;
  for (std::size_t at = 0; at < tracks.size(); ++at) {
    const std::int64_t timescale = timescale_of(clip.codecs.at(at));
    const std::int64_t offset = -ticks(-first_offset, timescale);
    const bool is_lone = tracks[at].size() == 1;  // Its duration is then the default one.
    std::string rows;
    std::int64_t length = 0;
    for (Duration end{}; const Duration frame : tracks[at]) {
      const std::int64_t own = ticks(end += frame, timescale) - length;
      rows += (is_lone ? "" : big_endian(own, 4)) + big_endian(length == 0 ? offset : 0, 4);
      length += own;
    }
    if (at == 0) indexed = length - offset;
    const std::string header = is_lone ? hex("00020008") + big_endian(at + 1, 4) + big_endian(length, 4)
                                       : hex("00020000") + big_endian(at + 1, 4);
    fragment += box(
        "traf",
        box("tfhd", header) + box("tfdt", hex("01000000") + big_endian(ticks(clip.start, timescale), 8)) +
            box("trun", hex(is_lone ? "01000800" : "01000900") + big_endian(tracks[at].size(), 4) + rows));
  }
  const std::string media = box("moof", fragment) + box("mdat", clip.payload);
  const std::int64_t timescale = timescale_of(clip.codecs.front());
  return box("sidx", hex("0100000000000001") + big_endian(timescale, 4) +
                         big_endian(ticks(clip.start + first_offset, timescale), 8) + zeros(8) +
                         big_endian(1, 4) + big_endian(media.size(), 4) + big_endian(indexed, 4) +
                         hex("80000000")) +
         media;
}

// A chunk of H.264 whose `tfhd` gives each of its pictures 40 ms.
inline std::string fmp4_even_chunk(Duration start, std::size_t count) {
  using namespace detail;
  const std::string times = box("tfhd", hex("0002000800000001") + big_endian(ticks(40ms), 4)) +
                            box("tfdt", hex("01000000") + big_endian(ticks(start), 8)) +
                            box("trun", hex("00000000") + big_endian(count, 4));
  return box("moof", box("mfhd", big_endian(1, 8)) + box("traf", times)) + box("mdat", "pictures");
}

struct Picture {
  Duration decoded{};
  Duration shown{};
};

// What an encoder with B-frames makes of pictures that are shown at these times, in groups of `group` that
// are multiples of two. It decodes each at the time of the picture two before, so a hole comes later in that
// order.
inline std::vector<Picture> reordered(const std::vector<Duration>& times, std::size_t group) {
  std::vector<Picture> pictures;
  for (std::size_t at = 0; at < times.size(); ++at) {
    const std::size_t place = at % group;
    const std::size_t shown = place == 0 || place + 1 == group ? at : place % 2 == 1 ? at + 1 : at - 1;
    pictures.push_back({at < 2 ? times[at] - 80ms : times[at - 2], times.at(shown)});
  }
  return pictures;
}

// One fragment of H.264 with all but the last of these, which only gives the one before its duration.
inline std::string fmp4_pictures(std::span<const Picture> pictures) {
  using namespace detail;
  std::string rows;
  for (std::size_t at = 0; at + 1 < pictures.size(); ++at) {
    const auto [decoded, shown] = pictures[at];
    rows += big_endian(ticks(pictures[at + 1].decoded - decoded), 4) + big_endian(ticks(shown - decoded), 4);
  }
  const std::string times = box("tfhd", hex("0002000000000001")) +
                            box("tfdt", hex("01000000") + big_endian(ticks(pictures[0].decoded), 8)) +
                            box("trun", hex("00000900") + big_endian(pictures.size() - 1, 4) + rows);
  return box("moof", box("mfhd", big_endian(1, 8)) + box("traf", times)) + box("mdat", "pictures");
}

// As fmp4_frames() in MPEG-TS, which does not state how long a stream's last frame lasts.
inline std::string ts_frames(const Clip& clip, const std::vector<Frames>& tracks) {
  using namespace detail;
  std::string all = ts_segment(clip).substr(0, std::size_t{2} * 188);
  for (std::size_t at = 0; at < tracks.size(); ++at) {
    const Codec codec = clip.codecs.at(at);
    Duration time = clip.start;
    for (const Duration frame : tracks[at]) {
      const std::string content = (is_video(codec) ? video_frame(codec, clip) : audio_frame(codec)) +
                                  (time == clip.start ? clip.payload : "");
      all += packets(256 + at, {pes(is_video(codec) ? 0xE0 : 0xC0, ticks(time), content)});
      time += frame;
    }
  }
  return all;
}

}  // namespace tidewave::segments
