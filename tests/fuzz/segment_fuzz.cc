// Any upload's headers are read, whatever its bytes.
#include <cstdint>

#include "hls/signature.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tidewave::hls::media_signature({reinterpret_cast<const char*>(data), size});
  return 0;
}
