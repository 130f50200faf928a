// Every release must open the folders that earlier ones wrote. Add a folder for a new version; never replace
// one.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "migration/upgrade_fixture.h"
#include "origin/consensus/messages.h"
#include "origin/storage/journal_format.h"
#include "support/known_issue.h"
#include "timeline/parts.h"

namespace tidewave::migration {
namespace {

std::vector<timeline::Number> breaks_in(const timeline::Event& event) {
  std::vector<timeline::Number> numbers;
  for (timeline::Number number = 0; number < event.frontier(); ++number) {
    if (event.breaks_before(0, number)) numbers.push_back(number);
  }
  return numbers;
}

// It holds a checkpoint and then updates: six segments of "match", an ended fMP4 channel, and a ceiling.
TEST(StoredFormat, AVersion1FolderOpensAndItsStreamGoesOn) {
  UpgradedTrio trio;
  trio.upgrade(0, read_data_folder("origin-v1"));
  trio.published = 6;
  ASSERT_TRUE(trio.form());
  EXPECT_EQ(trio.metric(0, "tidewave_origin_journal_damage_total"), 0);
  ASSERT_TRUE(trio.repaired_within(10s));

  trio.world.run_for(3s);  // Until its old source counts as silent.
  trio.published = 0;
  EXPECT_KNOWN_ISSUE("first-numbered-start-waits", trio.publish(1).status, /*wanted=*/200, /*today=*/202);
  trio.world.run_for(3s);
  const timeline::State state = trio.origin(1).state();
  const timeline::Event& match = state.channel("match")->newest();
  EXPECT_EQ(match.frontier(), 7U);
  EXPECT_THAT(breaks_in(match), testing::ElementsAre(6));
  EXPECT_EQ(match.master->variants.at(0).bandwidth, 800'000U);
  EXPECT_EQ(match.tracks.at(0)->at(2).object.digest, Digest::of(UpgradedTrio::segment(2)));

  const timeline::Event& studio = state.channel("studio")->newest();
  EXPECT_TRUE(studio.ended);
  EXPECT_EQ(studio.tracks.at(0)->at(0).decoding->init.value_or(timeline::Object{}).digest,
            Digest::of("init"));
  EXPECT_EQ(state.ceilings().at("pier").by_operator, 3'000'000U);
}

// Release 919eca0 wrote it while "match" was live in fMP4, after a restart of its packager. Segment 6 of the
// second run had been uploaded, and not yet listed.
TEST(StoredFormat, AFolderWithTheOldIngestNotesOpensAndItsStreamGoesOn) {
  UpgradedTrio trio;
  trio.upgrade(0, read_data_folder("origin-919eca0"));
  ASSERT_TRUE(trio.form());
  EXPECT_EQ(trio.metric(0, "tidewave_origin_journal_damage_total"), 0);
  const auto list = [&](int first, int last) {
    std::string text = fmt::format(
        "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-MAP:URI=\"init.mp4\"\n", first);
    for (int number = first; number <= last; ++number) text += fmt::format("#EXTINF:2,\n{}.m4s\n", number);
    return trio.upload(1, "video.m3u8", text).status;
  };
  trio.world.run_for(3s);  // Until its old source counts as silent.
  trio.upload(2, "init.mp4", "third init");
  trio.upload(2, "0.m4s", "third 0");
  EXPECT_KNOWN_ISSUE("first-numbered-start-waits", list(0, 0), /*wanted=*/200, /*today=*/202);
  EXPECT_KNOWN_ISSUE("first-numbered-start-waits",
                     trio.origin(1).state().channel("match")->newest().frontier(), /*wanted=*/10U,
                     /*today=*/9U);
  trio.world.run_for(3s);

  const timeline::State state = trio.origin(1).state();
  const timeline::Event& match = state.channel("match")->newest();
  const timeline::Track& track = *match.tracks.at(0);
  ASSERT_EQ(track.next, 10U);
  EXPECT_THAT(breaks_in(match), testing::ElementsAre(3, 9));
  for (const auto& [number, bytes, init] : {std::tuple{2, "first 2", "first init"},
                                            {8, "second 5", "second init"},
                                            {9, "third 0", "third init"}}) {
    EXPECT_EQ(track.at(number).object.digest, Digest::of(bytes));
    EXPECT_EQ(track.at(number).decoding->init.value_or(timeline::Object{}).digest, Digest::of(init));
    for (const char* stored : {bytes, init})
      EXPECT_EQ(trio.host(0).disk().image()["objects/" + Digest::of(stored).hex()], stored);
  }
}

// By the same origin as before, as the same bytes by another may be a copy that lags.
TEST(StoredFormat, ARestartOnTheSameInputShowsAgainstTheOldIngestNotes) {
  UpgradedTrio trio;
  trio.upgrade(0, read_data_folder("origin-919eca0"));
  ASSERT_TRUE(trio.form());
  trio.world.run_for(5s);
  trio.upload(0, "init.mp4", "second init");
  std::string text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n";
  for (int number = 0; number < 3; ++number) {
    trio.world.run_for(2s);
    trio.upload(0, fmt::format("{}.m4s", number), fmt::format("second {}", number));
    trio.upload(0, "video.m3u8", text += fmt::format("#EXTINF:2,\n{}.m4s\n", number));
  }
  const timeline::State state = trio.origin(1).state();
  const timeline::Event& match = state.channel("match")->newest();
  EXPECT_EQ(match.frontier(), 12U);
  EXPECT_THAT(breaks_in(match), testing::ElementsAre(3, 9));
}

TEST(StoredFormat, AFolderOfALaterVersionIsRefusedUntouched) {
  sim::MemoryDisk::Image folder = read_data_folder("origin-v1");
  folder["journal"] =
      origin::encode_journal({.version = origin::kStorageVersion + 1}, {Bytes("a later ledger")});
  UpgradedTrio trio;
  trio.upgrade(0, folder);
  EXPECT_FALSE(trio.form());
  trio.world.run_for(5min);  // Long enough for a running origin to delete objects that it does not know.

  const Result<> opened = trio.origin(0).opened().value_or(Result<>());
  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, testing::HasSubstr("has storage version 5"));
  EXPECT_EQ(trio.host(0).disk().image(), folder);
}

// The simulated calendar begins nine days before it expires.
TEST(StoredFormat, AnInvitationOf030IsKept) {
  constexpr const char* kId = "13f52381c6bc";
  const Folder files = read_data_folder("cluster-0.3.0");
  UpgradedTrio trio;
  trio.upgrade_all(files);
  ASSERT_TRUE(trio.form());
  trio.world.run_for(1min);

  for (std::size_t at = 0; at < kOrigins; ++at) {
    const timeline::State state = trio.origin(at).state();
    const timeline::Invitation* invitation = state.membership()->invitation(kId);
    ASSERT_NE(invitation, nullptr);
    EXPECT_EQ(invitation->site, "site-0");
    EXPECT_EQ(invitation->networks, "127.0.0.0/24");
    EXPECT_EQ(invitation->max_edges, 100U);
    EXPECT_EQ(state.membership()->count_edges(*invitation), 0U);
    EXPECT_EQ(std::chrono::floor<std::chrono::seconds>(invitation->expires), WallTime(1'799'545'263s));
  }
}

// Each has an encoder that restarted, and a take-down. For those, 0.3.0 and 0.5.0 gave one tag two meanings.
TEST(StoredFormat, TheUntidyFoldersOfEachReleaseOpenWhole) {
  for (const char* name : {"untidy-0.3.0", "untidy-0.4.0", "untidy-0.5.0"}) {
    SCOPED_TRACE(name);
    UpgradedTrio trio;
    trio.upgrade_all(read_data_folder(name));
    ASSERT_TRUE(trio.form());
    trio.world.run_for(10s);
    for (std::size_t at = 0; at < kOrigins; ++at) {
      EXPECT_EQ(trio.origin(at).status().figures.at("copies_missing"), 0);
      EXPECT_EQ(trio.metric(at, "tidewave_origin_journal_damage_total"), 0);
      EXPECT_EQ(breaks_in(trio.origin(at).state().channel("restarted")->newest()).size(), 2U);
    }
  }
}

// Today's program learns more from the init segment than 0.4.0 stored with the slots before.
TEST(StoredFormat, ASegmentThatWasOpenAtTheUpgradeClosesWhole) {
  const Folder files = read_data_folder("cluster-0.4.0");
  UpgradedTrio trio;
  trio.upgrade_all(files);
  ASSERT_TRUE(trio.form());
  const auto sound = [&] { return *trio.origin(0).state().channel("parts")->newest().tracks.at(0); };
  const timeline::Object part = timeline::open_segment(sound())->joined();
  const auto put = [&](std::string_view name, std::string body) {
    const std::string target = fmt::format("/ingest/parts@main.1799547002016/{}", name);
    return trio.call(0, trio.kIngestPort, "ingest", {http::Method::kPut, target, "", Bytes(std::move(body))});
  };
  const timeline::Object init = sound().newest().decoding->init.value();
  ASSERT_EQ(put("0-v1-init-stream1.m4s", files.at("objects/" + init.digest.hex())).status, 200);
  ASSERT_EQ(put("0-5-chunk-stream1-00005.m4s", files.at("objects/" + part.digest.hex())).status, 200);
  const http::Response reply = put(
      "media_1.m3u8",
      "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:5\n#EXT-X-MAP:URI=\"0-v1-init-stream1.m4s\"\n"
      "#EXTINF:0.512,\n0-5-chunk-stream1-00005.m4s\n");
  EXPECT_EQ(reply.status, 200) << reply.body.view();
  EXPECT_EQ(sound().newest().object, part);
}

TEST(StoredFormat, AJournalOfVersion3KeepsItsFramesUnderTodaysHeader) {
  const sim::MemoryDisk::Image files = read_data_folder("cluster-0.4.0");
  for (const char* name : {"origin-0.journal", "origin-1.journal", "origin-2.journal"}) {
    std::string_view frames = files.at(name);
    auto header = codec::decode<origin::JournalHeader>(origin::take_frame(frames).value()).value();
    ASSERT_EQ(header.version, 3U);
    header.version = origin::kStorageVersion;
    const Bytes converted = migrated_journal(files.at(name), header).value().value();
    EXPECT_TRUE(converted.view() == origin::encode_header(header).append(frames));
    EXPECT_FALSE(migrated_journal(converted.view(), header).value());

    const std::string unreadable = origin::encode_update({.committed = {Bytes("no entry")}});
    EXPECT_FALSE(migrated_journal(files.at(name) + unreadable, header));
  }
}

// Earlier releases take an entry that they cannot apply for damage, and write the journal anew without it.
// Only another version in the header stops them.
TEST(StoredFormat, NothingIsWrittenUnderTheHeaderOfAnEarlierVersion) {
  const sim::MemoryDisk::Image folder = read_data_folder("origin-5c03064");
  const std::string header = folder.at("journal").substr(0, folder.at("journal").find("TWJ\n", 1));
  UpgradedTrio trio;
  trio.upgrade(0, folder);
  ASSERT_TRUE(trio.form());
  trio.world.run_for(1s);
  for (std::size_t at = 0; at < kOrigins; ++at)
    EXPECT_FALSE(trio.host(at).disk().synced_image().at("journal").starts_with(header));
}

TEST(StoredFormat, AnUndamagedFrameOrEntryThatCannotBeReadIsRefusedUntouched) {
  const Bytes later_entry(codec::encode(origin::LogEntry{{.entry = "of a later release"}}));
  const std::string header_frame_in_the_wrong_place = origin::encode_journal({.cluster_id = "harbor"}, {});
  for (const std::string& frames :
       {origin::encode_update({{later_entry}}), header_frame_in_the_wrong_place}) {
    Folder folder = read_data_folder("origin-5c03064");
    UpgradedTrio trio;
    trio.upgrade(0, folder);
    Folder converted = trio.host(0).disk().image();

    folder["journal"] += frames;
    trio.host(0).disk().restore(folder);
    const Result<> migrated = trio.migrate(0);
    EXPECT_THAT(migrated ? "" : migrated.error().message, testing::HasSubstr("cannot read the journal"));
    EXPECT_TRUE(trio.host(0).disk().image() == folder);

    converted["journal"] += frames;
    trio.host(0).disk().restore(converted);
    EXPECT_FALSE(trio.form());
    trio.world.run_for(2s);
    const Result<> opened = trio.origin(0).opened().value_or(Result<>());
    EXPECT_THAT(opened ? "" : opened.error().message, testing::HasSubstr("cannot read the journal"));
    EXPECT_TRUE(trio.host(0).disk().image() == converted);
  }
}

}  // namespace
}  // namespace tidewave::migration
