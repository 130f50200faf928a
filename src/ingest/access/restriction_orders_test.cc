#include "ingest/access/restriction_orders.h"

#include <gmock/gmock.h>

namespace tidewave::ingest {
namespace {

TEST(RestrictionOrders, ALiftReachesARevocationThatWasStoredUnderTheBareId) {
  const IngestRequest fact =
      restriction_fact({"revoke", {{"channel", "match"}, {"session", "0000000000000abc"}, {"seconds", "0"}}})
          .value();
  EXPECT_THAT(std::get<timeline::LiftRevocation>(std::get<timeline::Restrict>(fact.what).what).keys,
              testing::Contains(timeline::session_key("match", 0xabc)));
}

}  // namespace
}  // namespace tidewave::ingest
