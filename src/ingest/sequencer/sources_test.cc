// Main and backup encoders, named runs, and an operator's orders about them.
#include <gmock/gmock.h>

#include "ingest/ledger/source_status.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

using State = SourceStatus::State;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::MatchesRegex;

class Live : public Rig {
 public:
  // An encoder's process, which sends at its own pace and reads no replies.
  struct Process {
    Encoder encoder;
    int next = 0;
    bool is_alive = true;
    Duration last_upload{};
    std::shared_ptr<Reply> reply;
  };

  Process& start(const Encoder& encoder) {
    Process& process = processes_.emplace_back(Process{encoder, encoder.first});
    make_segments(process);
    return process;
  }
  void terminate(Process& process) {
    process.is_alive = false;
    process.last_upload = world.elapsed();
    const Encoder& encoder = process.encoder;
    start_put(encoder.path(), encoder.playlist(process.next - 1, "#EXT-X-ENDLIST\n"), encoder.origin,
              encoder.label);
  }
  std::size_t events() const { return state().channel(channel)->events.size(); }
  std::vector<State> states() const {
    std::vector<State> all;
    for (const auto& [name, state] : source_status(publisher.ledger(), channel).sources) all.push_back(state);
    std::ranges::sort(all);
    return all;
  }
  double refused() const { return metrics.total("tidewave_origin_uploads_refused_total"); }

 private:
  void make_segments(Process& process) {
    world.schedule(std::chrono::seconds(process.encoder.seconds), [this, &process] {
      if (!process.is_alive) return;
      process.reply = process.encoder.start_push(process.next++);
      process.last_upload = world.elapsed();
      make_segments(process);
    });
  }

  std::deque<Process> processes_;
};

using Backups = testing::TestWithParam<UrlForm>;

// As two ffmpegs send on a busy machine: late, and with playlists that overtake their segments.
TEST_P(Backups, TakeOverFromAMainThatEndsHoweverTheirFirstRequestsCame) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Rig rig(seed);
    if (GetParam() == UrlForm::kAppliance) send_as_appliance(rig);
    const auto up_to = [&](Duration most) { return rig.world.below(most / 1ms) * 1ms; };
    const auto start = [&](OriginIndex origin, const std::string& content, Duration begins, int count) {
      Encoder encoder{.rig = &rig, .content = content, .origin = origin, .window = 5};
      encoder.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
      for (int number = 0; number < count && seed % 2 == 0; ++number) {
        encoder.tags[number] = fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:{:06.3f}Z",
                                           to_seconds(begins + number * 2s));
      }
      const auto put_at = [&](Duration at, const std::string& path, const std::string& body,
                              Duration age = {}) {
        rig.world.schedule(at, [&rig, path, body, origin, age] {
          rig.next_age = age;
          rig.start_put(path, body, origin, origin == 0 ? "@main.1" : "@backup.1");
        });
      };
      put_at(begins + 2s, "init.mp4", content, seed % 3 == 0 ? 0s : 2s);
      for (int number = 0; number < count; ++number) {
        const Duration cut = begins + (number + 1) * 2s + up_to(700ms);
        put_at(cut + up_to(100ms), encoder.segment_path(number), content + std::to_string(number));
        put_at(cut + up_to(100ms), encoder.path(),
               encoder.playlist(number, origin == 0 && number + 1 == count ? "#EXT-X-ENDLIST\n" : ""));
      }
    };
    start(0, "m", 0s, 8);
    start(1, "b", 1500ms + up_to(3s), 20);
    rig.wait(30s);
    EXPECT_THAT(rig.listed(0), MatchesRegex("m0 .*\\|( b[0-9]+)+")) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(, Backups, both_forms(), form_name);

// Its next segments wait behind each reply, so a reply that is held lets the main's end come due.
TEST(Backup, IsAnsweredAtOnceWhileTheMainsEndIsHeld) {
  Rig rig;
  const Encoder main{.rig = &rig, .content = "m"};
  broadcast({main, main.holding("b").at(1).as("@backup.1")}, 0, 6);
  rig.wait(2200ms);
  const Encoder restarted = main.holding("c").at(1).as("@backup.2");
  main.push(6);
  main.end(6);
  const Duration sent = rig.world.elapsed();
  EXPECT_EQ(restarted.push(0), 202);
  EXPECT_LT(rig.world.elapsed() - sent, 100ms);
  broadcast({restarted}, 1, 4);
  EXPECT_FALSE(rig.event().ended);
  EXPECT_EQ(rig.listed(0), "m0 m1 m2 m3 m4 m5 m6 | c1 c2 c3");
}

enum class Naming : std::uint8_t { kRuns, kSources, kRunsAndEpochNumbers, kSourcesAndEpochNumbers };

// How the URLs are named, the segments' length in seconds, and how long after the main the backup starts.
class MainAndBackup : public testing::TestWithParam<std::tuple<Naming, int, Duration>>, public Live {
 protected:
  Process& start(const std::string& source, const std::string& content) {
    Encoder encoder{.rig = this, .content = content, .window = 5, .seconds = seconds};
    const bool has_number = naming == Naming::kRuns || naming == Naming::kRunsAndEpochNumbers;
    encoder = encoder.as("@" + source + (has_number ? ".0" : "")).restarted(content);
    if (naming > Naming::kSources) encoder.first = static_cast<int>(world.elapsed() / 1s);
    return Live::start(encoder.at(source == "main" ? 0 : 1));
  }

  void SetUp() override {
    main = &start("main", "m");
    wait(std::get<2>(GetParam()));
    backup = &start("backup", "b");
    wait(5 * segment + 100ms);
  }

  void expect_takeover(const Process& from, std::string_view content) {
    wait(from.last_upload + segment + 1s - world.elapsed());
    EXPECT_THAT(listed(0), MatchesRegex(fmt::format(".*\\| {}[0-9]+( {}[0-9]+)?", content, content)));
  }

  const Naming naming = std::get<0>(GetParam());
  const int seconds = std::get<1>(GetParam());
  const Duration segment = std::chrono::seconds(seconds);
  Process* main = nullptr;
  Process* backup = nullptr;
};

TEST_P(MainAndBackup, AHealthyBackupStandsByAndRaisesNoAlarm) {
  wait(15min);
  EXPECT_EQ(listed(0).find_first_of("|b"), std::string::npos);
  EXPECT_THAT(states(), ElementsAre(State::kStandingBy, State::kOnAir));
  EXPECT_EQ(await(backup->reply).status, 202);
  EXPECT_EQ(await(main->reply).status, 200);
  EXPECT_EQ(refused(), 0);
  NodeStatus status;
  for (const auto& gateway : gateways) gateway->add_problems(status);
  EXPECT_TRUE(status.problems.empty());
}

TEST_P(MainAndBackup, TheBackupTakesOverFromAMainThatEndsAndEndsTheEventItself) {
  terminate(*main);
  expect_takeover(*main, "b");
  wait(1min);
  EXPECT_FALSE(event().ended);
  terminate(*backup);
  wait(3100ms);
  EXPECT_TRUE(event().ended);
  EXPECT_THAT(listed(0), MatchesRegex("(m[0-9]+ )+\\|( b[0-9]+)+"));
  EXPECT_EQ(events(), 1);
}

TEST_P(MainAndBackup, ABackupThatEndsJustAfterTheMainDiedEndsTheEvent) {
  wait(main->last_upload + segment + 100ms - world.elapsed());
  main->is_alive = false;
  wait(200ms);
  terminate(*backup);
  wait(segment);
  EXPECT_FALSE(event().ended);
  wait(2s);
  EXPECT_KNOWN_ISSUE("backups-end-is-late", event().ended.has_value(), true, false);
  wait(main->last_upload + 30'100ms - world.elapsed());
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(events(), 1);
}

TEST_P(MainAndBackup, ABackupThatEndsWhileTheMainIsOnlyLateEndsNothing) {
  wait(main->last_upload + segment + 100ms - world.elapsed());
  main->is_alive = false;
  terminate(*backup);
  wait(20s);
  EXPECT_FALSE(event().ended);
}

TEST_P(MainAndBackup, ABackupThatEndsWhileTheMainGoesOnEndsNothing) {
  wait(main->last_upload + segment + 100ms - world.elapsed());
  terminate(*backup);
  wait(segment);
  main->is_alive = false;
  wait(1min);
  EXPECT_FALSE(event().ended);
}

TEST_P(MainAndBackup, ABackupThatEndsAsTheMainRestartsEndsNothing) {
  wait(main->last_upload + segment + 100ms - world.elapsed());
  main->is_alive = false;
  terminate(*backup);
  wait(500ms);
  start("main", "n");
  wait(1min);
  EXPECT_FALSE(event().ended);
  EXPECT_EQ(events(), 1);
}

TEST_P(MainAndBackup, WhatTheBackupSentWhileItStoodByIsNotRefusedAfterwards) {
  const double before = refused();
  main->is_alive = false;
  expect_takeover(*main, "b");
  for (int round = 0; round < 6; ++round) {
    wait(segment);
    EXPECT_EQ(await(backup->reply).status / 100, 2);
  }
  EXPECT_EQ(await(backup->reply).status, 200);
  EXPECT_EQ(refused(), before);
}

TEST_P(MainAndBackup, AMainThatComesBackStandsByUntilTheBackupDies) {
  for (const Duration outage : {10s, 100s}) {
    main->is_alive = false;
    expect_takeover(*main, "b");
    wait(outage);
    main = &start("main", "n");
    wait(1min);
    EXPECT_THAT(listed(0), MatchesRegex(".*\\|( b[0-9]+)+"));
    backup->is_alive = false;
    expect_takeover(*backup, "n");
    backup = &start("backup", "b");
    backup->encoder.content = "b9";
    wait(1min);
  }
  EXPECT_EQ(std::ranges::count(listed(0), '|'), 4);
}

TEST_P(MainAndBackup, AnOperatorSwitchesThereAndBack) {
  for (const char* content : {"b", "m"}) {
    const auto sources = source_status(publisher.ledger(), channel).sources;
    const auto standby =
        std::ranges::find_if(sources, [](const auto& each) { return each.second == State::kStandingBy; });
    ASSERT_NE(standby, sources.end());
    EXPECT_TRUE(command({"switch", {{"channel", "match"}, {"source", standby->first}}}));
    wait(5 * segment);
    EXPECT_THAT(listed(0), MatchesRegex(fmt::format(".*\\|( {}[0-9]+){{4,}}", content)));
  }
  EXPECT_EQ(std::ranges::count(listed(0), '|'), 2);
  EXPECT_THAT(command({"switch", {{"channel", "match"}, {"source", "spare"}}}).error().message,
              HasSubstr("not sending"));
}

TEST_P(MainAndBackup, AnOperatorsEndHoldsAgainstBothUntilOneRestarts) {
  ASSERT_TRUE(command({"end", {{"channel", "match"}}}));
  const std::string match = listed(0);
  wait(2min);
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(await(main->reply).status, 409);
  main->is_alive = false;
  wait(1s);
  start("main", "n");
  wait(5 * segment);
  ASSERT_EQ(events(), 2);
  EXPECT_THAT(listed(0), MatchesRegex("n[0-9]+( n[0-9]+){3}"));
  EXPECT_EQ(listed(*state().channel(channel)->events.front(), 0), match);
}

INSTANTIATE_TEST_SUITE_P(, MainAndBackup,
                         testing::Combine(testing::Values(Naming::kRuns, Naming::kSources,
                                                          Naming::kRunsAndEpochNumbers,
                                                          Naming::kSourcesAndEpochNumbers),
                                          testing::Values(2, 6),
                                          testing::Values(10ms, 900ms, 7300ms, 64s, 12min + 500ms)));

class Runs : public testing::Test, public Live {
 protected:
  const Encoder a{.rig = this, .content = "a"};
  const Encoder b = a.holding("b");
};

TEST_F(Runs, AnEarlierRunNeverComesBack) {
  broadcast({a.as("@main.1")}, 0, 2);
  EXPECT_TRUE(broadcast({b.as("@main.2")}, 0, 1));
  EXPECT_EQ(a.as("@main.1").push(2), 409);
  wait(10s);
  EXPECT_EQ(listed(0), "a0 a1 | b0");
}

TEST_F(Runs, ALowerStartGoesOnAirAfterAMinuteOfSilence) {
  broadcast({a.as("@main.9")}, 0, 2);
  start(b.as("@main.2"));
  wait(55s);
  EXPECT_EQ(listed(0), "a0 a1");
  wait(10s);
  EXPECT_THAT(listed(0), HasSubstr("a0 a1 | b"));
}

TEST_F(Runs, EachRunReadsBackOnlyItsOwnPlaylists) {
  broadcast({a.as("@main.1")}, 0, 1);
  EXPECT_EQ(await(send(http::Method::kGet, "/ingest/match@main.1/v.m3u8", "")).status, 200);
  EXPECT_EQ(await(send(http::Method::kGet, "/ingest/match@main.2/v.m3u8", "")).status, 404);
  for (const char* label : {"@", "@.1", "@main.", "@main.x", "@main.1.2", "@a b", "@a@b"})
    EXPECT_EQ(put("v0.ts", "x", 0, label), 400) << label;
}

TEST_F(Runs, AnOperatorsEndOutlastsAPauseAndIsLiftedByAllow) {
  broadcast({a}, 0, 4);
  ASSERT_TRUE(command({"end", {{"channel", "match"}}}));
  wait(1min);
  EXPECT_FALSE(broadcast({a}, 30, 34));
  EXPECT_EQ(events(), 1);
  ASSERT_TRUE(command({"allow", {{"channel", "match"}}}));
  broadcast({a}, 34, 36);
  EXPECT_EQ(events(), 2);
}

TEST_F(Runs, AnAppliancesRestartThatNumbersFromTheClockBeginsAnEventAfterAnOperatorsEnd) {
  broadcast({a.as("@main")}, 0, 6);
  ASSERT_TRUE(command({"end", {{"channel", "match"}}}));
  wait(8s);
  const Encoder restarted{
      .rig = this, .content = "b", .first = 10, .label = "@main", .began = world.elapsed()};
  broadcast({restarted}, 10, 14);
  EXPECT_EQ(events(), 2);
  ASSERT_TRUE(command({"allow", {{"channel", "match"}}}));
  broadcast({restarted}, 14, 16);
  EXPECT_EQ(events(), 2);
}

// It sends just what the ended encoder would at an ad break.
TEST_F(Runs, AnUnnamedRestartThatReadsItsPlaylistBackIsRefusedAfterAnOperatorsEndUntilAllow) {
  broadcast({a}, 0, 6);
  ASSERT_TRUE(command({"end", {{"channel", "match"}}}));
  wait(6s);
  const Encoder restarted{.rig = this, .content = "b", .tags = {{6, "#EXT-X-DISCONTINUITY"}}};
  broadcast({restarted}, 6, 12);
  const http::Response refusal = await(restarted.start_push(12));
  EXPECT_EQ(refusal.status, 409);
  EXPECT_THAT(refusal.body.view(), testing::AllOf(HasSubstr("clause 8"), HasSubstr("tidewave allow")));
  NodeStatus status;
  gateways[0]->add_problems(status);
  EXPECT_THAT(status.problems, testing::ElementsAre(testing::Field(
                                   &Problem::text, testing::StartsWith("match: an encoder still sends"))));
  EXPECT_EQ(events(), 1);
  ASSERT_TRUE(command({"allow", {{"channel", "match"}}}));
  broadcast({restarted}, 13, 15);
  EXPECT_EQ(listed(0), "b13 b14");
}

TEST_F(Runs, WhatACutHeldUpOfABackupBeginsNoEventAfterTheEnd) {
  const Encoder main = a.as("@main.1");
  const Encoder backup = a.as("@backup.1").holding("b").at(1);
  broadcast({main, backup}, 0, 4);
  broadcast({main}, 4, 8);
  main.end(7);
  wait(5s);
  ASSERT_TRUE(event().ended);
  for (int number = 4; number < 8; ++number) backup.push(number);
  backup.end(7);
  wait(5s);
  EXPECT_EQ(events(), 1);
  EXPECT_THAT(await(backup.start_push(8)).body.view(), HasSubstr("clause 8"));
}

TEST_F(Runs, ARestartWithALowerNumberIsNotToldThatWhatIsPublishedLaterCameTooLate) {
  broadcast({a.as("@main.100")}, 0, 4);
  const Encoder lower = a.as("@main.50").holding("b");
  for (int number = 0; number < 40; ++number) {
    const Duration next = world.elapsed() + 2s;
    const auto reply = lower.start_push(number);
    wait(next - world.elapsed());
    if (number % 8 != 0) continue;
    EXPECT_THAT(await(reply).body.view(), testing::Not(HasSubstr("came too late")));
  }
  EXPECT_THAT(listed(0), HasSubstr("b8"));
}

TEST_F(Runs, ASlateIsListedEachTimeThatItFollowsADiscontinuity) {
  for (const char* label : {"", "@main.1"}) {
    channel = *label == 0 ? "derived" : "named";
    std::string text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
    put("slate.ts", "slate", 0, label);
    bool follows_slate = false;
    for (const std::string name : {"a", "b", "c", "slate", "slate", "slate", "slate", "d", "e"}) {
      wait(2150ms);
      if (name != "slate") put(name + ".ts", name, 0, label);
      if (std::exchange(follows_slate, name == "slate") || name == "slate") text += "#EXT-X-DISCONTINUITY\n";
      text += fmt::format("#EXTINF:2,\n{}.ts\n", name);
      EXPECT_EQ(put("v.m3u8", text, 0, label) / 100, 2) << name;
    }
    wait(1s);
    EXPECT_EQ(listed(0), "a b c | slate | slate | slate | slate | d e");
    put("v.m3u8", text + "#EXTINF:2,\ne.ts\n", 0, label);
    EXPECT_EQ(put("v.m3u8", text + "#EXTINF:2,\ne.ts\n", 0, label), 409);
  }
}

}  // namespace
}  // namespace tidewave::ingest
