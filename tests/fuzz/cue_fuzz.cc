// Any bytes are read as an ad marker, and as the SCTE 35 section of one.
#include <cassert>
#include <cstdint>

#include "base/text.h"
#include "ingest/sequencer/cue_meaning.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  ingest::sequencer::meaning_of_cue(bytes);
  const std::string tag = "#EXT-OATCLS-SCTE35";
  assert(ingest::sequencer::meaning_of_cue(tag + ':' + to_base64(bytes)).starts_with(tag));
  return 0;
}
