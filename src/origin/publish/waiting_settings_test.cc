#include <gmock/gmock.h>

#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

using testing::HasSubstr;
using testing::Not;

class WaitingSettings : public testing::Test, public Trio {
 protected:
  std::string status_with(Duration retention) {
    settings.ingest.defaults.retention = retention;
    EXPECT_TRUE(origin(0).reconfigure(fleet, settings));
    EXPECT_EQ(publish(0).status, 200);
    std::string text;
    for (const Problem& problem : origin(0).status().problems) text += problem.text;
    return text;
  }
};

TEST_F(WaitingSettings, OnlyAShorterRetentionWaits) {
  ASSERT_TRUE(form());
  EXPECT_THAT(status_with(10min), Not(HasSubstr("`retention`")));
  EXPECT_THAT(status_with(1min), HasSubstr("`retention`"));
  EXPECT_THAT(status_with(1h), Not(HasSubstr("`retention`")));
  EXPECT_THAT(status_with(10min), HasSubstr("`retention`"));
}

}  // namespace
}  // namespace tidewave::origin
