#include <gmock/gmock.h>

#include "manifest/mpd_fixture.h"
#include "support/known_issue.h"

namespace tidewave::timeline {
namespace {

// The MPD of seconds 3 to 41 up to its first adaptation set, before and after its first segments have
// expired.
std::array<std::string, 2> heads_around_expiry(Fmp4Broadcast& match) {
  const auto head = [&] {
    const auto part =
        manifest::replay_excerpt(match.event(), {WallTime(3s), WallTime(41s)}, match.archive.source());
    const std::string text =
        part ? manifest::write_mpd(part->event, manifest::replay_presentation(*part)) : "";
    return text.substr(0, text.find("<AdaptationSet"));
  };
  const std::string before = head();
  while (match.event().expired_until < WallTime(12s)) {
    match.publish();
    match.expire();
  }
  EXPECT_LT(match.event().expired_until, WallTime(30s));
  return {before, head()};
}

constexpr auto kShortLived = [] {
  Policy policy;
  policy.retention = policy.rewind_window = 60s;
  return policy;
};

TEST(ExpiringClip, KeepsTheTimesOfItsMpd) {
  Fmp4Broadcast match(kShortLived());
  match.publish(24);
  const auto [before, after] = heads_around_expiry(match);
  EXPECT_THAT(before, testing::HasSubstr(R"(mediaPresentationDuration="PT40.000000S")"));
  EXPECT_EQ(after, before);
}

TEST(ExpiringClip, KeepsItsLengthThoughAnOutageHasExpired) {
  Fmp4Broadcast match(kShortLived());
  match.publish(2);
  match.restart();
  match.publish(22, [](AddSegment& each) { each.date = WallTime(each.number * 2s + 4s); });
  const auto [before, after] = heads_around_expiry(match);
  EXPECT_THAT(before, testing::HasSubstr(R"(mediaPresentationDuration="PT36.000000S")"));
  EXPECT_KNOWN_ISSUE("expiring-clip-moves", after,
                     testing::HasSubstr(R"(mediaPresentationDuration="PT36.000000S")"),
                     testing::HasSubstr(R"(mediaPresentationDuration="PT40.000000S")"));
}

// After a backlog without dates, each segment's time is half its length early until the clock has caught up.
TEST(ExpiringClip, KeepsItsLengthThoughTheTimeAfterABacklogHasExpired) {
  Fmp4Broadcast match(kShortLived());
  const auto undated = [](AddSegment& each) {
    each.date.reset();
    each.aired = WallTime(each.number * 2s - std::min<Number>(each.number - 1, 8) * 1s);
  };
  match.publish(28, undated);
  const auto [before, after] = heads_around_expiry(match);
  EXPECT_THAT(before, testing::HasSubstr(R"(mediaPresentationDuration="PT48.000000S")"));
  EXPECT_KNOWN_ISSUE("expiring-clip-moves", after,
                     testing::HasSubstr(R"(mediaPresentationDuration="PT48.000000S")"),
                     testing::HasSubstr(R"(mediaPresentationDuration="PT40.000000S")"));
}

}  // namespace
}  // namespace tidewave::timeline
