#include "overload/admission/waiting_list.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tidewave::overload {
namespace {

constexpr ChannelMark kPaid = 7;

class Waiting : public testing::Test {
 protected:
  // The nth to arrive.
  static Waiter nth(std::uint64_t n, int tier = 0, ChannelMark reserve = 0) {
    return {n, tier, WallTime(n * 1ms), n, reserve};
  }

  WaitingList list_;
  Instant now_{100s};
};

TEST_F(Waiting, AsManyMayGoAsThereArePlacesByTierAndThenByArrival) {
  std::minstd_rand dice(1);
  std::vector<Waiter> all;
  for (std::uint64_t n = 1; n <= 200; ++n) all.push_back(nth(n, static_cast<int>(dice() % 3)));
  std::vector<Waiter> in_order = all;
  std::ranges::stable_sort(in_order, std::greater(), &Waiter::tier);
  std::ranges::shuffle(all, dice);
  for (const Waiter& waiter : all) list_.defer(waiter, now_);
  for (const std::size_t places : {1, 5, 120}) {
    for (std::size_t at = 0; at < in_order.size(); ++at)
      EXPECT_EQ(list_.is_behind(in_order[at], {static_cast<double>(places)}, now_), at >= places) << at;
  }
  EXPECT_EQ(list_.count(now_)[2], std::ranges::count(all, 2, &Waiter::tier));
  EXPECT_TRUE(list_.is_behind(nth(201), {200}, now_));
  EXPECT_FALSE(list_.is_behind(nth(201), {201}, now_));
}

TEST_F(Waiting, NobodyWaitsBehindThoseWhoCannotHaveItsPlace) {
  for (std::uint64_t n = 1; n <= 5; ++n) list_.defer(nth(n, 9), now_);
  AreaVacancy vacancy{{0, {{kPaid, 2}}}};
  EXPECT_FALSE(list_.is_behind(nth(10, 0, kPaid), vacancy, now_));
  for (std::uint64_t n = 6; n <= 7; ++n) list_.defer(nth(n, 9, kPaid), now_);
  EXPECT_TRUE(list_.is_behind(nth(10, 0, kPaid), vacancy, now_));
  vacancy.common.open = 6;
  EXPECT_FALSE(list_.is_behind(nth(10), vacancy, now_));
  Waiter elsewhere = nth(10);
  elsewhere.area = 1;
  EXPECT_FALSE(list_.is_behind(elsewhere, {.own = {1}, .is_confined = true}, now_));
}

TEST_F(Waiting, AreasKeepOneOrderForTheSitesThatTheyShare) {
  Waiter member = nth(2, 9);
  member.area = 1;
  list_.defer(nth(1), now_);
  list_.defer(member, now_);
  EXPECT_FALSE(list_.is_behind(member, {.common = {1}}, now_));
  EXPECT_TRUE(list_.is_behind(nth(1), {.common = {1}}, now_));
  EXPECT_FALSE(list_.is_behind(nth(1), {.common = {2}}, now_));
  for (const AreaVacancy& elsewhere : {AreaVacancy{{1}, {1}}, AreaVacancy{.is_confined = true}}) {
    EXPECT_FALSE(list_.is_behind(member, elsewhere, now_));
    EXPECT_FALSE(list_.is_behind(nth(1), {.common = {1}}, now_));
  }
  Waiter late = nth(3);
  late.area = 2;
  EXPECT_TRUE(list_.is_behind(late, {.common = {1}}, now_));
  EXPECT_FALSE(list_.is_behind(late, {.common = {1}, .own = {1}}, now_));
}

TEST_F(Waiting, AReservesLastPlaceGoesToTheFirstOfItsChannel) {
  list_.defer(nth(1, 0, kPaid), now_);
  EXPECT_FALSE(list_.is_behind(nth(1, 0, kPaid), {{0, {{kPaid, 1}}}}, now_));
  EXPECT_TRUE(list_.is_behind(nth(2, 0, kPaid), {{0, {{kPaid, 1}}}}, now_));
}

TEST_F(Waiting, OneWhoDoesNotComeBackKeepsAPlaceForSecondsOnly) {
  EXPECT_EQ(list_.defer(nth(1), now_), 2s);
  EXPECT_TRUE(list_.is_behind(nth(2), {1}, now_ + 4s));
  EXPECT_FALSE(list_.is_behind(nth(2), {1}, now_ + 6s));
  EXPECT_TRUE(list_.is_empty());
}

TEST_F(Waiting, OneClientKeepsFewPlacesAndThoseForItsEarliest) {
  for (std::uint64_t n = 1000; n > 0; --n) {
    Waiter waiter = nth(n);
    waiter.client = 1;
    list_.defer(waiter, now_);
  }
  EXPECT_EQ(list_.count(now_)[0], WaitingList::kMostOfOneClient);
  EXPECT_TRUE(list_.is_behind(nth(2), {1}, now_));
  EXPECT_FALSE(list_.is_behind(nth(2000), {WaitingList::kMostOfOneClient + 1}, now_));
}

TEST_F(Waiting, ALongListIsBoundedAndAsksSeldom) {
  constexpr std::uint64_t kWaiters = WaitingList::kMostListed + 10'000;
  double requests_a_second = 0;
  for (std::uint64_t n = 1; n <= kWaiters; ++n)
    requests_a_second += 1 / to_seconds(list_.defer(nth(n), now_));
  EXPECT_EQ(list_.count(now_)[0], WaitingList::kMostListed);
  EXPECT_LT(requests_a_second, kWaiters / 28);
}

TEST_F(Waiting, ASpentTicketIsRememberedForAsLongAsItLasts) {
  for (Instant spent_at = now_; spent_at < now_ + 10min; spent_at += kTicketLifetime + 47s) {
    const std::uint64_t id = spent_at.time_since_epoch() / 1s;
    list_.spend(id, 1, spent_at);
    for (Duration age{}; age < kTicketLifetime; age += 1s) ASSERT_TRUE(list_.is_spent(id, 0, spent_at + age));
    EXPECT_FALSE(list_.is_spent(id, 2, spent_at + kTicketLifetime));
  }
}

}  // namespace
}  // namespace tidewave::overload
