// A packager cuts its video at a splice, and its audio only at the usual times.
#include <gmock/gmock.h>

#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

class Splices : public testing::Test, public ScriptedRuns {};

TEST_F(Splices, OneJustAfterACutIsOneDiscontinuity) {
  for (const int after : {40, 100, 400}) {
    for (const int lag : {0, 1500}) {
      channel = fmt::format("after{}-{}", after, lag);
      const std::string cuts = fmt::format("2*4 {} |{} 2*4", after / 1e3, (2000 - after) / 1e3);
      play("main.1", 0,
           {{"v1", cuts},
            {.name = "v2", .lengths = cuts, .delay = lag / 1e3},
            {.name = "a", .lengths = "2*5 |2*4", .delay = 0.1}});
      finish();
      for (const std::string name : {"v1", "v2", "a"})
        EXPECT_EQ(entries(name).back().period, 1U) << channel << ": " << listing(name);
      EXPECT_THAT(listing("a"), testing::HasSubstr("main.1:a:8 | main.1:a:10"));
    }
  }
  EXPECT_THAT(refusals, testing::IsEmpty());
}

}  // namespace
}  // namespace tidewave::ingest
