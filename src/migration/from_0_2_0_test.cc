// Release 0.2.0 wrote tests/data/cluster-0.2.0 from the uploads of evening_fixture.h, with these orders:
// "gone" was taken down, "final" ended, "quiz" switched to its source b, and the site "pier" given a ceiling.
//
// origin-2 led, and has committed 322 entries. origin-0 has only accepted the last, which publishes a segment
// of "studio" whose upload was acknowledged. origin-1 had died at entry 209.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "manifest/playlist.h"
#include "migration/compare.h"
#include "migration/evening_fixture.h"
#include "migration/upgrade_fixture.h"
#include "migration/v2/journal.h"
#include "origin/consensus/committed_log.h"

namespace tidewave::migration {
namespace {

using evening::bytes_of;
using evening::kStopRound;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

const Folder& released_files() {
  static const Folder files = read_data_folder("cluster-0.2.0");
  return files;
}

Folder files_under(std::string_view prefix) {
  Folder files = released_files();
  std::erase_if(files, [&](const auto& file) { return !file.first.starts_with(prefix); });
  return files;
}

Folder folder_of(std::size_t at) {
  Folder folder = files_under("objects/");
  folder["journal"] = released_files().at(fmt::format("origin-{}.journal", at));
  return folder;
}

origin::JournalHeader header_of(std::size_t at) {
  return {.cluster_id = "harbor", .origin = fmt::format("origin-{}", at)};
}

origin::JournalContent converted(const std::string& journal, std::size_t at) {
  const Bytes file = migrated_journal(journal, header_of(at)).value().value_or(Bytes());
  return origin::decode_journal(file.view(), header_of(at)).value();
}

origin::JournalContent converted(std::size_t at) {
  return converted(folder_of(at).at("journal"), at);
}

origin::CommittedLog log_of(const origin::JournalContent& journal) {
  origin::CommittedLog log(0);
  EXPECT_TRUE(log.load(journal));
  return log;
}

std::string without_last_frame(const std::string& journal) {
  return journal.substr(0, journal.rfind("TWJ\n"));
}

void expect_playlists_as_served(const std::string& folder) {
  const timeline::State state =
      log_of(converted(released_files().at(folder + "origin-2.journal"), 2)).state();
  Folder playlists;
  for (const auto& [name, channel] : state.channels()) {
    for (const auto& event : channel->events) {
      const std::string stem = fmt::format("{}playlists/{}-{}", folder, name, event->id);
      playlists[stem + "-master.m3u8"] =
          manifest::write_master_playlist(*manifest::offered_master(*event, true), {.pathways = {{}}});
      for (timeline::TrackId track = 0; std::size_t{track} < event->tracks.size(); ++track) {
        playlists[fmt::format("{}-{}-rewind.m3u8", stem, track)] =
            manifest::write_media_playlist(*event, {.track = track, .site = state.site(""), .rewind = true});
        playlists[fmt::format("{}-{}-pier.m3u8", stem, track)] =
            manifest::write_media_playlist(*event, {.track = track, .site = state.site("pier")});
      }
    }
  }
  const Folder served = files_under(folder + "playlists/");
  EXPECT_EQ(playlists.size(), served.size());
  for (const auto& [name, text] : served) EXPECT_EQ(playlists[name], text) << name;
}

TEST(JournalOf020, GivesThePlaylistsThatItServed) {
  expect_playlists_as_served("");
}

// The same evening under `format = 2`, which kept discontinuities, date ranges and lowering by number.
TEST(JournalOf020, GivesThePlaylistsThatItServedInFormat2) {
  expect_playlists_as_served("format-2/");
}

// The figures are as 0.2.0 reads them.
TEST(JournalOf020, KeepsItsChainTermsAndBallots) {
  constexpr origin::Ballot kBallot{1, 5383952696905791169};
  for (const auto& [at, committed, chain, accepted, generation] :
       {std::tuple{0U, 321U, "87e1efe64dcc6e18", 322U, 333U},
        {1, 209, "5c1005a11f885e23", 210, 220},
        {2, 322, "42d4b10a7f866d16", 322, 335}}) {
    const origin::JournalContent journal = converted(at);
    const origin::CommittedLog log = log_of(journal);
    EXPECT_TRUE(journal.whole);
    EXPECT_EQ(log.position(), committed);
    EXPECT_THAT(log.state().chain().hex(), testing::StartsWith(chain));
    EXPECT_EQ(log.term_history().at(committed), kBallot.owner);
    EXPECT_EQ(journal.hard_state.vote, (origin::Vote{kBallot, kBallot, accepted}));
    EXPECT_EQ(journal.hard_state.proposal.empty(), accepted == committed);
    EXPECT_EQ(journal.hard_state.generations.at(at), generation);
  }
}

// A journal that is cut after a frame is what the origin would have left, had it stopped then.
TEST(JournalOf020, AnAcceptedEntryGivesJustWhatItsCommitterConverts) {
  std::map<timeline::Position, Digest> ledgers;
  int compared = 0;
  const auto note = [&](const origin::CommittedLog& log) {
    const Digest ledger = Digest::of(log.ledger().snapshot());
    const auto [known, is_new] = ledgers.emplace(log.position(), ledger);
    EXPECT_EQ(known->second, ledger) << "at " << log.position();
    compared += is_new ? 0 : 1;
  };
  for (std::size_t at = 0; at < kOrigins; ++at) {
    for (std::string file = folder_of(at).at("journal");; file = without_last_frame(file)) {
      const origin::JournalContent journal = converted(file, at);
      if (journal.snapshot.empty()) break;
      origin::CommittedLog log = log_of(journal);
      note(log);
      if (journal.hard_state.proposal.empty()) continue;
      EXPECT_LT(journal.hard_state.proposal.size(), journal.snapshot.size() / 10);
      ASSERT_TRUE(log.append(journal.hard_state.proposal));
      EXPECT_EQ(origin::chain_after(journal.hard_state.proposal.view()).value(), log.state().chain());
      EXPECT_FALSE(log.append(journal.hard_state.proposal));
      note(log);
    }
  }
  EXPECT_GT(compared, 200);
}

TEST(JournalOf020, VotesCountAfterATornWriteButNotAfterDamageNorOnAnotherOrigin) {
  const std::string file = folder_of(0).at("journal");
  EXPECT_TRUE(converted(file.substr(0, file.size() - 1), 0).whole);
  EXPECT_FALSE(converted(file, 1).whole);

  std::string damaged = file;
  damaged[without_last_frame(file).size() - 1] ^= 1;
  const std::string repeated = file + file.substr(without_last_frame(file).size());
  for (const std::string& bad : {damaged, repeated}) {
    EXPECT_FALSE(converted(bad, 0).whole);
    EXPECT_GE(log_of(converted(bad, 0)).position(), 319U);
  }
  damaged[1000] ^= 1;  // In the checkpoint.
  EXPECT_FALSE(converted(damaged, 0).whole);
}

class ClusterOf020 : public testing::Test, public UpgradedTrio {
 protected:
  static constexpr Duration kWrittenAt = 34s;

  void open(const std::array<Folder, kOrigins>& folders = {folder_of(0), folder_of(1), folder_of(2)}) {
    world.run_for(kWrittenAt);
    for (std::size_t at = 0; at < kOrigins; ++at) upgrade(at, folders.at(at));
    ASSERT_TRUE(form()) << summary();
  }

  // Gives the playlists' replies.
  std::vector<int> send(const evening::Uploads& uploads) {
    std::vector<int> replies;
    for (const auto& [path, body] : uploads) {
      const int status =
          call(2, kIngestPort, "ingest", {http::Method::kPut, "/ingest/" + path, "", Bytes(body)}).status;
      if (path.ends_with(".m3u8")) replies.push_back(status);
    }
    return replies;
  }

  // Its URL had no number, so the upgrade needs a restart with one.
  static evening::Uploads studio_restarted(int round) {
    return evening::plain("studio@main.1", round, kStopRound + 1);
  }

  const timeline::Event& event(std::string_view channel) {
    return origin(1).state().channel(channel)->newest();
  }

  std::vector<timeline::Number> breaks_in(std::string_view channel) {
    std::vector<timeline::Number> numbers;
    for (timeline::Number number = 0; number < event(channel).frontier(); ++number) {
      if (event(channel).breaks_before(0, number)) numbers.push_back(number);
    }
    return numbers;
  }

  void expect_stored(const std::optional<timeline::Object>& object, const std::string& bytes) {
    EXPECT_EQ(object.value_or(timeline::Object{}).digest, Digest::of(bytes)) << bytes;
    for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_TRUE(host(at).disk().has_synced(bytes)) << bytes;
  }

  void expect_listed(std::string_view channel, timeline::Number number, const std::string& bytes) {
    ASSERT_TRUE(event(channel).tracks.at(0)->has(number)) << bytes;
    expect_stored(event(channel).tracks[0]->at(number).object, bytes);
  }

  void expect_in_match(std::string_view source, int round) {
    for (const auto& [id, name] : {std::pair{0, "high"}, {1, "low"}, {2, "audio"}}) {
      ASSERT_TRUE(event("match").tracks.at(id)->has(round)) << name << ' ' << round;
      const timeline::Slot& slot = event("match").tracks[id]->at(round);
      expect_stored(slot.object, bytes_of(source, name, round));
      expect_stored(slot.decoding->init, bytes_of(source, name, -1));
      expect_stored(slot.decoding->keys.at(0).stored, evening::key_of(source, round));
    }
  }

  void expect_one_history_with_the_acknowledged_segment() {
    world.run_for(3s);  // Until its old source counts as silent.
    EXPECT_THAT(send(studio_restarted(kStopRound + 1)), ElementsAre(200));
    world.run_for(1s);
    expect_listed("studio", kStopRound, bytes_of("studio", "video", kStopRound));
    expect_listed("studio", kStopRound + 1, bytes_of("studio@main.1", "video", kStopRound + 1));
    const auto are_equal = [&] {
      const std::string snapshot = origin(0).state().snapshot();
      return snapshot == origin(1).state().snapshot() && snapshot == origin(2).state().snapshot();
    };
    EXPECT_TRUE(world.run_until(are_equal, 1s)) << summary();
    EXPECT_THAT(summary(), Not(HasSubstr("another history")));
    for (std::size_t at = 0; at < kOrigins; ++at) {
      EXPECT_EQ(metric(at, "tidewave_origin_journal_damage_total"), 0);
      host(at).kill();
    }
    EXPECT_TRUE(form()) << summary();
  }
};

TEST_F(ClusterOf020, ConvergesFromThreePositions) {
  open();
  expect_one_history_with_the_acknowledged_segment();
}

TEST_F(ClusterOf020, CommitsAnEntryThatNoFolderHasAsCommitted) {
  Folder leaders = folder_of(2);
  leaders["journal"] = without_last_frame(leaders["journal"]);
  ASSERT_EQ(log_of(converted(leaders["journal"], 2)).position(), 321U);
  open({folder_of(0), folder_of(1), leaders});
  expect_one_history_with_the_acknowledged_segment();
}

TEST_F(ClusterOf020, KeepsAnAcceptedEntryWhenTheLeadersDiskIsLost) {
  open({folder_of(0), folder_of(1), Folder{}});
  expect_one_history_with_the_acknowledged_segment();
  // The old disk turns up again, and is merely old.
  host(2).kill();
  upgrade(2, folder_of(2));
  start(2);
  EXPECT_TRUE(world.run_until([&] { return origin(2).ready().has_value(); }, 5s)) << summary();
}

TEST_F(ClusterOf020, ItsBroadcastsGoOnAndItsBackupTakesOver) {
  open();
  // The folders have high's segment of this round, and the audio playlist that lists its own.
  send({evening::match_track("main", "audio", kStopRound, 0).front()});
  EXPECT_THAT(send({evening::match_track("main", "high", kStopRound, 0).back()}), ElementsAre(200));
  EXPECT_THAT(send(evening::match_track("main", "low", kStopRound, 0)), ElementsAre(200));
  constexpr int kMainDies = 19;
  constexpr int kRounds = 25;
  for (int round = kStopRound; round < kRounds; ++round, world.run_for(2s)) {
    SCOPED_TRACE(round);
    if (round > kStopRound) {
      EXPECT_THAT(send(evening::studio(round)), Each(400));
      EXPECT_THAT(send(studio_restarted(round)), Each(200));
      EXPECT_THAT(send(round < kMainDies ? evening::match("main", round) : evening::Uploads()), Each(200));
    }
    const std::vector<int> replies = send(evening::match("backup", round));
    // In between, its playlists list segments of both kinds.
    if (round < kMainDies || round > kMainDies + 2) {
      EXPECT_THAT(replies, Each(round < kMainDies ? 202 : 200));
    }
    EXPECT_THAT(send(evening::plain("news@desk.1", round, kStopRound)), Each(200));
  }
  for (int round = 7; round < kRounds; ++round) expect_in_match(round < kMainDies ? "main" : "backup", round);
  for (int round = 12; round < kRounds; ++round)
    expect_listed("news", round - 12,
                  bytes_of(round < kStopRound ? "news@desk" : "news@desk.1", "video", round));
  expect_listed("studio", kRounds - 1, bytes_of("studio@main.1", "video", kRounds - 1));
  EXPECT_EQ(event("studio").discontinuities_before(0, kRounds - 1), 2U);
  EXPECT_THAT(breaks_in("news"), ElementsAre(kStopRound - 12));
  EXPECT_THAT(breaks_in("match"), ElementsAre(kMainDies));
  EXPECT_EQ(event("match").id, 11U);
  EXPECT_EQ(event("match").master->variants.size(), 2U);
  const std::string audio = manifest::write_media_playlist(event("match"), {.track = 2, .rewind = true});
  EXPECT_EQ(audio.find("ID=\"half\""), audio.rfind("ID=\"half\""));
  EXPECT_THAT(audio, HasSubstr("20:00:32.000Z\n#EXT-X-CUE-IN\n"));
}

TEST_F(ClusterOf020, ItsOrdersAndEndsStillHold) {
  open();
  for (int round = kStopRound; round < 20; ++round, world.run_for(2s)) {
    EXPECT_THAT(send(evening::plain("gone@main.1", round)), ElementsAre(403));
    EXPECT_THAT(send(evening::plain("final@main.7", round, 9)), ElementsAre(409));
    EXPECT_THAT(send(evening::plain("quiz@b.1", round, 9)), ElementsAre(200));
    EXPECT_THAT(send(evening::plain("quiz@a.1", round, 9)), ElementsAre(202));
    send(evening::plain("weather", 10, 8, /*ends=*/true));  // A retry.
  }
  expect_listed("quiz", 10, bytes_of("quiz@b.1", "video", 19));
  EXPECT_THAT(breaks_in("quiz"), ElementsAre(4));
  EXPECT_EQ(event("final").id, 130U);
  EXPECT_EQ(event("weather").id, 116U);
  EXPECT_TRUE(event("final").ended && event("weather").ended);
  EXPECT_EQ(origin(1).state().ceilings().at("pier").by_operator, 3'000'000U);

  EXPECT_THAT(send(evening::plain("final@main.8", 20, 20)), ElementsAre(200));
  EXPECT_THAT(send(evening::plain("weather@main.1", 20, 20)), ElementsAre(200));
  world.run_for(1s);
  expect_listed("final", 0, bytes_of("final@main.8", "video", 20));
  expect_listed("weather", 0, bytes_of("weather@main.1", "video", 20));
}

TEST_F(ClusterOf020, APowerCutAtAnyMomentLeavesTheOldJournalOrTheNew) {
  const Folder before{{"journal", folder_of(0).at("journal")}};
  const std::string& original = before.at("journal");
  upgrade(0, before);
  const std::string wanted = host(0).disk().synced_image().at("journal");
  ASSERT_NE(wanted, original);
  std::set<bool> outcomes;
  for (int events = 0; events < 24; ++events) {
    host(0).disk().restore(before);
    const auto result = begin_migration(0);
    world.run_until([left = events]() mutable { return left-- == 0; }, 1s);
    host(0).kill();
    host(0).disk().lose_power();
    const std::string left = host(0).disk().image().at("journal");
    EXPECT_TRUE(left == wanted || (left == original && !result->has_value())) << events;
    outcomes.insert(result->has_value());

    ASSERT_TRUE(migrate(0));
    EXPECT_TRUE(host(0).disk().image().at("journal") == wanted) << events;
    EXPECT_TRUE(host(0).disk().synced_image().at(kOriginalPath) == original) << events;
  }
  EXPECT_THAT(outcomes, ElementsAre(false, true));
}

TEST_F(ClusterOf020, AFullDiskOrAnotherClustersFolderIsRefusedWithItsJournalUntouched) {
  host(0).disk().restore(folder_of(0));
  host(0).disk().full = true;
  EXPECT_THAT(migrate(0).error().message, HasSubstr("cannot be stored"));
  EXPECT_TRUE(host(0).disk().image().at("journal") == folder_of(0).at("journal"));

  fleet.cluster_id = "quay";
  host(1).disk().restore(folder_of(1));
  EXPECT_THAT(migrate(1).error().message, HasSubstr("belongs to cluster \"harbor\""));
  EXPECT_TRUE(host(1).disk().image() == folder_of(1));
}

TEST(ConvertedTimeline, IsRefusedIfASegmentWouldPlayDifferently) {
  std::string_view frames = released_files().at("origin-2.journal");
  ASSERT_TRUE(origin::take_frame(frames));
  const v2::State old = v2::read_journal(frames).value().committed.value().state;
  const timeline::State state = log_of(converted(2)).state();
  ASSERT_TRUE(compare(old, state));

  const auto own_copy = []<class Value>(std::shared_ptr<const Value>& shared) {
    auto copy = std::make_shared<Value>(*shared);
    shared = copy;
    return copy;
  };
  const auto error_after = [&](const std::function<void(v2::Slot&)>& change) {
    v2::State other = old;
    const auto event = own_copy(own_copy(other.channels.at("studio"))->events.back());
    change(own_copy(own_copy(event->tracks.front())->blocks.back())->back());
    const Result<> same = compare(other, state);
    return same ? "" : same.error().message;
  };
  const auto error_after_decoding = [&](const std::function<void(v2::Decoding&)>& change) {
    return error_after([&](v2::Slot& slot) {
      if (!slot.decoding) slot.decoding = std::make_shared<v2::Decoding>();
      change(*own_copy(slot.decoding));
    });
  };
  EXPECT_THAT(error_after([](v2::Slot& slot) { slot.duration += 1ms; }), HasSubstr("duration"));
  EXPECT_THAT(error_after([](v2::Slot& slot) { slot.breaks = !slot.breaks; }), HasSubstr("discontinuity"));
  EXPECT_THAT(error_after([](v2::Slot& slot) { slot.date = WallTime(); }), HasSubstr("date"));
  EXPECT_THAT(error_after_decoding([](v2::Decoding& needs) { needs.init.emplace(); }),
              HasSubstr("init segment"));
  EXPECT_THAT(error_after_decoding([](v2::Decoding& needs) { needs.keys.emplace_back(); }),
              HasSubstr("keys"));
}

// 0.2.0 and then 0.3.0 each took a short event. The journal still has the patch that the conversion made.
TEST(AJournalThatAnEarlierReleaseConverted, Replays) {
  const std::string file = read_data_folder("converted-by-0.3.0").at("journal");
  std::string_view rest = file;
  const auto header = codec::decode<origin::JournalHeader>(origin::take_frame(rest).value_or("")).value();
  const Bytes converted = migrated_journal(file, header).value().value();
  const origin::JournalContent content = origin::decode_journal(converted.view(), header).value();
  ASSERT_TRUE(codec::decode<origin::LogEntry>(content.committed.at(0).view()).value().patch);

  origin::CommittedLog log(0);
  EXPECT_TRUE(log.load(content) == origin::CommittedLog::Loaded::kAll);
  for (const char* name : {"a", "b"}) {
    ASSERT_NE(log.state().channel(name), nullptr) << name;
    EXPECT_EQ(log.state().channel(name)->newest().tracks.at(0)->next, 4U) << name;
  }
}

}  // namespace
}  // namespace tidewave::migration
