#include <gtest/gtest.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

// An upload that lies at an origin which is cut off must not cost viewers the 4 s in which they learn of the
// end.
TEST(EndHold, IsNotLengthenedByAnOriginThatHoldsUploadsUp) {
  Rig rig;
  const Encoder encoder{.rig = &rig, .label = "@main.1"};
  broadcast({encoder}, 0, 3);
  ASSERT_EQ(encoder.end(2), 200);
  const Ledger& ledger = rig.publisher.ledger();
  const Decision decision =
      decide(ledger, {}, rig.publisher.clock() + 3s, {}, ledger.clocks(), Delays{{{"match", 4500ms}}});
  ASSERT_EQ(decision.notices.size(), 1);
  EXPECT_EQ(decision.notices.front().kind, Notice::Kind::kEnded);
}

}  // namespace
}  // namespace tidewave::ingest
