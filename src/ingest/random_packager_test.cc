// No upload crashes or hangs an origin. TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose other seeds, and
// TIDEWAVE_TRACE prints each request.
#include "support/random_packager.h"

#include <gtest/gtest.h>

#include <random>

#include "base/text.h"

namespace tidewave::ingest {
namespace {

using Numbers = RandomPackager::Numbers;

std::uint64_t setting(const char* name, std::uint64_t usual) {
  const char* text = std::getenv(name);
  return parse_number<std::uint64_t>(text == nullptr ? "" : text).value_or(usual);
}

class RandomPackagers : public testing::TestWithParam<Numbers> {};

TEST_P(RandomPackagers, NeverStopTheOrigins) {
  const std::uint64_t first = setting("TIDEWAVE_FIRST_SEED", 1);
  const std::uint64_t end = first + setting("TIDEWAVE_SEEDS", 40);
  for (std::uint64_t seed = first; seed < end; ++seed) {
    // A crash leaves no other trace of its seed.
    std::cout << "seed " << seed << std::endl;
    std::mt19937_64 random(seed);
    const auto play = [&] {
      RandomPackager packager(
          GetParam(), [&](std::size_t below) { return random() % below; }, setting("TIDEWAVE_TRACE", 0) != 0);
      for (int step = 0; step < 120; ++step) packager.step();
      packager.finish();
    };
    EXPECT_NO_THROW(play()) << "with seed " << seed;
  }
}

std::string name_of_case(const testing::TestParamInfo<Numbers>& each) {
  return std::array{"ordinary", "odd", "extreme"}.at(each.index);
}

INSTANTIATE_TEST_SUITE_P(Numbers, RandomPackagers,
                         testing::Values(Numbers::kOrdinary, Numbers::kOdd, Numbers::kExtreme), name_of_case);

}  // namespace
}  // namespace tidewave::ingest
