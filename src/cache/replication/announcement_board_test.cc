#include "cache/replication/announcement_board.h"

#include <gmock/gmock.h>

namespace tidewave::cache {
namespace {

class Board : public testing::Test {
 protected:
  Board() { board.next(cursor, mask_of("match")); }

  bool announce(Serial serial, const std::string& channel, std::uint8_t origin = 0) {
    return board.add({origin,
                      {serial, serial + 1},
                      {{.serial = serial, .channel = channel, .object = object_of(serial, origin)}}},
                     now);
  }
  static timeline::Object object_of(Serial serial, std::uint8_t origin) {
    return {.digest = Digest::of(std::to_string(serial)), .holders = static_cast<std::uint8_t>(1 << origin)};
  }
  std::optional<Announcement> find(Serial serial) const {
    return board.find("match", timeline::ObjectName::of(0, 0, object_of(serial, 0)));
  }
  std::vector<Announced> next() { return board.next(cursor, mask_of("match")); }

  AnnouncementBoard board;
  AnnouncementBoard::Cursor cursor{};
  Instant now = Instant() + 1h;
};

TEST_F(Board, SendsOnlyWatchedChannelsAndSaysWhichSerialsThatCovers) {
  ASSERT_NE(mask_of("side"), mask_of("match"));
  announce(10, "side");
  EXPECT_TRUE(next().empty());
  announce(11, "match");
  announce(12, "side");
  const std::vector<Announced> news = next();
  ASSERT_EQ(news.size(), 1);
  EXPECT_EQ(news[0].serials, (Serials{10, 13}));
  ASSERT_EQ(news[0].segments.size(), 1);
  EXPECT_EQ(news[0].segments[0].serial, 11);
  EXPECT_TRUE(next().empty());
}

TEST_F(Board, DoesNotCoverSerialsThatItHasMissed) {
  announce(10, "match");
  next();
  announce(12, "match");
  EXPECT_EQ(next().at(0).serials, (Serials{12, 13}));
}

TEST_F(Board, IgnoresRepeatsAndFollowsARestartedOrigin) {
  announce(90'000, "match");
  announce(90'001, "match");
  next();
  EXPECT_FALSE(announce(90'000, "match"));
  EXPECT_FALSE(announce(90'001, "match"));
  EXPECT_TRUE(announce(7, "match"));
  EXPECT_EQ(next().at(0).serials, (Serials{7, 8}));
}

TEST_F(Board, JoinsHoldersAndForgetsWhatIsOld) {
  announce(10, "match", 0);
  announce(10, "match", 2);
  EXPECT_EQ(find(10).value().object.holders, 0b101);
  now += kAnnouncedFor + 1ms;
  announce(11, "match", 0);
  announce(11, "match", 2);
  EXPECT_FALSE(find(10));
}

TEST_F(Board, RefusesWhatContradictsItself) {
  EXPECT_FALSE(board.add({3, {1, 2}, {{1}}}, now));
  EXPECT_FALSE(board.add({0, {1, 9}, {{1}}}, now));
  EXPECT_FALSE(board.add({0, {9, 1}, {}}, now));
}

TEST(Foresights, KeepTheFurthestWordAndOutliveAForgedOne) {
  Foresight site{1, {{10, 20}}};
  site.add({0, {{10, 15}}});
  EXPECT_EQ(site, (Foresight{1, {{10, 20}}}));
  site.add({1, {{0, 1'000'000}}});
  site.add({2, {{10, 21}}});
  EXPECT_EQ(site, (Foresight{2, {{10, 21}}}));
}

}  // namespace
}  // namespace tidewave::cache
