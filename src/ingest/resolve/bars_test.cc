// An operator's end holds against a process that goes on, and not against its next start.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

struct Connection : Rig::Reply {
  explicit Connection(const sim::World& in) : world(in), opened(in.elapsed()) {}
  http::SocketCounters socket_counters() const override { return {.output_age = world.elapsed() - opened}; }

  const sim::World& world;
  const Duration opened;
};

// A packager whose segments take `lengths` in turn.
struct Process {
  Duration length(int number) const { return lengths[(number - first) % lengths.size()]; }
  std::string file(int number) const {
    return fmt::format("v{}_{}.ts", clock_reading(began), ring == 0 ? number : number % ring);
  }

  Process restarted(std::string other) const {
    Process next = *this;
    next.content = std::move(other);
    next.began = rig->world.elapsed();
    if (label.empty()) next.label = "@main.2";
    return next;
  }

  std::string playlist(int last) const {
    const int from = std::max(first, last + 1 - window);
    std::string text = fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:3\n#EXT-X-MEDIA-SEQUENCE:{}\n", from);
    Duration date = began;
    for (int number = first; number <= last; date += length(number++)) {
      if (number < from) continue;
      if (label == "@main" || label == "@backup") text += date_tag(date);
      text += fmt::format("{}#EXTINF:{},\n{}\n", tags.contains(number) ? "#EXT-X-DISCONTINUITY\n" : "",
                          length(number) / 1.0s, file(number));
    }
    return text;
  }

  // On one connection, and at the pace of a broadcast unless they are a backlog.
  void send(int count, bool is_backlog = false) {
    for (; count > 0; --count) {
      const int number = first + made++;
      if (!is_backlog) rig->wait(length(number));
      put(file(number), content + std::to_string(number));
      put("v.m3u8", playlist(number));
    }
  }

  void lose(int count) {
    for (; count > 0; --count) rig->wait(length(first + made++));
  }

  void put(const std::string& path, const std::string& body) {
    if (connection == nullptr) connection = std::make_shared<Connection>(rig->world);
    rig->next_connection = connection;
    rig->start_put(path, body, origin, label);
    rig->wait(4ms);
  }

  Rig* rig = nullptr;
  std::string content = "a";
  std::vector<Duration> lengths{2s};
  int ring = 0;
  int window = 5;
  int first = 0;
  std::set<int> tags;
  std::string label;
  OriginIndex origin = 0;
  Duration began{};
  int made = 0;
  std::shared_ptr<Rig::Reply> connection;
};

class Bars : public testing::Test, public Rig {
 protected:
  void order(const std::string& name) { ASSERT_TRUE(command({name, {{"channel", channel}}})); }

  const std::vector<Duration> uneven{2s, 1s, 1s, 1400ms};
  const std::vector<Process> kinds{{.rig = this, .lengths = uneven},
                                   {.rig = this, .lengths = {3s, 1500ms, 1500ms}, .label = "@main"},
                                   {.rig = this, .ring = 8},
                                   {.rig = this, .lengths = uneven, .ring = 6},
                                   {.rig = this, .window = 1000}};
};

TEST_F(Bars, AnEndHoldsThroughLateDiscontinuitiesWhateverTheLengthsAndNames) {
  for (int nth = 0; const Process& kind : kinds) {
    for (const int life : {2, 20}) {
      channel = fmt::format("c{}", nth++);
      Process process = kind;
      process.tags = {life + 2, life + 42};
      process.send(life);
      order("end");
      for (const int count : {2, 40, 40}) {
        process.send(count);
        wait(400ms);
      }
      EXPECT_TRUE(event().ended) << channel;
    }
  }
}

TEST_F(Bars, AnEndHoldsAgainstAStartThatHadListedNothingYet) {
  const std::string master = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n";
  const auto holds_after = [&](const std::string& path) {
    channel = fmt::format("c{}", path.size());
    Process{.rig = this}.send(3);
    Process next{.rig = this, .content = "b", .label = "@main.2"};
    if (!path.empty()) next.put(path, path == "init.mp4" ? "x" : master);
    wait(1s);
    order("end");
    wait(1s);
    next.put("master.m3u8", master);
    next.send(5);
    return event().ended.has_value();
  };
  EXPECT_TRUE(holds_after("master.m3u8"));
  EXPECT_TRUE(holds_after("init.mp4"));
  // A start just after the end sends the same.
  EXPECT_KNOWN_ISSUE("unheard-encoder-outlives-an-end", holds_after(""), /*wanted=*/true, /*today=*/false);
}

TEST_F(Bars, AnEndHoldsAgainstAStartAtAFixedUrlThatHadUploadedOnlyAFile) {
  for (const bool has_uploaded : {true, false}) {
    channel = has_uploaded ? "running" : "restarted";
    Process{.rig = this, .label = "@main", .began = world.elapsed()}.send(3);
    wait(5s);
    Process next{.rig = this, .content = "b", .label = "@main", .began = world.elapsed()};
    if (has_uploaded) next.put(next.file(0), "b0");
    wait(1s);
    order("end");
    wait(1s);
    if (!has_uploaded) next.put(next.file(0), "b0");
    next.put("v.m3u8", next.playlist(next.made++));
    next.send(4);
    EXPECT_EQ(event().ended.has_value(), has_uploaded);
  }
}

TEST_F(Bars, AnEndHoldsAgainstAnUploadJustBeforeItButNotOneJustAfter) {
  for (int nth = 0; const bool is_numbered : {true, false}) {
    for (const bool is_before : {true, false}) {
      channel = fmt::format("c{}", nth++);
      Process{.rig = this, .label = is_numbered ? "@main.1" : "@main", .began = world.elapsed()}.send(3);
      wait(5s);
      Process next{
          .rig = this, .content = "b", .label = is_numbered ? "@main.2" : "@main", .began = world.elapsed()};
      if (is_before) next.put(next.file(0), "b0");
      order("end");
      if (!is_before) next.put(next.file(0), "b0");
      wait(2s);
      next.put("v.m3u8", next.playlist(next.made++));
      next.send(4);
      EXPECT_EQ(event().ended.has_value(), is_before) << channel;
    }
  }
}

TEST_F(Bars, AnEndHoldsThroughAPauseOrAnOutage) {
  for (int nth = 0; const Process& kind : kinds) {
    for (const std::string_view fault : {"pause", "stall", "outage"}) {
      channel = fmt::format("{}{}", fault, nth++);
      Process process = kind;
      process.send(6);
      order("end");
      process.send(2);
      if (fault == "outage") {
        process.lose(20);
      } else {
        wait(30s);
      }
      if (fault == "stall") process.send(15, true);
      process.send(60);
      EXPECT_TRUE(event().ended) << channel;
    }
  }
}

TEST_F(Bars, AnEndHoldsAgainstAPackagerThatListsOneSegmentAtATime) {
  Process process{.rig = this, .ring = 8, .window = 1};
  process.send(6);
  order("end");
  wait(30s);
  process.send(20);
  EXPECT_TRUE(event().ended);
}

TEST_F(Bars, AnEndOutlastsTheRunThatItFirstBarred) {
  Process main{.rig = this, .label = "@main.1"};
  Process backup{.rig = this, .content = "b", .tags = {4}, .label = "@backup"};
  for (int count = 0; count < 4; ++count) {
    main.send(1);
    backup.send(1, true);
  }
  order("end");
  wait(400ms);
  backup.send(2000);
  EXPECT_FALSE(has_event()) << "the ended one has expired, and no other may have begun";
}

TEST_F(Bars, ARestartStillBeginsAnEventAfterSuchADiscontinuity) {
  for (int nth = 0; const Process& kind : kinds) {
    for (const int first : {0, 1'800'000'000}) {
      for (const OriginIndex origin : {0, 1}) {
        channel = fmt::format("c{}", nth++);
        Process process = kind;
        process.first = first;
        process.tags = {first + 3};
        process.send(2);
        order("end");
        process.send(1);
        wait(400ms);
        process.send(12);
        wait(3s);
        Process next = kind.restarted("b");
        next.origin = origin;
        next.first = first == 0 ? 0 : first + 30;
        next.send(3);
        wait(1s);
        EXPECT_EQ(listed(0), fmt::format("b{} b{} b{}", next.first, next.first + 1, next.first + 2))
            << channel;
      }
    }
  }
}

TEST_F(Bars, SoDoesOneWhoseFirstPlaylistIsBeyondTheLastProcesssNumbers) {
  Process process{.rig = this};
  process.send(2);
  order("end");
  wait(3s);
  Process next{.rig = this, .content = "b", .label = "@main.2"};
  for (; next.made < 3; ++next.made) {
    wait(2s);
    next.put(next.file(next.made), fmt::format("b{}", next.made));
  }
  next.send(2);
  wait(1s);
  EXPECT_EQ(listed(0), "b0 b1 b2 b3 b4");
}

class RestartedBackup : public Bars {
 protected:
  // Both restart after an end. Gives what is listed once the main has stopped, after so many segments.
  std::string after(int count) {
    const auto send_both = [&](Process& main, Process& backup, int segments) {
      while (backup.made < segments) {
        main.send(1);
        if (backup.tags.contains(backup.made)) wait(400ms);
        backup.send(1, true);
      }
    };
    Process main{.rig = this, .label = "@main.1"};
    Process backup{.rig = this, .content = "b", .label = "@backup"};
    send_both(main, backup, 10);
    order("end");
    wait(5s);
    main = {.rig = this, .content = "c", .label = "@main.2"};
    backup = {.rig = this, .content = "d", .tags = {20}, .label = "@backup", .began = world.elapsed()};
    send_both(main, backup, count);
    backup.send(5);
    return listed(0);
  }
};

TEST_F(RestartedBackup, TakesOverThoughItHasPassedItsBarredRunsNumbers) {
  EXPECT_THAT(after(30), testing::EndsWith("d33 d34"));
}

TEST_F(RestartedBackup, TakesOverAfterItHasStoodByForLong) {
  EXPECT_THAT(after(400), testing::EndsWith("d403 d404"));
}

TEST_F(Bars, AllowLetsAnEncoderGoOnFromItsNextSegment) {
  Process process{.rig = this, .lengths = uneven, .tags = {9}};
  process.send(6);
  order("end");
  process.send(3);
  wait(400ms);
  process.send(21);
  order("allow");
  process.send(3);
  wait(1s);
  EXPECT_EQ(listed(0), "a30 a31 a32");
}

TEST_F(Bars, WithNoEndARunKeepsAShortSegmentAtALateDiscontinuity) {
  Process process{.rig = this, .lengths = uneven, .tags = {9}};
  process.send(9);
  wait(200ms);
  process.send(3);
  wait(1s);
  EXPECT_THAT(listed(0), testing::EndsWith("a7 a8 | a9 a10 a11"));
}

TEST_F(Bars, SoItDoesIfOnlyThatSegmentsPlaylistIsLate) {
  Process process{.rig = this, .lengths = uneven, .tags = {9}};
  process.send(9);
  process.lose(1);
  process.put(process.file(9), "a9");
  wait(700ms);
  process.put("v.m3u8", process.playlist(9));
  process.send(6);
  wait(1s);
  EXPECT_THAT(listed(0), testing::EndsWith("a14 a15"));
  EXPECT_THAT(listed(0), testing::HasSubstr("a9"));
}

}  // namespace
}  // namespace tidewave::ingest
