#include <gmock/gmock.h>

#include "base/codec.h"
#include "timeline/broadcast_fixture.h"
#include "timeline/earlier_masters.h"

namespace tidewave::timeline {
namespace {

// As an earlier release left it, with the event in each of so many channels.
State before_levels(const State& state, Event event, int channels) {
  State::Data data{.position = state.position(), .chain = state.chain(), .clock = state.clock()};
  event.level = 0;
  for (int at = 0; at < channels; ++at) {
    event.channel = fmt::format("match-{}", at);
    data.channels[event.channel] =
        std::make_shared<Channel>(Channel{.events = {std::make_shared<Event>(event)}});
  }
  return State::from_data(std::move(data)).value();
}

std::string entry_with_level(const State& state, Level level) {
  return codec::encode(TimelineEntry{
      .position = state.position() + 1, .previous = state.chain(), .clock = state.clock(), .level = level});
}

TEST(Upgrade, OriginsHaveOneStateWhereverTheirCheckpointsWere) {
  Broadcast match;
  Master smaller = *match.event().master;
  smaller.variants.pop_back();
  match.commit({SetMaster{smaller}});
  // As read from a later checkpoint of 0.3.0, which has no such field.
  Event loaded = match.event();
  loaded.earlier_masters = nullptr;

  for (const int channels : {1, 1000}) {
    for (const std::size_t leader : {0, 1}) {
      std::array origins{before_levels(match.state, match.event(), channels),
                         before_levels(match.state, loaded, channels)};
      ASSERT_NE(origins[0].snapshot(), origins[1].snapshot());
      const std::size_t variants =
          master_at(origins[leader].channel("match-0")->newest(), match.state.position() - 1).variants.size();
      int entries = 0;
      // The lead moves after each entry.
      for (; origins[0].level() == 0; ++entries) {
        const std::string entry = origins[(leader + entries) % 2].next_entry(match.state.clock(), {}, {});
        ASSERT_LT(entry.size(), 300U << 10);
        for (State& origin : origins) origin = origin.apply(entry).value();
      }
      EXPECT_EQ(entries > 1, channels > 1);
      EXPECT_TRUE(origins[0].snapshot() == origins[1].snapshot());
      const Event& event = origins[1 - leader].channel("match-0")->newest();
      EXPECT_EQ(master_at(event, match.state.position() - 1).variants.size(), variants);
      EXPECT_EQ(event.level, 0U);
    }
  }
}

// Whether two origins come to agree on a channel with 9 MB of keys in its slots.
bool agree_on_large_channel(int different_keys) {
  Broadcast match;
  for (int nth = 0; nth < 1200; ++nth) {
    AddSegment segment = match.next_segment(nth % 3);
    segment.decoding.keys = {{.method = "SAMPLE-AES", .uri = fmt::format("{:8000}", nth % different_keys)}};
    match.commit({segment});
  }
  Event other = match.event();
  other.expired_until = WallTime(1s);
  for (auto& shared : other.tracks) {
    auto track = std::make_shared<Track>(*shared);
    for (auto& block : track->blocks) {
      auto slots = std::make_shared<Track::Block>(*block);
      for (Slot& slot : *slots) slot.aired = WallTime(1s);
      block = slots;
    }
    shared = track;
  }
  std::array origins{before_levels(match.state, match.event(), 2), before_levels(match.state, other, 2)};
  EXPECT_GT(codec::encode(*origins[0].channel("match-0")).size(), 8U << 20);
  // The lead moves after each entry, and the broadcast goes on.
  for (int entries = 0; origins[0].level() == 0 && entries < 500; ++entries) {
    const AddSegment segment = match.next_segment(0);
    match.commit({segment});
    const std::string entry =
        origins[entries % 2].next_entry(match.state.clock(), {}, {{"match-0", segment}});
    EXPECT_LT(entry.size(), 1U << 20);
    for (State& origin : origins) origin = origin.apply(entry).value();
  }
  return origins[0].level() == kLevel && origins[0].snapshot() == origins[1].snapshot();
}

TEST(Upgrade, AChannelIsMeasuredAsItIsSentWithRepeatedKeysOnlyOnce) {
  EXPECT_TRUE(agree_on_large_channel(1));
}

TEST(Upgrade, OriginsAgreeOnAChannelOfAnySize) {
  EXPECT_TRUE(agree_on_large_channel(1200));
}

TEST(Levels, ANewTimelineAndItsEventsHaveTheProgramsNewest) {
  const Broadcast match;
  EXPECT_EQ(match.state.level(), kLevel);
  EXPECT_EQ(match.event().level, kLevel);
  const TimelineEntry next = decode_entry(match.state.next_entry(match.state.clock(), {}, {})).value();
  EXPECT_EQ(next.level, std::nullopt);
  EXPECT_EQ(next.restated, "");
}

TEST(Levels, AnEntryOrSnapshotOfALaterOneIsRefusedByName) {
  const Broadcast match;
  EXPECT_THAT(match.state.apply(entry_with_level(match.state, kLevel + 1)).error().message,
              testing::HasSubstr("level 4, and this program speaks level 3"));
  EXPECT_THAT(State::from_snapshot(seal(codec::encode(State::Data{.level = kLevel + 1}))).error().message,
              testing::HasSubstr("level 4, and this program speaks level 3"));
}

TEST(Levels, OnlyRise) {
  const Broadcast match;
  EXPECT_FALSE(match.state.apply(entry_with_level(match.state, 0)));
  EXPECT_FALSE(match.state.apply(entry_with_level(match.state, 1)));
  EXPECT_FALSE(match.state.apply(entry_with_level(match.state, kLevel)));
}

}  // namespace
}  // namespace tidewave::timeline
