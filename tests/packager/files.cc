#include "packager/files.h"

#include <fmt/format.h>

#include "support/damaged_segments.h"
#include "support/encrypted.h"

namespace tidewave::packager {
namespace {

using segments::detail::big_endian;

segments::Clip clip_of(const Segment& segment, Duration start, const std::string& payload) {
  const auto height = static_cast<std::uint16_t>(180 * (segment.rendition[1] - '0' + 1));
  return {{segment.kind() == 'v' ? segments::Codec::kH264 : segments::Codec::kAac},
          start,
          segment.length(),
          payload,
          static_cast<std::uint16_t>(height * 16 / 9),
          height};
}

}  // namespace

Files::Files(Broadcast& broadcast, int window)
    : broadcast_(broadcast), plan_(broadcast.plan), ring_(window + roll_.among({1, 4})) {}

std::string Files::playlist_path(const std::string& rendition) const {
  return rendition + (plan_.manner->has_folders ? "/index.m3u8" : ".m3u8");
}

const File* Files::file(const Segment& segment, const std::string& name, std::string bytes,
                        const std::string& label) {
  const std::string path = fmt::format(
      "{}{}{}{}", segment.rendition, plan_.manner->has_folders ? '/' : '_',
      plan_.has_new_names() ? fmt::format("r{}_{}_", segment.run->id, 1'800'000'000 + segment.run->birth / 1s)
                            : "",
      name);
  const File*& known = written_[{segment.run, path, bytes}];
  if (known == nullptr) known = &broadcast_.files.emplace_back(File{path, std::move(bytes), label});
  return known;
}

std::string Files::maker(const Segment& segment) const {
  return plan_.has(kSameInput) ? segment.run->source : fmt::format("r{}", segment.run->id);
}

Duration Files::timestamp(const Segment& segment) const {
  constexpr Duration kFirst = 1400ms;  // As in ffmpeg.
  constexpr Duration kWrap = Duration((std::int64_t{1} << 33) * 100 / 9);
  if (segment.is_ad() && (ads_have_own_clock_ || plan_.has(kReplays)))
    return kFirst + segment.start - segment.piece_start;
  if (copies_timestamps_ && !plan_.has(kSameInput)) return kWrap - wraps_at_ + segment.start;
  return kFirst + segment.start - segment.run->start;
}

void Files::write_init(Segment& segment) {
  const int number = !segment.is_ad() ? 0 : plan_.has(kReplays) ? 1 : segment.piece;
  const std::string label =
      fmt::format("{}/{} init {}", has_same_init_ ? "any" : maker(segment), segment.rendition, number);
  segment.init = file(segment, fmt::format("init{}.mp4", plan_.has(kReplacement) ? 0 : number),
                      plan_.has(kReadable) ? segments::fmp4_init(clip_of(segment, 0s, label)) : label, label);
  segment.is_owed &= !plan_.has(kReplacement) || segment.piece == 0;
}

void Files::write_key(Segment& segment) {
  const int number = segment.index / segments_per_key_;
  const std::string label = fmt::format("{}/{} key{}", maker(segment), segment.rendition, number);
  segment.key = file(segment, fmt::format("{}.key", plan_.has(kReplacement) ? 0 : number),
                     fmt::format("{:16}", label), label);
  segment.iv = states_iv_ ? 77'000 : segment.sequence;
}

// Push mends what it can read, with the code that the real one has.
std::string Files::with_frames(Segment& segment, const segments::Clip& clip) {
  const Duration length = segment.length() - (segment.hole <= 1s ? segment.hole : 0s);
  const std::vector<segments::Frames> frames{
      segments::frames_of(length, segment.hole, segment.hole_at, segment.kind() == 'a' ? 21'333us : 40ms)};
  if (!plan_.has(kFmp4)) return segments::ts_frames(clip, frames);
  std::string bytes = segments::fmp4_frames(clip, frames);
  if (plan_.naming != Naming::kPush || (segment.key != nullptr && encrypts_whole_)) return bytes;
  // It goes by rendition here, so it knows of no other's sound.
  const auto mended = menders_[segment.rendition].mend(0, bytes, media::read(segment.init->bytes));
  if (mended && segment.hole_at == 0s) segment.skipped += segment.hole;
  return mended.value_or(bytes);
}

void Files::write(Segment& segment) {
  const bool is_text = segment.kind() == 's';
  if (plan_.has(kFmp4) && !is_text) write_init(segment);
  if (plan_.has(kKeys) && !is_text) {
    if (!segment.is_ad()) write_key(segment);
    segment.is_owed &= !plan_.has(kReplacement) || segment.index < segments_per_key_;
  }
  segment.is_owed &= !plan_.has(kRing) || segment.index < ring_;

  const Duration start = timestamp(segment) + segment.skipped;
  std::string name = std::to_string(plan_.has(kRing) ? segment.index % ring_ : segment.sequence);
  std::string label = fmt::format("{}/{}#{}{}", maker(segment), segment.rendition, segment.index,
                                  segment.original ? "'" : "");
  // Opaque bytes are equal only where real ones would be.
  std::string payload = fmt::format("{} {}+{}", label, start / 1ms, segment.length() / 1ms);
  if (segment.is_ad() && plan_.has(kReplays)) {
    name = is_text ? "empty" : fmt::format("ad{}-{}", start / 1us, segment.length() / 1us);
    payload = label = fmt::format("{}/{} {}", maker(segment), segment.rendition, name);
  }
  const segments::Clip clip = clip_of(segment, start, payload);
  const bool is_packed = segment.kind() == 'a' && has_packed_audio_ && !plan_.has(kHoles);
  name += is_text ? ".vtt" : plan_.has(kFmp4) ? ".m4s" : is_packed ? ".aac" : ".ts";
  std::string bytes = !plan_.has(kReadable) ? payload
                      : is_text             ? fmt::format("WEBVTT\n\nNOTE {}\n", payload)
                      : plan_.has(kHoles)   ? with_frames(segment, clip)
                      : plan_.has(kFmp4)    ? segments::fmp4_segment(clip)
                      : is_packed           ? segments::packed_audio(clip)
                                            : segments::ts_segment(clip);
  if (segment.key != nullptr && encrypts_whole_)
    bytes = sealed(bytes, segment.key->bytes, big_endian(0, 8) + big_endian(segment.iv, 8));
  segment.file = file(segment, name, std::move(bytes), label);
}

std::string Files::copy_of(const Segment& segment, int origin) const {
  const bool is_fragment =
      plan_.has(kReadable) && segment.init != nullptr && (segment.key == nullptr || !encrypts_whole_);
  if (!is_fragment) return segment.file->bytes;
  const std::string times = big_endian(segment.sent / 1us + origin, 8) + big_endian(0, 4);
  return segments::detail::box("prft", big_endian(1, 8) + times) + segment.file->bytes;
}

}  // namespace tidewave::packager
