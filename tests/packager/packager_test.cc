// A short block of seeds. TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose others, and simulate_ingest sweeps.
#include <gmock/gmock.h>

#include <random>

#include "packager/erratic.h"
#include "support/seeds.h"

namespace tidewave::packager {
namespace {

class Erratic : public testing::TestWithParam<Numbers> {};

// TIDEWAVE_TRACE prints each request.
TEST_P(Erratic, PackagersNeverStopTheOrigins) {
  for (const std::uint64_t seed : seeds(40)) {
    // A crash leaves no other trace of its seed.
    std::cout << "seed " << seed << std::endl;
    std::mt19937_64 random(seed);
    const Choose choose = [&](std::size_t below) { return random() % below; };
    EXPECT_EQ(erratic_findings(GetParam(), choose, std::getenv("TIDEWAVE_TRACE") != nullptr).text(), "");
  }
}

INSTANTIATE_TEST_SUITE_P(, Erratic, testing::Values(Numbers::kOrdinary, Numbers::kOdd, Numbers::kExtreme),
                         ([](const auto& each) {
                           return std::array{"ordinary", "odd", "extreme"}.at(each.index);
                         }));

}  // namespace
}  // namespace tidewave::packager
