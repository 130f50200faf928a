// What a relay tells the origins of its site's new segments, so that they may release them
// (timeline/release.h). Each message stands alone, and may be lost or repeated.
#pragma once

#include <algorithm>

#include "base/tags.h"
#include "cache/replication/announcement.h"
#include "timeline/state.h"

namespace tidewave::cache {

struct Ready {
  // What entries up to here have published is fetched, if it is wanted, or about to be.
  timeline::Position through = 0;
  // The watched channels that are ready beyond that, and still await their release.
  timeline::ChannelPositions ahead;
  Foresight foresight;

  // Takes the further of each position. It ignores the channels that `state` lacks, which bounds its size.
  void add(const Ready& other, const timeline::State& state) {
    through = std::max(through, other.through);
    foresight.add(other.foresight);
    for (const auto& [channel, position] : other.ahead) {
      if (state.channel(channel) == nullptr) continue;
      timeline::Position& furthest = ahead[channel];
      furthest = std::max(furthest, position);
    }
  }
  void limit_to(timeline::Position most) {
    through = std::min(through, most);
    for (auto& [channel, position] : ahead) position = std::min(position, most);
    std::erase_if(ahead, [this](const auto& channel) { return channel.second <= through; });
  }
  bool operator==(const Ready&) const = default;

  TIDEWAVE_TAGS(Ready, (1, through), (2, ahead), (3, foresight));
};

// By site, for the relay that is furthest.
using ReadySites = boost::container::flat_map<std::string, Ready, std::less<>>;

}  // namespace tidewave::cache
