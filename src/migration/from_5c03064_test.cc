// Release 5c03064 wrote tests/data/origin-5c03064 in mid-event, in playlist format 3. It holds a checkpoint
// and then updates, from rounds 0 to 5 of the uploads below, and half of round 6.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "migration/upgrade_fixture.h"

namespace tidewave::migration {
namespace {

using testing::Each;
using testing::ElementsAre;

// "match" has a named main and backup, in encrypted fMP4 with audio of its own. "studio" has one unnamed
// packager of TS, which restarted in round 3. "gone" was taken down.
class FolderOf5c03064 : public testing::Test, public UpgradedTrio {
 protected:
  static constexpr int kRestart = 3;
  static constexpr Duration kWrittenAt = 15s;

  int put(const std::string& path, std::string body) {
    return call(1, kIngestPort, "ingest", {http::Method::kPut, "/ingest/" + path, "", Bytes(std::move(body))})
        .status;
  }

  static std::string bytes_of(std::string_view source, std::string_view track, int number) {
    return fmt::format("{} {} {}", source, track, number);
  }
  // A key lasts four segments.
  static std::string key_of(std::string_view source, int number) {
    return fmt::format("{:.<15}{}", source, number / 4);
  }
  int put_segment(std::string_view source, std::string_view track, int number) {
    if (number % 4 == 0) put(fmt::format("match@{}.1/{}.key", source, number / 4), key_of(source, number));
    return put(fmt::format("match@{}.1/{}{}.m4s", source, track, number), bytes_of(source, track, number));
  }
  int put_playlist(std::string_view source, std::string_view track, int newest) {
    const int first = std::max(newest - 2, 0);
    const auto key = [&](int number) {
      if (number != first && number % 4 != 0) return std::string();
      return fmt::format("#EXT-X-KEY:METHOD=AES-128,URI=\"{}.key\"\n", number / 4);
    };
    const PackagerPlaylist playlist{
        .first = first,
        .next = newest + 1,
        .head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", track),
        .file = [&](int number) { return fmt::format("{}{}.m4s", track, number); },
        .tags = key};
    return put(fmt::format("match@{}.1/{}.m3u8", source, track), playlist.text());
  }
  // Gives the playlists' replies.
  std::vector<int> send_match(std::string_view source, int round) {
    std::vector<int> replies;
    for (const char* track : {"video", "audio"}) {
      put_segment(source, track, round);
      replies.push_back(put_playlist(source, track, round));
    }
    return replies;
  }
  // Its URL had no number, so the upgrade needs a restart with one.
  int send_studio(int round) {
    const int number = round - 6;
    put(fmt::format("studio@main.1/{}.ts", number), bytes_of("studio", "video", round));
    return put("studio@main.1/video.m3u8",
               PackagerPlaylist{.first = std::max(number - 2, 0), .next = number + 1}.text());
  }

  void open() {
    upgrade(0, read_data_folder("origin-5c03064"));
    world.run_for(kWrittenAt);
    ASSERT_TRUE(form());
    EXPECT_EQ(metric(0, "tidewave_origin_journal_damage_total"), 0);
  }

  const timeline::Event& event(std::string_view channel) {
    return origin(2).state().channel(channel)->newest();
  }
  std::vector<timeline::Number> breaks_in(std::string_view channel) {
    std::vector<timeline::Number> numbers;
    for (timeline::Number number = 0; number < event(channel).frontier(); ++number) {
      if (event(channel).breaks_before(0, number)) numbers.push_back(number);
    }
    return numbers;
  }
  void expect_listed(const timeline::Object& object, const std::string& bytes) {
    EXPECT_EQ(object.digest, Digest::of(bytes)) << bytes;
    for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_TRUE(host(at).disk().has_synced(bytes)) << bytes;
  }
  // `number` is the viewers', and `round` the source's.
  void expect_in_match(timeline::Number number, std::string_view source, int round) {
    for (const auto& [id, name] : {std::pair{0, "video"}, {1, "audio"}}) {
      const timeline::Track& track = *event("match").tracks.at(id);
      ASSERT_LT(number, track.next);
      const timeline::Slot& slot = track.at(number);
      expect_listed(slot.object, bytes_of(source, name, round));
      expect_listed(slot.decoding->init.value_or(timeline::Object{}), bytes_of(source, name, -1));
      expect_listed(slot.decoding->keys.at(0).stored.value_or(timeline::Object{}), key_of(source, round));
    }
  }
  // Long enough for repair, and for an origin to delete the files that it does not know to be in use.
  void settle() { world.run_for(3min); }
};

TEST_F(FolderOf5c03064, OpensWhole) {
  open();
  settle();
  for (int round = 0; round < 6; ++round) {
    expect_in_match(round, "main", round);
    expect_listed(event("studio").tracks.at(0)->at(round).object, bytes_of("studio", "video", round));
  }
  EXPECT_EQ(event("match").master->variants.at(0).bandwidth, 800'000U);
  EXPECT_EQ(event("match").master->alternatives.size(), 1U);
  EXPECT_THAT(breaks_in("studio"), ElementsAre(kRestart));
  EXPECT_EQ(origin(2).state().ceilings().at("pier").by_operator, 3'000'000U);
  EXPECT_EQ(put("gone@main.1/0.ts", "refused"), 403);
}

TEST_F(FolderOf5c03064, ItsBroadcastsGoOnAndItsBackupTakesOver) {
  open();
  // The folder has the video segment of round 6, and the audio playlist that lists its own.
  EXPECT_EQ(put_segment("main", "audio", 6) / 100, 2);
  EXPECT_EQ(put_playlist("main", "video", 6), 200);
  for (int round = 6; round < 14; ++round, world.run_for(2s)) {
    if (round > 6 && round < 10) {
      EXPECT_THAT(send_match("main", round), Each(200)) << round;
    }
    const std::vector<int> replies = send_match("backup", round);
    if (round < 10 || round > 11) {
      EXPECT_THAT(replies, Each(round < 10 ? 202 : 200)) << round;
    }
    // It stands by until its old source counts as silent.
    EXPECT_EQ(send_studio(round), round == 6 ? 202 : 200) << round;
  }
  settle();
  for (int round = 0; round < 14; ++round) {
    expect_in_match(round, round < 10 ? "main" : "backup", round);
    expect_listed(event("studio").tracks.at(0)->at(round).object, bytes_of("studio", "video", round));
  }
  EXPECT_THAT(breaks_in("match"), ElementsAre(10));
  EXPECT_THAT(breaks_in("studio"), ElementsAre(kRestart, 6));
}

}  // namespace
}  // namespace tidewave::migration
