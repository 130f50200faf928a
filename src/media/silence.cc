#include "media/silence.h"

#include <algorithm>

#include "media/parse/audio_headers.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

using namespace std::string_view_literals;

// A raw_data_block (ISO 14496-3, 4.4.2) of one channel element, and ID_END. Each channel has a global_gain of
// 100 and a long window with a max_sfb of zero, so it has no spectrum. A pair has no common window.
std::string_view silent_frame(const Stream& stream) {
  return stream.channels == 1 ? "\x00\xC8\x00\x07"sv : "\x20\x64\x00\x01\x90\x00\x0E"sv;
}

std::int64_t frames_in(const Stream& stream, const Timing& timing) {
  const std::int64_t samples = rescale(timing.length, timing.timescale, stream.sample_rate);
  return std::max<std::int64_t>((samples + kAacFrameSamples / 2) / kAacFrameSamples, 1);
}

std::string in_bytes(std::uint64_t number, std::size_t size = 4) {
  std::string bytes;
  while (size-- > 0) bytes += static_cast<char>(number >> 8 * size);
  return bytes;
}

std::string boxed(const char* type, const std::string& content) {
  return in_bytes(8 + content.size()) + type + content;
}

}  // namespace

bool can_be_silent(const Stream& stream) {
  return stream.codec == "mp4a.40.2" && (stream.channels == 1 || stream.channels == 2) &&
         aac_rate_code(stream.sample_rate);
}

// ISO 14496-12, 8.8.
std::string silent_fragment(const Stream& stream, const Timing& timing, const MovieTrack& track) {
  constexpr std::uint32_t kBaseIsMoofWithSizeAndFlags = 0x02'0030;
  constexpr std::uint32_t kDependsOnNone = 0x0200'0000;
  constexpr std::uint32_t kOffsetAndDurations = 0x0101;
  constexpr std::uint32_t kVersion1 = 0x0100'0000;
  const std::string_view frame = silent_frame(stream);
  const std::int64_t count = frames_in(stream, timing);
  const auto start_of = [&](std::int64_t index) -> std::int64_t {
    return index == count ? timing.length
                          : rescale(index * kAacFrameSamples, stream.sample_rate, timing.timescale);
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
  const auto fragment = [&](std::size_t offset) {
    const std::string run = in_bytes(kOffsetAndDurations) + in_bytes(count) + in_bytes(offset) + durations;
    return boxed("moof", boxed("mfhd", in_bytes(1, 8)) + boxed("traf", headers + boxed("trun", run)));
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
  const std::string_view frame = silent_frame(stream);
  const std::uint64_t rate = aac_rate_code(stream.sample_rate).value_or(0);
  const std::string header = in_bytes(kLcAtVariableRate | rate << 34 | std::uint64_t{stream.channels} << 30 |
                                          (kHeaderSize + frame.size()) << 13,
                                      kHeaderSize);
  for (std::int64_t left = frames_in(stream, timing); left > 0; --left) bytes.append(header).append(frame);
  return bytes;
}

}  // namespace tidewave::media
