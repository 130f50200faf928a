// The newcomers who are waiting for a place at one edge or router, by tier and then by order of arrival.
//
// Nobody is held here: those who wait come back when they were told to, and one who does not is dropped. A
// newcomer may go for a place once there are more vacant than others are ahead of it. Each one's rank is in
// its ticket, so the list can be lost, and it fills again within one round of retries.
//
// Safe on any thread, and takes no lock while nobody waits. Does no I/O and reads no clock.
#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/ip.h"
#include "base/time.h"
#include "overload/admission/vacancy.h"

namespace tidewave::overload {

inline constexpr int kHighestTier = 9;
// For how long a ticket keeps its rank. A browser may wake a hidden page only once a minute.
inline constexpr Duration kTicketLifetime = 3min;

struct Waiter {
  std::uint64_t id = 0;
  int tier = 0;
  WallTime arrived;
  std::uint64_t client = 0;  // Its account, or else its address.
  ChannelMark reserve = 0;   // Its channel's, if that has one.
  std::uint64_t area = 0;    // Those of one area can be sent to the same sites.
  IpAddress address;
};

class WaitingList {
 public:
  // Places are kept for no more than these. Whoever is left out keeps its rank, and is counted later.
  static constexpr std::size_t kMostListed = 200'000;
  static constexpr std::size_t kMostOfOneClient = 256;

  WaitingList();
  ~WaitingList();

  bool is_empty() const { return size_.load(std::memory_order_relaxed) == 0; }
  std::size_t size() const { return size_.load(std::memory_order_relaxed); }
  // One who has lately waited, of each area and reserve.
  std::vector<Waiter> one_of_each_line(Instant now);
  // Whether those who are ahead of it would take all of the places that it could have, if there were `times`
  // as many.
  bool is_behind(const Waiter& waiter, const AreaVacancy& of_area, Instant now, double times = 1);

  // Lists one who is sent away, and says when it should come back: the nearer the front, the sooner. So the
  // requests of a long list grow only by one for each waiter and half minute.
  Duration defer(const Waiter& waiter, Instant now);
  // Lists one whose request is being held. False if it is left out.
  bool hold(const Waiter& waiter, Instant now);
  // It has its place. If that is elsewhere, it is counted until the figures show it.
  void serve(const Waiter& waiter, bool is_elsewhere, Instant now);

  // Each of a waiter's tickets has an issue number. These are about that issue and all before.
  void spend(std::uint64_t id, std::uint32_t issue, Instant now);
  bool is_spent(std::uint64_t id, std::uint32_t issue, Instant now);

  // How many are waiting, by tier.
  std::array<std::size_t, kHighestTier + 1> count(Instant now);

 private:
  struct Line;
  using LineName = std::pair<std::uint64_t, ChannelMark>;  // Area and reserve.

  // Takes from `common` what those who are ahead of it in other areas need. Says whether they need any.
  bool yield_to_other_areas(const Waiter& waiter, Vacancy& common, double times) const;
  // Gives how many are ahead of it in its line, unless it is left out.
  std::optional<std::size_t> list(const Waiter& waiter, Instant until);
  void expire(Instant now);

  std::mutex mutex_;
  std::map<LineName, std::unique_ptr<Line>> lines_;
  std::atomic<std::size_t> size_ = 0;
  Instant expired_at_;
  double served_ = 0;                                                             // Fades.
  std::array<boost::unordered_flat_map<std::uint64_t, std::uint32_t>, 2> spent_;  // The newer first.
  Instant spent_since_;
};

}  // namespace tidewave::overload
