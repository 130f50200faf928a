// What a playlist may still name is kept, and what is not kept cannot be named. The rig deletes as origins
// do, and throws if a deleted object comes into use.
#include <gmock/gmock.h>

#include "ingest/limits.h"
#include "support/ingest_rig.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

const std::string kBreak = "#EXT-X-DISCONTINUITY\n";

// One rendition, whose entries may have any name.
struct Channel {
  int put(const std::string& name, const std::string& body) const {
    rig->client = IpAddress::from_bytes(fmt::format("{:4}", origin));
    return rig->put(name, body, origin, label);
  }
  void upload(const std::string& name) const { put(name, content + name); }

  // With no upload.
  int list(const std::string& name, const std::string& tags = "") {
    entries.push_back(fmt::format("{}{}#EXTINF:2,\n{}\n", tags, in_force, name));
    return send_playlist();
  }

  int send_playlist(std::string_view tail = "") const {
    const std::size_t first = entries.size() - std::min<std::size_t>(entries.size(), 5);
    const std::string head =
        fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n", first);
    return put("v.m3u8",
               fmt::format("{}{}{}", head, fmt::join(entries.begin() + first, entries.end(), ""), tail));
  }

  void end() const { send_playlist("#EXT-X-ENDLIST\n"); }

  int push(const std::string& tags = "") {
    const std::string name = fmt::format("{}.ts", entries.size());
    upload(name);
    return list(name, tags);
  }

  void pace() const { rig->wait(2s - rig->world.elapsed() % 2s); }

  // The first has the tags. Gives the last status.
  int play(int count, std::string tags = "") {
    int status = 0;
    for (; count > 0; --count) {
      pace();
      status = push(std::exchange(tags, ""));
    }
    return status;
  }

  int show(const std::string& name, const std::string& tags = kBreak) {
    pace();
    return list(name, tags);
  }

  Rig* rig = nullptr;
  std::string label;
  std::string content;
  OriginIndex origin = 0;
  std::string in_force;
  std::vector<std::string> entries;
};

class Keeping : public testing::Test, public Rig {
 protected:
  Keeping() { publisher.decides_twice = false; }

  void keep_briefly() {
    settings.defaults.retention = 1s;
    settings.defaults.rewind_window = 0s;
    reconfigure();
  }
  void order(const std::string& name) { EXPECT_TRUE(command({name, {{"channel", channel}}})); }
  std::string newest_shared_file() const {
    std::string bytes;
    event().tracks[0]->newest().decoding->for_each_object(
        [&](const timeline::Object& object) { bytes += publisher.contents.at(object.digest); });
    return bytes;
  }

  Channel main{this, "@main.1"};
  Channel backup{this, "@backup.1", "b", 1};
};

TEST_F(Keeping, ABackupsSlateIsThereWhenItTakesOver) {
  backup.upload("slate.ts");
  for (int round = 0; round < 45; ++round) {
    main.pace();
    if (round < 40) main.push();
    round == 2 ? backup.list("slate.ts", kBreak) : backup.push(round == 3 ? kBreak : "");
  }
  EXPECT_EQ(backup.show("slate.ts"), 200);
  EXPECT_THAT(listed(0), EndsWith("| bslate.ts"));
  EXPECT_TRUE(publisher.holds("bslate.ts"));
}

TEST_F(Keeping, AnyOfABackupsSegmentsMayBeRepeatedWithinTheRetention) {
  for (int round = 0; round < 60; ++round) {
    main.pace();
    if (round < 55) main.push();
    backup.push();
  }
  EXPECT_EQ(backup.show("7.ts"), 200);
  EXPECT_TRUE(publisher.holds("b7.ts"));
}

TEST_F(Keeping, ATakeDownFreesTheSegmentsAndTheyCannotBeNamedAgain) {
  main.play(10);
  order("take-down");
  order("allow");
  main.play(45);
  EXPECT_FALSE(publisher.holds("3.ts"));
  EXPECT_NE(main.show("3.ts"), 200);
  main.play(10, kBreak);
  EXPECT_THAT(listed(0), Not(HasSubstr(" 3.ts")));
}

TEST_F(Keeping, ATakeDownFreesFilesThatWereNeverListedAlsoOnAnIdleCluster) {
  main.upload("0.ts");
  order("take-down");
  wait(100s);
  EXPECT_FALSE(publisher.holds("0.ts"));
  order("allow");
  EXPECT_NE(main.show("0.ts", ""), 200);
  EXPECT_EQ(main.play(6), 200);
}

TEST_F(Keeping, UnlistedFilesLapseOnAnIdleCluster) {
  main.upload("0.ts");
  order("take-down");
  wait(12min);
  EXPECT_THAT(publisher.ledger().notes().all().names, testing::IsEmpty());
  EXPECT_FALSE(publisher.ledger().next_deadline());
}

TEST_F(Keeping, ASlateOutlastsATakeDown) {
  main.upload("slate.ts");
  main.play(2);
  main.show("slate.ts");
  main.play(2, kBreak);
  order("take-down");
  order("allow");
  main.play(45);
  EXPECT_EQ(main.show("slate.ts"), 200);
  EXPECT_TRUE(publisher.holds("slate.ts"));
}

TEST_F(Keeping, AShortRetentionStillFreesTheDisk) {
  keep_briefly();
  main.play(90);
  EXPECT_FALSE(publisher.holds("3.ts"));
}

TEST_F(Keeping, AFileThatWasDeletedNeverComesBackIntoUse) {
  const Encoder first{.rig = this, .content = "first"};
  first.push(0);
  order("take-down");
  order("allow");
  for (int start = 2; start <= 20; ++start) {
    wait(6s);
    first.holding(fmt::format("run{}-", start)).push(0);
  }
  EXPECT_NO_THROW(wait(30s));
  EXPECT_FALSE(publisher.holds("first0"));
}

TEST_F(Keeping, ARunsFilesGoSoonAfterItsRestart) {
  Channel before{this, ""};
  before.play(5);
  before.upload("unlisted.ts");
  before.play(400);
  EXPECT_TRUE(publisher.holds("unlisted.ts"));
  wait(4s);
  Channel after{this, "@main.2", "again"};
  after.play(240);
  EXPECT_FALSE(publisher.holds("unlisted.ts"));
}

TEST_F(Keeping, ABackupThatWasCutOffHasItsOwnInitSegment) {
  for (const int rounds : {20, 360, 2000}) {
    channel = std::to_string(rounds);
    SCOPED_TRACE(channel);
    Channel first{this, main.label, "m", 0, "#EXT-X-MAP:URI=\"init.mp4\"\n"};
    Channel second{this, backup.label, "b", 1, first.in_force};
    first.pace();
    first.upload("init.mp4");
    first.play(3);
    second.upload("init.mp4");
    for (int round = 0; round < 10; ++round) {
      first.play(1);
      second.push();
    }
    first.play(rounds);
    wait(4s);
    // It went on encoding meanwhile.
    for (int round = 0; round < rounds + 2; ++round)
      second.entries.push_back(fmt::format("{}#EXTINF:2,\n{}.ts\n", second.in_force, second.entries.size()));
    EXPECT_EQ(second.play(10), 200);
    EXPECT_EQ(newest_shared_file(), "binit.mp4");
  }
}

TEST_F(Keeping, NamesThatAreNoLongerUsedHaveAQuota) {
  main.upload("slate.ts");
  main.play(2);
  main.show("slate.ts");
  for (std::size_t nth = 0; nth < 1100; ++nth) main.upload(fmt::format("image{}.jpg", nth));
  main.play(400, kBreak);
  EXPECT_FALSE(publisher.holds("image0.jpg"));
  EXPECT_TRUE(publisher.holds("image1099.jpg"));
  EXPECT_LT(publisher.ledger().notes().all().names.size(), 1024 + 310);
  EXPECT_EQ(main.show("slate.ts"), 200);
  EXPECT_NE(main.show("image0.jpg"), 200);
}

TEST_F(Keeping, AnAdThatIsLongerThanThePlaylistMayBeListedAgainAfterTenMinutes) {
  for (const auto& [label, before] : {std::pair{"@main.1", 3}, {"@main.1", 0}, {"", 3}}) {
    channel = fmt::format("{}before{}", *label == 0 ? "unnamed" : "named", before);
    Channel each{this, label};
    const auto show_ad = [&](bool uploads) {
      std::string names;
      for (int at = 0; at < 20; ++at) {
        const std::string name = fmt::format("ad{}.ts", at);
        each.pace();
        if (uploads) each.upload(name);
        EXPECT_EQ(each.list(name, at == 0 && !each.entries.empty() ? kBreak : ""), 200) << channel << name;
        names += " " + name;
      }
      return names;
    };
    each.play(before);
    show_ad(true);
    each.play(360, kBreak);
    const std::string names = show_ad(false);
    EXPECT_THAT(listed(0), EndsWith("|" + names)) << channel;
    // The programme between them is too long to be an ad.
    each.play(360, kBreak);
    EXPECT_NE(each.show("370.ts"), 200) << channel;
  }
}

TEST_F(Keeping, ALongAdIsNotKeptAgainstATakeDownOrAShortRetention) {
  for (const bool is_taken_down : {true, false}) {
    channel = is_taken_down ? "down" : "brief";
    if (!is_taken_down) keep_briefly();
    Channel each{this, main.label, channel};
    each.play(3);
    each.play(10, kBreak);
    each.play(3, kBreak);
    if (is_taken_down) {
      order("take-down");
      order("allow");
    }
    each.play(90);
    EXPECT_FALSE(publisher.holds(channel + "8.ts")) << channel;
  }
}

TEST_F(Keeping, NothingOutlastsItsChannel) {
  main.upload("slate.ts");
  main.play(2);
  main.end();
  wait(80min);
  channel = "another";
  main.play(40);
  channel = "match";
  EXPECT_FALSE(publisher.holds("slate.ts"));
}

TEST_F(Keeping, AnOperatorsEndIsRememberedForADayAndTakesNoPlace) {
  settings.max_channels = 1;
  reconfigure();
  for (const std::string label : {"@main.1", ""}) {
    Channel each{this, label};
    each.upload("slate.ts");
    each.play(3);
    order("end");
    wait(23h);
    EXPECT_EQ(each.play(10), 409) << label;
    EXPECT_FALSE(has_event());
    wait(61min);
    channel = "another";
    Channel other{this, "@main.1"};
    EXPECT_EQ(other.play(2), 200);
    order("take-down");
    order("allow");
    channel = "match";
    wait(23h + 20min);
    EXPECT_THAT(publisher.ledger().notes().tables().channels, testing::IsEmpty());
    EXPECT_THAT(publisher.ledger().notes().all().names, testing::IsEmpty());
  }
}

TEST_F(Keeping, ALongerRetentionCountsAtOnceAndAfterTheEnd) {
  keep_briefly();
  main.play(2);
  settings.defaults.retention = 3h;
  reconfigure();
  main.play(2);
  keep_briefly();
  main.play(100);
  main.end();
  wait(170min);
  ASSERT_TRUE(has_event());
  EXPECT_THAT(listed(0), HasSubstr("2.ts 3.ts 4.ts"));
  wait(2h);
  EXPECT_FALSE(has_event());
  EXPECT_THAT(publisher.ledger().notes().tables().channels, testing::IsEmpty());
}

TEST_F(Keeping, ALongerRetentionCountsForABackupsSegmentsToo) {
  keep_briefly();
  main.play(2);
  settings.defaults.retention = 10min;
  reconfigure();
  for (int round = 0; round < 60; ++round) {
    main.pace();
    if (round < 55) main.push();
    backup.push();
  }
  EXPECT_EQ(backup.show("7.ts"), 200);
}

class KeepingForRuns : public Keeping, public testing::WithParamInterface<UrlForm> {
 protected:
  KeepingForRuns() {
    if (GetParam() == UrlForm::kAppliance) send_as_appliance(*this);
    keep_briefly();
  }
};

TEST_P(KeepingForRuns, TheProgrammesInitSegmentOrKeyServesAgainAfterABreak) {
  for (const std::string tag : {"#EXT-X-MAP:URI=", "#EXT-X-KEY:METHOD=AES-128,URI="}) {
    // A short break after ten minutes, and a half-time of fifteen.
    for (const auto& [before, during] : {std::pair{305, 3}, {5, 450}}) {
      channel = fmt::format("{}{}", tag.size(), before);
      SCOPED_TRACE(channel);
      Channel each{this, main.label};
      const auto play_with = [&](const std::string& name, int count) {
        each.in_force = fmt::format("{}\"{}\"\n", tag, name);
        return each.play(count, each.entries.empty() ? "" : kBreak);
      };
      each.pace();
      each.upload("main.bin");
      ASSERT_EQ(play_with("main.bin", before), 200);
      each.upload("break.bin");
      ASSERT_EQ(play_with("break.bin", during), 200);
      EXPECT_EQ(play_with("main.bin", 5), 200);
      EXPECT_EQ(event().frontier(), before + during + 5);
      EXPECT_EQ(newest_shared_file(), "main.bin");
    }
  }
}

TEST_P(KeepingForRuns, AnAdMayBeListedAgainAfterAnHour) {
  const auto show_ad = [&](bool uploads) {
    int status = 0;
    for (const std::string name : {"ad0.ts", "ad1.ts", "ad2.ts"}) {
      if (uploads) main.upload(name);
      status = main.show(name, name == "ad0.ts" ? kBreak : "");
    }
    return status;
  };
  main.play(3);
  ASSERT_EQ(show_ad(true), 200);
  ASSERT_EQ(main.play(2000, kBreak), 200);
  EXPECT_EQ(show_ad(false), 200);
  EXPECT_THAT(listed(0), EndsWith("| ad0.ts ad1.ts ad2.ts"));
}

TEST_P(KeepingForRuns, ASlateMayWaitLongForItsFirstListing) {
  main.play(3);
  main.upload("slate.ts");
  main.play(400);
  EXPECT_EQ(main.show("slate.ts"), 200);
  main.play(400, kBreak);
  EXPECT_EQ(main.show("slate.ts"), 200);
  EXPECT_THAT(listed(0), EndsWith("| slate.ts"));
}

TEST_P(KeepingForRuns, ASlateThatIsReplacedLongAfterwardsIsRefused) {
  main.play(3);
  main.upload("slate.ts");
  main.show("slate.ts");
  main.play(400, kBreak);
  put("slate.ts", "another", 0, main.label);
  EXPECT_EQ(main.show("slate.ts"), 409);
  EXPECT_EQ(main.play(5, kBreak), 409);
  EXPECT_THAT(listed(0), testing::EndsWith("403.ts"));
}

INSTANTIATE_TEST_SUITE_P(, KeepingForRuns, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
