// Several renditions, of which some lose segments, come late or stop.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "timeline/lowering.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr auto kNumberingMaster =
    "#EXTM3U\n"
    "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"sound\",NAME=\"English\",URI=\"en.m3u8\"\n"
    "#EXT-X-STREAM-INF:BANDWIDTH=400000,AUDIO=\"sound\"\nlo.m3u8\n"
    "#EXT-X-STREAM-INF:BANDWIDTH=800000,AUDIO=\"sound\"\nhi.m3u8\n";

class Numbering : public testing::Test, public Rig {
 protected:
  void SetUp() override { ASSERT_EQ(put("master.m3u8", kNumberingMaster), 200); }

  std::vector<Encoder> all_holding(const std::string& mark) const {
    return {lo.holding("lo" + mark), hi.holding("hi" + mark), en.holding("en" + mark)};
  }

  const Encoder lo{this, "lo"};
  const Encoder hi{this, "hi"};
  const Encoder en{this, "en"};
  const std::vector<Encoder> all{lo, hi, en};
};

TEST_F(Numbering, ACeilingHoldsFromTheStartOfAnEventWhoseMasterWaitedForARendition) {
  ASSERT_TRUE(command({"ceiling", {{"site", "north"}, {"bandwidth", "400000"}}}));
  broadcast({lo, hi}, 0, 2);
  ASSERT_FALSE(event().master);
  for (const int number : {0, 1}) en.push(number);
  ASSERT_TRUE(event().master);
  for (const Number number : {0, 1}) EXPECT_EQ(lowered(event(), state().site("north"), 1, number), 0);
}

TEST_F(Numbering, ARenditionThatIsAheadOfAllVariantsMakesNoneOverdue) {
  put("master.m3u8", kNumberingMaster, 0, "@main.1");
  broadcast({lo.as("@main.1"), en.as("@main.1")}, 0, 3);
  EXPECT_TRUE(broadcast({en.as("@main.2")}, 0, 3));
  EXPECT_EQ(lo.as("@main.2").holding("new").push(0), 200);
  EXPECT_EQ(listed(0), "lo0 lo1 lo2 | new0");
}

TEST_F(Numbering, NoRenditionWaitsForAnother) {
  for (const Encoder& encoder : all) {
    for (int number = 0; number < 100; ++number) ASSERT_EQ(encoder.push(number), 200);
  }
  EXPECT_LT(world.elapsed(), 2s);
  EXPECT_EQ(event().tracks[2]->first, 0);
  EXPECT_EQ(event().tracks[2]->next, 100);
}

TEST_F(Numbering, AnotherVariantStandsInForASegmentThatNeverComes) {
  broadcast(all, 0, 1);
  broadcast({lo, en}, 1, 2);
  EXPECT_EQ(hi.list(1), 202);
  broadcast({lo, en}, 2, 3);
  const auto reply = hi.start_push(2);
  wait(400ms);
  EXPECT_EQ(listed(1), "hi0");
  EXPECT_EQ(await(reply).status, 202);
  EXPECT_EQ(listed(1), "hi0 lo1 hi2");
  hi.upload(1);
  EXPECT_EQ(hi.list(2), 409);
  EXPECT_TRUE(broadcast({lo, en}, 3, 4));
  EXPECT_EQ(hi.push(3), 409);
  EXPECT_TRUE(broadcast(all, 4, 5));
  EXPECT_EQ(listed(1), "hi0 lo1 hi2 hi3 hi4");
  EXPECT_EQ(metrics.total("tidewave_origin_uploads_refused_total"), 1);
}

TEST_F(Numbering, ARenditionThatJoinsAheadCostsTheOthersNothing) {
  wait(1min);
  lo.push(0);
  Encoder ahead = hi;
  ahead.first = 1;
  ahead.push(1);
  EXPECT_TRUE(broadcast({lo}, 1, 4));
  EXPECT_EQ(listed(0), "lo0 lo1 lo2 lo3");
}

TEST_F(Numbering, APlaylistFromBeforeARestartDoesNotSpoilItsFirstSegment) {
  broadcast(all, 0, 5);
  wait(2s);
  Encoder old = lo;
  old.window = 6;
  const Encoder anew = lo.restarted("new");
  anew.upload(0);
  next_age = 2s;
  old.list(4);
  EXPECT_EQ(anew.list(0), 200);
  EXPECT_EQ(listed(0), "lo0 lo1 lo2 lo3 lo4 | new0");
}

TEST_F(Numbering, ARestartMayBeginWithANameThatWasGivenUp) {
  lo.push(0);
  hi.list(0);
  broadcast({lo, hi}, 1, 6);
  wait(2s);
  EXPECT_EQ(hi.restarted("new").push(0), 200);
  EXPECT_THAT(listed(1), testing::EndsWith("hi5 | new0"));
}

TEST_F(Numbering, ARunMayBeginAtTheLastNumberUnderNewNames) {
  const Encoder first = lo.as("@main.1");
  broadcast({first}, 0, 5);
  for (int number = 4; number < 7; ++number) {
    wait(2s);
    const auto file = [](int each) { return fmt::format("new{}.ts", each); };
    put(file(number), fmt::format("new{}", number), 0, "@main.2");
    const PackagerPlaylist playlist{
        .first = 4, .next = number + 1, .target = 2, .duration = "2", .file = file};
    EXPECT_EQ(put(first.path(), playlist.text(), 0, "@main.2"), 200);
  }
  EXPECT_EQ(listed(0), "lo0 lo1 lo2 lo3 lo4 | new4 new5 new6");
}

TEST_F(Numbering, OneStaleRequestDoesNotShutAnOriginToARoamingPackager) {
  const auto roam = [&](const Encoder& encoder, int number, OriginIndex upload_to, OriginIndex list_at) {
    wait(2s);
    encoder.at(upload_to).upload(number);
    return encoder.at(list_at).list(number);
  };
  for (int number = 0; number < 6; ++number) roam(lo, number, number % 2, 1 - number % 2);
  const Encoder anew = lo.restarted("new");
  roam(anew, 0, 0, 1);
  next_age = 2s;
  lo.at(2).upload(5);
  next_age = 2s;
  lo.at(2).list(5);
  roam(anew, 1, 1, 0);
  EXPECT_EQ(roam(anew, 2, 2, 0), 200);
  EXPECT_EQ(roam(anew, 3, 1, 2), 200);
  EXPECT_THAT(listed(0), testing::EndsWith("lo5 | new0 new1 new2 new3"));
}

TEST_F(Numbering, OneRenditionThatResumesOverrulesTheEndOfAll) {
  broadcast(all, 0, 6);
  for (const Encoder& encoder : all) encoder.end(5);
  wait(1s);
  hi.restarted("new").push(0);
  wait(1min);
  EXPECT_FALSE(event().ended);
}

TEST_F(Numbering, AStalePlaylistCannotClaimNumbersThatARestartHasNotReached) {
  broadcast({lo}, 0, 4);
  const Encoder anew = lo.restarted("new");
  broadcast({anew}, 0, 2);
  wait(1300ms);
  lo.at(1).list(3);
  wait(700ms);
  EXPECT_EQ(anew.push(2), 200);
  wait(3s);
  EXPECT_EQ(anew.push(3), 200);
  EXPECT_EQ(listed(0), "lo0 lo1 lo2 lo3 | new0 new1 new2 new3");
}

TEST_F(Numbering, AudioThatNeverComesLeavesAGap) {
  broadcast(all, 0, 1);
  broadcast({lo, hi}, 1, 2);
  broadcast(all, 2, 4);
  wait(1s);
  EXPECT_EQ(listed(2), "en0 gap en2 en3");
}

TEST_F(Numbering, ASegmentThatAllLoseIsLeftOut) {
  broadcast(all, 0, 1);
  for (const Encoder& encoder : all) encoder.list(1);
  broadcast(all, 2, 5);
  EXPECT_EQ(listed(0), "lo0 | lo2 lo3 lo4");
  EXPECT_EQ(listed(1), "hi0 | hi2 hi3 hi4");
  EXPECT_EQ(listed(2), "en0 | en2 en3 en4");
}

TEST_F(Numbering, AnOutageLongerThanThePlaylistIsOneDiscontinuity) {
  broadcast(all, 0, 2);
  wait(14s);
  broadcast(all, 9, 12);
  EXPECT_EQ(listed(0), "lo0 lo1 | lo9 lo10 lo11");
  EXPECT_EQ(listed(2), "en0 en1 | en9 en10 en11");
}

TEST_F(Numbering, ARenditionThatStopsIsStoodInForUntilItReturns) {
  broadcast(all, 0, 1);
  broadcast({lo, en}, 1, 8);
  broadcast(all, 8, 11);
  EXPECT_EQ(listed(1), "hi0 lo1 lo2 lo3 lo4 lo5 lo6 lo7 hi8 hi9 hi10");
}

TEST_F(Numbering, ARenditionThatIsSteadilyLateIsPublished) {
  for (int number = 0; number < 8; ++number) {
    broadcast({lo, en}, number, number + 1);
    if (number >= 3) {
      EXPECT_EQ(hi.push(number - 3), 200);
    }
  }
  EXPECT_EQ(listed(2), "hi0 hi1 hi2 hi3 hi4");
}

TEST_F(Numbering, ARenditionThatFallsBehindIsRefusedOnlyForWhatWasReplaced) {
  broadcast(all, 0, 1);
  broadcast({lo, en}, 1, 4);
  EXPECT_EQ(hi.push(1), 409);
  for (int number = 4; number < 7; ++number) {
    broadcast({lo, en}, number, number + 1);
    EXPECT_EQ(hi.push(number - 2), number < 6 ? 409 : 200);
  }
  EXPECT_EQ(listed(1), "hi0 lo1 hi2 hi3 hi4");
}

TEST_F(Numbering, TheMasterWaitsAWhileForARenditionAndGainsItLater) {
  broadcast({lo, hi}, 0, 3);
  EXPECT_EQ(master_playlist(), "");
  broadcast({lo, hi}, 3, 6);
  EXPECT_THAT(master_playlist(), HasSubstr("BANDWIDTH=800000\n1.m3u8"));
  EXPECT_THAT(master_playlist(), Not(HasSubstr("AUDIO")));
  Encoder late = en;
  late.first = 6;
  broadcast({lo, hi, late}, 6, 7);
  EXPECT_THAT(master_playlist(), HasSubstr("BANDWIDTH=800000,AUDIO=\"sound\""));
  EXPECT_EQ(event().tracks[2]->first, 6);
}

TEST_F(Numbering, ALateRenditionWithItsOwnNumbersJoinsAtTheLiveEnd) {
  broadcast({lo, en}, 0, 40);
  hi.push(0);
  EXPECT_EQ(event().tracks[2]->first, 39);
}

TEST_F(Numbering, ARestartLevelsTheRenditionsBehindOneDiscontinuity) {
  broadcast(all, 0, 2);
  lo.push(2);
  en.push(2);
  ++start_number;
  EXPECT_TRUE(broadcast(all_holding("'"), 0, 2));
  EXPECT_EQ(listed(0), "lo0 lo1 lo2 | lo'0 lo'1");
  EXPECT_EQ(listed(1), "hi0 hi1 lo2 | hi'0 hi'1");
  EXPECT_EQ(listed(2), "en0 en1 en2 | en'0 en'1");
}

TEST_F(Numbering, ARenditionWhoseBytesAreTheSameAgainRestartsWithTheOthers) {
  broadcast(all, 0, 3);
  ++start_number;
  for (int number = 0; number < 2; ++number) {
    for (const Encoder& encoder : {en, lo.holding("new"), hi}) EXPECT_EQ(encoder.push(number), 200);
    EXPECT_EQ(event().tracks[2]->next, 4 + number);
  }
  EXPECT_EQ(listed(1), "hi0 hi1 hi2 | hi0 hi1");
  EXPECT_EQ(listed(2), "en0 en1 en2 | en0 en1");
}

TEST_F(Numbering, OneRenditionMayRestartAloneAtAFixedUrl) {
  broadcast({lo.as("@main"), hi.as("@main"), en.as("@main")}, 0, 5);
  const Encoder anew = hi.as("@main").restarted("new");
  for (int number = 5; number < 8; ++number) {
    wait(2s);
    EXPECT_EQ(anew.push(number - 5), 200);
    EXPECT_EQ(lo.as("@main").push(number), 200);
    EXPECT_EQ(en.as("@main").push(number), 200);
  }
  EXPECT_EQ(listed(0), "lo0 lo1 lo2 lo3 lo4 | lo5 lo6 lo7");
  EXPECT_EQ(listed(1), "hi0 hi1 hi2 hi3 hi4 | new0 new1 new2");
}

TEST_F(Numbering, ThePackagersDiscontinuityIsAlignedWhenAudioHasOneSegmentMore) {
  std::vector<Encoder> video{lo, hi};
  for (Encoder& encoder : video) encoder.tags[2] = "#EXT-X-DISCONTINUITY";
  Encoder audio = en;
  audio.tags[3] = "#EXT-X-DISCONTINUITY";
  broadcast(all, 0, 2);
  audio.push(2);
  broadcast(video, 2, 3);
  audio.push(3);
  EXPECT_EQ(listed(0), "lo0 lo1 | lo2");
  EXPECT_EQ(listed(1), "hi0 hi1 | hi2");
  EXPECT_EQ(listed(2), "en0 en1 en2 | en3");
}

TEST_F(Numbering, ARenditionThatEndsEarlyDoesNotEndTheEvent) {
  broadcast(all, 0, 2);
  hi.end(1);
  broadcast({lo, en}, 2, 8);
  wait(1min);
  EXPECT_FALSE(event().ended);
  EXPECT_EQ(listed(1), "hi0 hi1 lo2 lo3 lo4 lo5 lo6 lo7");
}

TEST_F(Numbering, TheEventEndsWithoutADeadRendition) {
  broadcast(all, 0, 1);
  broadcast({lo, en}, 1, 4);
  lo.end(3);
  en.end(3);
  wait(3001ms);
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(listed(1), "hi0 lo1 lo2 lo3");
}

TEST_F(Numbering, SixSecondSegmentsAreGivenTheirTime) {
  std::vector<Encoder> slow = all;
  for (Encoder& encoder : slow) encoder.seconds = 6;
  EXPECT_TRUE(broadcast(slow, 0, 3));
  slow[0].seconds = 14;
  slow[0].push(3);
  EXPECT_EQ(listed(1), "hi0 hi1 hi2");
  EXPECT_THAT(media_playlist(0), HasSubstr("#EXT-X-TARGETDURATION:6\n"));
}

TEST_F(Numbering, RecordsAndNotesStaySmallThroughALongEventWithAGrowingPlaylist) {
  std::vector<Encoder> growing = all;
  for (Encoder& encoder : growing) encoder.window = 1'000'000;
  broadcast(growing, 0, 700);
  EXPECT_LT(codec::encode(publisher.facts.back()).size(), 1000);
  growing[0].push(700);
  EXPECT_LT(publisher.last_record_size, 1000);
  EXPECT_LE(publisher.ledger().notes().all().names.size(), 3 * 301);
  EXPECT_GT(event().tracks[0]->first, 0);
}

TEST_F(Numbering, AnAbandonedChannelIsForgottenAltogether) {
  broadcast(all, 0, 2);
  wait(23h);
  EXPECT_FALSE(event().ended);
  wait(3h);
  EXPECT_FALSE(has_event());
  EXPECT_TRUE(is_empty(publisher.ledger().notes().all()));
  EXPECT_FALSE(publisher.ledger().next_deadline());
}

}  // namespace
}  // namespace tidewave::ingest
