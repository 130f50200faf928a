#include <gmock/gmock.h>

#include "manifest/mpd_elements.h"
#include "manifest/mpd_fixture.h"
#include "support/known_issue.h"
#include "timeline/gaps.h"
#include "timeline/random_broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// Of each period: "<start>-<end> <tracks>", in seconds.
std::vector<std::string> outline(const manifest::Presentation& presentation) {
  std::vector<std::string> lines;
  for (const DashPeriod& period : presentation.periods) {
    lines.push_back(fmt::format("{}-{} ", period.start.presentation_time.time_since_epoch() / 1s,
                                period.intervals.back().end_time().time_since_epoch() / 1s));
    for (const auto& member : period.intervals.back().members) lines.back() += std::to_string(member.track);
  }
  return lines;
}

void lose(Fmp4Broadcast& match, const std::set<TrackId>& lost) {
  match.clock += 2s;
  for (TrackId track = 0; track < Fmp4Broadcast::kTracks; ++track)
    lost.contains(track) ? match.commit({match.next_gap(track)}) : match.commit({match.next_segment(track)});
}

TEST(Mpd, ListsTheSegmentsOwnTimestampsAndTheLanguages) {
  Fmp4Broadcast match;
  match.publish(3);
  const std::string text = match.mpd();
  EXPECT_THAT(text, HasSubstr(R"(<Period id="1000000" start="PT1000.000000S">)"));
  EXPECT_THAT(text, HasSubstr(R"(id="2" bandwidth="3000000" codecs="avc1.64001f" width="640" height="360")"));
  EXPECT_THAT(text, HasSubstr("\"2-$Number$.m4s\"><SegmentTimeline>\n<S t=\"0\" d=\"180000\" r=\"3\"/>\n</"));
  EXPECT_THAT(text, HasSubstr("<S t=\"0\" d=\"96256\" r=\"2\"/>\n<S d=\"95232\"/>\n</"));
  EXPECT_THAT(text, testing::ContainsRegex("lang=\"en\"[^<]*<Label>English</Label>\n<Role[^<]*\"main\""));
  EXPECT_THAT(text, HasSubstr("<Label>Français</Label>"));
  EXPECT_THAT(text, HasSubstr(R"(direct:2014" value="1970-01-01T00:16:48.000Z")"));
  match.commit({EndEvent{}});
  EXPECT_THAT(match.mpd(),
              AllOf(HasSubstr("Duration=\"PT1007.999000S\""), HasSubstr(R"(type="static")"),
                    HasSubstr(R"(<Period id="1000000" start="PT1000.000000S" duration="PT8.010000S">)"),
                    Not(HasSubstr("minimumUpdatePeriod"))));
}

// Edges that run the program of that level must write the same text, and all nodes derive the same periods.
TEST(Mpd, HasTheSoundOfAShortEndOnlyInEventsOfItsLevel) {
  Fmp4Broadcast match;
  match.publish(2);
  match.publish(1, [](AddSegment& segment) {
    segment.duration = 80ms;
    segment.timing = {segment.timing.start, segment.timing.timescale * 8 / 100, segment.timing.timescale};
  });
  match.restart();
  match.publish(3);
  const auto lists_it = [&](Level level) {
    Event event = match.event();
    event.level = level;
    const auto presentation = manifest::live_presentation(match.state, event, "north");
    return manifest::write_mpd(event, presentation).find(R"(d="7200")") != std::string::npos;
  };
  EXPECT_TRUE(lists_it(kLevelOfSoundForShortSegments));
  EXPECT_FALSE(lists_it(kLevelOfSoundForShortSegments - 1));
}

TEST(Mpd, EndsJustBeforeItsShortestTrack) {
  Fmp4Broadcast match;
  match.publish(1, [](AddSegment& each) {
    if (each.track == Fmp4Broadcast::kEnglish)
      each.timing.length = 190'560 - each.timing.start;  // To 3.97 s.
  });
  match.commit({EndEvent{}});
  EXPECT_THAT(match.mpd(), HasSubstr(R"(mediaPresentationDuration="PT1003.969000S")"));
}

TEST(Mpd, TheLastPeriodOutlastsItsLongestTrackAndNotAllStateADuration) {
  for (const auto& [overhang, duration] : {std::pair(14'400, "PT2.310000S"), {72'000, "PT2.899000S"}}) {
    Fmp4Broadcast match;
    match.restart();
    match.publish(1, [samples = 96'000 + overhang](AddSegment& each) {
      if (each.track == Fmp4Broadcast::kEnglish) each.timing.length = samples;
    });
    match.commit({EndEvent{}});
    EXPECT_THAT(match.mpd(), HasSubstr(R"(start="PT1000.000000S">)"));
    EXPECT_THAT(match.mpd(), HasSubstr(fmt::format(R"(start="PT1002.000000S" duration="{}">)", duration)));
  }
}

TEST(Mpd, ARestartBeginsAPeriodAndAnOutageLeavesNoGapButDeepensTheBuffer) {
  Fmp4Broadcast match;
  for (const Duration outage : {4s, 10s}) {
    match.restart();
    match.clock += outage;
    match.publish(2);
  }
  EXPECT_THAT(outline(match.live()), ElementsAre("1000-1002 01234", "1002-1006 01234", "1006-1010 01234"));
  EXPECT_THAT(match.mpd(), HasSubstr("timeShiftBufferDepth=\"PT42.0"));
  match.clock += 40s;
  match.publish();
  EXPECT_THAT(match.mpd(), HasSubstr("timeShiftBufferDepth=\"PT84.0"));
}

TEST(Mpd, LoweringBeginsAPeriodAtItsSiteAloneWhoseStartOutlastsItsSlots) {
  Fmp4Broadcast match({.rewind_window = 0s, .retention = 60s});
  match.commit({SetCeiling{"north", 2'000'000}});
  match.publish(2);
  match.commit({SetCeiling{"north", 0}});
  match.publish();
  EXPECT_THAT(outline(match.live()), ElementsAre("1000-1002 01234", "1002-1006 0134", "1006-1008 01234"));
  for (int round = 0; round < 296; ++round) {
    match.publish();
    match.seal();
    match.expire();
  }
  ASSERT_TRUE(match.state.ceiling_steps().empty());
  EXPECT_THAT(outline(match.live()), ElementsAre("1006-1600 01234"));
  EXPECT_THAT(outline(match.live("south")), ElementsAre("1000-1600 01234"));
  EXPECT_THAT(match.mpd(), HasSubstr(R"(presentationTimeOffset="540000" startNumber="285")"));
}

TEST(Mpd, ALostSegmentCostsItsRenditionAPeriodAndTimeWithoutAudioIsLeftOut) {
  Fmp4Broadcast match;
  lose(match, {0, Fmp4Broadcast::kFrench});
  match.publish();
  lose(match, {Fmp4Broadcast::kEnglish, Fmp4Broadcast::kFrench});
  match.publish();
  EXPECT_THAT(outline(match.live()),
              ElementsAre("1000-1002 01234", "1002-1004 123", "1004-1006 01234", "1006-1008 01234"));
}

TEST(Mpd, ATrackThatHasStoppedIsWaitedForOnlyOnce) {
  Fmp4Broadcast match;
  std::vector<std::string> newest;
  for (int round = 0; round < 5; ++round) {
    match.clock += 2s;
    for (TrackId track = 1; track < Fmp4Broadcast::kTracks; ++track)
      match.commit({match.next_segment(track)});
    newest.push_back(outline(match.live()).back());
  }
  EXPECT_THAT(newest, ElementsAre("1000-1002 01234", "1000-1002 01234", "1000-1002 01234", "1002-1010 1234",
                                  "1002-1012 1234"));
}

TEST(Mpd, ALanguageThatAlwaysComesLastInEachBurstIsTakenIn) {
  Fmp4Broadcast match;
  // Video is a segment ahead, and French misses the first three bursts.
  for (Number end = 5; end <= 25; end += 5) {
    match.clock += 5s;
    const TrackId sent = end <= 15 ? Fmp4Broadcast::kFrench : Fmp4Broadcast::kTracks;
    for (TrackId track = 0; track < sent; ++track) {
      while (match.event().tracks[track]->next < end + (track < Fmp4Broadcast::kEnglish ? 1 : 0))
        match.commit({match.next_segment(track)});
    }
  }
  EXPECT_THAT(outline(match.live()), ElementsAre("1000-1050 01234"));
}

TEST(Mpd, GoesOnWithSoundThatLagsFarBehind) {
  Fmp4Broadcast match;
  for (int round = 0; round < 30; ++round) {
    match.clock += 2s;
    const TrackId sent = round < 10 ? Fmp4Broadcast::kEnglish : Fmp4Broadcast::kTracks;
    for (TrackId track = 0; track < sent; ++track) match.commit({match.next_segment(track)});
  }
  EXPECT_THAT(outline(match.live()), ElementsAre("1000-1042 01234"));
}

TEST(Mpd, GoesOnWhileOneLanguageLags) {
  Fmp4Broadcast match;
  const std::vector<std::string> before = outline(match.live());
  Duration waited{};
  while (outline(match.live()) == before && waited < 1min) {
    match.clock += 2s;
    waited += 2s;
    const TrackId sent = waited < kMostRenditionLag ? Fmp4Broadcast::kFrench : Fmp4Broadcast::kTracks;
    for (TrackId track = 0; track < sent; ++track) match.commit({match.next_segment(track)});
  }
  EXPECT_KNOWN_ISSUE("mpd-waits-for-audio", waited / 1s, /*wanted=*/testing::Le(8), /*today=*/30);
}

TEST(Mpd, SuggestsNoStartBeforeItsBeginning) {
  Fmp4Broadcast match;
  EXPECT_THAT(match.mpd(), HasSubstr("suggestedPresentationDelay=\"PT1.9"));
  match.publish(2);
  EXPECT_THAT(match.mpd(), HasSubstr("suggestedPresentationDelay=\"PT5.9"));
  match.publish();
  EXPECT_THAT(match.mpd(), HasSubstr("suggestedPresentationDelay=\"PT6.0"));
}

RC_GTEST_PROP(Mpd, LeavesOutNoTimeBetweenUnequalCuts, ()) {
  constexpr std::int64_t kEnd = 30'000;
  std::multimap<std::int64_t, std::pair<TrackId, media::Timing>> arrivals;
  for (TrackId track = 0; track < Fmp4Broadcast::kTracks; ++track) {
    const std::int64_t delay = *rc::gen::inRange(0, 500);
    for (std::int64_t start = 2000, length = 0; start < kEnd; start += length) {
      length = kEnd - start <= 4000 ? kEnd - start : one_of(1000, 1850, 2000, 2050, 2900, 3000);
      arrivals.insert({start + length + delay, {track, {start, static_cast<std::uint32_t>(length), 1000}}});
    }
  }
  Fmp4Broadcast match;
  for (const auto& [time, cut] : arrivals) {
    AddSegment segment = match.next_segment(cut.first);
    segment.timing = cut.second;
    match.clock = time * 1ms;
    match.commit({segment});
  }
  RC_ASSERT(outline(match.live()) == std::vector<std::string>{"1000-1030 01234"});
}

TEST(Mpd, AVariantThatComesBackTwoSegmentsBehindIsTakenIn) {
  Fmp4Broadcast match;
  for (Number round = 1; round <= 12; ++round) {
    match.clock += 2s;
    while (round > 6 && match.event().tracks[0]->next + 1 < round) match.commit({match.next_segment(0)});
    for (TrackId track = 1; track < Fmp4Broadcast::kTracks; ++track)
      match.commit({match.next_segment(track)});
  }
  EXPECT_THAT(outline(match.live()).back(), testing::EndsWith(" 01234"));
}

TEST(Mpd, AVariantThatIsTooFarBehindEverToBeTakenInHoldsNothingUp) {
  Fmp4Broadcast match;
  for (Number round = 1; round <= 12; ++round) {
    match.clock += 2s;
    if (round > 4) match.commit({match.next_segment(0)});
    for (TrackId track = 1; track < Fmp4Broadcast::kTracks; ++track)
      match.commit({match.next_segment(track)});
  }
  EXPECT_EQ(outline(match.live()).back(), "1002-1026 1234");
}

// As Shaka Packager marks the end of its clear lead.
TEST(Mpd, LeavesOutNoTimeWhereTimestampsRunOnThroughUnequalDiscontinuities) {
  for (const std::int64_t audio_later : {1600, 400, -400, -1600}) {
    Fmp4Broadcast match;
    match.publish(7, [&](AddSegment& each) {
      each.placement.discontinuity_sequence = each.number < 4 ? 0 : 1;
      if (each.track < Fmp4Broadcast::kEnglish) return;
      const std::int64_t shift = 48 * audio_later;
      if (each.number > 1) each.timing.start += shift;
      if (each.number == 1) each.timing.length += shift;
      if (each.number == 7) each.timing.length -= shift;
    });
    const manifest::Presentation listed = match.live();
    EXPECT_THAT(outline(listed), ElementsAre("1000-1008 01234", "1008-1016 01234")) << audio_later;
    EXPECT_EQ(listed.periods.front().intervals.back().members.back().last, audio_later < 0 ? 4 : 3);
    EXPECT_EQ(listed.periods.back().intervals.front().members.back().first, audio_later < 0 ? 4 : 3);
  }
}

// So ffmpeg writes fMP4 after its feed's sound has dropped out.
TEST(Mpd, KeepsTheTimeOfALongSegmentOfSoundThoughTheNextOnesTimestampsStepBack) {
  Fmp4Broadcast match;
  match.publish(2, [](AddSegment& each) {
    if (each.track >= Fmp4Broadcast::kEnglish)
      each.timing = each.number == 1 ? media::Timing{2000, 2750, 1000} : media::Timing{2020, 1250, 1000};
  });
  match.commit({EndEvent{}});
  EXPECT_THAT(outline(match.live()), ElementsAre("1000-1006 01234"));
  EXPECT_THAT(match.mpd(), HasSubstr(R"(mediaPresentationDuration="PT1004.749000S")"));
}

// From 2 s on, audio has segments of 6 s.
Fmp4Broadcast with_long_audio(Number video_breaks_at, Number last = 12, Duration audio_breaks_at = 14s,
                              bool is_dated = true) {
  Fmp4Broadcast match({}, is_dated);
  for (Number number = 1; number <= last; ++number) {
    match.clock += 2s;
    for (TrackId track = 0; track < (number % 3 == 0 ? Fmp4Broadcast::kTracks : Fmp4Broadcast::kEnglish);
         ++track) {
      AddSegment each = match.next_segment(track);
      each.placement.discontinuity_sequence = number >= video_breaks_at ? 1 : 0;
      if (track >= Fmp4Broadcast::kEnglish) {
        const Duration start = (number - 2) * 2s;
        each.duration = 6s;
        if (is_dated) each.date = WallTime(start);
        each.placement = {
            .family = 1, .discontinuity_sequence = start >= audio_breaks_at ? 1U : 0U, .start = start};
        each.timing = {start / 1s * 48'000, 288'000, 48'000};
      }
      match.commit({each});
    }
  }
  return match;
}

TEST(Mpd, LongAudioSegmentsCostNoTimeBetweenUnequalDiscontinuities) {
  for (const Number video_breaks_at : {5, 6, 8, 9}) {
    EXPECT_EQ(outline(with_long_audio(video_breaks_at).live()).back(),
              fmt::format("{}-1026 01234", 1000 + 2 * video_breaks_at));
  }
}

TEST(Mpd, EndsInOnePeriodIfTheLastAudioSegmentSpansTheVideosDiscontinuity) {
  for (const Number audio_segments : {Number{4}, Track::kBlockSize}) {
    const Number last = 3 * (audio_segments - 1);
    Fmp4Broadcast match = with_long_audio(last - 1, last, 1h);
    match.commit({EndEvent{}});
    EXPECT_EQ(outline(match.live()).back(), fmt::format("{}-{} 01234", 998 + 2 * last, 1002 + 2 * last));
  }
}

TEST(Mpd, ClipsBetweenUnequalDiscontinuitiesAreWhole) {
  for (const bool is_dated : {true, false}) {
    for (const Number video_breaks_at : {5, 6, 8, 9}) {
      Fmp4Broadcast match = with_long_audio(video_breaks_at, 12, 14s, is_dated);
      match.commit({EndEvent{}});
      for (Duration start = 6s; start < 20s; start += 2s) {
        const WallTime time = times_of(match.event()).start + start;
        const auto clip = manifest::replay_excerpt(match.event(), {time, time + 4s}, match.archive.source());
        EXPECT_THAT(clip ? outline(manifest::replay_presentation(*clip)).back() : "",
                    testing::EndsWith("-4 01234"))
            << is_dated << " " << video_breaks_at << " " << to_seconds(start);
      }
    }
  }
}

// The discontinuity sequences of a playlist's first and last entries.
std::pair<Number, Number> sequences_of(std::string_view text) {
  std::vector<Number> all;
  for (Number sequence = 0; !text.empty();) {
    std::string_view line = take_until(text, '\n');
    if (line == "#EXT-X-DISCONTINUITY") ++sequence;
    if (line.starts_with("#EXTINF")) all.push_back(sequence);
    if (take_prefix(line, "#EXT-X-DISCONTINUITY-SEQUENCE:"))
      sequence = parse_number<Number>(line).value_or(0);
  }
  return {all.front(), all.back()};
}

TEST(ClipPlaylists, BetweenUnequalDiscontinuitiesHaveAllTheirSoundInTheSequencesOfTheirPictures) {
  for (const Number video_breaks_at : {5, 6, 8, 9}) {
    Fmp4Broadcast match = with_long_audio(video_breaks_at);
    for (Duration start = 6s; start < 20s; start += 2s) {
      SCOPED_TRACE(fmt::format("{} {}", video_breaks_at, to_seconds(start)));
      const auto part_of = [&](TrackId track) {
        return manifest::excerpt_for(match.event(), {track}, TimeRange{WallTime(start), WallTime(start + 4s)},
                                     match.archive.source());
      };
      const auto video = part_of(0);
      const auto audio = part_of(Fmp4Broadcast::kEnglish);
      if (!video || !audio) FAIL() << "a rendition is missing";
      const auto number_at = [](Duration time) { return static_cast<Number>((time + 4s) / 6s); };
      EXPECT_EQ(audio->view.bounds, (manifest::Bounds{number_at(start), number_at(start + 3s) + 1, true}));
      const auto pictures = sequences_of(write_media_playlist(video->event, video->view));
      const auto sound = sequences_of(write_media_playlist(audio->event, audio->view));
      EXPECT_GE(sound.first, pictures.first);
      EXPECT_LE(sound.second, pictures.second);
    }
  }
}

TEST(ClipPlaylists, HaveTheirSoundThoughItsDiscontinuityIsSeveralSegmentsAway) {
  for (const Number audio_breaks_at : {2, 10}) {
    Fmp4Broadcast match;
    match.publish(14, [&](AddSegment& each) {
      const bool is_audio = each.track >= Fmp4Broadcast::kEnglish;
      each.placement.family = is_audio ? 1 : 0;
      each.placement.discontinuity_sequence = each.number < (is_audio ? audio_breaks_at : 6) ? 0 : 1;
    });
    const Number first = audio_breaks_at < 6 ? 3 : 7;
    const TimeRange range{WallTime(first * 2s), WallTime(first * 2s + 6s)};
    const auto audio =
        manifest::excerpt_for(match.event(), {Fmp4Broadcast::kEnglish}, range, match.archive.source());
    const auto dash = manifest::replay_excerpt(match.event(), range, match.archive.source());
    if (!audio || !dash) FAIL() << "it has no sound";
    EXPECT_EQ(audio->view.bounds, (manifest::Bounds{first, first + 3, true}));
    EXPECT_EQ(sequences_of(write_media_playlist(audio->event, audio->view)), std::pair(first / 6, first / 6));
    EXPECT_THAT(outline(manifest::replay_presentation(*dash)), ElementsAre("0-6 01234"));
  }
}

// Timestamps run on. The video has a discontinuity before number 6, and the sound before `audio_breaks_at`.
Fmp4Broadcast with_unequal_breaks(Number audio_breaks_at, const std::function<void(AddSegment&)>& after_break,
                                  bool loses_a_segment = false) {
  Fmp4Broadcast match;
  for (Number number = 1; number < 15; ++number) {
    match.clock += 2s;
    for (TrackId track = 0; track < Fmp4Broadcast::kTracks; ++track) {
      const bool is_audio = track >= Fmp4Broadcast::kEnglish;
      AddSegment each = match.next_segment(track);
      each.placement.family = is_audio ? 1 : 0;
      if (number >= (is_audio ? audio_breaks_at : 6)) {
        each.placement.discontinuity_sequence = 1;
        after_break(each);
      }
      if (loses_a_segment && is_audio && number == audio_breaks_at) {
        match.commit(
            {AddStandIn{.track = track, .number = number, .duration = 2s, .placement = each.placement}});
      } else {
        match.commit({each});
      }
    }
  }
  return match;
}

// The numbers and discontinuity sequences that a clip's English playlist lists.
std::string sound_of(Fmp4Broadcast match, Duration start, Duration end) {
  const auto audio = manifest::excerpt_for(match.event(), {Fmp4Broadcast::kEnglish},
                                           TimeRange{WallTime(start), WallTime(end)}, match.archive.source());
  if (!audio) return "nothing";
  const manifest::Bounds bounds = audio->view.bounds.value_or(manifest::Bounds());
  const auto [first, last] = sequences_of(write_media_playlist(audio->event, audio->view));
  return fmt::format("{}-{} in {}-{}", bounds.first, bounds.next - 1, first, last);
}

TEST(ClipPlaylists, HaveTheirSoundThoughItsDiscontinuityBringsAnotherInitSegment) {
  const auto new_init = [](AddSegment& each) {
    each.decoding.init = object_of(fmt::format("new init {}", each.track), Format::kInit);
  };
  Fmp4Broadcast early = with_unequal_breaks(3, new_init);
  EXPECT_EQ(sound_of(early, 6s, 10s), "3-4 in 0-0");
  EXPECT_EQ(sound_of(early, 2s, 10s), "1-4 in 0-0");
  EXPECT_EQ(sound_of(with_unequal_breaks(10, new_init), 14s, 18s), "7-8 in 1-1");

  // A period has one init segment for each rendition.
  const auto dash =
      manifest::replay_excerpt(early.event(), {WallTime(2s), WallTime(10s)}, early.archive.source());
  if (!dash) FAIL() << "it has no MPD";
  EXPECT_THAT(outline(manifest::replay_presentation(*dash)), ElementsAre("0-4 01234", "4-8 01234"));
}

TEST(ClipPlaylists, ThatEndInAJumpOfTheDatesHaveTheirSoundUpToTheVideosDiscontinuity) {
  const Fmp4Broadcast match =
      with_unequal_breaks(3, [](AddSegment& each) { each.date = WallTime(1min + each.number * 2s); });
  EXPECT_EQ(sound_of(match, 6s, 30s), "3-5 in 0-0");
}

TEST(ClipPlaylists, HaveTheirSoundThoughAGapStandsAtItsDiscontinuity) {
  const Fmp4Broadcast match = with_unequal_breaks(
      2, [](AddSegment&) {}, true);
  EXPECT_KNOWN_ISSUE("clip-between-discontinuities", sound_of(match, 6s, 10s), "3-4 in 0-0", "nothing");
}

TEST(ClipPlaylists, ThatEndWellBeforeTheirSoundsDiscontinuityNeverListTheSoundUpToIt) {
  Fmp4Broadcast match;
  std::optional<manifest::Bounds> bounds;
  for (int round = 0; round < 14; ++round) {
    match.publish(1, [&](AddSegment& each) {
      const bool is_audio = each.track >= Fmp4Broadcast::kEnglish;
      each.placement.family = is_audio ? 1 : 0;
      each.placement.discontinuity_sequence = each.number < (is_audio ? 12U : 6U) ? 0 : 1;
    });
    const auto audio = manifest::excerpt_for(match.event(), {Fmp4Broadcast::kEnglish},
                                             TimeRange{WallTime(14s), WallTime(18s)}, match.archive.source());
    if (audio) bounds = audio->view.bounds;
    EXPECT_LE(bounds.value_or(manifest::Bounds()).next, 9U);
  }
  EXPECT_EQ(bounds, (manifest::Bounds{7, 9, true}));
}

TEST(ClipPlaylists, EndWithTheirPicturesThoughTheirSoundIsTwoDiscontinuitiesBehind) {
  Fmp4Broadcast match;
  match.publish(16, [&](AddSegment& each) {
    const bool is_audio = each.track >= Fmp4Broadcast::kEnglish;
    const Number first_tag = is_audio ? 12 : 6;
    each.placement.family = is_audio ? 1 : 0;
    each.placement.discontinuity_sequence = each.number < first_tag ? 0 : each.number < first_tag + 2 ? 1 : 2;
  });
  const auto clip = clip_of(match.event(), {WallTime(14s), WallTime(18s)}, match.archive.source());
  if (!clip) FAIL() << "there is no clip";
  const Clip::Numbers& audio = clip->tracks[Fmp4Broadcast::kEnglish];
  EXPECT_EQ(audio.next - audio.first, 2U);
}

TEST(Mpd, EachPeriodHasSoundOnceLateSoundHasCome) {
  Fmp4Broadcast match;
  match.commit({EndEvent{}});
  match.commit({OpenEvent{}, AddTrack{0}, AddTrack{1}, AddTrack{2}});
  const auto send = [&](TrackId tracks) {
    match.clock += 2s;
    for (TrackId track = 0; track < tracks; ++track) match.commit({match.next_segment(track)});
  };
  send(3);
  match.commit({SetMaster{{.variants = {{0, 1'000'000}}}}});
  match.commit({AddTrack{Fmp4Broadcast::kEnglish}});
  match.commit({match.next_gap(Fmp4Broadcast::kEnglish)});
  for (int round = 0; round < 3; ++round) send(4);
  const auto is_mute = [](const std::string& period) { return !period.ends_with('3'); };
  EXPECT_KNOWN_ISSUE("sound-after-the-master", std::ranges::count_if(outline(match.live()), is_mute), 0, 1);
  EXPECT_FALSE(is_mute(outline(match.live()).back()));
  // From the next segment on, live viewers have passed the mute period.
  for (int round = 0; round < 30; ++round) {
    send(4);
    EXPECT_EQ(std::ranges::count_if(outline(match.live()), is_mute), 0);
  }
}

TEST(Mpd, ANewMasterDescribesOnlyNewPeriods) {
  Fmp4Broadcast match;
  const std::string before = match.mpd();
  Master master = *match.event().master;
  master.alternatives[0].name = "Backup";
  match.commit({SetMaster{master}});
  EXPECT_EQ(match.mpd(), before);
  match.restart();
  match.publish();
  EXPECT_THAT(match.mpd(), testing::ContainsRegex("English.*<Period.*Backup"));
}

TEST(Mpd, LeavesOutAnEmptyEditThatPlayersIgnore) {
  Fmp4Broadcast match;
  match.restart();
  match.publish(1, [](AddSegment& each) {
    each.timing.start = each.decoding.streams[0].ignored_edit = 1000L * each.timing.timescale;
  });
  EXPECT_EQ(match.live().periods.size(), 2);
  EXPECT_THAT(match.mpd(), Not(testing::ContainsRegex("(Offset| t)=\"[1-9]")));
}

TEST(Mpd, AReplayBeginsAtZeroAndIsTheSameOnceSealed) {
  Fmp4Broadcast match;
  match.commit({SetCeiling{"north", 1}});
  match.publish(69);
  match.restart();
  match.clock += 1min;
  match.publish(200);
  const auto replay = [&] {
    const TimeRange range{WallTime(131s), WallTime(150s)};
    const auto part = manifest::replay_excerpt(match.event(), range, match.archive.source());
    if (!part) return std::string();
    const manifest::Presentation presentation = manifest::replay_presentation(*part);
    EXPECT_THAT(outline(presentation), ElementsAre("0-10 01234", "10-20 01234"));
    return manifest::write_mpd(part->event, presentation);
  };
  const std::string text = replay();
  EXPECT_THAT(text, AllOf(HasSubstr("static"), HasSubstr(R"(Offset="11700000" startNumber="65")")));
  EXPECT_THAT(text, AllOf(HasSubstr(R"(mediaPresentationDuration="PT20.000000S")"),
                          HasSubstr(R"(start="PT0.000000S" duration="PT10.000000S">)"),
                          HasSubstr(R"(start="PT10.000000S" duration="PT10.015333S">)")));
  match.seal();
  ASSERT_GT(match.event().tracks[0]->first, 100);
  EXPECT_EQ(replay(), text);
}

TEST(Mpd, SaysWhyAChannelCannotBeDash) {
  const auto reason = [](const std::function<void(AddSegment&)>& change) {
    Fmp4Broadcast match;
    match.publish(1, change);
    const Result<> checked = manifest::check_dash(match.event(), *match.event().master);
    return checked ? "" : checked.error().message;
  };
  EXPECT_EQ(reason({}), "");
  EXPECT_THAT(reason([](AddSegment& each) { each.object.format = Format::kTs; }), HasSubstr("not fMP4"));
  EXPECT_THAT(reason([](AddSegment& each) { each.decoding.streams.emplace_back(); }), HasSubstr("apart"));
  EXPECT_THAT(reason([](AddSegment& each) { each.decoding.keys = {{.method = "AES-128"}}; }),
              HasSubstr("AES-128"));
  EXPECT_THAT(reason([](AddSegment& each) { each.timing = {}; }), HasSubstr("timestamps"));
}

TEST(Mpd, IsOfferedThoughAllItsSoundIsSilence) {
  Fmp4Broadcast match;
  match.publish(1, [](AddSegment& each) {
    if (each.track >= Fmp4Broadcast::kEnglish) each.decoding.movie_track = {1, 48'000};
  });
  for (int round = 0; round < 4; ++round) {
    match.clock += 2s;
    for (TrackId track = 0; track < Fmp4Broadcast::kEnglish; ++track)
      match.commit({match.next_segment(track)});
    for (const TrackId track : {Fmp4Broadcast::kEnglish, Fmp4Broadcast::kFrench}) {
      AddStandIn gap = match.next_gap(track);
      gap.silence = silence_after(match.event().tracks[track]->newest(), match.next_segment(track).timing);
      match.commit({gap});
    }
  }
  const auto clip =
      manifest::replay_excerpt(match.event(), {WallTime(6500ms), WallTime(9500ms)}, match.archive.source());
  if (!clip) FAIL() << "there is no MPD";
  EXPECT_TRUE(manifest::check_dash(clip->event, *clip->event.master));
}

TEST(Mpd, NamesEachKeySystemAndNoKey) {
  const auto key = [](std::string format, std::string uri, std::string id = "") {
    return Key{
        .method = "SAMPLE-AES-CTR", .uri = std::move(uri), .format = std::move(format), .id = std::move(id)};
  };
  const std::string text = manifest::content_protection(
      {key("identity", "data:text/plain;base64,SECRET"),
       key("com.apple.streamingkeydelivery", "skd://SECRET"),
       key("urn:uuid:edef8ba9", "data:text/plain;base64,PSSH", "00112233445566778899AABBCCDDEEFF"),
       key("com.microsoft.playready", "data:text/plain;charset=UTF-16;base64,<PRO")});
  EXPECT_THAT(text, HasSubstr(R"(value="cenc" cenc:default_KID="00112233-4455-6677-8899-aabbccddeeff")"));
  EXPECT_THAT(text, HasSubstr(R"("urn:uuid:edef8ba9"><cenc:pssh>PSSH</cenc:pssh>)"));
  EXPECT_THAT(text,
              AllOf(HasSubstr("<mspr:pro>&lt;PRO<"), HasSubstr("ClearKey1.0"), Not(HasSubstr("SECRET"))));
}

TEST(Mpd, AdMarkersOfEachStyleBecomeOneEvent) {
  Fmp4Broadcast match;
  const auto mark = [&](const std::vector<Marker>& markers) {
    match.publish(1, [&](AddSegment& each) { each.markers = markers; });
  };
  mark(
      {{R"(#EXT-X-DATERANGE:ID="7",START-DATE="1970-01-01T00:00:03Z",PLANNED-DURATION=30,SCTE35-OUT=0xFC3020)"},
       {"#EXT-OATCLS-SCTE35:/DAg"},
       {"#EXT-X-CUE-OUT:30"}});
  mark({{"#EXT-X-CUE-OUT-CONT:2/30"}});
  mark({{"#EXT-X-CUE-IN"}});
  mark({{R"(#EXT-X-SCTE35:CUE="/DAh")"}});
  mark({{"#EXT-X-CUE-OUT:DURATION=4"}});
  const std::string text = match.mpd();
  std::vector<std::string> events;
  for (std::string_view rest = text; !rest.empty();) {
    if (const std::string_view line = take_until(rest, '\n'); line.starts_with("<Event "))
      events.emplace_back(line);
  }
  using testing::ContainsRegex;
  EXPECT_THAT(events, ElementsAre(ContainsRegex(R"(Time="270000" duration="2700000">.*>/DAg<)"),
                                  ContainsRegex(R"(Time="720000">.*>/DAh<)"),
                                  ContainsRegex(R"(Time="540000">.*Indicator="false")"),
                                  ContainsRegex(R"(Time="900000" duration="360000">.*Indicator="true")")));
}

std::size_t count_of(std::string_view part, std::string_view text) {
  std::size_t count = 0;
  for (std::size_t at = text.find(part); at < text.size(); at = text.find(part, at + 1)) ++count;
  return count;
}

TEST(Mpd, APeriodNamesTheKeyOfItsFirstAudioSegment) {
  Fmp4Broadcast match;
  match.restart();
  match.publish(4, [](AddSegment& each) {
    each.decoding.keys = {{.method = "SAMPLE-AES", .id = std::string(32, each.number < 3 ? 'A' : 'B')}};
    if (each.track >= Fmp4Broadcast::kEnglish) each.timing.start += 19'200;
  });
  const std::string period = match.mpd().substr(match.mpd().rfind("<Period"));
  ASSERT_THAT(period, HasSubstr(R"(startNumber="2")"));
  EXPECT_KNOWN_ISSUE("key-of-the-period", count_of("aaaaaaaa-", period), testing::Gt(0U), 0U);
}

TEST(Mpd, ACueThatEachSegmentRepeatsIsOneEvent) {
  Fmp4Broadcast match;
  for (const char* rest : {"CUE-OUT=YES", "ELAPSED=2,CUE-OUT=CONT", "ELAPSED=4"})
    match.publish(
        1, [&](AddSegment& each) { each.markers = {{fmt::format(R"(#EXT-X-SCTE35:CUE="/DAh",{})", rest)}}; });
  EXPECT_EQ(count_of("<Event ", match.mpd()), 1);
}

TEST(Mpd, ABreakThatIsAnnouncedAheadStandsInItsOwnPeriod) {
  Fmp4Broadcast match;
  const std::string head = R"(#EXT-X-DATERANGE:ID="7",START-DATE="1970-01-01T00:00:08Z",)";
  match.publish(1, [&](AddSegment& each) {
    each.markers = {{head + "SCTE35-OUT=0xFC3020", WallTime(8s), "7"},
                    {head + "DURATION=3,SCTE35-IN=0xFC3021", WallTime(11s), "7"}};
  });
  match.publish(2);
  EXPECT_EQ(count_of("<Event ", match.mpd()), 0);
  match.restart();
  match.publish(2);
  EXPECT_EQ(count_of("<Event ", match.mpd()), 2);
  EXPECT_THAT(match.mpd().substr(match.mpd().rfind("<Period")),
              AllOf(HasSubstr(R"(presentationTime="0")"), HasSubstr(R"(presentationTime="270000")")));
}

// The next 2 s of each track, cut that long before their end. One track has a marker at the cut.
void splice(Fmp4Broadcast& match, Duration rest, TrackId marked, const Marker& marker) {
  match.publish(2, [&](AddSegment& each) {
    const auto ticks = static_cast<std::uint32_t>(rest * each.timing.timescale / 1s);
    if (each.number == 1) {
      each.duration -= rest;
      each.timing.length -= ticks;
      return;
    }
    each.duration = rest;
    each.date = WallTime(4s - rest);
    each.placement.start -= rest;
    each.timing = {each.timing.start - ticks, ticks, each.timing.timescale};
    if (each.track == marked) each.markers = {marker};
  });
}

TEST(Mpd, ASegmentOfAFewFramesIsListedWithItsCue) {
  for (const Duration rest : {40ms, 80ms, 160ms, 200ms, 400ms, 1840ms, 1960ms}) {
    const std::string range =
        fmt::format(R"(#EXT-X-DATERANGE:ID="7",START-DATE="1970-01-01T00:00:0{:.3f}Z",SCTE35-OUT=0xFC3020)",
                    to_seconds(4s - rest));
    for (const Marker& marker : {Marker{"#EXT-X-CUE-OUT:6"}, Marker{range, WallTime(4s - rest), "7"}}) {
      for (const TrackId marked : {0, 2}) {
        SCOPED_TRACE(fmt::format("{} ms, track {}, {}", rest / 1ms, marked, marker.line));
        Fmp4Broadcast match;
        splice(match, rest, marked, marker);
        match.publish(2, [&](AddSegment& each) {
          const media::Timing& last = match.event().tracks[each.track]->newest().timing;
          each.timing.start = last.start + last.length;
          each.placement.start -= 2s;
          each.date = WallTime(each.placement.start);
        });
        EXPECT_THAT(outline(match.live()), ElementsAre("1000-1008 01234"));
        EXPECT_EQ(count_of("<Event ", match.mpd()), 1);
        EXPECT_EQ(count_of(fmt::format(R"(presentationTime="{}")", (4s - rest) * 90 / 1ms), match.mpd()), 1);
      }
    }
  }
}

TEST(Mpd, AClipThatEndsInASegmentOfAFewFramesHasItAndItsCue) {
  for (const Duration rest : {40ms, 80ms, 160ms, 200ms, 400ms}) {
    for (const TrackId marked : {0, 2}) {
      SCOPED_TRACE(fmt::format("{} ms, track {}", rest / 1ms, marked));
      Fmp4Broadcast match;
      splice(match, rest, marked, {"#EXT-X-CUE-OUT:6"});
      const auto clip =
          manifest::replay_excerpt(match.event(), {WallTime(1s), WallTime(4s)}, match.archive.source());
      if (!clip) FAIL() << "there is no MPD";
      const manifest::Presentation presentation = manifest::replay_presentation(*clip);
      ASSERT_THAT(outline(presentation), ElementsAre(testing::EndsWith(" 01234")));
      EXPECT_EQ(presentation.periods.back().intervals.back().members[marked].last, 2U);
      const std::string text = manifest::write_mpd(clip->event, presentation);
      EXPECT_EQ(count_of(R"(mediaPresentationDuration="PT4.000000S")", text), 1);
      EXPECT_EQ(count_of("<Event ", text), 1);
      EXPECT_EQ(count_of(fmt::format(R"(presentationTime="{}")", (4s - rest) * 90 / 1ms), text), 1);
    }
  }
}

TEST(Mpd, ACueWhoseTimeIsLeftOutStandsWhereTheNextPeriodBegins) {
  Fmp4Broadcast match;
  match.clock += 2s;
  for (TrackId track = 0; track < Fmp4Broadcast::kEnglish; ++track) {
    AddSegment segment = match.next_segment(track);
    segment.markers = {{"#EXT-X-CUE-IN"}};
    match.commit({segment});
  }
  match.commit({match.next_gap(Fmp4Broadcast::kEnglish), match.next_gap(Fmp4Broadcast::kFrench)});
  lose(match, {Fmp4Broadcast::kEnglish, Fmp4Broadcast::kFrench});
  match.publish(2);
  EXPECT_EQ(count_of("<Event ", match.mpd()), 1);
  EXPECT_EQ(count_of(R"(presentationTime="0")", match.mpd().substr(match.mpd().rfind("<Period"))), 1);
}

TEST(Mpd, StereoAndSurroundSoundOfOneNameAreTwoSets) {
  Fmp4Broadcast match;
  Master master = *match.event().master;
  master.alternatives[1] = master.alternatives[0];
  master.alternatives[1].track = Fmp4Broadcast::kFrench;
  match.commit({SetMaster{master}});
  match.restart();
  match.publish(1, [](AddSegment& each) {
    if (each.track == Fmp4Broadcast::kFrench) each.decoding.streams[0].channels = 6;
  });
  EXPECT_EQ(count_of("audio/mp4", match.mpd().substr(match.mpd().rfind("<Period"))), 2);
}

TEST(Mpd, RoundedTimestampsLeaveNoOverlapAndNoGap) {
  Fmp4Broadcast match;
  match.publish(6, [](AddSegment& each) { each.timing.start += each.number % 2 == 0 ? 48 : 0; });
  EXPECT_EQ(count_of("<S t=", match.mpd()), Fmp4Broadcast::kTracks);
}

TEST(Mpd, ListsNoShortGapOfTheSound) {
  Fmp4Broadcast match;
  match.publish(1, [](AddSegment& each) {
    if (each.track == Fmp4Broadcast::kEnglish) each.timing.length = 72'000;
  });
  AddStandIn gap = match.next_gap(Fmp4Broadcast::kEnglish);
  gap.placement.start = 3500ms;
  gap.duration = 300ms;
  match.commit({gap});
  match.publish(1, [](AddSegment& each) {
    if (each.track != Fmp4Broadcast::kEnglish) return;
    each.placement.start = 4s;
    each.timing.start = 192'000;
  });
  EXPECT_EQ(count_of(R"( d="1"/>)", match.mpd()), 0U);
}

TEST(Mpd, KeepsWhatItListedBeforeALeap) {
  Fmp4Broadcast match;
  match.archive.rule = {.margin = 10s, .slots = 4};
  match.publish(5);
  for (int round = 0; round < 150; ++round) {
    for (TrackId track = 0; track < Fmp4Broadcast::kTracks; ++track) match.commit({match.next_gap(track)});
  }
  ASSERT_EQ(match.live().periods.size(), 1);
  const std::string before = match.mpd();
  match.seal();
  ASSERT_EQ(match.live().periods.size(), 1);
  EXPECT_EQ(match.mpd(), before);
  match.publish(3);
  const std::string after = match.mpd();
  match.seal();
  EXPECT_EQ(match.live().periods.front().intervals.size(), 6);
  EXPECT_EQ(match.mpd(), after);
}

TEST(Mpd, KeepsABoundedStateWhileATrackHasOnlyGaps) {
  Fmp4Broadcast match;
  for (int round = 0; round < 1200; ++round) {
    match.clock += 2s;
    for (TrackId track = 0; track < Fmp4Broadcast::kTracks; ++track) {
      match.commit({track < Fmp4Broadcast::kEnglish ? Broadcast::What(match.next_gap(track))
                                                    : match.next_segment(track)});
    }
    if (round % 50 != 49) continue;
    match.seal();
    for (const auto& track : match.event().tracks) ASSERT_LE(track->next - track->first, 1024 + 64);
  }
}

TEST(Mpd, ListsABacklogWholeUntilPlayersHaveReloaded) {
  Fmp4Broadcast match;
  match.archive.rule = {.margin = 10s, .slots = 4};
  match.publish(20);
  match.clock += 100s;
  for (int round = 0; round < 50; ++round) {
    for (TrackId track = 0; track < Fmp4Broadcast::kTracks; ++track) {
      AddSegment late = match.next_segment(track);
      late.behind = (49 - round) * 2s;
      match.commit({late});
    }
  }
  for (const std::size_t listed : {50, 51, 15}) {
    match.seal();
    EXPECT_EQ(match.live().periods.front().intervals.size(), listed);
    EXPECT_THAT(match.mpd(), HasSubstr(fmt::format(R"(timeShiftBufferDepth="PT{})", 2 * listed)));
    match.publish();
  }
}

TEST(Mpd, ItsBufferIsDeepEnoughDuringALongOutage) {
  Fmp4Broadcast match;
  match.publish(20);
  const manifest::PlaylistVersion before = match.live().version();
  match.clock += 100s;
  match.commit({});
  const std::string text = match.mpd();
  const std::string_view name = "timeShiftBufferDepth=\"PT";
  const int depth = std::stoi(text.substr(text.find(name) + name.size()));
  EXPECT_GE(depth, 130);
  EXPECT_GT(match.live().version(), before);
  const manifest::PlaylistVersion during = match.live().version();
  match.commit({EndEvent{}});
  EXPECT_GT(match.live().version(), during);
}

TEST(Mpd, HasNoHoleOrOverlapInAPeriodsSound) {
  for (const std::int64_t step : {9'600, 40'000, -9'600}) {
    Fmp4Broadcast match;
    match.publish(3, [&](AddSegment& each) {
      if (each.track == Fmp4Broadcast::kEnglish) each.timing.start += step;
    });
    EXPECT_EQ(count_of("<S t=", match.mpd()), count_of("<SegmentTimeline>", match.mpd())) << step;
  }
}

TEST(Mpd, ADateRangeThatIsStatedAgainWithItsTrueLengthIsOneEvent) {
  const std::string head =
      R"(#EXT-X-DATERANGE:ID="7",START-DATE="1970-01-01T00:00:03Z",SCTE35-OUT=0xFC3020,)";
  for (const std::string length : {"DURATION=4", R"(END-DATE="1970-01-01T00:00:07Z")"}) {
    for (const bool is_in_next_period : {false, true}) {
      Fmp4Broadcast match;
      match.publish(1, [&](AddSegment& each) {
        each.markers = {{head + "PLANNED-DURATION=30", WallTime(33s), "7"}};
      });
      if (is_in_next_period) match.restart();
      match.publish();
      match.publish(1, [&](AddSegment& each) { each.markers = {{head + length, WallTime(7s), "7"}}; });
      match.publish();
      EXPECT_EQ(count_of("<Event ", match.mpd()), 1) << length << is_in_next_period;
      if (!is_in_next_period) {
        EXPECT_THAT(match.mpd(), HasSubstr(R"(presentationTime="270000" duration="360000")"));
      }
    }
  }
}

TEST(Mpd, EachVariantStatesItsOwnLevelUnlessTheyMustShareOne) {
  Fmp4Broadcast match;
  match.restart();
  match.publish(20, [](AddSegment& each) {
    if (each.track == 0) each.decoding.streams[0].codec = "avc1.42c01e";
  });
  manifest::Presentation live = match.live();
  EXPECT_THAT(manifest::write_mpd(match.event(), live), HasSubstr("avc1.42c01e"));
  live.shares_codecs = true;
  EXPECT_THAT(manifest::write_mpd(match.event(), live), testing::Not(HasSubstr("avc1.42c01e")));
}

TEST(Mpd, UsersTextStaysText) {
  Fmp4Broadcast match;
  Master master = *match.event().master;
  master.alternatives[0].name = "</Label>&\xFF\x01é";
  master.alternatives[0].language = "\"><x";
  match.commit({SetMaster{master}});
  match.restart();
  match.publish();
  EXPECT_THAT(match.mpd(), AllOf(HasSubstr("<Label>&lt;/Label&gt;&amp;é</Label>"),
                                 HasSubstr(R"( lang="&quot;&gt;&lt;x" )")));
}

// A player that holds each MPD to all that earlier ones said.
class MpdHistory {
 public:
  void see(const Event& event, const manifest::Presentation& presentation) {
    RC_ASSERT(presentation.version() >= version_);
    for (const DashPeriod& period : presentation.periods) {
      for (const Interval& interval : period.intervals) {
        const bool is_new = interval.end_time() > WallTime(Duration(version_.next));
        if (is_new) periods_[interval.start] = period.start;
        RC_ASSERT(periods_[interval.start] == period.start);
      }
      for (std::size_t nth = 0; nth < period.intervals[0].members.size(); ++nth) {
        const Interval::Member& oldest = period.intervals[0].members[nth];
        for (Number number = oldest.first; number <= period.intervals.back().members[nth].last; ++number)
          RC_ASSERT(event.tracks[oldest.track]->at(number).kind == Slot::Kind::kSegment);
      }
    }
    version_ = presentation.version();
  }

 private:
  manifest::PlaylistVersion version_;
  std::map<WallTime, PeriodStart> periods_;
};

Broadcast::What random_change(const Fmp4Broadcast& match, TrackId track) {
  if (one_in(40)) return SetCeiling{"north", one_of(0UL, 1UL, 2'000'000UL)};
  if (one_in(8)) return Release{match.state.position() - one_of(0UL, 3UL)};
  if (!one_in(25)) return match.next_segment(track);
  AddStandIn missing = match.next_gap(track);
  const Track& lowest = *match.event().tracks[0];
  if (track == 2 && lowest.has(missing.number) && lowest.at(missing.number).kind == Slot::Kind::kSegment)
    missing.source = 0;
  return missing;
}

// Segments that are older than the retention may expire while an MPD waits for a track.
void assert_same_mpd(const Fmp4Broadcast& trimmed, const Fmp4Broadcast& whole, std::string_view site) {
  manifest::Presentation expected = whole.live(site);
  const auto& checkpoint = trimmed.event().period_checkpoint;
  if (checkpoint) {
    const auto has_expired = [&](const Interval& each) {
      return each.end_time() <= checkpoint->end.presentation_time &&
             each.lead->added + whole.event().policy.retention <= whole.clock;
    };
    for (DashPeriod& period : expected.periods) std::erase_if(period.intervals, has_expired);
    std::erase_if(expected.periods, [](const DashPeriod& period) { return period.intervals.empty(); });
  }
  RC_ASSERT(outline(trimmed.live(site)) == outline(expected));
  if (!expected.periods.empty()) RC_ASSERT(trimmed.mpd(site) == manifest::write_mpd(whole.event(), expected));
}

RC_GTEST_PROP(Mpd, EachSiteAndIspKeepsItsPeriodsWhenSlotsAndCeilingsAreForgotten, ()) {
  const Policy policy{.live_window = 8s, .rewind_window = 0s, .retention = 0s};
  Fmp4Broadcast whole(policy);
  Fmp4Broadcast trimmed(policy);
  for (int round = 0; round < 120; ++round) {
    const std::string who = one_of(std::string("north"), std::string("south"), isp_key(7), isp_key(70));
    const bool is_set = round % 60 < 15 && one_in(2);
    const SetCeiling change{who, is_set ? one_of(0UL, 1UL, 2'000'000UL) : 0};
    const bool changes = is_set || one_in(4);
    for (Fmp4Broadcast* each : {&whole, &trimmed}) {
      if (changes) each->commit({change});
      each->publish();
    }
    trimmed.expire();
    whole.commit({});
    if (round % 6 != 5) continue;
    for (const char* site : {"north", "south", "west"}) {
      for (const std::uint32_t asn : {0, 7, 70}) {
        // As an edge asks.
        const bool is_apart = trimmed.state.ceiling_steps().contains(isp_key(asn)) ||
                              has_periods_of_its_own(trimmed.event(), asn);
        RC_ASSERT(outline(trimmed.live(site, is_apart ? asn : 0)) == outline(whole.live(site, asn)));
      }
    }
  }
  RC_CLASSIFY(has_periods_of_its_own(trimmed.event(), 7) &&
              !trimmed.state.ceiling_steps().contains(isp_key(7)));
}

RC_GTEST_PROP(Mpd, NeverChangesWhatItListedAndIsTheSameWithoutOldSlots, (bool seals, bool awaits_release)) {
  const Policy policy{
      .live_window = 8s, .rewind_window = 0s, .retention = one_of(0s, 50s), .awaits_release = awaits_release};
  Fmp4Broadcast whole(policy);
  Fmp4Broadcast trimmed(policy);
  trimmed.archive.rule = {.margin = 10s, .slots = 4};
  MpdHistory history;
  TrackId paused = Fmp4Broadcast::kTracks;
  const Number lag = one_of(0, 0, 2);  // Of the first variant.
  for (Number end = 2; end < 60; ++end) {
    trimmed.clock = whole.clock += one_in(30) ? 12s : 2s;
    if (one_in(20)) whole.restart();
    if (one_in(6)) paused = one_of(0, 2, 4, 5, 5, 5);
    for (TrackId nth = 0, first = one_of(0, 2, 3); nth < Fmp4Broadcast::kTracks; ++nth) {
      const TrackId track = (first + nth) % Fmp4Broadcast::kTracks;
      while (track != paused && whole.event().tracks[track]->next + (track == 0 ? lag : 0) < end) {
        const Broadcast::What change = random_change(whole, track);
        for (Fmp4Broadcast* each : {&whole, &trimmed}) each->commit({change});
        history.see(trimmed.event(), trimmed.live());
      }
    }
    const auto seal = seals ? trimmed.archive.next_seal(trimmed.state, trimmed.event()) : std::nullopt;
    seal ? trimmed.commit({*seal}) : trimmed.expire();
    whole.commit({});
    if (one_in(20)) trimmed.state = State::from_snapshot(trimmed.state.snapshot()).value();
    for (const char* site : {"north", "south"}) {
      assert_same_mpd(trimmed, whole, site);
    }
  }
  RC_CLASSIFY(trimmed.event().period_checkpoint != nullptr);
}

}  // namespace
}  // namespace tidewave::timeline
