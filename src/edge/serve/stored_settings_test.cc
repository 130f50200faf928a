// Channels' settings that reach an edge in the timeline.
#include "edge/auth/session_checker.h"
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

using StoredSettingsAtEdge = EdgeFixture;

// Here any stored settings make a channel a paid one.
Configuration::Channels paid_if_stored(const timeline::StoredSettings& stored) {
  Configuration::Channels channels;
  for (const auto& [name, channel] : stored.channels) channels[name].require_entry = true;
  return channels;
}

TEST_F(StoredSettingsAtEdge, ApplyWithTheirEntryAndOutlastAReload) {
  reconfigure([](Configuration& configuration) { configuration.channels_with = paid_if_stored; });
  const std::string playlist = join();
  shield.commit({timeline::StoreSettings{Bytes("{}")}});
  ASSERT_TRUE(world.run_until([&] { return here().edge->state().stored_settings().version != 0; }, 1s));
  world.run_for(1us);  // The other loop gets the entry.
  EXPECT_EQ(get(playlist).status, 403);
  EXPECT_EQ(get(kMaster).status, 403);
  reconfigure([](Configuration&) {});
  EXPECT_EQ(get(kMaster).status, 403);
  shield.commit({timeline::StoreSettings{{}, here().edge->state().stored_settings().version}});
  world.run_for(200ms);
  EXPECT_EQ(get(playlist).status, 200);
}

TEST_F(StoredSettingsAtEdge, HoldForRequestsThatWaitedForTheFirstTimeline) {
  const std::string playlist = join();
  const std::vector targets{std::string(kMaster), playlist, newest_segment(playlist)};
  shield.commit({timeline::StoreSettings{Bytes("{}")}});
  add_edge({"d", {"d", 80}, "north"}, "c");
  current = edges.size() - 1;
  here().configuration.channels_with = paid_if_stored;
  here().edge->reconfigure(fleet, here().configuration);
  std::vector<std::shared_ptr<Answer>> answers;
  answers.reserve(targets.size());
  for (const std::string& target : targets) answers.push_back(ask(target));
  world.run_for(5s);
  for (std::size_t nth = 0; nth < targets.size(); ++nth)
    EXPECT_EQ(answers[nth]->response.value().status, 403) << targets[nth];
}

using AppliedSettingsAtEdge = EdgeFixture;

TEST_F(AppliedSettingsAtEdge, HoldForRequestsThatWaitedAtAnEdgeWhichHadMissedThem) {
  const std::string playlist = join();
  const std::vector targets{std::string(kMaster), playlist, newest_segment(playlist)};
  add_edge({"d", {"d", 80}, "north"}, "c");
  current = edges.size() - 1;
  here().awaits_settings = true;
  std::vector<std::shared_ptr<Answer>> answers;
  answers.reserve(targets.size());
  for (const std::string& target : targets) answers.push_back(ask(target));
  ASSERT_TRUE(world.run_until([&] { return here().edge->state().position() != 0; }, 5s));
  world.run_for(500ms);
  reconfigure([](Configuration& all) { all.channel_defaults.require_entry = true; });
  here().awaits_settings = false;
  world.run_for(3s);
  for (std::size_t nth = 0; nth < targets.size(); ++nth)
    EXPECT_EQ(answers[nth]->response.value().status, 403) << targets[nth];
}

TEST_F(AppliedSettingsAtEdge, HoldForAPlaylistThatWaitedAtAnEdgeWhichWasCutOff) {
  const std::string playlist = join();
  shield_host.pause();
  world.run_for(500ms);
  const auto held = ask(playlist);
  world.run_for(200ms);
  ASSERT_FALSE(held->response);
  reconfigure([](Configuration& all) { all.channel_defaults.require_entry = true; });
  shield_host.resume();
  world.run_for(5s);
  EXPECT_EQ(held->response.value().status, 403);
}

TEST_F(AppliedSettingsAtEdge, AreAwaitedBeforeASessionWithANewKeyIsRefused) {
  const std::string playlist = join();
  const auto keys = here().configuration.keys;
  add_edge({"d", {"d", 80}, "north"}, "c");
  current = edges.size() - 1;
  here().awaits_settings = here().configuration.expects_applied = true;
  here().configuration.keys.session = {"an old key"};
  here().edge->reconfigure(fleet, here().configuration);
  const auto held = ask(playlist);
  ASSERT_TRUE(world.run_until([&] { return here().edge->state().position() != 0; }, 5s));
  reconfigure([&](Configuration& all) { all.keys = keys; });
  here().awaits_settings = false;
  world.run_for(3s);
  EXPECT_EQ(held->response.value().status, 200);
}

TEST_F(AppliedSettingsAtEdge, ThatNeverComeDoNotStopTheStream) {
  const std::string playlist = join();
  here().awaits_settings = true;
  world.run_for(2s);
  EXPECT_EQ(get(playlist).status, 200);
}

TEST_F(StoredSettingsAtEdge, AreAwaitedBeforeAViewerIsRefusedForGood) {
  add_edge({"d", {"d", 80}, "north"}, "c");
  current = edges.size() - 1;
  shield_host.pause();
  reconfigure([](Configuration& all) { all.channel_defaults.require_entry = all.expects_stored = true; });
  const auto held = ask(kMaster);
  world.run_for(1s);
  EXPECT_FALSE(held->response);
  shield_host.resume();
  world.run_for(3s);
  EXPECT_EQ(held->response.value().status, 403);
  EXPECT_EQ(get(kMaster).status, 403);
}

TEST_F(StoredSettingsAtEdge, AreAwaitedByAnEdgeThatIsCutOff) {
  reconfigure([](Configuration& configuration) { configuration.channels_with = paid_if_stored; });
  const std::string playlist = join();
  shield.commit({timeline::StoreSettings{Bytes("{}")}});
  world.run_for(1s);
  shield_host.pause();
  world.run_for(2s);
  shield.commit({timeline::StoreSettings{{}, here().edge->state().stored_settings().version}});
  const auto held = ask(playlist);
  shield_host.resume();
  world.run_for(5s);
  EXPECT_EQ(held->response.value().status, 200);
}

TEST_F(StoredSettingsAtEdge, ALiftIsAwaitedLikewiseThoughThereAreNone) {
  const std::string playlist = join();
  shield.commit({timeline::Restrict{timeline::SetBlackout{{"ZZ"}}}});
  world.run_for(1s);
  ASSERT_EQ(get(playlist).status, 403);
  shield_host.pause();
  shield.commit({timeline::Restrict{timeline::SetBlackout{}}});
  world.run_for(2s);
  const auto held = ask(playlist);
  shield_host.resume();
  world.run_for(5s);
  EXPECT_EQ(held->response.value().status, 200);
}

TEST_F(StoredSettingsAtEdge, ThatCannotBeUsedCloseTheChannel) {
  const std::string playlist = join();
  const std::string segment = newest_segment(playlist);
  reconfigure([](Configuration& configuration) { configuration.channels["match"].why_closed = "unknown"; });
  for (const std::string& target : {std::string(kMaster), playlist, segment})
    EXPECT_EQ(get(target).status, 503);
}

TEST_F(StoredSettingsAtEdge, AreAwaitedFromTheFirstMomentOfACut) {
  reconfigure([](Configuration& configuration) { configuration.channels_with = paid_if_stored; });
  const std::string playlist = join();
  shield.commit({timeline::StoreSettings{Bytes("{}")}});
  world.run_for(1s);
  ASSERT_EQ(get(playlist).status, 403);
  shield_host.pause();
  shield.commit({timeline::StoreSettings{{}, here().edge->state().stored_settings().version}});
  const auto held = ask(playlist);
  world.run_for(500ms);
  shield_host.resume();
  world.run_for(5s);
  EXPECT_EQ(held->response.value().status, 200);
}

TEST_F(StoredSettingsAtEdge, AreAwaitedByOnlyAFewStrangers) {
  reconfigure([](Configuration& all) { all.channel_defaults.require_entry = all.expects_stored = true; });
  world.run_for(1s);
  shield_host.pause();
  world.run_for(2s);
  int held = 0;
  for (int i = 0; i < 500; ++i) {
    const auto answer = std::make_shared<Answer>();
    here().edge->worker(0).handle({.target = kMaster}, http::Responder(answer, 0));
    held += answer->response ? 0 : 1;
    EXPECT_EQ(answer->response.value_or(http::Response{503}).status, 503);
  }
  EXPECT_EQ(held, 32);
}

TEST(SessionChecker, VerifiesAgainOnlyTheSessionsWhoseRulesHaveChanged) {
  Configuration configuration{.keys = {{"session key"}, {"entry key"}}};
  SessionChecker checker(std::make_shared<Configuration>(configuration));
  const auto remembered_afterwards = [&] {
    checker.reconfigure(std::make_shared<Configuration>(configuration));
    return checker.remembered();
  };
  for (const char* channel : {"match", "other"})
    ASSERT_TRUE(checker.check(channel, checker.tokens().write(channel, {.id = 1, .subject = "fan"})));
  EXPECT_EQ(remembered_afterwards(), 2);
  configuration.channels["other"].require_entry = true;
  EXPECT_EQ(remembered_afterwards(), 1);
  configuration.keys.access = {"another key"};
  EXPECT_EQ(remembered_afterwards(), 0);
}

// The channel is paid, by the last settings that the edge has heard of.
class CrowdAtEdge : public StoredSettingsAtEdge {
 protected:
  using Tally = std::map<int, int>;

  CrowdAtEdge() {
    reconfigure([](Configuration& configuration) { configuration.channels_with = paid_if_stored; });
    shield.commit({timeline::StoreSettings{Bytes("{}")}});
    world.run_for(1s);
  }

  void free_the_channel_in_a_cut() {
    shield_host.pause();
    shield.commit({timeline::StoreSettings{{}, here().edge->state().stored_settings().version}});
  }

  void arrive(int viewers) {
    for (int i = 0; i < viewers; ++i) {
      answers_.push_back(std::make_shared<Answer>());
      here().edge->worker(0).handle({.target = kMaster}, http::Responder(answers_.back(), 0));
    }
  }

  // Those that wait have 0.
  Tally statuses() const {
    Tally tally;
    for (const auto& answer : answers_) ++tally[answer->response.value_or(http::Response{0}).status];
    return tally;
  }

 private:
  std::vector<std::shared_ptr<Answer>> answers_;
};

TEST_F(CrowdAtEdge, AwaitsTheSettingsInTheFirstSecondOfACut) {
  free_the_channel_in_a_cut();
  arrive(100);
  world.run_for(500ms);
  EXPECT_EQ(statuses(), (Tally{{0, 100}}));
  shield_host.resume();
  world.run_for(10s);
  EXPECT_EQ(statuses(), (Tally{{200, 100}}));
}

TEST_F(CrowdAtEdge, IsToldToAskAgainIfItIsHugeOrTheCutLasts) {
  free_the_channel_in_a_cut();
  arrive(2000);
  EXPECT_EQ(statuses(), (Tally{{0, 1056}, {503, 944}}));
  world.run_for(1100ms);
  EXPECT_EQ(statuses(), (Tally{{0, 32}, {503, 1968}}));
}

TEST_F(CrowdAtEdge, IsSoonRefusedByARuleThatStands) {
  arrive(1000);
  world.run_for(300ms);
  EXPECT_EQ(statuses(), (Tally{{403, 1000}}));
}

}  // namespace
}  // namespace tidewave::edge
