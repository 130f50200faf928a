// A short block of seeds. TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose others, and simulate_ingest sweeps.
#include <gmock/gmock.h>

#include <random>

#include "packager/erratic.h"
#include "packager/sweep.h"
#include "packager/trace.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace tidewave::packager {
namespace {

using testing::Each;
using testing::Le;
using testing::Pointwise;
using Topic = Setting::Topic;

// Broadcasts with a wrong listing, an untrue reply, a lost segment, and a flaw.
using Harmed = std::array<int, kHarms.size()>;

struct Block {
  Naming naming;
  Topic topic;
  int seeds;  // Of each of the topic's settings.
  // The known issues, where the encoder kept the contract and where it broke it.
  Harmed kept{}, broken{};

  friend void PrintTo(const Block& block, std::ostream* out) {
    *out << kNamings.at(static_cast<int>(block.naming)) << '_'
         << std::array{"media", "faults", "breaches"}.at(static_cast<int>(block.topic));
  }
};

constexpr auto kBlocks = std::to_array<Block>({
    {Naming::kNumbered, Topic::kMedia, 40, {0, 0, 0, 1}, {0, 0, 0, 1}},
    {Naming::kNumbered, Topic::kFaults, 100, {0, 0, 0, 3}},
    {Naming::kNumbered, Topic::kBreaches, 100, {}, {62, 81, 48, 20}},
    {Naming::kPush, Topic::kMedia, 10},
    {Naming::kPush, Topic::kFaults, 40},
    {Naming::kNewNames, Topic::kMedia, 10, {0, 0, 1, 2}},
    {Naming::kNewNames, Topic::kFaults, 40, {2, 4, 2, 6}, {0, 0, 3, 2}},
    {Naming::kNewNames, Topic::kBreaches, 20, {}, {7, 8, 1, 1}},
    {Naming::kReusedNames, Topic::kMedia, 10, {0, 0, 2, 3}},
    {Naming::kReusedNames, Topic::kFaults, 100, {6, 4, 13, 19}, {29, 33, 116, 18}},
    {Naming::kReusedNames, Topic::kBreaches, 100, {}, {60, 83, 45, 19}},
    {Naming::kFixedNumber, Topic::kMedia, 10, {0, 0, 2, 3}},
    {Naming::kFixedNumber, Topic::kFaults, 40, {8, 12, 12, 14}, {10, 14, 47, 6}},
    {Naming::kFixedNumber, Topic::kBreaches, 20, {}, {12, 15, 7, 3}},
});

// Prints the seeds of each finding.
void add_up(const Tally::Part& part, std::string_view name, Harmed& total) {
  std::ranges::transform(total, part.harmed, total.begin(), std::plus());
  for (const auto& [kind, all] : part.seeds) {
    fmt::print("in {}: simulate_ingest ^{} --seed {} --explain {}\n", all.size(), name, all.front(), kind);
  }
}

class Broadcasts : public testing::TestWithParam<Block> {};

TEST_P(Broadcasts, AreListedRightAndGetTrueReplies) {
  const Block& block = GetParam();
  Harmed kept{}, broken{};
  std::string example;
  for (const Setting& setting : settings()) {
    if (setting.topic != block.topic || !suits(block.naming, setting)) continue;
    const Tally tally = sweep(block.naming, setting, seeds(block.seeds));
    const std::string name = fmt::format("{}/{}", kNamings.at(static_cast<int>(block.naming)), setting.name);
    add_up(tally.kept, name, kept);
    add_up(tally.broken, name, broken);
    if (!example.empty() || tally.kept.seeds.empty()) continue;
    const auto& [kind, all] = *tally.kept.seeds.rbegin();
    example = explain({all.front(), block.naming, setting}, kind);
  }
  fmt::print("kept {{{}}}, broken {{{}}}\n", fmt::join(kept, ", "), fmt::join(broken, ", "));
  if (block.kept == Harmed{}) {
    EXPECT_THAT(kept, Each(0)) << example;
  } else if (block.naming == Naming::kNumbered || block.naming == Naming::kPush) {
    EXPECT_KNOWN_ISSUE("changes-at-once", kept, Each(0), Pointwise(Le(), block.kept)) << example;
  } else {
    EXPECT_KNOWN_ISSUE("unnamed-crash-loops", kept, Each(0), Pointwise(Le(), block.kept)) << example;
  }
  if (block.broken == Harmed{}) {
    EXPECT_THAT(broken, Each(0));
  } else {
    EXPECT_KNOWN_ISSUE("unseen-breaches", broken, Each(0), Pointwise(Le(), block.broken));
  }
}

INSTANTIATE_TEST_SUITE_P(, Broadcasts, testing::ValuesIn(kBlocks), testing::PrintToStringParamName());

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
