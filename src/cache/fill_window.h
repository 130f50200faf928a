// How many bytes a cache may have asked of the shields and not yet received. Reads no clock.
//
// TCP alone fills a narrow link's queue with seconds of segments. The timeline then waits behind them, and
// connections that knew a round trip of a millisecond send everything again. So the window starts small with
// each burst, doubles while pieces meet no queue, and shrinks while they do.
#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace tidewave::cache {

class FillWindow {
 public:
  // A burst begins on links that are not congested. With no known round trip there is no limit.
  void restart(std::optional<Duration> round_trip);
  // A piece took `queued` longer than a round trip.
  void transferred(std::size_t length, Duration queued);
  // `demand` is the size of the live objects being fetched.
  std::size_t size(std::size_t demand) const;

 private:
  static constexpr std::size_t kLeast = 16 << 10;
  static constexpr std::size_t kUnlimited = std::size_t{1} << 40;

  std::size_t size_ = kUnlimited;
};

}  // namespace tidewave::cache
