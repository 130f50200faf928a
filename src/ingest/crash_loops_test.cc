// An unnamed packager that restarts again and again.
#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/rough_oracle.h"

namespace tidewave::ingest {
namespace {

rough::Findings reading_back(const char* name, std::uint64_t seed) {
  rough::Setting setting = rough::kSettings.at(name);
  setting.reads_back = true;
  return rough::Broadcast(seed, setting, false).findings;
}

// Its twin: one process with a late discontinuity, after which it keeps its init segment.
TEST(CrashLoops, ARestartThatReadsItsPlaylistBackAndLosesItsInitSegmentIsNotGivenTheLastOnes) {
  KNOWN_ISSUE("unnamed-crash-loops",
              { EXPECT_FALSE(reading_back("badlink", 226).wrong.contains("wrong init")); });
}

// Each process makes one segment, and sends each request to any origin.
TEST(CrashLoops, RestartsThatReadTheirPlaylistBackLoseNoSegmentOnAHealthyNetwork) {
  KNOWN_ISSUE("unnamed-crash-loops", { EXPECT_FALSE(reading_back("ordinary", 88).wrong.contains("lost")); });
}

}  // namespace
}  // namespace tidewave::ingest
