#include "media/silence.h"

#include <algorithm>

#include "media/parse/audio_headers.h"
#include "media/parse/containers.h"
#include "media/silent_frames.h"

namespace tidewave::media {
namespace {

constexpr std::uint32_t kVersion1 = 0x0100'0000;

std::string padded(const SilentFrame& frame) {
  return frame.bytes + std::string(frame.padding, '\0');
}

std::int64_t frames_in(const Stream& stream, const SilentFrame& frame, const Timing& timing) {
  const std::int64_t samples = rescale(timing.length, timing.timescale, stream.sample_rate);
  return std::max<std::int64_t>(rescale(samples, frame.samples, 1), 1);
}

std::string in_bytes(std::uint64_t number, std::size_t size = 4) {
  std::string bytes;
  while (size-- > 0) bytes += static_cast<char>(number >> 8 * size);
  return bytes;
}

std::string boxed(const char* type, const std::string& content) {
  return in_bytes(8 + content.size()) + type + content;
}

// Puts all of a fragment's samples in a group whose isProtected is zero (ISO 23001-7, 6).
std::string clear_sample_group(std::int64_t count) {
  constexpr std::uint32_t kFirstInFragment = 0x1'0001;
  const std::string entry(20, '\0');
  return boxed("sbgp", in_bytes(0) + "seig" + in_bytes(1) + in_bytes(count) + in_bytes(kFirstInFragment)) +
         boxed("sgpd", in_bytes(kVersion1) + "seig" + in_bytes(entry.size()) + in_bytes(1) + entry);
}

}  // namespace

std::optional<SilentFrame> silent_frame_of(const Stream& stream, const std::optional<MovieTrack>& track) {
  return track && track->silent_frame ? track->silent_frame : usual_silent_frame(stream);
}

// ISO 14496-12, 8.8.
std::string silent_fragment(const Stream& stream, const Timing& timing, const MovieTrack& track) {
  constexpr std::uint32_t kBaseIsMoofWithSizeAndFlags = 0x02'0030;
  constexpr std::uint32_t kDependsOnNone = 0x0200'0000;
  constexpr std::uint32_t kOffsetAndDurations = 0x0101;
  const SilentFrame silent = silent_frame_of(stream, track).value_or(SilentFrame());
  const std::string frame = padded(silent);
  const std::int64_t count = frames_in(stream, silent, timing);
  const auto start_of = [&](std::int64_t index) -> std::int64_t {
    return index == count ? timing.length
                          : rescale(index * silent.samples, stream.sample_rate, timing.timescale);
  };
  std::string durations;
  std::string frames;
  for (std::int64_t index = 0; index < count; ++index) {
    durations += in_bytes(start_of(index + 1) - start_of(index));
    frames += frame;
  }
  const std::string headers =
      boxed("tfhd", in_bytes(kBaseIsMoofWithSizeAndFlags) + in_bytes(track.id) + in_bytes(frame.size()) +
                        in_bytes(kDependsOnNone)) +
      boxed("tfdt", in_bytes(kVersion1) + in_bytes(timing.start - track.edit_offset, 8));
  const std::string group = track.is_protected ? clear_sample_group(count) : "";
  const auto fragment = [&](std::size_t offset) {
    const std::string run = in_bytes(kOffsetAndDurations) + in_bytes(count) + in_bytes(offset) + durations;
    return boxed("moof", boxed("mfhd", in_bytes(1, 8)) + boxed("traf", headers + boxed("trun", run) + group));
  };
  return fragment(fragment(0).size() + 8) + boxed("mdat", frames);
}

// RFC 8216, 3.4, and ISO 14496-3, 1.A.2.2. Sizes of under 128 are the same in ID3's seven bits a byte.
std::string silent_packed_audio(const Stream& stream, const Timing& timing) {
  const auto start = static_cast<std::uint64_t>(rescale(timing.start, timing.timescale, kMpegTimescale));
  const std::string stamp = std::string(kTimestampOwner) + '\0' + in_bytes(start % kMpegWrap, 8);
  const std::string tag = "PRIV" + in_bytes(stamp.size()) + in_bytes(0, 2) + stamp;
  std::string bytes = "ID3" + in_bytes(0x04'0000, 3) + in_bytes(tag.size()) + tag;

  constexpr std::size_t kHeaderSize = 7;
  constexpr std::uint64_t kLcAtVariableRate = 0xFFF1'4000'001F'FC;
  const SilentFrame frame = usual_silent_frame(stream).value_or(SilentFrame());
  const std::uint64_t rate = aac_rate_code(stream.sample_rate).value_or(0);
  const std::string header = in_bytes(kLcAtVariableRate | rate << 34 | std::uint64_t{stream.channels} << 30 |
                                          (kHeaderSize + frame.bytes.size()) << 13,
                                      kHeaderSize);
  for (std::int64_t left = frames_in(stream, frame, timing); left > 0; --left)
    bytes.append(header).append(frame.bytes);
  return bytes;
}

}  // namespace tidewave::media
