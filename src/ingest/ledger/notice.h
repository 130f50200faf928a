#pragma once

#include <cstdint>
#include <string>

namespace tidewave::ingest {

// Something that an operator should know, and that no reply can carry.
struct Notice {
  enum class Kind : std::uint8_t {
    kBegan,
    kRestarted,
    kEnded,
    kStoodIn,
    kGap,
    kLeftOut,
    kFailed,
    kSwitched,
    kTorn,
    kLongSample,
    kOtherClock
  };

  Kind kind = Kind::kBegan;
  std::string channel;
  std::string detail;
};

}  // namespace tidewave::ingest
