#include "ops/control/spare.h"

#include "base/set_aside.h"
#include "ops/cluster_fixture.h"

namespace tidewave::ops {
namespace {

using testing::HasSubstr;
using Kind = Hindrance::Kind;

class SpareOrigin : public testing::Test {
 protected:
  void report(std::size_t origin, const Hindrance& hindrance) {
    reports_[origin]->status.hindrances.push_back(hindrance);
    reports_[origin] = decode_report(encode_report(*reports_[origin]));
  }
  void wait_for_origin_2(std::size_t origin, double position) {
    reports_[origin]->waiting_for = "any words";
    report(origin, {Kind::kAwaitsPeer, "origin-2"});
    reports_[origin]->status.figures["position"] = position;
  }
  std::string without(std::size_t origin) const {
    return error_of(can_spare_origin({&nodes_[0], &nodes_[1], &nodes_[2]}, reports_, nodes_[origin]));
  }
  std::string restart(std::size_t origin) const {
    return error_of(can_restart_origin({&nodes_[0], &nodes_[1], &nodes_[2]}, reports_, nodes_[origin]));
  }
  void lose_origin_2(bool is_set_aside) {
    reports_[2] = fail("refused");
    for (const std::size_t origin : {0, 1}) {
      report(origin, {Kind::kNoContact, "origin-2"});
      if (is_set_aside) reports_[origin]->status.figures[set_aside_figure("origin-2")] = 1;
    }
  }

  std::array<config::NodeConfig, 3> nodes_{{{"origin-0"}, {"origin-1"}, {"origin-2"}}};
  std::array<Result<NodeReport>, 3> reports_;
};

TEST_F(SpareOrigin, NotTheOnlyOneThatBothOthersReach) {
  report(0, {Kind::kNoContact, "origin-1"});
  EXPECT_EQ(without(2), "origin-0: has no contact with origin-1");
  EXPECT_EQ(without(0), "no error");
  EXPECT_EQ(without(1), "no error");
}

TEST_F(SpareOrigin, OnlyTheOneThatIsStuckHalfWayThroughAnUpgrade) {
  for (const char* other : {"origin-0", "origin-2"}) report(1, {Kind::kOtherHistory, other});
  EXPECT_THAT(without(0), HasSubstr("another history"));
  EXPECT_THAT(without(2), HasSubstr("another history"));
  EXPECT_EQ(without(1), "no error");
}

TEST_F(SpareOrigin, NotWhileAnotherCannotWrite) {
  report(1, {Kind::kCannotVote});
  EXPECT_EQ(without(2), "origin-1: cannot vote");
  report(0, {Kind::kCannotStore});
  EXPECT_EQ(without(1), "origin-0: cannot store segments");
}

TEST_F(SpareOrigin, NotWhileAnotherLacksACopyUnlessNoOriginHasIt) {
  reports_[1]->status.figures = {{"copies_missing", 2}, {"copies_lost", 1}};
  EXPECT_EQ(without(2), "origin-1: still lacks copies of segments");
  reports_[1]->status.figures["copies_missing"] = 1;
  EXPECT_EQ(without(2), "no error");
}

TEST_F(SpareOrigin, ALostOneThatTheOthersWaitFor) {
  reports_[2] = fail("refused");
  wait_for_origin_2(0, 70);
  wait_for_origin_2(1, 60);
  EXPECT_EQ(without(2), "no error");
  EXPECT_NE(without(1), "no error");

  reports_[2] = NodeReport{.status = {.figures = {{"position", 71}}}};
  EXPECT_THAT(without(2), HasSubstr("ahead of both"));
  reports_[2] = fail("refused");
  reports_[1]->status.hindrances = {{Kind::kEmptyFolder}};
  EXPECT_THAT(without(2), HasSubstr("origin-1: its data folder is empty"));
  reports_[1] = fail("refused");
  EXPECT_EQ(without(2), "origin-1: refused");
}

TEST_F(SpareOrigin, NotOneThatPublishesWithTheSecondWhileTheThirdWaitsForIt) {
  wait_for_origin_2(0, 70);
  for (const std::size_t origin : {1, 2}) reports_[origin]->status.figures["position"] = 70;
  EXPECT_THAT(without(2), HasSubstr("origin-0: not ready"));
  reports_[2] = fail("refused");
  reports_[1]->waiting_for = "no other origin that it reaches has joined";
  EXPECT_EQ(without(2), "no error");
}

TEST_F(SpareOrigin, BesideALostOneTheOthersMayRestartOnlyOnceItIsSetAside) {
  lose_origin_2(/*is_set_aside=*/false);
  EXPECT_NE(restart(0), "no error");
  lose_origin_2(/*is_set_aside=*/true);
  EXPECT_EQ(restart(0), "no error");
  EXPECT_EQ(without(0), "origin-2 is set aside, so publishing needs both other origins");
  EXPECT_EQ(without(2), "no error");

  reports_[1]->status.figures["copies_missing"] = 1;
  EXPECT_NE(restart(0), "no error");
  EXPECT_EQ(restart(1), "no error");
}

TEST_F(SpareOrigin, ARestartWaitsForOneThatIsBeingTakenBack) {
  lose_origin_2(/*is_set_aside=*/true);
  reports_[1]->status.hindrances.clear();
  EXPECT_THAT(restart(0), HasSubstr("origin-2 is set aside"));
}

TEST_F(SpareOrigin, AFailedOneBesideOneThatIsSetAsideIfTheThirdIsWhole) {
  lose_origin_2(/*is_set_aside=*/true);
  reports_[0] = fail("refused");
  // It may be only the operator who does not reach it.
  EXPECT_THAT(without(0), HasSubstr("origin-2 is set aside"));
  reports_[1]->waiting_for = "needs origin-0";
  EXPECT_EQ(without(0), "no error");
  EXPECT_NE(without(1), "no error");
  reports_[1]->status.figures["copies_missing"] = 1;
  EXPECT_EQ(without(0), "origin-1: still lacks copies of segments");
}

TEST_F(SpareOrigin, AFailedOneDuringAReturnOnlyIfBothOthersAnswer) {
  reports_[0] = reports_[2] = fail("refused");
  reports_[1]->waiting_for = "needs origin-0";
  reports_[1]->status.figures[returning_figure("origin-2")] = 1;
  EXPECT_EQ(without(0), "origin-2: refused");
  reports_[2] = NodeReport{.waiting_for = "is set aside"};
  EXPECT_EQ(without(0), "no error");
}

}  // namespace
}  // namespace tidewave::ops
