// An upload that is refused still shows that its name no longer means the old bytes.
#include <gmock/gmock.h>

#include "ingest/limits.h"
#include "support/ingest_rig.h"
#include "support/known_issue.h"
#include "support/url_forms.h"

namespace tidewave::ingest {
namespace {

class RefusedUploads : public InBothForms {
 protected:
  RefusedUploads() {
    put_init("old");
    broadcast({encoder}, 0, 3);
  }

  void order(const std::string& name) { ASSERT_TRUE(command({name, {{"channel", channel}}})); }
  int put_init(const std::string& content) { return put("init.mp4", content); }

  // Of the segments from that one on.
  std::set<std::string> inits_from(int number) const {
    std::set<std::string> all;
    if (!has_event()) return all;
    for (Number at = event().tracks[0]->first; at < event().tracks[0]->next; ++at) {
      const timeline::Slot& slot = event().tracks[0]->at(at);
      if (std::stoi(publisher.contents.at(slot.object.digest).substr(1)) >= number)
        all.insert(publisher.contents.at(slot.decoding->init.value().digest));
    }
    return all;
  }

  const Encoder encoder{.rig = this, .head = "#EXT-X-MAP:URI=\"init.mp4\"\n"};
};

TEST_P(RefusedUploads, AnInitSegmentThatWasReplacedDuringATakeDownIsNotListedAfterIt) {
  order("take-down");
  EXPECT_EQ(put_init("new"), 403);
  broadcast({encoder}, 3, 4);
  order("allow");
  broadcast({encoder}, 4, 8);
  EXPECT_GE(encoder.list(7), 409);
  EXPECT_THAT(inits_from(3), testing::IsEmpty());

  Encoder restarted = encoder.restarted("v");
  restarted.first = 8;
  EXPECT_EQ(put("init.mp4", "new", 0, restarted.label), 200);
  broadcast({restarted}, 8, 12);
  EXPECT_THAT(inits_from(3), testing::ElementsAre("new"));
}

TEST_P(RefusedUploads, ThatIsNotForgottenInALongTakeDown) {
  broadcast({encoder}, 3, 400);
  order("take-down");
  EXPECT_EQ(put_init("new"), 403);
  wait(2s * 380);
  order("allow");
  broadcast({encoder}, 780, 786);
  EXPECT_THAT(inits_from(3), testing::IsEmpty());
  EXPECT_FALSE(publisher.holds("new"));
}

TEST_P(RefusedUploads, TheSameInitSegmentAgainCostsNothing) {
  order("take-down");
  EXPECT_EQ(put_init("old"), 403);
  broadcast({encoder}, 3, 4);
  order("allow");
  broadcast({encoder}, 4, 8);
  EXPECT_THAT(inits_from(3), testing::ElementsAre("old"));
}

TEST_P(RefusedUploads, StayRefusedAtAnOriginThatGetsThemAfterAllow) {
  order("take-down");
  broadcast({encoder}, 3, 5);
  wait(1s);
  order("allow");
  const Encoder lagging = encoder.at(2);
  for (const int number : {3, 4}) {
    next_age = 1100ms;
    EXPECT_EQ(lagging.upload(number), 403);
  }
  next_age = 1100ms;
  lagging.list(4);
  broadcast({encoder}, 5, 8);
  EXPECT_EQ(listed(0), "v5 v6 v7");
}

TEST_P(RefusedUploads, StayRefusedIfTheNetworkHoldsACopyUpUntilAfterAllow) {
  order("take-down");
  broadcast({encoder}, 3, 4);
  wait(2s);
  order("allow");
  EXPECT_EQ(encoder.at(2).push(3), 403);
  EXPECT_EQ(listed(0), "");
  broadcast({encoder}, 4, 8);
  EXPECT_EQ(listed(0), "v4 v5 v6 v7");
}

TEST_P(RefusedUploads, StayRefusedIfALaterPlaylistNamesTheCopyThatWasHeldUp) {
  order("take-down");
  broadcast({encoder}, 3, 6);
  order("allow");
  publisher.reload();
  broadcast({encoder}, 6, 7);
  for (const int number : {4, 5}) encoder.at(2).upload(number);
  broadcast({encoder}, 7, 10);
  EXPECT_EQ(listed(0), "v6 v7 v8 v9");
}

// The same requests could as well have been made just now.
TEST_P(RefusedUploads, CannotBeToldFromNewOnesIfNoOriginHasSeenThem) {
  order("take-down");
  wait(2s);
  order("allow");
  wait(1s);
  encoder.push(3);
  wait(4s);
  EXPECT_KNOWN_ISSUE("sent-before-allow", listed(0), "", "v3");
}

TEST_P(RefusedUploads, DoNotKeepTheNextStartsLowerNumbersOut) {
  order("take-down");
  broadcast({encoder}, 3, 6);
  order("allow");
  const Encoder restarted = encoder.restarted("w");
  EXPECT_EQ(put("init.mp4", "old", 0, restarted.label), 200);
  EXPECT_TRUE(broadcast({restarted}, 0, 3));
  EXPECT_EQ(listed(0), "w0 w1 w2");
}

TEST_P(RefusedUploads, AreRememberedForOnlySoManyStarts) {
  order("take-down");
  for (std::size_t nth = 0; nth < 2 * kMostRuns; ++nth)
    EXPECT_EQ(encoder.as(fmt::format("@other{}.1", nth)).list(0), 403);
  EXPECT_EQ(publisher.ledger().notes().tables().labels.size(), kMostRuns);
}

TEST_P(RefusedUploads, AnInitSegmentThatWasReplacedOverALimitIsNotListedAfterIt) {
  const auto& notes = publisher.ledger().notes().tables().channels;
  NoteEdits edits;
  edits.channels[channel].emplace(notes.at(channel)).uploads_counted = kMostUploads;
  Record record = empty_record(publisher.ledger(), publisher.clock(), {});
  record.notes = encode_notes(edits);
  publisher.apply(record);
  EXPECT_EQ(put_init("new"), 403);
  broadcast({encoder}, 3, 310);
  EXPECT_THAT(inits_from(3), testing::IsEmpty());
}

TEST_P(RefusedUploads, ASlateThatWasReplacedDuringATakeDownIsNotListedAfterIt) {
  const PackagerPlaylist::ByNumber file = [](int at) {
    return at % 4 == 3 ? "slate.ts" : fmt::format("v{}.ts", at);
  };
  const auto play = [&](int from, int to) {
    for (int number = from; number < to; ++number) {
      wait(2s);
      if (number % 4 != 3) encoder.upload(number);
      const PackagerPlaylist playlist{
          .first = number - 2, .next = number + 1, .head = encoder.head, .file = file, .tags = [](int at) {
            return at % 4 == 3 || (at > 0 && at % 4 == 0) ? "#EXT-X-DISCONTINUITY\n" : "";
          }};
      start_put("v.m3u8", playlist.text());
    }
    wait(10ms);
  };
  put("slate.ts", "old slate");
  play(3, 9);
  order("take-down");
  EXPECT_EQ(put("slate.ts", "new slate"), 403);
  order("allow");
  play(9, 19);
  EXPECT_EQ(listed(0), "");
  // Only a playlist shows which start an appliance's file is of.
  EXPECT_EQ(encoder.upload(19), is_appliance() ? 200 : 409);
  EXPECT_EQ(encoder.list(19), 409);
}

INSTANTIATE_TEST_SUITE_P(, RefusedUploads, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
