// Whatever one channel sends, its notes, each record and each decision stay small, and the others publish.
#include <gmock/gmock.h>
#include <malloc.h>

#include "ingest/limits.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr std::size_t kMiB = 1 << 20;

class Bounds : public testing::Test, public Rig {
 protected:
  Bounds() { publisher.decides_twice = false; }

  static std::string head(int first = 0) {
    return fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n", first);
  }
  static std::string markers(int count) {
    std::string lines;
    while (count-- > 0) lines += fmt::format("#EXT-X-CUE-OUT:{}\n", std::string(4000, 'x'));
    return lines;
  }
  static std::string gaps(int first, int count, int markers_each = 0) {
    std::string text = head(first);
    while (count-- > 0) text += markers(markers_each) + "#EXT-X-GAP\n#EXTINF:2,\nnone.ts\n";
    return text;
  }

  http::Response upload(std::string_view path, std::string body) {
    return await(start_put(path, std::move(body), 0, v.label));
  }
  // 60 segments that have not come: 1.4 MB.
  http::Response list_waiting(const std::string& name) {
    std::string text = head();
    for (int at = 0; at < 60; ++at) text += fmt::format("{}#EXTINF:2,\n{}-{}.ts\n", markers(6), name, at);
    return upload(name + ".m3u8", text);
  }
  bool order(const std::string& name) { return command({name, {{"channel", channel}}}).has_value(); }
  const Notes& notes() const { return publisher.ledger().notes(); }

  // Whether another channel has its segment published within a second.
  bool another_publishes() {
    const std::string own = std::exchange(channel, "another");
    const Duration began = world.elapsed();
    const bool published = v.push(others_next++) == 200 && world.elapsed() < began + 1s;
    channel = own;
    return published;
  }

  // Commits notes that no upload could make.
  void plant(const std::function<void(NoteEdits&)>& edit) {
    NoteEdits edits = notes().all();
    edit(edits);
    Record record = empty_record(publisher.ledger(), publisher.clock(), {});
    record.notes = encode_notes(edits);
    publisher.apply(record);
    publisher.largest_record = 0;
  }

  Encoder v{.rig = this, .label = "@main.1"};
  int others_next = 0;
};

TEST_F(Bounds, PlaylistsThatWouldMakeTheNotesTooHeavyAreRefusedWithTheCause) {
  http::Response last;
  for (int track = 0; track < 16; ++track) last = list_waiting(fmt::format("t{}", track));
  EXPECT_EQ(last.status, 403);
  EXPECT_THAT(last.body.view(), HasSubstr("4 MiB of masters, and of tags and names that wait"));
  EXPECT_EQ(upload("t0-0.ts", "x").status, 200);
  EXPECT_TRUE(another_publishes());
  EXPECT_LT(publisher.largest_record, 5 * kMiB);
  EXPECT_TRUE(order("take-down"));
  EXPECT_LT(publisher.ledger().snapshot().size(), kMiB);
}

TEST_F(Bounds, SegmentsThatNeverCameMakeRoomAfterAMinute) {
  ASSERT_TRUE(broadcast({v}, 0, 2));
  for (const char* path : {"a", "b", "c"}) list_waiting(path);
  ASSERT_EQ(list_waiting("d").status, 403);
  wait(61s);
  EXPECT_EQ(list_waiting("d").status, 202);
}

TEST_F(Bounds, OneSourceBeginsNoMoreRunsThanAChannelMayHave) {
  for (const std::string label : {"@main.1", "@main"}) {
    channel = label == "@main" ? "fixed" : "numbered";
    std::shared_ptr<Reply> last;
    for (int nth = 0; nth < 100; ++nth) {
      Encoder next = v.as(label).restarted(std::to_string(nth));
      next.began = (nth - 100) * 3s;
      last = next.start_push(0);
      wait(25ms);
    }
    EXPECT_THAT(await(last).body.view(), HasSubstr("at most 64 runs"));
    EXPECT_EQ(std::ranges::distance(of_channel(notes().tables().runs, channel)), kMostRuns);
    EXPECT_TRUE(another_publishes());
    wait(kMostLag);
    EXPECT_EQ(v.as(label).restarted("v").push(0), 200);
  }
}

TEST_F(Bounds, MastersOfManySourcesCountToo) {
  std::string master = "#EXTM3U\n";
  for (int at = 0; at < 15; ++at)
    master +=
        fmt::format("#EXT-X-STREAM-INF:BANDWIDTH=1,X-NOTE=\"{}\"\nv{}.m3u8\n", std::string(4000, 'x'), at);
  int status = 0;
  for (int source = 0; source < 100; ++source)
    status = put("master.m3u8", master, 0, fmt::format("@s{}", source));
  EXPECT_EQ(status, 403);
}

TEST_F(Bounds, APlaylistThatIsTooHeavyNeverLeavesItsOrigin) {
  std::string text = head();
  for (int at = 0; at < 60; ++at) text += fmt::format("{}#EXTINF:2,\n{}.ts\n", markers(30), at);
  const http::Response response = upload("v.m3u8", text);
  EXPECT_EQ(response.status, 403);
  EXPECT_THAT(response.body.view(), HasSubstr("4 MiB of tags"));
  EXPECT_THAT(publisher.facts, testing::IsEmpty());
}

TEST_F(Bounds, AChannelHasFewFactsInTheLineToTheProposer) {
  std::vector<std::shared_ptr<Reply>> replies;
  replies.reserve(2000);
  for (int at = 0; at < 2000; ++at) replies.push_back(start_put(fmt::format("{}.ts", at), "x", 0, v.label));
  send(http::Method::kPut, "/ingest/another@main.1/0.ts", "x");
  for (const auto& reply : replies) ASSERT_EQ(await(reply).status, 200);
  EXPECT_LT(std::ranges::find(publisher.facts, "another", &IngestRequest::channel) - publisher.facts.begin(),
            200);
}

TEST_F(Bounds, AChannelThatHasHadItsShareOfARecordWaitsAndOthersDoNot) {
  for (const char* path : {"a", "b"}) list_waiting(path);
  upload("other.ts", "x");
  std::vector<IngestRequest> batch(100, publisher.facts.back());
  batch.back().channel = "another";
  batch.push_back({channel, Order::kTakeDown, {.serial = 1}});
  const std::vector<IngestResult> verdicts = publisher.commit(batch);
  EXPECT_EQ(verdicts[0].kind, IngestResult::Kind::kDone);
  EXPECT_GT(std::ranges::count(verdicts, IngestResult::Kind::kUndecided, &IngestResult::kind), 90);
  EXPECT_EQ(verdicts[99].kind, IngestResult::Kind::kDone);
  EXPECT_EQ(verdicts[100].kind, IngestResult::Kind::kDone);
}

TEST_F(Bounds, HeavyChannelsTakeTurnsAtTheirDeadlines) {
  for (int nth = 0; nth < 12; ++nth) {
    channel = fmt::format("heavy{}", nth);
    for (const char* path : {"a", "b"}) list_waiting(path);
    v.push(0);
  }
  plant([&](NoteEdits& edits) {
    for (auto& [key, note] : edits.channels) note->due = publisher.clock() + 1ms;
    // Each feed then changes, as it gives up an entry.
    for (auto& [key, feed] : edits.feeds) {
      if (feed->waiting.contains(0)) feed->waiting[0].listed = kLongAgo;
    }
  });
  wait(1s);
  EXPECT_LT(publisher.largest_record, 12 * kMiB);
  for (const auto& [key, feed] : notes().tables().feeds) EXPECT_FALSE(feed.waiting.contains(0)) << key;
}

TEST_F(Bounds, ABacklogIsPublishedWholeOverSeveralRecords) {
  v.window = 4000;
  for (int number = 0; number < 4000; ++number) v.upload(number);
  EXPECT_EQ(v.list(3999), 200);
  EXPECT_EQ(event().frontier(), 4000);
  EXPECT_LT(publisher.most_changes, 1000);
}

TEST_F(Bounds, ASegmentOfADayIsNotFilledWithGaps) {
  for (const char* name : {"x.ts", "y.ts"}) upload(name, name);
  upload("v.m3u8", head() + "#EXTINF:6,\nx.ts\n");
  for (int track = 1; track < 8; ++track)
    upload(fmt::format("t{}.m3u8", track), head() + "#EXTINF:2,\nx.ts\n");
  upload("v.m3u8", head() + "#EXTINF:6,\nx.ts\n#EXTINF:86400,\ny.ts\n");
  wait(1min);
  EXPECT_THAT(listed(0), EndsWith("y.ts"));
  EXPECT_LT(event().frontier(), 10);
}

TEST_F(Bounds, AChannelMayAddOnlySoMuchToTheTimelineInTenMinutes) {
  ASSERT_EQ(v.push(0), 200);
  http::Response last;
  int next = 1;
  for (; next < 400 && last.status == 200; next += 12) last = upload("v.m3u8", gaps(next, 12, 64));
  wait(1s);
  last = upload("v.m3u8", gaps(next, 1));
  EXPECT_EQ(last.status, 403);
  EXPECT_THAT(last.body.view(), HasSubstr("64 MiB of tags, entries and names in 10 minutes"));
  EXPECT_LT(event().frontier(), 300);
  EXPECT_TRUE(another_publishes());
  wait(kFileMemory);
  EXPECT_EQ(v.as("@main.2").push(0), 200);
}

TEST_F(Bounds, NotesThatAnEarlierReleaseLeftTooHeavyAreShed) {
  ASSERT_TRUE(broadcast({v}, 0, 2));
  list_waiting("a");
  plant([&](NoteEdits& edits) {
    for (auto& [sequence, pending] : edits.sequencer_feeds.at("match/" + feed_key(1, "a.m3u8"))->pending)
      pending.entry.markers.resize(64, pending.entry.markers.front());
  });
  EXPECT_TRUE(broadcast({v}, 2, 4));
  EXPECT_EQ(listed(0), "v0 v1 v2 v3");
  EXPECT_LT(publisher.largest_record, kMiB);
}

TEST_F(Bounds, AChannelThatCannotShedEnoughBeginsAnotherEvent) {
  ASSERT_TRUE(broadcast({v}, 0, 2));
  const timeline::EventId first = event().id;
  plant([&](NoteEdits& edits) { edits.programs.at("match/")->air_source.assign(8 * kMiB, 'x'); });
  EXPECT_TRUE(broadcast({v.as("@main.2")}, 0, 2));
  EXPECT_NE(event().id, first);
  EXPECT_LT(publisher.largest_record, kMiB);
}

TEST_F(Bounds, AChannelWhoseDecisionsThrowStopsNoOtherAndCanBeTakenDown) {
  ASSERT_TRUE(broadcast({v}, 0, 2));
  publisher.may_fail = true;
  plant([&](NoteEdits& edits) {
    edits.programs.at("match/")->tracks.at("v.m3u8").id = 99;
    edits.channels.at("match")->due = publisher.clock() + 1ms;
  });
  const http::Response response = await(v.start_push(2));
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body.view(), HasSubstr("take it down"));
  EXPECT_TRUE(another_publishes());
  EXPECT_TRUE(order("take-down"));
  EXPECT_FALSE(has_event());
  EXPECT_TRUE(order("allow"));
  EXPECT_TRUE(broadcast({v.as("@main.2")}, 0, 2));
}

TEST_F(Bounds, UploadsOfOneNameEachWaitForOneOther) {
  std::vector<std::shared_ptr<Reply>> replies;
  replies.reserve(3000);
  const std::size_t before = mallinfo2().uordblks;
  for (int at = 0; at < 3000; ++at) replies.push_back(start_put("same.ts", "x", 0, v.label));
  EXPECT_LT(mallinfo2().uordblks, before + 16 * kMiB);
  EXPECT_EQ(await(replies.front()).status, 200);
}

TEST_F(Bounds, TheLimitOfRunsIsFreedByTime) {
  ASSERT_EQ(v.push(0), 200);
  int status = 0;
  for (int run = 2; run < 70; ++run) status = v.as(fmt::format("@main.{}", run)).list(0);
  ASSERT_EQ(status, 403);
  wait(30s);
  EXPECT_EQ(v.as("@main.100").push(0), 200);
}

TEST_F(Bounds, APackagerThatRenamesItsPlaylistsAtEachRestartStaysOnAir) {
  for (int run = 1; run <= 24; ++run) {
    std::vector<Encoder> ladder;
    ladder.reserve(6);
    for (int track = 0; track < 6; ++track)
      ladder.push_back(
          {.rig = this, .name = fmt::format("r{}t{}-", run, track), .label = fmt::format("@main.{}", run)});
    broadcast(ladder, 0, 5);
    ASSERT_TRUE(broadcast(ladder, 5, 10)) << "run " << run;
  }
}

TEST_F(Bounds, NoEventThatIsBeingWatchedEndsToMakeRoom) {
  http::Response last;
  for (int run = 1; run <= 64; ++run) {
    const Encoder video = v.as(fmt::format("@main.{}", run));
    const Encoder other{.rig = this, .name = fmt::format("r{}-", run), .label = video.label};
    broadcast({video, other}, 0, 2);
    last = await(start_put(other.path(), other.playlist(1), 0, other.label));
  }
  EXPECT_EQ(last.status, 403);
  EXPECT_THAT(last.body.view(), HasSubstr("tidewave end"));
  EXPECT_EQ(std::ranges::count(publisher.notices, Notice::Kind::kEnded), 0);
}

TEST_F(Bounds, ChannelsThatAreTakenDownDoNotCount) {
  for (std::size_t nth = 0; nth < kMostChannels; ++nth) {
    channel = fmt::format("match{}", nth);
    ASSERT_TRUE(order("take-down"));
  }
  EXPECT_TRUE(another_publishes());
  EXPECT_EQ(v.upload(0), 403);
}

}  // namespace
}  // namespace tidewave::ingest
