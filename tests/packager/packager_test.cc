// A short block of seeds; simulate_ingest sweeps, and explains a seed. Any finding fails, unless it is in
// tests/data/open-findings.txt, and so does one of those that has gone. After a fix, write that file anew:
//
//   build/packager_test --gtest_filter='Broadcasts.*' | sed -n 's/^open: //p' | sort >
//     tests/data/open-findings.txt
#include <gmock/gmock.h>

#include <fstream>
#include <random>
#include <set>

#include "packager/erratic.h"
#include "packager/oracle.h"
#include "packager/sweep.h"
#include "packager/trace.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace tidewave::packager {
namespace {

using testing::IsEmpty;
using Lines = std::set<std::string>;
using Topic = Setting::Topic;

struct Block {
  Naming naming;
  Topic topic;
  int seeds;  // Of each of the topic's settings, from 1.

  friend void PrintTo(const Block& block, std::ostream* out) {
    *out << kNamings.at(static_cast<int>(block.naming)) << '_'
         << std::array{"media", "faults", "breaches"}.at(static_cast<int>(block.topic));
  }
};

constexpr auto kBlocks = std::to_array<Block>({
    {Naming::kNumbered, Topic::kMedia, 40},
    {Naming::kNumbered, Topic::kFaults, 100},
    {Naming::kNumbered, Topic::kBreaches, 100},
    {Naming::kPush, Topic::kMedia, 10},
    {Naming::kPush, Topic::kFaults, 40},
    {Naming::kNewNames, Topic::kMedia, 10},
    {Naming::kNewNames, Topic::kFaults, 100},
    {Naming::kNewNames, Topic::kBreaches, 100},
    {Naming::kReusedNames, Topic::kMedia, 10},
    {Naming::kReusedNames, Topic::kFaults, 100},
    {Naming::kReusedNames, Topic::kBreaches, 100},
    {Naming::kFixedNumber, Topic::kMedia, 10},
    {Naming::kFixedNumber, Topic::kFaults, 40},
    {Naming::kFixedNumber, Topic::kBreaches, 20},
});

// Such as "numbered/stall kept lost:v 3 17": for each kind of finding, the seeds that have it.
Lines lines_of(const Tally::Part& part, const std::string& prefix) {
  Lines lines;
  for (const auto& [kind, its] : part.seeds)
    lines.insert(fmt::format("{}{} {}", prefix, kind, fmt::join(std::set(its.begin(), its.end()), " ")));
  if (part.lost > 0) lines.insert(fmt::format("{}segments lost: {}", prefix, part.lost));
  return lines;
}

Lines recorded(const std::string& prefix) {
  Lines lines;
  std::ifstream file(TIDEWAVE_TEST_DATA "/open-findings.txt");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(prefix)) lines.insert(line);
  }
  return lines;
}

class Broadcasts : public testing::TestWithParam<Block> {};

TEST_P(Broadcasts, AreListedRightAndGetTrueReplies) {
  const Block& block = GetParam();
  std::vector<std::uint64_t> all(block.seeds);
  std::iota(all.begin(), all.end(), 1);
  for (const Setting& setting : settings()) {
    if (setting.topic != block.topic || !suits(block.naming, setting)) continue;
    const Tally tally = sweep(block.naming, setting, all);
    for (const bool kept : {true, false}) {
      const std::string prefix = fmt::format("{}/{} {} ", kNamings.at(static_cast<int>(block.naming)),
                                             setting.name, kept ? "kept" : "broken");
      const Lines found = lines_of(kept ? tally.kept : tally.broken, prefix);
      const Lines known = recorded(prefix);
      for (const std::string& line : found) fmt::print("open: {}\n", line);
      if (kept || known.empty()) {
        EXPECT_THAT(found, IsEmpty());
      } else {
        EXPECT_KNOWN_ISSUE("unseen-breaches", found, IsEmpty(), known);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Broadcasts, testing::ValuesIn(kBlocks), testing::PrintToStringParamName());

struct FixedCase {
  Naming naming;
  std::string_view setting;
  std::uint64_t seed;
  std::string_view what;
};

constexpr auto kFixedCases = std::to_array<FixedCase>({
    {Naming::kNumbered, "one_cut", 18, "copies of a repeated playlist look like a restart"},
    {Naming::kNumbered, "replays", 43, "so they do at an ad"},
    {Naming::kNumbered, "frozen", 100, "copies of an end marker look like a restart"},
    {Naming::kNumbered, "backup", 82, "so do a standby's"},
    {Naming::kNumbered, "prft", 41, "a repeated playlist loses its init segment"},
    {Naming::kNumbered, "outage", 42, "a playlist overtakes its file among copies"},
    {Naming::kNumbered, "late_close", 9, "so it does while connections close late"},
    {Naming::kNumbered, "backup", 10, "a standby repeats its first playlist"},
    {Naming::kNumbered, "lapses", 15, "a rendition returns while it lags"},
    {Naming::kNumbered, "stall", 24, "a run's first entry never comes"},
    {Naming::kNumbered, "bad_link", 90, "a held playlist comes after the end"},
    {Naming::kNumbered, "takeovers", 42, "so it does, for a time that a stand-in covers"},
    {Naming::kNumbered, "crashes", 5, "the last file comes after its end marker"},
    {Naming::kNumbered, "crashes", 143, "a key comes after the end marker"},
    {Naming::kNumbered, "own_numbers", 58, "an undated rendition joins in an ad"},
    {Naming::kNumbered, "joiners", 7, "so it does, with cuts of its own"},
    {Naming::kNumbered, "joiners", 129, "two ads have the same timestamps"},
    {Naming::kNumbered, "bad_link", 119, "a restart brings a playlist that an event with no master lacks"},
    {Naming::kNumbered, "storm", 151, "a run's first segment is lost, and its second has a tag"},
    {Naming::kNumbered, "proxy", 162, "a playlist brings several entries at once"},
    {Naming::kNumbered, "stall", 110, "so it does after a stall"},
    {Naming::kNumbered, "takeovers", 10119, "a dead backup's playlist is held up"},
    {Naming::kPush, "proxy", 175, "a retry of an old playlist is held up"},
    {Naming::kPush, "proxy", 1, "a copy lags past the end"},
    {Naming::kPush, "hidden_proxy", 117, "a copy's backlog comes after the end"},
    {Naming::kPush, "storm", 17, "so it does, with several renditions"},
    {Naming::kNumbered, "bad_link", 1000292, "the end by a later start is blamed on another encoder"},
    {Naming::kNumbered, "stall", 1000083, "a held playlist that no master names ends the event"},
    {Naming::kNumbered, "proxy", 7000150, "so it does, long after its first"},
    {Naming::kPush, "stall", 7000085, "a first playlist comes after a stall of all"},
    {Naming::kPush, "frozen", 7000204, "it comes after the end"},
    {Naming::kNumbered, "stall", 7002282, "it comes late, with its backlog"},
    {Naming::kNumbered, "outage", 7001629, "an event begins with a backlog in any order"},
    {Naming::kNumbered, "outage", 1000223, "so does a restart"},
    {Naming::kPush, "storm", 7000198, "a held tag is taken for a restart that reads back"},
    {Naming::kPush, "storm", 7001673, "so it is after its stand-in"},
    {Naming::kPush, "storm", 7002804, "so it is in several renditions"},
    {Naming::kNumbered, "storm", 7001485, "a tag replaces a period that audio is about to begin"},
    {Naming::kNumbered, "own_numbers", 7000132, "audio joins in an ad that the video has yet to show"},
    {Naming::kNumbered, "joiners", 7001833, "so do subtitles"},
    {Naming::kNumbered, "joiners", 7001587, "a joiner that is quicker than the video begins an ad"},
    {Naming::kNumbered, "own_numbers", 7000450,
     "a variant with only timestamps joins at a tag, before the others"},
    {Naming::kNumbered, "own_numbers", 7000614, "it does so after them"},
    {Naming::kNumbered, "all_at_once", 7001945, "an undated variant returns beside declared gaps"},
    {Naming::kNumbered, "all_at_once", 7000307, "long subtitles have lost their first segment at a switch"},
    {Naming::kNumbered, "all_at_once", 7000610,
     "at a switch, the video goes on for a segment more than its audio"},
    {Naming::kNumbered, "stall", 7000266, "audio waits behind a lost segment at a restart"},
    {Naming::kNumbered, "outage", 7000629, "so does a variant that has yet to join"},
    {Naming::kNumbered, "storm", 7001186, "two runs list the same subtitles"},
    {Naming::kNumbered, "storm", 9000200, "a stand-in carries an ad marker that the track has listed"},
    {Naming::kNumbered, "bad_link", 9000124, "a run dies while its only playlist waits to be offered"},
    {Naming::kNumbered, "outage", 9000368, "or while it waits for its master"},
    {Naming::kNumbered, "all_at_once", 11001014, "a variant returns with an ad marker of long ago"},
    {Naming::kNumbered, "replays", 11000336, "an ad has expired, and its new upload is late"},
    {Naming::kNumbered, "replays", 11001271, "or never comes"},
    {Naming::kNumbered, "joiners", 11000776, "subtitles have the video's numbers, but cuts of their own"},
    {Naming::kNumbered, "storm", 11000972, "so has audio that has lost playlists"},
    {Naming::kNumbered, "storm", 11001111, "a held tag comes while the first run pauses"},
    {Naming::kNumbered, "storm", 11001037,
     "held audio from before an ad has a timestamp that the ad reaches"},
    {Naming::kNumbered, "outage", 11001245, "a dated run's backlog comes newest first, by several origins"},
    {Naming::kNumbered, "takeovers", 11001663, "a dead run's held audio playlist looks newer than its video"},
    {Naming::kNumbered, "hidden_proxy", 1000188, "a held joiner has a file, but not its newest"},
    {Naming::kNumbered, "all_at_once", 7001880, "a switch holds back a segment that is shorter than usual"},
    {Naming::kNumbered, "storm", 13000219, "a dated joiner's timestamp is also that of a later ad"},
    {Naming::kNumbered, "own_numbers", 46002247,
     "a joiner's timestamp in an early ad is also the programme's"},
    {Naming::kNumbered, "all_at_once", 47000191,
     "subtitles outlast an ad's period that a takeover has ended"},
    {Naming::kNumbered, "all_at_once", 47000256, "undated subtitles resume at an ad's tag, after the ad"},
    {Naming::kNumbered, "one_cut", 47000149, "a stand-in's date range has been handed to another source"},
    {Naming::kNumbered, "storm", 61000205, "a restart's segment has the bytes of one that the last run lost"},
    {Naming::kNumbered, "storm", 61000315, "so has its first, before a time that no rendition has"},
    {Naming::kPush, "all_at_once", 71000240, "a variant returns with the number of audio that has drifted"},
    {Naming::kPush, "all_at_once", 71000341, "a variant joins at a tag, just after a takeover"},
    {Naming::kPush, "uplink", 71000348, "a main's link fails between its first audio and video"},
    {Naming::kNumbered, "outage", 71000245, "a backlog's first playlist has slid past the run's start"},
    {Naming::kNumbered, "one_cut", 71000037, "a run that has listed only gaps seems to misname its files"},
    {Naming::kNumbered, "bad_link", 81000014, "a joiner is numbered by a variant that is two periods behind"},
    {Naming::kNumbered, "storm", 33,
     "a variant's gaps are not cut like the segments of one that has just joined"},
    {Naming::kNumbered, "outage", 82000445, "a backlog's windows make two copies' clocks seem to differ"},
    {Naming::kPush, "uplink", 82000559, "audio ends an outage in which long subtitles were not yet due"},
    {Naming::kPush, "uplink", 82000935, "nor was the video"},
    {Naming::kNumbered, "own_numbers", 82010294, "dated audio returns with an earlier ad's timestamps"},
    {Naming::kNumbered, "rare_cues", 82000933, "gaps begin early, and late subtitles overlap the last"},
    {Naming::kNumbered, "bad_link", 82010016, "a restart's audio joins while the last run's waits to"},
    {Naming::kPush, "uplink", 1000846, "only its audio shows that a main's first video is a backlog"},
    {Naming::kPush, "hidden_proxy", 1001931, "a joiner's backlog pauses after its second entry"},
    {Naming::kPush, "stall", 1000644, "a variant joins in the run before its sibling's first"},
    {Naming::kNumbered, "stall", 1001636, "one joins two runs ahead of its sibling"},
    {Naming::kNumbered, "all_at_once", 1001070, "a backup comes back on air with a declared gap"},
    {Naming::kNumbered, "joiners", 93000544, "audio of 1.92 s joins beside video of 2 s"},
    {Naming::kNumbered, "ladders", 93001375, "at a switch, a lender's playlist is ahead of its file"},
    {Naming::kNumbered, "holes", 100779,
     "a hole of 38 s begins after the sound's cut, and before the video's"},
    {Naming::kNumbered, "backup", 82000064, "at a switch, the old source cuts its subtitles short for an ad"},
    {Naming::kNumbered, "backup", 82000485, "so it does its audio"},
    {Naming::kNumbered, "takeovers", 82000486,
     "at a takeover, one variant's playlist is held, and another's file"},
    {Naming::kNumbered, "all_at_once", 93000382, "audio with no clock returns beside uneven video"},
    {Naming::kNumbered, "all_at_once", 555000737,
     "it returns in an ad whose first video is still being made"},
    {Naming::kNumbered, "stall", 65, "a variant joins after a time that no track has"},
    {Naming::kNumbered, "stall", 184, "so it does after a restart's first segments"},
    {Naming::kNewNames, "ladders", 555000537, "a master drops a variant that still lacks its last stand-in"},
    {Naming::kNewNames, "ladders", 555000788, "it drops one of a standby's run that has yet to go on air"},
    {Naming::kNewNames, "proxy", 555000800, "a run dies while its only playlist waits to be offered"},
    {Naming::kNewNames, "stall", 555000411, "a held playlist has an entry that an earlier run has listed"},
    {Naming::kNewNames, "storm", 555000568, "so has one that was read back"},
    {Naming::kNumbered, "ladders", 666000859, "a takeover adds a variant ahead of its master"},
    {Naming::kNumbered, "holes", 666000126, "a long segment of sound has the same hole as the video"},
    {Naming::kNumbered, "holes", 666000848, "it is finished seconds after a long hole"},
    {Naming::kPush, "uplink", 666000571, "both sources stop, and the backup's long audio comes last"},
    {Naming::kPush, "uplink", 36, "an outage begins between renditions whose segments are long"},
    {Naming::kPush, "uplink", 78, "a main's first video comes in a backlog"},
    {Naming::kPush, "ladders", 357, "a switch brings a dropped variant back before its last stand-in"},
    {Naming::kPush, "rare_cues", 112, "late subtitles overlap their gaps"},
    {Naming::kNumbered, "replays", 11000462, "an ad that came in copies has expired"},
    {Naming::kNumbered, "storm", 13001629, "an event begins at a tag, and audio joins from before it"},
    {Naming::kNumbered, "joiners", 13001852, "subtitles are as long as one short segment of the audio"},
    {Naming::kNumbered, "takeovers", 1000048, "held video comes for a time that the backup has taken"},
    {Naming::kNumbered, "proxy", 9000828, "a held playlist is blamed on another encoder"},
    {Naming::kNumbered, "all_at_once", 13000045, "at a switch, the video makes up a shortfall by a repeat"},
    {Naming::kPush, "all_at_once", 13000045, "so it does when it is pushed"},
    {Naming::kNumbered, "all_at_once", 13001717, "a switch goes by a slow variant, and by doubted subtitles"},
    {Naming::kNumbered, "proxy", 19000126, "a held first playlist makes a run seem younger than its files"},
    {Naming::kNumbered, "hidden_proxy", 7002808, "retries of two segments seem to keep a restart's pace"},
    {Naming::kReusedNames, "storm", 24000143, "a late segment has the bytes of a later run's"},
    {Naming::kNewNames, "storm", 24000116, "a restart's long subtitles come well after its video"},
    {Naming::kFixedNumber, "storm", 24000188, "they have missed the whole of a short life"},
    {Naming::kNewNames, "outage", 9, "a playlist is retried through an outage"},
    {Naming::kNewNames, "proxy", 3, "a dead run's playlist comes late"},
    {Naming::kReusedNames, "crashes", 122, "a one-segment life's playlist overtakes its file"},
    {Naming::kReusedNames, "crashes", 163, "so it does, at another origin"},
    {Naming::kReusedNames, "bad_link", 6, "so it does among copies"},
    {Naming::kReusedNames, "bad_link", 61, "a dead process's segment is held up"},
    {Naming::kReusedNames, "bad_link", 122, "so it is, past two restarts"},
    {Naming::kReusedNames, "bad_link", 7, "a held retry comes by another origin"},
    {Naming::kReusedNames, "takeovers", 96, "a process that listed nothing left an init segment"},
    {Naming::kReusedNames, "read_back", 6, "a restart that reads back sends its key again"},
    {Naming::kReusedNames, "read_back", 5, "its first file comes after a long pause"},
    {Naming::kReusedNames, "read_back", 23, "it follows an end"},
    {Naming::kNumbered, "hidden_proxy", 1000136, "a copy that lags keeps the pace of a restart"},
    {Naming::kNumbered, "hidden_proxy", 1000376, "so does its backlog"},
    {Naming::kNumbered, "outage", 7000446, "a first file comes seconds after its playlist"},
    {Naming::kNumbered, "lapses", 9000072, "a rendition returns after one segment, ahead of the others"},
    {Naming::kNumbered, "intruder", 1, "a second encoder's copies have the number that is due"},
    {Naming::kNumbered, "intruder", 11, "both encoders change origins"},
    {Naming::kNumbered, "intruder", 32, "it has opened its connection early"},
    {Naming::kNumbered, "ring", 80, "a ring closes on the names of an ad"},
    {Naming::kNewNames, "proxy", 6, "a playlist is held up past two restarts"},
    {Naming::kNewNames, "proxy", 20, "so is its file"},
    {Naming::kNewNames, "proxy", 109, "it is the first of its rendition"},
    {Naming::kNewNames, "hidden_proxy", 60, "a retry comes just before a restart"},
    {Naming::kReusedNames, "storm", 60, "a restart sends the init segment that the last process lost"},
    {Naming::kFixedNumber, "crashes", 157, "a restart begins with a rendition that was never listed"},
    {Naming::kFixedNumber, "late_close", 28, "a dead process's kernel delivers a segment"},
    {Naming::kNewNames, "read_back", 12000040, "so do audio and video"},
    {Naming::kReusedNames, "read_back", 12000013, "it does so while its playlist overtakes its own"},
    {Naming::kNewNames, "frozen", 12000106, "a restart's rendition would join the run that has ended"},
    {Naming::kNewNames, "stall", 12000010, "or the one that has died"},
    {Naming::kNewNames, "late_close", 12000183, "two of them would"},
    {Naming::kNewNames, "takeovers", 12000036, "one would, with its end marker"},
    {Naming::kNewNames, "outage", 12000077, "a dead process's rendition would join its successor"},
    {Naming::kNewNames, "outage", 12000027, "a restart repeats its playlist before it is on air"},
    {Naming::kReusedNames, "stall", 12000083, "so it does for a key"},
    {Naming::kReusedNames, "stall", 12000192, "so it does for a first segment"},
    {Naming::kReusedNames, "late_close", 12000069,
     "a dead process's copy is held up until its successor's playlist"},
    {Naming::kReusedNames, "late_close", 12000157,
     "a restart's playlist overtakes a file that the last run lost"},
    {Naming::kReusedNames, "divergence", 12000071, "a diverged copy outlasts its process"},
    {Naming::kReusedNames, "divergence", 12000017, "its playlist overtakes its file"},
    {Naming::kReusedNames, "divergence", 12000015, "it lists an older segment that differs"},
    {Naming::kReusedNames, "intruder", 23000019,
     "a second encoder takes the first's init segment, which came its way"},
    {Naming::kReusedNames, "intruder", 24000034,
     "its first playlist overtakes its file, and leaves its init segment"},
    {Naming::kReusedNames, "intruder", 24000141, "its file makes the first's next playlist a restart"},
    {Naming::kReusedNames, "intruder", 21000094, "it passes for a backup, though both change origins"},
    {Naming::kReusedNames, "intruder", 24000092, "its file then stands for the first's"},
    {Naming::kReusedNames, "intruder", 24000150, "and so does its key"},
    {Naming::kReusedNames, "intruder", 21000069,
     "it is ahead, and repeats a playlist that the first has yet to send"},
    {Naming::kReusedNames, "intruder", 24000158, "so it does in copies"},
    {Naming::kReusedNames, "intruder", 24000022, "it repeats one just after the first has sent it"},
    {Naming::kReusedNames, "divergence", 24000070, "a diverged copy's open connection passes for a restart"},
    {Naming::kReusedNames, "divergence", 24000103, "so does a sound copy's, which repeats its playlist"},
    {Naming::kReusedNames, "divergence", 24000092, "a restart's rendition joins a diverged copy"},
    {Naming::kReusedNames, "divergence", 24000039, "a copy that lags goes back, ahead of its file"},
    {Naming::kReusedNames, "divergence", 24000048, "it repeats a number"},
    {Naming::kReusedNames, "divergence", 24000187, "it ends below the run's numbers"},
    {Naming::kReusedNames, "divergence", 24000096, "it has written over an older entry"},
    {Naming::kReusedNames, "frozen", 23000150, "a backlog is called a second encoder's"},
    {Naming::kReusedNames, "stall", 24000024, "a dead process's file makes a playlist a second encoder's"},
    {Naming::kReusedNames, "divergence", 31000106, "a diverged copy's file makes a sound copy the rival"},
    {Naming::kReusedNames, "intruder", 12000093, "a second encoder changes origins"},
    {Naming::kReusedNames, "intruder", 12000037, "it repeats its first playlist"},
    {Naming::kReusedNames, "intruder", 12000045, "its copies put the run's file in doubt"},
    {Naming::kNewNames, "read_back", 21000141, "a restart that reads back is only 0.4 s late"},
    {Naming::kReusedNames, "read_back", 21000013, "its playlist overtakes a key of the last run's name"},
    {Naming::kNewNames, "storm", 21000080, "it brings a rendition that the last run never listed"},
    {Naming::kNewNames, "storm", 21000186, "its renditions have read back different numbers"},
    {Naming::kNewNames, "storm", 21000123, "they list dead processes' segments that never came"},
    {Naming::kNewNames, "takeovers", 21000121, "a playlist lists a file that has come and is left out"},
    {Naming::kNewNames, "proxy", 21000040, "a playlist that a proxy has held is blamed on another encoder"},
    {Naming::kReusedNames, "divergence", 21000053, "a diverged copy's playlist comes on a closed connection"},
});

TEST(BroadcastsThatWentWrong, NumberAJoinerByItsLadder) {
  EXPECT_FALSE(
      findings_of({33, Naming::kNumbered, setting_named("storm")}).examples.contains("flaw:misaligned"));
}

TEST(BroadcastsThatWentWrong, HaveNoFinding) {
  for (const auto& [naming, setting, seed, what] : kFixedCases) {
    for (const Plan& plan : plans_for(naming, setting, seed)) {
      const Findings findings = findings_of(plan);
      EXPECT_EQ(findings.text(), "") << setting << ' ' << seed << ": " << what << '\n'
                                     << explain(plan, findings.examples.begin()->first);
    }
  }
}

TEST(BroadcastsThatWentWrong, KeepTheirKeyFromASecondEncoder) {
  for (const Plan& plan : plans_for(Naming::kReusedNames, "intruder", 24000173))
    EXPECT_EQ(findings_of(plan).text(), "") << plan.text();
}

// The run is closed between two variants' uploads, so one gets its last entry as a stand-in.
TEST(BroadcastsThatWentWrong, ListNothingOfASecondEncoderWhosePlaylistOvertakesItsFile) {
  EXPECT_EQ(findings_of({8, Naming::kNumbered, setting_named("intruder")}).text(), "");
}

// The restart begins with a rendition that the copy lacks.
TEST(BroadcastsThatWentWrong, GoOnAirAfterADivergedCopy) {
  for (const Plan& plan : plans_for(Naming::kReusedNames, "divergence", 24000149)) {
    EXPECT_THAT(findings_of(plan).examples, testing::Each(testing::Key(testing::StartsWith("flaw:"))))
        << plan.text();
  }
}

// A first segment has the timestamp of a later ad, and the held tag of audio that is in doubt begins an ad.
TEST(BroadcastsThatWentWrong, AreNotListedWronglyThoughAFlawIsLeft) {
  for (const std::uint64_t seed : {13001840, 13001029}) {
    EXPECT_THAT(findings_of({seed, Naming::kNumbered, setting_named("storm")}).examples,
                testing::Each(testing::Key(testing::StartsWith("flaw:"))))
        << seed;
  }
}

// Segments wait behind holes at an end, and audio or subtitles with no clock join just before a tag.
TEST(BroadcastsThatWentWrong, AreListedWholeAndRightThoughSlowly) {
  for (const auto& [setting, seed] :
       {std::pair{"hidden_proxy", 13001220U}, {"joiners", 13002136U}, {"joiners", 93000839U}}) {
    EXPECT_THAT(findings_of({seed, Naming::kNumbered, setting_named(setting)}).examples,
                testing::Each(testing::Key("flaw:slow")))
        << seed;
  }
}

Lines kinds_in(std::string_view setting, std::uint64_t seed, Naming naming = Naming::kNumbered) {
  const Findings findings = findings_of({seed, naming, setting_named(setting)});
  Lines kinds;
  for (const auto& [kind, example] : findings.examples) kinds.insert(kind);
  return kinds;
}

// The encoder stops between two variants.
TEST(BroadcastsThatGoWrong, OnlyGetTheirLastStandInLate) {
  for (const auto& [naming, setting, seed] : {std::tuple{Naming::kNumbered, "rare_cues", 1000373U},
                                              {Naming::kNumbered, "rare_cues", 1000481U},
                                              {Naming::kPush, "rare_cues", 1000311U},
                                              {Naming::kPush, "rare_cues", 1000373U},
                                              {Naming::kPush, "rare_cues", 1000461U},
                                              {Naming::kPush, "rare_cues", 1000481U}}) {
    EXPECT_KNOWN_ISSUE("last-stand-in-late", kinds_in(setting, seed, naming), IsEmpty(),
                       Lines{"flaw:slow-stand-in"})
        << seed;
  }
  // A restart also adds a variant ahead of its master.
  EXPECT_THAT(kinds_in("ladders", 71000001U, Naming::kPush), IsEmpty());
}

TEST(BroadcastsThatWentWrong, DoNotEndWhileABackupsPlaylistIsLateButItsSegmentHasCome) {
  EXPECT_THAT(kinds_in("takeovers", 666000348, Naming::kPush), IsEmpty());
}

TEST(BroadcastsThatWentWrong, TakeNoHoleForAStillPictureIfTheSoundHasItToo) {
  EXPECT_THAT(kinds_in("holes", 888000308), IsEmpty());
}

TEST(BroadcastsThatWentWrong, KeepALateFirstSegmentOutOfAnAdWithItsTimestamps) {
  EXPECT_THAT(kinds_in("storm", 888000272, Naming::kPush), IsEmpty());
}

// From before the main's marker until after the end, nothing of it comes, just as if it had died.
TEST(BroadcastsThatGoWrong, LoseABackupThatIsSilentAtAnEnd) {
  EXPECT_KNOWN_ISSUE("late-or-gone", kinds_in("takeovers", 666000446, Naming::kPush), IsEmpty(),
                     Lines{"lost:v"});
}

// The input stops just before the sound's cut and just after the video's, so the sound looks dead.
TEST(BroadcastsThatGoWrong, LoseSoundThatAHoleHoldsUpAfterItsPictures) {
  EXPECT_KNOWN_ISSUE("late-or-gone", kinds_in("holes", 888000417), IsEmpty(),
                     Lines{"flaw:refused", "lost:a", "wrong:filler"});
}

// One variant of the main is held up for 4 s, and comes 0.1 s after the backup's was published.
TEST(BroadcastsThatGoWrong, LoseASegmentThatComesJustAfterATakeover) {
  EXPECT_KNOWN_ISSUE("late-or-gone", kinds_in("takeovers", 888000021), IsEmpty(), Lines{"lost:v"});
}

// The backup dies just after a switch to it, and the main goes on from where it had left the air.
TEST(BroadcastsThatWentWrong, KeepWhatASourceMadeOffAirForItsReturn) {
  for (const Naming naming : {Naming::kNumbered, Naming::kPush, Naming::kNewNames})
    EXPECT_THAT(kinds_in("all_at_once", 891000132, naming), IsEmpty());
}

// The sound waits for a video segment, which has the same hole.
TEST(BroadcastsThatWentWrong, KeepSoundInPlaceAtAHoleWithinALongVideoSegment) {
  for (const std::uint64_t seed : {666000349, 666000472, 666000618, 666000705, 666000920})
    EXPECT_THAT(kinds_in("holes", seed), IsEmpty()) << seed;
}

// The sound's last segment has shown the hole, and its next one waits for the pictures.
TEST(BroadcastsThatWentWrong, KeepPicturesInPlaceAtAHoleWithinASegmentOfSound) {
  for (const std::uint64_t seed : {777000439, 777001326})
    EXPECT_THAT(kinds_in("holes", seed, Naming::kPush), IsEmpty()) << seed;
}

// The sound had their time before the hole, and one variant comes just after the other.
TEST(BroadcastsThatWentWrong, NeedNoStandInAfterALongHole) {
  EXPECT_THAT(kinds_in("holes", 666001882), IsEmpty());
}

class Erratic : public testing::TestWithParam<Numbers> {};

// TIDEWAVE_FIRST_SEED and TIDEWAVE_SEEDS choose other seeds, and TIDEWAVE_TRACE prints each request.
TEST_P(Erratic, PackagersNeverStopTheOrigins) {
  for (const std::uint64_t seed : seeds(40)) {
    // A crash leaves no other trace of its seed.
    std::cout << "seed " << seed << std::endl;
    std::mt19937_64 random(seed);
    const Choose choose = [&](std::size_t below) { return random() % below; };
    EXPECT_EQ(erratic_findings(GetParam(), choose, std::getenv("TIDEWAVE_TRACE") != nullptr).text(), "");
  }
}

INSTANTIATE_TEST_SUITE_P(, Erratic, testing::Values(Numbers::kOrdinary, Numbers::kOdd, Numbers::kExtreme),
                         ([](const auto& each) {
                           return std::array{"ordinary", "odd", "extreme"}.at(each.index);
                         }));

}  // namespace
}  // namespace tidewave::packager
