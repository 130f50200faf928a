// Mending takes any bytes, keeps their size, and never makes a segment longer.
#include <cassert>
#include <cstdint>

#include "media/mend.h"
#include "support/damaged_segments.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  using segments::Codec;
  static const segments::Clip kClip{.codecs = {Codec::kH264, Codec::kAac}, .start = 10s};
  static const media::Reading kInit = media::read(segments::fmp4_init(kClip));
  static const std::string kDamaged =
      segments::fmp4_frames(kClip, {segments::frames_of(200ms, 3s, 100ms), segments::frames_of(200ms, 3s)}) +
      segments::fmp4_frames(kClip, {{4s}, {40ms, 4s}}, -2s);
  const std::string_view upload(reinterpret_cast<const char*>(data), size);
  // The same bytes also as edits to a segment that needs mending, which chance alone would not make.
  std::string edited = kDamaged;
  for (std::size_t at = 0; at + 3 <= size; at += 3)
    edited[(data[at] << 8 | data[at + 1]) % edited.size()] = upload[at + 2];
  media::Mender mender;
  for (const std::string_view segment : {upload, std::string_view(edited)}) {
    for (const media::Reading& init : {kInit, media::read(upload)}) {
      const std::optional<std::string> mended = mender.mend(0, segment, init);
      if (!mended) continue;
      assert(mended->size() == segment.size());
      const Duration before = media::describe(media::read(segment), &init).timing.duration();
      assert(before == 0s || media::describe(media::read(*mended), &init).timing.duration() <= before);
    }
  }
  return 0;
}
