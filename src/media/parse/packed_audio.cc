// Packed audio: audio frames behind ID3 tags, one of which holds the timestamp (RFC 8216, 3.4).
#include "media/parse/audio_headers.h"
#include "media/parse/bits.h"
#include "media/parse/containers.h"

namespace tidewave::media {
namespace {

constexpr std::size_t kTimestampOffset = kTimestampOwner.size() + 1;

// ID3 writes a size in four times seven bits.
std::size_t id3_size_at(std::string_view bytes, std::size_t at) {
  std::size_t size = 0;
  for (std::size_t index = at; index < at + 4; ++index) size = size << 7 | (number_at(bytes, index) & 0x7F);
  return size;
}

// `rest` is an end of `bytes`, from a tag or the first audio frame on.
Reading read_from(std::string_view bytes, std::string_view rest) {
  while (rest.starts_with("ID3")) {
    const bool has_footer = (number_at(rest, 5) & 0x10) != 0;
    rest = after(rest, id3_size_at(rest, 6) + (has_footer ? 20 : 10));
  }
  const std::optional<AudioFrame> frame = AudioFrame::at(rest);
  if (!frame) return {};
  Reading reading{.container = Container::kPackedAudio,
                  .signature = signature_of(frame->layout()),
                  .tracks = {{.stream = frame->stream(), .timescale = kMpegTimescale}}};
  const std::string_view tags = bytes.substr(0, bytes.size() - rest.size());
  if (const std::size_t owner = tags.find(kTimestampOwner); owner != std::string_view::npos) {
    const auto start = static_cast<std::int64_t>(number_at(tags, owner + kTimestampOffset, 8) % kMpegWrap);
    reading.samples.push_back({.start = start, .length = length_of_audio(rest, kMpegTimescale)});
  }
  return reading;
}

}  // namespace

Reading read_packed_audio(std::string_view bytes) {
  return read_from(bytes, bytes);
}

// With no size for the first tag, its end is where its frames, its padding and its footer stop.
Reading read_headless_packed_audio(std::string_view bytes) {
  const std::size_t owner = bytes.substr(0, kHeadlessProbe).find(kTimestampOwner);
  if (owner == std::string_view::npos) return {};
  std::string_view rest = after(bytes, owner + kTimestampOffset + 8);
  const auto is_id = [](char c) { return (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9'); };
  while (rest.size() >= 10 && std::ranges::all_of(rest.substr(0, 4), is_id))
    rest = after(rest, 10 + id3_size_at(rest, 4));
  return read_from(bytes, after(rest, rest.starts_with("3DI") ? 10 : rest.find_first_not_of('\0')));
}

}  // namespace tidewave::media
