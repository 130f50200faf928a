// Seeded damage to a message of any protocol.
#pragma once

#include <string>

#include "support/dice.h"

namespace tidewave {

// Changes, drops or repeats a few bytes. Small steps and extremes are what spoil lengths and offsets.
inline std::string garbled(std::string bytes, Dice& dice) {
  for (int changes = 1 + dice.below(3); changes > 0 && !bytes.empty(); --changes) {
    const std::size_t at = dice.below(static_cast<int>(bytes.size()));
    const int kind = dice.below(8);
    if (kind == 0) {
      bytes.erase(at, 1 + dice.below(40));
    } else if (kind == 1) {
      bytes.insert(at, bytes.substr(at, 1 + dice.below(40)));
    } else {
      bytes[at] =
          static_cast<char>(dice.among({0, 0xc0, 0xff, bytes[at] + 1, bytes[at] - 1, dice.below(256)}));
    }
  }
  return bytes;
}

}  // namespace tidewave
