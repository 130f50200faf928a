// The random packager, with the input for its choices.
#include <cstdint>

#include "support/random_packager.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using tidewave::ingest::RandomPackager;
  std::size_t at = 0;
  const auto choose = [&](std::size_t below) { return at < size ? data[at++] % below : 0; };
  RandomPackager packager(static_cast<RandomPackager::Numbers>(choose(3)), choose);
  for (int step = 0; step < 120 && at < size; ++step) packager.step();
  packager.finish();
  return 0;
}
