// Any upload's headers are read, whatever its bytes, and what they say is small and fit for a manifest.
#include <cassert>
#include <cstdint>

#include "base/codec.h"
#include "media/key_frame.h"
#include "media/reading.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  const std::string_view upload(reinterpret_cast<const char*>(data), size);
  media::is_headless_media(upload);
  assert(media::key_frame_end(upload) <= size);
  for (const media::Reading& reading : {media::read(upload), media::read_headless(upload)}) {
    assert(codec::encode(reading).size() < 4096);
    const media::Description description = media::describe(reading);
    assert(description.timing_near(description.timing.start_time()) == description.timing);
    assert(description.timing.duration() >= 0s);
    for (const media::Stream& stream : description.streams) {
      for (const unsigned char each : stream.codec + stream.language)
        assert(std::isalnum(each) != 0 || each == '.' || each == '-');
    }
  }
  return 0;
}
