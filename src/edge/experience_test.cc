#include "edge/experience.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tidewave::edge {
namespace {

using testing::HasSubstr;

class ViewersExperience : public testing::Test {
 protected:
  void send(SessionId session, Duration at, std::optional<timeline::Number> number) {
    const Experience::Delivery delivery{session, "match", {}, Instant(at), number, 2s, 1000};
    experience.note(
        {&delivery, 1}, [&](const IpAddress&) -> std::string_view { return isp; }, Instant(at));
  }

  // Over the first ten seconds.
  double sum(const std::string& name) {
    experience.note({}, {}, Instant(10s));
    NodeStatus status;
    experience.add_figures(status);
    return 10 * status.channels["match"].at("viewing_" + name);
  }

  metrics::Registry registry;
  Experience experience{registry};
  std::string isp;
};

TEST_F(ViewersExperience, AStartAndAStallAreTimed) {
  send(1, 0s, std::nullopt);
  send(1, 100ms, 7);
  send(1, 600ms, 8);
  send(1, 5600ms, 9);  // Its four seconds ended at 4.1 s.
  send(1, 7s, 10);
  EXPECT_DOUBLE_EQ(sum("starts"), 1);
  EXPECT_DOUBLE_EQ(sum("starting"), 0.6);
  EXPECT_DOUBLE_EQ(sum("stalled"), 1.5);
  EXPECT_DOUBLE_EQ(sum("followed"), 8);
  EXPECT_DOUBLE_EQ(sum("bytes"), 4000);
}

TEST_F(ViewersExperience, RebufferingIsUnknownAndNotZeroOnceEverybodyHasRunDry) {
  send(1, 0s, std::nullopt);
  for (int number = 0; number < 6; ++number) send(1, number * 1s, number);
  EXPECT_DOUBLE_EQ(sum("followed"), 12);
  const auto followed_at = [&](Duration time) {
    experience.note({}, {}, Instant(time));
    NodeStatus status;
    experience.add_figures(status);
    return status.figures.at("viewing_followed");
  };
  send(1, 11s, 6);
  EXPECT_GT(followed_at(14s), 0);
  EXPECT_EQ(followed_at(16s), 0);
}

TEST_F(ViewersExperience, ASessionThatAlsoUsesAnotherEdgeIsNotTakenToStall) {
  send(1, 0s, std::nullopt);
  for (const auto& [at, number] : {std::pair{0s, 1}, {0s, 2}, {6s, 6}, {9s, 7}}) send(1, at, number);
  for (const auto& [at, number] : {std::pair{0s, 1}, {4s, 2}, {9s, 3}}) send(2, at, number);
  EXPECT_DOUBLE_EQ(sum("stalled"), 0);
  EXPECT_DOUBLE_EQ(sum("played"), 14);
}

TEST_F(ViewersExperience, OnlySoManyLargeIspsGetALabel) {
  for (int window = 0; window < 100; ++window) {
    for (int viewer = 0; viewer < 100; ++viewer) {
      isp = fmt::format("{} \"{}\"", viewer == 50 ? "small" : "large", window);
      send(100 * window + viewer, window * 10s, 1);
    }
  }
  const std::string text = registry.text();
  EXPECT_THAT(text, HasSubstr(R"(isp="large \"31\"")"));
  EXPECT_THAT(text, testing::Not(testing::AnyOf(HasSubstr("small"), HasSubstr(R"(large \"32\")"))));
  EXPECT_THAT(text, HasSubstr("isp=\"(other)\""));
}

TEST_F(ViewersExperience, AnIspIsNamedThoughItsViewersGetFewSegments) {
  for (int number = 0; number < 5; ++number) {
    for (int viewer = 0; viewer < (number < 2 ? 200 : 182); ++viewer) {
      isp = viewer < 182 ? "well" : "starved";
      send(viewer, number * 2s, number);
    }
  }
  sum("played");
  EXPECT_THAT(registry.text(), HasSubstr(R"(isp="starved")"));
}

}  // namespace
}  // namespace tidewave::edge
