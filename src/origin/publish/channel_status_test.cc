#include "origin/publish/channel_status.h"

#include <fmt/chrono.h>
#include <gtest/gtest.h>

#include "support/ingest_rig.h"

namespace tidewave::origin {
namespace {

using ingest::broadcast;

void expect_stall_while_only_sound_goes_on(const std::string& offers) {
  ingest::Rig rig;
  const ingest::Encoder video{.rig = &rig, .label = "@main.1"};
  const ingest::Encoder sound{.rig = &rig, .name = "a", .label = "@main.1"};
  const auto stalled = [&] {
    NodeStatus status;
    add_channels(rig.publisher.ledger(), {}, status);
    return status.channels.at("match").at("stalled");
  };
  rig.put("master.m3u8", "#EXTM3U\n" + offers, 0, "@main.1");
  broadcast({video, sound}, 0, 3);
  broadcast({video}, 3, 10);
  EXPECT_EQ(stalled(), 0);
  broadcast({video, sound}, 10, 12);
  broadcast({sound}, 12, 17);
  EXPECT_EQ(stalled(), 1);
  // By now the video gets gaps.
  broadcast({sound}, 17, 40);
  EXPECT_EQ(stalled(), 1);
  broadcast({video, sound}, 40, 42);
  EXPECT_EQ(stalled(), 0);
}

const std::string kGroup =
    "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
    "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n";

TEST(ChannelStatus, IsStalledWhileOnlyItsSoundGoesOn) {
  expect_stall_while_only_sound_goes_on(kGroup);
}

TEST(ChannelStatus, WarnsOfASourceThatHasDiedUntilItSendsAgain) {
  ingest::Rig rig;
  const ingest::Encoder main{.rig = &rig, .content = "m", .label = "@main.1"};
  const ingest::Encoder backup = main.holding("b").as("@backup.1");
  const auto warnings = [&] {
    NodeStatus status;
    add_channels(rig.publisher.ledger(), {}, status);
    std::string all;
    for (const auto& [severity, text] : status.problems)
      all += severity == Problem::Severity::kWarning ? text : "";
    return all;
  };
  broadcast({main, backup}, 0, 4);
  EXPECT_EQ(warnings(), "");
  broadcast({backup}, 4, 8);
  EXPECT_EQ(warnings(), "match: source main was sending and has stopped, so it cannot take over");
  main.as("@main.2").push(0);
  EXPECT_EQ(warnings(), "");
}

TEST(ChannelStatus, SaysWhyAnEndMarkerHasNotEndedTheEvent) {
  for (const bool operator_ends : {false, true}) {
    ingest::Rig rig;
    rig.settings.defaults.sources = {"main", "backup"};
    rig.settings.defaults.all_sources_end = true;
    rig.settings.defaults.operator_ends = operator_ends;
    rig.reconfigure();
    const ingest::Encoder main{.rig = &rig, .content = "m", .label = "@main.1"};
    const auto advice = [&] {
      NodeStatus status;
      add_channels(rig.publisher.ledger(), {}, status);
      std::string all;
      for (const auto& [severity, text] : status.problems)
        all += text.ends_with("run `tidewave end match`") ? text.substr(0, text.find(';')) : "";
      return all;
    };
    broadcast({main, main.holding("b").as("@backup.1")}, 0, 4);
    broadcast({main}, 4, 8);
    rig.wait(15s);
    EXPECT_EQ(advice(), "");
    ASSERT_EQ(main.end(7), 200);
    // After ten minutes the marker counts, unless only an operator ends the event.
    for (const Duration later : {Duration(15s), Duration(operator_ends ? 1h : 9min)}) {
      rig.wait(later);
      EXPECT_EQ(advice(),
                operator_ends
                    ? "match: its encoder has sent an end marker, but only an operator ends this event"
                    : "match: an end marker has come from main, but none from backup");
    }
    broadcast({main.as("@main.2")}, 0, 3);
    EXPECT_EQ(advice(), "");
  }
}

std::string clock_warnings(const ingest::Rig& rig) {
  NodeStatus status;
  add_channels(rig.publisher.ledger(), {}, status);
  std::string all;
  for (const auto& [severity, text] : status.problems) {
    if (severity == Problem::Severity::kWarning) all += text.substr(0, text.find(','));
  }
  return all;
}

TEST(ChannelStatus, WarnsForAnHourOfAStepInTheOriginsTime) {
  ingest::Rig rig;
  const ingest::Encoder main{.rig = &rig, .seconds = 20};
  broadcast({main}, 0, 4);
  EXPECT_EQ(clock_warnings(rig), "");
  rig.host.wall_offset += 30s;
  broadcast({main}, 4, 20);
  EXPECT_EQ(clock_warnings(rig), "match: the origins' time stepped by +30 s");
  broadcast({main}, 20, 190);
  EXPECT_EQ(clock_warnings(rig), "");
}

TEST(ChannelStatus, WarnsOfDatesThatFallBehindButNotOfABacklog) {
  ingest::Rig rig;
  ingest::Encoder main{.rig = &rig};
  for (int number = 0; number < 30; ++number) {
    const auto date = std::chrono::floor<std::chrono::seconds>(rig.host.wall_time()) + number * 2s;
    main.tags[number] =
        fmt::format("#EXT-X-PROGRAM-DATE-TIME:{:%FT%T}Z", fmt::gmtime(date.time_since_epoch().count()));
  }
  broadcast({main}, 0, 4);
  rig.wait(16s);
  for (int number = 4; number < 12; ++number) {
    main.push(number);
    EXPECT_EQ(clock_warnings(rig), "");
  }
  broadcast({main}, 12, 16);
  EXPECT_EQ(clock_warnings(rig), "");
  rig.wait(15s);
  broadcast({main}, 16, 20);
  EXPECT_TRUE(clock_warnings(rig).starts_with("match: the encoder's dates are 1")) << clock_warnings(rig);
}

TEST(ChannelStatus, CallsItsOnlySourceSilentOnceThatHasDied) {
  ingest::Rig rig;
  const ingest::Encoder main{.rig = &rig, .label = "@main.1"};
  const auto state = [&] {
    NodeStatus status;
    add_channels(rig.publisher.ledger(), {}, status);
    return status.channels.at("match").at("source:main");
  };
  broadcast({main}, 0, 4);
  EXPECT_EQ(state(), 2);
  rig.wait(20s);
  EXPECT_EQ(state(), 0);
  broadcast({main.as("@main.2")}, 0, 2);
  EXPECT_EQ(state(), 2);
}

TEST(ChannelStatus, IsStalledThoughItsSoundIsAVariantToo) {
  expect_stall_while_only_sound_goes_on(kGroup + "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\na.m3u8\n");
  expect_stall_while_only_sound_goes_on(
      "#EXT-X-STREAM-INF:BANDWIDTH=2,RESOLUTION=320x180\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n");
}

}  // namespace
}  // namespace tidewave::origin
