#include <gmock/gmock.h>

#include "manifest/playlist.h"
#include "origin/origin.h"
#include "sim/parts/parts_rig.h"
#include "support/known_issue.h"
#include "support/seeds.h"
#include "timeline/clip.h"
#include "timeline/names.h"

namespace tidewave::sim {
namespace {

using testing::HasSubstr;
using Way = ChunkedEncoder::Way;

// The first two segments of a run show how its files are named.
constexpr std::string_view kFiveSegments = "0-3 4-7 8-11* 12-15* 16-19*";

void finish(PartsRig& rig, ChunkedEncoder& encoder, Duration after) {
  rig.world.run_for(after);
  encoder.finish();
  rig.check_in_the_end();
}

void expect_listed(const PartsRig& rig, std::string_view expected) {
  for (std::size_t rendition = 0; rendition < kChunkedRenditions; ++rendition)
    EXPECT_EQ(rig.listed(rendition), expected) << "rendition " << rendition;
}

void order(PartsRig& rig, const Command& command) {
  rig.tree.node(origin_name(0)).command(command, [](const Result<std::string>& done) { EXPECT_TRUE(done); });
}

std::string problems(PartsRig& rig) {
  std::string all;
  for (const Problem& problem : rig.tree.node(origin_name(0)).status().problems) all += problem.text;
  return all;
}

TEST(Parts, ReachClientsWhileTheirSegmentIsUploaded) {
  for (const bool through_push : {false, true}) {
    PartsRig rig;
    finish(rig, *rig.start(through_push ? rig.pushed() : rig.direct()), 9s);
    expect_listed(rig, kFiveSegments);
    EXPECT_LT(std::ranges::max(rig.publishing_delays), 50ms);
    EXPECT_LT(std::ranges::max(rig.part_delays), 50ms);
  }
}

// The rig asks every edge for a part as soon as it is committed. A proof takes over 50 ms at times.
TEST(Parts, ThatAnEdgeHasYetToHearOfWaitOnlyForTheirEntry) {
  for (std::uint64_t seed = 2; seed < 8; ++seed) {
    PartsRig rig({.low_latency = true}, seed);
    finish(rig, *rig.start(rig.pushed()), 9s);
    EXPECT_LT(std::ranges::max(rig.part_delays), 25ms) << "seed " << seed;
  }
}

TEST(Parts, AreNotTakenWithAWithdrawnKeyAtAnOriginThatLags) {
  PartsRig rig;
  rig.tree.edit_origin = [](origin::Settings& settings) {
    settings.ingest.defaults.low_latency = true;
    settings.take_stored = [](const timeline::StoredSettings& stored, origin::Settings& all) {
      if (stored.version != 0) all.ingest.defaults.ingest_key_sha256 = Digest::of("new").hex();
    };
  };
  for (const std::string& name : rig.tree.origins()) {
    rig.tree.kill(name);
    rig.tree.start(name);
    rig.world.run_for(3s);
  }
  const std::size_t follower = rig.tree.node(origin_name(0)).status().figures["leader"] == 1 ? 1 : 0;
  ChunkedEncoder::Options options = rig.direct();
  options.destinations = {options.destinations[follower]};
  const auto encoder = rig.start(options);
  ASSERT_TRUE(rig.world.run_until([&] { return rig.publishing_delays.size() == kChunkedRenditions; }, 10s));
  for (const std::string& name : rig.tree.origins())
    rig.world.link(rig.tree.host(name), rig.tree.host(origin_name(follower))).cut = 1;
  dynamic_cast<origin::Origin&>(rig.tree.node(origin_name(2)))
      .commit(ingest::IngestRequest{std::string(kChannel), timeline::StoreSettings{Bytes("{}")}},
              [](const auto&) {});
  rig.world.run_for(600ms);
  rig.world.heal();
  rig.world.run_for(5s);
  EXPECT_EQ(rig.publishing_delays.size(), kChunkedRenditions);
}

TEST(Parts, CrossEachLinkOnce) {
  for (const bool through_push : {false, true}) {
    PartsRig rig;
    finish(rig, *rig.start(through_push ? rig.pushed() : rig.direct(Way::kRetrying)), 39s);
    ASSERT_EQ(rig.joined.size(), 18 * kChunkedRenditions);
    for (const std::string& segment : rig.joined) EXPECT_FALSE(rig.filled.contains(segment)) << segment;
    for (const auto& [digest, count] : rig.origin_fetches) EXPECT_EQ(count, 1);
    // Parts, the first two segments, and the init segments.
    EXPECT_LE(rig.origin_fetches.size(), (18 * kChunksInSegment + 2 + 1) * kChunkedRenditions);
    const std::size_t uploaded = rig.bytes_put.at({"encoders", through_push ? "push" : origin_name(0)});
    for (const auto& [link, bytes] : rig.bytes_put)
      EXPECT_LT(bytes, uploaded * 105 / 100) << link.first << " to " << link.second;
  }
}

TEST(Parts, AreNotMadeOrStreamedWithoutTheSetting) {
  PartsRig rig({.low_latency = false});
  finish(rig, *rig.start(rig.pushed()), 9s);
  expect_listed(rig, "0-3 4-7 8-11 12-15 16-19");
  EXPECT_EQ(rig.streamed_by_push, 0);
}

TEST(Parts, OfAnEncoderThatDiesBecomeAShortSegment) {
  for (const bool through_push : {false, true}) {
    PartsRig rig;
    auto encoder = rig.start(through_push ? rig.pushed() : rig.direct());
    rig.world.run_for(7300ms);
    encoder = rig.start(through_push ? rig.pushed() : rig.direct());
    finish(rig, *encoder, 5s);
    expect_listed(rig, "0-3 4-7 8-11* 12-13* | 0-3 4-7 8-11*");
  }
}

TEST(Parts, ComeAgainAfterARestartOnTheSameInput) {
  PartsRig rig;
  ChunkedEncoder::Options options = rig.direct();
  auto encoder = rig.start(options);
  rig.world.run_for(7300ms);
  options.base_path = rig.direct().base_path;
  encoder = rig.start(options);
  rig.world.run_for(8400ms);
  for (const auto& track : rig.event().tracks) {
    std::map<timeline::Number, std::size_t> counts;
    for (const auto& segment : track->parts) counts[segment->number] = segment->parts.size();
    EXPECT_EQ(counts, decltype(counts)({{2, 4}, {3, 2}, {6, 4}, {7, 4}}));
  }
}

TEST(Parts, OfOneVariantStandInForAnotherThatHasNone) {
  for (const std::size_t first : {0, 1}) {
    PartsRig rig;
    ChunkedEncoder::Options options = rig.direct();
    std::swap(options.lags[0], options.lags[first]);
    auto encoder = rig.start(options);
    rig.world.run_for(6530ms);
    encoder = rig.start(rig.direct());
    finish(rig, *encoder, 3s);
    EXPECT_EQ(rig.listed(first), "0-3 4-7 8-11* 12-12* | 0-3 4-7");
    EXPECT_EQ(rig.listed(1 - first), "0-3 4-7 8-11* stand-in | 0-3 4-7");
  }
}

TEST(Parts, OfOneVariantStandInForAnotherThatHasFewer) {
  for (const std::size_t first : {0, 1}) {
    PartsRig rig;
    ChunkedEncoder::Options options = rig.direct();
    std::swap(options.lags[0], options.lags[first]);
    auto encoder = rig.start(options);
    rig.world.run_for(7030ms);
    encoder = rig.start(rig.direct());
    finish(rig, *encoder, 3s);
    EXPECT_EQ(rig.listed(first), "0-3 4-7 8-11* 12-13* | 0-3 4-7");
    EXPECT_EQ(rig.listed(1 - first), "0-3 4-7 8-11* stand-in/12-12* | 0-3 4-7");
  }
}

TEST(Parts, ComeOnlyFromTheSourceOnAir) {
  PartsRig rig;
  auto main = rig.start(rig.direct());
  rig.world.run_for(700ms);
  const auto backup = rig.start(rig.direct(Way::kCopies, "backup"));
  rig.world.run_for(7100ms);
  main.reset();
  finish(rig, *backup, 4s);
  expect_listed(rig, "0-3 4-7 8-11* 12-14* | 12-15 16-19* 20-23*");
}

TEST(Parts, OfLockedEncodersAreSwitchedWithNoLossOrRepeat) {
  for (Duration at = 6100ms; at < 8s; at += 300ms) {
    PartsRig rig({.low_latency = true, .locked_encoders = true});
    const auto main = rig.start(rig.direct());
    rig.world.run_for(200ms);
    const auto backup = rig.start(rig.direct(Way::kCopies, "backup"));
    rig.world.run_for(at);
    order(rig, {"switch", {{"channel", "match"}, {"source", "backup"}}});
    rig.world.run_for(11s - at);
    main->finish();
    finish(rig, *backup, 0s);
    EXPECT_THAT(rig.listed(0),
                testing::AnyOf("0-3 4-7 8-11* 12-15* | 16-19 20-23*", "0-3 4-7 8-11* | 12-15 16-19* 20-23*"));
  }
}

TEST(Parts, AreNotTornByASwitchToALockedEncoderThatIsAhead) {
  for (Duration at = 6100ms; at < 8s; at += 300ms) {
    PartsRig rig({.low_latency = true, .locked_encoders = true});
    ChunkedEncoder::Options late = rig.direct();
    for (Duration& lag : late.lags) lag += 300ms;
    const auto main = rig.start(late);
    const auto backup = rig.start(rig.direct(Way::kCopies, "backup"));
    rig.world.run_for(3s);
    order(rig, {"switch", {{"channel", "match"}, {"source", "main"}}});
    rig.world.run_for(at);
    order(rig, {"switch", {{"channel", "match"}, {"source", "backup"}}});
    rig.world.run_for(14s - at);
    main->finish();
    finish(rig, *backup, 0s);
    std::string listed = rig.listed(0);
    EXPECT_EQ(std::erase(listed, '|'), 2) << rig.listed(0);
    std::erase(listed, '*');
    EXPECT_THAT(listed, testing::ContainsRegex("^0-3 +4-7 +8-11 +12-15 +16-19 +20-23 +24-27 +28-31"));
  }
}

TEST(Parts, ThatASwitchTearsGetTheirEncoderNoRefusal) {
  PartsRig rig;
  const auto main = rig.start(rig.direct());
  rig.world.run_for(1300ms);
  const auto backup = rig.start(rig.direct(Way::kCopies, "backup"));
  rig.world.run_for(5800ms);
  order(rig, {"switch", {{"channel", "match"}, {"source", "backup"}}});
  rig.world.run_for(5s);
  main->finish();
  finish(rig, *backup, 0s);
  EXPECT_THAT(rig.listed(0), testing::StartsWith("0-3 4-7 8-11* 12-13* |"));
  EXPECT_THAT(main->refusals(), testing::IsEmpty());
}

TEST(Parts, MakeASwitchRepeatNoMoreThanASegment) {
  PartsRig rig;
  const auto main = rig.start(rig.direct());
  rig.world.run_for(1200ms);
  const auto backup = rig.start(rig.direct(Way::kCopies, "backup"));
  rig.world.run_for(6600ms);
  // Parts have shown up to 7.5 s, and the backup's 8-11 lasts from 5.2 s to 7.2 s.
  order(rig, {"switch", {{"channel", "match"}, {"source", "backup"}}});
  rig.world.run_for(5s);
  main->finish();
  finish(rig, *backup, 0s);
  EXPECT_THAT(rig.listed(0), testing::StartsWith("0-3 4-7 8-11* 12-15* | 12-15"));
}

// `apart` is how much later the backup cuts its segments.
Duration added_by_seven_switches(Duration apart) {
  PartsRig rig;
  const Duration began = rig.world.elapsed();
  const auto main = rig.start(rig.direct());
  rig.world.run_for(apart);
  const auto backup = rig.start(rig.direct(Way::kCopies, "backup"));
  rig.world.run_for(8s);
  for (int nth = 0; nth < 7; ++nth) {
    order(rig, {"switch", {{"channel", "match"}, {"source", nth % 2 == 0 ? "backup" : "main"}}});
    rig.world.run_for(5900ms);
  }
  Duration surplus = began - rig.world.elapsed();
  const timeline::Track& track = *rig.event().tracks[0];
  for (auto number = track.first; number < track.next; ++number) surplus += track.at(number).duration;
  return surplus;
}

// At half a segment apart, jitter rounds each switch either way, so that timing alone may add nothing.
TEST(Parts, AddNoTimeOverManySwitches) {
  Duration most{};
  for (const Duration apart : {300ms, 600ms, 900ms, 1000ms, 1100ms, 1400ms, 1700ms})
    most = std::max(most, added_by_seven_switches(apart));
  EXPECT_KNOWN_ISSUE("switches-repeat-parts", most / 1ms, /*wanted=*/testing::Le(2000),
                     /*today=*/testing::Le(5000));
}

TEST(Parts, BecomeTheLastSegmentWhenAnOperatorEndsTheEvent) {
  PartsRig rig;
  const auto encoder = rig.start(rig.direct());
  rig.world.run_for(7300ms);
  order(rig, {"end", {{"channel", "match"}}});
  finish(rig, *encoder, 4s);
  expect_listed(rig, "0-3 4-7 8-11* 12-13*");
}

TEST(Parts, GoOnAtAnotherOriginWhenTheirsDies) {
  for (const Way way : {Way::kCopies, Way::kRetrying}) {
    PartsRig rig;
    const auto encoder = rig.start(rig.direct(way));
    rig.world.run_for(7300ms);
    rig.tree.kill(origin_name(0));
    finish(rig, *encoder, 2s);
    expect_listed(rig, kFiveSegments);
  }
}

TEST(Parts, OfALostSegmentKeepItsPlace) {
  for (const std::size_t rendition : {0, 2}) {
    PartsRig rig;
    const auto encoder = rig.start(rig.direct(Way::kLosing));
    rig.world.run_for(6800ms);
    encoder->cut(rendition);
    finish(rig, *encoder, 6s);
    EXPECT_EQ(rig.listed(rendition), fmt::format("0-3 4-7 8-11* {}/12-12* 16-19 20-23* 24-27*",
                                                 rendition == 0 ? "stand-in" : "gap"));
    EXPECT_EQ(rig.chunks_lost(), 3);
    const auto track = static_cast<timeline::TrackId>(rendition);
    const timeline::Slot& slot = rig.event().tracks[track]->at(3);
    ASSERT_NE(slot.torn, nullptr);
    const std::string entry =
        "#EXTINF:2.000,\n" + timeline::ObjectName::of(track, 3, slot.torn->object).text();
    const auto overstates = [&](bool low_latency) {
      return manifest::write_media_playlist(rig.event(), {.track = track, .low_latency = low_latency})
                 .find(entry) != std::string::npos;
    };
    EXPECT_FALSE(overstates(false));
    EXPECT_KNOWN_ISSUE("torn-segment-overstated", overstates(true), false, true);
  }
}

// The hole is at 6.75 s, in the segment that begins at 6 s. So 1.25 s of that were on air before 18 s.
TEST(Parts, FromBothSidesOfAHoleAreInTheClipsOfBoth) {
  for (const bool through_push : {false, true}) {
    PartsRig rig;
    ChunkedEncoder::Options options = through_push ? rig.pushed() : rig.direct();
    options.hole = 10s;
    options.holed_serial = 13;
    finish(rig, *rig.start(options), 23s);
    expect_listed(rig, "0-3 4-7 8-11* 12-15* | 16-19 20-23* 24-27*");
    const WallTime began = rig.event().tracks[0]->at(0).time().value();
    const auto first_from = [&](Duration start) {
      return unsealed_clip_of(rig.event(), {began + start, began + start + 3s}).value().tracks[0].first;
    };
    EXPECT_EQ(first_from(6500ms), 3);
    EXPECT_EQ(first_from(17s), 3);
    EXPECT_EQ(first_from(18100ms), 4);
  }
}

TEST(Parts, LoseNothingToAnUplinkThatStalls) {
  PartsRig rig;
  const auto encoder = rig.start(rig.pushed());
  rig.world.run_for(7300ms);
  for (const std::string& origin : rig.tree.origins())
    rig.world.cut_both_ways(rig.tree.host("push"), rig.tree.host(origin));
  rig.world.run_for(20s);
  rig.world.heal();
  finish(rig, *encoder, 20s);
  EXPECT_EQ(rig.chunks_lost(), 0) << rig.listed(0);
  EXPECT_THAT(rig.listed(0), testing::EndsWith("*"));
}

TEST(Parts, PutOffADiscontinuityThatIsToldAfterThem) {
  PartsRig rig;
  ChunkedEncoder::Options options = rig.direct();
  options.tags = [](int number) { return number == 3 ? "#EXT-X-DISCONTINUITY\n#EXT-X-CUE-OUT:30\n" : ""; };
  finish(rig, *rig.start(options), 11s);
  expect_listed(rig, "0-3 4-7 8-11* 12-15* | 16-19 20-23*");
  EXPECT_KNOWN_ISSUE("low-latency-tags-late", rig.event().tracks[0]->at(3).breaks, true, false);
  EXPECT_NE(rig.event().tracks[0]->at(3).markers, nullptr);
}

TEST(Parts, WhosePlaylistComesLateLoseNoAdMarker) {
  PartsRig rig;
  ChunkedEncoder::Options options = rig.direct();
  options.tags = [](int number) { return number == 3 ? "#EXT-X-CUE-IN\n" : ""; };
  options.lost_playlists = {{0, 3}, {0, 4}, {2, 3}, {2, 4}};
  finish(rig, *rig.start(options), 17s);
  for (const auto& track : rig.event().tracks) {
    int marked = 0;
    for (timeline::Number number = 0; number < track->next; ++number)
      marked += track->at(number).markers ? 1 : 0;
    EXPECT_EQ(marked, 1);
  }
}

TEST(Parts, AreNotRepeatedByALockedBackupWhenPlaylistsAreLost) {
  PartsRig rig({.low_latency = true, .locked_encoders = true});
  ChunkedEncoder::Options options = rig.direct();
  options.lost_playlists = {{0, 3}, {1, 3}};
  const auto main = rig.start(options);
  rig.world.run_for(200ms);
  const auto backup = rig.start(rig.direct(Way::kCopies, "backup"));
  rig.world.run_for(15s);
  main->finish();
  finish(rig, *backup, 0s);
  for (std::size_t rendition = 0; rendition < kChunkedRenditions; ++rendition) {
    std::string listed = rig.listed(rendition);
    std::erase_if(listed, [](char each) { return each == '*' || each == '|'; });
    EXPECT_THAT(listed, testing::MatchesRegex("0-3 4-7 8-11 12-15 +16-19 +20-23 24-27 28-31"));
  }
}

TEST(Parts, ThatADeadEncoderNeverSentComeFromALockedBackup) {
  struct Case {
    std::array<Duration, kChunkedRenditions> lags;
    Duration death;
    std::array<std::string, kChunkedRenditions> listed;
  };
  for (const auto& [lags, death, listed] : {
           Case{{0ms, 60ms, 120ms}, 8030ms, {"12-15* | 12-15", "12-14* | 12-15", "12-14* | 12-15"}},
           Case{{0ms, 60ms, 120ms}, 8090ms, {"12-15* | 12-15", "12-15* | 12-15", "12-14* | 12-15"}},
           Case{{0ms, 60ms, 120ms}, 8200ms, {"12-15* | 16-19", "12-15* | 16-19", "12-15* | 16-19"}},
           Case{{120ms, 60ms, 0ms}, 8030ms, {"12-14* | 12-15", "12-14* | 12-15", "12-15* | 12-15"}},
           Case{{1200ms, 1200ms, 0ms}, 9600ms, {"12-15 | 16-19", "12-15 | 16-19", "16-18* | 16-19"}},
       }) {
    PartsRig rig({.low_latency = true, .locked_encoders = true});
    ChunkedEncoder::Options options = rig.direct();
    options.lags = lags;
    if (death < 9s) options.lost_playlists = {{0, 3}, {1, 3}, {2, 3}};
    auto main = rig.start(options);
    rig.world.run_for(200ms);
    options = rig.direct(Way::kCopies, "backup");
    options.lags = lags;
    const auto backup = rig.start(options);
    rig.world.run_for(death - 200ms);
    main.reset();
    finish(rig, *backup, 18s - death);
    for (std::size_t rendition = 0; rendition < kChunkedRenditions; ++rendition)
      EXPECT_THAT(rig.listed(rendition), HasSubstr(listed[rendition]))
          << to_seconds(death) << ' ' << rendition;
  }
}

TEST(Parts, BesideADiscontinuityLoseOnlyWhatWasLost) {
  for (const int lost : {3, 4}) {
    PartsRig rig;
    ChunkedEncoder::Options options = rig.direct();
    options.tags = [](int number) { return number == 4 ? "#EXT-X-DISCONTINUITY\n" : ""; };
    options.lost_files = {{2, lost}};
    if (lost == 3) options.lost_playlists = {{2, lost}};
    finish(rig, *rig.start(options), 17s);
    EXPECT_THAT(rig.listed(0), HasSubstr("8-11* 12-15* 16-19* | 20-23"));
    EXPECT_THAT(rig.listed(2), HasSubstr(lost == 3 ? "8-11* gap 16-19 | 20-23" : "8-11* 12-15* gap | 20-23"));
  }
}

TEST(Parts, ThatAreMissingShowInTheStatus) {
  const auto problems_of = [](const std::function<void(ChunkedEncoder::Options&)>& edit) {
    PartsRig rig;
    ChunkedEncoder::Options options = rig.direct();
    edit(options);
    const auto encoder = rig.start(options);
    rig.world.run_for(11s);
    std::string shown = problems(rig);
    finish(rig, *encoder, 0s);
    EXPECT_EQ(rig.chunks_lost(), 0);
    return shown;
  };
  EXPECT_EQ(problems_of([](auto&) {}), "");
  EXPECT_THAT(problems_of([](auto& options) {
                options.base_path = "/ingest/match@main";
                options.name_prefix = "1800000000-";
              }),
              HasSubstr("each start of its encoder needs a number of its own: use `tidewave push`"));
  PartsRig refusing;
  ChunkedEncoder::Options unnumbered = refusing.direct();
  unnumbered.base_path = "/ingest/match";
  const auto refused = refusing.start(unnumbered);
  refusing.world.run_for(11s);
  EXPECT_THAT(problems(refusing), HasSubstr("use `tidewave push`"));
  EXPECT_THAT(problems_of([](auto& options) { options.chunks_together = 2; }),
              HasSubstr("chunks of 467 to 550 ms"));
}

// An origin and a shield each have a fault, and the encoder may be killed, all at random times.
TEST(Parts, KeepThePromisesUnderFaults) {
  for (const std::uint64_t seed : seeds(30)) {
    PartsRig rig({.low_latency = true}, seed, seed % 5 == 0 ? 20ms : 200us);
    World& world = rig.world;
    const std::size_t way = world.below(4);
    const auto options = [&] { return way == 3 ? rig.pushed() : rig.direct(static_cast<Way>(way)); };
    auto encoder = rig.start(options());
    std::string story = fmt::format("seed {}, way {}", seed, way);
    const auto inflict = [&](std::span<const Fault> faults, const std::vector<std::string>& tier) {
      const Fault& fault = faults[world.below(faults.size())];
      const std::size_t victim = world.below(tier.size());
      const Duration at = world.between(5s, 12s);
      const Duration lasts = world.between(0s, 8s);
      story += fmt::format(", {} {} at {} ms for {}", tier[victim], fault.name, at / 1ms, lasts / 1ms);
      world.schedule(at, [&rig, &fault, &tier, victim, lasts] {
        if (fault.harm >= Fault::Harm::kDisk) rig.judge.health.disturb(disk_name(victim));
        rig.world.schedule(lasts, fault.begin(rig.stage, tier[victim]));
      });
    };
    for (const std::string& origin : rig.tree.origins())
      rig.stage.backups[origin] = rig.tree.host(origin).disk().image();
    inflict(origin_faults(), rig.tree.origins());
    inflict(shield_faults(), rig.tree.shields());
    const bool restarts = world.chance(0.5);
    if (const Duration at = world.between(5s, 16s); restarts) {
      story += fmt::format(", a restart at {} ms", at / 1ms);
      world.schedule(at, [&] { encoder = rig.start(options()); });
    }
    SCOPED_TRACE(story);
    world.run_for(36s);
    finish(rig, *encoder, 0s);
    if (!restarts && static_cast<Way>(way) != Way::kLosing) {
      EXPECT_EQ(rig.chunks_lost(), 0) << rig.listed(0) << '\n' << rig.listed(1) << '\n' << rig.listed(2);
    }
    for (std::size_t rendition = 0; rendition < kChunkedRenditions; ++rendition)
      EXPECT_THAT(rig.listed(rendition), testing::EndsWith("*"));
    const std::size_t cold_returns = rig.tree.shield_starts() - rig.tree.shields().size();
    for (const auto& [digest, count] : rig.origin_fetches) EXPECT_LE(count, 4 + cold_returns);
  }
}

}  // namespace
}  // namespace tidewave::sim
