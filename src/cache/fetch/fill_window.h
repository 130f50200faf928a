// How many bytes a cache may have asked of the shields and not yet received. Reads no clock.
//
// TCP alone fills a narrow link's queue with seconds of segments. The timeline then waits behind them, and
// connections that knew a round trip of a millisecond send everything again. So the window starts small with
// each burst, doubles while pieces meet no queue, and shrinks while they do.
//
// A path that has become longer looks like a queue, but a small window only makes it slower. The polls tell
// the two apart: a delay that is there while this cache fetches nothing is distance, and not its own queue.
#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>

#include "base/fleet.h"
#include "base/time.h"

namespace tidewave::cache {

class FillWindow {
 public:
  // A burst begins on links that are not congested. With no known round trip there is no limit.
  void restart(std::optional<Duration> round_trip);
  // A poll of a shield took `time`. `idle` says that no piece was under way meanwhile.
  void polled(Duration time, bool idle, Instant now);
  // A piece took `time`, from a shield whose quickest has taken `round_trip`.
  void transferred(const Address& shield, std::size_t length, Duration time, Duration round_trip,
                   Instant now);
  // Whether it is still finding the width of a long path. The rate so far then says nothing about the link.
  bool growing(Instant now) const { return now < growing_until_; }
  // Whether the last piece did.
  bool has_met_queue() const { return has_met_queue_; }
  // `demand` is the size of the urgent objects being fetched.
  std::size_t size(std::size_t demand) const;
  // One shield's link may be narrow while the others make the window grow, so each earns its own pieces.
  std::size_t largest_piece(const Address& shield) const;

 private:
  static constexpr std::size_t kLeast = 16 << 10;
  static constexpr std::size_t kUnlimited = std::size_t{1} << 40;

  std::size_t size_ = kUnlimited;
  std::size_t first_size_ = kUnlimited;
  std::map<Address, std::size_t> delivered_;  // In this burst.
  std::array<Duration, 2> quickest_poll_{};   // In this period and the last.
  bool has_met_queue_ = false;
  Instant growing_until_ = Instant::min();
  Instant period_ends_ = Instant::min();
};

}  // namespace tidewave::cache
