// What an encoder listed and viewers may lack, for push's exit code.
#pragma once

#include <map>
#include <string>

#include "base/result.h"

namespace tidewave::push {

enum class Loss : std::uint8_t {
  kNotReceived,   // A segment did not come from the encoder, whole and in its turn.
  kNotAccepted,   // No origin took its file.
  kNotConfirmed,  // Or any playlist that lists it.
  kPlaylist,      // Push itself refused a playlist.
};

class Losses {
 public:
  void add(Loss loss, std::string_view path);
  // Fails with the count of each kind, and its first file.
  Result<> outcome() const;

 private:
  struct Tally {
    std::string first;
    std::size_t count = 0;
  };

  std::map<Loss, Tally> tallies_;
};

}  // namespace tidewave::push
