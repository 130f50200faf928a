// Time that the origins themselves have lost, which must not count against a packager. Each origin measures
// how long it keeps uploads waiting and tells the others, and the leader waits that much longer before it
// gives up on a segment or an encoder. See journal/origin-distance.md.
//
// Does no I/O and reads no clock.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <string>

#include "base/tags.h"
#include "base/time.h"

namespace tidewave::ingest {

struct Delays {
  // For requests that waited to be read. Those behind them may be any channel's.
  static constexpr std::string_view kAnyChannel{};
  // How long a delay counts after its end: time for the packager to send what it had to hold back.
  static constexpr Duration kRemembered = 3s;

  // Flat, as an overload fills them with every channel, and they are copied for each entry.
  using ByChannel = boost::container::flat_map<std::string, Duration, std::less<>>;

  ByChannel channels;  // Normally empty.
  // Of copies: uploads whose segments another origin has entered already. Their packager is held up only if
  // it finds no quick origin, so they count once two origins report them.
  ByChannel copies;

  Duration of(std::string_view channel) const;
  // Both add to `channels`.
  void merge(const Delays& other);
  void merge_copies(const Delays& one, const Delays& other);

  TIDEWAVE_TAGS(Delays, (1, channels), (2, copies));
};

class DelayMeter {
 public:
  static constexpr Duration kNegligible = 200ms;

  // An upload has waited so much longer than it would on idle origins, so far or in all.
  void note(std::string_view channel, Duration waited, Instant now);
  Delays read(Instant now);

 private:
  struct Longest {
    Duration waited{};
    Instant at;
  };

  std::map<std::string, Longest, std::less<>> longest_;
};

}  // namespace tidewave::ingest
