#include <gmock/gmock.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;

class Orders : public testing::Test {
 protected:
  // As the operator's command words it now. It can be given any number of times.
  Command word(const std::string& name, std::map<std::string, std::string> arguments = {}) {
    arguments.insert({{"channel", rig_.channel},
                      {"order", std::to_string(++orders_)},
                      {"seen", std::to_string(rig_.state().position())}});
    return {name, std::move(arguments), 10s};
  }

  std::string give(const Command& command, OriginIndex origin) {
    std::optional<Result<std::string>> outcome;
    rig_.gateways[origin]->command(command, [&](Result<std::string> result) { outcome = std::move(result); });
    rig_.world.run_until([&] { return outcome.has_value(); }, 1min);
    return outcome.value() ? **outcome : outcome->error().message;
  }

  void begin_event() {
    const Encoder encoder{.rig = &rig_, .label = fmt::format("@main.{}", ++events_)};
    ASSERT_TRUE(broadcast({encoder}, 0, 2));
  }

  Command revocation_of(const std::string& subject, const std::string& seconds = "600") {
    return word("revoke", {{"subject", subject}, {"seconds", seconds}});
  }
  Command lift_of(const std::string& subject) { return revocation_of(subject, "0"); }

  void revoke_as_backend(std::string_view subject) {
    const IngestRequest fact{.what = timeline::Restrict{
                                 timeline::Revoke{{{timeline::subject_key(rig_.channel, subject), 10min}}}}};
    ASSERT_EQ(rig_.publisher.commit({&fact, 1}).front().kind, IngestResult::Kind::kDone);
  }

  bool is_revoked(std::string_view subject) {
    return rig_.state().restrictions().is_revoked(timeline::subject_key(rig_.channel, subject),
                                                  rig_.state().clock());
  }

  Rig rig_;
  int orders_ = 0;
  int events_ = 0;
};

TEST_F(Orders, ATakeDownThatComesAgainAfterAllowLeavesTheNextEvent) {
  begin_event();
  const Command take_down = word("take-down");
  EXPECT_EQ(give(take_down, 1), "done");
  EXPECT_EQ(give(word("allow"), 1), "done");
  begin_event();
  rig_.publisher.reload();
  EXPECT_THAT(give(take_down, 0), HasSubstr("came in between"));
  EXPECT_EQ(rig_.listed(0), "v0 v1");
}

TEST_F(Orders, AnEndThatComesAgainGetsItsFirstAnswerAndLeavesTheNextEvent) {
  begin_event();
  const Command end = word("end");
  EXPECT_EQ(give(end, 1), "done");
  EXPECT_EQ(give(end, 2), "done");
  begin_event();
  EXPECT_EQ(give(end, 0), "done");
  EXPECT_FALSE(rig_.event().ended);
}

TEST_F(Orders, AnEndThatFailedDoesNotSucceedLater) {
  const Command end = word("end");
  EXPECT_THAT(give(end, 1), HasSubstr("no live event"));
  begin_event();
  EXPECT_THAT(give(end, 0), HasSubstr("no live event"));
  EXPECT_FALSE(rig_.event().ended);
}

TEST_F(Orders, AnOvertakenSwitchIsRefused) {
  const Encoder main{.rig = &rig_, .label = "@main.1"};
  const Encoder backup = main.as("@backup.1").holding("b");
  broadcast({main, backup}, 0, 2);
  const Command to_backup = word("switch", {{"source", "backup"}});
  EXPECT_EQ(give(word("switch", {{"source", "main"}}), 1), "done");
  EXPECT_THAT(give(to_backup, 0), HasSubstr("came in between"));
  broadcast({main, backup}, 2, 4);
  EXPECT_EQ(rig_.listed(0), "v0 v1 v2 v3");
}

TEST_F(Orders, AnOldCeilingDoesNotReturnAndOtherSitesAreApart) {
  const Command lower = word("ceiling", {{"site", "pier"}, {"bandwidth", "800000"}});
  const Command elsewhere = word("ceiling", {{"site", "match"}, {"bandwidth", "500000"}});
  // It changes nothing, and still counts as the later order.
  EXPECT_EQ(give(word("ceiling", {{"site", "pier"}, {"bandwidth", "0"}}), 1), "done");
  EXPECT_EQ(give(word("allow"), 1), "done");
  EXPECT_THAT(give(lower, 0), HasSubstr("came in between"));
  EXPECT_EQ(give(elsewhere, 0), "done");
  EXPECT_FALSE(rig_.state().ceilings().contains("pier"));
}

TEST_F(Orders, OneThatWasHeldUpOnItsWayToTheLeaderLapses) {
  give(word("allow"), 0);
  IngestRequest held = rig_.publisher.facts.back();
  held.what = Order::kTakeDown;
  held.stamp.origin = 1;
  held.order->id = "held";
  held.order->seen = rig_.state().position();
  rig_.wait(7s);
  begin_event();
  EXPECT_EQ(rig_.publisher.commit({&held, 1}).front().kind, IngestResult::Kind::kFailed);
  EXPECT_EQ(rig_.listed(0), "v0 v1");
}

TEST_F(Orders, ALateLiftLeavesALaterRevocation) {
  const Command ann = lift_of("ann");
  const Command bob = lift_of("bob");
  revoke_as_backend("ann");
  EXPECT_EQ(give(revocation_of("bob"), 1), "done");
  rig_.publisher.reload();
  EXPECT_THAT(give(ann, 0), HasSubstr("came in between"));
  EXPECT_THAT(give(bob, 0), HasSubstr("came in between"));
  EXPECT_TRUE(is_revoked("ann") && is_revoked("bob"));
  EXPECT_EQ(give(lift_of("ann"), 0), "done");
  EXPECT_FALSE(is_revoked("ann"));
}

TEST_F(Orders, ALateRevocationLeavesALaterLift) {
  const Command revocation = revocation_of("ann");
  EXPECT_EQ(give(revocation, 1), "done");
  EXPECT_EQ(give(lift_of("ann"), 1), "done");
  EXPECT_THAT(give(revocation, 0), HasSubstr("came in between"));
  EXPECT_FALSE(is_revoked("ann"));
}

TEST_F(Orders, ARevocationHoldsUpNothingButItsOwnLift) {
  const std::vector commands{lift_of("bob"), revocation_of("ann"), word("take-down")};
  revoke_as_backend("ann");
  for (const Command& command : commands) EXPECT_EQ(give(command, 0), "done");
}

TEST_F(Orders, TheNotesOfRevocationsDoNotPileUp) {
  for (int second = 0; second < 100; ++second) {
    revoke_as_backend(std::to_string(second));
    rig_.wait(1s);
  }
  EXPECT_LE(rig_.publisher.ledger().notes().tables().orders.size(), 31);
}

TEST_F(Orders, AreForgottenOnceTheyCannotComeAgain) {
  give(word("allow", {{"channel", "old"}}), 0);
  rig_.wait(25h);
  give(word("allow"), 0);
  EXPECT_EQ(rig_.publisher.ledger().notes().tables().orders.size(), 1);
}

}  // namespace
}  // namespace tidewave::ingest
