// Seeded choices for random tests.
#pragma once

#include <random>
#include <string_view>

#include "base/time.h"

namespace tidewave {

// Each choice has its own dice, so that leaving one feature out changes little else.
class Dice {
 public:
  Dice(std::uint64_t seed, std::string_view purpose) : random_(seed) {
    for (const char letter : purpose) random_.seed(random_() + static_cast<unsigned char>(letter));
  }
  int below(int bound) { return static_cast<int>(random_() % bound); }
  bool percent(int chance) { return below(100) < chance; }
  Duration between(Duration least, Duration most) { return least + below((most - least) / 1ms + 1) * 1ms; }
  template <class T>
  T among(std::initializer_list<T> all) {
    return all.begin()[below(all.size())];
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace tidewave
